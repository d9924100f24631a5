package fencing

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Connections tells which instances can be reached.
type Connections interface {
	FindInstance(node types.NodeID) (peers.Instance, bool)
	IsConnected(peer wire.Peer) bool
	IsSuspended(peer wire.Peer) bool
}

// NewConnections returns the components of table that implement Connections.
func NewConnections(table *peers.Table) Connections {
	return struct {
		*peers.Table
		*peers.Pairs
	}{table, table.Pairs}
}

// Process is an instance with its last notices. Notice is nil until one has arrived.
type Process struct {
	peers.Instance
	Notice *Notice
	Pair   PairNotice
}

// IsLoneStandby reports whether the process is a marked standby without its partner, which may have later blocks.
// Its key has entry in the registry.
func (p Process) IsLoneStandby(entry types.IncarnationID) bool {
	return p.Notice != nil && p.Notice.IsMarkedStandby && !p.isRegistered(entry) && p.Pair.Partner.IsZero()
}

// LacksPartner reports whether the process approves no mass restart, because it does not reach its key's other host.
func (p Process) LacksPartner(entry types.IncarnationID) bool {
	return (p.Pair.NeedsPartner && p.Pair.Partner.IsZero()) || p.IsLoneStandby(entry)
}

// The ranks of rule 14, the preferred one first.
const (
	rankRegistered = iota
	rankCandidate
	rankMarkedCandidate
	rankImpaired
	rankIdle
)

// isRegistered reports whether the process counts as registered while its key has entry. Without a notice, as
// through relays and at the upgrade, its role tells.
func (p Process) isRegistered(entry types.IncarnationID) bool {
	if p.Notice == nil {
		return p.Role == peers.RoleActive
	}
	return p.Notice.IsRegistered(entry)
}

// GetRank returns a lower value for the instance of a key that peers deal with.
func (p Process) GetRank(entry types.IncarnationID) int {
	isRegistered := p.isRegistered(entry)
	switch {
	case p.Notice != nil && p.Notice.IsImpaired:
		return rankImpaired
	case isRegistered:
		return rankRegistered
	case p.Notice == nil || (!p.Role.CanVote() && len(p.Notice.Registration) == 0):
		return rankIdle
	case p.Notice.IsMarkedStandby:
		return rankMarkedCandidate
	}
	return rankCandidate
}

type receivedNotice struct {
	sender wire.Peer
	// notice is nil if only a pair notice has arrived, or after ExpireNotices.
	notice *Notice
	pair   PairNotice
	// unconfirmedTipCount counts the tips since notice has arrived or its sender was last connected.
	unconfirmedTipCount int
}

// maxUnconfirmedTips exceeds the views for which a candidate relays its notice to a leader in advance.
const maxUnconfirmedTips = 4

// Roster has the notices of the other instances.
type Roster struct {
	connections Connections
	notices     map[types.NodeID][]receivedNotice
}

// NewRoster returns a roster without notices.
func NewRoster(connections Connections) *Roster {
	return &Roster{connections: connections, notices: map[types.NodeID][]receivedNotice{}}
}

// AddNotice also forgets the other instances of the sender's key that are neither connected nor suspended.
func (r *Roster) AddNotice(sender wire.Peer, notice *Notice) {
	r.replaceNotices(receivedNotice{sender: sender, notice: notice, pair: r.findNotices(sender).pair})
}

// AddPairNotice is like AddNotice.
func (r *Roster) AddPairNotice(sender wire.Peer, pair PairNotice) {
	received := r.findNotices(sender)
	received.pair = pair
	r.replaceNotices(received)
}

// ExpireNotices must run for each new tip. It forgets the old notices that describe an unconnected instance as
// unregistered. Such an instance relays its notice only while it requests a registration, so no later one would correct them.
func (r *Roster) ExpireNotices(getEntry func(types.NodeID) types.IncarnationID) {
	for node, notices := range r.notices {
		for index := range notices {
			switch received := &notices[index]; {
			case received.notice == nil || received.notice.IsRegistered(getEntry(node)) || r.hasConnection(received.sender):
				received.unconfirmedTipCount = 0
			case received.unconfirmedTipCount < maxUnconfirmedTips:
				received.unconfirmedTipCount++
			default:
				received.notice = nil
			}
		}
	}
}

// hasConnection also counts a suspended connection.
func (r *Roster) hasConnection(peer wire.Peer) bool {
	return r.connections.IsConnected(peer) || r.connections.IsSuspended(peer)
}

func (r *Roster) replaceNotices(received receivedNotice) {
	node := received.sender.Node
	kept := slices.DeleteFunc(r.notices[node], func(other receivedNotice) bool {
		return other.sender == received.sender || !r.hasConnection(other.sender)
	})
	r.notices[node] = append(kept, received)
}

// Describe adds the notices of instance.
func (r *Roster) Describe(instance peers.Instance) Process {
	received := r.findNotices(instance.Peer)
	return Process{instance, received.notice, received.pair}
}

func (r *Roster) findNotices(sender wire.Peer) receivedNotice {
	for _, received := range r.notices[sender.Node] {
		if received.sender == sender {
			return received
		}
	}
	return receivedNotice{sender: sender}
}

// findProcess returns the process that signs for node, as far as self knows.
func (r *Roster) findProcess(node types.NodeID, self Process) (Process, bool) {
	if self.Notice != nil && node == self.Peer.Node && self.Role != peers.RoleStandby {
		return self, true
	}
	instance, isReachable := r.connections.FindInstance(node)
	return r.Describe(instance), isReachable
}

// ListTakeovers returns the keys of which a connected marked standby requests its registration.
func (r *Roster) ListTakeovers() (nodes types.Bitmap) {
	for node := range r.notices {
		if r.hasNotice(node, func(notice *Notice) bool { return notice.IsMarkedStandby && len(notice.Registration) > 0 }) {
			nodes.Add(node)
		}
	}
	return nodes
}

func (r *Roster) hasImpairedInstance(node types.NodeID) bool {
	return r.hasNotice(node, func(notice *Notice) bool { return notice.IsImpaired })
}

// hasNotice reports whether matches holds for the notice of a connected instance of node.
func (r *Roster) hasNotice(node types.NodeID, matches func(*Notice) bool) bool {
	return slices.ContainsFunc(r.notices[node], func(received receivedNotice) bool {
		return received.notice != nil && matches(received.notice) && r.connections.IsConnected(received.sender)
	})
}

// SelectRegistrations returns the batch of registrations for a child of parent. It takes only those of preferred
// instances, so a registered incarnation that the leader reaches is not replaced. Nor is one for which isActive holds,
// unless it has told the leader that it is impaired.
func (r *Roster) SelectRegistrations(genesisHash types.Hash, parent *ledger.Registry, self Process, isActive func(types.NodeID) bool) (batch []byte) {
	for _, node := range parent.Nodes() {
		process, isReachable := r.findProcess(node.ID, self)
		if !isReachable || process.Notice == nil || len(process.Notice.Registration) == 0 {
			continue
		}
		if process.Notice.IsMarkedStandby && isActive(node.ID) && !r.hasImpairedInstance(node.ID) {
			continue
		}
		registration := process.Notice.Registration
		if len(batch)+len(registration) <= types.MaxBatchBytes && process.Notice.hasValidRegistration(node.ID, genesisHash, parent) {
			batch = append(batch, registration...)
		}
	}
	return batch
}
