package protocol

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// PartnerApproval tells the other host of a pair that the own approval watermark has Link (rule 14).
type PartnerApproval struct {
	Link  types.Link
	Terms types.PermitTerms
}

// Code defines the binary layout.
func (a *PartnerApproval) Code(c *codec.Coder) {
	a.Link.Code(c)
	codeListedTerms(c, &a.Terms)
}

// PartnerQuery asks the other host of a pair for a PartnerApproval. Status has the proof of the link's source.
type PartnerQuery struct {
	PartnerApproval
	// Listed is the recipient's incarnation if the candidate list of Terms has it, and otherwise zero.
	Listed types.IncarnationID
	Status Status
}

// Code defines the binary layout.
func (q *PartnerQuery) Code(c *codec.Coder) {
	q.PartnerApproval.Code(c)
	q.Listed.Code(c)
	q.Status.Code(c)
}
