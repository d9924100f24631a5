package sim

import (
	"cmp"
	"slices"
	"testing"
)

const sparseValidatorCount = 40

// newSparseScript returns validators with about six neighbors each.
func newSparseScript(t *testing.T) *Script {
	t.Parallel()
	stakes := append(slices.Repeat([]uint64{3000}, 10), slices.Repeat([]uint64{1000}, sparseValidatorCount-10)...)
	return NewScript(t, Config{Seed: 1, Stakes: stakes, Degree: 6})
}

func countPeers(h *Host) int { return len(h.Replica().Peers.ListConnected()) }

func (s *Script) findLeastConnected() *Host {
	s.WaitForBlocks(2, s.Hosts...)
	return slices.MinFunc(s.Hosts, func(left, right *Host) int { return cmp.Compare(countPeers(left), countPeers(right)) })
}

func TestSparseNetworkLosesNoViewAndClosesUnneededConnections(t *testing.T) {
	s := newSparseScript(t)
	s.WaitForBlocks(2, s.Hosts...)
	view, peakCount := s.Hosts[0].View(), 0
	for range 40 {
		s.WaitForBlocks(1, s.Hosts...)
		peakCount = max(peakCount, countPeers(s.findLeastConnected()))
	}
	if viewCount := s.Hosts[0].View() - view; viewCount != 120 || peakCount > sparseValidatorCount*3/4 {
		t.Errorf("120 blocks took %d views, and every node had %d peers at once", viewCount, peakCount)
	}
}

func TestRebootedSparseNetworkRecoversWithoutAFullMesh(t *testing.T) {
	s := newSparseScript(t)
	s.WaitForBlocks(4, s.Hosts...)
	s.rebootAllAndConfirm()
	s.requireActiveWithin(4*Slot, s.Hosts)
	if count := countPeers(s.findLeastConnected()); count > sparseValidatorCount*3/4 {
		t.Errorf("every node has at least %d peers", count)
	}
}

func TestBareQuorumRestartsWithoutTheLargestValidators(t *testing.T) {
	for name, disable := range map[string]func(*Host){"killed": (*Host).Kill, "paused": (*Host).Pause} {
		t.Run(name, func(t *testing.T) {
			s := newSparseScript(t)
			s.RunFor(8 * Slot)
			// The rest have two thirds of the stake, so the quorum needs them all.
			applyToHosts(slices.Concat(s.Hosts[:6], s.Hosts[38:]), disable)
			applyToHosts(s.Hosts[6:38], (*Host).Kill)
			applyToHosts(s.Hosts[6:38], (*Host).Start)
			s.requireActiveWithin(4*Slot, s.Hosts[6:38])
			s.WaitForBlocks(4, s.Hosts[6:38]...)
		})
	}
}

func TestWaitingSparseNetworkNamesExactlyTheAbsentValidators(t *testing.T) {
	s := newSparseScript(t)
	s.RunFor(8 * Slot)
	running, absent := s.Hosts[:34], s.Hosts[34:]
	applyToHosts(absent, (*Host).Kill)
	rebootHosts(running)
	s.requireWaitFor(8*Slot, running...)
	for _, h := range running {
		wait := h.Replica().Consensus.BuildReport().Fencing.Wait
		if wait == nil || len(wait.Absent) != len(absent) || slices.Min(wait.Absent) != absent[0].Node {
			t.Fatalf("%v reports the wait %+v, expected the absent validators %v", h, wait, absent)
		}
	}
}

func TestValidatorWhoseNeighborsAreAllCutOffKeepsVoting(t *testing.T) {
	s := newSparseScript(t)
	isolated := s.findLeastConnected()
	graph := isolated.Replica().Peers.Demand.Graph()
	s.Cut([]*Host{isolated}, s.listHosts(func(h *Host) bool { return graph.AreNeighbors(isolated.Node, h.Node) }))
	s.RunFor(4 * Slot)
	voteCount := s.Registry().Participation[isolated.Node].VoteCount
	s.WaitForBlocks(20, s.Hosts...)
	if added := s.Registry().Participation[isolated.Node].VoteCount - voteCount; added < 15 {
		t.Errorf("%d of 20 blocks have a vote of %v", added, isolated)
	}
}

func TestFirstTransferOfAMemberDialsItsNodeWhileTheArchiveNodesAreDown(t *testing.T) {
	s := newSparseScript(t)
	ingress := s.findLeastConnected()
	archiveNodes := s.Registry().ListActingArchiveNodes()
	applyToHosts(s.listHosts(func(h *Host) bool { return slices.Contains(archiveNodes, h.Node) }), (*Host).Kill)
	s.RunFor(2 * Slot)
	for range 8 {
		s.submitTimedTransfer(ingress, s.signRandomTransfers(1, false), 5*Slot/2)
	}
	s.RunFor(4 * Slot)
}
