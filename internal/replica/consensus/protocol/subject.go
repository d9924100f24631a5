package protocol

import (
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// Subject is what one BLS signature signs. Exactly one of the first three fields is not zero.
type Subject struct {
	Vote, Approval types.Link
	Timeout        types.View
	// Terms and IsCandidate belong to Approval.
	Terms       types.PermitTerms
	IsCandidate bool
}

// BuildMessage returns the signed bytes.
func (s Subject) BuildMessage(genesisHash types.Hash) []byte {
	switch {
	case s.Timeout != 0:
		return s.Timeout.TimeoutMessage(genesisHash)
	case s.IsVote():
		return s.Vote.VoteMessage(genesisHash)
	default:
		return s.Terms.BuildApprovalMessage(genesisHash, s.Approval, s.IsCandidate)
	}
}

// IsVote reports whether signatures of the subject are slashable.
func (s Subject) IsVote() bool { return s.Vote != types.Link{} }

// All yields the subjects that s signs, each with its share.
func (s *Shares) All(yield func(Subject, *bls.Share) bool) {
	if s.Vote != nil && !yield(Subject{Vote: s.Vote.Link}, &s.Vote.Share) {
		return
	}
	if s.Approval != nil {
		yield(Subject{Approval: s.Approval.Link, Terms: s.Terms, IsCandidate: s.IsCandidate}, &s.Approval.Share)
	}
}

// CompressVote returns the vote in the form that the slasher takes, unless it is absent
// or malformed.
func (s *Shares) CompressVote(scheme bls.Scheme) (types.Aggregate, bool) {
	if s.Vote == nil {
		return types.Aggregate{}, false
	}
	signature, err := scheme.Aggregate([]bls.Share{s.Vote.Share})
	signers := types.Multisignature{Signers: types.NewBitmap(s.Validator), Signature: signature}
	return types.Aggregate{Link: s.Vote.Link, Multisignature: signers}, err == nil
}
