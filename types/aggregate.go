package types

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
)

// Multisignature is the aggregated BLS signature of a set of validators on one
// message.
type Multisignature struct {
	Signers   Bitmap        `json:"signers"`
	Signature bls.Signature `json:"signature"`
}

// Code defines the binary layout.
func (m *Multisignature) Code(c *codec.Coder) {
	m.Signers.Code(c)
	c.Fixed(m.Signature[:])
}

// BuildCheck returns the signature check for message. findKey returns nil for
// an index that may not sign.
func (m *Multisignature) BuildCheck(message []byte, findKey func(NodeID) *bls.PublicKey) (bls.Check, error) {
	if len(m.Signers) == 0 {
		return bls.Check{}, errors.New("signer set is empty")
	}
	if err := m.Signers.Validate(); err != nil {
		return bls.Check{}, err
	}
	for index := range m.Signers.All() {
		if findKey(index) == nil {
			return bls.Check{}, fmt.Errorf("signer %d is not a known validator", index)
		}
	}
	keys := make([]bls.PublicKey, 0, m.Signers.Count())
	for index := range m.Signers.All() {
		keys = append(keys, *findKey(index))
	}
	return bls.Check{Keys: keys, Message: message, Signature: m.Signature}, nil
}

// Aggregate holds the votes, or the approvals, of one or more validators for
// one link. A quorum's votes are a certificate, and its approvals a permit.
type Aggregate struct {
	Link Link `json:"link"`
	Multisignature
}

// Code defines the binary layout.
func (a *Aggregate) Code(c *codec.Coder) {
	a.Link.Code(c)
	a.Multisignature.Code(c)
}

// RegisteredKeys lists the BLS key of every validator ever registered, by
// index. Single votes and evidence verify against it, whatever their rounds.
type RegisteredKeys []bls.PublicKey

// Code defines the binary layout.
func (k *RegisteredKeys) Code(c *codec.Coder) {
	codec.SliceFunc(c, (*[]bls.PublicKey)(k), MaxValidators, func(key *bls.PublicKey) { c.Fixed(key[:]) })
}

// Hash returns the commitment that headers carry.
func (k RegisteredKeys) Hash() Hash { return HashInDomain("registered-keys", &k) }

// BuildVoteCheck returns the signature check for votes by any registered keys.
func (k RegisteredKeys) BuildVoteCheck(genesisHash Hash, votes *Aggregate) (bls.Check, error) {
	if err := votes.Link.Validate(); err != nil {
		return bls.Check{}, err
	}
	return votes.BuildCheck(votes.Link.VoteMessage(genesisHash), func(index NodeID) *bls.PublicKey {
		if int(index) >= len(k) {
			return nil
		}
		return &k[index]
	})
}

// Evidence is two aggregates of votes for conflicting links.
type Evidence struct {
	First  Aggregate `json:"first"`
	Second Aggregate `json:"second"`
}

// Offenders returns the validators that signed both halves.
func (e *Evidence) Offenders() Bitmap { return e.First.Signers.Intersect(e.Second.Signers) }

// ListSigners returns the validators that signed either half.
func (e *Evidence) ListSigners() Bitmap { return e.First.Signers.Union(e.Second.Signers) }

// Code defines the binary layout.
func (e *Evidence) Code(c *codec.Coder) {
	e.First.Code(c)
	e.Second.Code(c)
}

// BuildChecks returns the signature checks that prove the offense. It fails if
// the links do not conflict or no validator signed both.
func (e *Evidence) BuildChecks(genesisHash Hash, keys RegisteredKeys) ([]bls.Check, error) {
	if FindConflict(e.First.Link, e.Second.Link) == NoConflict {
		return nil, fmt.Errorf("links %v and %v do not conflict", e.First.Link, e.Second.Link)
	}
	if len(e.Offenders()) == 0 {
		return nil, errors.New("no validator signed both links")
	}
	first, firstErr := keys.BuildVoteCheck(genesisHash, &e.First)
	second, secondErr := keys.BuildVoteCheck(genesisHash, &e.Second)
	return []bls.Check{first, second}, errors.Join(firstErr, secondErr)
}
