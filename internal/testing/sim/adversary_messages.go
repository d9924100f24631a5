package sim

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/compression"
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// A new message kind needs a case in buildPayload if replicas rarely send it, and one in
// signPayload if it has a signature of its sender. TestAdversarySendsEveryKind checks both.

const (
	signatureBytes = len(types.Signature{})
	// maxListedKeys fit one reminder, inquiry or offer.
	maxListedKeys = 64
)

func isResponse(kind wire.Kind) bool { return strings.HasSuffix(kind.String(), "_response") }

func isReply(kind wire.Kind) bool {
	return isResponse(kind) || kind == wire.KindQueryReply || kind == wire.KindDuplicate
}

// encodeFields concatenates values of package codec, byte slices, and numbers of a fixed size.
func encodeFields(fields ...any) (encoded []byte) {
	for _, field := range fields {
		if value, hasLayout := field.(codec.Value); hasLayout {
			encoded = codec.Append(encoded, value)
		} else {
			encoded = testnet.Must(binary.Append(encoded, binary.BigEndian, field))
		}
	}
	return encoded
}

// buildPayload returns a new valid message of kind, or nil if only samples provide that kind.
func (a *adversary) buildPayload(kind wire.Kind) []byte {
	c, height := a.cluster, a.random.Uint64N(a.cluster.Height()+2)
	if request := a.buildRequest(kind, height); request != nil {
		return encodeFields(a.random.Uint64(), request)
	}
	switch kind {
	case wire.KindBatch:
		return c.signBatch(a.drawBatchHeader(), a.drawTransactions())
	case wire.KindCompressedBatch:
		return a.buildCompressedBatch()
	case wire.KindOrderReport:
		return encodeFields(a.turn.View, new(c.drawNodes(0.5)), new(c.drawNodes(0.5)))
	case wire.KindBatchConfirmation:
		return encodeFields(a.random.Uint64(), a.random.Uint64())
	case wire.KindIDNotice:
		return encodeFields(a.turn.View, a.random.IntN(2) == 0)
	case wire.KindIncarnation:
		identity := signer.Identity{
			ID: types.IncarnationID{byte(a.random.Uint32())}, IsMarkedStandby: a.random.IntN(2) == 0,
		}
		return codec.Encode(&fencing.Notice{Identity: identity, IsImpaired: a.random.IntN(2) == 0})
	case wire.KindPairNotice:
		return codec.Encode(&fencing.PairNotice{NeedsPartner: a.random.IntN(2) == 0, Partner: a.drawIncarnation()})
	case wire.KindPartnerApproval:
		return codec.Encode(a.buildPartnerApproval())
	case wire.KindPartnerQuery:
		status := protocol.Status{Finality: protocol.Proof{Justification: *a.replica.Chain.Finality()}}
		return codec.Encode(&protocol.PartnerQuery{PartnerApproval: *a.buildPartnerApproval(), Listed: a.drawIncarnation(), Status: status})
	case wire.KindForkSuspicion:
		return encodeFields(a.random.IntN(2) == 0)
	case wire.KindHandover:
		return encodeFields(a.turn.View, new(types.Hash), new(c.drawNodes(0.5)))
	case wire.KindEnvelope, wire.KindBulkEnvelope:
		return a.buildEnvelope(kind)
	case wire.KindBatchReminder, wire.KindRepairInquiry, wire.KindRepairOffer:
		return encodeKeys(a.drawUnknownKeys(drawElement(a.random, 1, maxListedKeys)))
	case wire.KindQuery:
		return codec.Encode(&protocol.Query{Nonce: protocol.NewNonce(a.random.Uint64())})
	case wire.KindQueryReply:
		return a.buildQueryReply(protocol.NewNonce(a.random.Uint64()))
	case wire.KindDuplicate:
		return encodeFields(drawElement(a.random, 0, a.random.Uint64()))
	case wire.KindSubscribe:
		return codec.Encode(&protocol.Subscription{View: a.turn.View})
	case wire.KindLateVotes, wire.KindStrayVotes:
		return codec.Encode(a.drawStrayVotes())
	case wire.KindEvidence:
		evidence := c.signDoubleVoteFrom(futureRound+height, a.peer.Node)
		records := drawElement(a.random, encodeFields(uint32(0)), encodeFields(uint32(1), &evidence))
		return encodeFields(new(c.drawNodes(0.3)), c.drawBool(0.5), new(c.drawNodes(0.3)), records)
	case wire.KindForkNotice:
		if branch, err := voteindex.ReadBranch(a.replica.Store, max(height, 1)); err == nil {
			return codec.Encode(branch)
		}
	}
	if isResponse(kind) {
		return encodeFields(height, &resolver.Envelope{IsRefused: true, WaitMicroseconds: a.random.Uint32()})
	}
	return nil
}

