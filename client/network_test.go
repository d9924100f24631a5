package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// startInterceptor returns the URL of a server that passes each request and a proxy for nodeURL to handle.
func startInterceptor(t *testing.T, nodeURL string, handle func(http.ResponseWriter, *http.Request, *httputil.ReverseProxy)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handle(w, r, httputil.NewSingleHostReverseProxy(testnet.Must(url.Parse(nodeURL))))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestFailoverNeverReadsAnotherNetwork(t *testing.T) {
	t.Parallel()
	own := apitest.NewNetwork(t, testnet.Config{})
	other := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Time = genesis.Time.Add(-time.Second) }})
	ownNode, otherNode := own.AddNode(apitest.Options{}), other.AddNode(apitest.Options{})
	other.FinalizeBlock(other.SignTransfer(0, 1, "foreign", 1, 0))
	earlierReleaseURL := startInterceptor(t, otherNode.URL, func(w http.ResponseWriter, r *http.Request, node *httputil.ReverseProxy) {
		node.ModifyResponse = func(response *http.Response) error {
			response.Header.Del(apitypes.GenesisHashHeader)
			return nil
		}
		node.ServeHTTP(w, r)
	})
	var clients []*client.Client
	for _, genesis := range []*types.Genesis{own.Genesis, nil} {
		for _, otherURL := range []string{otherNode.URL, earlierReleaseURL} {
			c := testnet.Must(client.New(client.Config{URLs: []string{ownNode.URL, otherURL}, Genesis: genesis, MaxAttempts: 4}))
			testnet.Must(c.GetStatus(t.Context()))
			clients = append(clients, c)
		}
	}
	ownNode.Stop()
	for index, c := range clients {
		if balance, err := c.GetBalance(t.Context(), testnet.NewAccount(1, 0)); err == nil {
			t.Errorf("client %d has read %+v from another network", index, balance)
		}
		_ = c.WatchEntries(t.Context(), client.EntryQuery{}, func(entry *client.Entry) error { // Every attempt fails.
			t.Errorf("client %d has received %+v from another network", index, entry)
			return io.EOF
		})
	}
}

func TestStatusWithoutAGenesisHashNamesNoNetwork(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	var isEmpty atomic.Bool
	proxyURL := startInterceptor(t, network.AddNode(apitest.Options{}).URL, func(w http.ResponseWriter, r *http.Request, node *httputil.ReverseProxy) {
		if isEmpty.Load() {
			_, _ = io.WriteString(w, "{}")
		} else {
			node.ServeHTTP(w, r)
		}
	})
	for _, genesis := range []*types.Genesis{network.Genesis, nil} {
		c := testnet.Must(client.New(client.Config{URLs: []string{proxyURL}, Genesis: genesis, MaxAttempts: 1}))
		isEmpty.Store(true)
		if _, err := c.GetStatus(t.Context()); errors.Is(err, client.ErrOtherNetwork) || (genesis != nil && !errors.Is(err, client.ErrInvalidResponse)) {
			t.Errorf("an empty status gives the error %v, expected an invalid response of no other network", err)
		}
		isEmpty.Store(false)
		if _, err := c.GetStatus(t.Context()); err != nil {
			t.Errorf("the status after the repair gives the error %v", err)
		}
	}
}

func TestStreamWithoutGenesisLeavesANodeThatIsBehind(t *testing.T) {
	t.Parallel()
	config := testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Time = time.Unix(1_700_000_000, 0).UTC() }}
	partition, network := apitest.NewNetwork(t, config), apitest.NewNetwork(t, config)
	partitioned := partition.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Now = func() time.Time { return partition.Now().Add(time.Hour) }
	}})
	connected := network.AddNode(apitest.Options{})
	network.FinalizeBlock(network.SignTransfer(0, 1, "a", 1, 0))
	// The stream starts before the partition, when its node is still ready.
	partitionedURL := startInterceptor(t, partitioned.URL, func(w http.ResponseWriter, r *http.Request, node *httputil.ReverseProxy) {
		r.Header.Del(client.RequireReadyHeader)
		node.ServeHTTP(w, r)
	})
	c := testnet.Must(client.New(client.Config{URLs: []string{partitionedURL, connected.URL}}))
	err := c.WatchEntries(apitest.NewContext(t, apitest.Timeout), client.EntryQuery{}, func(*client.Entry) error { return io.EOF })
	apitest.AssertEqual(t, "error", err, io.EOF)
}

func TestStatementThatBreaksAfterAProvisionalOpeningStartsAgain(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	node := network.AddNode(apitest.Options{})
	var requestCount atomic.Int32
	nodeURL := startInterceptor(t, node.URL, func(w http.ResponseWriter, r *http.Request, node *httputil.ReverseProxy) {
		if !strings.HasSuffix(r.URL.Path, "/statement") || requestCount.Add(1) > 1 {
			node.ServeHTTP(w, r)
			return
		}
		response := httptest.NewRecorder()
		node.ServeHTTP(response, r)
		network.FinalizeBlock(network.SignTransfer(0, 1, "before", 1, 0))
		network.FinalizeBlockAfter(time.Hour, nil)
		opening, _, _ := strings.Cut(response.Body.String(), "\n\n")
		_, _ = io.WriteString(w, opening+"\n\n")
	})
	var openingHeights []uint64
	query := client.StatementQuery{Account: testnet.NewAccount(1, 0), From: network.Now().Add(time.Minute)}
	_, err := network.NewClient(client.Config{URLs: []string{nodeURL}}).ReadStatement(t.Context(), query, func(opening *client.StatementOpening) error {
		openingHeights = append(openingHeights, opening.OpeningHeight)
		return nil
	}, func(entry *client.Entry) error { return errors.New("unexpected entry " + entry.ID) })
	apitest.AssertEqual(t, "error", err, nil)
	apitest.AssertEqual(t, "opening heights", openingHeights, []uint64{1})
}

func TestDistantExpiryIsNotRetriedAfterAFailedRequest(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, testnet.Config{})
	var requestCount atomic.Int32
	nodeURL := startInterceptor(t, network.AddNode(apitest.Options{}).URL, func(w http.ResponseWriter, r *http.Request, node *httputil.ReverseProxy) {
		if requestCount.Add(1) == 1 {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		node.ServeHTTP(w, r)
	})
	c := network.NewClient(client.Config{URLs: []string{nodeURL}, MaxAttempts: 4})
	results, err := c.SubmitAndWait(t.Context(), network.SignWithLifetime(365*24*time.Hour, apitest.NewTransfer("a", 1)))
	apitest.AssertResults(t, results, "!expiry_too_far")
	apitest.AssertEqual(t, "outcome is unknown", errors.Is(err, client.ErrOutcomeUnknown), true)
	apitest.AssertEqual(t, "request count", requestCount.Load(), 2)
}
