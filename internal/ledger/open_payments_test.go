package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const (
	reserved       = types.OutcomeReserved
	queued         = types.OutcomeQueued
	timedOut       = types.OutcomeTimedOut
	unknownPayment = types.OutcomeUnknownPayment
	notAuthorized  = types.OutcomeNotAuthorized
	// openingBalance is that of each account of a newOpenFixture.
	openingBalance = 100
)

var closedAccount = types.ReasonCode{'A', 'C', '0', '4'}

func newOpenFixture(t *testing.T) *fixture { return newOpenFixtureOfVersion(t, types.GenesisVersion) }

func newOpenFixtureOfVersion(t *testing.T, version uint32) *fixture {
	setVersion := func(genesis *types.Genesis) { genesis.Version = version }
	return newFixture(t, testnet.Config{Balance: openingBalance, AccountsPerMember: 2, Slot: time.Minute, Edit: setVersion})
}

// newOpenPayment returns a payment between the accounts 0 of two members, which can settle in the next slotCount slots.
func (f *fixture) newOpenPayment(kind types.ItemKind, id string, payer, payee int, amount, slotCount uint64) types.Transfer {
	return types.Transfer{
		Kind: kind, ID: id, From: testnet.NewAccount(payer, 0), To: testnet.NewAccount(payee, 0), Amount: amount,
		Terms: types.Terms{Deadline: types.NewDeadline(f.Genesis.SlotEnd(f.Tip.Header.Slot + slotCount))},
	}
}

func (f *fixture) newHold(id string, payer, payee int, amount uint64) types.Transfer {
	return f.newOpenPayment(types.ItemHold, id, payer, payee, amount, 100)
}

func (f *fixture) newQueued(id string, payer, payee int, amount uint64) types.Transfer {
	return f.newOpenPayment(types.ItemQueued, id, payer, payee, amount, 100)
}

// signItems returns one transaction for each of items, signed with the owner key of its member and valid from slot.
func (f *fixture) signItems(slot uint64, items ...types.Transfer) (batch []byte) {
	for _, item := range items {
		member := slices.IndexFunc(f.Genesis.Members, func(m types.GenesisMember) bool { return m.Name == item.From.Member })
		batch = append(batch, f.SignTransfers(member, slot, item)...)
	}
	return batch
}

// assertItems finalizes a block with items, and returns its later outcomes.
func (f *fixture) assertItems(items []types.Transfer, expected ...types.Outcome) []types.Outcome {
	f.t.Helper()
	return listLaterOutcomes(f.assertOutcomes(f.signItems(f.NextSlot(), items...), expected...))
}

func listLaterOutcomes(result *ledger.Result) (outcomes []types.Outcome) {
	for _, later := range result.Results.Later {
		outcomes = append(outcomes, later.Outcome)
	}
	return outcomes
}

func (f *fixture) assertFunds(member int, available, reservedAmount uint64) {
	f.t.Helper()
	funds, _, err := f.Ledger.ListFunds([]types.Account{testnet.NewAccount(member, 0)})
	assertEqual(f.t, "funds", testnet.Must(funds, err)[0], ledger.Funds{Available: available, Reserved: reservedAmount})
}

