package api_test

import (
	"net/http"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestBalanceProofOfOneMemberIsBounded(t *testing.T) {
	knownissue.ExpectFailure(t, "A member's balance proof has no size limit.", "expected too_large", func(t *testing.T) {
		network := apitest.NewNetwork(t, testnet.Config{AccountsPerMember: apitypes.MaxProofAccounts + 1})
		node := network.AddNode(apitest.Options{})
		network.FinalizeBlock()
		response := serveRequest(node, http.MethodGet, "/v1/balance-proof?account=member-0/*", "")
		if response.Code == http.StatusOK {
			t.Fatalf("one response proves %d accounts, expected %s", apitypes.MaxProofAccounts+1, client.CodeTooLarge)
		}
		assertCode(t, response, client.CodeTooLarge)
	})
}
