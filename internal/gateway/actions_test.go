package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestHoldsEndOnce(t *testing.T) {
	n := startNetwork(t)
	payer, payee, outsider := n.startGateway(0), n.startGateway(1), n.startGateway(2)
	formatHold := func(id, duration string) string {
		return fmt.Sprintf(`{"id": %q, "to": "member1", "amount": "10", "hold": %q}`, id, duration)
	}
	payee.postAction("member0/a/accept", "").requireAnswer(http.StatusNotFound, "no final block")
	payer.postPayment(formatHold("a", "1h")).requireStatus(types.StatusReserved)
	payer.requireBalance("member0/1", "100000000.00", "10.00")
	for _, hub := range []*testHub{payer, outsider} {
		hub.postAction("member0/a/accept", "").requireAnswer(http.StatusBadRequest, "only the payee")
	}
	payer.postAction("member0/a/cancel", "").requireAnswer(http.StatusConflict, "wrong_status")
	payee.postAction("member0/a/return", "").requireAnswer(http.StatusConflict, "wrong_status")
	payee.postAction("member0/a/accept", `{"amount": "5"}`).requireAnswer(http.StatusBadRequest, "only to a return")
	for range 2 {
		payee.postAction("member0/a/accept", "").requireStatus(types.StatusSettled)
	}
	payee.postAction("member0/a/reject", `{"reason": "AC04"}`).requireAnswer(http.StatusConflict, "wrong_status", `"status":"settled"`)
	payer.postPayment(formatHold("a", "2h")).requireStatus(types.StatusSettled)

	payer.postPayment(formatHold("b", "1h")).requireStatus(types.StatusReserved)
	payee.postAction("member0/b/reject", "").requireAnswer(http.StatusBadRequest, "field reason")
	payee.postAction("member0/b/reject", `{"reason": "AC04"}`).requireAnswer(http.StatusOK, `"status":"rejected"`, `"reason_code":"AC04"`)
	payee.postAction("member0/b/accept", "").requireAnswer(http.StatusConflict, `"status":"rejected"`)

	payer.sendRequest(http.MethodPost, "/v1/payments?wait=final", formatHold("c", "12s")).requireStatus(types.StatusTimedOut)
	payee.postAction("member0/c/accept", "").requireAnswer(http.StatusConflict, `"status":"timed_out"`)

	// A command has used the first ID of the acceptance before the hold existed.
	testnet.Must(n.newClient(n.Nodes[0].API).AcceptHold(t.Context(), n.keys[1], "member1", "member0", "d"))
	payer.postPayment(formatHold("d", "1h")).requireStatus(types.StatusReserved)
	payee.postAction("member0/d/accept", "").requireStatus(types.StatusSettled)

	payer.requireBalance("member0/1", "99999980.00", "0.00")
	payer.requireEvents("", "status a settled, status b rejected AC04, status c timed_out, status d settled")
	payee.requireEvents("", "hold a reserved, status a settled, hold b reserved, status b rejected AC04, "+
		"hold c reserved, status c timed_out, hold d reserved, status d settled")
}

func TestQueuedPaymentSettlesOrIsCanceled(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	for _, id := range []string{"a", "b", "c"} {
		payer.postPayment(`{"id": "` + id + `", "to": "member1", "amount": "200000000", "queue": "1h", "priority": 3}`).requireStatus(types.StatusQueued)
	}
	payee.postAction("member0/a/accept", "").requireAnswer(http.StatusConflict, "wrong_status")
	payer.postAction("member0/a/cancel", "").requireStatus(types.StatusCanceled)
	for range 2 {
		payer.postPayment(formatRecall("<OrgnlEndToEndId>b</OrgnlEndToEndId>")).requireCodes(http.StatusOK, "ACSC NARR")
	}
	payee.postPayment(`{"id": "funds", "to": "member0/1", "amount": "100000000"}`).requireStatus(types.StatusSettled)
	payer.getPath("/v1/payments/c?wait=final").requireStatus(types.StatusSettled)
	payer.requireEvents("", "status a canceled, status b canceled, payment funds settled, status c settled")
	payee.requireEvents("&format=iso20022", "payment c settled")
}