func TestOnlyThePayeeAnswersAHoldAndOnlyThePayerCancels(t *testing.T) {
	f := newOpenFixture(t)
	f.assertItems([]types.Transfer{f.newHold("h1", 0, 1, 30), f.newHold("h2", 0, 1, 20), f.newQueued("q", 0, 1, 500)}, reserved, reserved, queued)
	cancelByPayee := types.NewCancel("member-0", "q", 1)
	cancelByPayee.From.Member = "member-1"
	cancelOfHoldByPayee := types.NewCancel("member-0", "h1", 1)
	cancelOfHoldByPayee.From.Member = "member-1"
	for _, item := range []types.Transfer{
		types.NewAccept("member-0", "member-0", "h1", 1), types.NewAccept("member-2", "member-0", "h1", 1),
		types.NewReject("member-0", "member-0", "h1", closedAccount, 1), types.NewReject("member-2", "member-0", "h1", closedAccount, 1),
		types.NewCancel("member-0", "h1", 1), cancelOfHoldByPayee, cancelByPayee,
		types.NewAccept("member-1", "member-0", "q", 1), types.NewReject("member-1", "member-0", "q", closedAccount, 1),
	} {
		assertEqual(t, "later outcomes", f.assertItems([]types.Transfer{item}, notAuthorized), nil)
	}
	f.assertFunds(0, 50, 50)
	later := f.assertItems([]types.Transfer{
		types.NewAccept("member-1", "member-0", "h1", 1), types.NewReject("member-1", "member-0", "h1", closedAccount, 1),
		types.NewReject("member-1", "member-0", "h2", closedAccount, 1), types.NewAccept("member-1", "member-0", "h2", 1),
		types.NewCancel("member-0", "q", 1), types.NewCancel("member-0", "q", 2), types.NewAccept("member-1", "nobody", "h1", 1),
	}, settled, unknownPayment, settled, unknownPayment, settled, unknownPayment, unknownPayment)
	assertEqual(t, "later outcomes", later, []types.Outcome{settled, types.OutcomeRejectedByPayee, types.OutcomeCanceled})
	f.assertFunds(0, 70, 0)
	f.assertFunds(1, 130, 0)
}

// No block marks the deadline during a halt. The first one afterwards decides, and closes only a bounded number.
func TestNothingSettlesAfterItsDeadlineThoughAHaltLeavesItOpen(t *testing.T) {
	editRules(t, func(r *types.Rules) { r.MaxTimeoutsPerBlock = 1 })
	f := newOpenFixture(t)
	f.assertItems([]types.Transfer{
		f.newHold("first", 3, 1, 1), f.newHold("hold", 0, 1, 100), f.newQueued("head", 1, 2, 150), f.newQueued("cycle", 2, 3, 500),
	}, reserved, reserved, queued, queued)
	slot := f.NextSlot() + 1000
	closing, funding, late := f.newQueued("closing", 3, 2, 500), newTransfer("funding", 100), f.newHold("late", 2, 1, 1)
	closing.Deadline, funding.From.Number = types.NewDeadline(f.Genesis.SlotEnd(slot)), 1
	result := f.AppendBlockAt(slot, nil, f.signItems(slot, types.NewAccept("member-1", "member-0", "hold", 1), funding, closing, late)).Result
	assertEqual(t, "outcomes", result.Results.Outcomes, []types.Outcome{unknownPayment, settled, queued, timedOut})
	assertEqual(t, "later outcomes", listLaterOutcomes(result), []types.Outcome{timedOut, timedOut})
	for range 3 {
		assertEqual(t, "later outcomes", listLaterOutcomes(f.AppendBlock().Result), []types.Outcome{timedOut})
	}
	f.assertFunds(0, 100, 0)
	f.assertFunds(1, 200, 0)
}

func TestRepeatWithOtherTermsIsADuplicate(t *testing.T) {
	f := newOpenFixture(t)
	first := f.newOpenPayment(types.ItemHold, "h", 0, 1, 30, 1000)
	f.assertItems([]types.Transfer{first, f.newHold("h", 0, 1, 30)}, reserved, duplicate)
	// Only the record remembers the ID now.
	f.advanceTo(rules.MinIDRetentionBlocks + 10)
	f.assertItems([]types.Transfer{f.newHold("h", 0, 1, 30)}, duplicate)
	payment, _ := f.Ledger.FindOpenPayment(types.NewIDDigest("member-0", "h"))
	assertEqual(t, "deadline", payment.Deadline, first.Deadline)
	f.assertFunds(0, 70, 30)
}

