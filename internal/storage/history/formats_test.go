package history

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// testdata/version3 was written by commit c1218f3. It has 8 blocks, and block h has the
// IDs "h-0" to "h-19" of acme.
func TestVersion3IndexKeepsItsIDsWithoutReadingABlock(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("testdata/version3")))
	genesis := testnet.Must(types.ParseGenesis(testnet.Must(os.ReadFile("testdata/version3/genesis.json"))))
	source := &fakeStore{chain: generateChain(t, 1, 8), tipHeight: 8, prunedHeight: 8}
	ids, expected := []types.IDDigest{types.NewIDDigest("acme", "new")}, []Position{{}}
	for height := uint64(1); height <= 8; height++ {
		ids, expected = append(ids, types.NewIDDigest("acme", fmt.Sprint(height, "-19"))), append(expected, NewPrunedPosition(height))
	}
	// The second start packs the runs into shards, and the third reads those.
	packing := defaultLimits
	packing.residentIDs, packing.shardIDs = 100, 50
	for startIndex, sizes := range []limits{defaultLimits, packing, defaultLimits} {
		x := testnet.Must(Open(vfs.Default, directory, genesis, source, testLedger, Options{limits: sizes}))
		if startIndex == 0 {
			checkStoredFilters(t, x, ids)
		}
		positions, coverage, err := x.FindOutcomes(t.Context(), ids)
		if waitUntilIdle(t, x); x.manifest.runs[familyIDs][0].isShard() != (startIndex > 0) {
			t.Errorf("the first run has level %d after start %d", x.manifest.runs[familyIDs][0].level, startIndex)
		}
		if err = errors.Join(err, x.Close()); err != nil || coverage.MissingIDHeight != 0 || !slices.Equal(positions, expected) {
			t.Fatalf("positions are %v with coverage %+v and error %v, expected %v", positions, coverage, err, expected)
		}
	}
}

// checkStoredFilters requires that the stored filters of the runs admit all of ids but the first.
func checkStoredFilters(t *testing.T, x *Index, ids []types.IDDigest) {
	foundCount := 0
	for _, r := range x.manifest.runs[familyIDs] {
		for _, id := range ids {
			requireNoError(t, r.file.FindHashed(&r.hashedIDs, x.manifest.hasher.hashID(&id), true, func(uint64) { foundCount++ }))
		}
	}
	if foundCount != len(ids)-1 {
		t.Fatalf("found %d IDs through the stored filters, expected %d", foundCount, len(ids)-1)
	}
}

func TestManifestAndSegmentHaveGoldenBytes(t *testing.T) {
	const expectedHash = "74e47192f2cb0958062042992ae31a5502937d85fb175e5e95d1cdf44d4a1710"
	fs := vfs.NewMem()
	x := openIndex(t, fs, new(fakeStore), Options{Random: rand.New(rand.NewPCG(1, 2))})
	m := &memtable{heights: interval.New(1, 1)}
	for _, finalized := range generateChain(t, 1, 4) {
		block, ids, err := x.indexStoredBlock(finalized.Block, skipYield)
		requireNoError(t, err)
		// Package types pins the bytes of headers and of the genesis.
		block.header = types.Header{Height: block.header.Height}
		m.insertBlock(block, &smallLimits)
		m.insertIDs(block, ids, x.manifest.hasher)
	}
	requireNoError(t, x.flushMemtable(m))
	x.manifest.genesisHash, x.manifest.member = types.Hash{1}, "acme"
	content := codec.Encode(x.manifest)
	for _, r := range slices.Concat(x.manifest.runs[:]...) {
		content = append(content, testnet.Must(fs.UnsafeGetFileDataBuffer(x.joinPath(formatTableName(r.fileID))))...)
	}
	if hash := sha256.Sum256(content); hex.EncodeToString(hash[:]) != expectedHash {
		t.Fatalf("the index has hash %x, expected %s: raise the manifest's version and add a migration", hash, expectedHash)
	}
}

func TestOneDamagedByteCostsNoRebuild(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	source := buildIndexFiles(t, fs, 70)
	for _, name := range testnet.Must(fs.List(testDirectory)) {
		if content := testnet.Must(fs.UnsafeGetFileDataBuffer(fs.PathJoin(testDirectory, name))); name != manifestNames[1] {
			content[len(content)/3] ^= 1
		}
	}
	buildModel(source.chain).checkAllQueries(t, openIndex(t, fs, source, Options{}))
	if source.blockReadCount >= smallLimits.segmentBlocks {
		t.Fatalf("read %d whole blocks, expected only those of one memtable", source.blockReadCount)
	}
}

// The chain has more than chunksPerBitmap batches in a block, and more than postingsPerRead postings in a segment.
func TestScansContinueAcrossBitmapsAndReads(t *testing.T) {
	t.Parallel()
	source := &fakeStore{chain: generateSizedChain(t, 1, 12, []int{4000})}
	x := openIndex(t, vfs.NewMem(), source, Options{Random: rand.New(rand.NewPCG(1, 2))})
	x.options.limits.segmentItems, x.options.limits.segmentBlocks = 1<<20, 11
	for height := range uint64(12) {
		source.publishThrough(x, height+1)
		x.RunTasks()
	}
	buildModel(source.chain).checkSelectors(t, x)
}
