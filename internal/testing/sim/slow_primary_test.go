package sim

import "testing"

// The primary is the only registered signer. Its writes queue for so long that it would yield to its standby, which no permit can register.
func TestMassRestartUsesAPrimaryWithASlowStore(t *testing.T) {
	s := NewScript(t, Config{})
	s.allowRequiredWaits()
	s.registerPairs(0)
	s.Hosts[0].getStore().Delay = Slot
	rebootHosts(s.Hosts[1:4])
	s.requireFinalityWithin(2 * finalityDeadline) // That suffices without the standby.
}
