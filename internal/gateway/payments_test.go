package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestJSONPaymentSettlesOnce(t *testing.T) {
	n := startNetwork(t)
	hub, second, payee := n.startGateway(0), n.startGateway(0), n.startGateway(1)
	const body = `{"id": "a/1", "to": "member1", "amount": "12.50", "details": {"Cdtr/Nm": "Ann"}}`
	first := hub.postPayment(body).requireStatus(types.StatusSettled)
	if _, err := verify.New(n.Genesis).VerifyDocument(testnet.Must(json.Marshal(first.Receipt))); err != nil || first.Receipt.Height != first.Height {
		t.Fatalf("the receipt of height %d does not verify: %v", first.Height, err)
	}
	for _, response := range []testResponse{second.postPayment("\ufeff" + body), second.getPath("/v1/payments/a%2F1"), payee.getPath("/v1/payments/member0/a%2F1")} {
		if repeat := response.requireStatus(types.StatusSettled); repeat.Payment != first.Payment {
			t.Fatalf("the repeat has %+v, expected %+v", repeat.Payment, first.Payment)
		}
	}
	for _, other := range [][]string{{"12.50", "12.51"}, {"member1", "member2"}, {"Ann", "Bob"}} {
		second.postPayment(strings.Replace(body, other[0], other[1], 1)).requireAnswer(http.StatusConflict, `"id_conflict"`, "12.50 from member0/1 to member1/0")
	}
	hub.postPayment(`{"id": "b", "to": "member1", "amount": "999999999"}`).requireAnswer(http.StatusOK, `"rejected"`, `"insufficient_funds"`, `"receipt"`)
	hub.getPath("/v1/payments/c").requireStatus(types.StatusUnknown)
	if status := hub.getPath("/v1/payments/b?receipt=false").requireStatus(types.StatusRejected); status.Receipt != nil {
		t.Error("the status has a receipt, expected none")
	}
	hub.requireBalance("member0/1", "99999987.50", "0.00")
	if event := payee.requireEvents("", "payment a/1 settled")[0]; event.Details["Cdtr/Nm"] != "Ann" || event.Amount != "12.50" {
		t.Errorf("the event is %+v, expected 12.50 for Ann", event)
	}
	payee.getPath("/v1/statement?from=2020-01-01").requireAnswer(http.StatusOK, `"closing_balance":"101000012.50"`, `"decrypted_details":{"Cdtr/Nm":"Ann"}`)
}

// The requests share transactions, in which a repeat, a conflict or an unknown account must not affect the others.
func TestConcurrentRequestsGetTheirOwnOutcomes(t *testing.T) {
	n := startNetwork(t)
	hubs := []*testHub{n.startGateway(0), n.startGateway(0)}
	hubs[0].postPayment(`{"id": "old", "to": "member1", "amount": "1"}`).requireStatus(types.StatusSettled)
	const paymentCount, copyCount = 40, 4
	responses := make([]testResponse, paymentCount*copyCount)
	var group sync.WaitGroup
	for index := range responses {
		hub, number := hubs[index%2], index/copyCount
		group.Go(func() {
			message := formatCreditTransfer(fmt.Sprint("m", number), testPayment{references: formatReferences("", number), amount: "1", to: "member1/0"})
			responses[index] = hub.postPayment(message)
		})
		for body, expected := range map[string]int{
			`{"id": "old", "to": "member1", "amount": "1"}`: 200, `{"id": "old", "to": "member1", "amount": "2"}`: 409, `{"id": "new", "to": "member1/2", "amount": "1"}`: 404,
		} {
			if index%16 == 0 {
				group.Go(func() {
					if response := hub.postPayment(body); response.status != expected {
						t.Errorf("%s has the status %d, expected %d: %.300s", body, response.status, expected, response.body)
					}
				})
			}
		}
	}
	group.Wait()
	for _, response := range responses {
		response.requireCodes(http.StatusOK, "ACSC")
	}
	hubs[1].requireBalance("member0/1", "99999959.00", "0.00")
}

