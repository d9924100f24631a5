package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// openChain has blocks with every extended kind, and payments that stay open for any number of blocks.
type openChain struct {
	t      *testing.T
	blocks []*ledger.Finalized
	// events are complete, and finalReceipts are keyed by their derived digests.
	events        []types.Entry
	finalReceipts map[types.IDDigest]*types.Receipt
	open          []openItem
}

type openItem struct {
	types.OpenPayment
	item types.RawItem
}

// generateOpenChain has one block whose later outcomes fill several pages, and cross the end of a group.
func generateOpenChain(t *testing.T) *openChain {
	c, parent := &openChain{t: t, finalReceipts: map[types.IDDigest]*types.Receipt{}}, newTestGenesis().Header()
	g := chainGenerator{Rand: rand.New(rand.NewPCG(7, 0)), t: t}
	for index := range chainLength {
		itemCount, laterCount := []int{30, 0, 7, 70}[index%4], []int{0, 9, 1, 20, 5}[index%5]
		if index == chainLength-10 {
			itemCount, laterCount = groupItems-outcomesPerLaterPage, 2*outcomesPerLaterPage+1
		}
		block := &types.Block{Header: types.Header{Version: types.MaxProtocolVersion(), Height: parent.Height + 1}}
		g.addExtendedItems(block, itemCount)
		firstItems := c.addLaterOutcomes(g.Rand, block, laterCount)
		c.blocks = append(c.blocks, finalizeBlock(&parent, block))
		c.recordExpectations(c.blocks[index], firstItems)
		parent = block.Header
	}
	return c
}

func (g *chainGenerator) addExtendedItems(block *types.Block, itemCount int) {
	results := &block.Results
	results.HasDetailsRootField = true
	for _, postings := range []*[]types.Posting{&results.Penalties, &results.Rewards} {
		for reference := range g.IntN(6) - 3 {
			*postings = append(*postings, g.drawPosting(reference))
		}
	}
	var details types.DetailsTree
	for index := range itemCount {
		g.idCount++
		item := types.Transfer{ID: fmt.Sprint("id-", g.idCount), From: g.drawAccount(), To: g.drawAccount(), Amount: 1 + g.Uint64N(99), Memo: "memo"}
		outcome := []types.Outcome{types.OutcomeSettled, types.OutcomeSettled, types.OutcomeUnknownAccount}[g.IntN(3)]
		switch choice := g.IntN(8); {
		case choice < 4:
			item.Kind, item.Deadline = types.ItemHold+types.ItemKind(choice%2), types.Deadline(1+g.IntN(999))
			if item.Kind == types.ItemQueued {
				item.Priority = uint8(g.IntN(3))
			}
			if item.Kind == types.ItemHold || choice == 1 {
				outcome = item.Kind.GetOpenOutcome()
			}
		case choice == 4:
			item = types.NewRecall(item, types.ReasonCode{'D', 'U', 'P', 'L'}, 1)
		case choice == 5:
			item = types.NewAccept(item.From.Member, item.To.Member, item.ID, 1)
		}
		if g.IntN(3) == 0 {
			item.Details = types.Ciphertext("details of " + item.ID)
		}
		transaction := types.Transaction{Member: item.From.Member, Key: types.PublicKey{1}, Expiry: time.Unix(1, 0), Transfers: []types.Transfer{item}}
		if index == 0 || g.IntN(20) == 0 {
			block.Batches = append(block.Batches, nil)
		}
		batch := &block.Batches[len(block.Batches)-1]
		*batch, results.Outcomes = append(*batch, testnet.Must(transaction.Encode())...), append(results.Outcomes, outcome)
	}
	for item := range block.Items() {
		details.AddItem(item.Index, &item.RawItem, item.Outcome)
	}
	results.DetailsRoot = details.ComputeRoot(itemCount)
}

// addLaterOutcomes ends laterCount random payments, also of block itself, and returns their items.
func (c *openChain) addLaterOutcomes(random *rand.Rand, block *types.Block, laterCount int) (firstItems []types.RawItem) {
	for item := range block.Items() {
		if transfer := item.Transfer(); item.Outcome.IsOpen() {
			c.open = append(c.open, openItem{item: item.RawItem, OpenPayment: types.OpenPayment{
				Digest: item.Digest(), FirstHeight: block.Header.Height, FirstIndex: uint32(item.Index), Kind: item.Kind,
				FirstLeaf: item.HashOutcome(block.Header.Rules(), item.Outcome), From: transfer.From, To: transfer.To, Amount: item.Amount,
			}})
		}
	}
	for range min(laterCount, len(c.open)) {
		index := random.IntN(len(c.open))
		later := types.LaterOutcome{OpenPayment: c.open[index].OpenPayment}
		switch choice := random.IntN(4); {
		case choice == 0:
			later.Outcome = types.OutcomeTimedOut
		case choice == 1 && later.Kind == types.ItemHold:
			later.Outcome, later.ReasonCode = types.OutcomeRejectedByPayee, types.ReasonCode{'A', 'C'}
		case choice == 1:
			later.IsGrouped = true
		}
		block.Results.Later, firstItems = append(block.Results.Later, later), append(firstItems, c.open[index].item)
		c.open = slices.Delete(c.open, index, index+1)
	}
	return firstItems
}

