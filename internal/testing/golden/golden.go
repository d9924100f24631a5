// Package golden holds files that the releases c1218f3, 469af79, 3c61a0d, 5a69bec9 and 6412435f wrote. Every
// later release must open, replay and verify them, so they are never regenerated.
package golden

import (
	"archive/zip"
	"bytes"
	_ "embed"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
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

// version2Archive is a zip file that is compressed as a whole, because the homes repeat each other.
//
//   - network: the keys, and the homes of four validators with equal stakes, killed after height
//     1,024. Node 0 has archived the first group of blocks in its directory "archive". The owner key
//     of member4 is board.key, for two of ann, bob and eve. The admitted member elm is suspended, and
//     its payment key has used 60.00 of a daily 100.00. Proposal 5, to resume elm, has the approvals
//     of member0 and member1. Proposal 7, for the owner key member5-next.key, is delayed. Proposals
//     have set proposal_blocks to 32, and unbonding_blocks to 2^32-1 before validator 1 withdrew 2.00.
//   - documents: receipts, checkpoints, a statement, the proposals, a paid CSV file, a paid pacs.008
//     with its directory, and a paid transaction of the threshold key.
//
//go:embed testdata/version2.zip.zst
var version2Archive []byte

// version3Archive is compressed like version2Archive.
//
//   - network: the keys, and the homes of four validators with equal stakes, killed at height 1,231.
//     Node 0 has archived the first group of blocks in its directory "archive". member1 has changed to
//     member1-new.key, with a key handover. The owner key of member4 is board.key, for two of ann, bob
//     and eve. Validator 2 has a running withdrawal of 2.00, and validator 4 was slashed while pending.
//     Proposal 1, to suspend member5, has the approvals of member0 and member2.
//   - documents: receipts, evidence, checkpoints, a statement, a paid CSV file, a paid pacs.008 with its
//     directory and with details for member1's first key, and a paid transaction of the threshold key.
//
//go:embed testdata/version3.zip.zst
var version3Archive []byte

// version4Archive is compressed like version2Archive.
//
//   - network: the keys, and the homes of four validators with equal stakes, killed at height 1,187. Their
//     history indexes have a segment and an ID run. Node 0 has archived the first group of blocks in its
//     directory "archive", and has a run of its member's IDs.
//   - documents: receipts, checkpoints, a statement, a paid pacs.008 with its directory and with details,
//     and two paid CSV files. bulk.csv has 9,000 transfers of member3, which are in the ID runs.
//
//go:embed testdata/version4.zip.zst
var version4Archive []byte

// version5Archive is compressed like version2Archive.
//
//   - network: the keys, and the homes of four validators with equal stakes, killed at height 1,251. Nodes 0 and 1
//     have the digest store "digests", and node 0 has archived the first group of blocks. member1 has the decryption
//     key member1-reading.key. member2 has returned 2.50 of invoice-1, and has a running withdrawal of 2.00. The hold
//     open-hold of member0 and the queued payment open-queued of member4 are open, with deadlines that have passed
//     since. Proposal 1, to suspend member5, has the approval of member0.
//   - documents: those of version4Archive, and the receipts of holds, queued payments and the withdrawal.
//
//go:embed testdata/version5.zip.zst
var version5Archive []byte

// ExtractVersion1 writes the files of c1218f3 to directory.
func ExtractVersion1(t testing.TB, directory string) {
	t.Helper()
	extractArchive(t, version1Archive, directory)
}

// ExtractVersion2 writes the files of 469af79 to directory.
func ExtractVersion2(t testing.TB, directory string) {
	t.Helper()
	extractCompressedArchive(t, version2Archive, directory)
}

// ExtractVersion3 writes the files of 3c61a0d to directory.
func ExtractVersion3(t testing.TB, directory string) {
	t.Helper()
	extractCompressedArchive(t, version3Archive, directory)
}

// ExtractVersion4 writes the files of 5a69bec9 to directory.
func ExtractVersion4(t testing.TB, directory string) {
	t.Helper()
	extractCompressedArchive(t, version4Archive, directory)
}

// ExtractVersion5 writes the files of 6412435f to directory.
func ExtractVersion5(t testing.TB, directory string) {
	t.Helper()
	extractCompressedArchive(t, version5Archive, directory)
}

func extractCompressedArchive(t testing.TB, compressed []byte, directory string) {
	t.Helper()
	data, err := zstd.DecodeTo(nil, compressed)
	if err != nil {
		t.Fatalf("decompress the golden files: %v", err)
	}
	extractArchive(t, data, directory)
}

// extractArchive gives every file the mode that key files need.
func extractArchive(t testing.TB, data []byte, directory string) {
	t.Helper()
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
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
