package blockstore

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// The embedded headers and votes are zero here: package types pins their bytes.
func TestStoredValuesHaveGoldenBytes(t *testing.T) {
	newRef := func(seed uint32) recordRef {
		return recordRef{fileID{fileHistory, uint64(seed)}, recordlog.Location{Offset: uint64(seed + 1), Length: seed + 2, Checksum: seed + 3}}
	}
	for name, test := range map[string]struct {
		encoded      []byte
		expectedHash string
	}{
		"index entry":  {encodeIndexEntry(indexEntry{key: newHeightKey(1), block: newRef(10), finality: newRef(20)}), "ff23adc135391927"},
		"block record": {codec.Encode(&blockRecord{batches: []batchRef{{recordRef: newRef(10)}}, results: newRef(20)}), "31c3dccf35fd9d97"},
		"packed block record": {codec.Encode(&packedBlockRecord{
			batches: []batchRef{{newRef(10), 1, 2}}, results: newRef(20), dictionary: newRef(30),
		}), "7469a6e94ab85f7c"},
		"snapshot manifest": {codec.Encode(&storedManifest{SnapshotManifest{Root: types.Hash{1}}, []types.Hash{{2}}}), "35e03f8acab0ec76"},
		"extent list":       {codec.Encode(&extentList{{1, 2, 3, types.Hash{4}}}), "ef4bd028cf8258a7"},
		"checkpoint": {codec.Encode(&checkpoint{
			genesisHash: types.Hash{1}, journalGroup: 2, journalOffset: 3, prunedHeight: 4, firstUnprunedGroup: 5,
			candidates:     []candidate{{height: 6, hash: types.Hash{7}, parentHash: types.Hash{8}, block: newRef(10)}},
			missingHeights: rangeSet{}.addRange(20, 21), missingEras: rangeSet{}.addRange(22, 23),
		}), "2a5756f7bf3f5318"},
	} {
		if hash := sha256.Sum256(test.encoded); hex.EncodeToString(hash[:8]) != test.expectedHash {
			t.Errorf("%s has hash %x, expected %s: raise its version and add a migration", name, hash[:8], test.expectedHash)
		}
	}
}

// Commit 3c61a0d takes a snapshot of protocol version 4 for damage, and resets a pruned store.
func TestCheckpointOfProtocolVersion4IsRefusedByEarlierReleases(t *testing.T) {
	releasedFormat := recordlog.Format{Name: "marrow-checkpoint", Version: 1}
	for version, expected := range map[types.ProtocolVersion]error{3: nil, 4: recordlog.ErrFormatMismatch} {
		s, fs := newExtendedStore(t, 0)
		block := buildChild(&testBlocks[0].proof.Finality, 0, 0)
		block.Header.Version = version
		block.proof.Finality.Header = block.Header
		requireNoError(t, storeBlock(s, block))
		requireNoError(t, s.WriteSnapshot(1, testRoot, windowState(0)))
		_, err := recordlog.ReadFile(fs, s.joinPath(blocksDirectory, checkpointName), releasedFormat)
		requireError(t, err, expected)
		requireNoError(t, mustOpenStore(t, fs).CheckTip())
	}
}

// Commit c1218f3 moves a checkpoint of version 1 past the journal records that it cannot decode.
func TestFirstBlockOfProtocolVersion4WritesItsCheckpoint(t *testing.T) {
	s, fs := newExtendedStore(t, 0)
	storeVersion := func(version types.ProtocolVersion) {
		block := buildChild(new(s.Tip()), 0, 0)
		block.Header.Version = version
		block.proof.Finality.Header = block.Header
		requireNoError(t, storeBlock(s, block))
	}
	storeVersion(3)
	requireNoError(t, s.WriteCheckpoint())
	storeVersion(4)
	_, err := recordlog.ReadFile(fs, s.joinPath(blocksDirectory, checkpointName), recordlog.Format{Name: "marrow-checkpoint", Version: 1})
	requireError(t, err, recordlog.ErrFormatMismatch)
}
