package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// scriptedLeaf is an item, or the later outcome of the item with its ID. The fixture derives all entries, receipts, events,
// roots and balances from a script, so a forged one breaks a rule of the ledger and is consistent otherwise.
type scriptedLeaf struct {
	height uint64
	record.Transfer
	code               byte
	isLater, isGrouped bool
}

type script []scriptedLeaf

// scriptedAccount is an account number that the fixture's plain transfers leave at initialBalance.
const scriptedAccount = 5

var testReason = types.ReasonCode{'A', 'C', '0', '4'}

func getScriptedAccount(memberIndex int) types.Account {
	return types.Account{Member: getMemberName(memberIndex), Number: scriptedAccount}
}

// newScript returns a correct history in which block N has the time of slot N.
func newScript() (s script) {
	var height uint64
	addPayment := func(kind types.ItemKind, id string, from, to int, percent, deadlineSlot uint64, priority uint8, code byte) {
		transfer := record.Transfer{ID: id, From: getScriptedAccount(from), To: getScriptedAccount(to), Amount: initialBalance / 100 * percent, Kind: kind}
		if kind != 0 {
			transfer.Terms = types.Terms{Deadline: types.Deadline(1_800_000_000_000 + 2000*deadlineSlot), Priority: priority}
		}
		s = append(s, scriptedLeaf{height: height, Transfer: transfer, code: code})
	}
	addResolution := func(name string, item types.Transfer, code byte) {
		item.ID = name
		s = append(s, scriptedLeaf{height: height, Transfer: record.Transfer(item), code: code})
	}
	addLater := func(id string, code byte, isGrouped bool) *scriptedLeaf {
		s = append(s, scriptedLeaf{height: height, Transfer: record.Transfer{ID: id}, code: code, isLater: true, isGrouped: isGrouped})
		return &s[len(s)-1]
	}
	const hold, queued = types.ItemHold, types.ItemQueued
	height = 3
	addPayment(hold, "accepted", 0, 1, 30, 4, 0, codeReserved)
	addPayment(hold, "rejected", 0, 1, 30, 9, 0, codeReserved)
	addPayment(hold, "silent", 0, 1, 30, 4, 0, codeReserved)
	addPayment(hold, "unfunded", 0, 1, 30, 9, 0, codeInsufficientFunds)
	addPayment(0, "beyond-available", 0, 1, 30, 0, 0, codeInsufficientFunds)
	addPayment(hold, "late", 0, 1, 1, 2, 0, codeTimedOut)
	height = 4
	addResolution("payers-accept", types.NewAccept("member0", "member0", "accepted", 1), codeNotAuthorized)
	addResolution("accept", types.NewAccept("member1", "member0", "accepted", 1), codeSettled)
	addResolution("losing-reject", types.NewReject("member1", "member0", "accepted", testReason, 1), codeUnknownPayment)
	addPayment(0, "before-credit", 1, 6, 130, 0, 0, codeInsufficientFunds)
	addResolution("reject", types.NewReject("member1", "member0", "rejected", testReason, 1), codeSettled)
	addPayment(0, "after-reject", 0, 6, 40, 0, 0, codeSettled)
	addLater("accepted", codeSettled, false)
	addLater("rejected", codeRejectedByPayee, false).ReasonCode = testReason
	height = 5
	addResolution("late-accept", types.NewAccept("member1", "member0", "silent", 1), codeUnknownPayment)
	addPayment(0, "after-timeout", 0, 6, 30, 0, 0, codeSettled)
	addLater("silent", codeTimedOut, false)
	height = 10
	addPayment(queued, "first", 2, 3, 110, 17, 0, codeQueued)
	addPayment(queued, "second", 2, 3, 10, 17, 0, codeQueued)
	addPayment(queued, "canceled", 2, 3, 10, 17, 0, codeQueued)
	addPayment(queued, "urgent", 2, 3, 10, 17, 1, codeSettled)
	height = 11
	addPayment(0, "funds", 3, 2, 40, 0, 0, codeSettled)
	addResolution("cancel", types.NewCancel("member2", "canceled", 1), codeSettled)
	addLater("canceled", codeCanceled, false)
	addLater("first", codeSettled, false)
	addLater("second", codeSettled, false)
	height = 12
	addPayment(queued, "outbound", 4, 5, 300, 17, 0, codeQueued)
	addPayment(queued, "inbound", 5, 4, 250, 17, 0, codeQueued)
	addPayment(queued, "blocked", 4, 6, 60, 12, 0, codeQueued)
	addLater("outbound", codeSettled, true)
	addLater("inbound", codeSettled, true)
	height = 13
	addLater("blocked", codeTimedOut, false)
	return s
}

