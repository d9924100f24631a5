package sim

import (
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
)

// The primary is the only registered signer. Its queued writes make it impaired, so peers prefer its standby.
func TestMassRestartUsesAPrimaryWithASlowStore(t *testing.T) {
	knownissue.ExpectFailure(t, "A pair's slow primary can hold up a mass restart.", "no finality within", func(t *testing.T) {
		s := NewScript(t, Config{})
		s.allowRequiredWaits()
		s.registerPairs(0)
		s.Hosts[0].getStore().Delay = Slot
		rebootHosts(s.Hosts[1:4])
		s.requireFinalityWithin(2 * finalityDeadline) // That suffices without the standby.
	})
}
