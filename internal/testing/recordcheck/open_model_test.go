package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// openFixture is a chain of the real ledger. In block 1, member 0 opens the holds "accepted" and "late" and queues
// "out", all to member 1. In block 2, member 1 accepts, and queues "back", which resolves the gridlock. In block 3,
// "late" times out.
type openFixture struct {
	*fixture
	network *testnet.Network
	payee   *hub
}

const holdAmount = 700

func newOpenFixture() *openFixture {
	network := testnet.New(testnet.Config{})
	f := &openFixture{fixture: &fixture{chain: testchain.New(network)}, network: network}
	resetModel(network)
	payer, payee := testnet.NewAccount(0, 0), testnet.NewAccount(1, 0)
	f.payee = &hub{member: &member{name: payee.Member}}
	newPayment := func(id string, kind types.ItemKind, from, to types.Account, amount, lastSlot uint64) types.Transfer {
		terms := types.Terms{Deadline: types.NewDeadline(network.Genesis.SlotEnd(lastSlot))}
		return types.Transfer{ID: id, Kind: kind, From: from, To: to, Amount: amount, Terms: terms}
	}
	queuedAmount, firstSlot := 2*max(genesis.Members[0].Balance, genesis.Members[1].Balance), f.chain.NextSlot()
	f.appendBlock(0,
		newPayment("accepted", types.ItemHold, payer, payee, holdAmount, firstSlot+9),
		newPayment("late", types.ItemHold, payer, payee, 5, firstSlot+1),
		newPayment("out", types.ItemQueued, payer, payee, queuedAmount, firstSlot+9))
	f.appendBlock(1,
		types.NewAccept(payee.Member, payer.Member, "accepted", 1),
		newPayment("back", types.ItemQueued, payee, payer, queuedAmount, firstSlot+9))
	f.blocks = append(f.blocks, f.chain.AppendBlock().Block)
	return f
}

func (f *openFixture) appendBlock(memberIndex int, transfers ...types.Transfer) {
	encoded := f.network.SignTransfers(memberIndex, f.chain.NextSlot(), transfers...)
	sentSignatures.Store(must(types.DecodeTransaction(encoded)).Signature, true)
	f.blocks = append(f.blocks, f.chain.AppendBlock(encoded).Block)
}

// forgeLaterOutcomes replaces those of the block at height, and gives its header the matching root.
func (f *openFixture) forgeLaterOutcomes(height int, forge func([]types.LaterOutcome) []types.LaterOutcome) {
	forged := f.blocks[height-1]
	forged.Results.Later = forge(forged.Results.Later)
	forged.Header.OutcomeRoot = types.BuildOutcomeTree(forged).Root()
	f.replayBlocks()
}

func (f *openFixture) answerFirstReceipt(height uint64, status types.Status) {
	f.replayBlocks()
	receipt := f.chain.BuildReceipt(1, 0)
	receipt.Finality, receipt.Status = nil, status
	at := apitypes.AtBlock{Height: height, BlockTime: blocks[height].time}
	checkLookup(&exchange{}, receipt.Member, time.Time{}, apitypes.Lookup{AtBlock: at, ID: "accepted", Status: status, Receipt: receipt})
}

func (f *openFixture) answerReserved(amount uint64) {
	f.replayBlocks()
	checkReserved(&exchange{}, apitypes.AtBlock{Height: 1}, nil, []types.Account{testnet.NewAccount(0, 0)}, []string{formatAmount(amount)})
}

// answerInbox passes the right page of the payee through forge.
func (f *openFixture) answerInbox(forge func([]inboxEvent) []inboxEvent) {
	f.replayBlocks()
	var page []inboxEvent
	for _, row := range []struct {
		eventType, id string
		status        types.Status
		height, index uint64
	}{
		{"hold", "accepted", "reserved", 1, 0}, {"hold", "late", "reserved", 1, 1}, {"status", "accepted", "settled", 2, 2},
		{"payment", "out", "settled", 2, 3}, {"status", "back", "settled", 2, 4}, {"status", "late", "timed_out", 3, 0},
	} {
		payment := openedPayments[slices.IndexFunc(openedPayments, func(opened *item) bool { return opened.ID == row.id })]
		page = append(page, inboxEvent{Type: row.eventType, Cursor: fmt.Sprintf("%d:%d~1", row.height, row.index), paymentFields: paymentFields{
			Member: payment.From.Member, ID: row.id, Status: row.status, From: payment.From, To: payment.To,
			Amount: formatAmount(payment.Amount), Height: row.height,
		}})
	}
	f.payee.checkInboxPage(&exchange{}, "", &inboxPage{Events: forge(page), NextCursor: "3~9"})
}

func (f *openFixture) answerStatusReport(id, status string) {
	f.replayBlocks()
	hubPayments[1] = firstOutcomes[testnet.FormatMemberName(0)+" "+id]
	checkStatusReport(&exchange{Status: 200, End: blocks[3].time, Answer: "<TxSts>" + status + "</TxSts>"}, 1)
	runFinalChecks()
}

func (f *openFixture) answerGatewayStatus(status types.Status, height uint64) {
	f.replayBlocks()
	answer := paymentFields{ID: "late", Status: status, From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: "0.05", Height: height}
	checkGatewayAnswer(&exchange{Status: 200, Answer: string(must(json.Marshal(answer)))}, testnet.FormatMemberName(0), "late", 5)
}

