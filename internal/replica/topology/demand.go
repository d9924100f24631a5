package topology

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

// lease is an uninterrupted series of requests for a connection, in elapsed time.
type lease struct{ startedAt, expiresAt time.Duration }

func (l lease) hasLasted(duration, now time.Duration) bool {
	return now < l.expiresAt && now-l.startedAt >= duration
}

// Demand has the connections that the node needs. With a complete graph, it needs all.
type Demand struct {
	ctx    *loop.Context
	graph  *Graph
	leases map[types.NodeID]lease
	// surveys has the leases of Survey.
	surveys map[types.NodeID]lease
	// all is the lease of RequestAll.
	all lease
	// OnGrowth, unless nil, is called when a request starts a lease.
	OnGrowth func()
}

// NewDemand returns a demand with an empty, complete graph.
func NewDemand(ctx *loop.Context) *Demand {
	return &Demand{
		ctx: ctx, graph: NewGraph(types.Hash{}, nil, 0),
		leases: map[types.NodeID]lease{}, surveys: map[types.NodeID]lease{},
	}
}

// SetValidators selects the graph for set under rules.
func (d *Demand) SetValidators(set *types.ValidatorSet, rules *types.Rules) {
	degree := 0
	if rules.HasSparseMesh {
		degree = d.ctx.Tuning().Topology.Degree
	}
	next := NewGraph(d.ctx.DrawSeed, set.Indexes(), degree)
	if next.threshold != d.graph.threshold || !d.graph.HasMembers(next.members) {
		d.graph = next
	}
}

// Graph returns that of the finalized tip.
func (d *Demand) Graph() *Graph { return d.graph }

// IsSparse reports whether the node connects only to the nodes that are requested.
func (d *Demand) IsSparse() bool { return !d.graph.IsComplete() }

// Request keeps the node connected to each of nodes for tuning.Topology.LeaseDuration.
func (d *Demand) Request(nodes ...types.NodeID) {
	d.renewLeases(d.leases, nodes)
}

// Survey is Request for nodes that the node only observes. A failed dial is rarely repeated,
// so that the end of an outage starts no handshakes with all of them.
func (d *Demand) Survey(nodes ...types.NodeID) { d.renewLeases(d.surveys, nodes) }

func (d *Demand) renewLeases(leases map[types.NodeID]lease, nodes []types.NodeID) {
	if d.IsSparse() {
		for _, node := range nodes {
			leases[node] = d.renewLease(leases[node])
		}
	}
}

// RequestAll is Request for every listed node.
func (d *Demand) RequestAll() {
	if d.IsSparse() {
		d.all = d.renewLease(d.all)
	}
}

func (d *Demand) renewLease(previous lease) lease {
	now := d.ctx.Elapsed()
	renewed := lease{startedAt: previous.startedAt, expiresAt: now + d.ctx.Tuning().Topology.LeaseDuration}
	if now >= previous.expiresAt {
		if renewed.startedAt = now; d.OnGrowth != nil {
			d.OnGrowth()
		}
	}
	return renewed
}

// NeedsAll reports whether the node needs a connection to every listed node.
func (d *Demand) NeedsAll() bool { return !d.IsSparse() || d.ctx.Elapsed() < d.all.expiresAt }

// IsNeeded reports whether the node needs a connection to node.
func (d *Demand) IsNeeded(node types.NodeID) bool { return d.WasNeededFor(node, 0) }

// WasNeededFor reports whether node has been needed for at least duration. With a complete graph, it always has.
func (d *Demand) WasNeededFor(node types.NodeID, duration time.Duration) bool {
	return d.WasRequestedFor(node, duration) || d.surveys[node].hasLasted(duration, d.ctx.Elapsed())
}

// WasRequestedFor is WasNeededFor without surveys.
func (d *Demand) WasRequestedFor(node types.NodeID, duration time.Duration) bool {
	now := d.ctx.Elapsed()
	return !d.IsSparse() || d.all.hasLasted(duration, now) || d.leases[node].hasLasted(duration, now)
}

// ListNotNeededFor returns those of validators for which WasNeededFor is false.
func (d *Demand) ListNotNeededFor(validators types.Bitmap, duration time.Duration) types.Bitmap {
	now := d.ctx.Elapsed()
	if !d.IsSparse() || d.all.hasLasted(duration, now) {
		return nil
	}
	var needed types.Bitmap
	for _, leases := range []map[types.NodeID]lease{d.leases, d.surveys} {
		for node, held := range leases {
			if validators.Has(node) && held.hasLasted(duration, now) {
				needed.Add(node)
			}
		}
	}
	return validators.Subtract(needed)
}

// ListNodes returns the nodes that Request and Survey have named lately, by ascending ID.
func (d *Demand) ListNodes() (requested, surveyed []types.NodeID) {
	now := d.ctx.Elapsed()
	listNodes := func(leases map[types.NodeID]lease) []types.NodeID {
		maps.DeleteFunc(leases, func(_ types.NodeID, held lease) bool { return now >= held.expiresAt })
		return slices.Sorted(maps.Keys(leases))
	}
	return listNodes(d.leases), listNodes(d.surveys)
}
