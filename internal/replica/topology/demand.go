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
	// all is the lease of RequestAll.
	all lease
	// OnGrowth, unless nil, is called when a request starts a lease.
	OnGrowth func()
}

// NewDemand returns a demand with an empty, complete graph.
func NewDemand(ctx *loop.Context) *Demand {
	return &Demand{ctx: ctx, graph: NewGraph(types.Hash{}, nil, 0), leases: map[types.NodeID]lease{}}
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
	if d.IsSparse() {
		for _, node := range nodes {
			d.leases[node] = d.renewLease(d.leases[node])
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
	if !d.IsSparse() {
		return true
	}
	now := d.ctx.Elapsed()
	return d.all.hasLasted(duration, now) || d.leases[node].hasLasted(duration, now)
}

// ListNotNeededFor returns those of validators for which WasNeededFor is false.
func (d *Demand) ListNotNeededFor(validators types.Bitmap, duration time.Duration) types.Bitmap {
	now := d.ctx.Elapsed()
	if !d.IsSparse() || d.all.hasLasted(duration, now) {
		return nil
	}
	var needed types.Bitmap
	for node, held := range d.leases {
		if validators.Has(node) && held.hasLasted(duration, now) {
			needed.Add(node)
		}
	}
	return validators.Subtract(needed)
}

// ListRequested returns the nodes that Request has named lately, by ascending ID.
func (d *Demand) ListRequested() []types.NodeID {
	now := d.ctx.Elapsed()
	maps.DeleteFunc(d.leases, func(_ types.NodeID, held lease) bool { return now >= held.expiresAt })
	return slices.Sorted(maps.Keys(d.leases))
}