func TestMessagesAreFoundByEachReference(t *testing.T) {
	n := startNetwork(t)
	hub := n.startGateway(0)
	payment := testPayment{references: "<InstrId>instruction</InstrId>" + formatReferences("", 1), amount: "5", to: "member1/0"}
	hub.postPayment(formatCreditTransfer("m1", payment)).requireCodes(http.StatusOK, "ACSC")
	hub.postPayment(formatCreditTransfer("m1", payment)).requireCodes(http.StatusOK, "ACSC")
	for _, reference := range []string{formatUETR(1), "tx-1", "e2e-1", "instruction", "tx-1?to=2999-01-01&from=2020-01-01"} {
		if status := hub.getPath("/v1/payments/" + reference).requireStatus(types.StatusSettled); status.ID != formatUETR(1) {
			t.Errorf("%s has the ID %q, expected the UETR", reference, status.ID)
		}
	}
	hub.getPath("/v1/payments/tx-1?search=false").requireStatus(types.StatusUnknown)
	hub.getPath("/v1/payments/tx-1?to=2020-01-01").requireStatus(types.StatusUnknown)
	hub.postPayment(formatStatusRequest(formatReferences("Orgnl", 1))).requireCodes(http.StatusOK, "ACSC")
	hub.postPayment(formatStatusRequest(formatReferences("Orgnl", 2))).requireCodes(http.StatusOK, "PDNG AG09")

	// Only the references tell this payment from the first, and a hub assigns those.
	duplicate := testPayment{references: strings.Replace(formatReferences("", 3), "e2e-3", "e2e-1", 1), amount: "5", to: "member1/0"}
	tooLarge := testPayment{references: formatReferences("", 4), amount: "999999999", to: "member1/0"}
	for range 2 {
		hub.postPayment(formatCreditTransfer("m3", duplicate, tooLarge, duplicate)).requireCodes(http.StatusOK, "ACSC RJCT AM04 RJCT AM05")
	}
	hub.getPath("/v1/payments/e2e-1").requireAnswer(http.StatusUnprocessableEntity, "ambiguous_reference", formatUETR(1), formatUETR(3))

	initiation := formatMessage("pain.001.001.09", "CstmrCdtTrfInitn", formatHeader("m4", 1)+"<PmtInf><PmtInfId>batch</PmtInfId>"+formatParty("Dbtr", "member0/1")+
		`<CdtTrfTxInf><PmtId><EndToEndId>salary</EndToEndId><UETR>`+formatUETR(5)+`</UETR></PmtId><Amt><InstdAmt Ccy="EUR">7</InstdAmt></Amt>`+
		formatParty("Cdtr", "member2/1")+"</CdtTrfTxInf></PmtInf>")
	hub.postPayment(initiation).requireCodes(http.StatusOK, "ACSC").requireAnswer(http.StatusOK, "pain.002.001.10")
	hub.getPath("/v1/payments/"+formatUETR(5)).requireAnswer(http.StatusOK, `"id":"salary"`, `"status":"settled"`)
	hub.requireBalance("member0/1", "99999983.00", "0.00")
}

func TestBadInputIsRefusedAndNeverLogged(t *testing.T) {
	n := startNetwork(t)
	hub := n.startGateway(0)
	message := formatCreditTransfer("m", testPayment{references: formatReferences("", 1), amount: "5", to: "member1/0"})
	const valid = `"id": "a", "to": "member1", "amount": "1"`
	for _, c := range []struct {
		body, expected string
		status         int
	}{
		{"", "the body is empty", 400}, {"id,to,amount", "neither a JSON object", 400}, {"[]", "decode", 400}, {"{", "decode", 400},
		{`{"to": "member1", "amount": "1"}`, "field id", 400}, {`{"id": "a", "amount": "1"}`, "field to", 400},
		{`{"id": "a", "to": "member1", "amount": 1}`, "amount", 400}, {`{"id": "a", "to": "member1", "amount": "1.001"}`, "field amount", 400},
		{`{"id": "a", "to": "member1", "amount": "0"}`, "positive", 400}, {`{"id": "a", "to": "nobody", "amount": "1"}`, "no member", 404},
		{`{` + valid + `, "amount": "2"}`, "duplicate", 400}, {`{` + valid + `, "currency": "USD"}`, "currency", 400},
		{`{` + valid + `, "from": "member2"}`, "the key signs for", 400}, {`{` + valid + `, "hold": "7"}`, "field hold", 400},
		{`{` + valid + `, "hold": "24h"}`, "field hold", 400}, {`{` + valid + `, "hold": "1s", "queue": "1s"}`, "at most one", 400},
		{`{` + valid + `, "priority": 1}`, "needs queue", 400}, {`{` + valid + `, "details": {"Name": "Müller"}}`, "is unknown", 400},
		{`{` + valid + `, "memo": "` + strings.Repeat("x", maxJSONBytes) + `"}`, "too_large", 413},
		{message[:len(message)/2], "truncated", 400}, {strings.ReplaceAll(message, "pacs.008", "pacs.009"), "unsupported message", 400},
		{message + strings.Repeat(" ", apitypes.MaxRequestBytes), "too_large", 413},
		{strings.Replace(message, "<NbOfTxs>1", "<NbOfTxs>2", 1), "<GrpSts>RJCT", 422}, {strings.Replace(message, "EUR", "USD", 1), "<GrpSts>RJCT", 422},
	} {
		hub.postPayment(c.body).requireAnswer(c.status, c.expected)
	}
	for _, path := range []string{
		"/v1/inbox?cursor=x", "/v1/inbox?limit=0", "/v1/inbox?wait=2m", "/v1/inbox?format=csv", "/v1/inbox?after=1", "/v1/inbox?cursor=1&cursor=2",
		"/v1/balances?account=member1/0", "/v1/statement?day=today", "/v1/statement?day=2027-01-01&from=2027-01-01", "/v1/payments/a?wait=",
		"/v1/payments/" + strings.Repeat("x", types.MaxIDBytes+1), "/v1/payments/Member/a",
	} {
		hub.getPath(path).requireAnswer(http.StatusBadRequest, "invalid_request")
	}
	hub.getPath("/v1/payments").requireAnswer(http.StatusMethodNotAllowed)
	hub.requireBalance("member0/1", "100000000.00", "0.00")
	hub.postPayment(message).requireCodes(http.StatusOK, "ACSC")
	if output := hub.log.String() + hub.getPath("/metrics").body; strings.Contains(output, "Müller") {
		t.Errorf("the log or the metrics have a customer's name: %s", output)
	}
}

