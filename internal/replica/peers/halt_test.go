package peers_test

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/peers/peerstest"
)

func TestHaltedPeersAreNoPartOfAVotingQuorum(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2, 3)
	for haltedCount, node := range nodes[1:] {
		hasHaltedPeer, isQuorumVoting := nodes[0].Table.Halts.HasHaltedPeer(), nodes[0].Table.Detector.IsQuorumVoting()
		if hasHaltedPeer != (haltedCount > 0) || isQuorumVoting != (haltedCount < 2) {
			t.Errorf("with %d of 4 validators halted, HasHaltedPeer is %v and IsQuorumVoting is %v", haltedCount, hasHaltedPeer, isQuorumVoting)
		}
		node.Table.SetRole(peers.RoleHalted)
		network.RunFor(slot / 8)
	}
}

// Validator 0 has not halted, and must not count itself.
func TestOnlyOtherValidatorsOutweighAClaimedHalt(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2)
	for haltedCount, node := range append(nodes[1:], nodes[0]) {
		if hasMore := nodes[0].Table.Halts.HasMoreVotingThanHaltedStake(); hasMore != (haltedCount == 0) {
			t.Errorf("with %d of 2 peers halted, HasMoreVotingThanHaltedStake is %v", haltedCount, hasMore)
		}
		node.Table.SetRole(peers.RoleHalted)
		network.RunFor(slot / 8)
	}
}

// Node 0 reaches only node 1, from which it can sync the blocks of the halted node 2.
func TestClaimedHaltReachesThePeersOfAPeer(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2)
	nodes[0].Table.Remove(nodes[2].Peer)
	nodes[2].Table.Remove(nodes[0].Peer)
	nodes[2].Table.SetRole(peers.RoleHalted)
	network.RunFor(slot)
	nodes[1].Table.Halts.SetForkSuspected(nodes[1].Table.Halts.HasHaltedPeer())
	for _, step := range []string{"on an open connection", "on a new connection"} {
		network.RunFor(slot / 8)
		if !nodes[0].Table.Halts.HasSuspectingPeer() {
			t.Errorf("%s, HasSuspectingPeer is false on node 0", step)
		}
		nodes[0].Table.Add(nodes[1].Peer)
		nodes[1].Table.Add(nodes[0].Peer)
	}
}

func TestSuspicionIsPassedOnRightAfterARefutedOne(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1)
	for step, isSuspected := range []bool{false, true, false, true, false} {
		nodes[1].Table.Halts.SetForkSuspected(isSuspected)
		if network.RunFor(slot / 8); nodes[0].Table.Halts.HasSuspectingPeer() != isSuspected {
			t.Errorf("step %d: HasSuspectingPeer is %v on node 0, expected %v", step, !isSuspected, isSuspected)
		}
	}
}
