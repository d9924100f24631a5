package blockstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	testDirectory = "data"
	testGroupSize = 4
	testHeight    = 30
)

var (
	testGenesis = testnet.New(testnet.Config{}).Genesis
	testRoot    = types.Hash{1}
	// testBlocks is indexed by height.
	testBlocks = buildBlocks(testHeight + 2)
)

type testBlock struct {
	*types.Block
	// proof.Finality only justifies every fifth block, and every seventh ends an era.
	proof types.EraProof
}

// buildBlocks returns a hash chain with unsigned certificates.
func buildBlocks(lastHeight uint64) []testBlock {
	genesisHeader := testGenesis.Header()
	blocks := []testBlock{{Block: &types.Block{Header: genesisHeader}, proof: types.EraProof{Finality: types.Justification{Header: genesisHeader}}}}
	for height := uint64(1); height <= lastHeight; height++ {
		blocks = append(blocks, buildChild(&blocks[height-1].proof.Finality, int(height%3), 3000))
	}
	return blocks
}

func buildChild(parent *types.Justification, batchCount, batchBytes int) testBlock {
	height := parent.Header.Height + 1
	block := testBlock{Block: &types.Block{Votes: types.Votes{Certificates: parent.Certificates}, Header: types.Header{
		Height: height, ParentHash: parent.Header.Hash(),
		View: types.FirstView(countEndedEras(&parent.Header)) + types.View(height), EndsEra: height%7 == 0,
	}}}
	for index := range batchCount {
		// Batches that are not well-formed are stored like those of earlier releases.
		batch := bytes.Repeat([]byte{byte(height), byte(index)}, batchBytes/2)
		if (height+uint64(index))%4 != 0 || batchCount > 2 {
			batch = buildBatch(height<<16|uint64(index), batchBytes)
		}
		block.Batches = append(block.Batches, batch)
	}
	block.Results.Outcomes = make([]types.Outcome, batchCount)
	finality := &block.proof.Finality
	finality.Header = block.Header
	link := finality.NextLink(block.Header.View)
	finality.Certificates = []types.Aggregate{{Link: link}}
	if height%5 != 3 || block.Header.EndsEra {
		finality.Certificates = append(finality.Certificates, types.Aggregate{Link: types.NewFinalizingLink(link.Target)})
	}
	if block.Header.EndsEra {
		block.proof.Changes = []types.Validator{{Stake: height}}
	}
	return block
}

// buildBatch returns plain transfers among 640 members, with random keys, IDs and signatures.
func buildBatch(seed uint64, sizeBytes int) (batch []byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	drawAccount := func() types.Account {
		return types.Account{Member: fmt.Sprint("member", int(math.Pow(641, random.Float64()))), Number: random.Uint32N(1 << 14)}
	}
	for len(batch) < sizeBytes {
		transfer := types.Transfer{ID: testnet.DrawUUID(random), From: drawAccount(), To: drawAccount(), Amount: 1 + random.Uint64N(1e5)}
		transaction := types.Transaction{
			Member: transfer.From.Member, Key: sha256.Sum256([]byte(transfer.From.Member)),
			Expiry: time.UnixMilli(1e12 + random.Int64N(2000)), Transfers: []types.Transfer{transfer},
		}
		batch = append(batch, testnet.Must(transaction.Encode())...)
		for offset := len(batch) - len(types.Signature{}); offset < len(batch); offset += 8 {
			binary.LittleEndian.PutUint64(batch[offset:], random.Uint64())
		}
	}
	return batch
}

// rawBytes is a codec.Value without a length.
type rawBytes []byte

func (r *rawBytes) Code(c *codec.Coder) { c.Rest((*[]byte)(r)) }

// checkItems fails on a wrong item, and returns the number of batches whose items were not found.
func checkItems(t testing.TB, s *Store, block *types.Block) (notFoundCount int) {
	t.Helper()
	var cache BodyCache
	for batchIndex, batch := range block.Batches {
		filter := &packedbatch.Filter{FirstIndex: 3}
		items, err := s.ReadItems(nil, block.Header.Height, batchIndex, filter, &cache)
		if errors.Is(err, ErrNotFound) {
			notFoundCount++
		} else if err != nil || !reflect.DeepEqual(items, filter.SelectItems(nil, batch)) {
			t.Fatalf("items of batch %d at height %d are not the stored ones; error: %v", batchIndex, block.Header.Height, err)
		}
	}
	return notFoundCount
}

