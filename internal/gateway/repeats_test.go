package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func useDirectory(rows string) func(*Config) {
	return func(config *Config) {
		config.Directory = testnet.Must(table.ReadDirectory(strings.NewReader("identifier,account,bank\n" + rows)))
	}
}

func newNumberedPayment(number int, amount, to string) testPayment {
	return testPayment{references: formatReferences("", number), amount: amount, to: to}
}

func formatInitiation(messageID, endToEndID, amount string) string {
	return formatMessage("pain.001.001.09", "CstmrCdtTrfInitn", formatHeader(messageID, 1)+
		"<PmtInf><PmtInfId>batch</PmtInfId><ReqdExctnDt><Dt>2026-01-05</Dt></ReqdExctnDt>"+formatParty("Dbtr", "member0/1")+
		"<CdtTrfTxInf><PmtId><EndToEndId>"+endToEndID+`</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">`+amount+"</InstdAmt></Amt>"+
		formatParty("Cdtr", "member1/0")+"</CdtTrfTxInf></PmtInf>")
}

func TestResentMessageGetsTheFirstOutcome(t *testing.T) {
	n := startNetwork(t)
	hub := n.startGateway(0, useDirectory("4711,member1/0,NOTPROVIDED\n"))
	otherHubs := []*testHub{hub, n.startGateway(0), n.startGateway(0, useDirectory("4711,member2/0,NOTPROVIDED\n"))}
	instant, repeated := newNumberedPayment(3, "1", "4711"), newNumberedPayment(6, "1", "4711")
	instant.acceptedAt = time.Now().Add(-time.Hour)
	undated := formatCreditTransfer("first", testPayment{references: "<EndToEndId>rent</EndToEndId>", amount: "1", to: "member1/0"})
	undated = strings.Replace(undated, "2026-01-05T09:00:00Z", time.Now().UTC().Format(time.RFC3339), 1)
	for message, expected := range map[string]string{
		formatCreditTransfer("first", newNumberedPayment(1, "1", "4711")):                                             "ACSC",
		formatCreditTransfer("first", newNumberedPayment(2, "999999999", "4711")):                                     "RJCT AM04",
		formatCreditTransfer("first", instant):                                                                        "RJCT AB06",
		formatCreditTransfer("first", newNumberedPayment(4, "1", "4711"), newNumberedPayment(5, "999999999", "4711")): "ACSC RJCT AM04",
		formatCreditTransfer("first", repeated, repeated):                                                             "ACSC RJCT AM05",
		formatInitiation("first", "salary", "1"):                                                                      "ACSC",
		formatInitiation("first", "bonus", "999999999"):                                                               "RJCT AM04",
		undated: "ACSC",
	} {
		hub.postPayment(message).requireCodes(http.StatusOK, expected)
		for _, other := range otherHubs {
			for _, resent := range []string{message, strings.Replace(message, ">first<", ">second<", 1), strings.Replace(message, "Z</CreDtTm>", ".5Z</CreDtTm>", 1)} {
				other.postPayment(resent).requireCodes(http.StatusOK, expected)
			}
		}
	}
	// Without a date or a bank's reference, the next month's payment has the same content.
	nextMonth := strings.Replace(undated, findText(undated, "CreDtTm"), time.Now().AddDate(0, 1, 0).UTC().Format(time.RFC3339), 1)
	hub.postPayment(nextMonth).requireCodes(http.StatusConflict, "PDNG NARR")
	hub.postPayment(formatCreditTransfer("third", newNumberedPayment(1, "2", "4711"))).requireCodes(http.StatusOK, "RJCT AM05")
	hub.postPayment(formatCreditTransfer("third", newNumberedPayment(1, "1", "member2/0"))).requireCodes(http.StatusOK, "RJCT AM05")
	hub.postPayment(formatCreditTransfer("first", newNumberedPayment(1, "1", "member2/0"))).requireCodes(http.StatusConflict, "PDNG NARR")
	hub.requireBalance("member0/1", "99999995.00", "0.00")
}

