package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	testToken = "0123456789abcdef"
	testSlot  = 100 * time.Millisecond
)

// testNetwork is one validator, and the members member0 to member2 with two accounts each.
type testNetwork struct {
	*nodetest.Network
	t        *testing.T
	keys     []*types.PrivateKey
	stopNode func()
}

func startNetwork(t *testing.T) *testNetwork {
	t.Parallel()
	spec := testnet.Must(devnet.Spec{ValidatorCount: 1, MemberCount: 3, AccountCount: 6, Slot: testSlot}.Complete())
	spec.BasePort = testnet.Must(devnet.FindBasePort(spec.CountPorts()))
	n := &testNetwork{t: t, Network: nodetest.LoadNetwork(t, testnet.Must(devnet.Create(t.TempDir(), spec)))}
	n.keys = testnet.Must(n.ReadMemberKeys())
	n.startNode()
	return n
}

func (n *testNetwork) startNode() {
	ctx, cancel := context.WithCancel(n.t.Context())
	waitForExit := n.StartNode(ctx, n.t, 0, node.Options{Logger: slog.New(slog.DiscardHandler)})
	n.stopNode = func() {
		cancel()
		_ = waitForExit()
	}
	n.WaitForState(n.t, 0, client.StateActive)
}

// lockedBuffer collects a log.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// testHub is the client of one gateway.
type testHub struct {
	*testing.T
	gateway    *Gateway
	url        string
	httpClient *http.Client
	log        *lockedBuffer
	// stopGateway starts a shutdown, and waits for its end.
	stopGateway func()
}

func (n *testNetwork) newClient(urls ...string) *client.Client {
	return testnet.Must(client.New(client.Config{URLs: urls, Genesis: n.Genesis}))
}

func (n *testNetwork) startGateway(memberIndex int, edits ...func(*Config)) *testHub {
	h := n.launchGateway(memberIndex, edits...)
	nodetest.WaitUntil(n.t, func(context.Context) error { return h.gateway.checkReadiness() })
	return h
}

// launchGateway is startGateway without the wait for readiness.
func (n *testNetwork) launchGateway(memberIndex int, edits ...func(*Config)) *testHub {
	return serveHub(n.t, Config{
		Client: n.newClient(n.Nodes[0].API), Genesis: n.Genesis,
		// Account 0 gets a validator's rewards.
		Source: types.Account{Member: n.Members[memberIndex].Name, Number: 1},
		Key:    n.keys[memberIndex], DecryptionKeys: []*details.Key{details.ConvertSigningKey(n.keys[memberIndex])},
	}, edits...)
}

// serveHub completes config, and serves a gateway with it until the test ends.
func serveHub(t *testing.T, config Config, edits ...func(*Config)) *testHub {
	h := &testHub{T: t, httpClient: &http.Client{Transport: new(http.Transport)}, log: new(lockedBuffer)}
	config.Currency, config.Token, config.InstantTimeout = "EUR", testToken, time.Minute
	config.Logger = slog.New(slog.NewTextHandler(h.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	for _, edit := range edits {
		edit(&config)
	}
	h.gateway = testnet.Must(New(t.Context(), config))
	listener := testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	h.url = "http://" + listener.Addr().String()
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error, 1)
	go func() { served <- h.gateway.Serve(ctx, listener) }()
	h.stopGateway = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Errorf("Serve: %v", err)
		}
		config.Client.Close()
	})
	t.Cleanup(func() {
		h.httpClient.CloseIdleConnections()
		h.stopGateway()
	})
	return h
}

type testResponse struct {
	*testing.T
	status int
	header http.Header
	body   string
}

// sendRequest repeats a request as a hub does, but only for the causes that a lack of CPU time has.
func (h *testHub) sendRequest(method, path, body string) testResponse {
	h.Helper()
	const maxDuration = 4 * time.Minute
	for firstTime := time.Now(); ; {
		sentAt := time.Now()
		response := h.sendOnce(method, path, body)
		isUndecided := response.status == http.StatusAccepted || response.status == http.StatusServiceUnavailable
		isSlow := time.Since(sentAt) >= DefaultTimeout*2/3 || strings.Contains(response.body, "no proof of their count")
		if !isUndecided || !isSlow || h.gateway.config.Timeout != DefaultTimeout || time.Since(firstTime) > maxDuration {
			return response
		}
	}
}

