package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

// failViewBesideSlowSigner makes validator 0 slow, and the only registered one. It returns after the first
// proposal of a candidate that follows failed views. isDropped gets that proposal for one other candidate.
func failViewBesideSlowSigner(t *testing.T, isDropped func(recipient *Host) bool) *Script {
	s := startScript(t, Config{PersistentKeys: listKeys(1)})
	s.allowRequiredWaits() // The monitor counts no slow host.
	s.Hosts[0].PersistentStore.Delay = Slot / 3
	undo := s.DropLeaderMessages()
	rebootHosts(s.Hosts[1:])
	s.WaitForView(s.Hosts[0].View()+4, s.Hosts...)
	undo()
	var recipient *Host
	var view types.View
	s.Drop(func(m *Message) bool {
		switch {
		case m.Kind != wire.KindProposal || m.To.Node == 0:
			return false
		case recipient == nil && m.From.Node == 0:
			return true
		case recipient == nil:
			recipient, view = m.To, m.From.View()
		}
		return m.To == recipient && m.From.View() == view && isDropped(m.To)
	})
	s.WaitWithin(stepTimeout, "proposal", func() bool { return recipient != nil })
	return s
}

// The candidate's store loses its digest, so the proposal does not list the ID that it has when it should approve.
func TestViewWithAnUnlistedCandidateDoesNotWaitForASlowSigner(t *testing.T) {
	failViewBesideSlowSigner(t, func(recipient *Host) bool {
		recipient.emptyStore()
		return false
	}).requireFinalityWithin(finalityTarget)
}

// Only the leader can tell a lost proposal or a refusal from a slow approval.
func TestViewWithoutANeededApprovalDoesNotWaitForASlowSigner(t *testing.T) {
	failViewBesideSlowSigner(t, func(*Host) bool { return true }).requireFinalityWithin(finalityTarget)
}

// The approval of the slow validator is lost in one view, which its leader cannot tell from a slow write.
func TestViewWithoutTheApprovalOfTheSlowSignerEndsInTime(t *testing.T) {
	knownissue.ExpectFailure(t, "A slow validator that never approves prolongs a failed view.", "no finality within", func(t *testing.T) {
		var view types.View
		s := failViewBesideSlowSigner(t, func(recipient *Host) bool {
			view = recipient.View()
			return false
		})
		s.Drop(func(m *Message) bool { return m.Kind == wire.KindShares && m.From.Node == 0 && m.From.View() == view })
		s.requireFinalityWithin(finalityTarget)
	})
}

// Each host has waited for the other in a mass restart, and the store of one has been slow for a while.
func TestHostsOfAPairDoNotRepeatEachOthersReportOfBeingSlow(t *testing.T) {
	s := startScript(t, Config{})
	pair := append(s.registerPairs(0), s.Hosts[0])
	s.DropKinds(wire.KindShares)
	rebootHosts(slices.Concat(pair, s.Hosts[1:3]))
	s.RunFor(8 * Slot)
	if !pair[0].HasRole(peers.RoleRecovering) {
		slices.Reverse(pair)
	}
	store := pair[0].getStore()
	store.Delay, store.delayEndsAt = 3*Slot, s.Elapsed()+12*Slot
	s.WaitForRole(peers.RoleRecovering, pair[1])
	s.RunFor(store.delayEndsAt + 16*Slot - s.Elapsed())
	if s.Hosts[3].Replica().Peers.Detector.ListSlowSigners().Has(0) {
		t.Error("the pair still reports being slow 16 slots after the repair of its store")
	}
}
