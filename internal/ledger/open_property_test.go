package ledger_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// editRules changes the current rules until the end of t, which must not be parallel.
func editRules(t *testing.T, edit func(*types.Rules)) {
	original := *rules
	t.Cleanup(func() { *rules = original })
	edit(rules)
}

func lowerBounds(r *types.Rules) {
	r.MaxMemberOpenPayments, r.MaxTimeoutsPerBlock, r.MaxReleasesPerBlock = 9, 2, 2
}

// openPaymentRun is a replicaPair whose blocks have holds, queued payments and their resolutions.
type openPaymentRun struct {
	*replicaPair
	// reference is nil if the rules bound gridlock resolution, which it does not model.
	reference *openModel
	sent      []types.Transfer
	// deadlines has the open payments according to the blocks' results.
	deadlines map[types.IDDigest]types.Deadline
	// outcomeCounts is shared by all runs of a test.
	outcomeCounts map[string]int
}

func TestOpenPaymentsMatchModel(t *testing.T) { checkOpenPayments(t, true) }

func TestOpenPaymentsMatchModelAtTheBounds(t *testing.T) {
	editRules(t, lowerBounds)
	checkOpenPayments(t, true)
}

func TestBoundedGridlockResolutionIsSafeAndSurvivesRestores(t *testing.T) {
	editRules(t, func(r *types.Rules) { lowerBounds(r); r.MaxGridlockPayments = modelMembers + 1 })
	checkOpenPayments(t, false)
}

func checkOpenPayments(t *testing.T, hasReference bool) {
	testnet.SeedPropertyTests()
	outcomeCounts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		network := testnet.New(testnet.Config{Stakes: []uint64{100, 200, 300}, MemberCount: modelMembers, AccountsPerMember: 2, Balance: 100, Edit: func(g *types.Genesis) {
			g.BlockReward, g.RewardIntervalBlocks, g.TreasuryBalance = 20, 3, 500
		}})
		p := &replicaPair{Network: network, t: t, replayed: listGenesisBalances(network.Genesis)}
		p.leader, p.validator = testnet.Must(ledger.New(p.Genesis, p.Scheme)), testnet.Must(ledger.New(p.Genesis, p.Scheme))
		r := &openPaymentRun{replicaPair: p, deadlines: map[types.IDDigest]types.Deadline{}, outcomeCounts: outcomeCounts}
		if hasReference {
			r.reference = newOpenModel(p.Genesis)
		}
		base := p.leader.Snapshot()
		for range 20 {
			slotGap := uint64(1)
			switch p.drawBelow(12) {
			case 7:
				slotGap = 8
			case 6:
				p.leader = restoreCopy(t, network, p.leader)
				base = p.leader.Snapshot()
			case 5:
				p.executeSibling(nil, r.drawTransactions())
			}
			r.checkBlock(p.appendBlock(slotGap, nil, r.drawTransactions()))
		}
		r.assertIncrementRestores(base)
		for len(r.deadlines) > 0 {
			r.checkBlock(p.appendBlock(20, nil, nil))
		}
		p.assertReplicasAgree()
	})
	for _, name := range []string{"reserved", "queued", "not_authorized", "unknown_payment", "timed_out",
		"later settled hold", "later rejected_by_payee hold", "later timed_out hold",
		"later settled queued_transfer", "later canceled queued_transfer", "later timed_out queued_transfer", "group"} {
		if outcomeCounts[name] < 10 && !t.Failed() {
			t.Errorf("the runs have the outcome %q %d times, expected at least 10", name, outcomeCounts[name])
		}
	}
}

func (r *openPaymentRun) drawTransactions() (transactions [][]byte) {
	for range r.drawBelow(8) {
		var transfers []types.Transfer
		member := r.drawBelow(modelMembers)
		for range 1 + r.drawBelow(3) {
			transfers = append(transfers, r.drawItem(member))
		}
		transactions = append(transactions, r.SignTransaction(r.MemberKeys[member], types.Transaction{
			Member: testnet.FormatMemberName(member), Expiry: r.ComputeExpiry(r.leader.Registry().Slot), Transfers: transfers,
		}))
	}
	return transactions
}

func (r *openPaymentRun) drawItem(member int) types.Transfer {
	item := types.Transfer{
		ID: fmt.Sprint(len(r.sent)), From: testnet.NewAccount(member, uint32(r.drawBelow(2))),
		To: testnet.NewAccount(r.drawBelow(modelMembers), uint32(r.drawBelow(21)%2)), Amount: uint64(10 + 10*r.drawBelow(15)),
	}
	// Some deadlines are exactly the time of a block, and some are a millisecond earlier.
	deadline := types.NewDeadline(r.Genesis.SlotEnd(r.leader.Registry().Slot + uint64(12-r.drawBelow(13))).Add(-time.Duration(r.drawBelow(2)) * time.Millisecond))
	own := slices.DeleteFunc(slices.Clone(r.sent[max(len(r.sent)-30, 0):]), func(sent types.Transfer) bool {
		return !sent.Kind.HasDeadline() || (sent.From.Member != item.From.Member && sent.To.Member != item.From.Member && sent.Amount > 20)
	})
	switch choice := r.drawBelow(12); {
	case choice < 4:
		item.Kind, item.Terms = types.ItemQueued, types.Terms{Deadline: deadline, Priority: uint8(r.drawBelow(3))}
	case choice < 7:
		item.Kind, item.Deadline, item.Amount = types.ItemHold, deadline, item.Amount/3
	case choice == 7 || len(own) == 0:
	default:
		subject, signer, attempt := own[r.drawBelow(len(own))], item.From.Member, 1+r.drawBelow(2)
		item = []types.Transfer{
			types.NewAccept(signer, subject.From.Member, subject.ID, attempt),
			types.NewReject(signer, subject.From.Member, subject.ID, closedAccount, attempt),
			types.NewCancel(subject.From.Member, subject.ID, attempt),
			types.NewRecall(subject, closedAccount, attempt),
		}[r.drawBelow(7)%4]
		item.From.Member = signer
	}
	if item.Kind.HasDeadline() && r.drawBelow(30) == 29 {
		item.To.Number = 2
	}
	r.sent = append(r.sent, item)
	return item
}