func buildState(height uint64) []byte { return bytes.Repeat([]byte{byte(height)}, 5000) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	requireError(t, err, nil)
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

// openSmallStore opens a store with small groups, which prunes all but 5 blocks.
func openSmallStore(fs vfs.FS) (*Store, error) {
	files := newLayout(fs, testDirectory, testGenesis)
	files.groupSize = testGroupSize
	s, err := openStore(files, testGenesis)
	if err == nil {
		s.slotDuration = MinRetention / 4
	}
	return s, err
}

func mustOpenStore(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := openSmallStore(fs)
	requireNoError(t, err)
	return s
}

// storeBlock writes block as the voting path does.
func storeBlock(s *Store, block testBlock) error {
	var body PendingBody
	for _, batch := range block.Batches[:max(len(block.Batches), 1)-1] {
		if err := s.AppendBatch(&body, batch); err != nil {
			return err
		}
	}
	if err := s.AppendBlock(block.Block, &body); err != nil || !block.proof.Finality.IsFinal() {
		return err
	}
	return s.Finalize(&block.proof.Finality, block.proof.Changes)
}

func extendStore(t testing.TB, s *Store, lastHeight uint64) {
	t.Helper()
	for height := s.Tip().Header.Height + 1; height <= lastHeight; height++ {
		requireNoError(t, storeBlock(s, testBlocks[height]))
	}
	requireNoError(t, s.Sync())
}

func installSnapshot(s *Store, height uint64) error {
	for endHeight := uint64(7); endHeight <= height; endHeight += 7 {
		if err := s.AppendHistory(nil, []types.EraProof{testBlocks[endHeight].proof}); err != nil {
			return err
		}
	}
	writer, err := s.CreateSnapshot(&testBlocks[height].proof.Finality, testRoot)
	if err != nil {
		return err
	}
	_, err = writer.Write(buildState(height))
	return errors.Join(err, writer.Install())
}

// backfillStore stores exactly what ListMissing names.
func backfillStore(s *Store) error {
	var blocks []HistoryBlock
	var proofs []types.EraProof
	heights, eras := s.ListMissing()
	for _, missing := range heights {
		for _, block := range testBlocks[missing.First : missing.Last+1] {
			blocks = append(blocks, HistoryBlock{Block: block.Block})
		}
	}
	for _, missing := range eras {
		for era := missing.First; era <= missing.Last; era++ {
			proofs = append(proofs, testBlocks[7*(era+1)].proof)
		}
	}
	return s.AppendHistory(blocks, proofs)
}

// checkReads reads everything up to the tip, fails on any wrong answer, and
// returns the number of reads that found nothing.
func checkReads(t testing.TB, s *Store) (notFoundCount int) {
	t.Helper()
	compareRead := func(name string, height uint64, actual codec.Value, err error, expected codec.Value) {
		t.Helper()
		if errors.Is(err, ErrNotFound) {
			notFoundCount++
		} else if err != nil || !bytes.Equal(codec.Encode(actual), codec.Encode(expected)) {
			t.Fatalf("%s at height %d is not the stored one; error: %v", name, height, err)
		}
	}
	tip := s.Tip()
	compareRead("tip", tip.Header.Height, &tip, nil, &testBlocks[tip.Header.Height].proof.Finality)
	for height := uint64(1); height <= tip.Header.Height; height++ {
		expected := testBlocks[height]
		if block, err := s.ReadBlock(height); height > s.PrunedHeight() {
			compareRead("block", height, block, err, expected.Block)
			notFoundCount += checkItems(t, s, expected.Block)
		} else {
			requireError(t, err, ErrPruned)
		}
		header, err := s.ReadHeader(height)
		compareRead("header", height, header, err, &expected.Header)
		votes, err := s.ReadVotes(height)
		compareRead("votes", height, votes, err, &expected.Votes)
		expectedProof := types.FinalityProof{Justification: expected.proof.Finality}
		if !expectedProof.IsFinal() {
			expectedProof = types.FinalityProof{Ancestors: []types.Header{expected.Header}, Justification: testBlocks[height+1].proof.Finality}
		}
		proof, err := s.ReadFinalityProof(height)
		compareRead("finality proof", height, proof, err, &expectedProof)
		if expected.Header.EndsEra {
			eraProof, err := s.ReadEraProof(expected.Header.Era())
			compareRead("era proof", height, eraProof, err, &expected.proof)
		}
	}
	for _, height := range s.ListSnapshots() {
		state, err := readSnapshot(s, height)
		compareRead("snapshot", height, (*rawBytes)(&state), err, new(rawBytes(buildState(height))))
	}
	return notFoundCount
}

func requireCompleteHistory(t testing.TB, s *Store) {
	t.Helper()
	if count := checkReads(t, s); count > 0 {
		heights, eras := s.ListMissing()
		t.Fatalf("%d reads found nothing below tip %d; missing heights %v and eras %v", count, s.Tip().Header.Height, heights, eras)
	}
}

func requireTipHeight(t testing.TB, s *Store, expected uint64) {
	t.Helper()
	if actual := s.Tip().Header.Height; actual != expected {
		t.Fatalf("tip height is %d, expected %d", actual, expected)
	}
}

func readSnapshot(s *Store, height uint64) ([]byte, error) {
	reader, err := s.OpenSnapshot(height)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// interceptOperations calls intercept before each operation on fs, which fails
// with its error.
func interceptOperations(fs vfs.FS, intercept func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(intercept))
}

func isWrite(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite }

// listCrashes returns the states of fs after a power loss that keeps none, some
// and all of the unsynced data.
func listCrashes(fs *vfs.MemFS, random *rand.Rand) (clones []*vfs.MemFS) {
	for _, percent := range []int{0, 60, 100} {
		clones = append(clones, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
	}
	return clones
}

func writeFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	t.Helper()
	requireNoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	file := testnet.Must(fs.Create(path, vfs.WriteCategoryUnspecified))
	_, err := file.Write(bytes.Clone(content))
	requireNoError(t, errors.Join(err, file.Close()))
}