func TestOpenPaymentUsesItsSecondaryIDsAndCommitsToItsDetails(t *testing.T) {
	f := newOpenFixture(t)
	hold, waiting, unfunded, again := f.newHold("h", 0, 1, 30), f.newQueued("q", 0, 1, 500), f.newHold("u", 0, 1, 500), newTransfer("again", 1)
	hold.SecondaryIDs[0], waiting.SecondaryIDs[0], unfunded.SecondaryIDs[0], again.SecondaryIDs[0], hold.Details = "x", "y", "z", "x", "secret"
	result := f.assertOutcomes(f.signItems(1, hold, waiting, unfunded), reserved, types.OutcomeSecondaryIDReserved,
		queued, types.OutcomeSecondaryIDQueued, types.OutcomeInsufficientFunds, types.OutcomeSecondaryIDUnused)
	assertEqual(t, "absence of a details root", result.Results.DetailsRoot == types.Hash{}, false)
	f.assertItems([]types.Transfer{types.NewAccept("member-1", "member-0", "x", 1), types.NewReject("member-1", "member-0", "h", closedAccount, 1), again},
		unknownPayment, settled, types.OutcomeDuplicatePayment, types.OutcomeSecondaryIDUnused)
}

func TestKeyLimitCountsAnOpenPaymentUntilItFails(t *testing.T) {
	f := newOpenFixture(t)
	key := f.addPaymentKey(types.KeyLimit{MaxPerTransfer: 200, MaxPerDay: 210})
	sign := func(items ...types.Transfer) []byte { return f.signAs("member-0", key, nil, items...) }
	f.assertOutcomes(sign(f.newQueued("large", 0, 1, 201), f.newQueued("q", 0, 1, 150), f.newHold("h", 0, 1, 60), f.newHold("over", 0, 1, 1)),
		overLimit, queued, reserved, overLimit)
	f.Ledger = restoreCopy(t, f.Network, f.Ledger)
	f.assertOutcomes(sign(types.NewCancel("member-0", "q", 1), f.newQueued("q2", 0, 1, 150), newTransfer("plain", 1)), settled, queued, overLimit)
	f.assertItems([]types.Transfer{types.NewAccept("member-1", "member-0", "h", 1)}, settled)
	// The timeout is in a later clock hour, and returns the amount to the hour that has counted it.
	assertEqual(t, "later outcomes", listLaterOutcomes(f.AppendBlockAt(300, nil).Result), []types.Outcome{timedOut})
	limit := &f.Ledger.Registry().FindMember("member-0").KeyLimits[0]
	assertEqual(t, "remainder", f.Ledger.Registry().ComputeDailyRemainder(limit, f.Genesis.SlotEnd(300)), 150)
	f.assertOutcomes(sign(f.newOpenPayment(types.ItemQueued, "q3", 0, 1, 150, 1)), queued)
	// After a halt of two days, the amount no longer counts, so its timeout returns nothing.
	slot := f.NextSlot() + 48*60
	f.AppendBlockAt(slot, nil)
	f.assertOutcomes(sign(f.newQueued("q4", 0, 1, 200), f.newQueued("q5", 0, 1, 11)), queued, overLimit)
}

func TestKeyActsOnlyForItsAccounts(t *testing.T) {
	f := newOpenFixture(t)
	key := f.addPaymentKey(types.KeyLimit{Accounts: []types.AccountRange{{First: 1, Last: 1}}})
	allowed, own := f.newHold("allowed", 1, 0, 1), f.newQueued("q", 0, 1, 500)
	allowed.To.Number = 1
	f.assertItems([]types.Transfer{f.newHold("h", 1, 0, 1), allowed, own}, reserved, reserved, queued)
	f.assertOutcomes(f.signAs("member-0", key, nil,
		types.NewAccept("member-0", "member-1", "h", 1), types.NewReject("member-0", "member-1", "h", closedAccount, 1),
		types.NewCancel("member-0", "q", 1), types.NewRecall(own, closedAccount, 1), f.newHold("own", 0, 1, 1),
		types.NewAccept("member-0", "member-1", "allowed", 1), types.NewRecallRefusal(allowed, closedAccount, 1),
	), overLimit, overLimit, overLimit, overLimit, overLimit, settled, settled)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", f.MemberKeys[1], nil, types.NewAccept("member-0", "member-1", "h", 2)))
}

