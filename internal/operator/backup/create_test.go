package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestBackupEqualsTheHomeAndIsPrivate(t *testing.T) {
	f := newFixture(t)
	f.requireNoError(os.Chmod(f.home.ResolvePath(home.GenesisFile), 0o666))
	f.createBackup()
	copied := readTree(f.backupDirectory)
	delete(copied, ManifestFile)
	if expected := readTree(f.home.Directory); !maps.Equal(copied, expected) {
		t.Errorf("the backup has %d files, which differ from the home's %d", len(copied), len(expected))
	}
	f.requireNoError(filepath.Walk(f.backupDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access only by its owner", path, info.Mode())
		}
		return err
	}))
}

func TestBackupWithoutDataHasTheKeys(t *testing.T) {
	f := newFixture(t)
	options := f.getCreateOptions()
	options.SkipsData = true
	testnet.Must(Create(t.Context(), options))
	f.requireAbsent(f.locateBackupFile("data"))
	testnet.Must(home.Load(f.backupDirectory))
}

// The home's data is a link to a volume that also has the digest store.
func TestDigestStoreAndArchiveAreNeitherCopiedNorMoved(t *testing.T) {
	f := newFixture(t)
	volume := filepath.Join(t.TempDir(), "volume")
	f.requireNoError(errors.Join(os.Rename(f.home.DataDirectory(), volume), os.Symlink(volume, f.home.DataDirectory())))
	f.home.Config.DigestStore, f.home.Config.Archive = filepath.Join(volume, "stores", "digests"), "archive"
	f.requireNoError(home.WriteConfig(f.home.Directory, f.home.Config))
	f.writeFile("data/stores/digests/entry", "earlier")
	f.writeFile("archive/object", "earlier")
	f.createBackup()
	f.requireContent(f.locateBackupFile("data/slasher/votes.log"), "earlier")
	f.requireAbsent(f.locateBackupFile("data/stores"))
	f.requireAbsent(f.locateBackupFile("archive"))

	for _, path := range []string{"data/stores/digests/entry", "archive/object", "data/slasher/votes.log"} {
		f.writeFile(path, "later")
	}
	f.restoreBackup()
	f.requireContent("data/stores/digests/entry", "later")
	f.requireContent("archive/object", "later")
	f.requireContent(filepath.Join(volume, "slasher/votes.log"), "earlier")

	f.home.Config.DigestStore = volume
	f.requireNoError(home.WriteConfig(f.home.Directory, f.home.Config))
	_, err := Create(t.Context(), CreateOptions{HomeDirectory: f.home.Directory, OutputDirectory: t.TempDir()})
	f.requireError(err, "is also the archive or the digest store")
}

func TestSecretsOutsideTheHomeStayOutside(t *testing.T) {
	f := newFixture(t)
	keyPath, tokenPath := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "token")
	linkPath := f.home.ResolvePath(home.ValidatorKeyFile)
	f.requireNoError(errors.Join(os.Rename(linkPath, keyPath), os.Symlink(keyPath, linkPath)))
	f.home.Config.APITokenFile = tokenPath
	f.requireNoError(home.WriteConfig(f.home.Directory, f.home.Config))
	omissions := strings.Join(f.createBackup().Omissions, "\n")
	f.requireAbsent(f.locateBackupFile(home.ValidatorKeyFile))
	warnings := strings.Join(f.restoreBackup().Warnings, "\n")
	if !strings.Contains(omissions, keyPath) || !strings.Contains(omissions, tokenPath) ||
		!strings.Contains(warnings, tokenPath) {
		t.Errorf("omissions are %q and warnings %q, expected the paths of the secrets", omissions, warnings)
	}
	if target, err := os.Readlink(linkPath); target != keyPath {
		t.Errorf("the restored link has the target %q and the error %v, expected %q", target, err, keyPath)
	}
}

func TestBackupRefusesAnUnsuitableOutput(t *testing.T) {
	f := newFixture(t)
	link := filepath.Join(t.TempDir(), "link")
	f.requireNoError(os.Symlink(f.home.DataDirectory(), link))
	f.writeFile(f.locateBackupFile("other"), "kept")
	for output, expectedText := range map[string]string{
		f.backupDirectory: "is not empty", f.home.ResolvePath("backup"): "overlaps",
		filepath.Join(link, "backup"): "overlaps",
	} {
		_, err := Create(t.Context(), CreateOptions{HomeDirectory: f.home.Directory, OutputDirectory: output})
		f.requireError(err, expectedText)
	}
	f.requireContent(f.locateBackupFile("other"), "kept")
	_, err := Create(t.Context(), CreateOptions{HomeDirectory: t.TempDir(), OutputDirectory: t.TempDir()})
	f.requireError(err, "is not a node's home")
}

