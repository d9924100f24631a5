package api_test

import (
	"strings"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// nodeWaitingForIDs has a quorum that needs the IDs of validators 2 and 1.
type nodeWaitingForIDs struct{ api.Node }

func (n nodeWaitingForIDs) GetStatus() apitypes.ReplicaStatus {
	status := n.Node.GetStatus()
	status.IndexesWithoutIDs = []types.NodeID{2, 1}
	return status
}

type nodeWaitingForKeeper struct{ api.Node }

func (n nodeWaitingForKeeper) GetStatus() apitypes.ReplicaStatus {
	status := n.Node.GetStatus()
	status.MemberWithoutKeeper = "member-3"
	return status
}

func TestStatusNamesAMemberWithoutAKeeper(t *testing.T) {
	node := apitest.NewNetwork(t, testnet.Config{}).AddNode(apitest.Options{
		EditConfig: func(config *api.Config) { config.Node = nodeWaitingForKeeper{config.Node} },
	})
	warnings := testnet.Must(node.Client.GetStatus(t.Context())).Warnings
	const expected = "payments of member-3 wait"
	if len(warnings) != 1 || warnings[0].Code != apitypes.WarningWaitingForIDs || !strings.HasPrefix(warnings[0].Detail, expected) {
		t.Errorf("warnings are %+v, expected one that starts with %q", warnings, expected)
	}
}

func TestStatusNamesTheValidatorsWhoseIDsPaymentsWaitFor(t *testing.T) {
	node := apitest.NewNetwork(t, testnet.Config{}).AddNode(apitest.Options{
		EditConfig: func(config *api.Config) { config.Node = nodeWaitingForIDs{config.Node} },
	})
	warnings := testnet.Must(node.Client.GetStatus(t.Context())).Warnings
	const expected = "2 (member-2), 1 (member-1)"
	if len(warnings) != 1 || warnings[0].Code != apitypes.WarningWaitingForIDs || !strings.HasSuffix(warnings[0].Detail, expected) {
		t.Errorf("warnings are %+v, expected one that names %s", warnings, expected)
	}
}
