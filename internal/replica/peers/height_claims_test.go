package peers

import "testing"

func TestSilentValidatorKeepsItsClaimedHeight(t *testing.T) {
	t.Parallel()
	network, nodes := connectNodes(0, 1)
	table := nodes[0].table
	table.SetHeight(nodes[1].Peer, 50)
	expectClaim := func(expectsAnswer bool) {
		t.Helper()
		if height, isAnswering := table.GetClaimedHeight(1), table.IsAnswering(1); height != 50 || isAnswering != expectsAnswer {
			t.Errorf("height is %d and isAnswering %t, expected 50 and %t", height, isAnswering, expectsAnswer)
		}
	}
	expectClaim(true)
	nodes[1].Stop()
	table.Probe(1)
	network.RunFor(slot)
	expectClaim(false)
}
