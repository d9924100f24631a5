package sim

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyACutOffSiteCallsItselfIsolated(t *testing.T) {
	r := newPeakRun(PeakConfig{
		ValidatorCount: 18,
		Hardware:       Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, Directory: t.TempDir()},
	})
	site := r.listSite(faultySite)
	runWithLoad := func(duration time.Duration, mayBeIsolated ...*Host) {
		t.Helper()
		for range duration / (Slot / 20) {
			for _, h := range r.Hosts {
				h.addTransaction(parseRequest(r.signMemberTransfers(int(h.Node), 1, false)))
				if h.Replica().Pool.IsIsolated() && !slices.Contains(mayBeIsolated, h) {
					t.Fatalf("%v is isolated at %v", h, r.Elapsed())
				}
			}
			r.RunFor(Slot / 20)
		}
	}
	runWithLoad(6 * Slot)
	heal := r.Isolate(site...)
	runWithLoad(2*Slot/5, site...)
	for _, h := range site {
		if !h.Replica().Pool.IsIsolated() {
			t.Errorf("%v is not isolated 0.4 slots after the cut", h)
		}
	}
	runWithLoad(3*Slot, site...)
	heal()
	runWithLoad(Slot, site...)
	runWithLoad(Slot)
}
