package history

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/types"
)

var _ Source = (*blockstore.Store)(nil)

const testDirectory = "/history"

func newTestGenesis() *types.Genesis {
	genesis := types.NewGenesis(time.Unix(1_800_000_000, 0))
	genesis.SlotMilliseconds, genesis.Validators = 40, []types.GenesisValidator{{Deposit: 1}}
	return genesis
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// waitUntilIdle waits for all flushes and merges that are due.
func waitUntilIdle(t testing.TB, x *Index) {
	t.Helper()
	waitUntil(t, "the background work ends", x.IsIdle)
}

// finalizeBlock completes the header of block as the child of parent. The index
// checks no signature, so the blocks have none.
func finalizeBlock(parent *types.Header, block *types.Block) *ledger.Finalized {
	result := &ledger.Result{Results: block.Results, Outcomes: types.BuildOutcomeTree(block)}
	for item := range block.Items() {
		result.IDs = append(result.IDs, item.Digest())
	}
	result.IDs = appendLaterDigests(result.IDs, block)
	block.Header = types.Header{
		Version: block.Header.Version, Height: parent.Height + 1, Slot: parent.Slot + 2, ParentHash: parent.Hash(), VotesHash: block.Votes.Hash(),
		ResultsHash: block.Results.Hash(), OutcomeRoot: result.Outcomes.Root(), OutcomeCount: uint32(len(result.IDs)),
	}
	for _, batch := range block.Batches {
		block.Header.TransactionsHash = types.ExtendTransactionsHash(block.Header.TransactionsHash, batch)
	}
	proof := &types.FinalityProof{Justification: types.Justification{Header: block.Header}}
	return &ledger.Finalized{Block: block, Hash: block.Header.Hash(), Result: result, Proof: proof}
}

// testAccounts are the accounts that generateChain uses, and one that it does not.
var testAccounts = []types.Account{
	{Member: "acme"}, {Member: "acme", Number: 1}, {Member: "acme", Number: 4_000_000_000}, {Member: "bolt"}, {Member: "bolt", Number: 70_000},
	{Member: types.TreasuryMember}, types.NewDepositAccount(0), types.NewDepositAccount(1), {Member: "unused"},
}

type chainGenerator struct {
	*rand.Rand
	t       testing.TB
	idCount int
}

// generateChain returns blocks with every kind of entry and outcome, self-transfers,
// IDs with several outcomes, and item counts around the subtree boundaries.
func generateChain(t testing.TB, seed uint64, blockCount int) []*ledger.Finalized {
	const leafCount = 1 << formerSubtreeHeight
	return generateSizedChain(t, seed, blockCount, []int{3, 0, 1, 20, leafCount, leafCount + 1, 9, 2*leafCount + 5, 0, 40})
}

// generateSizedChain is generateChain with blocks that cycle through itemCounts.
func generateSizedChain(t testing.TB, seed uint64, blockCount int, itemCounts []int) []*ledger.Finalized {
	generator := chainGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), t: t}
	parent := newTestGenesis().Header()
	chain := make([]*ledger.Finalized, blockCount)
	for index := range chain {
		chain[index] = finalizeBlock(&parent, generator.generateBlock(itemCounts[index%len(itemCounts)]))
		parent = chain[index].Block.Header
	}
	return chain
}

func (g *chainGenerator) drawAccount() types.Account { return testAccounts[g.IntN(6)] }

func (g *chainGenerator) drawID() string {
	if g.idCount++; g.IntN(10) == 0 {
		return fmt.Sprint("id-", g.IntN(g.idCount))
	}
	return fmt.Sprint("id-", g.idCount)
}

func (g *chainGenerator) drawPosting(reference int) types.Posting {
	return types.Posting{Validator: types.NodeID(g.IntN(2)), Account: g.drawAccount(), Amount: 1 + g.Uint64N(99), Reference: uint32(reference)}
}

