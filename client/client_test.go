package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

var payer = testnet.FormatMemberName(0)

func startNetwork(t *testing.T) (*apitest.Network, *apitest.Node) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	return network, network.AddNode(apitest.Options{})
}

// editingTransport replaces the bodies of responses.
type editingTransport func(body io.Reader) io.Reader

func (edit editingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Body = struct {
			io.Reader
			io.Closer
		}{edit(response.Body), response.Body}
	}
	return response, err
}

// routingTransport selects a transport by the request's path. Other requests are unchanged.
type routingTransport map[string]http.RoundTripper

func (routes routingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if transport, exists := routes[request.URL.Path]; exists {
		return transport.RoundTrip(request)
	}
	return http.DefaultTransport.RoundTrip(request)
}

// editJSON returns a transport that changes responses of type T.
func editJSON[T any](edit func(*T)) editingTransport {
	return func(body io.Reader) io.Reader {
		response := new(T)
		testnet.Must(response, json.NewDecoder(body).Decode(response))
		edit(response)
		return bytes.NewReader(testnet.Must(json.Marshal(response)))
	}
}

// dropResponses returns a transport that loses the bodies of the first lostCount responses.
func dropResponses(lostCount int64) editingTransport {
	var responseCount atomic.Int64
	return func(body io.Reader) io.Reader {
		if responseCount.Add(1) > lostCount {
			return body
		}
		return iotest.ErrReader(io.ErrUnexpectedEOF)
	}
}

func TestNewRefusesInvalidURLs(t *testing.T) {
	for _, config := range []client.Config{{}, {URLs: []string{"localhost:7600"}}, {URLs: []string{"http://"}}, {URLs: []string{"http://node.example"}, Token: "secret"}} {
		if _, err := client.New(config); err == nil {
			t.Errorf("New accepts URLs %q", config.URLs)
		}
	}
}

func TestReceiptVerifiesOfflineAfterEraChanges(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true})
	c := testnet.Must(client.New(client.Config{URLs: []string{network.AddNode(apitest.Options{}).URL + "/"}, Genesis: network.Genesis}))
	for offender := range types.NodeID(2) {
		network.FinalizeBlockAfter(0, []types.Evidence{network.SignDoubleVote(9, offender)})
	}
	network.StartFinalizing()
	transfers := apitest.NewTransfers("a", 5)
	for index, outcome := range testnet.Must(c.Execute(t.Context(), network.MemberKeys[0], &types.Transaction{Member: payer, Transfers: transfers})) {
		receipt := outcome.Receipt()
		apitest.AssertEqual(t, "error", c.AttachEras(t.Context(), receipt), nil)
		document := testnet.Must(verify.New(network.Genesis).VerifyDocument(testnet.Must(json.Marshal(receipt))))
		apitest.AssertEqual(t, "transfer", testnet.Must(document.Receipt.ParseTransfer(network.Genesis.Decimals)), transfers[index])
		apitest.AssertEqual(t, "receipt from a lookup", testnet.Must(c.GetOutcome(t.Context(), payer, outcome.ID)).Receipt, receipt)
	}
}