func (s script) findIndex(id string, isLater bool) int {
	return slices.IndexFunc(s, func(leaf scriptedLeaf) bool { return leaf.ID == id && leaf.isLater == isLater })
}

func (s script) getItem(id string) *scriptedLeaf { return &s[s.findIndex(id, false)] }

func (s script) getLater(id string) *scriptedLeaf { return &s[s.findIndex(id, true)] }

// removeLeaf moves a leaf out of the fixture's heights.
func removeLeaf(leaf *scriptedLeaf) { leaf.height = 0 }

func convertCode(code byte, at position) record.Outcome {
	status, reason := types.Outcome(code).Status(), types.Outcome(code).Reason()
	return record.Outcome{Status: status, Reason: reason, Height: at.height, Index: at.index}
}

// appendScript adds the script's leaves of header's block to shard 0. The block has no penalty.
func (f *fixture) appendScript(header *types.Header, leaves []types.Hash) []types.Hash {
	s := &f.shards[0]
	request := &s.requests[len(s.requests)-1]
	for _, leaf := range f.script {
		if leaf.height != header.Height {
			continue
		}
		at := position{header.Height, uint32(len(leaves))}
		entry := record.Entry{Height: at.height, Index: at.index, Kind: types.EntryNotice, Transfer: leaf.Transfer, OutcomeCode: leaf.code}
		if item := f.script.getItem(leaf.ID); leaf.isLater {
			first := f.scriptedPositions[leaf.ID]
			entry.Transfer = record.Transfer{From: item.From, To: item.To, Amount: item.Amount + leaf.Amount, Kind: item.Kind, Terms: leaf.Terms}
			entry.FirstHeight, entry.FirstIndex, entry.IsGrouped = first.height, first.index, leaf.isGrouped
			leaves = append(leaves, hashLaterLeaf(leaf.code, leaf.ReasonCode, first, hashLeaf(&item.Transfer, types.PublicKey{}, item.code)))
			s.finalReceipts = append(s.finalReceipts, record.FinalReceipt{
				Member: item.From.Member, ID: item.ID, Outcome: convertCode(leaf.code, at), ReasonCode: leaf.ReasonCode,
			})
		} else {
			f.scriptedPositions[leaf.ID], leaves = at, append(leaves, hashLeaf(&leaf.Transfer, types.PublicKey{}, leaf.code))
			answer := record.Answer{Sequence: uint64(s.sequenceCount), TransferCount: 1}
			answer.AddOutcome(convertCode(leaf.code, at))
			s.sequenceCount, request.Answers = s.sequenceCount+1, append(request.Answers, answer)
			s.transactions = append(s.transactions, record.Transaction{Sequence: answer.Sequence, Expiry: request.Sent, Transfers: []record.Transfer{leaf.Transfer}})
		}
		if leaf.code == codeReserved {
			s.notices = append(s.notices, record.Notice{Height: at.height, Transfer: leaf.Transfer})
		}
		if leaf.code == codeSettled && entry.Amount > 0 {
			entry.Kind = types.EntryTransfer
			f.changes[entry.From] -= entry.Amount
			f.changes[entry.To] += entry.Amount
		}
		if entry.Kind == types.EntryTransfer || entry.Transfer.Kind != 0 {
			s.entries = append(s.entries, entry)
		}
	}
	return leaves
}