func TestMessageWithAConflictSendsNothingNew(t *testing.T) {
	n := startNetwork(t)
	hub, uninformedHub := n.startGateway(0, useDirectory("4711,member1/0,NOTPROVIDED\n")), n.startGateway(0)
	paid, added := newNumberedPayment(1, "1", "4711"), newNumberedPayment(2, "5", "member1/0")
	hub.postPayment(formatCreditTransfer("first", paid)).requireCodes(http.StatusOK, "ACSC")
	hub.postPayment(formatCreditTransfer("second", newNumberedPayment(1, "2", "4711"), added)).requireCodes(http.StatusConflict, "RJCT AM05 PDNG NARR")
	hub.requireBalance("member0/1", "99999999.00", "0.00")
	uninformedHub.postPayment(formatCreditTransfer("third", paid, added)).requireCodes(http.StatusOK, "ACSC ACSC")
	hub.requireBalance("member0/1", "99999994.00", "0.00")
}

func TestRepeatWithNewReferencesIsNotPaidAgain(t *testing.T) {
	formatExport := func(messageID, references string) string {
		return formatCreditTransfer(messageID, testPayment{references: references, amount: "1", to: "member1/0"})
	}
	const endToEndID = "<EndToEndId>invoice</EndToEndId>"
	second := formatExport("second", endToEndID+"<UETR>"+formatUETR(2)+"</UETR>")
	for name, requests := range map[string][2]string{
		"pacs.008 after a transfer": {`{"id": "invoice", "from": "member0/1", "to": "member1/0", "amount": "1"}`, second},
		"new UETR":                  {formatExport("first", endToEndID+"<UETR>"+formatUETR(1)+"</UETR>"), second},
		"new InstrId":               {formatExport("first", "<InstrId>1</InstrId>"), formatExport("second", "<InstrId>2</InstrId>")},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, "A gateway pays a repeat that has new references.", "99999998.00", func(t *testing.T) {
				hub := startNetwork(t).startGateway(0)
				for _, request := range requests {
					hub.postPayment(request)
				}
				hub.requireBalance("member0/1", "99999999.00", "0.00")
			})
		})
	}
}

func TestTemporaryCauseUsesNoIDAndDelaysNoOtherPayment(t *testing.T) {
	n := startNetwork(t)
	hub := n.startGateway(0)
	number := 0
	for cause, edit := range map[string][2]string{
		"is not in the directory": {">member2/0<", ">4711<"},
		"does not exist":          {">member2/0<", ">member2/9<"},
		"is in the future":        {">7</IntrBkSttlmAmt>", ">7</IntrBkSttlmAmt><IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt>"},
		"AccptncDtTm is missing":  {">7</IntrBkSttlmAmt>", ">7</IntrBkSttlmAmt><PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"},
	} {
		number += 2
		refused, other := newNumberedPayment(number, "7", "member2/0"), newNumberedPayment(number+1, "1", "member1/0")
		formatRefused := func(payments ...testPayment) string {
			return strings.Replace(formatCreditTransfer("m", payments...), edit[0], edit[1], 1)
		}
		hub.postPayment(formatRefused(refused)).requireCodes(http.StatusUnprocessableEntity, "PDNG NARR")
		answer := hub.postPayment(formatRefused(refused, other)).requireCodes(http.StatusConflict, "PDNG NARR ACSC")
		if text := joinInformation(answer.body); !strings.Contains(text, cause) {
			t.Errorf("the reason is %q, expected %q", text, cause)
		}
		hub.postPayment(formatCreditTransfer("corrected", refused, other)).requireCodes(http.StatusOK, "ACSC ACSC")
	}
	hub.requireBalance("member0/1", "99999968.00", "0.00")
}

// A gateway of commit 6412435f has answered RJCT, after which the hub may have paid under new references.
func TestPaymentThatAnEarlierGatewayHasVoidedStaysRejected(t *testing.T) {
	n := startNetwork(t)
	hub, informedHub := n.startGateway(0), n.startGateway(0, useDirectory("4711,member1/0,NOTPROVIDED\n"))
	message := formatCreditTransfer("first", newNumberedPayment(1, "5", "4711"))
	file, _ := payment.ParseMessage([]byte(message), hub.gateway.fileOptions)
	void := types.Transfer{ID: formatUETR(1), From: newAccount(0), To: newAccount(0), Amount: 500, Memo: file.Transfers[0].Memo, Kind: types.ItemHold}
	void.Deadline = voidDeadline
	testnet.Must(n.newClient(n.Nodes[0].API).ExecuteTransfer(t.Context(), n.keys[0], void))
	request := formatStatusRequest(quoteMessage("first") + formatReferences("Orgnl", 1) + "<OrgnlTxRef>" + formatParty("Cdtr", "4711") + "</OrgnlTxRef>")
	for _, h := range []*testHub{hub, informedHub} {
		for _, body := range []string{message, strings.Replace(message, ">first<", ">second<", 1), request} {
			h.postPayment(body).requireCodes(http.StatusOK, "RJCT NARR")
		}
	}
	hub.requireBalance("member0/1", "100000000.00", "0.00")
}

