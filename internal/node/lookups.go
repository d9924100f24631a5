package node

import (
	"context"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// maxLookupsPerPeer bounds the ID lookups that one peer has queued.
const maxLookupsPerPeer = 64

// CallPeers implements ingress.Node.
func (n *node) CallPeers(ctx context.Context, requests []ingress.PeerRequest) ([][]byte, error) {
	return callOnLoop(ctx, n.loop, wire.PriorityBlock, func(respond func([][]byte)) {
		replies, pendingCount, missingCount := make([][]byte, len(requests)), len(requests), 0
		if pendingCount == 0 {
			respond(replies)
		}
		for index, request := range requests {
			if !request.IsSpare {
				missingCount++
			}
			finish := func(reply []byte) {
				if pendingCount == 0 {
					return
				}
				if replies[index], pendingCount = reply, pendingCount-1; len(reply) > 0 {
					missingCount--
				}
				if pendingCount == 0 || missingCount == 0 {
					pendingCount = 0
					respond(replies)
				}
			}
			n.replica.Peers.Dials.AfterDial(request.Validator, func() { n.fetchLookup(request, finish) })
		}
	})
}

// fetchLookup passes done the validator's reply, or nil. Ingress chooses the validators and
// validates the replies, because it counts their stake.
func (n *node) fetchLookup(request ingress.PeerRequest, done func(reply []byte)) {
	probeIfSilent := n.replica.Keeper.WatchSilence(request.Validator)
	resolver.Fetch(n.replica.Resolver, resolver.Request[resolver.Encoded]{
		Class: resolver.Live, Origin: resolver.ClientOrigin,
		Kind: wire.KindLookupRequest, Message: new(resolver.Encoded(request.Payload)),
		ListSources: func() []wire.Peer {
			return n.replica.Peers.ListRequestSources(request.Validator, wire.KindLookupRequest)
		},
		Validate: func(_ wire.Peer, reply *resolver.Encoded, finish func(error)) {
			finish(nil)
			done(*reply)
		},
		Timeout: n.replica.Context.Tuning().Fetch.LookupTimeout,
		OnFailure: func() {
			probeIfSilent()
			done(nil)
		},
	})
}

func serveLookups(r *resolver.Resolver, selectShard func(types.NodeID) int, serveLookup func(request []byte) []byte) {
	resolver.Serve(r, resolver.Service[resolver.Encoded]{
		Kind: wire.KindLookupRequest, Class: resolver.Live, MaxQueuedPerNode: maxLookupsPerPeer,
		SelectShard: selectShard,
		Handle: func(peer wire.Peer, request *resolver.Encoded, respond func(codec.Value)) {
			lane := loop.LaneLookup + loop.Lane(selectShard(peer.Node))
			r.RespondFromLane(resolver.Live, lane, respond, func() codec.Value {
				return new(resolver.Encoded(serveLookup(*request)))
			})
		},
	})
}
