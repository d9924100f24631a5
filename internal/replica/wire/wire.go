// Package wire names the peers and the kinds of message that they exchange.
// The component that handles a kind defines its payload.
package wire

import (
	"fmt"

	"marlowe.example/marrow/types"
)

// Peer is one running process of a node. A failover pair is two peers.
type Peer struct {
	Node types.NodeID
	// Instance is random per process.
	Instance uint64
}

func (p Peer) String() string { return fmt.Sprintf("%d/%016x", p.Node, p.Instance) }

// Priority orders traffic. A message never queues behind a later priority.
type Priority uint8

// The priorities, most urgent first.
const (
	PriorityConsensus Priority = iota
	PriorityBlock
	PriorityBackground
	PriorityCount = 3
)

// Kind identifies a payload's type.
type Kind uint8

// The message kinds. A response's kind follows that of its request. The values
// are part of the protocol, so new kinds go last.
const (
	KindPresence Kind = iota + 1
	KindProposal
	KindAnnouncement
	KindShares
	KindLateVotes
	KindTimeout
	KindStatus
	KindSubscribe
	KindQuery
	KindQueryReply
	KindDuplicate
	KindEnvelope
	KindBulkEnvelope
	KindSegment
	KindRepairRequest
	KindRepairResponse
	KindAcknowledgments
	KindTransactions
	KindCandidateRequest
	KindCandidateResponse
	KindCandidatePieceRequest
	KindCandidatePieceResponse
	KindPieceRequest
	KindPieceResponse
	KindSyncRequest
	KindSyncResponse
	KindSnapshotRequest
	KindSnapshotResponse
	KindErasRequest
	KindErasResponse
	KindStepsRequest
	KindStepsResponse
	KindEvidence
	KindStrayVotes
	KindForkNotice
	KindForkRequest
	KindForkResponse
	KindLookupRequest
	KindLookupResponse
	KindArchiveRequest
	KindArchiveResponse
	KindFrontierRequest
	KindFrontierResponse
	KindRepairInquiry
	KindRepairOffer
	KindVoteCheckRequest
	KindVoteCheckResponse
	KindBatch
	KindCompressedBatch
	KindBatchReminder
	KindOrderReport
	KindHandover
	KindBatchConfirmation
	KindIDNotice
	KindForkSuspicion
	KindIncarnation
	KindAttestationRequest
	KindAttestationResponse
	KindPairNotice
	KindPartnerQuery
	KindPartnerApproval
	KindCount
)

// BaseKindCount is the KindCount of the release with types.MinPeerProtocolVersion. A later kind must be
// optional, because it is not sent to a peer that lacks it.
const BaseKindCount = KindIncarnation

const (
	maxControlBytes = 32 << 10
	maxProofBytes   = 2 << 20
	maxSegmentBytes = 4 << 20
	// MaxBlockMessageBytes holds the largest block with its votes and results.
	MaxBlockMessageBytes = types.MaxBlockBytesLimit + 6<<20 + types.MaxLaterOutcomesPerBlock*types.MaxLaterOutcomeBytes
)