func TestRecallIsSentAgainAfterRejectedAttempts(t *testing.T) {
	n := startNetwork(t)
	paymentKey, c := testnet.Must(types.GenerateKey()), n.newClient(n.Nodes[0].API)
	limit := types.KeyLimit{Key: paymentKey.PublicKey(), Accounts: []types.AccountRange{{First: 0, Last: 0}}}
	operation := &types.Operation{ID: "add", Kind: types.OperationChangeKeys, PaymentKeys: []types.PublicKey{limit.Key}, KeyLimits: []types.KeyLimit{limit}}
	testnet.Must(c.Execute(t.Context(), n.keys[0], &types.Transaction{Member: "member0", Operation: operation}))
	hub, limitedHub := n.startGateway(0), n.startGateway(0, func(config *Config) { config.Key = paymentKey })
	hub.postPayment(`{"id": "a", "to": "member1", "amount": "1"}`).requireStatus(types.StatusSettled)
	for range maxMessagesPerPayment {
		limitedHub.postAction("member0/a/recall", `{"reason": "DUPL"}`).requireStatus(types.StatusRejected)
	}
	for _, h := range []*testHub{hub, limitedHub} {
		h.postPayment(formatRecall("<OrgnlEndToEndId>a</OrgnlEndToEndId>")).requireCodes(http.StatusOK, "ACSC")
	}
	n.startGateway(1).requireEvents("", "payment a settled, recall a settled DUPL")
}

func TestEmptyValueIsRefusedOnEveryRoute(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	payer.postPayment(`{"id": "a", "to": "member1", "amount": "1", "memo": "", "details": null}`).requireStatus(types.StatusSettled)
	for _, value := range []string{`""`, "null"} {
		for _, field := range []string{"from", "hold", "queue", "priority"} {
			payer.postPayment(fmt.Sprintf(`{"id": "b", "to": "member1", "amount": "1", %q: %s}`, field, value)).requireAnswer(http.StatusBadRequest, field)
		}
		for _, kind := range actionKinds {
			for _, field := range []string{"amount", "id", "reason"} {
				payee.postAction("member0/a/"+kind.name, fmt.Sprintf(`{%q: %s}`, field, value)).requireAnswer(http.StatusBadRequest, "field "+field+" is ")
			}
		}
	}
	payee.postAction("member0/a/return", "null").requireAnswer(http.StatusBadRequest, "null")
	payer.requireBalance("member0/1", "99999999.00", "0.00")
}

func TestResentPaymentWithOnlyAnInstructionIDIsNotRejected(t *testing.T) {
	n := startNetwork(t)
	hub := n.startGateway(0)
	resent, other := testPayment{references: "<InstrId>1</InstrId>", amount: "1", to: "member1/0"}, newNumberedPayment(2, "10", "member1/0")
	// The ledger rejects a copy that is in the block of the first. A node refuses a later one.
	var transactions [][]byte
	for _, messageID := range []string{"first", "concurrent"} {
		file := testnet.Must(payment.ParseMessage([]byte(formatCreditTransfer(messageID, resent)), hub.gateway.fileOptions))
		transaction := types.Transaction{Member: "member0", Expiry: time.Now().Add(client.DefaultLifetime), Transfers: file.Transfers}
		transactions = append(transactions, testnet.Must(transaction.Sign(n.Genesis.Hash(), n.keys[0])))
	}
	results := testnet.Must(n.newClient(n.Nodes[0].API).SubmitAndWait(t.Context(), transactions...))
	settledID, rejectedID := "first", "concurrent"
	if results[0].Outcomes[0].Status != types.StatusSettled {
		settledID, rejectedID = rejectedID, settledID
	}
	for _, messageID := range []string{rejectedID, "later"} {
		hub.postPayment(formatCreditTransfer(messageID, resent)).requireCodes(http.StatusConflict, "PDNG NARR").requireAnswer(http.StatusConflict, "was settled at height")
		hub.postPayment(formatCreditTransfer(messageID, resent, other)).requireCodes(http.StatusConflict, "PDNG NARR ACSC")
		hub.postPayment(formatStatusRequest(quoteMessage(messageID)+"<OrgnlInstrId>1</OrgnlInstrId>")).requireAnswer(http.StatusOK, "<TxSts>PDNG<")
	}
	hub.postPayment(formatCreditTransfer(settledID, resent)).requireCodes(http.StatusOK, "ACSC")
	hub.requireBalance("member0/1", "99999989.00", "0.00")
}

