package keeper

import (
	"slices"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// referenceDepth is how far below the tip the named block is, so that a keeper which lags has finalized it too.
const referenceDepth = 4

// Result is the end of a collection.
type Result struct {
	BlockHash types.Hash
	// Attestations are verified and sufficient. They are empty after a failure.
	Attestations []ledger.Attestation
	// UsedIDs are those that any keeper has called used. That keeper may be wrong.
	UsedIDs map[types.IDDigest]bool
}

// sourceState is how far the request to one keeper is.
type sourceState uint8

const (
	stateUnasked sourceState = iota
	statePending
	// stateLate is pending, but no longer expected to answer.
	stateLate
	stateAttested
	stateFailed
)

type source struct {
	node  types.NodeID
	scope ledger.Scope
	state sourceState
	task  *resolver.Task
}

// collection asks one of the member's nodes, and else a majority of the archive nodes.
type collection struct {
	*Keeper
	request  request
	sources  []*source
	majority int
	result   Result
	// done is nil after the end.
	done func(Result)
}

// Collect gets the attestations for the ids of one bundle. member has signed all its transactions, or is "".
// done runs once, from a later event.
func (k *Keeper) Collect(member string, ids []types.IDDigest, done func(Result)) {
	registry := k.Chain.Registry()
	c := &collection{Keeper: k, majority: registry.GetArchiveMajority(), done: done}
	c.request = request{height: registry.Height - uint64(min(referenceDepth, len(registry.RecentHashes))), ids: ids}
	c.request.blockHash, _ = k.findBlockHash(c.request.height)
	memberNodes := k.sortSources(registry.ListMemberNodes(member))
	for _, node := range memberNodes {
		c.sources = append(c.sources, &source{node: node, scope: ledger.ScopeOwnMember})
	}
	for _, node := range k.sortSources(registry.ListActingArchiveNodes()) {
		if !slices.Contains(memberNodes, node) {
			c.sources = append(c.sources, &source{node: node, scope: ledger.ScopeAllMembers})
		}
	}
	k.requestMemberNodes(memberNodes)
	c.querySources()
}

func (c *collection) countSources(scope ledger.Scope, states ...sourceState) (count int) {
	for _, candidate := range c.sources {
		if candidate.scope == scope && slices.Contains(states, candidate.state) {
			count++
		}
	}
	return count
}

// hasEnough reports whether the sources in states would be a keeper.
func (c *collection) hasEnough(states ...sourceState) bool {
	return c.countSources(ledger.ScopeOwnMember, states...) > 0 ||
		c.countSources(ledger.ScopeAllMembers, states...) >= c.majority
}

// querySources asks usable keepers until the timely ones suffice. If those cannot, it asks the others too.
// A silent one is asked only if the late ones cannot suffice either: requests to it would fill the resolver's window.
func (c *collection) querySources() {
	if !c.hasEnough(stateUnasked, statePending, stateLate, stateAttested) {
		c.result.Attestations = nil
		c.finishCollection()
		return
	}
	for _, asksAll := range []bool{false, true} {
		for _, candidate := range c.sources {
			if !asksAll && c.hasEnough(statePending, stateAttested) {
				return
			}
			if candidate.state == stateUnasked && (c.isUsable(candidate.node) || (asksAll && !c.isSilent(candidate.node))) {
				c.querySource(candidate)
			}
		}
		if c.hasEnough(statePending, stateAttested) {
			return
		}
	}
	if c.hasEnough(statePending, stateLate, stateAttested) {
		return
	}
	for _, candidate := range c.sources {
		if candidate.state == stateUnasked {
			c.querySource(candidate)
		}
	}
}

func (c *collection) finishCollection() {
	for _, asked := range c.sources {
		asked.task.Cancel()
	}
	done := c.done
	c.done, c.result.BlockHash = nil, c.request.blockHash
	c.ctx.After(0, func() { done(c.result) })
}

func (c *collection) querySource(asked *source) {
	sent, isSelf := c.request, c.Peers.IsSelf(asked.node)
	sent.scope, asked.state = asked.scope, statePending
	hedgeDelay, receivedBytes := c.GetHedgeDelay(), c.countReceivedBytes(asked.node)
	if isSelf {
		// A node that is only busy must not move its load to the archive nodes.
		hedgeDelay = c.ctx.Slot / 2
		c.attestLocally(asked, &sent)
	} else {
		c.Peers.Dials.AfterDial(asked.node, func() {
			if c.done != nil {
				c.fetchAttestation(asked, &sent)
			}
		})
	}
	c.ctx.After(hedgeDelay, func() {
		if asked.state == statePending && c.done != nil {
			asked.state = stateLate
			c.suspendSource(asked.node)
			if !isSelf {
				c.silentAtBytes[asked.node] = receivedBytes
			}
			c.querySources()
		}
	})
}

func (c *collection) attestLocally(asked *source, sent *request) {
	attest := c.prepareAttestation(sent)
	var answer *response
	c.ctx.Run(loop.LaneIDs, func() {
		if attest != nil {
			answer = attest()
		}
	}, func() { c.handleResponse(asked, c.TransportKey.PublicKey(), answer) })
}

func (c *collection) fetchAttestation(asked *source, sent *request) {
	c.usesPeersUntil = c.ctx.Elapsed() + recentRequestSlots*c.ctx.Slot
	node, _ := c.Chain.Registry().FindActingNode(asked.node)
	probeIfSilent := c.WatchSilence(asked.node)
	asked.task = resolver.Fetch(c.Resolver, resolver.Request[response]{
		Class: resolver.Live, Origin: resolver.LocalOrigin, Kind: wire.KindAttestationRequest, Message: sent,
		ListSources: func() []wire.Peer { return c.Peers.ListRequestSources(asked.node, wire.KindAttestationRequest) },
		Validate: func(_ wire.Peer, answer *response, finish func(error)) {
			// An invalid signature blocks no peer, because its key may just have been replaced.
			if finish(nil); len(answer.usedIndexes) > 0 {
				c.handleResponse(asked, node.TransportKey, answer)
				return
			}
			// A disseminator would block this node for forwarding an invalid signature.
			c.ctx.Run(loop.LaneAttestations, func() {
				message := sent.buildSignedMessage(c.ctx.GenesisHash)
				if !ed25519.VerifyCached(node.TransportKey, message, answer.signature) {
					answer = nil
				}
			}, func() { c.handleResponse(asked, node.TransportKey, answer) })
		},
		Timeout: c.ctx.Tuning().Fetch.LookupTimeout,
		OnFailure: func() {
			probeIfSilent()
			c.handleResponse(asked, node.TransportKey, nil)
		},
	})
}

// handleResponse takes a verified answer, or nil.
func (c *collection) handleResponse(asked *source, key types.PublicKey, answer *response) {
	if answer == nil || len(answer.usedIndexes) > 0 {
		c.handleFailure(asked, answer)
		return
	}
	if delete(c.silentAtBytes, asked.node); asked.state == statePending {
		delete(c.suspendedUntil, asked.node)
	}
	if asked.state = stateAttested; c.done == nil {
		return
	}
	if asked.scope == ledger.ScopeOwnMember {
		c.result.Attestations = nil
	}
	attestation := ledger.Attestation{Scope: asked.scope, Key: key, Signature: answer.signature}
	if c.result.Attestations = append(c.result.Attestations, attestation); c.hasEnough(stateAttested) {
		c.finishCollection()
	}
}

func (c *collection) handleFailure(asked *source, answer *response) {
	// A peer that calls new IDs used delays every bundle, like one that does not answer.
	if asked.state = stateFailed; answer == nil || !c.Peers.IsSelf(asked.node) {
		c.suspendSource(asked.node)
	}
	if c.done == nil {
		return
	}
	if answer != nil {
		c.addUsedIDs(answer.usedIndexes)
	}
	c.querySources()
}

func (c *collection) addUsedIDs(indexes []uint16) {
	if c.result.UsedIDs == nil {
		c.result.UsedIDs = map[types.IDDigest]bool{}
	}
	for _, index := range indexes {
		if int(index) < len(c.request.ids) {
			c.result.UsedIDs[c.request.ids[index]] = true
		}
	}
}
