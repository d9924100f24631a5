// Package verified has the consensus messages whose signatures and quorums have been
// checked. Only a Verifier makes them, so code that takes one cannot be given a peer's
// unchecked input.
package verified

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/types"
)

// Proof is an unbroken path of certificates, and optionally a permit, of one era's quorums.
type Proof struct{ content *protocol.Proof }

// Content returns the read-only message.
func (p *Proof) Content() *protocol.Proof { return p.content }

// Timeouts is a quorum's timeouts for one view.
type Timeouts struct{ content *protocol.TimeoutCertificate }

// Proposal is signed by its view's leader, and its link justifies its block in that
// view. Its certificates, if any, are verified separately, as a Proof.
type Proposal struct {
	content *protocol.Proposal
	link    types.Link
	terms   types.PermitTerms
}

// Terms returns what the approvals of the proposal's view sign besides their links.
func (p *Proposal) Terms() types.PermitTerms { return p.terms }

// Content returns the read-only message.
func (p *Proposal) Content() *protocol.Proposal { return p.content }

// Link returns the link that the proposal asks validators to approve.
func (p *Proposal) Link() types.Link { return p.link }

// Verifier checks messages under one era's validators. It is safe on any goroutine.
type Verifier struct {
	Scheme      bls.Scheme
	GenesisHash types.Hash
	Schedule    *schedule.Schedule
}

// VerifyProof checks the path, the quorums and the signatures of proof.
func (v Verifier) VerifyProof(proof *protocol.Proof) (*Proof, error) {
	checks, err := proof.BuildChecks(v.GenesisHash, v.Schedule.Set)
	if permit := proof.Permit; permit != nil {
		permitChecks, permitErr := permit.BuildChecks(v.GenesisHash, v.Schedule.Registry().GetPermitThresholds())
		checks, err = append(checks, permitChecks...), errors.Join(err, permitErr)
		err = errors.Join(err, proof.CheckNextLink(permit.Link))
		err = errors.Join(err, v.checkKind(permit.Terms.Kind))
	} else if len(proof.Certificates) == 0 {
		err = errors.New("proof has neither a certificate nor a permit")
	}
	if err != nil {
		return nil, err
	}
	if !v.Scheme.Verify(checks...) {
		return nil, types.ErrInvalidSignature
	}
	return &Proof{content: proof}, nil
}

func (v Verifier) checkKind(kind types.PermitKind) error {
	if rules := v.Schedule.Registry().NextVersion().Rules(); kind != types.PermitOrdinary && !rules.HasIncarnations {
		return fmt.Errorf("protocol version %d has no %v permit", rules.Version, kind)
	}
	return nil
}

// VerifyTimeouts checks the era, the quorum and the signature of certificate.
func (v Verifier) VerifyTimeouts(certificate *protocol.TimeoutCertificate) (*Timeouts, error) {
	if era := v.Schedule.Set.Era(); certificate.View.Era() != era || (certificate.View+1).Era() != era {
		return nil, fmt.Errorf("timeouts for view %d do not lead to a view of era %d", certificate.View, era)
	}
	check, err := v.Schedule.Set.BuildQuorumCheck(&certificate.Multisignature, certificate.View.TimeoutMessage(v.GenesisHash))
	if err != nil {
		return nil, err
	}
	if !v.Scheme.Verify(check) {
		return nil, types.ErrInvalidSignature
	}
	return &Timeouts{content: certificate}, nil
}

// VerifyProposal checks the signature and the link of proposal.
func (v Verifier) VerifyProposal(proposal *protocol.Proposal) (*Proposal, error) {
	view, link := proposal.View, proposal.NextLink(proposal.View)
	if !v.Schedule.VerifyLeaderSignature(view, proposal.BuildSignedMessage(v.GenesisHash), proposal.Signature) {
		return nil, fmt.Errorf("proposal is not signed by the leader of view %d", view)
	}
	if err := proposal.CheckNextLink(link); err != nil || link.View() != view {
		return nil, errors.Join(fmt.Errorf("proposal does not justify its block in view %d", view), err)
	}
	if err := v.checkKind(proposal.Kind); err != nil {
		return nil, err
	}
	return &Proposal{content: proposal, link: link, terms: proposal.ComputeTerms()}, nil
}
