package peers

import (
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
)

func TestHaltedPeersAreNoPartOfAVotingQuorum(t *testing.T) {
	network, nodes := connectNodes(0, 1, 2, 3)
	for haltedCount, node := range nodes[1:] {
		hasHaltedPeer, isQuorumVoting := nodes[0].table.HasHaltedPeer(), nodes[0].table.IsQuorumVoting()
		if hasHaltedPeer != (haltedCount > 0) || isQuorumVoting != (haltedCount < 2) {
			t.Errorf("with %d of 4 validators halted, HasHaltedPeer is %v and IsQuorumVoting is %v", haltedCount, hasHaltedPeer, isQuorumVoting)
		}
		node.table.SetRole(RoleHalted)
		network.RunFor(slot / 8)
	}
}

// Validator 0 has not halted, and must not count itself.
func TestOnlyOtherValidatorsOutweighAClaimedHalt(t *testing.T) {
	network, nodes := connectNodes(0, 1, 2)
	for haltedCount, node := range append(nodes[1:], nodes[0]) {
		if hasMore := nodes[0].table.HasMoreVotingThanHaltedStake(); hasMore != (haltedCount == 0) {
			t.Errorf("with %d of 2 peers halted, HasMoreVotingThanHaltedStake is %v", haltedCount, hasMore)
		}
		node.table.SetRole(RoleHalted)
		network.RunFor(slot / 8)
	}
}

// Node 0 reaches only node 1, from which it can sync the blocks of the halted node 2.
func TestClaimedHaltReachesThePeersOfAPeer(t *testing.T) {
	knownissue.ExpectFailure(t, "A node that reaches no halted peer learns of a fork late.", "HasHaltedPeer is false", func(t *testing.T) {
		network, nodes := connectNodes(0, 1, 2)
		nodes[0].table.Remove(nodes[2].Peer)
		nodes[2].table.Remove(nodes[0].Peer)
		nodes[2].table.SetRole(RoleHalted)
		network.RunFor(slot)
		if !nodes[1].table.HasHaltedPeer() {
			t.Fatal("node 1 has not received the role of node 2")
		}
		if !nodes[0].table.HasHaltedPeer() {
			t.Error("HasHaltedPeer is false on node 0")
		}
	})
}