func (h *testHub) sendOnce(method, path, body string) testResponse {
	h.Helper()
	request := testnet.Must(http.NewRequestWithContext(h.Context(), method, h.url+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+testToken)
	response, err := h.httpClient.Do(request)
	if err != nil {
		h.Errorf("%s %s: %v", method, path, err)
		return testResponse{T: h.T}
	}
	defer response.Body.Close()
	return testResponse{h.T, response.StatusCode, response.Header, string(testnet.Must(io.ReadAll(response.Body)))}
}

func (h *testHub) getPath(path string) testResponse { return h.sendRequest(http.MethodGet, path, "") }

func (h *testHub) postPayment(body string) testResponse {
	return h.sendRequest(http.MethodPost, "/v1/payments", body)
}

func (h *testHub) postAction(path, body string) testResponse {
	return h.sendRequest(http.MethodPost, "/v1/payments/"+path, body)
}

// requireAnswer fails the test unless r has status, and each of substrings in its body.
func (r testResponse) requireAnswer(status int, substrings ...string) testResponse {
	r.Helper()
	if r.status != status {
		r.Fatalf("HTTP status is %d, expected %d: %.1500s", r.status, status, r.body)
	}
	for _, substring := range substrings {
		if !strings.Contains(r.body, substring) {
			r.Fatalf("the body lacks %q: %.2500s", substring, r.body)
		}
	}
	return r
}

func decodeResponse[T any](r testResponse) (document T) {
	r.Helper()
	if err := json.Unmarshal([]byte(r.requireAnswer(http.StatusOK).body), &document); err != nil {
		r.Fatal(err)
	}
	return document
}

func (r testResponse) requireStatus(expected types.Status) PaymentStatus {
	r.Helper()
	status := decodeResponse[PaymentStatus](r)
	if status.Status != expected {
		r.Fatalf("status is %s, expected %s: %.600s", status.Status, expected, r.body)
	}
	return status
}

var reportCodePattern = regexp.MustCompile(`<(?:TxSts|Cd)>(\w{4})<`)

// requireCodes compares the statuses and reason codes of a status report with expected, such as "ACSC RJCT AM05".
func (r testResponse) requireCodes(status int, expected string) testResponse {
	r.Helper()
	var codes []string
	for _, match := range reportCodePattern.FindAllStringSubmatch(r.requireAnswer(status).body, -1) {
		codes = append(codes, match[1])
	}
	if actual := strings.Join(codes, " "); actual != expected {
		r.Fatalf("codes are %q, expected %q: %s", actual, expected, r.body)
	}
	return r
}

func (h *testHub) requireBalance(account, expected, expectedReserved string) {
	h.Helper()
	actual := decodeResponse[BalanceList](h.getPath("/v1/balances?account=" + account)).Balances[0]
	if actual.Balance != expected || actual.Reserved != expectedReserved {
		h.Fatalf("balance is %+v, expected %s with %s reserved", actual, expected, expectedReserved)
	}
}

// readEvents reads the inbox from cursor on, until it has count events. It fails if a further one is ready.
func (h *testHub) readEvents(cursor, parameters string, count int) (events []InboxEvent, nextCursor string) {
	h.Helper()
	for wait := "60s"; wait != "0s"; {
		if len(events) >= count {
			wait = "0s"
		}
		page := decodeResponse[InboxPage](h.getPath("/v1/inbox?wait=" + wait + "&cursor=" + cursor + parameters))
		if events, cursor = append(events, page.Events...), page.NextCursor; len(page.Events) == 0 {
			break
		}
	}
	if len(events) != count {
		h.Fatalf("the inbox has %d events, expected %d: %s", len(events), count, summarizeEvents(events))
	}
	return events, cursor
}

func summarizeEvents(events []InboxEvent) string {
	var parts []string
	for _, event := range events {
		id := event.ID
		if event.Original != nil {
			id = event.Original.ID
		}
		parts = append(parts, strings.TrimSpace(fmt.Sprint(event.Type, " ", id, " ", event.Status, " ", event.ReasonCode)))
	}
	return strings.Join(parts, ", ")
}

func (h *testHub) requireEvents(parameters, expected string) []InboxEvent {
	h.Helper()
	events, _ := h.readEvents("", parameters, strings.Count(expected, ",")+1)
	if actual := summarizeEvents(events); actual != expected {
		h.Fatalf("events are\n%s\nexpected\n%s", actual, expected)
	}
	return events
}

// testPayment is one CdtTrfTxInf from member0/1.
type testPayment struct {
	references, amount, to string
	// acceptedAt is set for an instant payment.
	acceptedAt time.Time
}

const customerName = "Müller &amp; Söhne"

func formatMessage(name, root, content string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s>%s</%[2]s></Document>`, name, root, content)
}

func formatHeader(messageID string, count int) string {
	return fmt.Sprintf("<GrpHdr><MsgId>%s</MsgId><CreDtTm>2026-01-05T09:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs></GrpHdr>", messageID, count)
}

func formatParty(role, account string) string {
	return fmt.Sprintf("<%s><Nm>%s</Nm></%[1]s><%[1]sAcct><Id><Othr><Id>%[3]s</Id></Othr></Id></%[1]sAcct>", role, customerName, account)
}

func formatCreditTransfer(messageID string, payments ...testPayment) string {
	content := formatHeader(messageID, len(payments))
	for _, p := range payments {
		var instant string
		if !p.acceptedAt.IsZero() {
			instant = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><AccptncDtTm>" + p.acceptedAt.Format(time.RFC3339Nano) + "</AccptncDtTm>"
		}
		content += fmt.Sprintf(`<CdtTrfTxInf><PmtId>%s</PmtId>%s<IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt>%s%s</CdtTrfTxInf>`,
			p.references, instant, p.amount, formatParty("Dbtr", "member0/1"), formatParty("Cdtr", p.to))
	}
	return formatMessage("pacs.008.001.08", "FIToFICstmrCdtTrf", content)
}

func formatUETR(number int) string { return fmt.Sprintf("7f3c0a52-9d1e-4b6a-8c21-%012d", number) }

// formatReferences returns the children of PmtId, with prefix before their names.
func formatReferences(prefix string, number int) string {
	return fmt.Sprintf("<%[1]sEndToEndId>e2e-%[2]d</%[1]sEndToEndId><%[1]sTxId>tx-%[2]d</%[1]sTxId><%[1]sUETR>%[3]s</%[1]sUETR>", prefix, number, formatUETR(number))
}

func formatStatusRequest(references string) string {
	return formatMessage("pacs.028.001.03", "FIToFIPmtStsReq", "<GrpHdr><MsgId>request</MsgId></GrpHdr><TxInf>"+references+"</TxInf>")
}

func quoteMessage(messageID string) string {
	return "<OrgnlGrpInf><OrgnlMsgId>" + messageID + "</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
}

func formatAnswer(original, status string) string {
	return formatMessage("pacs.002.001.10", "FIToFIPmtStsRpt", "<GrpHdr><MsgId>answer</MsgId></GrpHdr><TxInfAndSts>"+original+status+"</TxInfAndSts>")
}

func findText(message, element string) string {
	if match := regexp.MustCompile(`<` + element + `(?: [^>]*)?>([^<]*)<`).FindStringSubmatch(message); match != nil {
		return match[1]
	}
	return ""
}

// joinInformation returns the texts of the reasons in report, which splits a long one.
func joinInformation(report string) (text string) {
	for _, match := range regexp.MustCompile(`<AddtlInf>([^<]*)<`).FindAllStringSubmatch(report, -1) {
		text += match[1]
	}
	return text
}
