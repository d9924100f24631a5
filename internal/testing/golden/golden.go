// Package golden holds files that the first release (commit c1218f3) wrote. Every later
// release must open, replay and verify them, so they are never regenerated.
package golden

import (
	"archive/zip"
	"bytes"
	_ "embed"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// version1Archive has three directories.
//
//   - network: the keys, and the homes of the four remaining validators, killed near height 269
//     with a snapshot at 256. The history has an admission, key changes, a registration, two
//     penalties and a payout. A partial withdrawal of validator 1 is due at height 359, and the
//     nodes hold a stray vote of validator 3.
//   - fork: the genesis of another network, and two homes that halted on different branches.
//   - documents: receipts, evidence, checkpoints, a statement, a paid payment file, a vote that
//     conflicts with the stray vote, and the fork report.
//
//go:embed testdata/version1.zip
var version1Archive []byte

// ExtractVersion1 writes the files to directory, with the mode that key files need.
func ExtractVersion1(t testing.TB, directory string) {
	t.Helper()
	archive, err := zip.NewReader(bytes.NewReader(version1Archive), int64(len(version1Archive)))
	if err == nil {
		err = os.CopyFS(directory, archive)
	}
	if err == nil {
		err = fs.WalkDir(archive, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return os.Chmod(filepath.Join(directory, path), 0o600)
		})
	}
	if err != nil {
		t.Fatalf("extract the golden files to %s: %v", directory, err)
	}
}
