package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/rollback"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// minIdleDuration exceeds the resolution of file times, so a later write changes the time of a file that is this old.
const minIdleDuration = 3 * time.Second

// CreateOptions are the parameters of Create.
type CreateOptions struct {
	HomeDirectory string
	// OutputDirectory must be empty, or not exist.
	OutputDirectory string
	SkipsData       bool
	OnProgress      ProgressFunc
}

// creation is the state of one Create.
type creation struct {
	CreateOptions
	home    *home.Home
	source  source
	counter progress

	// mutex guards the maps, which are by path.
	mutex   sync.Mutex
	written map[string]File
	// copied has the result of stat before each copy of copyIdleFiles.
	copied map[string]fs.FileInfo
}

// Create writes and verifies a backup. It only reads the home, so the node may be running. A failure
// leaves OutputDirectory empty. Damage that the home has too is no failure, but Manifest.Damage.
func Create(ctx context.Context, options CreateOptions) (*Manifest, error) {
	h, err := readPublicFiles(options.HomeDirectory)
	if err != nil {
		return nil, fmt.Errorf("%s is not a node's home: %w", options.HomeDirectory, err)
	}
	stores, err := findExternalStores(h)
	if err != nil {
		return nil, err
	}
	if err := checkDisjoint(options.OutputDirectory, h.Directory); err != nil {
		return nil, err
	}
	c := &creation{
		CreateOptions: options, home: h, written: map[string]File{}, copied: map[string]fs.FileInfo{},
		source:  source{directory: h.Directory, stores: stores, skipsData: options.SkipsData},
		counter: progress{step: "copied", report: options.OnProgress},
	}
	if err := c.reserveOutput(); err != nil {
		return nil, err
	}
	manifest, err := c.writeBackup(ctx)
	if err != nil {
		return nil, errors.Join(err, c.clearOutput())
	}
	return manifest, nil
}

// readPublicFiles returns a home without its keys, which may be encrypted.
func readPublicFiles(directory string) (h *home.Home, err error) {
	h = new(home.Home)
	if h.Directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	if h.Config, err = home.ReadConfig(h.Directory); err != nil {
		return nil, err
	}
	h.Genesis, err = home.ReadGenesis(h.ResolvePath(home.GenesisFile))
	return h, err
}

func (c *creation) locateOutput(path string) string { return filepath.Join(c.OutputDirectory, path) }

// reserveOutput creates the temporary manifest, which excludes a second backup into the same directory.
func (c *creation) reserveOutput() error {
	if err := recordlog.MakeDirectory(vfs.Default, c.OutputDirectory); err != nil {
		return err
	}
	entries, err := os.ReadDir(c.OutputDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name() != lostAndFoundName {
			return fmt.Errorf("%s is not empty: a backup overwrites nothing, so choose a new directory",
				c.OutputDirectory)
		}
	}
	return home.WritePrivateFile(c.locateOutput(ManifestFile+recordlog.TemporarySuffix), nil)
}

func (c *creation) clearOutput() error {
	entries, err := os.ReadDir(c.OutputDirectory)
	for _, entry := range entries {
		if entry.Name() != lostAndFoundName {
			err = errors.Join(err, os.RemoveAll(c.locateOutput(entry.Name())))
		}
	}
	return err
}

func (c *creation) writeBackup(ctx context.Context) (*Manifest, error) {
	if err := c.copyIdleFiles(ctx); err != nil {
		return nil, err
	}
	manifest, err := c.copyCapturedState(ctx)
	if err != nil {
		return nil, err
	}
	if err := verifyFiles(ctx, manifest.Files, c.locateOutput, c.OnProgress); err != nil {
		return nil, fmt.Errorf("read the backup back: %w", err)
	}
	if err := manifest.inspectCopy(ctx, &home.Home{Directory: c.OutputDirectory, Genesis: c.home.Genesis}); err != nil {
		return nil, err
	}
	if err := c.writeBackupHeight(ctx, manifest); err != nil {
		return nil, err
	}
	return manifest, c.commitManifest(manifest)
}

// writeBackupHeight replaces the file that the home has if it was itself copied from a backup.
func (c *creation) writeBackupHeight(ctx context.Context, manifest *Manifest) error {
	if !manifest.HasData {
		return nil
	}
	path := c.locateOutput(rollback.BackupHeightPath)
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	written, err := writeFile(ctx, path, strings.NewReader(fmt.Sprint(manifest.Height)), new(progress))
	written.Path = rollback.BackupHeightPath
	manifest.Files = append(slices.DeleteFunc(manifest.Files, func(file File) bool { return file.Path == written.Path }), written)
	return err
}

// copyIdleFiles copies most of a large home, so that the capture keeps few files open.
func (c *creation) copyIdleFiles(ctx context.Context) error {
	idleBefore := time.Now().Add(-minIdleDuration)
	listed, err := c.source.listFiles()
	if err != nil {
		return err
	}
	return runForEach(ctx, listed.files, func(ctx context.Context, listed listedFile) error {
		if !listed.info.ModTime().Before(idleBefore) {
			return nil
		}
		file, err := c.source.openFile(listed)
		if errors.Is(err, errChanged) {
			return nil
		} else if err != nil {
			return err
		}
		defer file.Close()
		return c.copyFile(ctx, listed.path, file, listed.info)
	})
}

func (c *creation) copyFile(ctx context.Context, path string, input io.Reader, info fs.FileInfo) error {
	written, err := writeFile(ctx, c.locateOutput(path), input, &c.counter)
	written.Path = path
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.written[path], c.copied[path] = written, info
	return err
}

// copyCapturedState makes the output equal to the home at one instant.
func (c *creation) copyCapturedState(ctx context.Context) (*Manifest, error) {
	captured, err := c.source.captureState(ctx, c.copied)
	if err != nil {
		return nil, err
	}
	defer captured.closeFiles()
	manifest := &Manifest{CreatedAt: time.Now().UTC(), GenesisHash: c.home.Genesis.Hash(), Links: captured.links}
	manifest.Omissions = listOmittedFiles(c.home, captured.links)
	for _, listed := range captured.files {
		if isUnmodified(c.copied[listed.path], listed.info) {
			delete(c.copied, listed.path)
		}
	}
	for outdatedPath := range c.copied {
		if err := os.Remove(c.locateOutput(outdatedPath)); err != nil {
			return nil, err
		}
	}
	err = runForEach(ctx, captured.opened, func(ctx context.Context, opened *capturedFile) error {
		return c.copyFile(ctx, opened.path, opened.newReader(), nil)
	})
	for _, listed := range captured.files {
		manifest.Files = append(manifest.Files, c.written[listed.path])
	}
	return manifest, err
}

func (c *creation) commitManifest(manifest *Manifest) error {
	encoded, err := manifest.encodeFile()
	if err != nil {
		return err
	}
	// The slash resolves an OutputDirectory that is a symbolic link.
	if err := syncDirectories(c.OutputDirectory + string(filepath.Separator)); err != nil {
		return err
	}
	if err := home.WritePrivateFile(c.locateOutput(ManifestFile), encoded); err != nil {
		return err
	}
	if _, err := readManifest(c.OutputDirectory); err != nil {
		return err
	}
	return os.Remove(c.locateOutput(ManifestFile + recordlog.TemporarySuffix))
}
