package api_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func startNode(tb testing.TB, options apitest.Options) (*apitest.Network, *apitest.Node) {
	if t, isTest := tb.(*testing.T); isTest {
		t.Parallel()
	}
	return startSerialNode(tb, options)
}

// startSerialNode is startNode for a test that measures memory, or whose load would starve parallel ones.
func startSerialNode(tb testing.TB, options apitest.Options) (*apitest.Network, *apitest.Node) {
	network := apitest.NewNetwork(tb, testnet.Config{})
	return network, network.AddNode(options)
}

func finalizeTransfers(network *apitest.Network, transfers ...types.Transfer) {
	network.FinalizeBlock(network.SignWithLifetime(time.Minute, transfers...))
}

// serveRequest calls the server without a socket. headers are pairs of name and value.
func serveRequest(node *apitest.Node, method, path, body string, headers ...string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, "http://localhost"+path, strings.NewReader(body)), httptest.NewRecorder()
	for ; len(headers) > 0; headers = headers[2:] {
		if request.Header.Set(headers[0], headers[1]); headers[0] == "Host" {
			request.Host = headers[1]
		}
	}
	node.Server.ServeHTTP(recorder, request)
	return recorder
}

// assertCode checks for a problem document with the expected code, or for success if that is "".
func assertCode(t *testing.T, response *httptest.ResponseRecorder, expected client.Code) {
	t.Helper()
	if expected == "" && response.Code == http.StatusOK {
		return
	}
	var problem client.Problem
	err := json.Unmarshal(response.Body.Bytes(), &problem)
	if err != nil || problem.Code != expected || problem.Status != response.Code || problem.Detail == "" || response.Header().Get("Content-Type") != "application/problem+json" {
		t.Errorf("response is %d %v %.300s, expected code %q", response.Code, response.Header(), response.Body, expected)
	}
}

func decodeResponse[T any](t *testing.T, response *httptest.ResponseRecorder) (body T) {
	t.Helper()
	assertCode(t, response, "")
	apitest.AssertEqual(t, "decoding error", json.Unmarshal(response.Body.Bytes(), &body), nil)
	return body
}