func TestForgedSubmitResponseIsNeverReportedAsSettled(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock(network.SignTransfers(0, 0, apitest.NewTransfer("a", 1), apitest.NewTransfer("overdraft", 2*testnet.DefaultBalance), apitest.NewTransfer("conflict", 1)))
	sent := network.SignTransfers(0, 0, apitest.NewTransfer("a", 1), apitest.NewTransfer("overdraft", 2*testnet.DefaultBalance), apitest.NewTransfer("conflict", 2))
	type response = client.SubmitResponse
	setOutcome := func(index int, outcome client.Outcome) func(*response) {
		return func(r *response) { r.Results[0].Outcomes[index] = outcome }
	}
	for name, edit := range map[string]func(*response){
		"rejected as settled": setOutcome(1, client.Outcome{ID: "overdraft", Status: types.StatusSettled, Height: 1, Index: 1}),
		"settled as rejected": setOutcome(0, client.Outcome{ID: "a", Status: types.StatusRejected, Reason: "insufficient_funds", Height: 1}),
		"settled as a reason": setOutcome(0, client.Outcome{ID: "a", Status: types.StatusRejected, Reason: "settled", Height: 1}),
		"other content":       setOutcome(2, client.Outcome{ID: "conflict", Status: types.StatusSettled, Height: 1, Index: 2}),
		"other height":        setOutcome(0, client.Outcome{ID: "a", Status: types.StatusSettled, Height: 2}),
		"expired too early":   setOutcome(2, client.Outcome{ID: "conflict", Status: types.StatusExpired}),
		"false conflict": func(r *response) {
			conflict := r.Results[0].Outcomes[2].Error
			r.Proofs, r.Results[0].Outcomes[0], r.Results[0].Outcomes[1] = nil, client.Outcome{ID: "a", Error: conflict}, client.Outcome{ID: "overdraft", Error: conflict}
		},
		"expired at a false time": func(r *response) {
			r.BlockTime, r.Results[0].Outcomes[2] = r.BlockTime.AddDate(1, 0, 0), client.Outcome{ID: "conflict", Status: types.StatusExpired}
		},
		"status with error": func(r *response) { r.Results[0].Outcomes[2].Status = types.StatusSettled },
		"no results":        func(r *response) { r.Results = nil },
		"no proofs":         func(r *response) { r.Proofs = nil },
		"other node":        func(r *response) { r.Proofs[0].Nodes[0] ^= 1 },
		"other header": func(r *response) {
			r.Proofs[0].Finality = bytes.Replace(r.Proofs[0].Finality, []byte(`"slot":1`), []byte(`"slot":2`), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			transport := routingTransport{"/v1/transactions": editJSON(edit)}
			results, err := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: transport}).SubmitAndWait(t.Context(), sent)
			apitest.AssertEqual(t, "error is ErrInvalidResponse", errors.Is(err, client.ErrInvalidResponse), true)
			apitest.AssertResults(t, results, "unknown unknown unknown")
		})
	}
}

func TestForgedLookupResponseIsRefused(t *testing.T) {
	network, node := startNetwork(t)
	network.FinalizeBlock(network.SignTransfers(0, 0, apitest.NewTransfers("a", 2)...))
	for name, edit := range map[string]func(*client.LookupResponse){
		"other amount":  func(r *client.LookupResponse) { r.Lookups[0].Receipt.Amount = "9.00" },
		"other receipt": func(r *client.LookupResponse) { r.Lookups[0].Receipt = r.Lookups[1].Receipt },
		"no receipt":    func(r *client.LookupResponse) { r.Lookups[0].Receipt = nil },
		"no finality":   func(r *client.LookupResponse) { r.Finality = nil },
	} {
		c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: editJSON(edit)})
		if _, err := c.LookupOutcomes(t.Context(), client.LookupRequest{Member: payer, IDs: []string{"a-0", "a-1"}}); !errors.Is(err, client.ErrInvalidResponse) {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}

func FuzzSubmitResponse(f *testing.F) {
	network := apitest.NewNetwork(f, testnet.Config{})
	urls := []string{network.AddNode(apitest.Options{}).URL}
	settled := network.SignTransfer(0, 1, "a", 1, 0)
	network.FinalizeBlock(settled, network.SignTransfer(0, 1, "b", 1, 0))
	var body []byte
	c := network.NewClient(client.Config{URLs: urls, MaxAttempts: 1, Transport: editingTransport(func(original io.Reader) io.Reader {
		if data := testnet.Must(io.ReadAll(original)); body == nil {
			body = data
		}
		return bytes.NewReader(body)
	})})
	testnet.Must(c.Submit(f.Context(), settled))
	f.Add(body)
	conflicting := network.SignTransfer(0, 1, "a", 2, 0)
	f.Fuzz(func(t *testing.T, response []byte) {
		body = response
		if results, _ := c.Submit(t.Context(), conflicting); results[0].Error == nil && results[0].Outcomes[0].HasReceipt() {
			t.Fatalf("a transfer that is in no block has outcome %+v", results[0].Outcomes[0])
		}
	})
}

