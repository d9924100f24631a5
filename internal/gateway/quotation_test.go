package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

const testBanks = "ACMEDEFF,member0/1,\nUSABA:123456780,member0/1,\nBIRCDEFF,member1/0,\nCEDRDEFF,member2/0,\n"

func formatBank(element, bic string) string {
	return fmt.Sprintf("<%s><FinInstnId><BICFI>%s</BICFI></FinInstnId></%[1]s>", element, bic)
}

func formatClearingMember(system, id string) string {
	return "<InstdAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>" + system + "</Cd></ClrSysId><MmbId>" + id + "</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>"
}

// formatTransactions joins the one transaction of each of messages, which is called element.
func formatTransactions(element string, messages ...string) string {
	start, end := "<"+element+">", "</"+element+">"
	var transactions string
	for _, message := range messages {
		transactions += message[strings.Index(message, start) : strings.Index(message, end)+len(end)]
	}
	header, _, _ := strings.Cut(messages[0], start)
	_, trailer, _ := strings.Cut(messages[0], end)
	return strings.Replace(header, "<NbOfTxs>1<", fmt.Sprint("<NbOfTxs>", len(messages), "<"), 1) + transactions + trailer
}

func TestMessageActsOnlyIfEverythingThatItQuotesAgrees(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0, useDirectory(testBanks)), n.startGateway(1, useDirectory(testBanks))
	var payments []testPayment
	for number := range 4 {
		payments = append(payments, newNumberedPayment(number, "10", "member1/0"))
		payments[number].references += fmt.Sprintf("<InstrId>instruction-%d</InstrId>", number)
	}
	payments[0].acceptedAt, payments[1].acceptedAt = time.Now(), time.Now()
	longHoldPayer := n.startGateway(0, func(config *Config) { config.InstantTimeout = time.Hour })
	longHoldPayer.postPayment(formatCreditTransfer("m", payments...)).requireCodes(http.StatusOK, "ACSP ACSP ACSC ACSC")
	events, payeeCursor := payee.readEvents("", "&format=iso20022", len(payments))

	routes := []struct {
		hub               *testHub
		element, expected string
		paymentNumber     int
		format            func(original string) string
	}{
		{payee, "TxInfAndSts", "ACSC", 0, func(original string) string { return formatAnswer(original, "<TxSts>ACCP</TxSts>") }},
		{payee, "TxInfAndSts", "RJCT MS03", 1, func(original string) string { return formatAnswer(original, "<TxSts>RJCT</TxSts>") }},
		{payee, "TxInf", "ACSC", 2, func(original string) string { return formatReturn("@RETURN", original, "1") }},
		{payee, "TxInfAndSts", "ACSC", 2, formatRecallRefusal},
		{payer, "TxInf", "ACSC", 2, formatRecall},
		{payer, "TxInf", "ACSC", 2, formatStatusRequest},
	}
	formatOriginals := func(hub *testHub, number int) []string {
		content := formatReferences("Orgnl", number) + fmt.Sprintf("<OrgnlInstrId>instruction-%d</OrgnlInstrId>", number) +
			`<OrgnlIntrBkSttlmAmt Ccy="EUR">10.0</OrgnlIntrBkSttlmAmt>` + formatBank("InstdAgt", map[*testHub]string{payer: "BIRCDEFF", payee: "ACMEDEFF500"}[hub]) +
			`<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">10</IntrBkSttlmAmt>` + formatParty("Dbtr", "member0/1") + formatParty("Cdtr", "member1/0") + "</OrgnlTxRef>"
		withoutUETR := strings.Replace(content, "<OrgnlUETR>"+formatUETR(number)+"</OrgnlUETR>", "", 1)
		originals := []string{quoteMessage("m") + content, quoteMessage("m") + withoutUETR}
		if hub == payee {
			originals = append(originals, quoteMessage(findText(events[number].Message, "MsgId"))+content)
		}
		return originals
	}
	disagreements := [][2]string{
		{"<OrgnlMsgId>", "<OrgnlMsgId>x"}, {">e2e-", ">e2e-x"}, {">tx-", ">tx-x"}, {">instruction-", ">instruction-x"},
		{">10.0<", ">11<"}, {">10<", ">11<"}, {`EUR">10.0<`, `USD">10.0<`}, {">member0/1<", ">member0/0<"}, {">member1/0<", ">member1/1<"},
		{"ACMEDEFF500", "CEDRDEFF"}, {"BIRCDEFF", "CEDRDEFF"}, {"7f3c0a52", "7f3c0a53"},
		{"<CdtrAcct><Id><Othr><Id>member1/0</Id></Othr></Id></CdtrAcct>", formatBank("CdtrAgt", "CEDRDEFF")},
		{formatParty("Cdtr", "member1/0"), "<Cdtr><Pty><Nm>Eve</Nm></Pty></Cdtr>"},
	}
	returnCount := 0
	send := func(hub *testHub, element string, format func(string) string, originals []string, expected string) {
		t.Helper()
		var messages []string
		for _, original := range originals {
			returnCount++
			messages = append(messages, strings.Replace(format(original), "@RETURN", fmt.Sprint("r", returnCount), 1))
		}
		hub.postPayment(formatTransactions(element, messages...)).requireCodes(http.StatusOK, strings.TrimSpace(strings.Repeat(expected+" ", len(messages))))
	}
	for _, route := range routes {
		var originals []string
		for _, original := range formatOriginals(route.hub, route.paymentNumber) {
			for _, edit := range disagreements {
				if strings.Contains(original, edit[0]) {
					originals = append(originals, strings.Replace(original, edit[0], edit[1], 1))
				}
			}
		}
		send(route.hub, route.element, route.format, originals, "PDNG AG09")
	}
	payer.requireBalance("member0/1", "99999980.00", "20.00")
	payer.readEvents("", "", 0)
	payee.readEvents(payeeCursor, "", 0)
	for _, route := range routes {
		for _, original := range formatOriginals(route.hub, route.paymentNumber) {
			send(route.hub, route.element, route.format, []string{original}, route.expected)
		}
	}
	payer.requireBalance("member0/1", "99999973.00", "0.00")

	// A hub's own ClrSysRef names no payment, but that of the inbox does.
	original := quoteMessage(findText(events[2].Message, "MsgId"))
	payee.postPayment(formatStatusRequest(original+"<ClrSysRef>hub-17</ClrSysRef>")).requireCodes(http.StatusOK, "ACSC")
	payee.postPayment(formatStatusRequest(original+"<ClrSysRef>"+findText(events[3].Message, "MsgId")+"</ClrSysRef>")).requireCodes(http.StatusOK, "PDNG AG09")
	payee.postPayment(formatReturn("listed", formatReferences("Orgnl", 3)+formatClearingMember("USABA", "123456780"), "1")).requireCodes(http.StatusOK, "ACSC")
	payee.postPayment(formatReturn("unlisted", formatReferences("Orgnl", 3)+formatClearingMember("DEBLZ", "123456780"), "1")).requireCodes(http.StatusOK, "PDNG AG09")
	payee.postPayment(formatStatusRequest(original+"<OrgnlTxRef><IntrBkSttlmAmt/></OrgnlTxRef>")).requireAnswer(http.StatusBadRequest, "not a decimal")

	// A gateway of commit 6412435f has paid a return whatever amount it has quoted.
	payee.postPayment(formatReturn("earlier", original, "1")).requireCodes(http.StatusOK, "ACSC")
	payee.postPayment(formatReturn("earlier", original+"<OrgnlIntrBkSttlmAmt>11</OrgnlIntrBkSttlmAmt>", "1")).requireCodes(http.StatusOK, "ACSC")
	payer.requireBalance("member0/1", "99999975.00", "0.00")
}

