package node

import (
	"context"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// maxLookupsPerPeer bounds the ID lookups that one peer has queued.
	maxLookupsPerPeer = 64
	// saturatedLookupBytesPerSecond applies while the node refuses its own clients.
	saturatedLookupBytesPerSecond = 256 << 10
)

// AddTransactions implements ingress.Node.
func (n *node) AddTransactions(ctx context.Context, transactions []types.RawTransaction, checkedHeight uint64) ([]error, error) {
	return callOnLoop(ctx, n.loop, wire.PriorityBlock, func(respond func([]error)) {
		respond(n.replica.Pool.Add(transactions, checkedHeight))
	})
}

// SubmitEvidence implements api.Node.
func (n *node) SubmitEvidence(ctx context.Context, sender string, votes []types.Aggregate, evidence []types.Evidence) ([]enforcer.Verdict, error) {
	return callOnLoop(ctx, n.loop, wire.PriorityBackground, func(respond func([]enforcer.Verdict)) {
		n.replica.Enforcer.Submit(sender, votes, evidence, respond)
	})
}

// lookupPayload is a request or response that ingress encodes.
type lookupPayload []byte

func (p *lookupPayload) Code(c *codec.Coder) { c.Rest((*[]byte)(p)) }

// CallPeers implements ingress.Node.
func (n *node) CallPeers(ctx context.Context, requests []ingress.PeerRequest) ([][]byte, error) {
	return callOnLoop(ctx, n.loop, wire.PriorityBlock, func(respond func([][]byte)) {
		replies, pendingCount := make([][]byte, len(requests)), 0
		for index, request := range requests {
			peer, isConnected := n.replica.Peers.FindPreferred(request.Validator)
			if !isConnected {
				continue
			}
			pendingCount++
			loop.Call(n.replica.Context, peer, wire.KindLookupRequest, new(lookupPayload(request.Payload)), n.replica.Context.Slot/2, func(reply *lookupPayload, err error) {
				if err == nil {
					replies[index] = *reply
				}
				if pendingCount--; pendingCount == 0 {
					respond(replies)
				}
			})
		}
		if pendingCount == 0 {
			respond(replies)
		}
	})
}

// serveLookups has one job at a time on LaneLookup, so that one peer's backlog
// does not delay the lookups of other peers.
func serveLookups(ctx *loop.Context, isSaturated func() bool, serveLookup func(request []byte) []byte) {
	type lookup struct {
		request []byte
		respond func(codec.Value)
	}
	var queue fairqueue.Queue[types.NodeID, lookup]
	var isServing bool
	var serveNext func()
	serveNext = func() {
		if isServing = queue.Len() > 0; !isServing {
			return
		}
		_, next := queue.Pop()
		var response lookupPayload
		ctx.Run(loop.LaneLookup, func() { response = serveLookup(next.request) }, func() {
			next.respond(&response)
			if isSaturated() {
				ctx.After(time.Duration(len(next.request)+len(response))*time.Second/saturatedLookupBytesPerSecond, serveNext)
			} else {
				serveNext()
			}
		})
	}
	loop.Serve(ctx, wire.KindLookupRequest, func(peer wire.Peer, request *lookupPayload, respond func(codec.Value)) {
		if queue.CountValues(peer.Node) == maxLookupsPerPeer {
			respond(new(lookupPayload))
			return
		}
		ctx.ExemptMessage()
		if queue.Push(peer.Node, lookup{*request, respond}); !isServing {
			serveNext()
		}
	})
}
