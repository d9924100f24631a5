// Package peers tracks the connected instances of each node: which one a validator deals with (rule 14),
// how healthy it is, and at which site. Package relay finds the paths to those without a working connection.
package peers

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/topology"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Table has the process's own state and the connected instances. Each of its exported fields has one further job.
type Table struct {
	// Demand takes the requests for connections.
	Demand     *topology.Demand
	Claims     *Claims
	Probes     *Probes
	Timing     *Timing
	Clock      *Clock
	Detector   *Detector
	Coverage   *Coverage
	Sites      *Sites
	Duties     *Duties
	Deliveries *Deliveries
	Pairs      *Pairs
	Dials      *Dials
	Halts      *Halts
	Version4   *Version4
	// Routes is set by relay.AttachRouter, before the first connection.
	Routes Routes

	ctx          *loop.Context
	self         wire.Peer
	isRegistered bool
	role         Role
	isSlow       bool
	height       uint64
	set          *types.ValidatorSet
	byStake      []types.NodeID
	// hasIncarnations is that rule of the next block.
	hasIncarnations bool
	// RelaysLookups is that rule of the next block.
	RelaysLookups bool
	// instances lists each node's preferred instance first.
	instances map[types.NodeID][]*Record
	// preferred has the first of instances by validator index, for the loops over all validators.
	preferred []*Record
	connected []*Record
	// suspended instances have an open connection, but are in none of the lists above.
	suspended []*Record
}

// component has the dependencies that all components of a Table share.
type component struct {
	table  *Table
	ctx    *loop.Context
	tuning *tuning.Peers
}

// NewTable returns an empty table for the process with instanceID.
func NewTable(ctx *loop.Context, instanceID uint64) *Table {
	t := &Table{
		ctx: ctx, self: wire.Peer{Instance: instanceID},
		instances: map[types.NodeID][]*Record{}, Demand: topology.NewDemand(ctx),
	}
	shared := component{table: t, ctx: ctx, tuning: &ctx.Tuning().Peers}
	t.Claims = &Claims{component: shared}
	t.Probes = &Probes{component: shared}
	t.Timing = &Timing{component: shared}
	t.Clock = &Clock{component: shared}
	t.Detector = &Detector{component: shared}
	t.Coverage = &Coverage{component: shared}
	t.Sites = &Sites{component: shared}
	t.Duties = newDuties(shared)
	t.Deliveries = &Deliveries{component: shared}
	t.Pairs = &Pairs{component: shared}
	t.Dials = &Dials{component: shared, heldMessages: map[types.NodeID][]heldMessage{}}
	t.Halts = &Halts{component: shared}
	t.Version4 = &Version4{component: shared}
	loop.Handle(ctx, wire.KindPresence, t.Claims.handlePresence)
	loop.Handle(ctx, wire.KindForkSuspicion, t.Halts.handleSuspicion)
	return t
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

// Role returns the process's own role.
func (t *Table) Role() Role { return t.role }

// IsSyncing reports whether the process has RoleSyncing, and so may lack any number of finalized blocks.
func (t *Table) IsSyncing() bool { return t.role == RoleSyncing }

// SetRole changes the process's own role and tells all peers.
func (t *Table) SetRole(role Role) {
	if role == t.role {
		return
	}
	t.role = role
	t.Sites.selectLandmark()
	t.Claims.announcePresence(t.connected)
}

// SetSlow records whether the process cannot keep up with the network. Peers learn
// it from their next probe. They do not probe a standby, or a recovering instance that they do not prefer, so those tell them.
// With incarnations, the choice among instances ignores it, and only the own key's other instances need it.
func (t *Table) SetSlow(isSlow bool) {
	hasChanged := isSlow != t.isSlow
	isRecoveringPair := t.role <= RoleRecovering && t.isRegistered && len(t.instances[t.self.Node]) > 0
	if t.isSlow = isSlow; !hasChanged || (t.role != RoleStandby && !isRecoveringPair) {
		return
	}
	if t.hasIncarnations {
		t.Claims.announcePresence(t.instances[t.self.Node])
	} else {
		t.Claims.announcePresence(t.connected)
	}
}

// SetFinalized records the finalized height and the set that votes after it.
func (t *Table) SetFinalized(height uint64, set *types.ValidatorSet) {
	t.height = height
	if t.set != set {
		t.set, t.byStake = set, SortByStake(set)
	}
}

// SetTip records the finalized block, and the registry after it.
func (t *Table) SetTip(header *types.Header, registry *ledger.Registry) {
	t.SetFinalized(header.Height, registry.Set)
	t.Demand.SetValidators(registry.Set, registry.NextVersion().Rules())
	t.Coverage.update(header, registry)
	t.hasIncarnations = registry.NextVersion().Rules().HasIncarnations
	t.RelaysLookups = registry.NextVersion().Rules().RelaysLookups
}

// FinalizedHeight returns the process's own finalized height.
func (t *Table) FinalizedHeight() uint64 { return t.height }

// ValidatorSet returns the set that votes after the finalized block, or nil before SetFinalized.
func (t *Table) ValidatorSet() *types.ValidatorSet { return t.set }

// GetStake returns zero for a node that is no validator, and before SetFinalized.
func (t *Table) GetStake(node types.NodeID) uint64 {
	if t.set != nil {
		if validator := t.set.Find(node); validator != nil {
			return validator.Stake
		}
	}
	return 0
}

// ListByStake returns the validators by descending stake. It is read-only.
func (t *Table) ListByStake() []types.NodeID { return t.byStake }
