package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/types"
)

// ErrUnknownEra reports a proof in an era that the verifier has no validator
// set for. Pass the era proofs from LatestEra on to AddEras, then retry.
var ErrUnknownEra = errors.New("era proofs are missing")

// eraChain is a trusted validator set and the verified era proofs after it. It
// stores changes and not sets, which take 46 KB each at 640 validators.
type eraChain struct {
	mutex  sync.Mutex
	proofs []types.EraProof
	// recent is the set that was derived last.
	base, recent, latest *types.ValidatorSet
}

func newEraChain(base *types.ValidatorSet) *eraChain {
	return &eraChain{base: base, recent: base, latest: base}
}

func (c *eraChain) getLatestEra() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latest.Era()
}

func (c *eraChain) findSet(era uint64) (*types.ValidatorSet, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findSetLocked(era)
}

func (c *eraChain) findSetLocked(era uint64) (*types.ValidatorSet, error) {
	switch {
	case era == c.latest.Era():
		return c.latest, nil
	case era > c.latest.Era():
		return nil, fmt.Errorf("%w from era %d to era %d", ErrUnknownEra, c.latest.Era(), era)
	case era < c.base.Era():
		return nil, fmt.Errorf("era %d precedes the trusted checkpoint's era %d", era, c.base.Era())
	case era < c.recent.Era():
		c.recent = c.base
	}
	set, err := deriveSet(c.recent, c.proofs[c.recent.Era()-c.base.Era():era-c.base.Era()])
	if err == nil {
		c.recent = set
	}
	return set, err
}

func (c *eraChain) addProof(scheme bls.Scheme, genesisHash types.Hash, proof *types.EraProof) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	era := proof.Finality.Header.Era()
	var known *types.EraProof
	if era < c.latest.Era() {
		known = &c.proofs[era-c.base.Era()]
		if isSameJustification(&known.Finality, &proof.Finality) && slices.Equal(known.Changes, proof.Changes) {
			return nil
		}
	}
	set, err := c.findSetLocked(era)
	if err != nil {
		return err
	}
	next, err := proof.Verify(scheme, genesisHash, set)
	switch {
	case err != nil:
		return err
	case known == nil:
		c.proofs = append(c.proofs, types.EraProof{Finality: cloneJustification(&proof.Finality), Changes: slices.Clone(proof.Changes)})
		c.latest = next
	case known.Finality.Header != proof.Finality.Header:
		return fmt.Errorf("conflicting finality: blocks %v and %v both end era %d", known.Finality.Header.Hash(), proof.Finality.Header.Hash(), era)
	}
	return nil
}

// deriveSet applies the changes of already verified era proofs to set.
func deriveSet(set *types.ValidatorSet, eras []types.EraProof) (*types.ValidatorSet, error) {
	for index := range eras {
		var err error
		if set, err = set.ApplyChanges(eras[index].Changes); err != nil {
			return nil, err
		}
	}
	return set, nil
}

func isSameJustification(left, right *types.Justification) bool {
	return left.Header == right.Header && slices.EqualFunc(left.Certificates, right.Certificates, func(left, right types.Aggregate) bool {
		return left.Link == right.Link && left.Signature == right.Signature && bytes.Equal(left.Signers, right.Signers)
	})
}

// cloneJustification returns a deep copy, so that a caller cannot change a
// cache entry.
func cloneJustification(original *types.Justification) types.Justification {
	certificates := slices.Clone(original.Certificates)
	for index := range certificates {
		certificates[index].Signers = bytes.Clone(certificates[index].Signers)
	}
	return types.Justification{Header: original.Header, Certificates: certificates}
}
