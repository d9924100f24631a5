package peers

import (
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Routes chooses between the direct and the relayed path to a validator. relay.Router implements it.
type Routes interface {
	// HandleConnection follows Table.Add, and HandleDisconnection precedes the removal of a record.
	HandleConnection(node types.NodeID)
	HandleDisconnection(removed *Record)
	// AccompanyProbe follows each Probes.Probe of node. direct is nil without a connection.
	AccompanyProbe(node types.NodeID, direct *Record)
	// SendMessage sends a message of a relayable kind on the paths that may work.
	SendMessage(destination wire.Peer, kind wire.Kind, payload []byte)
	// SearchRoutes searches relays for one of nodes, which are not connected, if the rate limit allows it.
	SearchRoutes(nodes []types.NodeID)
	// ProbeActiveInstance asks the instances of node through relays. HasActiveInstance reports whether one has
	// recently answered that it is active, and reaches a quorum.
	ProbeActiveInstance(node types.NodeID)
	HasActiveInstance(node types.NodeID) bool

	// FindDirectRecord is like Table.FindPreferredRecord, but returns nil if the messages for node go to a relayed primary.
	FindDirectRecord(node types.NodeID) *Record
	// FindRelayedRecord returns the last relayed answer of node, or nil if it has none or no route.
	FindRelayedRecord(node types.NodeID) *Record
	// FindReachable is like Table.FindPreferred, but also returns an instance that only relays reach.
	FindReachable(node types.NodeID) (wire.Peer, bool)
	// GetHealth returns the verdict that relayed probes give on node.
	GetHealth(node types.NodeID) Health
	// HasWorkingPath reports whether node has a connection that is not silent, or relays for kind.
	HasWorkingPath(node types.NodeID, kind wire.Kind) bool
	// IsSilentOnAllPaths reports whether node is silent, and no relay takes bulk data to it.
	IsSilentOnAllPaths(node types.NodeID) bool
}
