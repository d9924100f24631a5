package api_test

import (
	"strings"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestStatusAndMetricsNameWhomAWaitingNetworkNeeds(t *testing.T) {
	_, node := startNode(t, apitest.Options{})
	node.Fencing.Store(&apitypes.Fencing{
		Standing: "candidate", DigestStore: apitypes.DigestStoreDirectory, DigestStoreError: "input/output error",
		CandidateStakeRatio: 0.75, PersistentStakeRatio: 0.25,
		Wait: &apitypes.FencingWait{
			Majority:               apitypes.Remedy{MissingStakeRatio: 0.5, Indexes: []types.NodeID{0, 1}, AlternativeCount: 1},
			MassRestart:            &apitypes.Remedy{MissingStakeRatio: 0.2, Indexes: []types.NodeID{2}},
			NeedsFirstConfirmation: true,
		},
	})
	status := testnet.Must(node.Client.GetStatus(t.Context()))
	apitest.AssertEqual(t, "member", status.Fencing.Wait.Majority.Validators[1].Member, "member-1")
	apitest.AssertEqual(t, "warnings", status.Warnings, []apitypes.Warning{
		{Code: apitypes.WarningWaitingForRegisteredStake, Detail: "too little stake is registered, so finality waits for " +
			"the return of validators 2 (member-2) and one confirmation on any validator with an intact disk, " +
			"or for confirmations by 50.00% of the stake, such as validators 0 (member-0), 1 (member-1)"},
		{Code: apitypes.WarningDigestStoreFailing,
			Detail: "the digest store fails, so the validator uses tmpfs, and a reboot ends its registration: input/output error"},
	})
	metrics := serveRequest(node, "GET", "/metrics", "").Body.String()
	for _, series := range []string{
		`standing{standing="candidate"} 1`, "registered_stake_ratio 0", "candidate_stake_ratio 0.75", "persistent_stake_ratio 0.25",
		`needed_stake_ratio{action="return",member="member-2",validator="2"}`, `warning{code="digest_store_failing"} 1`,
		`needed_stake_ratio{action="confirmation",member="member-1",validator="1"}`,
	} {
		apitest.AssertEqual(t, "the metrics have "+series, strings.Contains(metrics, "\nmarrow_"+series), true)
	}
}
