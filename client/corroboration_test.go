package client_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// nodeTransport answers the requests for path to the node at url with override.
type nodeTransport struct {
	url, path string
	override  http.RoundTripper
}

type transportFunction func(*http.Request) (*http.Response, error)

func (f transportFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request)
}

func (n nodeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.String() == n.url+n.path {
		return n.override.RoundTrip(request)
	}
	return http.DefaultTransport.RoundTrip(request)
}

// replaceResponse passes the node an empty request, and keeps only the headers of its response.
func replaceResponse(status int, body string) http.RoundTripper {
	return transportFunction(func(request *http.Request) (*http.Response, error) {
		request = request.Clone(request.Context())
		request.Body, request.GetBody, request.ContentLength = http.NoBody, nil, 0
		response, err := http.DefaultTransport.RoundTrip(request)
		if err == nil {
			response.Body.Close()
			response.StatusCode, response.Body = status, io.NopCloser(strings.NewReader(body))
		}
		return response, err
	})
}

const unreachableURL = "http://127.0.0.1:0"

func TestReceiptOfAnotherNodeReplacesADenial(t *testing.T) {
	network, first := startNetwork(t)
	second := network.AddNode(apitest.Options{})
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, 0))
	denyIDs := editJSON(func(response *client.LookupResponse) {
		response.Lookups[0].Status, response.Lookups[0].Receipt = types.StatusUnknown, nil
	})
	for name, override := range map[string]http.RoundTripper{
		"unknown": denyIDs, "problem": replaceResponse(http.StatusBadRequest, `{"code":"invalid_request"}`),
	} {
		transport := nodeTransport{first.URL, "/v1/outcomes", override}
		c := network.NewClient(client.Config{URLs: []string{first.URL, unreachableURL, second.URL}, Transport: transport})
		lookups, err := c.LookupCorroboratedOutcomes(t.Context(), client.LookupRequest{Member: "member-0", IDs: []string{"a"}})
		if err != nil || lookups[0].Status != types.StatusSettled {
			t.Errorf("%s: lookups are %+v with error %v, expected the status settled", name, lookups, err)
		}
	}
}

func TestAnswerOfAnotherNodeWithoutAReceiptChangesNothing(t *testing.T) {
	network, first := startNetwork(t)
	second := network.AddNode(apitest.Options{})
	network.FinalizeBlock()
	claimDispute := func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(request)
		if err == nil {
			response.Header.Set(client.DisputedHeader, "1")
		}
		return response, err
	}
	for name, override := range map[string]http.RoundTripper{
		"pending": editJSON(func(response *client.LookupResponse) { response.Lookups[0].Status = types.StatusPending }),
		"settled": editJSON(func(response *client.LookupResponse) { response.Lookups[0].Status = types.StatusSettled }),
		"problem": replaceResponse(http.StatusBadRequest, `{"code":"invalid_request"}`),
		"dispute": transportFunction(claimDispute),
	} {
		c := network.NewClient(client.Config{
			URLs: []string{first.URL, second.URL}, Transport: nodeTransport{second.URL, "/v1/outcomes", override},
			OnDisputed: func(problem *client.Problem) error {
				t.Errorf("%s: the client reports a dispute", name)
				return problem
			},
		})
		lookups := testnet.Must(c.LookupCorroboratedOutcomes(t.Context(), client.LookupRequest{Member: "member-0", IDs: []string{"a"}}))
		apitest.AssertEqual(t, name, lookups[0].Status, types.StatusUnknown)
	}
}

func TestFalseRefusalOfOneNodeStopsNoPayment(t *testing.T) {
	network, first := startNetwork(t)
	second := network.AddNode(apitest.Options{})
	network.StartFinalizing()
	refuse := replaceResponse(http.StatusOK, `{"results":[{"error":{"code":"unknown_account","status":422}}]}`)
	c := network.NewClient(client.Config{URLs: []string{first.URL, second.URL}, Transport: nodeTransport{first.URL, "/v1/transactions", refuse}})
	// The second node's receipt counts only if it arrives within that request's wait.
	apitest.WaitUntil(t, "the transfer has a receipt", func() bool {
		outcomes, err := c.Pay(t.Context(), network.MemberKeys[0], apitest.NewTransfers("a", 1), nil)
		return err == nil && outcomes[0].Status == types.StatusSettled
	})
	apitest.AssertEqual(t, "paid amount", network.GetPaidAmount(), 1)
}

func TestTrueRefusalOutlastsAnotherNodesClaim(t *testing.T) {
	network, first := startNetwork(t)
	second := network.AddNode(apitest.Options{})
	network.StartFinalizing()
	claimPending := replaceResponse(http.StatusOK, `{"results":[{"outcomes":[{"id":"a","status":"pending"}]}]}`)
	c := network.NewClient(client.Config{URLs: []string{first.URL, second.URL}, Transport: nodeTransport{second.URL, "/v1/transactions", claimPending}})
	transfer := types.Transfer{ID: "a", From: types.Account{Member: "member-0"}, To: types.Account{Member: "missing"}, Amount: 1}
	_, err := c.Pay(t.Context(), network.MemberKeys[0], []types.Transfer{transfer}, nil)
	if !errors.Is(err, client.ErrUnprovenRefusal) {
		t.Errorf("error is %v, expected the first node's refusal", err)
	}
}