func TestSuspensionEndsThePayersOpenPayments(t *testing.T) {
	editRules(t, func(r *types.Rules) { r.MaxTimeoutsPerBlock = 2 })
	f := newOpenFixture(t)
	f.assertItems([]types.Transfer{
		f.newQueued("q", 0, 1, 150), f.newHold("h1", 0, 1, 10), f.newHold("h2", 0, 1, 10), f.newHold("h3", 0, 1, 10),
		f.newHold("incoming", 1, 0, 50), f.newQueued("other", 2, 0, 500),
	}, queued, reserved, reserved, reserved, reserved, queued)
	f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalSuspend, Member: "member-0"}, 1, 2, 3)
	// The bound leaves h3 and q for the next block, and the accepted amount would cover q.
	funding := types.Transfer{ID: "funding", From: testnet.NewAccount(3, 0), To: testnet.NewAccount(0, 0), Amount: 100}
	later := f.assertItems([]types.Transfer{
		types.NewAccept("member-1", "member-0", "h3", 1), types.NewAccept("member-0", "member-1", "incoming", 1), funding,
	}, unknownPayment, settled, settled)
	assertEqual(t, "later outcomes", later, []types.Outcome{timedOut, timedOut, settled})
	f.Ledger = restoreCopy(t, f.Network, f.Ledger)
	assertEqual(t, "later outcomes", listLaterOutcomes(f.AppendBlock().Result), []types.Outcome{timedOut, timedOut})
	f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalResume, Member: "member-0"}, 1, 2, 3)
	assertEqual(t, "later outcomes after the resumption", listLaterOutcomes(f.AppendBlock().Result), nil)
	assertEqual(t, "open payments of other payers", len(f.Ledger.ListAllOpenPayments()), 1)
	f.assertFunds(0, 250, 0)
}

func TestLateSettlementCountsForTheDailyLimitFromThen(t *testing.T) {
	const slotsPerHour = 60
	for version, expectedRemainder := range map[uint32]uint64{5: 60, 6: 0} {
		f := newOpenFixtureOfVersion(t, version)
		key := f.addPaymentKey(types.KeyLimit{MaxPerDay: 60})
		getRemainder := func(slot uint64) uint64 {
			registry := f.Ledger.Registry()
			return registry.ComputeDailyRemainder(&registry.FindMember("member-0").KeyLimits[0], f.Genesis.SlotEnd(slot))
		}
		f.assertOutcomes(f.signAs("member-0", key, nil, f.newOpenPayment(types.ItemHold, "h", 0, 1, 60, 23*slotsPerHour)), reserved)
		f.AppendBlockAt(22*slotsPerHour, nil)
		f.assertItems([]types.Transfer{types.NewAccept("member-1", "member-0", "h", 1)}, settled)
		assertEqual(t, "remainder 23 hours after the settlement", getRemainder(45*slotsPerHour), expectedRemainder)
		assertEqual(t, "remainder 26 hours after the settlement", getRemainder(48*slotsPerHour), 60)
	}
}

func TestQueuedPaymentToItsOwnAccountNeedsFunds(t *testing.T) {
	for version, expected := range map[uint32][]types.Outcome{5: {settled}, 6: nil} {
		f := newOpenFixtureOfVersion(t, version)
		assertEqual(t, "later outcomes", f.assertItems([]types.Transfer{f.newQueued("q", 0, 0, 150)}, queued), expected)
		funding := types.Transfer{ID: "funding", From: testnet.NewAccount(1, 0), To: testnet.NewAccount(0, 0), Amount: 50}
		f.assertItems([]types.Transfer{funding}, settled)
		assertEqual(t, "open payments after the funding", len(f.Ledger.ListAllOpenPayments()), 0)
	}
}

