package blockstore

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
)

// reopenWithDamagedRecord checkpoints s, corrupts the record at ref and reopens the store.
func reopenWithDamagedRecord(t *testing.T, fs *vfs.MemFS, s *Store, ref recordRef) *Store {
	t.Helper()
	requireNoError(t, s.Close())
	content := bytes.Clone(testnet.Must(fs.UnsafeGetFileDataBuffer(s.getPath(ref.file))))
	content[ref.location.Offset+recordlog.FrameBytes] ^= 0xff
	writeFile(t, fs, s.getPath(ref.file), content)
	return mustOpenStore(t, fs)
}

func TestDamagedCandidateInCheckpointIsStoredAgain(t *testing.T) {
	fs := vfs.NewMem()
	s := mustOpenStore(t, fs)
	requireNoError(t, s.AppendBlock(testBlocks[1].Block, nil))
	extendStore(t, reopenWithDamagedRecord(t, fs, s, s.state.candidates[0].block), 2)
	s = mustOpenStore(t, fs)
	requireTipHeight(t, s, 2)
	requireCompleteHistory(t, s)
}

func TestDamagedFinalityRecordOfTipIsRewritten(t *testing.T) {
	fs := vfs.NewMem()
	s := mustOpenStore(t, fs)
	extendStore(t, s, 1)
	extendStore(t, reopenWithDamagedRecord(t, fs, s, s.pendingEntries[newHeightKey(1)].finality), 2)
	s = mustOpenStore(t, fs)
	requireTipHeight(t, s, 2)
	requireCompleteHistory(t, s)
}