func buildScriptedFixture(s script) *fixture {
	p := newPlan()
	p.script, p.spareAccountCount = s, 1
	f := buildFixture(p)
	for index, receipt := range f.shards[0].finalReceipts {
		f.shards[0].finalReceipts[index].BlockHash = f.blocks[receipt.Outcome.Height-1].Hash
	}
	return f
}

func (f *fixture) addLookup(id string, atHeight uint64, code byte, at position) {
	f.shards[0].lookups = append(f.shards[0].lookups, record.Lookup{Member: "member0", ID: id, AtHeight: atHeight, Outcome: convertCode(code, at)})
}

func TestCorrectOpenPaymentsPassWithTheirFigures(t *testing.T) {
	f := buildScriptedFixture(newScript())
	final := f.shards[0].finalReceipts[0].Outcome
	f.addLookup("accepted", 3, codeReserved, f.scriptedPositions["accepted"])
	f.addLookup("accepted", 4, codeSettled, position{final.Height, final.Index})
	results := runChecker(t, Options{}, f.writeShards(t)...)
	requirePass(t, results, accountability, expiry)
	const expected = "map[hold_insufficient_funds_at_once_count:1 hold_rejected_by_payee_count:1 hold_settled_count:1 " +
		"hold_timed_out_at_once_count:1 hold_timed_out_count:1 late_resolution_count:2 queued_transfer_canceled_count:1 " +
		"queued_transfer_settled_at_once_count:1 queued_transfer_settled_count:2 queued_transfer_settled_in_group_count:2 " +
		"queued_transfer_timed_out_count:1 unauthorized_resolution_count:1]"
	if actual := fmt.Sprint(results[openPayments].Figures); actual != expected {
		t.Errorf("figures are %s, expected %s", actual, expected)
	}
	if count := results[receipts].Figures["recomputed_root_count"]; count != 29 {
		t.Errorf("%v outcome roots were recomputed, expected all 29", count)
	}
}

func TestLeavesOfOpenPaymentsEqualTheProducts(t *testing.T) {
	key := types.PublicKey{1}
	for _, leaf := range newScript() {
		if leaf.isLater {
			later := types.LaterOutcome{Outcome: types.Outcome(leaf.code), ReasonCode: leaf.ReasonCode}
			later.FirstHeight, later.FirstIndex, later.FirstLeaf = 7, 8, types.Hash{9}
			if hashLaterLeaf(leaf.code, leaf.ReasonCode, position{7, 8}, later.FirstLeaf) != later.HashOutcome() {
				t.Errorf("the later leaf of %s differs", leaf.ID)
			}
		} else if isOpenCode(leaf.code) {
			receipt := types.Receipt{Member: leaf.From.Member, Kind: leaf.Kind, Key: key}
			receipt.ID, receipt.From, receipt.To, receipt.Amount, receipt.Terms = leaf.ID, leaf.From, leaf.To, fmt.Sprint(leaf.Amount), leaf.Terms
			if expected, err := receipt.HashFirstLeaf(0); err != nil || hashLeaf(&leaf.Transfer, key, leaf.code) != expected {
				t.Errorf("the first leaf of %s differs, with error %v", leaf.ID, err)
			}
		}
	}
}

