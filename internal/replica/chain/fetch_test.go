package chain_test

import (
	"testing"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
)

func TestCandidateIsCompletedByAnotherPeerThanTheSourceOfItsOutline(t *testing.T) {
	s := sim.NewScript(t, sim.Config{})
	block, fetcher := buildValidBlock(s), s.Hosts[0].Replica()
	streamBlock(s, s.Hosts[2], block)
	for _, h := range s.Hosts {
		h.Replica().Context.Tuning().Fetch.MaxInlineBytes = 0
	}
	var outlineSources []*sim.Host
	s.Drop(func(m *sim.Message) bool {
		if m.Kind == wire.KindCandidateResponse {
			outlineSources = append(outlineSources, m.From)
		}
		return m.Kind == wire.KindCandidatePieceResponse && m.From == outlineSources[0]
	})
	hash := block.Header.Hash()
	fetcher.Fetcher.Fetch(hash, func() []wire.Peer { return []wire.Peer{s.Hosts[1].Peer(), s.Hosts[2].Peer()} })
	s.WaitWithin(sim.Slot/8, "executed block", func() bool { return fetcher.Chain.HasExecutedBlock(hash) })
	if len(outlineSources) != 1 {
		t.Errorf("the outline was sent %d times, expected once", len(outlineSources))
	}
}
