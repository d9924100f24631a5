package cli

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestFetchedBlockMustMatchTheHomesHeader(t *testing.T) {
	network := apitest.NewNetwork(t, testnet.Config{})
	node := network.AddNode(apitest.Options{})
	chain := testchain.New(testnet.New(testnet.Config{}))
	expected, other := chain.AppendBlock(chain.SignTransfer(0, 1, "a", 1, 1)).Block, chain.AppendBlock().Block
	for _, served := range []*types.Block{expected, other, {Header: expected.Header}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/blocks/1/raw" {
				_, _ = w.Write(codec.Encode(served))
			} else {
				node.Server.ServeHTTP(w, request)
			}
		}))
		a := new(app.App)
		a.NodeURLs = []string{server.URL}
		auditor := &audit.Auditor{Genesis: network.Genesis}
		a.ConnectAuditor(t.Context(), auditor)
		_, err := auditor.FetchBlock(t.Context(), &expected.Header)
		if server.Close(); errors.Is(err, app.ErrBlockNotFetched) != (served != expected) {
			t.Errorf(
				"block %d with %d batches gives the error %v, expected one for any but the true block",
				served.Header.Height,
				len(served.Batches),
				err,
			)
		}
	}
}