var forgedOpenPayments = []struct {
	name          string
	changeScript  func(*script)
	changeHistory func(*shardFixture, *fixture)
	verdictIndex  int
	expectedText  string
}{
	{"hold settles twice", func(s *script) {
		*s = append(*s, scriptedLeaf{height: 6, Transfer: record.Transfer{ID: "accepted"}, isLater: true})
	}, nil, openPayments, "resolves twice"},
	{"hold settles after its timeout", func(s *script) {
		*s = append(*s, scriptedLeaf{height: 5, Transfer: record.Transfer{ID: "silent"}, isLater: true})
	}, nil, openPayments, "resolves twice"},
	{"accept and reject both win", func(s *script) { s.getItem("losing-reject").code = codeSettled }, nil, openPayments, "is not open"},
	{"hold settles without an accept", func(s *script) { removeLeaf(s.getItem("accept")); removeLeaf(s.getItem("losing-reject")) }, nil, openPayments, "without its payee's accept"},
	{"payer accepts", func(s *script) { s.getItem("payers-accept").code = codeSettled }, nil, openPayments, "expected 38"},
	{"accept is refused", func(s *script) { s.getItem("accept").code = codeUnknownPayment }, nil, openPayments, "expected 0"},
	{"accept without a later outcome", func(s *script) { removeLeaf(s.getLater("accepted")) }, nil, openPayments, "without a later outcome"},
	{"rejected hold settles", func(s *script) { s.getLater("rejected").code = codeSettled }, nil, openPayments, "against its reject"},
	{"other reason", func(s *script) { s.getLater("rejected").ReasonCode[3]++ }, nil, openPayments, "against its reject"},
	{"rejection without a reject", func(s *script) { removeLeaf(s.getItem("reject")) }, nil, openPayments, "without a reject or cancel"},
	{"hold settles after its deadline", func(s *script) {
		s.getItem("late-accept").code, s.getLater("silent").code = codeSettled, codeSettled
	}, nil, openPayments, "after its deadline"},
	{"timeout at the deadline", func(s *script) { s.getItem("silent").Deadline += 2000 }, nil, openPayments, "before its deadline has passed"},
	{"timeout a block late", func(s *script) { s.getLater("blocked").height++ }, nil, openPayments, "has not timed out"},
	{"hold opens after its deadline", func(s *script) { s.getItem("late").code = codeReserved }, nil, openPayments, "expected 36"},
	{"hold reserves a reserved amount", func(s *script) { s.getItem("unfunded").code = codeReserved }, nil, openPayments, "expected 2"},
	{"limit of open payments too early", func(s *script) { s.getItem("blocked").code = codeLimitExceeded }, nil, openPayments, "expected 33"},
	{"transfer spends a reserved amount", func(s *script) { s.getItem("beyond-available").code = codeSettled }, nil, receipts, "overdraft"},
	{"payee spends before the entry", func(s *script) { s.getItem("before-credit").code = codeSettled }, nil, receipts, "overdraft"},
	{"reject frees nothing", func(s *script) { s.getItem("after-reject").code = codeInsufficientFunds }, nil, receipts, "covers amount"},
	{"timeout frees nothing", func(s *script) { s.getItem("after-timeout").code = codeInsufficientFunds }, nil, receipts, "covers amount"},
	{"later outcome with another amount", func(s *script) { s.getLater("accepted").Amount = 1 }, nil, openPayments, "changes the accounts, amount"},

	{"new payment passes its queue", func(s *script) { s.getItem("urgent").Priority = 0 }, nil, openPayments, "expected 33"},
	{"release out of arrival order", func(s *script) {
		first, second := s.getLater("first"), s.getLater("second")
		*first, *second = *second, *first
	}, nil, openPayments, "before an earlier payment"},
	{"release out of priority order", func(s *script) {
		s.getItem("second").Priority, s.getItem("second").Amount, s.getItem("urgent").Priority = 1, initialBalance+1, 2
	}, nil, openPayments, "before an earlier payment"},
	{"release without funds", func(s *script) { removeLeaf(s.getItem("funds")) }, nil, receipts, "overdraft"},
	{"release a block late", func(s *script) { s.getLater("second").height = 14 }, nil, openPayments, "stays queued"},
	{"canceled payment settles", func(s *script) { s.getLater("canceled").code = codeSettled }, nil, openPayments, "against its cancel"},
	{"payee cancels", func(s *script) { s.getItem("cancel").From.Member = "member3" }, nil, openPayments, "expected 38"},
	{"half of a cycle", func(s *script) { removeLeaf(s.getLater("inbound")) }, nil, receipts, "overdraft"},
	{"cycle outside a group", func(s *script) { s.getLater("outbound").isGrouped = false }, nil, receipts, "overdraft"},
	{"unresolved gridlock", func(s *script) { s.getLater("outbound").height, s.getLater("inbound").height = 14, 14 }, nil, openPayments, "settles 0 payments in block 12, expected 2"},

	{"money appears", nil, func(s *shardFixture, _ *fixture) { s.closing[2].Amounts[scriptedAccount-1]++ }, reads, "but the entries give"},
	{"amount stays reserved", nil, func(s *shardFixture, _ *fixture) { s.closing[2].Reserved = []uint64{0, 0, 0, 0, 1} }, reads, "but its holds give 0"},
	{"entry for a timeout", nil, func(s *shardFixture, _ *fixture) {
		s.entries[slices.IndexFunc(s.entries, func(entry record.Entry) bool { return entry.OutcomeCode == codeTimedOut })].Kind = types.EntryTransfer
	}, openPayments, "the transfer at height 3"},
	{"other deadline in the ledger", nil, func(s *shardFixture, _ *fixture) {
		s.entries[slices.IndexFunc(s.entries, func(entry record.Entry) bool { return entry.ID == "rejected" })].Deadline++
	}, exactlyOnce, "matches no sent transfer"},
	{"settled receipt of a reserved hold", nil, func(s *shardFixture, _ *fixture) { s.requests[8].Answers[1].Outcomes[0].Status = types.StatusSettled }, exactlyOnce, "code 32 in the ledger"},
	{"final receipt with another status", nil, func(s *shardFixture, _ *fixture) { s.finalReceipts[0].Outcome.Status = types.StatusTimedOut }, agreement, "lost receipt"},
	{"final receipt with another reason", nil, func(s *shardFixture, _ *fixture) { s.finalReceipts[1].ReasonCode[0]++ }, agreement, "lost receipt"},
	{"final receipt of another leaf", nil, func(s *shardFixture, _ *fixture) { s.finalReceipts[0].Outcome.Index++ }, agreement, "lost receipt"},
	{"final receipt of another block", nil, func(s *shardFixture, _ *fixture) { s.finalReceipts[0].BlockHash[0]++ }, agreement, "lost receipt"},
	{"no final receipt", nil, func(s *shardFixture, _ *fixture) { s.finalReceipts = s.finalReceipts[1:] }, openPayments, "no final receipt"},
	{"omitted event", nil, func(s *shardFixture, _ *fixture) { s.notices = s.notices[1:] }, openPayments, "has omitted"},
	{"repeated event", nil, func(s *shardFixture, _ *fixture) { s.notices = append(s.notices, s.notices[0]) }, openPayments, "has repeated"},
	{"event with another amount", nil, func(s *shardFixture, _ *fixture) { s.notices[0].Amount++ }, openPayments, "matches no hold"},
	{"lookup of an ended hold says reserved", nil, func(_ *shardFixture, f *fixture) {
		f.addLookup("accepted", 4, codeReserved, f.scriptedPositions["accepted"])
	}, reads, "whose outcome is at height 4"},
}

func TestForgedOpenPaymentsFail(t *testing.T) {
	for _, test := range forgedOpenPayments {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			s := newScript()
			if test.changeScript != nil {
				test.changeScript(&s)
			}
			f := buildScriptedFixture(s)
			if test.changeHistory != nil {
				test.changeHistory(&f.shards[0], f)
			}
			results, err := RunShards(f.writeShards(t), Options{})
			if err != nil {
				t.Fatal(err)
			}
			if result := results[test.verdictIndex]; !strings.Contains(strings.Join(result.Violations, "\n"), test.expectedText) {
				t.Errorf("verdict is %+v, expected a violation with %q", result, test.expectedText)
			}
		})
	}
}