func (g *chainGenerator) generateBlock(itemCount int) *types.Block {
	block := new(types.Block)
	results := &block.Results
	for range itemCount {
		results.Outcomes = append(results.Outcomes, types.Outcome(max(0, g.IntN(12)-9)))
	}
	for index := 0; index < itemCount; {
		transaction := g.generateTransaction(min(1+g.IntN(6), itemCount-index))
		if transaction.Operation != nil && results.Outcomes[index] == types.OutcomeSettled {
			results.Deposits = append(results.Deposits, g.drawPosting(index))
		}
		transaction.SelectFormat(types.FirstProtocolVersion)
		encoded, err := transaction.Encode()
		requireNoError(g.t, err)
		if index == 0 || g.IntN(8) == 0 {
			block.Batches = append(block.Batches, nil)
		}
		batch := &block.Batches[len(block.Batches)-1]
		*batch, index = append(*batch, encoded...), index+max(1, len(transaction.Transfers))
	}
	for _, postings := range []*[]types.Posting{&results.Penalties, &results.Payouts, &results.Rewards} {
		for reference := range g.IntN(8) - 5 {
			*postings = append(*postings, g.drawPosting(reference))
		}
	}
	return block
}

func (g *chainGenerator) generateTransaction(transferCount int) types.Transaction {
	sender := g.drawAccount()
	transaction := types.Transaction{Member: sender.Member, Expiry: time.Unix(1, 0)}
	if g.IntN(10) == 0 {
		transaction.Operation = &types.Operation{ID: g.drawID(), Kind: types.OperationDeposit, Amount: 1}
		return transaction
	}
	for range transferCount {
		transaction.Transfers = append(transaction.Transfers, types.Transfer{ID: g.drawID(), From: sender, To: g.drawAccount(), Amount: 1 + g.Uint64N(99), Memo: "memo"})
	}
	return transaction
}

// fakeStore is a Source over a prefix of a chain, with missing and pruned blocks.
type fakeStore struct {
	mutex                   sync.Mutex
	chain                   []*ledger.Finalized
	tipHeight, prunedHeight uint64
	missing                 interval.Range
	blockReadCount          int
	hasPruned               bool
}

func (s *fakeStore) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func readFake[T any](s *fakeStore, height uint64, read func(*ledger.Finalized) T) (value T, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height == 0 || height > s.tipHeight || (height > s.prunedHeight && s.missing.Contains(height)) {
		return value, blockstore.ErrNotFound
	}
	return read(s.chain[height-1]), nil
}

func (s *fakeStore) Tip() (tip types.Justification) {
	s.update(func() {
		if s.tipHeight > 0 {
			tip.Header = s.chain[s.tipHeight-1].Block.Header
		}
	})
	return tip
}

func (s *fakeStore) PrunedHeight() (height uint64) {
	s.update(func() { height = s.prunedHeight })
	return height
}

func (s *fakeStore) ReadBlock(height uint64) (*types.Block, error) {
	if height <= s.PrunedHeight() {
		return nil, blockstore.ErrPruned
	}
	return readFake(s, height, func(f *ledger.Finalized) *types.Block { s.blockReadCount++; return f.Block })
}

func (s *fakeStore) ReadHeader(height uint64) (*types.Header, error) {
	return readFake(s, height, func(f *ledger.Finalized) *types.Header { return &f.Block.Header })
}

func (s *fakeStore) ReadBatch(height uint64, index int) ([]byte, error) {
	if height <= s.PrunedHeight() {
		return nil, blockstore.ErrPruned
	}
	return readFake(s, height, func(f *ledger.Finalized) []byte { return f.Block.Batches[index] })
}

func (s *fakeStore) ReadItems(
	items []types.BlockItem, height uint64, batchIndex int, filter *packedbatch.Filter, _ *blockstore.BodyCache,
) ([]types.BlockItem, error) {
	batch, err := s.ReadBatch(height, batchIndex)
	return filter.SelectItems(items, batch), err
}

func (s *fakeStore) PrefetchBatches([]blockstore.BatchID) {}

