package backup

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
)

// fixture has a validator's home that never ran, and the path of a backup.
type fixture struct {
	*testing.T
	home            *home.Home
	backupDirectory string
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return createFixture(t)
}

func createFixture(t *testing.T) *fixture {
	f := &fixture{T: t, home: nodetest.CreateNetwork(t, "1").Homes[0]}
	f.backupDirectory = filepath.Join(t.TempDir(), "backup")
	f.writeFile("data/slasher/votes.log", "earlier")
	return f
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) requireError(err error, expectedText string) {
	f.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		f.Fatalf("error is %v, expected one with %q", err, expectedText)
	}
}

// writeFile resolves a relative path in the home.
func (f *fixture) writeFile(path, content string) {
	f.Helper()
	path = f.home.ResolvePath(path)
	f.requireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
	f.requireNoError(os.WriteFile(path, []byte(content), 0o600))
}

// writeIdleFile writes a file that copyIdleFiles selects.
func (f *fixture) writeIdleFile(path, content string) {
	f.writeFile(path, content)
	f.requireNoError(os.Chtimes(f.home.ResolvePath(path), time.Time{}, time.Now().Add(-time.Hour)))
}

func (f *fixture) requireContent(path, expected string) {
	f.Helper()
	if actual, err := os.ReadFile(f.home.ResolvePath(path)); err != nil || string(actual) != expected {
		f.Fatalf("%s has %q and the error %v, expected %q", path, actual, err, expected)
	}
}

func (f *fixture) requireAbsent(path string) {
	f.Helper()
	if _, err := os.Lstat(f.home.ResolvePath(path)); err == nil {
		f.Fatalf("%s exists, expected no such file", path)
	}
}

func (f *fixture) locateBackupFile(path string) string { return filepath.Join(f.backupDirectory, path) }

func (f *fixture) getCreateOptions() CreateOptions {
	return CreateOptions{HomeDirectory: f.home.Directory, OutputDirectory: f.backupDirectory}
}

func (f *fixture) createBackup() *Manifest {
	f.Helper()
	manifest, err := Create(f.Context(), f.getCreateOptions())
	f.requireNoError(err)
	return manifest
}

func (f *fixture) getRestoreOptions() RestoreOptions {
	return RestoreOptions{BackupDirectory: f.backupDirectory, HomeDirectory: f.home.Directory, ReplacesFiles: true}
}

func (f *fixture) restoreBackup() *RestoreResult {
	f.Helper()
	result, err := Restore(f.Context(), f.getRestoreOptions())
	f.requireNoError(err)
	return result
}

// readTree returns the content of each regular file below directory.
func readTree(directory string) map[string]string {
	contents := map[string]string{}
	testnet.Must(0, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			contents[path] = string(testnet.Must(os.ReadFile(filepath.Join(directory, path))))
		}
		return err
	}))
	return contents
}