func (c *openChain) recordExpectations(finalized *ledger.Finalized, firstItems []types.RawItem) {
	block := finalized.Block
	for event := range block.Events() {
		if leafIndex := int(event.Index - block.Results.GetEntryIndex(0)); event.IsLater() {
			offset := leafIndex - len(block.Results.Outcomes)
			later, first := &block.Results.Later[offset], &firstItems[offset]
			event, _ = block.Results.BuildLaterEntry(event.Height, leafIndex, later, first)
			receipt := types.NewLaterReceipt(newTestGenesis(), &block.Header, leafIndex, later, first, finalized.Result.Outcomes.Path(leafIndex))
			receipt.Finality, c.finalReceipts[receipt.GetIndexDigest()] = finalized.Proof, receipt
		}
		c.events = append(c.events, event)
	}
}

func (c *openChain) checkScans(x *Index, selectors ...types.AccountSelector) {
	c.t.Helper()
	for _, selector := range selectors {
		for _, selection := range []Selection{{Accounts: selector}, {Accounts: selector, IncludesNotices: true}} {
			expected := slices.DeleteFunc(slices.Clone(c.events), func(event types.Entry) bool {
				return (event.Kind == types.EntryNotice && !selection.IncludesNotices) || (!selector.Matches(event.From) && !selector.Matches(event.To))
			})
			requireEntries(c.t, x.ScanForward(selection, Position{}, math.MaxUint64), expected)
			for index := len(expected) - 1; index > 0; index -= len(expected)/5 + 1 {
				requireEntries(c.t, x.ScanForward(selection, getEntryPosition(&expected[index]), math.MaxUint64), expected[index:])
			}
			slices.Reverse(expected)
			requireEntries(c.t, x.ScanBackward(selection, Position{Height: math.MaxUint64}, 1), expected)
		}
	}
}

// checkBalances computes the change of account's balance from some of its events on.
func (c *openChain) checkBalances(x *Index, account types.Account) {
	c.t.Helper()
	var change uint64
	for index, event := range slices.Backward(c.events) {
		if event.Kind != types.EntryNotice {
			change = types.SelectAccount(account).ApplyMovement(change, event.From, event.To, event.Amount)
		}
		if index%53 == 0 && testnet.Must(x.ComputeBalance(account, getEntryPosition(&event), Balance{chainLength, change})) != 0 {
			c.t.Fatalf("the balance of %v before %v differs from its entries", account, getEntryPosition(&event))
		}
	}
}

// checkFinalReceipts looks up those of payer, or of all members if that is empty.
func (c *openChain) checkFinalReceipts(x *Index, payer string) {
	c.t.Helper()
	digests := []types.IDDigest{c.open[0].Digest.DeriveLaterDigest()}
	for digest, receipt := range c.finalReceipts {
		if payer == "" || receipt.Member == payer {
			digests = append(digests, digest)
		}
	}
	positions, _, err := x.FindOutcomesWithArchive(c.t.Context(), digests)
	if err != nil || positions[0].HasOutcome() {
		c.t.Fatalf("the search has the error %v, or finds the end of an open payment", err)
	}
	for index, receipt := range testnet.Must(x.ReadReceipts(c.t.Context(), positions[1:])) {
		if !reflect.DeepEqual(receipt, c.finalReceipts[digests[index+1]]) {
			c.t.Fatalf("receipt is %+v, expected %+v", receipt, c.finalReceipts[digests[index+1]])
		}
		requireNoError(c.t, receipt.CheckInclusion(x.genesis, receipt.Finality.ProvenHeader()))
	}
}

