package api_test

import (
	"errors"
	"strings"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// requestsByDisputedHeader applies to two blocks with a fork at the second.
var requestsByDisputedHeader = map[string][]string{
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
}

func TestResponsesAboveAForkAreMarkedDisputed(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfer("common", 1))
	finalizeTransfers(network, apitest.NewTransfer("forked", 1))
	node.HaltOnFork(2)
	for expectedHeader, requests := range requestsByDisputedHeader {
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

func TestResponsesAboveASuspectedForkAreRefused(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	finalizeTransfers(network, apitest.NewTransfer("common", 1))
	node.SuspectedHeight.Store(2)
	assertCode(t, serveRequest(node, selectMethod(""), "/v1/validators", ""), "")
	finalizeTransfers(network, apitest.NewTransfer("forked", 1))
	for header, expectedCode := range map[string]client.Code{"2": client.CodeNotReady, "": ""} {
		for _, request := range requestsByDisputedHeader[header] {
			path, body, _ := strings.Cut(request, " ")
			assertCode(t, serveRequest(node, selectMethod(body), "/v1/"+path, body), expectedCode)
		}
	}
	err := node.Client.WatchEntries(apitest.NewContext(t, apitest.Timeout), client.EntryQuery{}, func(entry *client.Entry) error {
		if entry.Height == 2 {
			return errors.New("the stream has an entry of the suspected block")
		}
		return nil
	})
	apitest.AssertEqual(t, "code of the stream", client.GetCode(err), client.CodeNotReady)
	assertCode(t, serveRequest(node, selectMethod(""), "/v1/members/member-0/statement", ""), client.CodeNotReady)
	node.HaltOnFork(2)
	_, err = node.Client.GetOutcome(t.Context(), "member-0", "forked")
	apitest.AssertEqual(t, "code after the halt", client.GetCode(err), client.CodeDisputed)
}

func TestSuspectedBlocksBelowAForkAreRefusedWhileALowerForkIsPossible(t *testing.T) {
	network, node := startNode(t, apitest.Options{})
	for _, id := range []string{"common", "between", "forked"} {
		finalizeTransfers(network, apitest.NewTransfer(id, 1))
	}
	assertLookup := func(id string, expected client.Code) {
		t.Helper()
		_, err := node.Client.GetOutcome(t.Context(), "member-0", id)
		apitest.AssertEqual(t, "code of ID "+id, client.GetCode(err), expected)
	}
	node.SuspectedHeight.Store(2)
	node.MayHaveLowerFork.Store(true)
	node.HaltOnFork(3)
	assertLookup("common", "")
	assertLookup("between", client.CodeNotReady)
	assertLookup("forked", client.CodeDisputed)
	node.MayHaveLowerFork.Store(false)
	assertLookup("between", "")
}

func TestDisputedPenaltyDoesNotAnswerEvidence(t *testing.T) {
	network, node := startNode(t, apitest.Options{GetVerdict: func(votes types.Aggregate) enforcer.Verdict {
		return enforcer.Verdict{Status: enforcer.StatusNoDeposit, Validators: votes.Signers}
	}})
	request := client.EvidenceRequest{Evidence: []types.Evidence{network.SignDoubleVote(9, 3), network.SignDoubleVote(9, 2)}}
	network.FinalizeBlockAfter(0, request.Evidence[:1])
	network.FinalizeBlockAfter(0, request.Evidence[1:])
	node.SuspectedHeight.Store(2)
	_, err := node.Client.SubmitEvidence(t.Context(), request)
	apitest.AssertEqual(t, "code for a suspected penalty", client.GetCode(err), client.CodeNotReady)
	node.HaltOnFork(2)
	results := testnet.Must(node.Client.SubmitEvidence(t.Context(), request)).Evidence
	apitest.AssertEqual(t, "status for a penalty below the fork", results[0].Status, "no_deposit")
	if problem := results[1].Error; problem == nil || problem.Code != client.CodeDisputed {
		t.Errorf("result for a disputed penalty is %+v, expected the error %s", results[1], client.CodeDisputed)
	}
}