// Member 0 has 100, and gets 300 from the cycle.
func TestQueuedPaymentToItsOwnAccountCoversThePaymentsBehindIt(t *testing.T) {
	for ownAmount, expectedCount := range map[uint64]int{200: 4, 400: 4, 401: 0} {
		f := newOpenFixture(t)
		later := f.assertItems([]types.Transfer{
			f.newQueued("first", 0, 0, ownAmount), f.newQueued("second", 0, 0, 150), f.newQueued("out", 0, 1, 400), f.newQueued("back", 1, 0, 300),
		}, queued, queued, queued, queued)
		assertEqual(t, fmt.Sprint("settled payments with an own amount of ", ownAmount), len(later), expectedCount)
	}
}

// The members' turns advance in lockstep, and each payee is further away than a turn is long.
func TestGridlockResolutionSettlesCyclesWhoseTurnsNeverCoincide(t *testing.T) {
	const accountCount = 24
	editRules(t, func(r *types.Rules) { r.MaxGridlockPayments = 12 })
	for _, cycleLength := range []int{2, 3} {
		f := newFixture(t, testnet.Config{Balance: 1, AccountsPerMember: accountCount})
		var items []types.Transfer
		for payer := range cycleLength {
			for number := range uint32(accountCount) {
				item := f.newQueued(fmt.Sprint(number), payer, (payer+1)%cycleLength, 50)
				item.From.Number, item.To.Number = number, (number+uint32(accountCount/cycleLength))%accountCount
				items = append(items, item)
			}
		}
		f.AppendBlock(f.signItems(1, items...))
		for range 8 {
			assertEqual(t, "excess over the bound", len(f.AppendBlock().Result.Results.Later) > rules.MaxGridlockPayments, false)
		}
		assertEqual(t, "open payments", len(f.Ledger.ListAllOpenPayments()), 0)
	}
}

func TestSuspensionInVersion5StopsAQueueButNoHold(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		f := newOpenFixtureOfVersion(t, 5)
		f.assertItems([]types.Transfer{f.newHold("h", 0, 1, 10), f.newQueued("q", 0, 1, 150), f.newQueued("cycle", 0, 2, 500)}, reserved, queued, queued)
		f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalSuspend, Member: "member-0"}, 1, 2, 3)
		funding := types.Transfer{ID: "funding", From: testnet.NewAccount(3, 0), To: testnet.NewAccount(0, 0), Amount: 100}
		later := f.assertItems([]types.Transfer{
			funding, f.newQueued("back", 2, 0, 500), f.newHold("new", 0, 1, 1), types.NewAccept("member-1", "member-0", "h", 1),
		}, settled, queued, types.OutcomeMemberSuspended, settled)
		assertEqual(t, "later outcomes", later, []types.Outcome{settled})
		if isRestored {
			f.Ledger = restoreCopy(t, f.Network, f.Ledger)
		}
		f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalResume, Member: "member-0"}, 1, 2, 3)
		var isGrouped []bool
		for _, later := range f.AppendBlock().Result.Results.Later {
			isGrouped = append(isGrouped, later.IsGrouped)
		}
		assertEqual(t, "grouping of the settlements after the resumption", isGrouped, []bool{false, true, true})
		f.assertFunds(0, 40, 0)
	}
}

