package peers_test

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/peers/peerstest"
	"marlowe.example/marrow/types"
)

const slot = peerstest.Slot

// connectPair returns a validator, and the instances of another by ascending ID.
func connectPair() (network *looptest.Network, validator, lower, higher peerstest.Node) {
	network, nodes := peerstest.ConnectNodes(0, 1, 1)
	if nodes[1].Peer.Instance > nodes[2].Peer.Instance {
		slices.Reverse(nodes[1:])
	}
	return network, nodes[0], nodes[1], nodes[2]
}

func expectAdmission(t *testing.T, network *looptest.Network, validator, sender peerstest.Node, expected string) {
	t.Helper()
	var verdict string
	validator.Table.Pairs.CheckInstance(sender.Peer, func() { verdict += "accepted" }, func() { verdict += "refused" })
	if network.RunFor(slot / 2); verdict != expected {
		t.Errorf("the message of %v was %q, expected %q", sender.Peer, verdict, expected)
	}
}

func TestActiveInstanceIsPreferredAndOtherwiseTheLowest(t *testing.T) {
	network, validator, lower, higher := connectPair()
	expectAdmission(t, network, validator, lower, "accepted")
	expectAdmission(t, network, validator, higher, "refused")
	higher.Table.SetRole(peers.RoleActive)
	network.RunFor(slot / 8)
	expectAdmission(t, network, validator, lower, "refused")
	expectAdmission(t, network, validator, higher, "accepted")
	if duplicated := validator.Table.Pairs.ListDuplicated(); !slices.Equal(duplicated, types.NewBitmap(1)) || len(validator.Disconnected) > 0 {
		t.Errorf("duplicated validators are %v and closed connections %v, expected validator 1 and none", duplicated, validator.Disconnected)
	}
}

func TestActiveInstanceCountsItsOwnKeyAsDuplicated(t *testing.T) {
	_, _, active, _ := connectPair()
	active.Table.SetRole(peers.RoleActive)
	if duplicated := active.Table.Pairs.ListDuplicated(); !slices.Equal(duplicated, types.NewBitmap(1)) {
		t.Errorf("duplicated validators are %v, expected validator 1", duplicated)
	}
}

func TestSilentPreferredInstanceIsDisconnected(t *testing.T) {
	network, validator, lower, higher := connectPair()
	lower.Stop()
	expectAdmission(t, network, validator, higher, "accepted")
	if !slices.Contains(validator.Disconnected, lower.Peer) {
		t.Errorf("closed connections are %v, expected %v", validator.Disconnected, lower.Peer)
	}
}

func TestLiveValidatorsAnswerProbesAndVote(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2, 3)
	nodes[2].Stop()
	nodes[3].Table.SetRole(peers.RoleStandby)
	nodes[0].Table.Probes.ProbeValidators()
	network.RunFor(slot / 2)
	if live := slices.Collect(nodes[0].Table.Detector.ListValidators(peers.Healthy).All()); !slices.Equal(live, []types.NodeID{0, 1}) {
		t.Errorf("live validators are %v, expected 0 and 1", live)
	}
	if sample := nodes[0].Table.Detector.SampleLive(3); len(sample) != 2 || sample[0] != nodes[1].Peer || sample[1] != nodes[3].Peer {
		t.Errorf("sample is %v, expected the voting validator and then the standby", sample)
	}
}

func TestClockOffsetIgnoresOneWrongPeer(t *testing.T) {
	network, nodes := peerstest.ConnectNodes(0, 1, 2, 3)
	nodes[0].ClockOffset, nodes[1].ClockOffset = time.Second, 4*time.Hour
	nodes[0].Table.Probes.ProbeValidators()
	network.RunFor(slot / 8)
	if offset := nodes[0].Table.Clock.EstimateClockOffset(); offset != time.Second {
		t.Errorf("estimated clock offset is %v, expected 1s", offset)
	}
}

func TestOwnInstanceIsDisconnectedOnlyAfterItsDataHasStopped(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		bytesPerStep, claimedHeight uint64
		isDisconnected              bool
	}{
		"silent":            {isDisconnected: true},
		"still receiving":   {bytesPerStep: 1000},
		"with later blocks": {claimedHeight: 1},
	} {
		network, _, standby, primary := connectPair()
		primary.Stop()
		standby.Table.Claims.SetHeight(primary.Peer, test.claimedHeight)
		runProbes := func(slotCount int, bytesPerStep uint64) (isDisconnected bool) {
			for range 4 * slotCount {
				standby.ReceivedBytes += bytesPerStep
				standby.Table.Pairs.ProbeOwnInstances()
				network.RunFor(slot / 4)
			}
			return slices.Contains(standby.Disconnected, primary.Peer)
		}
		if isDisconnected := runProbes(5, test.bytesPerStep); isDisconnected != test.isDisconnected {
			t.Errorf("%s: isDisconnected is %v after 5 slots, expected %v", name, isDisconnected, test.isDisconnected)
		}
		if !runProbes(11, 0) {
			t.Errorf("%s: the connection is open after 11 slots without data", name)
		}
	}
}

func TestRecoveringInstanceIsPreferredToOneThatDoesNotVote(t *testing.T) {
	network, validator, lower, higher := connectPair()
	lower.Table.SetRole(peers.RoleSyncing)
	network.RunFor(slot / 8)
	expectAdmission(t, network, validator, higher, "accepted")
	higher.Table.SetSlow(true)
	network.RunFor(slot / 8)
	expectAdmission(t, network, validator, higher, "refused")
}