func TestInstantPaymentCountsFromItsAcceptance(t *testing.T) {
	n := startNetwork(t)
	payer, payee, otherPayee := n.startGateway(0), n.startGateway(1), n.startGateway(1)
	strictPayer := n.startGateway(0, func(config *Config) { config.InstantTimeout = time.Millisecond })
	formatInstant := func(number int, age time.Duration) string {
		acceptedAt := time.Now().Add(-age).Truncate(time.Millisecond)
		return formatCreditTransfer(fmt.Sprint("m", number), testPayment{formatReferences("", number), "10", "member1/0", acceptedAt})
	}
	first := formatInstant(1, 10*time.Second)
	payer.postPayment(first).requireCodes(http.StatusOK, "ACSP")
	hold := payee.requireEvents("&format=iso20022", "hold "+formatUETR(1)+" reserved")[0]
	if expected := testnet.Must(time.Parse(time.RFC3339, findText(first, "AccptncDtTm"))).Add(time.Minute); !hold.Deadline.Equal(expected) {
		t.Errorf("the deadline is %v, expected %v", hold.Deadline, expected)
	}
	strictPayer.postPayment(first).requireCodes(http.StatusOK, "ACSP")

	original := quoteMessage(findText(hold.Message, "MsgId"))
	otherPayee.postPayment(formatAnswer(original+formatReferences("Orgnl", 2), "<TxSts>ACCP</TxSts>")).requireCodes(http.StatusOK, "PDNG AG09")
	otherPayee.postPayment(formatAnswer(formatReferences("Orgnl", 1), "<TxSts>ACCP</TxSts>")).requireAnswer(http.StatusBadRequest, "does not identify the payer")
	otherPayee.postPayment(formatStatusRequest(original)).requireCodes(http.StatusOK, "ACSP")
	for _, hub := range []*testHub{otherPayee, payee} {
		hub.postPayment(formatAnswer(original+formatReferences("Orgnl", 1), "<TxSts>ACCP</TxSts>")).requireCodes(http.StatusOK, "ACSC")
	}
	// The repeat is late for this gateway, but the first copy was in time.
	strictPayer.postPayment(first).requireCodes(http.StatusOK, "ACSC")

	for range 2 {
		payer.postPayment(formatInstant(2, 7*24*time.Hour)).requireCodes(http.StatusOK, "RJCT AB06")
	}
	payer.postPayment(formatInstant(3, -time.Hour)).requireCodes(http.StatusOK, "ACSP")
	if status := payer.getPath("/v1/payments/" + formatUETR(3)).requireStatus(types.StatusReserved); time.Until(status.Deadline) > time.Minute {
		t.Errorf("the deadline is %v, expected one within a minute", status.Deadline)
	}
	rejection := "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf><InstdAgt><FinInstnId><ClrSysMmbId><MmbId>member0</MmbId></ClrSysMmbId></FinInstnId></InstdAgt>"
	payee.postPayment(formatAnswer(formatReferences("Orgnl", 3), rejection)).requireCodes(http.StatusOK, "RJCT AC04")
	payer.postPayment(formatStatusRequest(formatReferences("Orgnl", 3))).requireCodes(http.StatusOK, "RJCT AC04")

	events := payee.requireEvents("&format=iso20022", fmt.Sprintf("hold %s reserved, status %[1]s settled, hold %s reserved, status %[2]s rejected AC04", formatUETR(1), formatUETR(3)))
	if actual, expected := findText(events[3].Message, "OrgnlMsgId"), findText(events[2].Message, "MsgId"); actual != expected {
		t.Errorf("the payee's status quotes the message %q, expected %q", actual, expected)
	}
	events = payer.requireEvents("&format=iso20022", fmt.Sprintf("status %s settled, status %s rejected AC04", formatUETR(1), formatUETR(3)))
	if actual := findText(events[1].Message, "OrgnlMsgId"); actual != "m3" {
		t.Errorf("the payer's status quotes the message %q, expected m3", actual)
	}
	payer.requireBalance("member0/1", "99999990.00", "0.00")
}

func formatRecall(references string) string {
	return formatMessage("camt.056.001.08", "FIToFIPmtCxlReq",
		"<Assgnmt><Id>recall</Id></Assgnmt><Undrlyg><TxInf>"+references+"<CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg>")
}

func formatRecallRefusal(original string) string {
	return formatMessage("camt.029.001.09", "RsltnOfInvstgtn", "<Assgnmt><Id>refusal</Id></Assgnmt><CxlDtls><TxInfAndSts>"+original+
		"<TxCxlSts>RJCR</TxCxlSts><CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlStsRsnInf></TxInfAndSts></CxlDtls>")
}

func formatReturn(returnID, original, amount string) string {
	return formatMessage("pacs.004.001.10", "PmtRtr", formatHeader("return", 1)+"<TxInf><RtrId>"+returnID+"</RtrId>"+original+
		`<RtrdIntrBkSttlmAmt Ccy="EUR">`+amount+"</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf></TxInf>")
}

