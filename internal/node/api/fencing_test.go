package api_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/api"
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

func TestCandidateIsReadyOnlyWhileItFollowsFinality(t *testing.T) {
	var clockOffset atomic.Int64
	network := apitest.NewNetwork(t, testnet.Config{})
	node := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) {
		config.Now = func() time.Time { return network.Now().Add(time.Duration(clockOffset.Load())) }
	}})
	network.FinalizeBlock()
	node.SetState(apitypes.StateRecovering)
	for name, test := range map[string]struct {
		hasSynced bool
		fencing   *apitypes.Fencing
		blockAge  time.Duration
		expected  apitypes.Code
	}{
		"following":       {true, new(apitypes.Fencing), 0, ""},
		"syncing":         {false, new(apitypes.Fencing), 0, apitypes.CodeRecovering},
		"version 4":       {true, nil, 0, apitypes.CodeRecovering},
		"restored quorum": {true, &apitypes.Fencing{Wait: new(apitypes.FencingWait)}, 0, apitypes.CodeRecovering},
		"old block":       {true, new(apitypes.Fencing), time.Hour, apitypes.CodeRecovering},
	} {
		t.Run(name, func(t *testing.T) {
			node.HasSynced.Store(test.hasSynced)
			node.Fencing.Store(test.fencing)
			clockOffset.Store(int64(test.blockAge))
			for _, path := range []string{"/readyz", "/v1/members", "/v1/members/member-0/outcome?id=unused"} {
				assertCode(t, serveRequest(node, "GET", path, ""), test.expected)
			}
		})
	}
}
