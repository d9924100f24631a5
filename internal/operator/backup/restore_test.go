package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestRestoreCreatesAHome(t *testing.T) {
	f := newFixture(t)
	f.createBackup()
	directory := filepath.Join(t.TempDir(), "new", "home")
	options := RestoreOptions{BackupDirectory: f.backupDirectory, HomeDirectory: directory}
	result := testnet.Must(Restore(t.Context(), options))
	for _, path := range restoreMarkerPaths {
		f.writeFile(path, "")
	}
	if !maps.Equal(readTree(directory), readTree(f.home.Directory)) ||
		len(result.ReplacedDirectories)+len(result.Warnings) > 0 {
		t.Errorf("the result is %+v, expected an equal home, no replaced directory and no warning", result)
	}
	testnet.Must(home.Load(directory))
}

func TestRestoreKeepsEveryReplacedFile(t *testing.T) {
	f := newFixture(t)
	f.createBackup()
	for range 2 {
		f.writeFile("data/slasher/votes.log", "later")
		f.writeFile("data/added", "later")
		f.writeFile(home.ValidatorKeyFile, "later")
		expected := readTree(f.home.Directory)
		maps.DeleteFunc(expected, func(path, _ string) bool { return strings.HasPrefix(path, replacedPrefix) })
		result := f.restoreBackup()
		f.requireContent("data/slasher/votes.log", "earlier")
		f.requireAbsent("data/added")
		if len(result.ReplacedDirectories) != 1 || !maps.Equal(readTree(result.ReplacedDirectories[0]), expected) {
			t.Fatalf("the replaced directories are %q, expected one with the former home", result.ReplacedDirectories)
		}
		f.requireError(errors.New(strings.Join(result.Warnings, "\n")), "the home had another validator.key")
	}
	f.backupDirectory = t.TempDir()
	for _, file := range f.createBackup().Files {
		if strings.HasPrefix(file.Path, replacedPrefix) {
			t.Errorf("a later backup has the replaced file %s", file.Path)
		}
	}
}

func TestRestoreKeepsVolumes(t *testing.T) {
	for _, path := range []string{"data", "data/slasher", "trust"} {
		t.Run(path, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile(filepath.Join(path, "file"), "earlier")
			volume := filepath.Join(t.TempDir(), "volume")
			linkPath := f.home.ResolvePath(path)
			f.requireNoError(errors.Join(os.Rename(linkPath, volume), os.Symlink(volume, linkPath)))
			f.createBackup()
			f.writeFile(filepath.Join(path, "file"), "later")
			f.writeFile(filepath.Join(path, lostAndFoundName, "file"), "later")
			result := f.restoreBackup()
			f.requireContent(filepath.Join(volume, "file"), "earlier")
			f.requireContent(filepath.Join(path, lostAndFoundName, "file"), "later")
			f.requireContent(filepath.Join(volume, filepath.Base(result.ReplacedDirectories[0]), "file"), "later")
			f.requireAbsent(filepath.Join(path, stagingName))
		})
	}
}

func TestRestoreAsRootGivesTheFilesToTheOwnerOfTheHome(t *testing.T) {
	if os.Geteuid() != 0 {
		prerequisite.Skipf(t, "only root can change an owner")
	}
	const ownerID = 4321
	f := newFixture(t)
	f.createBackup()
	directory := t.TempDir()
	f.requireNoError(os.Chown(directory, ownerID, ownerID))
	testnet.Must(Restore(t.Context(), RestoreOptions{BackupDirectory: f.backupDirectory, HomeDirectory: directory}))
	f.requireNoError(filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != ownerID {
			t.Errorf("%s does not belong to user %d", path, ownerID)
		}
		return err
	}))
}