func (s *fakeStore) ReadBatchHashes(height uint64) ([]types.Hash, error) {
	if height <= s.PrunedHeight() {
		return nil, blockstore.ErrPruned
	}
	return readFake(s, height, func(f *ledger.Finalized) (hashes []types.Hash) {
		for _, batch := range f.Block.Batches {
			hashes = append(hashes, sha256.Sum256(batch))
		}
		return hashes
	})
}

func (s *fakeStore) ReadFinalityProof(height uint64) (*types.FinalityProof, error) {
	return readFake(s, height, func(f *ledger.Finalized) *types.FinalityProof { return f.Proof })
}

func (s *fakeStore) ListMissing() (heights, eras []interval.Range) {
	s.update(func() { heights = interval.Set{}.Add(interval.New(max(s.missing.First, 1), s.missing.Last)) })
	return heights, nil
}

const testGroupSize = 8

func (s *fakeStore) GroupSize() uint64 { return testGroupSize }

// ComputePrunableHeight takes the retention in blocks.
func (s *fakeStore) ComputePrunableHeight(retention time.Duration) uint64 {
	return alignHeights(max(s.Tip().Header.Height, uint64(retention))-uint64(retention), testGroupSize).First - 1
}

func (s *fakeStore) MayHaveBodies(height uint64) (mayHave bool) {
	s.update(func() { mayHave = !interval.Set{s.missing}.Covers(alignHeights(height, testGroupSize)) })
	return mayHave
}

func (s *fakeStore) Prune(lastHeight uint64) error {
	s.update(func() { s.prunedHeight, s.hasPruned = lastHeight, s.hasPruned || lastHeight > 0 })
	return nil
}

func (s *fakeStore) Unprune(lastHeight uint64) error {
	s.update(func() { s.prunedHeight, s.missing = lastHeight, interval.New(lastHeight+1, s.prunedHeight) })
	return nil
}

func (s *fakeStore) MayHavePruned() (mayHave bool) {
	s.update(func() { mayHave = s.hasPruned || s.prunedHeight > 0 })
	return mayHave
}

// fakeLedger is a Ledger whose members have only names.
type fakeLedger struct{ registry ledger.Registry }

func newFakeLedger(names ...string) *fakeLedger {
	l := new(fakeLedger)
	for _, name := range names {
		l.registry.Members = append(l.registry.Members, ledger.Member{Name: name})
	}
	return l
}

func (l *fakeLedger) Registry() *ledger.Registry { return &l.registry }

var testLedger = newFakeLedger(types.TreasuryMember, "acme", "bolt")

// scanAccount scans all entries if account is nil.
func scanAccount(x *Index, account *types.Account, from Position, lastHeight uint64) iter.Seq2[types.Entry, error] {
	if account == nil {
		return x.ScanSelected(types.AccountSelector{}, from, lastHeight)
	}
	return x.ScanSelected(types.SelectAccount(*account), from, lastHeight)
}

// publishThrough finalizes and publishes the blocks after the tip through height.
func (s *fakeStore) publishThrough(x *Index, height uint64) {
	for _, finalized := range s.chain[s.Tip().Header.Height:height] {
		s.update(func() { s.tipHeight++ })
		x.Publish(finalized)
	}
}

func openIndex(t testing.TB, fs vfs.FS, source Source, options Options) *Index {
	t.Helper()
	options.limits = smallLimits
	x, err := Open(fs, testDirectory, newTestGenesis(), source, testLedger, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, x.Close()) })
	return x
}

// buildIndexFiles indexes a whole new chain into fs and closes the index.
func buildIndexFiles(t testing.TB, fs vfs.FS, blockCount int) *fakeStore {
	t.Helper()
	source := &fakeStore{chain: generateChain(t, 1, blockCount)}
	x := openIndex(t, fs, source, Options{})
	for height := range uint64(blockCount) {
		source.publishThrough(x, height+1)
		waitUntilIdle(t, x)
	}
	requireNoError(t, x.Close())
	return source
}
