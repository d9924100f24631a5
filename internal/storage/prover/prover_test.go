package prover_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/agedchain"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const validatorCount = 24

func newBuilder() *agedchain.Builder {
	return agedchain.NewBuilderInMemory(testnet.Config{Stakes: slices.Repeat([]uint64{1000_00}, validatorCount), MemberCount: 2 * validatorCount})
}

func proveReceipt(proofs *prover.Prover, fromEra uint64, receipt types.Receipt) *types.Receipt {
	var err error
	receipt.Finality, receipt.Steps, err = proofs.ProveBlock(fromEra, receipt.Finality)
	return testnet.Must(&receipt, err)
}

func TestEveryReceiptVerifiesFromEveryCheckpoint(t *testing.T) {
	t.Parallel()
	for seed, participation := range []float64{0, 0.75, 0.9, 1} {
		b, random := newBuilder(), rand.New(rand.NewPCG(uint64(seed), 0))
		b.Participation = participation
		proofs, checkpoints, receipts := b.NewProver(), []*verify.Checkpoint{b.ExportCheckpoint()}, []*types.Receipt{b.StoreTransfer("first")}
		for founder := range validatorCount {
			for range random.IntN(4) {
				b.RaiseStake(types.NodeID(founder))
			}
			if b.ReplaceValidator(types.NodeID(founder), validatorCount+founder, nil); random.IntN(2) == 0 {
				receipts = append(receipts, b.StoreTransfer(fmt.Sprint(founder)))
			}
			checkpoints = append(checkpoints, b.ExportCheckpoint())
			for range 4 {
				firstIndex := random.IntN(2) * random.IntN(len(checkpoints))
				receipt := proveReceipt(proofs, checkpoints[firstIndex].Era, *receipts[max(random.IntN(len(receipts)), random.IntN(len(receipts)))])
				for _, checkpoint := range checkpoints[firstIndex:] {
					if err := testnet.Must(verify.NewFromCheckpointWithScheme(b.Genesis, checkpoint, b.Scheme)).VerifyReceipt(receipt); err != nil {
						t.Fatalf("participation %v, receipt from era %d, checkpoint of era %d: %v", participation, checkpoints[firstIndex].Era, checkpoint.Era, err)
					}
				}
			}
		}
	}
}

func TestStepCountFollowsTurnoverAndNotEras(t *testing.T) {
	t.Parallel()
	b := newBuilder()
	receipt := b.StoreTransfer("old")
	for index := range 20 * validatorCount {
		b.RaiseStake(types.NodeID(index % validatorCount))
	}
	b.StoreBlock()
	b.StoreBlock()
	if steps := proveReceipt(b.NewProver(), 0, *receipt).Steps; len(steps) != 1 {
		t.Errorf("receipt has %d steps after 480 small changes, expected 1", len(steps))
	}
	for founder := range validatorCount {
		b.ReplaceValidator(types.NodeID(founder), validatorCount+founder, nil)
	}
	set, verifier := b.Ledger.Registry().Set, verify.NewWithScheme(b.Genesis, b.Scheme)
	steps := testnet.Must(b.NewProver().ProveSet(0, set.Era(), math.MaxInt))
	if err := verifier.AddSteps(0, steps); err != nil || verifier.LatestEra() != set.Era() || len(steps) > 12 {
		t.Errorf("%d steps lead to era %d with error %v, expected at most 12 to era %d", len(steps), verifier.LatestEra(), err, set.Era())
	}
}

func TestEverySetIsDerivedInAnyOrder(t *testing.T) {
	t.Parallel()
	b := newBuilder()
	hashes := []types.Hash{b.Ledger.Registry().Set.Hash()}
	for index := range 600 {
		b.RaiseStake(types.NodeID(index % validatorCount))
		hashes = append(hashes, b.Tip.Header.NextSetHash)
	}
	proofs := b.NewProver()
	for _, era := range rand.New(rand.NewPCG(1, 0)).Perm(len(hashes)) {
		if set := testnet.Must(proofs.ReadSet(uint64(era))); set.Hash() != hashes[era] {
			t.Fatalf("set of era %d has hash %v, expected %v", era, set.Hash(), hashes[era])
		}
	}
	if _, err := proofs.ReadSet(math.MaxUint64); !errors.Is(err, blockstore.ErrNotFound) {
		t.Errorf("ReadSet of a future era returned %v, expected %v", err, blockstore.ErrNotFound)
	}
}

// partialBlocks lacks the headers below firstHeight, and counts the reads.
type partialBlocks struct {
	*blockstore.Store
	firstHeight uint64
	readCount   int
}

func (p *partialBlocks) ReadHeader(height uint64) (*types.Header, error) {
	if p.readCount++; height < p.firstHeight {
		return nil, blockstore.ErrNotFound
	}
	return p.Store.ReadHeader(height)
}

