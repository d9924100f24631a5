package peers

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Instance is what one process of a node has stated about itself.
type Instance struct {
	Peer   wire.Peer
	Role   Role
	Height uint64
	// HasStated says that Role and Height have arrived, and HasAnswered that the instance has answered a probe.
	HasStated, HasAnswered bool
	// IsSilent says that its answer to a probe is long overdue.
	IsSilent bool
}

// Listener takes part in the choice among a key's instances (rule 14).
type Listener interface {
	// HandleConnection is called after Add.
	HandleConnection(peer wire.Peer)
	// RankInstance returns a lower value for an instance that is to be preferred.
	RankInstance(peer wire.Peer, role Role, isSlow bool) int
}

// SetListener must precede Add, if it is called.
func (t *Table) SetListener(listener Listener) { t.listener = listener }

// SortInstances orders the instances of node by rank, and among equals by ID. The listener calls it when a rank changes.
func (t *Table) SortInstances(node types.NodeID) {
	getRank := func(candidate *instance) int {
		if t.listener == nil {
			return RankByRole(candidate.role, candidate.isSlow)
		}
		return t.listener.RankInstance(candidate.peer, candidate.role, candidate.isSlow)
	}
	slices.SortFunc(t.instances[node], func(left, right *instance) int {
		return cmp.Or(cmp.Compare(getRank(left), getRank(right)), cmp.Compare(left.peer.Instance, right.peer.Instance))
	})
	t.updatePreferred(node)
}

func (t *Table) describeInstance(source *instance) Instance {
	return Instance{
		Peer: source.peer, Role: source.role, Height: source.height,
		HasStated: source.heardAt != 0, HasAnswered: source.confirmedAt != 0, IsSilent: t.isInstanceSilent(source),
	}
}

// FindInstance returns the instance of node that gets its messages, unless that is silent on every path.
func (t *Table) FindInstance(node types.NodeID) (Instance, bool) {
	if direct := t.findDirectInstance(node); direct != nil && !t.isInstanceSilent(direct) {
		return t.describeInstance(direct), true
	}
	target := t.router.remotes[node]
	if target == nil || target.state.heardAt == 0 || !t.router.hasRoute(node) || t.isInstanceSilent(&target.state) {
		return Instance{}, false
	}
	return t.describeInstance(&target.state), true
}

// ListInstances returns the connected instances of node, the preferred one first.
func (t *Table) ListInstances(node types.NodeID) (instances []Instance) {
	for _, other := range t.instances[node] {
		instances = append(instances, t.describeInstance(other))
	}
	return instances
}

// IsConnected reports whether peer has a direct connection.
func (t *Table) IsConnected(peer wire.Peer) bool { return t.find(peer) != nil }

// ListPairs returns the nodes with several connected instances.
func (t *Table) ListPairs() (nodes []types.NodeID) {
	if !t.hasPairs() {
		return nil
	}
	for _, other := range t.connected {
		if instances := t.instances[other.peer.Node]; len(instances) > 1 && instances[0] == other {
			nodes = append(nodes, other.peer.Node)
		}
	}
	return nodes
}
