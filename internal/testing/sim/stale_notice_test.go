package sim

import "testing"

// Validators 4 to 7 reach 0 to 2 only through 3, so they get the notices of the outage, and none of its end.
func TestStatusIsCurrentAfterAStoreOutageBehindARelay(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{14, 14, 14, 5, 10, 10, 10, 10, 13}, PersistentKeys: listKeys(3)})
	s.allowRequiredWaits()
	s.Hosts[8].Kill()
	s.resetLink(s.Hosts[:3], s.Hosts[4:8])
	s.RunFor(8 * Slot)
	applyToHosts(s.Hosts[:3], func(h *Host) { h.PersistentStore.Outage = OutageRefuses })
	s.RunFor(20 * Slot)
	applyToHosts(s.Hosts[:3], func(h *Host) { h.PersistentStore.Outage = OutageNone })
	s.WaitForBlocks(12, s.Hosts[:8]...)
	for range 8 {
		s.WaitForBlocks(1, s.Hosts[:8]...)
		for _, h := range s.Hosts[:8] {
			if report := h.Replica().Consensus.BuildReport(); report.Fencing.Wait != nil || report.Fencing.CandidateStake != 0 {
				t.Fatalf("%v has CandidateStake %d and WaitingReason %q, expected no candidate and no wait", h, report.Fencing.CandidateStake, report.WaitingReason)
			}
		}
	}
}