func (c *openChain) checkBlocks(x *Index) {
	c.t.Helper()
	for _, finalized := range c.blocks {
		block := finalized.Block
		checkReceipts(c.t, x, finalized)
		for _, entryIndexes := range [][]uint32{nil, {block.Results.GetEntryIndex(0), block.Results.GetEntryIndex(len(block.Results.Outcomes))}} {
			requireNoError(c.t, testnet.Must(x.ReadExcerpt(block.Header.Height, entryIndexes, types.MaxBatchBytes)).CheckParts(&block.Header))
		}
		counts := map[types.Status]int{}
		for _, outcome := range block.Results.Outcomes {
			counts[outcome.Status()]++
		}
		s := testnet.Must(x.ReadSummary(block.Header.Height))
		expected := []int{countTransferEntries(block), counts["rejected"], counts["reserved"] + counts["queued"], len(block.Results.Later), len(slices.Collect(block.Entries()))}
		if actual := []int{s.SettledCount, s.RejectedCount, s.OpenedCount, s.ClosedCount, s.EntryCount}; !slices.Equal(actual, expected) {
			c.t.Fatalf("block %d has the counts %v, expected %v", block.Header.Height, actual, expected)
		}
	}
}

func (c *openChain) checkAllQueries(x *Index, payer string) {
	c.t.Helper()
	c.checkScans(x, types.AccountSelector{}, types.SelectMember("acme"), types.SelectMember("bolt"), types.SelectAccount(testAccounts[1]))
	c.checkBalances(x, testAccounts[1])
	c.checkBalances(x, testAccounts[3])
	c.checkFinalReceipts(x, payer)
	c.checkBlocks(x)
}

func TestLaterOutcomesSurviveARestartAndARebuild(t *testing.T) {
	t.Parallel()
	c := generateOpenChain(t)
	n := &prunedNode{t: t, disk: vfs.NewMem(), store: &fakeStore{chain: c.blocks}, editOptions: func(options *Options) { options.Retention = 0 }}
	n.reopenIndex()
	n.advanceTo(chainLength)
	for _, disk := range []vfs.FS{n.disk, vfs.NewMem(), nil} {
		c.checkAllQueries(n.Index, "")
		for _, finalized := range c.blocks {
			height := finalized.Block.Header.Height
			listed, expected := testnet.Must(n.listMemberIDs("acme", height)), appendMemberIDs(nil, finalized.Block, "acme")
			if !slices.Equal(listed, expected) || !slices.Equal(testnet.Must(n.readIDList(height)), finalized.Result.IDs) {
				t.Fatalf("the ID lists of block %d differ from its leaves", height)
			}
		}
		if n.disk = disk; disk != nil {
			n.reopenIndex()
			n.runUntilIdle()
		}
	}
}

func TestLaterOutcomesAreCompletedFromTheOwnArchive(t *testing.T) {
	t.Parallel()
	c := generateOpenChain(t)
	n := &prunedNode{t: t, disk: vfs.NewMem(), store: &fakeStore{chain: c.blocks}, bucket: newBucket()}
	n.reopenIndex()
	n.advanceTo(chainLength)
	n.requirePrunedHeight(expectedPrunedHeight)
	c.checkAllQueries(n.Index, "")
}

func TestLaterOutcomesAreCompletedFromTheArchiveNodes(t *testing.T) {
	t.Parallel()
	c, cluster := generateOpenChain(t), newArchiveCluster(t)
	for _, n := range cluster.nodes {
		n.store.chain = c.blocks
	}
	cluster.advanceTo(chainLength)
	n := cluster.nodes[ordinaryIndex]
	n.requirePrunedHeight(pruned)
	cluster.nodes[0].editReply, cluster.nodes[1].editReply = flipReplyBit, flipReplyBit
	c.checkAllQueries(n.Index, "acme")

	// An erased node gets the derived digests of its member from the archive nodes.
	n.eraseDisk()
	n.runUntilIdle()
	n.store.update(func() { n.store.missing.Last = n.store.prunedHeight })
	n.runUntilIdle()
	c.checkFinalReceipts(n.Index, "acme")
	c.checkScans(n.Index, types.SelectMember("acme"))
}

func TestOwnLaterOutcomesNeedNoArchiveNode(t *testing.T) {
	t.Parallel()
	c := generateOpenChain(t)
	n := &prunedNode{t: t, disk: vfs.NewMem(), store: &fakeStore{chain: c.blocks}}
	n.editOptions = func(options *Options) { options.Network = unreachableNetwork{} }
	n.reopenIndex()
	n.advanceTo(chainLength)
	n.requirePrunedHeight(expectedPrunedHeight)
	c.checkScans(n.Index, types.SelectMember("acme"), types.SelectAccount(testAccounts[1]))
	c.checkBalances(n.Index, testAccounts[1])
	// Another member's entry is never served without its ID.
	_, err := collectEntries(n.ScanSelected(types.SelectMember("bolt"), Position{Height: expectedPrunedHeight + 1}, chainLength))
	requireError(t, err, ErrUnavailable)
}
