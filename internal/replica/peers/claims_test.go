package peers_test

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers/peerstest"
)

func TestSilentValidatorKeepsItsClaimedHeight(t *testing.T) {
	t.Parallel()
	network, nodes := peerstest.ConnectNodes(0, 1)
	table := nodes[0].Table
	table.Claims.SetHeight(nodes[1].Peer, 50)
	expectClaim := func(expectsAnswer bool) {
		t.Helper()
		if height, isAnswering := table.Claims.GetClaimedHeight(1), table.Probes.IsAnswering(1); height != 50 || isAnswering != expectsAnswer {
			t.Errorf("height is %d and isAnswering %t, expected 50 and %t", height, isAnswering, expectsAnswer)
		}
	}
	expectClaim(true)
	nodes[1].Stop()
	table.Probes.Probe(1)
	network.RunFor(slot)
	expectClaim(false)
}
