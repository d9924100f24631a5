package sim

import "testing"

// Each fsync takes 1.5 s from one moment on, so a block needs 4.5 slots. A failed view would add two.
func TestSlowDisksOnAllValidatorsLoseNoView(t *testing.T) {
	s := startScript(t, Config{Hardware: &Hardware{Directory: t.TempDir()}})
	s.RunFor(Slot / 3)
	for _, h := range s.Hosts {
		h.Limits.DiskOperationsPerSecond = operationsPerSync / 1.5
	}
	for range 6 {
		s.requireFinalityWithin(5 * Slot)
	}
	for _, h := range s.Hosts {
		if err := h.Replica().Close(); err != nil {
			t.Error(err)
		}
	}
}