func TestReorderedReturnsWithoutIDsAreNotPaidAgain(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	payer.postPayment(formatCreditTransfer("m", newNumberedPayment(0, "100", "member1/0"), newNumberedPayment(1, "100", "member1/0"))).requireCodes(http.StatusOK, "ACSC ACSC")
	formatPartialReturn := func(number int) string {
		return formatReturn("NOTPROVIDED", formatReferences("Orgnl", number)+formatClearingMember("MRW", "member0"), "10")
	}
	payee.postPayment(formatTransactions("TxInf", formatPartialReturn(0), formatPartialReturn(1))).requireCodes(http.StatusOK, "ACSC ACSC")
	payee.postPayment(formatTransactions("TxInf", formatPartialReturn(1), formatPartialReturn(0))).requireCodes(http.StatusOK, "PDNG NARR PDNG NARR")
	payer.requireBalance("member0/1", "99999820.00", "0.00")
}

func TestReorderedUnequalReturnsOfOnePaymentAreNeitherPaidAgainNorRejected(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	payer.postPayment(formatCreditTransfer("m", newNumberedPayment(0, "100", "member1/0"), newNumberedPayment(1, "100", "member1/0"))).requireCodes(http.StatusOK, "ACSC ACSC")
	formatPartialReturn := func(number int, amount string) string {
		return formatReturn("NOTPROVIDED", formatReferences("Orgnl", number)+formatClearingMember("MRW", "member0"), amount)
	}
	first, second, other := formatPartialReturn(0, "10"), formatPartialReturn(0, "20"), formatPartialReturn(1, "5")
	payee.postPayment(formatTransactions("TxInf", first, second, other)).requireCodes(http.StatusOK, "ACSC ACSC ACSC")
	payee.postPayment(formatTransactions("TxInf", second, other, first)).requireCodes(http.StatusOK, "PDNG NARR PDNG NARR PDNG NARR")
	payee.postPayment(formatTransactions("TxInf", first, second, other)).requireCodes(http.StatusOK, "ACSC ACSC ACSC")
	payer.requireBalance("member0/1", "99999835.00", "0.00")
}

func TestRejectedCopyWithOnlyAnInstructionIDStaysPendingUnderANewCreationTime(t *testing.T) {
	n := startNetwork(t)
	hub := n.startGateway(0)
	formatCopy := func(messageID, creationTime string) string {
		return strings.NewReplacer("2026-01-05T09:00:00Z", "2020-01-05T"+creationTime,
			"</IntrBkSttlmAmt>", "</IntrBkSttlmAmt><IntrBkSttlmDt>2020-01-05</IntrBkSttlmDt>").
			Replace(formatCreditTransfer(messageID, testPayment{references: "<InstrId>1</InstrId>", amount: "1", to: "member1/0"}))
	}
	messageIDs, options := []string{"first", "concurrent"}, hub.gateway.fileOptions
	options.Now = time.Now()
	var transactions [][]byte
	for _, messageID := range messageIDs {
		transfers := testnet.Must(payment.ParseMessage([]byte(formatCopy(messageID, "09:00:00Z")), options)).Transfers
		transaction := types.Transaction{Member: "member0", Expiry: time.Now().Add(client.DefaultLifetime), Transfers: transfers}
		transactions = append(transactions, testnet.Must(transaction.Sign(n.Genesis.Hash(), n.keys[0])))
	}
	for index, result := range testnet.Must(n.newClient(n.Nodes[0].API).SubmitAndWait(t.Context(), transactions...)) {
		if answer := hub.postPayment(formatCopy(messageIDs[index], "09:00:05Z")); result.Outcomes[0].Status == types.StatusSettled {
			answer.requireCodes(http.StatusOK, "ACSC")
		} else {
			answer.requireCodes(http.StatusConflict, "PDNG NARR").requireAnswer(http.StatusConflict, "was settled at height")
		}
	}
	hub.requireBalance("member0/1", "99999999.00", "0.00")
}