func TestFailoverSkipsUnusableNodes(t *testing.T) {
	network, healthy := startNetwork(t)
	// The kernel completes connections to a listener that never accepts them.
	silent := testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	recovering := network.AddNode(apitest.Options{})
	recovering.SetState(client.StateRecovering)
	stale := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) { config.Now = func() time.Time { return time.Now().Add(time.Hour) } }})
	full := network.AddNode(apitest.Options{BeforeAdd: func() error { return mempool.ErrFull }})
	network.StartFinalizing()

	var failedURLs []string
	urls := []string{"http://" + silent.Addr().String(), recovering.URL, stale.URL, full.URL, healthy.URL}
	c := network.NewClient(client.Config{URLs: urls, AttemptTimeout: time.Hour, OnRetry: func(url string, _ error) { failedURLs = append(failedURLs, url) }})
	for _, id := range []string{"a", "b"} {
		apitest.AssertResults(t, testnet.Must(c.SubmitAndWait(apitest.NewContext(t, apitest.Timeout), network.SignTransfer(0, 1, id, 1, 0))), "settled")
		apitest.AssertEqual(t, "failed URLs", failedURLs, urls[:4])
	}
	c = network.NewClient(client.Config{URLs: urls[1:3], AllowsStaleReads: true})
	balance := testnet.Must(c.GetBalance(apitest.NewContext(t, apitest.Timeout), testnet.NewAccount(1, 0)))
	apitest.AssertEqual(t, "balance when no node is ready", balance.Balance, "1000000.02")
}

func TestLostResponsesPayOnce(t *testing.T) {
	network, node := startNetwork(t)
	network.StartFinalizing()
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: dropResponses(2)})
	apitest.AssertResults(t, testnet.Must(c.SubmitAndWait(t.Context(), network.SignTransfer(0, 1, "a", 7, 0), []byte("malformed"))), "settled | !malformed_transaction")
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 7)
}

func TestRefusalAfterAcceptanceLeavesTheOutcomeOpen(t *testing.T) {
	network, node := startNetwork(t)
	transaction := network.SignTransfer(0, 1, "a", 1, 0)
	network.FinalizeBlock(transaction)
	next := client.Result{Outcomes: []client.Outcome{{ID: "a", Status: types.StatusPending}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results, err := network.NewClient(client.Config{
		URLs: []string{node.URL},
		Transport: editJSON(func(r *client.SubmitResponse) {
			r.Results[0], r.Proofs, next = next, nil, client.Result{Error: client.NewProblem(client.CodeUnknownAccount, "node is behind")}
		}),
		OnRetry: func(_ string, err error) {
			if strings.Contains(err.Error(), "node is behind") {
				cancel()
			}
		},
	}).SubmitAndWait(ctx, transaction)
	apitest.AssertEqual(t, "error is context.Canceled", errors.Is(err, context.Canceled), true)
	apitest.AssertResults(t, results, "pending")
}

func TestRefusalAfterLostResponseIsNotFinal(t *testing.T) {
	network, accepting := startNetwork(t)
	for _, code := range []client.Code{client.CodeUnknownAccount, client.CodeUnauthorizedKey, client.CodeExpiryTooFar, client.CodeInvalidSignature} {
		refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(client.SubmitResponse{Results: []client.Result{{Error: client.NewProblem(code, "refused")}}})
		}))
		t.Cleanup(refusing.Close)
		c := network.NewClient(client.Config{URLs: []string{accepting.URL, refusing.URL}, MaxAttempts: 2, Transport: dropResponses(1)})
		results, err := c.Submit(t.Context(), network.SignTransfer(0, 1, string(code), 1, 0))
		apitest.AssertResults(t, results, "unknown")
		apitest.AssertEqual(t, "error is ErrOutcomeUnknown", errors.Is(err, client.ErrOutcomeUnknown), true)
		apitest.AssertEqual(t, "problem code", client.GetCode(err), "")
	}
	network.StartFinalizing()
	testnet.Must(accepting.Client.SubmitAndWait(t.Context(), network.SignTransfer(0, 1, "last", 1, 0)))
	apitest.AssertEqual(t, "paid amount, with the 4 refused transfers", network.GetPaidAmount(), 5)
}

