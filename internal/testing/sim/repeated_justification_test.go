package sim

import "testing"

// Each view justifies the same block again, and adds a certificate to its proof. Without pacing, this stall has over 200 views.
func TestRepeatedJustificationsArePaced(t *testing.T) {
	const stallSlots, maxViewCount = 800, 128
	s := startScript(t, Config{UnpacedCertificates: 1, Exempt: BeyondExemptions})
	height, view, undo := s.Height(), s.Hosts[0].View(), s.DropFinalizingVotes()
	s.RunFor(stallSlots * Slot)
	if viewCount := s.Hosts[0].View() - view; viewCount > maxViewCount {
		t.Errorf("the stall had %d views, expected at most %d", viewCount, maxViewCount)
	}
	undo()
	s.WaitWithin(stallSlots/16*Slot, "finality", func() bool { return s.Height() > height+1 })
	s.WaitForBlocks(4, s.Hosts...)
}