// buildRequest returns the body of a request for height, or nil.
func (a *adversary) buildRequest(kind wire.Kind, height uint64) []byte {
	c := a.cluster
	era, hash := c.Registry().Set.Era(), &c.history.hashes[min(height, uint64(len(c.history.hashes)-1))]
	switch kind {
	case wire.KindArchiveRequest, wire.KindFrontierRequest:
		return encodeFields(height)
	case wire.KindErasRequest, wire.KindStepsRequest:
		return encodeFields(a.random.Uint64N(era+1), era, height)
	case wire.KindForkRequest:
		return encodeFields(uint32(1), height, height)
	case wire.KindRepairRequest:
		// The key of a segment is its view and index.
		return encodeFields(a.turn.View, a.random.Uint64N(4), a.getDictionary().ID)
	case wire.KindCandidateRequest:
		return encodeFields(hash)
	case wire.KindPieceRequest, wire.KindCandidatePieceRequest:
		return encodeFields(hash, height, uint32(1), uint16(0), a.getDictionary().ID)
	case wire.KindLookupRequest:
		return encodeFields(uint8(0), height, height, uint32(1), types.IDDigest(hash[:]))
	case wire.KindAttestationRequest:
		return encodeFields(height, hash, uint8(a.random.IntN(2)), uint32(1), types.IDDigest(hash[:]))
	case wire.KindVoteCheckRequest:
		return encodeFields(a.drawStrayVotes())
	}
	return nil
}

func (a *adversary) drawStrayVotes() *strayMessage {
	const roundCount = 1 << 20
	return new(strayMessage(a.cluster.signStrayVotes(a.peer.Node, futureRound+a.random.Uint64N(roundCount), 1)))
}

func (a *adversary) drawUnknownKeys(count int) []broadcast.Key {
	keys := make([]broadcast.Key, count)
	for index := range keys {
		binary.BigEndian.PutUint64(keys[index][:], a.random.Uint64())
	}
	return keys
}

func encodeKeys(keys []broadcast.Key) []byte { return encodeFields(uint32(len(keys)), keys) }

func (a *adversary) getDictionary() *compression.Dictionary {
	if registry := a.cluster.Registry(); a.dictionary == nil || a.dictionaryRevision != registry.Revision {
		a.dictionary, a.dictionaryRevision = compression.NewDictionary(registry.Members), registry.Revision
	}
	return a.dictionary
}

func (a *adversary) drawNode() types.NodeID { return drawElement(a.random, a.cluster.Hosts...).Node }

// batchHeader has the layout of the header of wire.KindBatch.
type batchHeader struct {
	signer, leader             types.NodeID
	shape                      broadcast.Shape
	relays                     types.Bitmap
	sites                      []types.Bitmap
	era, height, checkedHeight uint64
}

func (h *batchHeader) Code(c *codec.Coder) {
	c.Fixed(encodeFields(h.signer, h.leader, h.shape, &h.relays))
	codec.Slice(c, &h.sites, len(h.sites))
	c.Fixed(encodeFields(h.era, h.height, h.checkedHeight))
}

// signBatch returns the payload of a batch with header and transactions.
func (c *Cluster) signBatch(header *batchHeader, transactions []byte) []byte {
	digest := hashBatch(header, transactions)
	return encodeFields(c.signInDomain(header.signer, "batch", &digest), header, transactions)
}

func hashBatch(header *batchHeader, transactions []byte) types.Hash {
	return types.HashInDomain("batch-content", header, hashBytes(transactions))
}

func hashBytes(data []byte) *types.Hash { return new(types.Hash(sha256.Sum256(data))) }

func (c *Cluster) signInDomain(signer types.NodeID, domainName string, values ...codec.Value) []byte {
	message := codec.Append(types.EncodeInDomain(domainName, &c.GenesisHash), values...)
	return new(c.TransportKeys[signer].SignMessage(message))[:]
}

func (a *adversary) drawBatchHeader() *batchHeader {
	const maxAgeBlocks = 6
	c, site := a.cluster, a.cluster.drawNodes(0.5)
	height := drawElement(a.random, c.Height(), c.Height()+1, c.Height()-min(c.Height(), a.random.Uint64N(maxAgeBlocks)))
	return &batchHeader{
		signer: a.peer.Node, leader: drawElement(a.random, a.turn.Leader, a.drawNode()),
		shape:  drawElement(a.random, broadcast.ShapeBulk, broadcast.ShapeShallow, broadcast.ShapeDirect),
		relays: c.drawNodes(0.7), sites: []types.Bitmap{site, c.drawNodes(1).Subtract(site)}[:a.random.IntN(3)],
		era: c.Registry().Set.Era(), height: height, checkedHeight: drawElement(a.random, height, a.random.Uint64()),
	}
}

