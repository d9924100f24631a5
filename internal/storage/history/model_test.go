package history

import (
	"iter"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// model holds the expected answers for consecutive blocks, from a full scan.
type model struct {
	blocks        []*ledger.Finalized
	heights       interval.Range
	ids           []types.IDDigest
	firstOutcomes map[types.IDDigest]Position
	entries       []types.Entry
}

func buildModel(blocks []*ledger.Finalized) *model {
	m := &model{
		blocks: blocks, heights: interval.New(blocks[0].Block.Header.Height, blocks[len(blocks)-1].Block.Header.Height),
		ids: []types.IDDigest{types.NewIDDigest("acme", "never used")}, firstOutcomes: make(map[types.IDDigest]Position),
	}
	for _, finalized := range blocks {
		m.entries, m.ids = slices.AppendSeq(m.entries, finalized.Block.Entries()), append(m.ids, finalized.Result.IDs...)
		for index, id := range finalized.Result.IDs {
			if m.firstOutcomes[id].Height == 0 && finalized.Block.Results.Outcomes[index] != types.OutcomeDuplicate {
				m.firstOutcomes[id] = Position{finalized.Block.Header.Height, uint32(index)}
			}
		}
	}
	return m
}

func (m *model) filterEntries(isMatch func(types.Entry) bool) []types.Entry {
	return slices.DeleteFunc(slices.Clone(m.entries), func(entry types.Entry) bool { return !isMatch(entry) })
}

func (m *model) listEntries(account *types.Account) []types.Entry {
	return m.filterEntries(func(entry types.Entry) bool { return account == nil || entry.From == *account || entry.To == *account })
}

func collectEntries(scan iter.Seq2[types.Entry, error]) (entries []types.Entry, _ error) {
	for entry, err := range scan {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func requireEntries(t *testing.T, scan iter.Seq2[types.Entry, error], expected []types.Entry) {
	t.Helper()
	entries, err := collectEntries(scan)
	if err != nil || !slices.Equal(entries, expected) {
		t.Fatalf("scan returned %d entries and error %v, expected %d matching entries", len(entries), err, len(expected))
	}
}

// checkContent waits until x is complete, and checks its IDs and one statement.
func (m *model) checkContent(t *testing.T, x *Index) {
	t.Helper()
	waitUntil(t, "the index is complete", func() bool { return x.Coverage().IsComplete() })
	positions, coverage, err := x.FindOutcomes(t.Context(), m.ids)
	requireNoError(t, err)
	if (interval.New(coverage.FirstHeight, coverage.Height)) != m.heights {
		t.Fatalf("coverage is %+v, expected heights %v", coverage, m.heights)
	}
	m.checkPositions(t, positions, coverage)
	requireEntries(t, scanAccount(x, &testAccounts[0], Position{Height: m.heights.First}, math.MaxUint64), m.listEntries(&testAccounts[0]))
}

// checkPositions checks every ID whose first outcome is within coverage.
func (m *model) checkPositions(t *testing.T, positions []Position, coverage Coverage) {
	t.Helper()
	for index, id := range m.ids {
		expected := m.firstOutcomes[id]
		isCovered := expected.Height == 0 || interval.New(coverage.FirstHeight, coverage.Height).Contains(expected.Height)
		if isCovered && positions[index] != expected {
			t.Fatalf("ID %d is at %v with coverage %+v, expected %v", index, positions[index], coverage, expected)
		}
	}
}

// checkAllQueries compares every kind of query with the model.
func (m *model) checkAllQueries(t *testing.T, x *Index) {
	t.Helper()
	m.checkContent(t, x)
	m.checkCursors(t, x, nil)
	m.checkSelectors(t, x)
	m.checkMemberBalances(t, x)
	for _, account := range testAccounts {
		m.checkCursors(t, x, &account)
		m.checkBalances(t, x, account)
	}
	requireEntries(t, x.ScanPenalties(Position{Height: m.heights.First}), m.filterEntries(func(entry types.Entry) bool { return entry.Kind == types.EntryPenalty }))
	for _, finalized := range m.blocks {
		checkReceipts(t, x, finalized)
		checkSummary(t, x, finalized.Block)
		checkHeightForTime(t, x, &finalized.Block.Header)
	}
}

func (m *model) checkCursors(t *testing.T, x *Index, account *types.Account) {
	entries := m.listEntries(account)
	requireEntries(t, scanAccount(x, account, Position{Height: m.heights.First}, math.MaxUint64), entries)
	for index := 0; index < len(entries); index += 37 {
		cursor := Position{entries[index].Height, entries[index].Index}
		end := index
		for end < len(entries) && entries[end].Height <= cursor.Height+1 {
			end++
		}
		requireEntries(t, scanAccount(x, account, cursor, cursor.Height+1), entries[index:end])
		requireEntries(t, scanAccount(x, account, Position{cursor.Height, cursor.Index + 1}, cursor.Height+1), entries[index+1:end])
	}
}

func (m *model) checkSelectors(t *testing.T, x *Index) {
	for _, selector := range []types.AccountSelector{{}, types.SelectMember("acme"), types.SelectMember(types.DepositMember), types.SelectMember("unused"), {Member: "bolt"}} {
		expected := m.filterEntries(func(entry types.Entry) bool { return selector.Matches(entry.From) || selector.Matches(entry.To) })
		requireEntries(t, x.ScanSelected(selector, Position{Height: m.heights.First}, math.MaxUint64), expected)
		slices.Reverse(expected)
		requireEntries(t, x.ScanBackward(Selection{Accounts: selector}, Position{Height: math.MaxUint64}, m.heights.First), expected)
		if middle := len(expected) / 2; middle > 0 {
			requireEntries(t, x.ScanBackward(Selection{Accounts: selector}, Position{expected[middle].Height, expected[middle].Index}, m.heights.First), expected[middle+1:])
		}
	}
}

func (m *model) checkMemberBalances(t *testing.T, x *Index) {
	later, actual, closing := m.entries[len(m.entries)/3:], make([]uint64, 3), make([]uint64, 3)
	requireNoError(t, x.ComputeBalances(testAccounts[0], Position{later[0].Height, later[0].Index}, m.heights.Last, actual))
	for number := range actual {
		for _, entry := range later {
			actual[number] = ApplyEntry(actual[number], types.Account{Member: "acme", Number: uint32(number)}, &entry)
		}
	}
	if !slices.Equal(actual, closing) {
		t.Fatalf("opening balances and entries give %v, expected %v", actual, closing)
	}
}

func (m *model) checkBalances(t *testing.T, x *Index, account types.Account) {
	const openingBalance = 1 << 40
	balance := uint64(openingBalance)
	expected := map[Position]uint64{{Height: m.heights.First}: balance}
	for index, entry := range m.listEntries(&account) {
		if index%23 == 0 || entry.Kind != types.EntryTransfer {
			expected[Position{entry.Height, entry.Index}] = balance
		}
		if entry.From != account {
			balance += entry.Amount
		} else if entry.To != account {
			balance -= entry.Amount
		}
		expected[Position{Height: entry.Height + 1}], expected[Position{entry.Height, math.MaxUint32}] = balance, balance
	}
	for position, expectedBalance := range expected {
		for _, anchor := range []Balance{{m.heights.Last, balance}, {m.heights.First - 1, openingBalance}} {
			if actual, err := x.ComputeBalance(account, position, anchor); err != nil || actual != expectedBalance {
				t.Fatalf("balance of %v at %v from anchor %v is %d with error %v, expected %d", account, position, anchor, actual, err, expectedBalance)
			}
		}
	}
}

func checkReceipts(t *testing.T, x *Index, finalized *ledger.Finalized) {
	header := &finalized.Block.Header
	var positions []Position
	expected := []*types.Receipt{}
	for item := range finalized.Block.Items() {
		if item.Outcome != types.OutcomeDuplicate {
			receipt := types.NewReceipt(x.genesis, header, &item, finalized.Result.Outcomes.Path(item.Index))
			receipt.Finality = finalized.Proof
			positions, expected = append(positions, Position{header.Height, uint32(item.Index)}), append(expected, receipt)
		}
	}
	slices.Reverse(positions)
	slices.Reverse(expected)
	if receipts, err := x.ReadReceipts(t.Context(), positions); err != nil || !reflect.DeepEqual(receipts, expected) {
		t.Fatalf("receipts of block %d differ from those of its full outcome tree (error %v)", header.Height, err)
	}
}

func countTransferEntries(block *types.Block) (count int) {
	for entry := range block.Entries() {
		if entry.Kind == types.EntryTransfer {
			count++
		}
	}
	return count
}

func checkSummary(t *testing.T, x *Index, block *types.Block) {
	expected := Summary{Header: block.Header, EntryCount: len(slices.Collect(block.Entries())), PenaltyCount: len(block.Results.Penalties)}
	for rest := slices.Concat(block.Batches...); len(rest) > 0; expected.TransactionCount++ {
		transaction, _, err := types.ParseRawTransaction(rest)
		requireNoError(t, err)
		rest, expected.TransactionBytes = rest[len(transaction.Bytes):], expected.TransactionBytes+len(transaction.Bytes)
	}
	kindCounts := map[bool]*int{false: &expected.TransferCount, true: &expected.OperationCount}
	expected.SettledCount = countTransferEntries(block)
	outcomeCounts := []*int{new(int), &expected.DuplicateCount, &expected.RejectedCount}
	for item := range block.Items() {
		*kindCounts[item.Kind == types.ItemOperation]++
		*outcomeCounts[item.Outcome]++
	}
	if summary, err := x.ReadSummary(block.Header.Height); err != nil || summary != expected {
		t.Fatalf("summary is %+v with error %v, expected %+v", summary, err, expected)
	}
}

func checkHeightForTime(t *testing.T, x *Index, header *types.Header) {
	for offset, expected := range map[time.Duration]uint64{-1: header.Height, 0: header.Height, 1: header.Height + 1} {
		if height, err := x.FindHeight(x.genesis.SlotEnd(header.Slot).Add(offset)); err != nil || height != expected {
			t.Fatalf("height at %v from block %d is %d with error %v, expected %d", offset, header.Height, height, err, expected)
		}
	}
}