func TestExcessOfExtendedItemsDelaysNoOtherTransaction(t *testing.T) {
	editRules(t, func(r *types.Rules) { r.MaxMemberExtendedItemsPerBlock, r.MaxExtendedItemsPerBlock = 2, 3 })
	f := newOpenFixture(t)
	sign := func(id string, payer int) []byte { return f.signItems(1, f.newHold(id, payer, 3, 1)) }
	f.assertInvalid(ledger.ErrExtendedItemLimit, sign("a", 0), sign("b", 0), sign("c", 0))
	f.assertInvalid(ledger.ErrExtendedItemLimit, sign("a", 0), sign("b", 0), sign("a", 1), sign("a", 2))
	plain := f.SignTransfer(0, 1, "plain", 1, 1)
	batches, isFull := f.buildBatches(f.beginBlock(), 0, slices.Concat(sign("a", 0), sign("b", 0), sign("c", 0), plain))
	assertEqual(t, "inclusion of the plain transfer", !isFull && bytes.HasSuffix(batches[0], plain), true)
}

func TestBoundsFitInTheResults(t *testing.T) {
	sum := rules.MaxExtendedItemsPerBlock + rules.MaxTimeoutsPerBlock + rules.MaxReleasesPerBlock + rules.MaxGridlockPayments
	if sum > types.MaxLaterOutcomesPerBlock || rules.MaxGridlockPayments/2 < types.MaxMembers {
		t.Fatalf("the bounds sum to %d later outcomes, and gridlock resolution takes %d payments", sum, rules.MaxGridlockPayments)
	}
}

// Member 0 has more queues than its share of the bound, and a cycle with the last of them.
func TestGridlockResolutionReachesEveryQueueOfEveryMember(t *testing.T) {
	const accountCount = 20
	editRules(t, func(r *types.Rules) { r.MaxGridlockPayments = 8 })
	f := newFixture(t, testnet.Config{Balance: 1, AccountsPerMember: accountCount})
	var items []types.Transfer
	for number := range uint32(accountCount) {
		for repeat := range 3 {
			item := f.newQueued(fmt.Sprint(number, "-", repeat), 0, 1, 50)
			item.From.Number = number
			items = append(items, item)
		}
	}
	back := f.newQueued("back", 1, 0, 50)
	back.To.Number = accountCount - 1
	first := f.AppendBlock(f.signItems(1, append(items, back, f.newQueued("a", 2, 3, 50), f.newQueued("b", 3, 2, 50))...))
	assertEqual(t, "payer of the last settlement", first.Result.Results.Later[len(first.Result.Results.Later)-1].From.Member, "member-3")
	f.advanceTo(accountCount / 4)
	payment, _ := f.Ledger.FindOpenPayment(types.NewIDDigest("member-1", "back"))
	assertEqual(t, "open payment", payment, nil)
}

func TestProofHasReservedAmountsAndEventCounts(t *testing.T) {
	f := newOpenFixture(t)
	hold := f.newHold("h", 0, 1, 30)
	f.AppendBlock()
	f.assertItems([]types.Transfer{hold, f.newQueued("q", 0, 2, 500)}, reserved, queued)
	f.assertItems([]types.Transfer{types.NewAccept("member-1", "member-0", "h", 1), types.NewRecall(hold, closedAccount, 1)}, settled, settled)
	selectors := []types.AccountSelector{types.SelectMember("member-0"), types.SelectAccount(testnet.NewAccount(1, 0))}
	for range stateproof.StripeCount - 2 {
		root := f.AppendBlock().Block.Header.ParentStateRoot
		proof := f.Ledger.GetBalanceProof(selectors...)
		proven := testnet.Must(proof.Verify(root, selectors...))
		for height, expected := range map[uint64][]any{
			1: {[]uint64{100, 100}, []uint64{0, 0}, uint64(0), uint64(0)},
			2: {[]uint64{100, 100}, []uint64{30, 0}, uint64(2), uint64(1)},
			3: {[]uint64{70, 100}, []uint64{0, 0}, uint64(4), uint64(3)},
		} {
			assertEqual(t, "proven values", []any{
				proven[0].ComputeAmounts(height), proven[0].ComputeReserved(height), proven[0].CountEvents(height), proven[1].CountEvents(height),
			}, expected)
		}
		// Omitted pages stand for zero pages, so a node cannot hide a reserved amount that way.
		proof.Pages = slices.Delete(proof.Pages, stateproof.PageBytes, len(proof.Pages)-stateproof.PageBytes)
		_, err := proof.Verify(root, selectors...)
		assertEqual(t, "acceptance without the reserved pages", err == nil, false)
	}
	encoded := codec.Encode(f.Ledger.GetBalanceProof(selectors...))
	if len(encoded) > 8*stateproof.PageBytes {
		t.Errorf("the proof has %d bytes", len(encoded))
	}
}

