// Package peers tracks the connected instances of each node: which one a
// validator deals with (rule 14), how healthy it is, and which path reaches it.
package peers

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/topology"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Role is what an instance does for its key.
type Role uint8

// The roles. The values are part of the peer protocol.
const (
	// RoleSyncing has not caught up with a quorum, and signs nothing.
	RoleSyncing Role = iota
	// RoleRecovering is that of a candidate (rule 13), and RoleActive that of a registered or confirmed process.
	RoleRecovering
	RoleActive
	RoleStandby
	RoleObserver
	RoleHalted
)

// CanVote reports whether an instance in the role signs votes and timeouts.
func (r Role) CanVote() bool { return r == RoleRecovering || r == RoleActive }

// String returns the state that `marrow status` shows.
func (r Role) String() string {
	return [...]string{"recovering", "recovering", "active", "standby", "observer", "halted"}[r]
}

type instance struct {
	landmark Landmark
	peer     wire.Peer
	role     Role
	height   uint64
	// isBehind says that height was more than one below the own when it was claimed.
	isBehind bool
	// probedAt is when the oldest unanswered probe was sent, if isProbed.
	isProbed   bool
	probedAt   time.Duration
	openProbes []openProbe
	// isSlow is the instance's own diagnosis. wasLate says that its last answer came too
	// late to be a sample.
	isSlow, wasLate bool
	isDialing       bool
	suspectsFork    bool
	lastSkippedView types.View
	// confirmedAt is when the latest answered probe was sent, and heardAt when a presence last arrived.
	confirmedAt, heardAt time.Duration
	addedAt              time.Duration
	timing
	challenge *challenge
	delivery  Delivery
}

// Table is the set of connected instances.
type Table struct {
	// Demand takes the requests for connections.
	Demand *topology.Demand

	ctx             *loop.Context
	tuning          *tuning.Peers
	self            wire.Peer
	isRegistered    bool
	landmark        Landmark
	landmarks       []types.NodeID
	role            Role
	isSlow          bool
	lastSkippedView types.View
	height          uint64
	set             *types.ValidatorSet
	byStake         []types.NodeID
	coverage
	// fullMeshAt is when the graph was last complete. Until then, no peer had to show that it needs its connection.
	fullMeshAt time.Duration
	// heldMessages wait for dials.
	heldMessages map[types.NodeID][]heldMessage
	// instances lists each node's preferred instance first.
	instances map[types.NodeID][]*instance
	// preferred has the first of instances by validator index, for the loops over all validators.
	preferred []*instance
	connected []*instance
	// answered has those of connected that have answered a probe within DistanceLifetime.
	answered []*instance
	estimate networkEstimate
	// maxSkippedView is the highest lastSkippedView that any peer has stated.
	maxSkippedView types.View
	failures       [dutyCount]map[types.NodeID]failureRecord
	router         *router
	suspicion      ownSuspicion
	listener       Listener
}

// NewTable returns an empty table for the process with instanceID.
func NewTable(ctx *loop.Context, instanceID uint64, keys Keys) *Table {
	t := &Table{
		ctx: ctx, tuning: &ctx.Tuning().Peers, self: wire.Peer{Instance: instanceID},
		instances: map[types.NodeID][]*instance{},
		Demand:    topology.NewDemand(ctx), heldMessages: map[types.NodeID][]heldMessage{},
	}
	for duty := range t.failures {
		t.failures[duty] = map[types.NodeID]failureRecord{}
	}
	t.router, ctx.Relays = newRouter(t, keys), t
	loop.Handle(ctx, wire.KindPresence, t.handlePresence)
	loop.Handle(ctx, wire.KindForkSuspicion, t.handleSuspicion)
	return t
}

// SetSelf records the node's own ID, once the ledger lists its transport key.
func (t *Table) SetSelf(node types.NodeID) { t.self.Node, t.isRegistered = node, true }

// Self returns the node's own ID, if it is known.
func (t *Table) Self() (types.NodeID, bool) { return t.self.Node, t.isRegistered }

// SelfPeer returns the identity of this process.
func (t *Table) SelfPeer() wire.Peer { return t.self }

// IsSelf reports whether node is the node's own ID.
func (t *Table) IsSelf(node types.NodeID) bool { return t.isRegistered && node == t.self.Node }

// IsOwnInstance reports whether peer is this process.
func (t *Table) IsOwnInstance(peer wire.Peer) bool { return peer == t.self }

// SetFinalized records the finalized height and the set that votes after it.
func (t *Table) SetFinalized(height uint64, set *types.ValidatorSet) {
	t.height = height
	if t.set != set {
		t.set, t.byStake = set, SortByStake(set)
	}
}

// getStake returns zero for a node that is no validator, and before SetFinalized.
func (t *Table) getStake(node types.NodeID) uint64 {
	if t.set != nil {
		if validator := t.set.Find(node); validator != nil {
			return validator.Stake
		}
	}
	return 0
}

// SortByStake returns the indexes of set by descending stake.
func SortByStake(set *types.ValidatorSet) []types.NodeID {
	indexes := make([]types.NodeID, 0, len(set.Validators()))
	for _, validator := range set.Validators() {
		indexes = append(indexes, validator.Index)
	}
	slices.SortStableFunc(indexes, func(left, right types.NodeID) int {
		return cmp.Compare(set.Find(right).Stake, set.Find(left).Stake)
	})
	return indexes
}

