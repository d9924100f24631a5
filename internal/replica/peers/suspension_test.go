package peers_test

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/peers/peerstest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// countPresences returns the number of presences that sender sends to recipient from now on.
func countPresences(network *looptest.Network, sender, recipient peerstest.Node) *int {
	count := new(int)
	network.Filter = func(message *looptest.Message) bool {
		if message.From == sender.Peer && message.To == recipient.Peer && message.Kind == wire.KindPresence {
			*count++
		}
		return true
	}
	return count
}

func enableSparseMesh(node peerstest.Node) {
	node.Context.Tuning().Topology.Degree = 1
	node.Table.EnableIncarnations()
	node.Table.Demand.SetValidators(node.Table.ValidatorSet(), &types.Rules{HasSparseMesh: true})
}

func TestSlowInstanceKeepsItsConnectionAndIsPreferredAgain(t *testing.T) {
	network, validator, lower, higher := connectPair()
	validator.Table.EnableIncarnations()
	network.Filter = func(message *looptest.Message) bool {
		if message.From == lower.Peer {
			message.Delay = 2 * slot
		}
		return true
	}
	expectAdmission(t, network, validator, higher, "accepted")
	network.RunFor(8 * slot)
	if preferred, _ := validator.Table.FindPreferred(1); preferred != lower.Peer || len(validator.Disconnected) > 0 {
		t.Errorf("the preferred instance is %v and closed connections are %v, expected %v and none", preferred, validator.Disconnected, lower.Peer)
	}
}

func TestSuspendedInstanceIsDisconnectedUnlessItAnswers(t *testing.T) {
	network, validator, lower, higher := connectPair()
	validator.Table.EnableIncarnations()
	lower.Stop()
	expectAdmission(t, network, validator, higher, "accepted")
	if !validator.Table.IsSuspended(lower.Peer) {
		t.Errorf("%v is not suspended, expected that after an unanswered probe", lower.Peer)
	}
	if network.RunFor(5 * slot); !slices.Equal(validator.Disconnected, []wire.Peer{lower.Peer}) || validator.Table.IsSuspended(lower.Peer) {
		t.Errorf("closed connections are %v, expected %v and the end of its suspension", validator.Disconnected, lower.Peer)
	}
}

// The suspended instance sees no new connection, so it repeats no suspicion and forgets none.
func TestSuspicionsOfAForkOutlastASuspension(t *testing.T) {
	for _, isAnnouncedBefore := range []bool{true, false} {
		network, validator, lower, higher := connectPair()
		validator.Table.EnableIncarnations()
		validator.Table.Halts.SetForkSuspected(true)
		if network.RunFor(slot / 8); isAnnouncedBefore {
			lower.Table.Halts.SetForkSuspected(true)
			network.RunFor(slot / 8)
		}
		network.Filter = func(message *looptest.Message) bool {
			if message.From == lower.Peer {
				message.Delay = 2 * slot
			}
			return true
		}
		lower.Table.Halts.SetForkSuspected(true)
		expectAdmission(t, network, validator, higher, "accepted")
		validator.Table.Halts.SetForkSuspected(false)
		network.RunFor(3 * slot)
		if !validator.Table.Halts.HasSuspectingPeer() || lower.Table.Halts.HasSuspectingPeer() {
			t.Errorf("isAnnouncedBefore is %t: HasSuspectingPeer is %t at the validator and %t at the instance, expected true and false",
				isAnnouncedBefore, validator.Table.Halts.HasSuspectingPeer(), lower.Table.Halts.HasSuspectingPeer())
		}
	}
}

func TestOnlyLeadersProbeAPairForEachCheck(t *testing.T) {
	const checkCount = 8
	for isLeader, expectedCount := range map[bool]int{false: 2, true: checkCount} {
		network, validator, lower, _ := connectPair()
		enableSparseMesh(validator)
		probeCount := countPresences(network, validator, lower)
		for range checkCount {
			if isLeader {
				validator.Table.Demand.RequestAll()
			}
			validator.Table.Pairs.CheckPair(1)
			validator.Table.Pairs.CheckPair(1)
			network.RunFor(slot)
		}
		if *probeCount != expectedCount {
			t.Errorf("isLeader is %t: sent %d probes, expected %d", isLeader, *probeCount, expectedCount)
		}
	}
}

func TestLeaderThatHasProbedAPairNeedsNoFurtherTimeout(t *testing.T) {
	network, leader, lower, higher := connectPair()
	enableSparseMesh(leader)
	lower.Stop()
	leader.Table.Demand.RequestAll()
	leader.Table.Pairs.ProbePairs()
	network.RunFor(slot)
	leader.Table.Pairs.CheckPair(1)
	network.RunFor(slot / 100)
	if preferred, _ := leader.Table.FindPreferred(1); preferred != higher.Peer {
		t.Errorf("the preferred instance is %v, expected %v", preferred, higher.Peer)
	}
}

func TestCongestionDoesNotDelayTheVerdictOnTheOwnInstance(t *testing.T) {
	network, _, standby, primary := connectPair()
	standby.Table.EnableIncarnations()
	standby.Context.MonitorLag(func() float64 { return 100 })
	network.RunFor(slot)
	primary.Stop()
	for range 12 {
		standby.Table.Pairs.ProbeOwnInstances()
		network.RunFor(slot / 8)
	}
	if standby.Table.IsConnected(primary.Peer) {
		t.Errorf("the primary counts as connected after 1.5 slots with a probe timeout of %v, expected a suspension", standby.Table.Probes.GetTimeout())
	}
}

func TestStandbyTellsOnlyItsPartnerThatItIsSlow(t *testing.T) {
	network, validator, standby, primary := connectPair()
	standby.Table.EnableIncarnations()
	standby.Table.SetRole(peers.RoleStandby)
	presenceCount := countPresences(network, standby, validator)
	standby.Table.SetSlow(true)
	network.RunFor(slot / 8)
	if partner := primary.Table.Pairs.ListInstances(1)[0]; !partner.IsSlow || *presenceCount != 0 {
		t.Errorf("IsSlow is %t at the partner, and another validator got %d presences, expected true and 0", partner.IsSlow, *presenceCount)
	}
}