func TestReusedReferenceConfirmsOnlyItsOwnMessage(t *testing.T) {
	n := startNetwork(t)
	hub, keylessHub := n.startGateway(0), n.startGateway(0, func(config *Config) { config.DecryptionKeys = nil })
	formatPayment := func(messageID, references, amount string) string {
		return formatCreditTransfer(messageID, testPayment{references: references, amount: amount, to: "member1/0"})
	}
	hub.postPayment(formatPayment("m1", "<EndToEndId>a</EndToEndId>", "10")).requireCodes(http.StatusOK, "ACSC")
	hub.postPayment(formatPayment("m2", "<EndToEndId>a</EndToEndId>", "900")).requireCodes(http.StatusOK, "RJCT AM05")
	hub.postPayment(formatPayment("m3", "<EndToEndId>b</EndToEndId>", "999999999")).requireCodes(http.StatusOK, "RJCT AM04")
	hub.postPayment(formatPayment("m4", "<EndToEndId>b</EndToEndId><UETR>"+formatUETR(4)+"</UETR>", "10")).requireCodes(http.StatusOK, "ACSC")
	const a, b = "<OrgnlEndToEndId>a</OrgnlEndToEndId>", "<OrgnlEndToEndId>b</OrgnlEndToEndId>"
	for _, test := range []struct{ original, expected, expectedWithoutKey string }{
		{quoteMessage("m1") + a, "ACSC", "PDNG AG09"},
		{quoteMessage("m2") + a, "PDNG AG09", "PDNG AG09"},
		{quoteMessage("NOTPROVIDED") + a, "ACSC", "ACSC"},
		{a + "<OrgnlUETR>" + formatUETR(9) + "</OrgnlUETR>", "PDNG AG09", "PDNG AG09"},
		{quoteMessage("m3") + b, "RJCT AM04", "PDNG AG09"},
		{quoteMessage("m4") + b, "ACSC", "PDNG AG09"},
		{quoteMessage("m4") + b + "<OrgnlUETR>" + formatUETR(4) + "</OrgnlUETR>", "ACSC", "ACSC"},
	} {
		hub.postPayment(formatStatusRequest(test.original)).requireCodes(http.StatusOK, test.expected)
		keylessHub.postPayment(formatStatusRequest(test.original)).requireCodes(http.StatusOK, test.expectedWithoutKey)
	}
}

