// Package protocol defines the messages of consensus, as peers send them. Nothing in
// them has been verified; package verified has the types that have.
package protocol

import (
	"errors"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/types"
)

// Proof is a path of certificates on one block, optionally continued by a
// permit. As an announcement it is steps 2, 3 and 4 of a view, and asks for a
// vote on the permit.
type Proof struct {
	types.Justification
	Permit *Permit
}

// Code defines the binary layout.
func (p *Proof) Code(c *codec.Coder) {
	p.Justification.Code(c)
	codeOptionalPermit(c, &p.Permit)
}

// getHighestLink returns the link of the permit, or else of the last certificate.
func (p *Proof) getHighestLink() types.Link {
	if p.Permit != nil {
		return p.Permit.Link
	}
	return p.LastLink()
}

// getProvenView returns the view that the proof moves a validator to (rule 6).
func (p *Proof) getProvenView() types.View {
	switch {
	case p == nil || p.Header.Height == 0:
		return types.FirstView(0)
	case p.IsFinal() && p.Header.EndsEra:
		return types.FirstView(p.Header.Era() + 1)
	case p.IsFinal():
		return p.LastLink().View() + 1
	default:
		return p.getHighestLink().View()
	}
}

// TimeoutCertificate is a quorum of timeouts for one view.
type TimeoutCertificate struct {
	View types.View
	types.Multisignature
}

// Code defines the binary layout.
func (t *TimeoutCertificate) Code(c *codec.Coder) {
	t.View.Code(c)
	t.Multisignature.Code(c)
}

// Status is rule 8's proofs. Each optional one is present only while it is
// higher than those above it, and together they prove the sender's view.
type Status struct {
	Finality  Proof
	Certified *Proof
	// Permitted ends with a permit(J).
	Permitted *Proof
	TimedOut  *TimeoutCertificate
}

// Code defines the binary layout.
func (s *Status) Code(c *codec.Coder) {
	s.Finality.Justification.Code(c)
	codec.Optional(c, &s.Certified)
	codec.Optional(c, &s.Permitted)
	codec.Optional(c, &s.TimedOut)
}

// GetView returns the view that the proofs prove.
func (s *Status) GetView() types.View {
	view := max(s.Finality.getProvenView(), s.Certified.getProvenView(), s.Permitted.getProvenView())
	if s.TimedOut != nil {
		return max(view, s.TimedOut.View+1)
	}
	return view
}

// CountFailedViews returns the number of views that have ended since the last finalized block.
func (s *Status) CountFailedViews() int { return int(s.GetView() - s.Finality.getProvenView()) }

// MaxCollectors bounds Proposal.Collectors.
const MaxCollectors = 3

// Proposal is step 1. It asks for approvals of Justification.NextLink(View),
// and has certificates only if it proposes the source's block again. It is
// signed so that peers can relay it.
type Proposal struct {
	Signature ed25519.Signature
	View      types.View
	// Leader is the signer, which validators with different tips may not expect (rule 5).
	Leader types.NodeID
	// Collectors aggregate the view's signatures besides the leader.
	Collectors []types.NodeID
	types.Justification
	broadcast.Seal
	// Kind is that of the view's permits. Unless it is ordinary, the incarnations in Candidates may approve too.
	Kind       types.PermitKind
	Candidates CandidateList
}

// ComputeTerms returns what the approvals of the view sign besides their links.
func (p *Proposal) ComputeTerms() types.PermitTerms {
	if p.Kind == types.PermitOrdinary {
		return types.PermitTerms{}
	}
	return types.PermitTerms{Kind: p.Kind, CandidatesHash: types.HashInDomain("candidates", &p.Candidates)}
}

// Code defines the binary layout.
func (p *Proposal) Code(c *codec.Coder) {
	c.Fixed(p.Signature[:])
	p.View.Code(c)
	p.Leader.Code(c)
	codec.Slice(c, &p.Collectors, MaxCollectors)
	p.Justification.Code(c)
	p.Seal.Code(c)
	if c.HasInput() || p.Kind != types.PermitOrdinary {
		codeListedKind(c, &p.Kind)
		p.Candidates.Code(c)
	}
}