func TestRecallsAndReturnsHappenOnce(t *testing.T) {
	n := startNetwork(t)
	payer, payee := n.startGateway(0), n.startGateway(1)
	id := formatUETR(1)
	payer.postPayment(formatCreditTransfer("m", testPayment{references: formatReferences("", 1), amount: "10", to: "member1/0"})).requireCodes(http.StatusOK, "ACSC")
	payer.postPayment(formatRecall(formatReferences("Orgnl", 1))).requireCodes(http.StatusOK, "ACSC")
	payer.postAction("member0/"+id+"/recall", `{"reason": "DUPL"}`).requireStatus(types.StatusSettled)
	payer.postAction("member0/"+id+"/recall", `{"reason": "FRAD"}`).requireStatus(types.StatusSettled)
	payee.postAction("member0/"+id+"/recall", `{"reason": "FRAD"}`).requireAnswer(http.StatusBadRequest, "only the payer")
	events := payee.requireEvents("&format=iso20022", fmt.Sprintf("payment %s settled, recall %[1]s settled DUPL, recall %[1]s settled FRAD", id))
	messageID := findText(events[0].Message, "MsgId")
	if recall := events[1].Message; findText(recall, "OrgnlMsgId") != messageID || findText(recall, "OrgnlTxId") != "tx-1" {
		t.Errorf("the recall does not quote the message %s and tx-1: %s", messageID, recall)
	}
	refusal := formatRecallRefusal(quoteMessage(messageID))
	for range 2 {
		payee.postPayment(refusal).requireCodes(http.StatusOK, "ACSC")
		payee.postPayment(formatReturn("r1", quoteMessage(messageID), "4")).requireCodes(http.StatusOK, "ACSC")
	}
	payee.postPayment(strings.Replace(refusal, "RJCR", "ACCR", 1)).requireAnswer(http.StatusBadRequest, "pacs.004")
	payee.postPayment(formatReturn("r1", quoteMessage(messageID), "5")).requireCodes(http.StatusOK, "RJCT AM05")
	payee.postPayment(formatReturn("r2", quoteMessage(messageID), "7")).requireCodes(http.StatusOK, "RJCT AM09")
	payee.postAction("member0/"+id+"/return", `{"amount": "7"}`).requireAnswer(http.StatusUnprocessableEntity, "exceeds_payment")
	payee.postAction("member0/"+id+"/return", `{"amount": "0"}`).requireAnswer(http.StatusBadRequest, "positive")
	for range 2 {
		payee.postAction("member0/"+id+"/return", `{"reason": "AC04"}`).requireAnswer(http.StatusOK, `"member":"member1"`, `"status":"settled"`, `"amount":"6.00"`)
	}
	events = payer.requireEvents("&format=iso20022", fmt.Sprintf("recall_refusal %s settled CUST, return %[1]s settled FOCR, return %[1]s settled AC04", id))
	if returned := events[1].Message; findText(returned, "OrgnlMsgId") != "m" || findText(returned, "OrgnlUETR") != id || findText(returned, "RtrdIntrBkSttlmAmt") != "4.00" {
		t.Errorf("the return does not quote the message m, its UETR and 4.00: %s", returned)
	}
	payer.requireBalance("member0/1", "100000000.00", "0.00")
}

func TestActionWaitsForANodeThatLags(t *testing.T) {
	n := startNetwork(t)
	var lookupCount atomic.Int64
	payee := n.startGateway(1, n.useProxy(func(response *http.Response) {
		if response.Request.URL.Path == "/v1/outcomes" && lookupCount.Add(1) == 1 {
			editJSON(response, func(answer *client.LookupResponse) {
				answer.Lookups[0].Status, answer.Lookups[0].Receipt, answer.Finality = types.StatusUnknown, nil, nil
			})
		}
	}))
	n.startGateway(0).postPayment(`{"id": "a", "to": "member1", "amount": "1", "hold": "1m"}`).requireStatus(types.StatusReserved)
	payee.postAction("member0/a/accept", "").requireStatus(types.StatusSettled)

	// A hub's own MsgId can look like a cursor, also of a future block.
	for _, messageID := range []string{"1:5", "999999999:5", "1:5-0123abcd"} {
		payee.postPayment(formatStatusRequest(quoteMessage(messageID)+formatReferences("Orgnl", 1))).requireCodes(http.StatusOK, "PDNG AG09")
	}
}