// As in a payment of protocol version 4, the ID need not follow from the references.
func TestPayeeAnswersWithTheReferencesOfItsInbox(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	references := []string{"INV-55", "id0", formatUETR(1), " a\\u0001b ", "twice", "twice"}
	for index, reference := range references {
		payer.postPayment(fmt.Sprintf(`{"id": "id%d", "to": "member1", "amount": "1", "hold": "1h", "details": {"PmtId/EndToEndId": "%s"}}`, index, reference)).
			requireStatus(types.StatusReserved)
	}
	events, _ := payee.readEvents("", "&format=iso20022", len(references))
	formatAcceptance := func(index int, original string) string {
		return formatAnswer(original+"<OrgnlEndToEndId>"+findText(events[index].Message, "EndToEndId")+"</OrgnlEndToEndId>", "<TxSts>ACCP</TxSts>")
	}
	agent := formatClearingMember("MRW", "member0")
	payee.postPayment(formatTransactions("TxInfAndSts", formatAcceptance(1, agent), formatAcceptance(4, agent),
		formatAcceptance(2, quoteMessage(findText(events[2].Message, "MsgId"))), formatAcceptance(3, quoteMessage(findText(events[3].Message, "MsgId"))),
	)).requireCodes(http.StatusOK, "ACSC PDNG NARR ACSC ACSC")
	payer.requireBalance("member0/1", "99999997.00", "3.00")
	payer.getPath("/v1/payments/id0").requireStatus(types.StatusReserved)
	if note := findText(events[2].Message, "InstrInf"); !strings.Contains(note, formatUETR(1)) {
		t.Errorf("the note is %q, expected the whole reference", note)
	}

	details := fmt.Sprintf(`{"MsgId": "m", "PmtId/EndToEndId": "e2e-7", "PmtId/TxId": "tx-7", "PmtId/UETR": %q}`, formatUETR(7))
	payer.postPayment(`{"id": "e2e-7", "to": "member1", "amount": "1", "details": ` + details + "}").requireStatus(types.StatusSettled)
	payer.postPayment(formatStatusRequest(quoteMessage("m")+formatReferences("Orgnl", 7))).requireCodes(http.StatusOK, "ACSC")
}

func TestAcceptanceByASharedReferenceAloneSettlesNothing(t *testing.T) {
	knownissue.ExpectFailure(t, "An acceptance that quotes only a reference can settle another hold", `codes are "ACSC"`, func(t *testing.T) {
		n := startNetwork(t)
		payer := n.startGateway(0)
		payer.postPayment(`{"id": "a", "to": "member1", "amount": "1", "hold": "1h"}`).requireStatus(types.StatusReserved)
		payer.postPayment(`{"id": "b", "to": "member1", "amount": "5000", "hold": "1h", "details": {"PmtId/EndToEndId": "a"}}`).requireStatus(types.StatusReserved)
		acceptance := formatAnswer("<OrgnlEndToEndId>a</OrgnlEndToEndId>"+formatClearingMember("MRW", "member0"), "<TxSts>ACCP</TxSts>")
		n.startGateway(1).postPayment(acceptance).requireCodes(http.StatusOK, "PDNG NARR")
	})
}
