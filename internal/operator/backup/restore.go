package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/rollback"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// ErrHomeNotEmpty reports a restore into a home with files, without RestoreOptions.ReplacesFiles.
var ErrHomeNotEmpty = errors.New("the home is not empty")

// RestoreOptions are the parameters of Restore.
type RestoreOptions struct {
	BackupDirectory, HomeDirectory string
	// ReplacesFiles allows a home that has files. They move to RestoreResult.ReplacedDirectories.
	ReplacesFiles bool
	// Genesis, unless nil, must be that of the backup.
	Genesis *types.Genesis
	// ReadCheckpoint, unless nil, returns a trusted checkpoint for the backup's genesis.
	ReadCheckpoint func(*types.Genesis) (*verify.Checkpoint, error)
	OnProgress     ProgressFunc
}

// RestoreResult describes a restored home.
type RestoreResult struct {
	*Manifest
	// ReplacedDirectories have the home's former files. There is at most one for each of its volumes.
	ReplacedDirectories []string
	// Warnings describe what may keep the node from starting or voting.
	Warnings []string
}

// restoration is the state of one Restore.
type restoration struct {
	RestoreOptions
	backup *openedBackup
	// target is the home with the backup's configuration and genesis.
	target *home.Home
	swap   *directorySwap
	// files are those of the backup that the home gets. checkpoint, unless nil, is written too.
	files      []File
	checkpoint *verify.Checkpoint
}

// Restore makes a home equal to a backup, but keeps its trusted checkpoint if that is later. It
// deletes no file of the home, and moves none until it has written and verified all new ones.
func Restore(ctx context.Context, options RestoreOptions) (*RestoreResult, error) {
	b, err := openBackup(ctx, options.BackupDirectory, options.Genesis)
	if err != nil {
		return nil, err
	}
	r := &restoration{RestoreOptions: options, backup: b, files: b.Files}
	r.target = &home.Home{Config: b.home.Config, Genesis: b.home.Genesis}
	if r.target.Directory, err = filepath.Abs(options.HomeDirectory); err != nil {
		return nil, err
	}
	if err := checkDisjoint(b.home.Directory, r.target.Directory); err != nil {
		return nil, err
	}
	if err := recordlog.MakeDirectory(vfs.Default, r.target.Directory); err != nil {
		return nil, err
	}
	absentPaths := slices.DeleteFunc(slices.Clone(volumePaths), func(path string) bool {
		_, err := os.Lstat(r.target.ResolvePath(path))
		return err == nil
	})
	lock, err := lockHome(r.target)
	if err != nil {
		return nil, fmt.Errorf("a restore needs a stopped node: %w", err)
	}
	defer lock.Close()
	result, err := r.replaceFiles(ctx)
	if err != nil {
		// The lock has created directories. If they belong to root, the node cannot write to them.
		for _, path := range absentPaths {
			removeEmptyTree(r.target.ResolvePath(path))
		}
	}
	return result, err
}

// replaceFiles requires the lock of the home.
func (r *restoration) replaceFiles(ctx context.Context) (_ *RestoreResult, err error) {
	if err := r.planSwap(); err != nil {
		return nil, err
	}
	if err := r.stageFiles(ctx); err != nil {
		return nil, errors.Join(err, r.swap.removeStaging())
	}
	result := &RestoreResult{Manifest: r.backup.Manifest, Warnings: r.compareKeys()}
	if result.ReplacedDirectories, err = r.swap.commitFiles(); err != nil {
		return nil, fmt.Errorf("the restore is incomplete, so repeat it; the former files are in %s and %q: %w",
			r.target.Directory, result.ReplacedDirectories, err)
	}
	result.Warnings = append(result.Warnings, listMissingFiles(r.target, r.backup.Links)...)
	return result, nil
}

// planSwap checks the present content of the home, and selects what stays.
func (r *restoration) planSwap() error {
	if genesis, err := home.ReadGenesis(r.target.ResolvePath(home.GenesisFile)); err == nil {
		if err := r.backup.checkNetwork(genesis, r.target.ResolvePath(home.GenesisFile)); err != nil {
			return err
		}
	}
	if err := r.checkHalt(); err != nil {
		return err
	}
	present, err := r.listPresentFiles()
	if err != nil {
		return err
	}
	if count := len(present.files) + len(present.links); count > 0 && !r.ReplacesFiles {
		return fmt.Errorf("%w: %s has %d files", ErrHomeNotEmpty, r.target.Directory, count)
	}
	keepsTrust, err := r.selectCheckpoint()
	if err != nil {
		return err
	}
	r.swap = &directorySwap{root: r.target.Directory, keptPaths: present.storePaths}
	if keepsTrust {
		r.swap.keptPaths = append(r.swap.keptPaths, trustDirectory)
	}
	r.files = slices.DeleteFunc(slices.Clone(r.files), func(file File) bool {
		return r.swap.isKept(file.Path) || file.Path == rollback.BackupHeightPath ||
			(r.checkpoint != nil && file.Path == filepath.FromSlash(home.CheckpointFile))
	})
	return nil
}

