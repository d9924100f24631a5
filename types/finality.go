package types

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
)

// MaxProofAncestors bounds the blocks that one certificate finalizes at once.
const MaxProofAncestors = 64

// ErrInvalidSignature reports an aggregate signature that does not verify.
var ErrInvalidSignature = errors.New("aggregate signature is invalid")

// Justification is the unbroken path of certificates on one block. The path
// starts at the parent's checkpoint that the header names, which the block's
// own Votes justify, and each further certificate targets the same block.
type Justification struct {
	Header       Header      `json:"header"`
	Certificates []Aggregate `json:"certificates,omitempty"`
}

// Code defines the binary layout.
func (j *Justification) Code(c *codec.Coder) {
	j.Header.Code(c)
	codec.Slice(c, &j.Certificates, MaxCertificatesPerBlock)
}

// LastLink returns the link of the last certificate, or the zero link.
func (j *Justification) LastLink() Link {
	if len(j.Certificates) == 0 {
		return Link{}
	}
	return j.Certificates[len(j.Certificates)-1].Link
}

// IsFinal reports whether the path ends by finalizing the block.
func (j *Justification) IsFinal() bool { return j.LastLink().IsFinalizing() }

// NextLink returns the link that continues the path and justifies the block in
// view.
func (j *Justification) NextLink(view View) Link {
	if len(j.Certificates) == 0 {
		return Link{
			Source: Checkpoint{Round: j.Header.SourceRound, Hash: j.Header.ParentHash},
			Target: Checkpoint{Round: view.Round(), Hash: j.Header.Hash()},
		}
	}
	source := j.LastLink().Target
	return Link{Source: source, Target: Checkpoint{Round: view.Round(), Hash: source.Hash}}
}

// CheckNextLink reports whether link may continue the path.
func (j *Justification) CheckNextLink(link Link) error {
	if err := link.Validate(); err != nil {
		return err
	}
	var isContinuation bool
	if len(j.Certificates) == 0 {
		isContinuation = link == j.NextLink(j.Header.View)
	} else {
		isContinuation = link == j.NextLink(link.View()) || (link.IsFinalizing() && link.Source == j.LastLink().Target)
	}
	era := j.Header.Era()
	if !isContinuation || j.IsFinal() || link.View().Era() != era || link.Source.Round/RoundsPerEra != era {
		return fmt.Errorf("link %v does not continue the certificates of block %d", link, j.Header.Height)
	}
	return nil
}

// BuildChecks validates the path and returns the signature checks that prove
// it under set.
func (j *Justification) BuildChecks(genesisHash Hash, set *ValidatorSet) ([]bls.Check, error) {
	if j.Header.Era() != set.Era() {
		return nil, fmt.Errorf("block %d is in era %d, not in era %d", j.Header.Height, j.Header.Era(), set.Era())
	}
	var checks []bls.Check
	for index, certificate := range j.Certificates {
		prefix := Justification{Header: j.Header, Certificates: j.Certificates[:index]}
		if err := prefix.CheckNextLink(certificate.Link); err != nil {
			return nil, err
		}
		check, err := set.BuildQuorumCheck(&certificate.Multisignature, certificate.Link.VoteMessage(genesisHash))
		if err != nil {
			return nil, fmt.Errorf("certificate %v: %w", certificate.Link, err)
		}
		checks = append(checks, check)
	}
	return checks, nil
}

// VerifyFinality checks that a quorum of set finalized the block.
func (j *Justification) VerifyFinality(scheme bls.Scheme, genesisHash Hash, set *ValidatorSet) error {
	if !j.IsFinal() {
		return fmt.Errorf("certificates do not finalize block %d", j.Header.Height)
	}
	checks, err := j.BuildChecks(genesisHash, set)
	if err == nil && !scheme.Verify(checks...) {
		return ErrInvalidSignature
	}
	return err
}

// FinalityProof proves that a block is final: directly, or as an ancestor of a
// block that is.
type FinalityProof struct {
	// Ancestors run from the proven block up to the parent of Header. They are
	// empty if Header is the proven block.
	Ancestors []Header `json:"ancestors,omitempty"`
	Justification
}

// Code defines the binary layout.
func (p *FinalityProof) Code(c *codec.Coder) {
	codec.Slice(c, &p.Ancestors, MaxProofAncestors)
	p.Justification.Code(c)
}

// ProvenHeader returns the header of the block that the proof is for.
func (p *FinalityProof) ProvenHeader() *Header {
	if len(p.Ancestors) > 0 {
		return &p.Ancestors[0]
	}
	return &p.Header
}

// Verify checks that the proven block is final under set.
func (p *FinalityProof) Verify(scheme bls.Scheme, genesisHash Hash, set *ValidatorSet) error {
	if err := p.CheckAncestors(); err != nil {
		return err
	}
	return p.VerifyFinality(scheme, genesisHash, set)
}

// CheckAncestors checks that Ancestors lead to Header.
func (p *FinalityProof) CheckAncestors() error {
	if len(p.Ancestors) > MaxProofAncestors {
		return fmt.Errorf("proof has %d ancestors, the limit is %d", len(p.Ancestors), MaxProofAncestors)
	}
	child := &p.Header
	for index := len(p.Ancestors) - 1; index >= 0; index-- {
		if parent := &p.Ancestors[index]; parent.Height+1 != child.Height || parent.Era() != child.Era() || parent.ConflictsWith(child) {
			return fmt.Errorf("ancestor %d is not the parent of block %d in its era", index, child.Height)
		}
		child = &p.Ancestors[index]
	}
	return nil
}

// EraProof leads from one era's validator set to the next.
type EraProof struct {
	// Finality finalizes the block that ends the era.
	Finality Justification `json:"finality"`
	// Changes are as returned by ValidatorSet.ListChanges.
	Changes []Validator `json:"changes"`
}

// Code defines the binary layout.
func (p *EraProof) Code(c *codec.Coder) {
	p.Finality.Code(c)
	codec.Slice(c, &p.Changes, MaxValidators)
}

// Verify checks the proof under set and returns the next era's set.
func (p *EraProof) Verify(scheme bls.Scheme, genesisHash Hash, set *ValidatorSet) (*ValidatorSet, error) {
	if err := p.Finality.VerifyFinality(scheme, genesisHash, set); err != nil {
		return nil, fmt.Errorf("proof of era %d: %w", set.Era(), err)
	}
	next, err := set.ApplyChanges(p.Changes)
	if err != nil {
		return nil, fmt.Errorf("proof of era %d: %w", set.Era(), err)
	}
	if header := &p.Finality.Header; !header.EndsEra || next.Hash() != header.NextSetHash {
		return nil, fmt.Errorf("block %d does not end era %d with the given validator changes", header.Height, set.Era())
	}
	return next, nil
}