func TestRefusalEndsTheCallUnlessACopyMayBeAccepted(t *testing.T) {
	network, node := startNetwork(t)
	ctx, forged := apitest.NewContext(t, apitest.Timeout), network.SignTransfer(0, 1, "a", 1, 0)
	forged[len(forged)-1] ^= 1
	c := network.NewClient(client.Config{URLs: []string{node.URL}, Transport: dropResponses(1)})
	apitest.AssertResults(t, testnet.Must(c.Submit(ctx, forged)), "!invalid_signature")

	recovering, transfer := network.AddNode(apitest.Options{}), apitest.NewTransfer("b", 1)
	recovering.SetState(client.StateRecovering)
	transfer.To.Member = "missing"
	c = network.NewClient(client.Config{URLs: []string{recovering.URL, node.URL}})
	results, err := c.Submit(ctx, network.SignTransfers(0, 0, transfer))
	apitest.AssertResults(t, results, "!unknown_account")
	apitest.AssertEqual(t, "problem code", client.GetCode(err), client.CodeUnknownAccount)
}

func TestPartialRepeatAfterLostResponseIsNotFinal(t *testing.T) {
	network, node := startNetwork(t)
	transfers := apitest.NewTransfers("a", 2)
	network.FinalizeBlock(network.SignTransfers(0, 0, transfers[0]))
	config := client.Config{URLs: []string{node.URL}, Transport: dropResponses(1)}
	results, err := network.NewClient(config).Submit(t.Context(), network.SignTransfers(0, 0, transfers...))
	apitest.AssertResults(t, results, "settled unknown")
	apitest.AssertEqual(t, "error is ErrOutcomeUnknown", errors.Is(err, client.ErrOutcomeUnknown), true)

	network.StartFinalizing()
	config.Transport = dropResponses(1)
	outcomes := testnet.Must(network.NewClient(config).Pay(t.Context(), network.MemberKeys[0], transfers, nil))
	apitest.AssertResults(t, []client.Result{{Outcomes: outcomes}}, "settled settled")
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 2)
}

func TestLargeSubmissionsAreSplit(t *testing.T) {
	network, node := startNetwork(t)
	network.StartFinalizing()
	transfers := apitest.NewTransfers("large", types.MaxTransfersPerTransaction)
	for index := range transfers {
		transfers[index].Memo = strings.Repeat("𐍈", types.MaxMemoCharacters)
	}
	large, small := network.SignTransfers(0, 0, transfers...), network.SignTransfer(0, 1, "small", 1, 0)
	transactions := slices.Concat(slices.Repeat([][]byte{large}, client.MaxRequestBytes/len(large)), slices.Repeat([][]byte{small}, client.MaxTransactionsPerRequest))
	for _, result := range testnet.Must(network.NewClient(client.Config{URLs: []string{node.URL}}).SubmitAndWait(t.Context(), transactions...)) {
		apitest.AssertEqual(t, "status", result.Outcomes[0].Status, types.StatusSettled)
	}
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), types.MaxTransfersPerTransaction+1)
}