func TestHistoryPathsSurviveSnapshotSyncAndDamage(t *testing.T) {
	t.Parallel()
	const snapshotHeight, tipHeight = 333, 700
	b, fs := newBuilder(), vfs.NewMem()
	blocks := &partialBlocks{Store: b.Store, firstHeight: snapshotHeight}
	config := prover.Config{Genesis: b.Genesis, Scheme: b.Scheme, Blocks: blocks, GetRegistry: b.Ledger.Registry, FS: fs, TreePath: "tree"}
	proofs := prover.New(config)
	for b.Tip.Header.Height < tipHeight {
		if b.StoreBlock(); b.Tip.Header.Height >= snapshotHeight && proofs.IsUpdateDue() {
			testnet.Must(0, proofs.UpdateCaches())
		}
	}
	requirePaths := func(maxReadCount int) {
		t.Helper()
		for height := blocks.firstHeight; height < tipHeight; height++ {
			blocks.readCount = 0
			path := testnet.Must(proofs.ReadHistoryPath(height, tipHeight))
			if err := b.Tip.Header.CheckAncestor(testnet.Must(b.Store.ReadHeader(height)), path); err != nil || blocks.readCount > maxReadCount {
				t.Fatalf("path of block %d took %d reads and has error %v, expected at most %d reads", height, blocks.readCount, err, maxReadCount)
			}
		}
	}
	requirePaths(30)
	blocks.firstHeight = 0
	if testnet.Must(0, proofs.UpdateCaches()); proofs.IsUpdateDue() {
		t.Error("an update is due after backfill and an update")
	}
	requirePaths(30)
	content := testnet.Must(fs.UnsafeGetFileDataBuffer("tree"))
	for offset := 0; offset < len(content); offset += 100 {
		content[offset]++
	}
	proofs = prover.New(config)
	requirePaths(tipHeight)
}

// basedBlocks has pruned the headers of base.
type basedBlocks struct {
	*partialBlocks
	base types.HistoryFrontier
}

func (b *basedBlocks) GetHistoryBase() types.HistoryFrontier { return b.base }

func TestTreeIsCompletedAfterPrunedHeadersReturnAndAfterDamage(t *testing.T) {
	t.Parallel()
	const baseHeight, tipHeight = 320, 700
	b, fs := newBuilder(), vfs.NewMem()
	for b.Tip.Header.Height < tipHeight {
		b.StoreBlock()
	}
	config := prover.Config{Genesis: b.Genesis, Scheme: b.Scheme, Blocks: b.Store, GetRegistry: b.Ledger.Registry}
	blocks := &basedBlocks{&partialBlocks{Store: b.Store, firstHeight: baseHeight}, testnet.Must(prover.New(config).ReadHistory(baseHeight))}
	config.Blocks, config.FS, config.TreePath = blocks, fs, "tree"
	proofs := prover.New(config)
	testnet.Must(0, proofs.UpdateCaches())
	blocks.base, blocks.firstHeight = types.HistoryFrontier{}, 0
	requireCompleteFile := func() {
		t.Helper()
		testnet.Must(0, proofs.UpdateCaches())
		for height := uint64(0); height < tipHeight; height += 7 {
			blocks.readCount = 0
			if testnet.Must(prover.New(config).ReadHistoryPath(height, tipHeight)); blocks.readCount > 30 {
				t.Fatalf("the path of block %d took %d reads, expected at most 30", height, blocks.readCount)
			}
		}
	}
	requireCompleteFile()
	clear(testnet.Must(fs.UnsafeGetFileDataBuffer("tree"))[100:1000])
	proofs = prover.New(config)
	requireCompleteFile()
}

// numberedBlocks has headers that do not depend on the ledger's rules.
type numberedBlocks struct{ prover.Blocks }

func (numberedBlocks) ReadHeader(height uint64) (*types.Header, error) {
	return &types.Header{Height: height}, nil
}

func TestTreeFileHasItsGoldenBytes(t *testing.T) {
	const expected = "97f2b7c54f6e6d5b51a9298fe5709c0f178290075c6940a06fa296bda7c8ca3c88a882a4"
	fs, genesis := vfs.NewMem(), &types.Genesis{Version: 1, Validators: []types.GenesisValidator{{Deposit: 1}}}
	testnet.Must(prover.New(prover.Config{Genesis: genesis, Blocks: numberedBlocks{}, FS: fs, TreePath: "tree"}).ReadHistory(17))
	if actual := hex.EncodeToString(testnet.Must(fs.UnsafeGetFileDataBuffer("tree"))); actual != expected {
		t.Errorf("file has the bytes %s, expected %s", actual, expected)
	}
}

// countedEraProofs counts the reads of era proofs.
type countedEraProofs struct {
	prover.Blocks
	readCount int
}

func (c *countedEraProofs) ReadEraProof(era uint64) (*types.EraProof, error) {
	c.readCount++
	return c.Blocks.ReadEraProof(era)
}

func TestFirstProofAfterAStartDoesNotReadEveryEra(t *testing.T) {
	const eraCount = 600
	b := newBuilder()
	for index := range eraCount {
		b.RaiseStake(types.NodeID(index % validatorCount))
	}
	blocks := &countedEraProofs{Blocks: b.Store}
	config := prover.Config{Genesis: b.Genesis, Scheme: b.Scheme, Blocks: blocks, GetRegistry: b.Ledger.Registry, FS: vfs.NewMem(), TreePath: "tree"}
	expected := testnet.Must(prover.New(config).ProveSet(0, eraCount, math.MaxInt))
	requireSameProof := func(maxReadCount int) {
		t.Helper()
		blocks.readCount = 0
		if steps := testnet.Must(prover.New(config).ProveSet(0, eraCount, math.MaxInt)); !reflect.DeepEqual(steps, expected) {
			t.Errorf("the restarted prover has the steps %v, expected %v", steps, expected)
		}
		if blocks.readCount > maxReadCount {
			t.Errorf("the restarted prover has read %d era proofs, expected at most %d", blocks.readCount, maxReadCount)
		}
	}
	testnet.Must(0, prover.New(config).UpdateCaches())
	requireSameProof(eraCount / 2)

	// One file is missing, and the other has the wrong set.
	testnet.Must(0, config.FS.Rename("tree-sets/256", "tree-sets/512"))
	requireSameProof(eraCount)
	testnet.Must(0, prover.New(config).UpdateCaches())
	requireSameProof(eraCount / 2)
}
