package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/compression"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Behavior is a set of deviations from the protocol.
type Behavior uint

// The deviations.
const (
	// Equivocate proposes two blocks in one view, each to its own audience.
	Equivocate Behavior = 1 << iota
	// ProposeOldSource ignores the highest certificates when it leads.
	ProposeOldSource
	// CensorEvidence proposes blocks without evidence, and ignores evidence messages.
	CensorEvidence
	// ForgePermits sends permits and certificates that no quorum has signed.
	ForgePermits
	// DelayProofs shows the proofs of its own views to few validators, or late.
	DelayProofs
	// CompleteProofs aggregates the signatures of other leaders' views, and timeouts.
	CompleteProofs
	// SignEverything answers each proposal and announcement with all its signatures.
	SignEverything
	// SendBadShares signs the wrong message in votes, approvals and timeouts.
	SendBadShares
	// ForgeRecoveryReplies answers queries as an active validator at genesis.
	ForgeRecoveryReplies
	// ClaimDuplicate answers queries, and other messages, with `duplicate`.
	ClaimDuplicate
	// Withhold drops some kinds of message, and all messages to some validators.
	Withhold
	// CorruptMessages changes a byte in some messages.
	CorruptMessages
	// ReplayMessages sends received messages to other validators, much later.
	ReplayMessages
	// ForgeTransfers proposes blocks with an invalid signature or an unauthorized key.
	ForgeTransfers
	// RelayNothing votes and answers probes, but passes on no block data, and proposes empty blocks.
	RelayNothing
	// VaryMessages replaces some kinds of message with a different variant for each peer.
	VaryMessages
	// InjectMessages sends each peer its own variants of those kinds at random times.
	InjectMessages
	// ForgeNotices tells each peer of another incarnation, and asks for the registration of each.
	ForgeNotices
	// VaryPermits proposes any kind of permit, with a list that can have ended incarnations and omit present ones.
	VaryPermits

	behaviorCount = iota
	// leaderBehaviors replace the proposals of the host's replica.
	leaderBehaviors = Equivocate | ProposeOldSource | CensorEvidence | ForgePermits | DelayProofs |
		ForgeTransfers | VaryPermits
)

var blockDataKinds = []wire.Kind{
	wire.KindSegment, wire.KindBatch, wire.KindCompressedBatch, wire.KindRepairResponse,
	wire.KindCandidateResponse, wire.KindCandidatePieceResponse, wire.KindBulkEnvelope,
}

// adversary is the Byzantine part of a process. An ordinary replica follows the
// chain for it, and the adversary edits that replica's messages and adds its own.
// It knows every signature that exists, and holds all Byzantine keys.
type adversary struct {
	*process
	withheldKinds, variedKinds kindSet
	withheldFrom               types.Bitmap
	// editsFields is false for an adversary that avoids invalid proofs, for which it would be ignored.
	editsFields bool
	// streamAudience is set while the adversary publishes its own segment.
	streamAudience *types.Bitmap
	// handledView is the last view for which handleTurn has run.
	handledView types.View
	// dictionary is cached for dictionaryRevision of the registry.
	dictionary         *compression.Dictionary
	dictionaryRevision uint64
	// largeTransaction is the content of the recent compressed batches.
	largeTransaction []byte
	// strategy is empty except in ModeResources.
	strategy strategy
}

func newAdversary(p *process) *adversary {
	c, random := p.cluster, rand.New(rand.NewPCG(p.random.Uint64(), p.random.Uint64()))
	a := &adversary{process: p, withheldKinds: drawKinds(random, 0.25), withheldFrom: c.drawNodes(0.3)}
	if c.config.HasVariants {
		a.variedKinds, a.editsFields = drawKinds(random, drawElement(random, 0.05, 0.3, 1)), c.drawBool(0.7)
		a.After(0, a.injectPeriodically)
	}
	return a
}

func (a *adversary) hasBehavior(behavior Behavior) bool { return a.host.Behavior&behavior != 0 }

func (p *process) sendToNodes(recipients types.Bitmap, kind wire.Kind, payload []byte) {
	for _, local := range p.endpoints {
		if recipients.Has(local.remote.owner.peer.Node) {
			local.sendMessage(kind, payload)
		}
	}
}

