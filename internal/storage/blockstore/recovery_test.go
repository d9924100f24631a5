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
	damageRecord(t, fs, s, ref)
	return mustOpenStore(t, fs)
}

func damageRecord(t *testing.T, fs *vfs.MemFS, s *Store, ref recordRef) {
	t.Helper()
	content := bytes.Clone(testnet.Must(fs.UnsafeGetFileDataBuffer(s.getPath(ref.file))))
	content[ref.location.Offset+recordlog.FrameBytes] ^= 0xff
	writeFile(t, fs, s.getPath(ref.file), content)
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

func TestCheckTipFindsDamageThatLowersTheTip(t *testing.T) {
	t.Parallel()
	s, fs := newExtendedStore(t, 2)
	last := s.pendingEntries[newHeightKey(2)].finality
	path := s.getPath(last.file)
	intact := bytes.Clone(testnet.Must(fs.UnsafeGetFileDataBuffer(path)))
	loadJournal := func(content []byte) *Store {
		writeFile(t, fs, path, content)
		return testnet.Must(loadStore(s.layout, testGenesis))
	}
	for offset := int(recordlog.FirstOffset); offset < len(intact); offset++ {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1
		if loaded := loadJournal(damaged); loaded.Tip().Header.Height < 2 && loaded.CheckTip() == nil {
			t.Fatalf("CheckTip accepts height %d after damage at offset %d", loaded.Tip().Header.Height, offset)
		}
		// A backup of a running node can end at any offset.
		requireNoError(t, loadJournal(intact[:offset]).CheckTip())
	}
	requireNoError(t, fs.Remove(path))
	if testnet.Must(loadStore(s.layout, testGenesis)).CheckTip() == nil {
		t.Error("CheckTip accepts a store without its journal")
	}
}

func TestCheckTipFailsAfterRestartsUntilTheLostBlocksAreStoredAgain(t *testing.T) {
	s, fs := newExtendedStore(t, 2)
	damageRecord(t, fs, s, s.pendingEntries[newHeightKey(1)].block)
	requireIntactTipOnlyAtHeight2(t, fs)
}

// requireIntactTipOnlyAtHeight2 restarts the store several times while it gets its blocks again.
func requireIntactTipOnlyAtHeight2(t *testing.T, fs *vfs.MemFS) {
	var s *Store
	for _, height := range []uint64{0, 1, 2, 2} {
		s = mustOpenStore(t, fs)
		requireNoError(t, s.RestoreFormerTip())
		extendStore(t, s, height)
		requireNoError(t, s.Close())
		if err := testnet.Must(loadStore(s.layout, testGenesis)).CheckTip(); (err == nil) != (height == 2) {
			t.Fatalf("error at height %d is %v, expected one only below height 2", height, err)
		}
	}
	requireCompleteHistory(t, s)
}

func TestDamagedEndOfTheJournalIsReportedUntilALaterBlockIsFinal(t *testing.T) {
	s, fs := newExtendedStore(t, 2)
	damageRecord(t, fs, s, s.pendingEntries[newHeightKey(2)].finality)
	requireIntactTipOnlyAtHeight2(t, fs)
}

func TestLostCheckpointIsReportedUntilALaterBlockIsFinal(t *testing.T) {
	s, fs := newExtendedStore(t, 2)
	lost := s.pendingEntries[newHeightKey(2)].block
	requireNoError(t, s.Close())
	path := s.getPath(lost.file)
	writeFile(t, fs, path, bytes.Clone(testnet.Must(fs.UnsafeGetFileDataBuffer(path))[:lost.location.Offset]))
	writeFile(t, fs, s.joinPath(blocksDirectory, checkpointName), nil)
	requireIntactTipOnlyAtHeight2(t, fs)
}

func TestDamagedRecordOfLostBlocksIsReportedUntilALaterBlockIsFinal(t *testing.T) {
	t.Parallel()
	for _, name := range []string{minHeightName, formerCheckpointName} {
		s, fs := newExtendedStore(t, 1)
		requireNoError(t, s.Close())
		writeFile(t, fs, s.joinPath(blocksDirectory, name), nil)
		if testnet.Must(loadStore(s.layout, testGenesis)).CheckTip() == nil {
			t.Fatalf("CheckTip accepts a store with a damaged %s", name)
		}
		for _, height := range []uint64{1, 2} {
			s = mustOpenStore(t, fs)
			extendStore(t, s, height)
			requireNoError(t, s.Close())
			if err := testnet.Must(loadStore(s.layout, testGenesis)).CheckTip(); (err == nil) != (height == 2) {
				t.Fatalf("%s: error at height %d is %v, expected one only below height 2", name, height, err)
			}
		}
	}
}

func TestNewStoreReportsNoLostBlocks(t *testing.T) {
	s, _ := newExtendedStore(t, 0)
	requireNoError(t, testnet.Must(loadStore(s.layout, testGenesis)).CheckTip())
}
