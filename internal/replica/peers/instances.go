package peers

import (
	"cmp"
	"slices"
	"time"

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
	// HeardAt is the time of its last presence.
	HeardAt time.Duration
	// IsSlow is its own diagnosis.
	IsSlow bool
}

// Listener takes part in the choice among a key's instances (rule 14).
type Listener interface {
	// HandleConnection is called after Add.
	HandleConnection(peer wire.Peer)
	// RankInstance returns a lower value for an instance that is to be preferred.
	RankInstance(peer wire.Peer, role Role, isSlow bool) int
}

// Pairs chooses among the instances of one key (rule 14).
type Pairs struct {
	component
	listener Listener
}

// SetListener must precede Add, if it is called.
func (p *Pairs) SetListener(listener Listener) { p.listener = listener }

// SortInstances orders the instances of node by rank, and among equals by ID. The listener calls it when a rank changes.
func (p *Pairs) SortInstances(node types.NodeID) {
	getRank := func(candidate *Record) int {
		if p.listener == nil {
			return RankByRole(candidate.Role, candidate.isSlow)
		}
		return p.listener.RankInstance(candidate.Peer, candidate.Role, candidate.isSlow)
	}
	slices.SortFunc(p.table.instances[node], func(left, right *Record) int {
		return cmp.Or(cmp.Compare(getRank(left), getRank(right)), cmp.Compare(left.Peer.Instance, right.Peer.Instance))
	})
	p.table.updatePreferred(node)
}

func (p *Pairs) describeInstance(source *Record) Instance {
	return Instance{
		Peer: source.Peer, Role: source.Role, Height: source.height, HeardAt: source.HeardAt, IsSlow: source.isSlow,
		HasStated: source.HeardAt != 0, HasAnswered: source.ConfirmedAt != 0,
	}
}

// FindInstance returns the instance of node that gets its messages, unless that is silent on every path.
func (p *Pairs) FindInstance(node types.NodeID) (Instance, bool) {
	t := p.table
	if direct := t.Routes.FindDirectRecord(node); direct != nil && !t.Probes.isInstanceSilent(direct) {
		return p.describeInstance(direct), true
	}
	if relayed := t.Routes.FindRelayedRecord(node); relayed != nil && !t.Probes.isInstanceSilent(relayed) {
		return p.describeInstance(relayed), true
	}
	return Instance{}, false
}

// ListInstances returns the connected instances of node, the preferred one first.
func (p *Pairs) ListInstances(node types.NodeID) (instances []Instance) {
	for _, other := range p.table.instances[node] {
		instances = append(instances, p.describeInstance(other))
	}
	return instances
}

func (p *Pairs) hasPairs() bool { return len(p.table.connected) > len(p.table.instances) }

// ListPairs returns the nodes with several connected instances.
func (p *Pairs) ListPairs() (nodes []types.NodeID) {
	if !p.hasPairs() {
		return nil
	}
	for _, other := range p.table.connected {
		if instances := p.table.instances[other.Peer.Node]; len(instances) > 1 && instances[0] == other {
			nodes = append(nodes, other.Peer.Node)
		}
	}
	return nodes
}

// ListDuplicated returns the validators that run more than one instance.
func (p *Pairs) ListDuplicated() types.Bitmap {
	t := p.table
	var duplicated types.Bitmap
	isSelfDuplicated := t.role == RoleStandby || (t.isRegistered && len(t.instances[t.self.Node]) > 0)
	if !p.hasPairs() && !isSelfDuplicated {
		return duplicated
	}
	for _, node := range t.byStake {
		if len(t.instances[node]) > 1 || (t.IsSelf(node) && isSelfDuplicated) {
			duplicated.Add(node)
		}
	}
	return duplicated
}