// returnAmounts makes the payee's key that of a gateway, which returns parts of "accepted" with names.
func (f *openFixture) returnAmounts(names string, amounts ...uint64) {
	for index, amount := range amounts {
		f.appendBlock(1, types.Transfer{
			ID: fmt.Sprint("return-", index), From: testnet.NewAccount(1, 0), To: testnet.NewAccount(0, 0), Amount: amount,
			Memo: fmt.Sprintf("Return #%c of %s accepted", names[index], testnet.FormatMemberName(0)),
		})
	}
	gatewayKeys.Store(genesis.Members[1].OwnerKey, true)
	f.replayBlocks()
}

func TestCheckerReportsOnlyWrongRecordsOfOpenPayments(t *testing.T) {
	type laterList = []types.LaterOutcome
	cases := []struct {
		name, expectedRule string
		run                func(f *openFixture)
	}{
		{"right inbox", "", func(f *openFixture) { f.answerInbox(slices.Clone) }},
		{"right receipt of a hold", "", func(f *openFixture) { f.answerFirstReceipt(1, "reserved") }},
		{"right reserved amount", "", func(f *openFixture) { f.answerReserved(holdAmount + 5) }},
		{"right pacs.002", "", func(f *openFixture) { f.answerStatusReport("accepted", "ACSC") }},
		{"right status at a gateway", "", func(f *openFixture) { f.answerGatewayStatus("timed_out", 3) }},
		{"right returns", "", func(f *openFixture) { f.returnAmounts("ab", holdAmount-1, 1) }},

		{"reserved hold is called settled", "receipt", func(f *openFixture) { f.answerFirstReceipt(1, "settled") }},
		{"ended hold is called reserved", "lookup reserved", func(f *openFixture) { f.answerFirstReceipt(2, "reserved") }},
		{"wrong reserved amount", "reserved amount", func(f *openFixture) { f.answerReserved(holdAmount) }},
		{"open hold is not listed", "open payments", func(f *openFixture) {
			f.replayBlocks()
			list := &apitypes.OpenPaymentList{AtBlock: apitypes.AtBlock{Height: 2, BlockTime: blocks[2].time}}
			checkOpenPayments(&exchange{}, list, types.ItemHold, false, func(types.Account) bool { return true })
		}},
		{"hold does not time out", "outcome root", func(f *openFixture) { f.forgeLaterOutcomes(3, func(laterList) laterList { return nil }) }},
		{"hold resolves twice", "queue order", func(f *openFixture) {
			f.forgeLaterOutcomes(3, func(later laterList) laterList { return append(later, f.blocks[1].Results.Later[0]) })
		}},
		{"gridlock remains", "gridlock", func(f *openFixture) { f.forgeLaterOutcomes(2, func(later laterList) laterList { return later[:1] }) }},
		{"half of a cycle settles", "overdraft", func(f *openFixture) { f.forgeLaterOutcomes(2, func(later laterList) laterList { return later[:2] }) }},
		{"gap in an inbox", "inbox event", func(f *openFixture) {
			f.answerInbox(func(page []inboxEvent) []inboxEvent { return slices.Delete(page, 1, 2) })
		}},
		{"repeat in an inbox", "inbox repeat", func(f *openFixture) {
			f.answerInbox(func(page []inboxEvent) []inboxEvent { return append(page, page[len(page)-1]) })
		}},
		{"hold is delivered as a payment", "inbox event", func(f *openFixture) {
			f.answerInbox(func(page []inboxEvent) []inboxEvent { page[1].Type = "payment"; return page })
		}},
		{"settled hold gets RJCT", "pacs.002 RJCT", func(f *openFixture) { f.answerStatusReport("accepted", "RJCT") }},
		{"timed-out hold gets ACSC", "pacs.002 ACSC", func(f *openFixture) { f.answerStatusReport("late", "ACSC") }},
		{"timed-out hold is called settled", "gateway answer", func(f *openFixture) { f.answerGatewayStatus("settled", 3) }},
		{"returns exceed the payment", "returns above the original", func(f *openFixture) { f.returnAmounts("ab", holdAmount, 1) }},
		{"named return settles twice", "repeated return", func(f *openFixture) { f.returnAmounts("aa", 1, 1) }},
		{"refused return settles", "return answer", func(f *openFixture) {
			f.returnAmounts("a", 1)
			checkReturnAnswer(&exchange{Status: 200, Answer: "<TxSts>RJCT</TxSts>"}, [3]string{testnet.FormatMemberName(0), "accepted", "a"}, "0.01")
			runFinalChecks()
		}},
		{"payment gets a second ID", "payment with two IDs", func(f *openFixture) {
			gatewayKeys.Store(genesis.Members[0].OwnerKey, true)
			f.appendBlock(0, types.Transfer{ID: "again", From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: holdAmount})
			f.replayBlocks()
		}},
		{"customer in a log", "leak", func(*openFixture) { checkConfidentiality("log", formatCustomer(1)) }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			c.run(newOpenFixture())
			requireViolation(t, c.expectedRule)
		})
	}
}