func TestPayAgainPaysEachTransferOnce(t *testing.T) {
	network, first := startNetwork(t)
	second := network.NewClient(client.Config{URLs: []string{network.AddNode(apitest.Options{}).URL}})
	network.StartFinalizing()
	transfers := apitest.NewTransfers("row", 2500)
	testnet.Must(first.Client.Pay(t.Context(), network.MemberKeys[0], transfers[500:1500], nil))
	transfers[600].Amount = 2
	var finishedCount int
	outcomes := testnet.Must(second.Pay(t.Context(), network.MemberKeys[0], transfers, func(count int) { finishedCount = count }))
	apitest.AssertResults(t, []client.Result{{Outcomes: outcomes}}, strings.Repeat("settled ", 600)+"id_conflict"+strings.Repeat(" settled", 1899))
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 2500)
	apitest.AssertEqual(t, "finished count", finishedCount, 2500)
}

func TestPaySendsNothingBesideADeadlineThatIsTooLate(t *testing.T) {
	network, node := startNetwork(t)
	network.StartFinalizing()
	transfers := apitest.NewTransfers("row", 2500)
	transfers[2499].Kind, transfers[2499].Deadline = types.ItemHold, types.NewDeadline(time.Now().Add(10*types.MaxOpenDuration))
	outcomes, err := node.Client.Pay(t.Context(), network.MemberKeys[0], transfers, nil)
	if outcomes != nil || err == nil || !strings.Contains(err.Error(), "transfer 2499: deadline") {
		t.Errorf("Pay returns %d outcomes and the error %v, expected none and the index 2499", len(outcomes), err)
	}
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 0)
}

// Streams resume without a gap.
func TestStreamsResumeAfterConnectionsBreakInsideEvents(t *testing.T) {
	checkStreamResumption(t, client.Config{Transport: truncateBodies(), SkipsEntryProofs: true})
}

func TestVerifiedStreamsResumeAfterConnectionsBreakInsideEvents(t *testing.T) {
	checkStreamResumption(t, client.Config{Transport: routingTransport{
		"/v1/stream/entries": truncateBodies(), "/v1/accounts/member-1/0/statement": truncateBodies(), "/v1/outcomes": dropResponses(3),
	}})
}

func truncateBodies() editingTransport {
	return func(body io.Reader) io.Reader { return io.LimitReader(body, 2000) }
}

func checkStreamResumption(t *testing.T, config client.Config) {
	network, node := startNetwork(t)
	config.URLs = []string{node.URL, network.AddNode(apitest.Options{}).URL}
	c := network.NewClient(config)
	transfers := apitest.NewTransfers("a", 100)
	for chunk := range slices.Chunk(transfers, 13) {
		network.FinalizeBlock(network.SignTransfer(2, 3, chunk[0].ID, 1, 0), network.SignTransfers(0, 0, chunk...))
		network.FinalizeBlock()
	}
	ctx, account, entryCount := apitest.NewContext(t, apitest.Timeout), testnet.NewAccount(1, 0), 0
	err := c.WatchEntries(ctx, client.EntryQuery{Account: account}, func(entry *client.Entry) error {
		apitest.AssertEqual(t, "ID", entry.ID, transfers[entryCount].ID)
		if entryCount++; entryCount == len(transfers) {
			return io.EOF
		}
		return nil
	})
	apitest.AssertEqual(t, "error", err, io.EOF)

	expectedBalance := uint64(testnet.DefaultBalance)
	checkBalance := func(balance string) error {
		apitest.AssertEqual(t, "balance", balance, types.FormatAmount(expectedBalance, network.Genesis.Decimals))
		expectedBalance++
		return nil
	}
	closing := testnet.Must(c.ReadStatement(ctx, client.StatementQuery{Account: account},
		func(opening *client.StatementOpening) error { return checkBalance(opening.OpeningBalance) },
		func(entry *client.Entry) error { return checkBalance(entry.Balance) }))
	apitest.AssertEqual(t, "closing balance", closing.ClosingBalance, "1000001.00")
}