// listPresentFiles omits the external stores of both the present and the restored configuration.
func (r *restoration) listPresentFiles() (*listing, error) {
	stores, err := findExternalStores(r.target)
	if err != nil {
		return nil, err
	}
	if config, err := home.ReadConfig(r.target.Directory); err == nil {
		presentStores, err := findExternalStores(&home.Home{Directory: r.target.Directory, Config: config})
		if err != nil {
			return nil, err
		}
		stores = append(stores, presentStores...)
	}
	return (&source{directory: r.target.Directory, stores: stores, followsOnlyVolumes: true}).listFiles()
}

// checkHalt fails if the restore would erase a halt, after which the validator could sign on the other branch.
func (r *restoration) checkHalt() error {
	halt, err := rollback.ReadHalt(r.target, bls.NewScheme())
	if halt == nil {
		return err
	}
	return fmt.Errorf("a fork has halted the node of %s, and a restore would erase that: follow the runbook's "+
		"section on forks", r.target.Directory)
}

// selectCheckpoint chooses the latest of the backup's, the home's and the given checkpoint. An old
// one may list only validators that have left since.
func (r *restoration) selectCheckpoint() (keepsTrust bool, err error) {
	// The node replaces or reports an unreadable checkpoint of its home.
	latest, _ := r.backup.home.LocateCheckpoint(vfs.Default).Read(r.target.Genesis)
	present, _ := r.target.LocateCheckpoint(vfs.Default).Read(r.target.Genesis)
	if keepsTrust = isLater(present, latest); keepsTrust {
		latest = present
	}
	if r.ReadCheckpoint == nil {
		return keepsTrust, nil
	}
	given, err := r.ReadCheckpoint(r.target.Genesis)
	if err != nil {
		return false, err
	}
	if latest != nil && latest.Header != nil {
		if err := types.CheckSameChain(latest.Header, given.Header); err != nil {
			return false, fmt.Errorf("the given checkpoint contradicts that of the node: %w", err)
		}
	}
	if isLater(given, latest) {
		r.checkpoint, keepsTrust = given, false
	}
	return keepsTrust, nil
}

func isLater(checkpoint, other *verify.Checkpoint) bool {
	return checkpoint != nil && checkpoint.Header != nil &&
		(other == nil || other.Header == nil || checkpoint.Header.Height > other.Header.Height)
}

// stageFiles writes the new content of the home, and reads it back.
func (r *restoration) stageFiles(ctx context.Context) error {
	if err := r.swap.createStaging(); err != nil {
		return err
	}
	counter := &progress{step: "copied", report: r.OnProgress}
	err := runForEach(ctx, r.files, func(ctx context.Context, expected File) error {
		input, err := os.Open(r.backup.locateFile(expected.Path))
		if err != nil {
			return fmt.Errorf("the backup is incomplete: %w", err)
		}
		defer input.Close()
		written, err := writeFile(ctx, r.swap.locateStaged(expected.Path), input, counter)
		if err != nil {
			return err
		}
		return checkContent(input.Name(), written, expected)
	})
	if err != nil {
		return err
	}
	if err := verifyFiles(ctx, r.files, r.swap.locateStaged, r.OnProgress); err != nil {
		return fmt.Errorf("read the restored files back: %w", err)
	}
	// The directory is empty on a new network, and the audit needs it.
	if r.backup.HasData && !slices.Contains(r.swap.volumes, snapshotsDirectory) {
		if err := os.MkdirAll(r.swap.locateStaged(snapshotsDirectory), 0o700); err != nil {
			return err
		}
	}
	if r.checkpoint != nil {
		file := r.target.LocateCheckpoint(vfs.Default)
		file.Path = r.swap.locateStaged(home.CheckpointFile)
		if err := file.Write(r.checkpoint); err != nil {
			return err
		}
	}
	if err := errors.Join(r.stageRollbackMarker(ctx), r.stageRestoredHeight(ctx)); err != nil {
		return err
	}
	return r.stageLinks()
}

// stageRollbackMarker tells a validator of the restore, which a digest store may not show.
func (r *restoration) stageRollbackMarker(ctx context.Context) error {
	for _, path := range restoreMarkerPaths {
		if !r.backup.hasPath(home.ValidatorKeyFile) || r.backup.hasPath(path) {
			continue
		}
		if _, err := writeFile(ctx, r.swap.locateStaged(path), strings.NewReader(""), new(progress)); err != nil {
			return err
		}
	}
	return nil
}

// stageRestoredHeight replaces the file that the backup has from an earlier restore.
func (r *restoration) stageRestoredHeight(ctx context.Context) error {
	if !r.backup.HasData {
		return nil
	}
	path := r.swap.locateStaged(rollback.RestoredHeightPath)
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	_, err := writeFile(ctx, path, strings.NewReader(fmt.Sprint(r.backup.Height)), new(progress))
	return err
}

// stageLinks creates all directories before any link, so that nothing is written through a link.
func (r *restoration) stageLinks() error {
	links := slices.DeleteFunc(slices.Clone(r.backup.Links), func(link Link) bool { return r.swap.isKept(link.Path) })
	for _, link := range links {
		if err := os.MkdirAll(filepath.Dir(r.swap.locateStaged(link.Path)), 0o700); err != nil {
			return err
		}
	}
	for _, link := range links {
		if err := os.Symlink(link.Target, r.swap.locateStaged(link.Path)); err != nil {
			return err
		}
	}
	return nil
}