func TestOutcomeIsUnknownWithoutANode(t *testing.T) {
	n := startNetwork(t)
	shortTimeoutHub := n.startGateway(0, func(config *Config) { config.Timeout = 3 * testSlot })
	hub := n.startGateway(0)
	message := formatCreditTransfer("m", testPayment{references: formatReferences("", 1), amount: "5", to: "member1/0", acceptedAt: time.Now().Add(-time.Hour)})
	const body = `{"id": "a", "to": "member1", "amount": "1"}`
	n.stopNode()
	shortTimeoutHub.postPayment(body).requireAnswer(http.StatusAccepted, `"status":"unknown"`, `"outcome_unknown"`)
	shortTimeoutHub.postPayment(message).requireCodes(http.StatusAccepted, "PDNG NARR")
	shortTimeoutHub.postPayment(formatStatusRequest(formatReferences("Orgnl", 1))).requireCodes(http.StatusAccepted, "PDNG NARR")
	for _, path := range []string{"/v1/payments/a", "/v1/inbox", "/v1/balances", "/v1/statement", "/readyz"} {
		shortTimeoutHub.getPath(path).requireAnswer(http.StatusServiceUnavailable, "not_ready")
	}
	shortTimeoutHub.getPath("/healthz").requireAnswer(http.StatusOK)
	n.startNode()
	hub.postPayment(body).requireStatus(types.StatusSettled)
}

func TestTagOfDetailsDependsOnTheKeyButARepeatDoesNot(t *testing.T) {
	n := startNetwork(t)
	paymentKey := testnet.Must(types.GenerateKey())
	operation := &types.Operation{ID: "add", Kind: types.OperationChangeKeys, PaymentKeys: []types.PublicKey{paymentKey.PublicKey()}}
	testnet.Must(n.newClient(n.Nodes[0].API).Execute(t.Context(), n.keys[0], &types.Transaction{Member: "member0", Operation: operation}))
	hub, other := n.startGateway(0), n.startGateway(0, func(config *Config) { config.Key = paymentKey })
	const body = `{"id": "a", "to": "member1", "amount": "1", "memo": "Rent", "details": {"Cdtr/Nm": "Ann"}}`
	first := hub.postPayment(body).requireStatus(types.StatusSettled)
	if repeat := other.postPayment(body).requireStatus(types.StatusSettled); repeat.Payment != first.Payment {
		t.Errorf("the repeat has %+v, expected %+v", repeat.Payment, first.Payment)
	}
	other.postPayment(strings.Replace(body, "Ann", "Bob", 1)).requireAnswer(http.StatusConflict, "id_conflict")
	other.postPayment(strings.Replace(body, "Rent", "Gift", 1)).requireAnswer(http.StatusConflict, "id_conflict")
	if memo := n.startGateway(1).postPayment(body).requireStatus(types.StatusSettled).Memo; memo == first.Memo {
		t.Errorf("two members' payments have the memo %q, so anybody can compute its tag", memo)
	}
}