// Add records a new connection.
func (t *Table) Add(peer wire.Peer) {
	t.Remove(peer)
	added := &instance{peer: peer, addedAt: t.ctx.Elapsed()}
	t.connected = append(t.connected, added)
	t.instances[peer.Node] = append(t.instances[peer.Node], added)
	t.SortInstances(peer.Node)
	t.router.handleConnection(peer.Node)
	if t.suspicion.isAnnounced {
		t.sendSuspicion(peer) // It precedes the height, from which the peer starts to sync.
	}
	if t.listener != nil {
		t.listener.HandleConnection(peer) // The notice precedes the role, which it qualifies.
	}
	t.ctx.Send(peer, wire.KindPresence, t.encodePresence(0, 0))
	t.sendHeldMessages(peer)
}

// Remove forgets a closed connection.
func (t *Table) Remove(peer wire.Peer) {
	removed := t.find(peer)
	if removed == nil {
		return
	}
	t.router.handleDisconnection(removed)
	isRemoved := func(candidate *instance) bool { return candidate == removed }
	t.connected, t.answered = slices.DeleteFunc(t.connected, isRemoved), slices.DeleteFunc(t.answered, isRemoved)
	if t.instances[peer.Node] = slices.DeleteFunc(t.instances[peer.Node], isRemoved); len(t.instances[peer.Node]) == 0 {
		delete(t.instances, peer.Node)
	}
	t.updatePreferred(peer.Node)
}

func (t *Table) find(peer wire.Peer) *instance {
	if preferred := t.findPreferred(peer.Node); preferred == nil || preferred.peer == peer {
		return preferred
	}
	for _, candidate := range t.instances[peer.Node] {
		if candidate.peer == peer {
			return candidate
		}
	}
	return nil
}

func (t *Table) updatePreferred(node types.NodeID) {
	if node < types.FirstObserverID {
		t.preferred = append(t.preferred, make([]*instance, max(int(node)+1-len(t.preferred), 0))...)
		t.preferred[node] = t.findFirstInstance(node)
	}
}

func (t *Table) findPreferred(node types.NodeID) *instance {
	if int(node) < len(t.preferred) {
		return t.preferred[node]
	}
	return t.findFirstInstance(node)
}

func (t *Table) findFirstInstance(node types.NodeID) *instance {
	if instances := t.instances[node]; len(instances) > 0 {
		return instances[0]
	}
	return nil
}

// FindPreferred returns the connected instance of node that gets its messages.
func (t *Table) FindPreferred(node types.NodeID) (wire.Peer, bool) {
	if preferred := t.findPreferred(node); preferred != nil {
		return preferred.peer, true
	}
	return wire.Peer{}, false
}

// ListConnected returns every connected instance, oldest connection first.
func (t *Table) ListConnected() []wire.Peer {
	connected := make([]wire.Peer, len(t.connected))
	for index, candidate := range t.connected {
		connected[index] = candidate.peer
	}
	return connected
}

// GetHeight returns the finalized height that peer last claimed.
func (t *Table) GetHeight(peer wire.Peer) uint64 {
	if found := t.find(peer); found != nil {
		return found.height
	}
	return 0
}

// IsSyncing reports whether the process has RoleSyncing, and so may lack any number of finalized blocks.
func (t *Table) IsSyncing() bool { return t.role == RoleSyncing }

// SetHeight records the finalized height that peer claims.
func (t *Table) SetHeight(peer wire.Peer, height uint64) {
	if found := t.find(peer); found != nil {
		t.recordHeight(found, height)
	}
}

func (t *Table) recordHeight(source *instance, height uint64) {
	source.height, source.isBehind = height, height < max(t.height, 1)-1
}

// Send sends payload to peer, which may be this process. It uses relays if the direct path is down.
func (t *Table) Send(peer wire.Peer, kind wire.Kind, payload []byte) {
	switch {
	case peer == t.self:
		t.ctx.After(0, func() {
			if err := t.ctx.Dispatch(t.self, kind, payload); err != nil {
				t.ctx.Fail(err)
			}
		})
	case kind.IsRelayable():
		t.router.sendMessage(peer, kind, payload)
	default:
		t.ctx.Send(peer, kind, payload)
	}
}

// SendTo sends payload to the preferred instance of node, if one is reachable or is being dialed.
func (t *Table) SendTo(node types.NodeID, kind wire.Kind, payload []byte) {
	if t.IsSelf(node) {
		t.Send(t.self, kind, payload)
	} else if peer, isReachable := t.FindReachable(node); isReachable {
		t.Send(peer, kind, payload)
	} else {
		t.holdMessage(node, kind, payload)
	}
}

// ListByStake returns the validators by descending stake. It is read-only.
func (t *Table) ListByStake() []types.NodeID { return t.byStake }

// Broadcast sends payload to the other validators by descending stake. It reaches all only after Demand.RequestAll.
func (t *Table) Broadcast(kind wire.Kind, payload []byte) {
	for _, node := range t.byStake {
		if !t.IsSelf(node) {
			t.SendTo(node, kind, payload)
		}
	}
}

// SendNearFirst sends payload to each of nodes except the own, beginning with the own site.
func (t *Table) SendNearFirst(nodes []types.NodeID, kind wire.Kind, payload []byte) {
	for _, isSameSite := range []bool{true, false} {
		for _, node := range nodes {
			if !t.IsSelf(node) && t.IsSameSite(node) == isSameSite {
				t.SendTo(node, kind, payload)
			}
		}
	}
}

// FindMaxHeight returns the highest finalized height that any peer claims.
func (t *Table) FindMaxHeight() uint64 {
	var height uint64
	for _, candidate := range t.connected {
		height = max(height, candidate.height)
	}
	return height
}