var kinds = [KindCount]struct {
	name     string
	priority Priority
	maxBytes int
}{
	KindCandidatePieceRequest:  {"candidate_piece_request", PriorityConsensus, maxControlBytes},
	KindCandidatePieceResponse: {"candidate_piece_response", PriorityBlock, maxProofBytes},
	KindPieceRequest:           {"piece_request", PriorityConsensus, maxControlBytes},
	KindPieceResponse:          {"piece_response", PriorityBackground, maxProofBytes},

	KindAttestationRequest:  {"attestation_request", PriorityBlock, maxProofBytes},
	KindAttestationResponse: {"attestation_response", PriorityConsensus, maxControlBytes},

	KindPairNotice:      {"pair_notice", PriorityConsensus, maxControlBytes},
	KindPartnerQuery:    {"partner_query", PriorityConsensus, maxProofBytes},
	KindPartnerApproval: {"partner_approval", PriorityConsensus, maxControlBytes},

	KindPresence:          {"presence", PriorityConsensus, maxControlBytes},
	KindProposal:          {"proposal", PriorityConsensus, maxProofBytes},
	KindAnnouncement:      {"announcement", PriorityConsensus, maxProofBytes},
	KindShares:            {"shares", PriorityConsensus, maxControlBytes},
	KindLateVotes:         {"late_votes", PriorityBlock, maxControlBytes},
	KindTimeout:           {"timeout", PriorityConsensus, maxProofBytes},
	KindStatus:            {"status", PriorityConsensus, maxProofBytes},
	KindSubscribe:         {"subscribe", PriorityConsensus, maxControlBytes},
	KindEnvelope:          {"envelope", PriorityConsensus, maxSegmentBytes + maxControlBytes},
	KindBulkEnvelope:      {"bulk_envelope", PriorityBlock, maxSegmentBytes + maxControlBytes},
	KindQuery:             {"query", PriorityConsensus, maxProofBytes},
	KindQueryReply:        {"query_reply", PriorityConsensus, maxProofBytes},
	KindDuplicate:         {"duplicate", PriorityConsensus, maxControlBytes},
	KindSegment:           {"segment", PriorityConsensus, maxSegmentBytes},
	KindBatch:             {"batch", PriorityBlock, maxProofBytes},
	KindBatchReminder:     {"batch_reminder", PriorityBlock, maxControlBytes},
	KindRepairInquiry:     {"repair_inquiry", PriorityConsensus, maxControlBytes},
	KindRepairOffer:       {"repair_offer", PriorityBlock, maxControlBytes},
	KindRepairRequest:     {"repair_request", PriorityConsensus, maxControlBytes},
	KindRepairResponse:    {"repair_response", PriorityBlock, 2 * maxSegmentBytes},
	KindCompressedBatch:   {"compressed_batch", PriorityBlock, maxProofBytes},
	KindOrderReport:       {"order_report", PriorityConsensus, maxControlBytes},
	KindHandover:          {"handover", PriorityConsensus, maxControlBytes},
	KindBatchConfirmation: {"batch_confirmation", PriorityConsensus, maxControlBytes},
	KindIDNotice:          {"id_notice", PriorityConsensus, maxControlBytes},
	KindForkSuspicion:     {"fork_suspicion", PriorityConsensus, maxControlBytes},
	KindIncarnation:       {"incarnation", PriorityConsensus, maxControlBytes},
	KindAcknowledgments:   {"acknowledgments", PriorityConsensus, maxControlBytes},
	KindTransactions:      {"transactions", PriorityBlock, maxSegmentBytes},
	KindCandidateRequest:  {"candidate_request", PriorityConsensus, maxControlBytes},
	KindCandidateResponse: {"candidate_response", PriorityBlock, MaxBlockMessageBytes},
	KindSyncRequest:       {"sync_request", PriorityBlock, maxControlBytes},
	KindSyncResponse:      {"sync_response", PriorityBackground, MaxBlockMessageBytes},
	KindSnapshotRequest:   {"snapshot_request", PriorityBlock, maxControlBytes},
	KindSnapshotResponse:  {"snapshot_response", PriorityBackground, 5 * maxSegmentBytes},
	KindErasRequest:       {"eras_request", PriorityBlock, maxControlBytes},
	KindErasResponse:      {"eras_response", PriorityBackground, 2 * maxSegmentBytes},
	KindStepsRequest:      {"steps_request", PriorityBlock, maxControlBytes},
	KindStepsResponse:     {"steps_response", PriorityBackground, MaxBlockMessageBytes},
	KindEvidence:          {"evidence", PriorityBlock, maxSegmentBytes},
	KindStrayVotes:        {"stray_votes", PriorityBackground, maxProofBytes},
	KindVoteCheckRequest:  {"vote_check_request", PriorityBackground, maxSegmentBytes},
	KindVoteCheckResponse: {"vote_check_response", PriorityBackground, maxControlBytes},
	KindForkNotice:        {"fork_notice", PriorityBackground, maxProofBytes},
	KindForkRequest:       {"fork_request", PriorityBackground, maxControlBytes},
	KindForkResponse:      {"fork_response", PriorityBackground, 2 * maxSegmentBytes},
	KindLookupRequest:     {"lookup_request", PriorityBlock, maxProofBytes},
	KindLookupResponse:    {"lookup_response", PriorityBlock, maxProofBytes},
	KindArchiveRequest:    {"archive_request", PriorityBackground, maxControlBytes},
	KindArchiveResponse:   {"archive_response", PriorityBackground, MaxBlockMessageBytes},
	KindFrontierRequest:   {"frontier_request", PriorityBlock, maxControlBytes},
	KindFrontierResponse:  {"frontier_response", PriorityBlock, maxProofBytes},
}

// IsValid reports whether the protocol defines the kind.
func (k Kind) IsValid() bool { return k > 0 && k < KindCount }

// IsRelayable reports whether an envelope may carry the kind. Rule 14 needs the
// connection itself, and neither blocks nor other envelopes fit.
func (k Kind) IsRelayable() bool {
	needsConnection := k == KindDuplicate || k == KindPartnerQuery || k == KindPartnerApproval
	return k.IsValid() && !needsConnection && k.MaxBytes() <= maxSegmentBytes
}

// IsRelayedRequest reports whether requests of the kind and their responses use relays. Any other data
// has sources that a direct connection reaches, but only certain nodes can look up and attest a payment's IDs.
func (k Kind) IsRelayedRequest() bool { return k == KindAttestationRequest || k == KindLookupRequest }

// MaxBytes returns the payload size limit of a valid kind.
func (k Kind) MaxBytes() int { return kinds[k].maxBytes }

// Priority returns the priority of a valid kind.
func (k Kind) Priority() Priority { return kinds[k].priority }

func (k Kind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("kind_%d", uint8(k))
	}
	return kinds[k].name
}