// BuildSignedMessage returns the bytes that the leader's transport key signs.
func (p *Proposal) BuildSignedMessage(genesisHash types.Hash) []byte {
	unsigned := *p
	unsigned.Signature = ed25519.Signature{}
	return types.EncodeInDomain("proposal", &genesisHash, &unsigned)
}

// SignedLink is one validator's vote or approval.
type SignedLink struct {
	Link  types.Link
	Share bls.Share
}

// Code defines the binary layout.
func (s *SignedLink) Code(c *codec.Coder) {
	s.Link.Code(c)
	c.Fixed(s.Share[:])
}

// Shares is a validator's reply to a proposal or an announcement.
type Shares struct {
	Validator      types.NodeID
	Vote, Approval *SignedLink
	// Terms and IsCandidate belong to Approval.
	Terms       types.PermitTerms
	IsCandidate bool
}

// Code defines the binary layout.
func (s *Shares) Code(c *codec.Coder) {
	s.Validator.Code(c)
	codec.Optional(c, &s.Vote)
	codec.Optional(c, &s.Approval)
	if c.HasInput() || s.Terms.Kind != types.PermitOrdinary {
		codeListedTerms(c, &s.Terms)
		c.Bool(&s.IsCandidate)
	}
	if s.Validator >= types.MaxValidators {
		c.Fail(errors.New("shares name no validator index"))
	}
}

// LateVotes takes the votes that missed their certificates to the next leader.
type LateVotes []types.Aggregate

// Code defines the binary layout.
func (l *LateVotes) Code(c *codec.Coder) {
	codec.Slice(c, (*[]types.Aggregate)(l), types.MaxLateVotesPerBlock)
}

// Timeout abandons the view that Status proves (rule 7).
type Timeout struct {
	Share  bls.Share
	Status Status
}

// Code defines the binary layout.
func (t *Timeout) Code(c *codec.Coder) {
	c.Fixed(t.Share[:])
	t.Status.Code(c)
}

// Nonce identifies one recovery query. It is also the payload of `duplicate`,
// where zero answers a message that is not a query.
type Nonce uint64

// Code defines the binary layout.
func (n *Nonce) Code(c *codec.Coder) { c.Uint64((*uint64)(n)) }

// NewNonce returns a non-zero nonce. It is even, because on a chain of protocol version 3 the previous
// release omits the ReplyFlags for an odd one.
func NewNonce(random uint64) Nonce { return Nonce(random&^1 | 2) }

// Query is that of package recovery. Status is present in the second one.
type Query struct {
	Nonce  Nonce
	Status *Status
}

// Code defines the binary layout.
func (q *Query) Code(c *codec.Coder) {
	q.Nonce.Code(c)
	codec.Optional(c, &q.Status)
}

// QueryReply answers a Query. The connection authenticates the instance ID.
type QueryReply struct {
	Nonce               Nonce
	IsActive, IsCurrent bool
	Status              Status
	// ReplyFlags are encoded only if one is set.
	ReplyFlags
}

// ReplyFlags is the optional part of a QueryReply.
type ReplyFlags struct {
	// Only the previous release sets or reads HasOriginalDisk and IsLatestConfirmed.
	HasOriginalDisk, IsLatestConfirmed bool
	// IsInPairedThird says that the failover pairs known to the replier include the recipient, and hold a third of the stake.
	IsInPairedThird bool
}

func (f *ReplyFlags) codeIfSet(c *codec.Coder) {
	if *f == (ReplyFlags{}) && !c.HasInput() {
		return
	}
	c.Bool(&f.HasOriginalDisk)
	c.Bool(&f.IsLatestConfirmed)
	c.Bool(&f.IsInPairedThird)
	if *f == (ReplyFlags{}) {
		c.Fail(errors.New("query reply encodes flags that are all false, expected at least one true"))
	}
}

// Code defines the binary layout.
func (r *QueryReply) Code(c *codec.Coder) {
	r.Nonce.Code(c)
	c.Bool(&r.IsActive)
	c.Bool(&r.IsCurrent)
	r.Status.Code(c)
	r.codeIfSet(c)
}

// Subscription asks a peer for its Status whenever it enters a view after View.
type Subscription struct {
	View types.View
}

// Code defines the binary layout.
func (s *Subscription) Code(c *codec.Coder) { s.View.Code(c) }
