package api_test

import (
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestResponsesAboveAForkAreMarkedDisputed(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfer("common", 1))
	finalizeTransfers(network, apitest.NewTransfer("forked", 1))
	node.HaltOnFork(2)
	for expectedHeader, requests := range map[string][]string{
		"2": {
			"accounts/member-0/0", "members", "members/member-0", "members/member-0/balances", "validators", "observers", "penalties",
			"members/member-0/outcome?id=forked", "members/member-0/outcome?id=absent", "entries", "validators/0/rewards",
			"blocks", "blocks/2", "blocks/2/finality", "blocks/2/raw", "blocks/2/entries", "blocks/2/rejections",
			`balances {"accounts":["member-0"]}`, `outcomes {"member":"member-0","ids":["common","forked"]}`,
		},
		"": {
			"status", "genesis", "accounts/member-0/0?height=1", "members/member-0/outcome?id=common",
			"blocks?cursor=2", "blocks/1", "blocks/1/finality", "blocks/1/raw", "blocks/1/entries",
			`balances {"accounts":["member-0"],"height":1}`, `outcomes {"member":"member-0","ids":["common"]}`,
		},
	} {
		for _, request := range requests {
			path, body, _ := strings.Cut(request, " ")
			response := serveRequest(node, selectMethod(body), "/v1/"+path, body)
			assertCode(t, response, "")
			apitest.AssertEqual(t, "header of "+request, response.Header().Get(client.DisputedHeader), expectedHeader)
		}
	}
	_, err := node.Client.GetOutcome(t.Context(), "member-0", "forked")
	apitest.AssertEqual(t, "code of the lookup", client.GetCode(err), client.CodeDisputed)
	apitest.AssertEqual(t, "common receipt is disputed", testnet.Must(node.Client.GetOutcome(t.Context(), "member-0", "common")).IsDisputed, false)
}

func TestSubscriberLearnsOfALaterFork(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfer("forked", 1))
	err := node.Client.WatchEntries(apitest.NewContext(t, apitest.Timeout), client.EntryQuery{}, func(*client.Entry) error {
		node.HaltOnFork(1)
		return nil
	})
	apitest.AssertEqual(t, "code", client.GetCode(err), client.CodeDisputed)
}

func TestHaltedNodeBelowTheForkIsBehind(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfer("common", 1))
	node.HaltOnFork(2)
	for _, path := range []string{"accounts/member-0/0", "members/member-0/balances", "validators", "entries"} {
		assertCode(t, serveRequest(node, selectMethod(""), "/v1/"+path, ""), client.CodeBehind)
	}
	apitest.AssertEqual(t, "behind", testnet.Must(node.Client.GetStatus(t.Context())).IsBehind, true)
	apitest.AssertEqual(t, "common receipt is disputed", testnet.Must(node.Client.GetOutcome(t.Context(), "member-0", "common")).IsDisputed, false)
}
