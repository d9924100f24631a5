package relay

import (
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

func (r *Router) Endpoint() *Endpoint { return r.envelopes }

func (r *Router) HasUsedSiteRelays() bool { return r.siteRelays.expiresAt != 0 }

func (r *Router) HasRelayedPrimary(node types.NodeID) bool { return r.hasRelayedPrimary(node) }

func (r *Router) GetNextSearchTime(node types.NodeID) time.Duration {
	return r.getRemote(node).nextSearchAt
}

func (r *Router) SetEverConnected(nodes types.Bitmap) { r.search.everConnected = nodes }

// ForgedOrigin is a Node whose envelopes state Peer as their origin.
type ForgedOrigin struct {
	Node
	Peer wire.Peer
}

func (o *ForgedOrigin) SelfPeer() wire.Peer { return o.Peer }

// ReplaceEndpoint gives the router a new endpoint, whose origin the caller may change.
func (r *Router) ReplaceEndpoint() *ForgedOrigin {
	origin := &ForgedOrigin{Node: routerNode{Table: r.table, router: r}, Peer: r.table.SelfPeer()}
	r.envelopes = newEndpoint(r.ctx, origin, r.envelopes.keys)
	return origin
}
