package protocol

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// maxCandidates is far above the validators that one leader can reach.
const maxCandidates = 1 << 14

// CandidateList has the unregistered incarnations that may approve a proposal (rule 13).
type CandidateList []types.IncarnationID

// Code defines the binary layout.
func (l *CandidateList) Code(c *codec.Coder) {
	codec.Slice(c, (*[]types.IncarnationID)(l), maxCandidates)
}

// Permit has the approvals of one link under the same terms.
type Permit struct {
	// Aggregate has those of registered incarnations.
	types.Aggregate
	Terms types.PermitTerms
	// Candidates is nil if no candidate has signed.
	Candidates *types.Multisignature
}

// ListSigners returns the signers of both aggregates.
func (p *Permit) ListSigners() types.Bitmap {
	if p.Candidates == nil {
		return p.Signers
	}
	return p.Signers.Union(p.Candidates.Signers)
}

// BuildChecks returns the signature checks of a permit that meets thresholds, or else an error.
func (p *Permit) BuildChecks(genesisHash types.Hash, thresholds types.PermitThresholds) ([]bls.Check, error) {
	set := thresholds.Set
	buildCheck := func(signature *types.Multisignature, isCandidate bool) (bls.Check, error) {
		return signature.BuildCheck(p.Terms.BuildApprovalMessage(genesisHash, p.Link, isCandidate), func(index types.NodeID) *bls.PublicKey {
			if validator := set.Find(index); validator != nil {
				return &validator.Key
			}
			return nil
		})
	}
	check, err := buildCheck(&p.Multisignature, false)
	checks, candidateStake := []bls.Check{check}, uint64(0)
	if p.Candidates != nil && err == nil {
		check, err = buildCheck(p.Candidates, true)
		// A key with two instances can sign in both domains, and counts once.
		checks, candidateStake = append(checks, check), set.SumStake(p.Candidates.Signers.Subtract(p.Signers))
	}
	if err != nil {
		return nil, err
	}
	if stake := set.SumStake(p.Signers); !thresholds.IsPermit(p.Terms.Kind, stake, candidateStake) {
		return nil, fmt.Errorf("registered stake %d and candidate stake %d of %d are no %v permit", stake, candidateStake, set.TotalStake(), p.Terms.Kind)
	}
	return checks, nil
}

// The first byte of an optional permit. The first two are those of an optional types.Aggregate.
const (
	permitAbsent uint8 = iota
	permitOrdinary
	permitWithTerms
)

func codeOptionalPermit(c *codec.Coder, permit **Permit) {
	form := permitAbsent
	if p := *permit; p != nil && p.Terms.Kind == types.PermitOrdinary {
		form = permitOrdinary
	} else if p != nil {
		form = permitWithTerms
	}
	if c.Uint8(&form); form > permitWithTerms {
		c.Fail(fmt.Errorf("permit has the form %d, expected at most %d", form, permitWithTerms))
	}
	if form == permitAbsent {
		return
	}
	if c.IsDecoding() {
		*permit = new(Permit)
	}
	if (*permit).Code(c); form == permitWithTerms {
		codeListedTerms(c, &(*permit).Terms)
		codec.Optional(c, &(*permit).Candidates)
	}
}

// codeListedKind codes a kind with a candidate list. An ordinary one has the encoding of protocol version 4.
func codeListedKind(c *codec.Coder, kind *types.PermitKind) {
	if kind.Code(c); *kind == types.PermitOrdinary {
		c.Fail(errors.New("an ordinary permit's kind must be omitted"))
	}
}

func codeListedTerms(c *codec.Coder, terms *types.PermitTerms) {
	codeListedKind(c, &terms.Kind)
	terms.CandidatesHash.Code(c)
}