func TestSnapshotRefusesEveryChangeOfItsOpenPayments(t *testing.T) {
	f := newOpenFixture(t)
	f.assertItems([]types.Transfer{f.newHold("h", 0, 1, 30), f.newQueued("q", 0, 2, 500)}, reserved, queued)
	f.advanceTo(stateproof.StripeCount + 2)
	snapshot, restored := f.Ledger.Snapshot(), testnet.Must(ledger.New(f.Genesis, f.Scheme))
	encoded := encodeSnapshot(snapshot)
	const sparseBytes = 400
	for offset := len(encoded) - sparseBytes; offset < len(encoded); offset++ {
		changed := bytes.Clone(encoded)
		changed[offset] ^= 1
		for _, damaged := range [][]byte{changed, encoded[:offset]} {
			if restored.Restore(bytes.NewReader(damaged), snapshot.Root) == nil {
				t.Fatalf("Restore accepted damage at offset %d of %d", offset, len(encoded))
			}
		}
	}
}

func TestQueuesGiveThePublishedResultOfProjectUbin(t *testing.T) {
	vector := testnet.ReadUbinVector(t)
	// However the payments are divided into blocks, the same ones settle in the end.
	for _, paymentsPerBlock := range []int{len(vector.Payments), 700} {
		chain := testchain.New(testnet.New(testnet.Config{Edit: func(g *types.Genesis) {
			for member, balance := range vector.OpeningBalances {
				g.Members[member].Balance, g.BlockReward = balance, 0
			}
		}}))
		f, settledCounts := &fixture{Chain: chain, t: t}, make([]int, len(vector.SettledCounts))
		var items []types.Transfer
		for index, payment := range vector.Payments {
			items = append(items, f.newQueued(fmt.Sprint(index), payment.Payer, payment.Payee, payment.Amount))
		}
		for blockItems := range slices.Chunk(items, paymentsPerBlock) {
			for entry := range f.AppendBlock(f.signItems(f.NextSlot(), blockItems...)).Block.Entries() {
				settledCounts[entry.From.Member[len("member-")]-'0']++
			}
		}
		assertEqual(t, "settled payments by payer", settledCounts, vector.SettledCounts)
		for member, balance := range vector.FinalBalances {
			f.assertFunds(member, balance, 0)
		}
	}
}

// This is for the race detector: readers use the index of the committed state while the next block clones it.
func TestReadersSeeOneStateWhileBlocksExecute(t *testing.T) {
	f := newOpenFixture(t)
	var readers sync.WaitGroup
	var isDone atomic.Bool
	readers.Go(func() {
		for !isDone.Load() {
			page := testnet.Must(f.Ledger.ListOpenPayments(ledger.OpenPaymentQuery{Accounts: types.SelectMember("member-0"), Kind: types.ItemHold, Limit: 10}))
			_, err := f.Ledger.SumSupply()
			if expected := min(page.Registry.Height, 3); err != nil || uint64(len(page.Payments)) != expected {
				t.Errorf("block %d has %d holds and the error %v, expected %d", page.Registry.Height, len(page.Payments), err, expected)
				return
			}
		}
	})
	for height := range 50 {
		f.assertItems([]types.Transfer{f.newOpenPayment(types.ItemHold, fmt.Sprint(height), 0, 1, 1, 3)}, reserved)
	}
	isDone.Store(true)
	readers.Wait()
}