func TestFailedBackupLeavesNoFile(t *testing.T) {
	for name, expectedText := range map[string]string{"canceled": "context canceled", "overwritten": "votes.log is"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeIdleFile("data/slasher/votes.log", "earlier")
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			options, copyPath := f.getCreateOptions(), f.locateBackupFile("data/slasher/votes.log")
			options.OnProgress = func(string, int64) {
				if name == "canceled" {
					cancel()
				} else if info, err := os.Stat(copyPath); err == nil && info.Size() > 0 {
					_ = os.WriteFile(copyPath, []byte("damaged"), 0o600) // The test fails without it.
				}
			}
			_, err := Create(ctx, options)
			f.requireError(err, expectedText)
			if remaining := readTree(f.backupDirectory); len(remaining) > 0 {
				t.Errorf("the output has %d files, expected none", len(remaining))
			}
		})
	}
}

func TestIdleFilesThatChangeDuringTheBackupAreCopiedAgain(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"overwritten", "removed", "unchanged"} {
		f.writeIdleFile("data/"+name, "before")
	}
	var changeOnce sync.Once
	options := f.getCreateOptions()
	// No other file is idle, so the change follows the last read of the first pass.
	options.OnProgress = func(_ string, doneBytes int64) {
		if doneBytes == 3*int64(len("before")) {
			changeOnce.Do(func() {
				f.writeFile("data/overwritten", "latest")
				f.writeFile("data/added", "latest")
				f.requireNoError(os.Remove(f.home.ResolvePath("data/removed")))
			})
		}
	}
	for path, content := range readTree(f.home.Directory) {
		if content != "before" {
			f.requireNoError(os.Chtimes(f.home.ResolvePath(path), time.Time{}, time.Now().Add(time.Hour)))
		}
	}
	testnet.Must(Create(t.Context(), options))
	f.requireAbsent(f.locateBackupFile("data/removed"))
	for name, expected := range map[string]string{"overwritten": "latest", "added": "latest", "unchanged": "before"} {
		f.requireContent(f.locateBackupFile("data/"+name), expected)
	}
}

func TestCaptureIsUnaffectedByLaterWrites(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"0.index", "0.journal", "1.journal"} {
		f.writeFile("data/"+name, "before")
	}
	expected := readTree(f.home.Directory)
	captured := testnet.Must((&source{directory: f.home.Directory}).captureState(t.Context(), nil))
	defer captured.closeFiles()
	f.writeFile("data/0.index", "latest")
	f.writeFile("data/1.journal", "before and after")
	f.requireNoError(os.Remove(f.home.ResolvePath("data/0.journal")))
	actual := map[string]string{}
	for _, opened := range captured.opened {
		actual[opened.path] = string(testnet.Must(io.ReadAll(opened.newReader())))
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the captured files are %q, expected %q", actual, expected)
	}
}

// The writer creates a table, replaces the manifest that names it, and then removes the previous table.
func TestCaptureHasTheTableOfItsManifest(t *testing.T) {
	f := newFixture(t)
	replaceTable := func(number int) {
		f.writeFile(fmt.Sprint("data/table-", number), "")
		f.writeFile("data/manifest.tmp", fmt.Sprint("data/table-", number))
		testnet.Must(0, os.Rename(f.home.ResolvePath("data/manifest.tmp"), f.home.ResolvePath("data/manifest")))
		testnet.Must(0, os.RemoveAll(f.home.ResolvePath(fmt.Sprint("data/table-", number-1))))
	}
	replaceTable(0)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for number := 1; ctx.Err() == nil; number++ {
			replaceTable(number)
			time.Sleep(2 * time.Millisecond)
		}
	})
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
		captured := testnet.Must((&source{directory: f.home.Directory}).captureState(t.Context(), nil))
		byPath := map[string]*capturedFile{}
		for _, opened := range captured.opened {
			byPath[opened.path] = opened
		}
		tablePath := string(testnet.Must(io.ReadAll(byPath["data/manifest"].newReader())))
		captured.closeFiles()
		if byPath[tablePath] == nil {
			t.Fatalf("the capture lacks %s, which its manifest names", tablePath)
		}
	}
}