func (r *openPaymentRun) checkBlock(block *types.Block) {
	for item := range block.Items() {
		if r.outcomeCounts[item.Outcome.String()]++; item.Outcome.IsOpen() {
			r.deadlines[item.Digest()] = item.Terms.Deadline
		}
	}
	var actual []modelOutcome
	for _, later := range block.Results.Later {
		deadline, isOpen := r.deadlines[later.Digest]
		if isLate := r.Genesis.SlotEnd(block.Header.Slot).After(deadline.Time()); !isOpen || isLate != (later.Outcome == types.OutcomeTimedOut) {
			r.t.Fatalf("block %d has %+v, but isOpen is %t and the deadline %v", block.Header.Height, later, isOpen, deadline.Time())
		}
		delete(r.deadlines, later.Digest)
		if r.outcomeCounts[fmt.Sprint("later ", later.Outcome, " ", later.Kind)]++; later.IsGrouped {
			r.outcomeCounts["group"]++
		}
		actual = append(actual, modelOutcome{later.Digest, later.FirstHeight, later.FirstIndex, later.Outcome, later.ReasonCode, later.IsGrouped})
	}
	r.replayed.assertMatches(r.t, r.leader)
	if r.reference != nil {
		outcomes, later := r.reference.applyBlock(block)
		assertEqual(r.t, "outcomes", block.Results.Outcomes, outcomes)
		assertEqual(r.t, "later outcomes", actual, later)
		r.reference.balances.assertMatches(r.t, r.leader)
		r.assertReadsMatch(r.drawBelow(modelMembers))
	}
}

// assertReadsMatch compares one member's funds and lists with the reference.
func (r *openPaymentRun) assertReadsMatch(member int) {
	name := testnet.FormatMemberName(member)
	for _, account := range r.reference.listAccounts(member + 1) {
		assertEqual(r.t, "reserved amount", testnet.Must(r.leader.Balance(account)).Reserved, r.reference.sumReserved(account))
	}
	query := ledger.OpenPaymentQuery{
		Accounts:   types.SelectMember(name),
		IsIncoming: r.drawBelow(2) == 1, Kind: types.ItemHold + types.ItemKind(r.drawBelow(2)), Limit: 1 + r.drawBelow(3),
	}
	if r.drawBelow(2) == 1 {
		query.Accounts = types.SelectAccount(testnet.NewAccount(member, uint32(r.drawBelow(2))))
	}
	getAccount := func(p *modelPayment) types.Account {
		return map[bool]types.Account{false: p.From, true: p.To}[query.IsIncoming]
	}
	expected := r.reference.selectPayments(func(p *modelPayment) bool {
		return p.Kind == query.Kind && getAccount(p).Member == name && (query.Accounts.IsWildcard || getAccount(p) == query.Accounts.Account())
	})
	slices.SortStableFunc(expected, func(left, right *modelPayment) int {
		return cmp.Or(cmp.Compare(getAccount(left).Number, getAccount(right).Number), cmp.Compare(right.Priority, left.Priority))
	})
	var listed []ledger.OpenPayment
	for hasMore := true; hasMore; hasMore = query.After != nil {
		page := testnet.Must(r.leader.ListOpenPayments(query))
		listed, query.After = append(listed, page.Payments...), page.Next
	}
	assertEqual(r.t, "number of listed payments", len(listed), len(expected))
	for index, p := range expected {
		found, _ := r.leader.FindOpenPayment(types.NewIDDigest(p.From.Member, p.ID))
		assertEqual(r.t, "found payment", *found, listed[index])
		assertEqual(r.t, "listed payment", []any{found.From, found.To, found.Amount, found.Terms}, []any{p.From, p.To, p.Amount, p.Terms})
	}
}

func (r *openPaymentRun) assertIncrementRestores(base *ledger.Snapshot) {
	latest, restored := r.leader.Snapshot(), testnet.Must(ledger.New(r.Genesis, r.Scheme))
	increments := []ledger.StoredIncrement{{Source: bytes.NewReader(encodeIncrement(latest, base)), Root: latest.Root}}
	assertError(r.t, restored.RestoreWithIncrements(bytes.NewReader(encodeSnapshot(base)), base.Root, increments), nil)
	assertEqual(r.t, "snapshot after the increment", encodeSnapshot(restored.Snapshot()), encodeSnapshot(latest))
	r.leader = restored
}
