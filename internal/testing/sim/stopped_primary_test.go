package sim

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
)

func TestStandbyNamesTheFinalBlockThatItLacks(t *testing.T) {
	t.Parallel()
	s, primaries, standbys := pairedQuorums["only validator"].startPairs(t, 0)
	s.Drop(func(m *Message) bool { return m.Kind.Priority() != wire.PriorityConsensus })
	s.SubmitTransfer()
	s.RunFor(2 * Slot)
	primaries[0].Kill()
	s.RunFor(8 * Slot)
	s.requireWaitingReason(standbys[0], "is final, but")
}

// The cut-off site has the messages of a run in which all other validators have failed, where it must serve its last block.
func TestPrimaryThatAnUnregisteredHostHasReplacedConfirmsNoBlock(t *testing.T) {
	knownissue.ExpectFailure(t, "A cut-off third of the stake can serve old balances.", "still confirms height", func(t *testing.T) {
		s := startScript(t, Config{Stakes: []uint64{20, 20, 30, 30}})
		site, others, second := s.Hosts[:2:2], s.Hosts[2:4:4], s.AddHost(0)
		s.Isolate(site...)
		second.Start()
		s.WaitForBlocks(8, others...)
		if claim := site[1].Replica().Peers.GetHeightClaim(0, 1); claim.IsComplete {
			t.Fatalf("the replaced primary still confirms height %d, but the network has height %d", site[1].Height(), s.Height())
		}
	})
}