func (a *adversary) interceptSend(peer wire.Peer, kind wire.Kind, payload []byte) {
	local := a.findEndpoint(peer)
	isLeaderMessage := a.turn.Leader == a.peer.Node && isLeaderKind(kind)
	switch {
	case local == nil:
	case a.streamAudience != nil:
		if a.streamAudience.Has(peer.Node) {
			local.sendMessage(kind, payload)
		}
	case a.hasBehavior(leaderBehaviors) && isLeaderMessage:
	case a.hasBehavior(RelayNothing) && !isLeaderMessage && slices.Contains(blockDataKinds, kind):
	case a.hasBehavior(Withhold) && (a.withheldKinds[kind] || a.withheldFrom.Has(peer.Node)):
	case a.hasBehavior(ForgeNotices) && kind == wire.KindIncarnation:
		local.sendMessage(kind, a.buildNotice())
	case a.strategy.delayedKinds[kind]:
		a.After(a.strategy.getDelay(a.cluster.Elapsed()), func() { local.sendMessage(kind, payload) })
	case a.hasBehavior(VaryMessages) && a.variedKinds[kind] && a.cluster.drawBool(0.5):
		local.sendVariant(kind, a.drawVariant(kind, payload))
	default:
		local.sendMessage(kind, a.editPayload(kind, payload))
	}
}

func (a *adversary) editPayload(kind wire.Kind, payload []byte) []byte {
	var shares protocol.Shares
	var timeout protocol.Timeout
	switch key := a.cluster.Signers[a.peer.Node]; {
	case a.hasBehavior(CorruptMessages) && len(payload) > 0 && a.cluster.drawBool(0.1):
		payload = bytes.Clone(payload)
		payload[a.random.IntN(len(payload))] ^= 1 << a.random.IntN(8)
	case !a.hasBehavior(SendBadShares):
	case kind == wire.KindShares && codec.Decode(payload, &shares) == nil:
		if signed := drawElement(a.random, shares.Vote, shares.Approval); signed != nil {
			signed.Share = key.Sign(payload)
		}
		return codec.Encode(&shares)
	case kind == wire.KindTimeout && codec.Decode(payload, &timeout) == nil:
		timeout.Share = key.Sign(payload)
		return codec.Encode(&timeout)
	}
	return payload
}

// interceptReceive reports whether the replica gets the message.
func (a *adversary) interceptReceive(local *endpoint, message *Message) bool {
	c := a.cluster
	if message.From.isByzantine() {
		return true
	}
	if a.strategy.ignoredKinds[message.Kind] {
		return false
	}
	if a.hasBehavior(ReplayMessages) && c.drawBool(0.1) {
		a.After(c.drawDuration(drawElement(a.random, Slot/8, 8*Slot)), func() { a.sendToNodes(c.drawNodes(0.5), message.Kind, message.Payload) })
	}
	if a.hasBehavior(SignEverything) {
		a.signRequest(local, message)
	}
	var query protocol.Query
	isQuery := message.Kind == wire.KindQuery && codec.Decode(message.Payload, &query) == nil
	if a.hasBehavior(ClaimDuplicate) && (isQuery || message.Kind == wire.KindStatus) {
		local.sendMessage(wire.KindDuplicate, codec.Encode(&query.Nonce))
	}
	if a.hasBehavior(ForgeRecoveryReplies) && isQuery {
		local.sendMessage(wire.KindQueryReply, a.buildQueryReply(query.Nonce))
		return false
	}
	return !a.hasBehavior(CensorEvidence) || (message.Kind != wire.KindEvidence && message.Kind != wire.KindStrayVotes)
}

// signRequest signs what a proposal or an announcement asks for, with no check.
func (a *adversary) signRequest(local *endpoint, message *Message) {
	var proposal protocol.Proposal
	var proof protocol.Proof
	shares := &protocol.Shares{Validator: a.peer.Node}
	switch {
	case message.Kind == wire.KindProposal && codec.Decode(message.Payload, &proposal) == nil:
		shares.Approval = &protocol.SignedLink{Link: proposal.NextLink(proposal.View)}
		shares.Terms = proposal.ComputeTerms()
	case message.Kind == wire.KindAnnouncement && codec.Decode(message.Payload, &proof) == nil && proof.Permit != nil:
		shares.Vote = &protocol.SignedLink{Link: proof.Permit.Link}
		shares.Approval = &protocol.SignedLink{Link: types.NewFinalizingLink(proof.Permit.Link.Target)}
		shares.Terms = proof.Permit.Terms
	default:
		return
	}
	shares.IsCandidate = shares.Terms.Kind != types.PermitOrdinary && a.cluster.drawBool(0.3)
	a.signShares(shares)
	local.sendMessage(wire.KindShares, codec.Encode(shares))
}

// buildQueryReply returns that of an active validator at genesis.
func (a *adversary) buildQueryReply(nonce protocol.Nonce) []byte {
	reply := &protocol.QueryReply{Nonce: nonce, IsActive: true, IsCurrent: true}
	reply.Status.Finality.Header = a.cluster.Genesis.Header()
	return codec.Encode(reply)
}