// drawTransactions returns no transaction, or copies of one that a client has signed.
func (a *adversary) drawTransactions() []byte {
	requests := drawElement(a.random, nil, a.cluster.requests, a.cluster.decidedRequests)
	if len(requests) == 0 {
		return nil
	}
	return bytes.Repeat(drawElement(a.random, requests...).transaction.Bytes, drawElement(a.random, 1, 1, 4))
}

func (a *adversary) buildCompressedBatch() []byte {
	if a.largeTransaction == nil || a.cluster.drawBool(0.1) {
		a.largeTransaction = a.cluster.signRandomTransfers(1, true)
	}
	signed, dictionary := a.cluster.signBatch(a.drawBatchHeader(), a.largeTransaction), a.getDictionary()
	prefix := encodeFields(bytes.TrimSuffix(signed, a.largeTransaction), dictionary.ID)
	return dictionary.AppendFrame(prefix, a.largeTransaction)
}

// buildEnvelope addresses a variant of any kind to a random host.
func (a *adversary) buildEnvelope(kind wire.Kind) []byte {
	destination, innerKind := drawElement(a.random, a.cluster.Hosts...), a.drawVariedKind()
	if !innerKind.IsRelayable() {
		innerKind = wire.KindPresence
	}
	sample := a.drawSample(innerKind)
	if sample == nil || !destination.IsRunning() {
		return nil
	}
	sequence := uint64(a.Elapsed()) + a.random.Uint64N(64)
	return a.signPayload(kind, encodeFields(make([]byte, signatureBytes),
		a.peer, destination.Peer(), sequence, a.cluster.Height(), innerKind, a.drawVariant(innerKind, sample)))
}

// signPayload makes the adversary the signer of payload, which it may modify.
func (a *adversary) signPayload(kind wire.Kind, payload []byte) []byte {
	// A segment names its signer after the view and the index, and an envelope at the start of its header.
	const segmentSignerOffset, envelopeHeaderBytes = 12, 41
	c, self := a.cluster, a.peer.Node
	content := payload[min(signatureBytes, len(payload)):]
	var proposal protocol.Proposal
	var shares protocol.Shares
	var timeout protocol.Timeout
	switch {
	case kind == wire.KindSegment && len(content) > segmentSignerOffset:
		copy(content[segmentSignerOffset:], encodeFields(self))
		copy(content, encodeFields(a.findOwnView(types.View(binary.BigEndian.Uint64(content)))))
		copy(payload, c.signInDomain(self, "segment", hashBytes(content)))
	case (kind == wire.KindEnvelope || kind == wire.KindBulkEnvelope) && len(content) >= envelopeHeaderBytes:
		copy(content, encodeFields(a.peer))
		header := resolver.Encoded(content[:envelopeHeaderBytes])
		copy(payload, c.signInDomain(self, "envelope", &header, hashBytes(content[envelopeHeaderBytes:])))
	case kind == wire.KindBatch || kind == wire.KindCompressedBatch:
		return a.buildPayload(kind) // It draws every field.
	case kind == wire.KindProposal && codec.Decode(payload, &proposal) == nil:
		proposal.Leader, proposal.View = self, a.findOwnView(proposal.View)
		if c.drawBool(0.3) {
			a.varyTerms(&proposal)
		}
		a.host.signProposal(&proposal)
		return codec.Encode(&proposal)
	case kind == wire.KindShares && codec.Decode(payload, &shares) == nil:
		shares.Validator = self
		if a.cluster.drawBool(0.3) {
			shares.Terms.Kind, shares.IsCandidate = a.drawPermitKind(), a.cluster.drawBool(0.5)
		}
		a.signShares(&shares)
		return codec.Encode(&shares)
	case kind == wire.KindTimeout && codec.Decode(payload, &timeout) == nil:
		timeout.Share = c.Signers[self].Sign(timeout.Status.GetView().TimeoutMessage(c.GenesisHash))
		return codec.Encode(&timeout)
	}
	return payload
}

// findOwnView returns the first of the next few views that the adversary leads, or else first.
func (a *adversary) findOwnView(first types.View) types.View {
	const searchedViewCount = 4
	for offset := range types.View(searchedViewCount) {
		if a.turn.Schedule != nil && a.turn.FindLeader(first+offset) == a.peer.Node {
			return first + offset
		}
	}
	return first
}

// signShares sets the shares of the vote and the approval that shares has.
func (a *adversary) signShares(shares *protocol.Shares) {
	if shares.Terms.Kind == types.PermitOrdinary {
		shares.Terms, shares.IsCandidate = types.PermitTerms{}, false
	}
	for signed, share := range shares.All {
		*share = a.cluster.Signers[a.peer.Node].Sign(signed.BuildMessage(a.cluster.GenesisHash))
	}
}
