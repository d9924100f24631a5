package blockstore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	windowSectionCount = 4
	testSectionBytes   = SnapshotChunkBytes + 7
)

// windowState has windowSectionCount sections from its own number on, between a prefix and a suffix.
type windowState byte

func (s windowState) WriteTo(output io.Writer) (int64, error) {
	testnet.Must(output.Write(buildState(uint64(s))))
	for index := range byte(windowSectionCount) {
		hash := types.Hash{byte(s) + index}
		sections, hasSections := output.(ledger.SectionWriter)
		if !hasSections || !testnet.Must(sections.BeginSection(hash, testSectionBytes)) {
			testnet.Must(io.CopyN(output, rand.NewChaCha8(hash), testSectionBytes))
		}
	}
	_, err := output.Write([]byte("suffix"))
	return 0, err
}

func (s windowState) encode() []byte {
	var buffer bytes.Buffer
	testnet.Must(s.WriteTo(&buffer))
	return buffer.Bytes()
}

// writeWindows writes count snapshots, each with one new section, and returns their states by height.
func writeWindows(s *Store, count int) map[uint64]windowState {
	states := map[uint64]windowState{}
	for height := uint64(1); height <= testHeight && len(states) < count; height++ {
		if state := windowState(len(states)); s.WriteSnapshot(height, testRoot, state) == nil {
			states[height] = state
		}
	}
	testnet.Must(0, recordlog.SyncDirectory(s.fs, s.joinPath(snapshotsDirectory)))
	return states
}

func TestSnapshotsWriteEachSectionTwiceAndDeleteUnusedPacks(t *testing.T) {
	s, fs := newExtendedStore(t, testHeight)
	states := writeWindows(s, 7)
	s = mustOpenStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	packs := testnet.Must(s.listFileNumbers(snapshotsDirectory, packExtension))
	if len(packs) != windowSectionCount || len(s.ListSnapshots()) != retainedSnapshotCount {
		t.Fatalf("snapshots %v have the packs %v, expected %d packs", s.ListSnapshots(), packs, windowSectionCount)
	}
	for _, number := range packs {
		if count := testnet.Must(s.fs.Stat(s.getPackPath(number))).Size() / testSectionBytes; count != 2 {
			t.Errorf("pack %d has %d sections, expected 2", number, count)
		}
	}
	for _, height := range s.ListSnapshots() {
		chunks := slices.Collect(slices.Chunk(states[height].encode(), SnapshotChunkBytes))
		for index, expected := range chunks {
			if !bytes.Equal(testnet.Must(s.ReadSnapshotChunk(height, uint64(index))), expected) {
				t.Errorf("chunk %d of snapshot %d differs", index, height)
			}
		}
		_, err := s.ReadSnapshotChunk(height, uint64(len(chunks)))
		requireError(t, err, ErrNotFound)
	}
}

func TestDamagedOrDeletedPackLeavesOneSnapshot(t *testing.T) {
	original, fs := newExtendedStore(t, testHeight)
	states := writeWindows(original, 4)
	for index, number := range testnet.Must(original.listFileNumbers(snapshotsDirectory, packExtension)) {
		clone := fs.CrashClone(vfs.CrashCloneCfg{})
		if path := original.getPackPath(number); index < 2 {
			requireNoError(t, clone.Remove(path))
		} else {
			writeFile(t, clone, path, make([]byte, 1000))
		}
		s := mustOpenStore(t, clone)
		for _, height := range s.ListSnapshots() {
			if content, err := readSnapshot(s, height); err != nil {
				requireError(t, err, ErrNotFound)
			} else if !bytes.Equal(content, states[height].encode()) {
				t.Errorf("without pack %d, snapshot %d differs", number, height)
			}
		}
		if heights := s.ListSnapshots(); len(heights) != 1 {
			t.Errorf("without pack %d, the snapshots are %v, expected one", number, heights)
		}
	}
}

func TestSnapshotOfFormatVersion1IsRead(t *testing.T) {
	s, fs := newExtendedStore(t, 6)
	content, format := windowState(0).encode(), recordlog.Format{Name: snapshotFormat.Name, Version: 1}
	requireNoError(t, recordlog.Replace(fs, s.getSnapshotPath(6), format, func(log *recordlog.Log) error {
		manifest := storedManifest{SnapshotManifest: SnapshotManifest{Finality: s.Tip()}}
		for chunk := range slices.Chunk(content, SnapshotChunkBytes) {
			testnet.Must(log.Append(chunk))
			manifest.chunkHashes = append(manifest.chunkHashes, types.Hash{})
		}
		_, err := log.Append(codec.Encode(new(testnet.Must(log.Append(codec.Encode(&manifest))))))
		return err
	}))
	if !bytes.Equal(testnet.Must(readSnapshot(mustOpenStore(t, fs), 6)), content) {
		t.Fatal("snapshot 6 differs")
	}
}
