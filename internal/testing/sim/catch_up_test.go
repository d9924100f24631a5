package sim

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/compression"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/knownissue"
)

// missEras lets the running hosts finalize eraCount eras of blockCount blocks each.
func (s *Script) missEras(eraCount int, blockCount uint64) {
	s.t.Helper()
	for range eraCount {
		era := s.Registry().Set.Era()
		s.waitForEraEndingProposal(1)
		s.WaitWithin(stepTimeout, "next era", func() bool { return s.Registry().Set.Era() > era })
		s.WaitForBlocks(blockCount, s.listHosts((*Host).IsRunning)...)
	}
}

// requireCatchUp ends the test if one of hosts stops syncing below height, or has not stopped within stepTimeout.
func (s *Script) requireCatchUp(height uint64, hosts ...*Host) {
	s.t.Helper()
	s.WaitWithin(stepTimeout, "catch-up", func() bool {
		for _, h := range hosts {
			if !h.HasRole(peers.RoleSyncing) && h.Height() < height {
				s.t.Fatalf("%v is %v at height %d, expected at least %d", h, h.Replica().Peers.Role(), h.Height(), height)
			}
		}
		return !slices.ContainsFunc(hosts, func(h *Host) bool { return h.HasRole(peers.RoleSyncing) })
	})
}

// The returning validators are most of the neighbors of one of them, which estimates them at over half of the stake.
// It can verify no proof of the network's era, and gets no block for two slots.
func TestValidatorsThatReturnTogetherAreNotActiveBeforeTheyHaveCaughtUp(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(sparseValidatorCount), Degree: 8})
	last := s.Hosts[sparseValidatorCount-1]
	graph := last.Replica().Peers.Demand.Graph()
	neighbors := s.listHosts(func(h *Host) bool { return h != last && graph.AreNeighbors(last.Node, h.Node) })
	returning := slices.Concat(neighbors[1:], s.Hosts[1:4], []*Host{last})
	applyToHosts(returning, (*Host).Kill)
	s.missEras(2, 4)
	s.Schedule(2*Slot, s.dropBlockTransfers())
	applyToHosts(returning, (*Host).Start)
	s.requireCatchUp(s.Height(), returning...)
}

// The restored validators are a quorum, so only the proofs of the other one keep them from voting.
func TestRestoredQuorumFollowsOnePeerThroughLaterEras(t *testing.T) {
	for name, snapshotIntervalBlocks := range map[string]uint64{"replay": 1000, "snapshot": 2} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, Config{SnapshotIntervalBlocks: snapshotIntervalBlocks, Exempt: []Property{PropertyNoRequiredWait}})
			restored := s.Hosts[1:]
			var restores []func()
			for _, h := range restored {
				restores = append(restores, planHomeRestore(h))
			}
			s.missEras(6, 6)
			applyToHosts(restored, func(h *Host) { h.ExtraDelay = 150 * time.Millisecond })
			for _, restore := range restores {
				restore()
			}
			s.requireCatchUp(s.Hosts[0].Height(), restored...)
		})
	}
}

// eraseHalfOnNarrowLinks erases half of the stake, whose links then need downloadTime for the blocks.
func eraseHalfOnNarrowLinks(t *testing.T, downloadTime time.Duration) *Script {
	const blockCount, transactionsPerBlock = 12, 4
	s := startScript(t, Config{SnapshotIntervalBlocks: 1000, Exempt: BeyondExemptions})
	var content []byte
	for range blockCount {
		for range transactionsPerBlock {
			payment := parseRequest(s.signMemberTransfers(0, 100, true))
			s.Hosts[0].addTransaction(payment)
			content = append(content, payment.transaction.Bytes...)
		}
		s.WaitForBlocks(1, s.Hosts...)
	}
	s.WaitForBlocks(2, s.Hosts...)
	dictionary, sizeBytes := compression.NewDictionary(nil), 0
	for transaction := range slices.Chunk(content, len(content)/(blockCount*transactionsPerBlock)) {
		sizeBytes += len(dictionary.AppendFrame(nil, transaction))
	}
	for _, h := range s.Hosts {
		h.Limits.LinkBitsPerSecond = 8 * float64(sizeBytes) / downloadTime.Seconds()
	}
	for _, h := range s.Hosts[2:] {
		h.Restore(Backup{})
		h.Start()
	}
	return s
}

func TestErasedStakeRecoversWithinTwiceItsDownloadTime(t *testing.T) {
	const downloadTime = 4 * Slot
	eraseHalfOnNarrowLinks(t, downloadTime).requireFinalityWithin(2 * downloadTime)
}

func TestErasedStakeMeetsTheDeadlineOnNarrowLinks(t *testing.T) {
	knownissue.ExpectFailure(t, "Erased validators that a quorum needs stop payments until they have caught up.", "no finality within", func(t *testing.T) {
		eraseHalfOnNarrowLinks(t, finalityDeadline).requireFinalityWithin(finalityDeadline)
	})
}
