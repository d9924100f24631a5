package types

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	// MaxRemovalsPerProposal bounds Proposal.Validators.
	MaxRemovalsPerProposal = 256
	// MaxProposalReasonBytes bounds Proposal.Reason.
	MaxProposalReasonBytes = 512

	maxParameterNameBytes = 64
)

// ProposalKind names what a proposal does once two thirds of the stake approve it.
type ProposalKind string

// The kinds of proposals, each with the Proposal fields that it uses.
const (
	ProposalApproveStake    ProposalKind = "approve-stake"     // Member, Value (its stake in minor units)
	ProposalRemoveValidator ProposalKind = "remove-validator"  // Validators
	ProposalSuspend         ProposalKind = "suspend"           // Member
	ProposalResume          ProposalKind = "resume"            // Member
	ProposalSetParameter    ProposalKind = "set-parameter"     // Parameter, Value
	ProposalReplaceOwnerKey ProposalKind = "replace-owner-key" // Member, OwnerKey
	ProposalSetArchiveNodes ProposalKind = "set-archive-nodes" // ArchiveNodes
)

// Proposal is a decision of the members. Fields that its kind does not use must be zero.
type Proposal struct {
	Kind       ProposalKind  `json:"kind"`
	Member     string        `json:"member,omitzero"`
	Validators []NodeID      `json:"validators,omitempty"`
	OwnerKey   PublicKey     `json:"owner_key,omitzero"`
	Parameter  ParameterName `json:"parameter,omitzero"`
	Value      uint64        `json:"value,string,omitzero"`
	// ArchiveNodes is the whole new list.
	ArchiveNodes []ArchiveNode `json:"archive_nodes,omitempty"`
	// Reason is the creator's explanation, for every kind.
	Reason string `json:"reason,omitzero"`
}

// Equal reports whether p and other have the same content.
func (p *Proposal) Equal(other *Proposal) bool {
	return p.Kind == other.Kind && p.Member == other.Member && slices.Equal(p.Validators, other.Validators) &&
		p.OwnerKey == other.OwnerKey && p.Parameter == other.Parameter && p.Value == other.Value &&
		slices.Equal(p.ArchiveNodes, other.ArchiveNodes) && p.Reason == other.Reason
}

// CodeEffect defines the binary layout of all fields except Reason.
func (p *Proposal) CodeEffect(c *codec.Coder) {
	c.String((*string)(&p.Kind), maxOperationKindBytes)
	switch p.Kind {
	case ProposalApproveStake:
		c.String(&p.Member, MaxMemberNameBytes)
		c.Uint64(&p.Value)
	case ProposalRemoveValidator:
		codec.Slice(c, &p.Validators, MaxRemovalsPerProposal)
	case ProposalSuspend, ProposalResume:
		c.String(&p.Member, MaxMemberNameBytes)
	case ProposalSetParameter:
		c.String((*string)(&p.Parameter), maxParameterNameBytes)
		c.Uint64(&p.Value)
	case ProposalReplaceOwnerKey:
		c.String(&p.Member, MaxMemberNameBytes)
		c.Fixed(p.OwnerKey[:])
	case ProposalSetArchiveNodes:
		codec.Slice(c, &p.ArchiveNodes, MaxArchiveNodes)
	default:
		c.Fail(fmt.Errorf("proposal kind %q is unknown", p.Kind))
	}
}

func (p *Proposal) validate() error {
	if !utf8.ValidString(p.Reason) {
		return errors.New("reason is not valid UTF-8")
	}
	switch p.Kind {
	case ProposalRemoveValidator:
		return checkRange("validator count", len(p.Validators), 1, MaxRemovalsPerProposal)
	case ProposalSetParameter:
		return ValidateID(p.Parameter)
	case ProposalSetArchiveNodes:
		return ValidateArchiveNodes(p.ArchiveNodes)
	default:
		return ValidateMemberName(p.Member)
	}
}