func TestRefusedRestoreChangesNoFile(t *testing.T) {
	editFile := func(path string, edit func([]byte) []byte) func(*fixture, *RestoreOptions) {
		return func(f *fixture, _ *RestoreOptions) {
			f.writeFile(f.locateBackupFile(path), string(edit(testnet.Must(os.ReadFile(f.locateBackupFile(path))))))
		}
	}
	replaceText := func(path, old, replacement string) func(*fixture, *RestoreOptions) {
		return editFile(path, func(data []byte) []byte {
			return bytes.Replace(data, []byte(old), []byte(replacement), 1)
		})
	}
	removeFile := func(path string) func(*fixture, *RestoreOptions) {
		return func(f *fixture, _ *RestoreOptions) { f.requireNoError(os.Remove(f.locateBackupFile(path))) }
	}
	truncate := func(data []byte) []byte { return data[:len(data)/2] }
	const votesPath = "data/slasher/votes.log"
	for _, test := range []struct {
		expectedText string
		// isOfBackup says that Verify fails too.
		isOfBackup bool
		prepare    func(*fixture, *RestoreOptions)
	}{
		{"votes.log is truncated or damaged: it has 3 bytes, expected 7", true, editFile(votesPath, truncate)},
		{"votes.log is damaged", true, replaceText(votesPath, "e", "E")},
		{"votes.log: no such file", true, removeFile(votesPath)},
		{"config.toml is damaged", true, replaceText(home.ConfigFile, "info", "warn")},
		{"is not a complete backup", true, removeFile(ManifestFile)},
		{"the manifest is damaged or truncated", true, editFile(ManifestFile, truncate)},
		{"does not match its SHA-256", true, replaceText(ManifestFile, "votes.log", "votes.loh")},
		{"has version 2, expected 1", true, replaceText(ManifestFile, `"version":1`, `"version":2`)},
		{"expected one inside the home", true, editFile(ManifestFile, func([]byte) []byte {
			return testnet.Must((&Manifest{Files: []File{{Path: "../file"}}}).encodeFile())
		})},
		{"another network: its genesis hash", true, func(f *fixture, options *RestoreOptions) {
			options.Genesis = createFixture(f.T).home.Genesis
		}},
		{"the backup is of another network", false, func(f *fixture, options *RestoreOptions) {
			other := createFixture(f.T)
			other.createBackup()
			options.BackupDirectory = other.backupDirectory
		}},
		{"the home is not empty", false, func(_ *fixture, options *RestoreOptions) { options.ReplacesFiles = false }},
		{"a restore needs a stopped node", false, func(f *fixture, _ *RestoreOptions) {
			lock := testnet.Must(node.LockHome(f.home))
			f.Cleanup(func() { lock.Close() })
		}},
		{"a fork has halted the node", false, func(f *fixture, _ *RestoreOptions) {
			f.writeFile("data/fork.halted", "")
		}},
		{"overlaps", false, func(f *fixture, options *RestoreOptions) {
			options.BackupDirectory = f.home.ResolvePath("backup")
			f.requireNoError(os.Rename(f.backupDirectory, options.BackupDirectory))
		}},
	} {
		t.Run(test.expectedText, func(t *testing.T) {
			f := newFixture(t)
			f.createBackup()
			f.writeFile(votesPath, "later")
			options := f.getRestoreOptions()
			test.prepare(f, &options)
			expected := readTree(f.home.Directory)
			_, err := Restore(t.Context(), options)
			f.requireError(err, test.expectedText)
			if !maps.Equal(readTree(f.home.Directory), expected) {
				t.Error("the refused restore has changed the home")
			}
			if test.expectedText != "a restore needs a stopped node" {
				f.requireAbsent(blocksDirectory)
			}
			if _, err = Verify(t.Context(), options.BackupDirectory, options.Genesis, nil); test.isOfBackup {
				f.requireError(err, test.expectedText)
			} else {
				f.requireNoError(err)
			}
		})
	}
}

// A crash can leave staged files, and a home without config.toml.
func TestInterruptedRestoreCanBeRepeated(t *testing.T) {
	f := newFixture(t)
	for _, path := range restoreMarkerPaths {
		f.writeFile(path, "")
	}
	expected := readTree(f.home.Directory)
	f.createBackup()
	f.writeFile(filepath.Join(stagingName, home.ConfigFile), "partial")
	f.requireNoError(os.Remove(f.home.ResolvePath(home.ConfigFile)))
	f.requireNoError(os.RemoveAll(f.restoreBackup().ReplacedDirectories[0]))
	if !maps.Equal(readTree(f.home.Directory), expected) {
		t.Error("the restored home differs from the backup")
	}
}

func TestRestoreSelectsTheLatestCheckpoint(t *testing.T) {
	for _, heights := range [][3]uint64{{9, 5, 7}, {5, 9, 7}, {5, 7, 9}} {
		t.Run(fmt.Sprint("backup, home and given ", heights), func(t *testing.T) {
			f := newFixture(t)
			genesis, file := f.home.Genesis, f.home.LocateCheckpoint(vfs.Default)
			buildCheckpoint := func(height uint64) *verify.Checkpoint {
				checkpoint, header := testnet.Must(verify.New(genesis).ExportCheckpoint(0)), genesis.Header()
				header.Height, header.Slot, checkpoint.Header = height, height, &header
				return checkpoint
			}
			f.requireNoError(file.Write(buildCheckpoint(heights[0])))
			f.createBackup()
			f.requireNoError(file.Write(buildCheckpoint(heights[1])))
			options := f.getRestoreOptions()
			options.ReadCheckpoint = func(*types.Genesis) (*verify.Checkpoint, error) {
				return buildCheckpoint(heights[2]), nil
			}
			testnet.Must(Restore(t.Context(), options))
			if height := testnet.Must(file.Read(genesis)).Header.Height; height != 9 {
				t.Errorf("the checkpoint has height %d, expected 9", height)
			}
		})
	}
}
