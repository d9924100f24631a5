package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// A full mesh takes a number of handshakes that grows with the square of the network, but
// recovery needs only a quorum and consensus only the leaders. So a node dials the hubs, which are
// the largest validators, at once, and the others over the next minutes. Until then only hubs
// can be relied on to reach it.

// hubState divides the validators, and tracks the own progress towards a full mesh.
type hubState struct {
	hubs types.Bitmap
	// nonHubs are in descending order of stake.
	nonHubs []types.NodeID

	// isDialing says that the process is no hub, and may lack connections to other non-hubs.
	isDialing bool
	// peakCount is the highest count of connections while isDialing, reached at peakAt.
	peakCount int
	peakAt    time.Duration
	// No dial is deferred before eagerUntil.
	eagerUntil time.Duration
}

func (t *Table) selectHubs() {
	limits := &t.ctx.Tuning().Recovery
	t.hubs, t.nonHubs = nil, nil
	var stake uint64
	for rank, node := range t.byStake {
		hasEnoughStake := t.set.IsQuorum(stake) && stake >= t.set.TotalStake()/100*limits.HubStakePercent
		if rank >= limits.MinHubCount && hasEnoughStake {
			t.nonHubs = t.byStake[rank:]
			return
		}
		t.hubs.Add(node)
		stake += t.getStake(node)
	}
}

// ListHubs returns the validators that every node dials at once. It is read-only.
func (t *Table) ListHubs() types.Bitmap { return t.hubs }

// ListNonHubs returns the other validators, by descending stake. It is read-only.
func (t *Table) ListNonHubs() []types.NodeID { return t.nonHubs }

// ListRelays returns the healthy validators that are connected to each other.
func (t *Table) ListRelays() types.Bitmap {
	var dialing types.Bitmap
	for _, node := range t.nonHubs {
		preferred := t.findPreferred(node)
		if (preferred != nil && preferred.isDialing) || (t.IsSelf(node) && t.isDialing) {
			dialing.Add(node)
		}
	}
	return t.ListValidators(Healthy).Subtract(dialing)
}

// recordMeshProgress runs after a new connection. A node that lacks a quorum has just
// started, or returns from a partition that has closed its connections.
func (t *Table) recordMeshProgress() {
	if !t.isDialing && len(t.nonHubs) > 0 && !t.hubs.Has(t.self.Node) && !t.isQuorumConnected() {
		t.isDialing, t.peakCount = true, 0
	}
	if t.isDialing && len(t.connected) > t.peakCount {
		t.peakCount, t.peakAt = len(t.connected), t.ctx.Elapsed()
	}
	// After a restart of the whole network, hubs alone would have to relay its backlog. A host
	// that has reached them this soon can afford the other handshakes too. Peers learn that with the next role.
	values := &t.ctx.Tuning().Recovery
	if t.isDialing && t.ctx.Elapsed() < values.EagerMeshDeadline && t.isQuorumConnected() && !t.areMostHubsActive() {
		t.isDialing, t.eagerUntil = false, t.ctx.Elapsed()+values.DeferralDelay
	}
}

// DefersDials reports whether connections to validators that are no hubs can wait.
func (t *Table) DefersDials() bool { return t.ctx.Elapsed() >= t.eagerUntil }

func (t *Table) areMostHubsActive() bool {
	activeCount := 0
	for node := range t.hubs.All() {
		if t.IsActive(node) {
			activeCount++
		}
	}
	return 2*activeCount > t.hubs.Count()
}

// FinishDialingIfSettled announces a mesh that is complete or has stopped growing.
func (t *Table) FinishDialingIfSettled() {
	if !t.isDialing {
		return
	}
	hasAllNodes := !slices.ContainsFunc(t.nonHubs, func(node types.NodeID) bool { return !t.isConnected(node) })
	if !hasAllNodes && t.ctx.Elapsed()-t.peakAt < t.ctx.Tuning().Recovery.SettlingDelay {
		return
	}
	t.isDialing = false
	t.announcePresence()
}

func (t *Table) isConnected(node types.NodeID) bool {
	return t.IsSelf(node) || t.findPreferred(node) != nil
}

func (t *Table) isQuorumConnected() bool {
	var stake uint64
	for _, node := range t.byStake {
		if t.isConnected(node) {
			stake += t.getStake(node)
		}
	}
	return t.set.IsQuorum(stake)
}
