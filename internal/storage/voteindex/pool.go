package voteindex

import (
	"bytes"
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// infinitySignature is the sum of the signatures of keys that sum to zero.
// Colluders can register such keys, and their merged record would not verify.
var infinitySignature = bls.Signature{0xc0}

// evidencePool holds the records whose penalties are not final (rule 20). Each
// record adds an offender, so the validator count bounds the pool.
type evidencePool struct {
	scheme     bls.Scheme
	hasDeposit func(types.NodeID) bool
	records    []types.Evidence
	// offenders are the keys with a deposit that records convict.
	offenders types.Bitmap
}

// isUnconvicted reports whether key has a deposit and no pooled record.
func (p *evidencePool) isUnconvicted(key types.NodeID) bool {
	return !p.offenders.Has(key) && p.hasDeposit(key)
}

func (p *evidencePool) filterUnconvicted(keys types.Bitmap) types.Bitmap {
	return FilterSigners(keys, p.isUnconvicted)
}

// addRecord merges evidence into a record over the same links if it can. Each
// block with a penalty ends an era, so fewer records mean earlier penalties.
func (p *evidencePool) addRecord(evidence types.Evidence) {
	if len(p.filterUnconvicted(evidence.Offenders())) == 0 {
		return
	}
	if bytes.Compare(codec.Encode(&evidence.First.Link), codec.Encode(&evidence.Second.Link)) > 0 {
		evidence.First, evidence.Second = evidence.Second, evidence.First
	}
	index := slices.IndexFunc(p.records, func(pooled types.Evidence) bool { return p.mergeRecord(&evidence, &pooled) })
	if index < 0 {
		p.records = append(p.records, evidence)
	} else {
		p.records[index] = evidence
	}
	p.offenders = p.offenders.Union(p.filterUnconvicted(evidence.Offenders()))
}

// mergeRecord adds the signers of source to destination, if both halves merge.
func (p *evidencePool) mergeRecord(destination, source *types.Evidence) bool {
	if !canMerge(&destination.First, &source.First) || !canMerge(&destination.Second, &source.Second) {
		return false
	}
	first, firstErr := p.mergeAggregates(destination.First, source.First)
	second, secondErr := p.mergeAggregates(destination.Second, source.Second)
	if firstErr != nil || secondErr != nil {
		return false
	}
	*destination = types.Evidence{First: first, Second: second}
	return true
}

// canMerge excludes a partial overlap, whose sum would count a signature twice.
func canMerge(left, right *types.Aggregate) bool {
	return left.Link == right.Link &&
		(!HasOverlap(left.Signers, right.Signers) || IsSubset(left.Signers, right.Signers) || IsSubset(right.Signers, left.Signers))
}

func (p *evidencePool) mergeAggregates(left, right types.Aggregate) (types.Aggregate, error) {
	switch {
	case IsSubset(left.Signers, right.Signers):
		return right, nil
	case IsSubset(right.Signers, left.Signers):
		return left, nil
	}
	signature, err := p.scheme.Combine(left.Signature, right.Signature)
	if err == nil && signature == infinitySignature {
		err = errors.New("signatures sum to the point at infinity")
	}
	left.Signers, left.Signature = left.Signers.Union(right.Signers), signature
	return left, err
}

// setDeposits drops the records that convict no key with a deposit.
func (p *evidencePool) setDeposits(hasDeposit func(types.NodeID) bool) {
	p.hasDeposit = hasDeposit
	p.records, p.offenders = SelectEvidence(p.records, hasDeposit, len(p.records))
}

// SelectEvidence returns up to limit records, each of which convicts a key that
// passes isEligible and that no record before it convicts, and those keys.
func SelectEvidence(records []types.Evidence, isEligible func(types.NodeID) bool, limit int) (selected []types.Evidence, offenders types.Bitmap) {
	for index := 0; index < len(records) && len(selected) < limit; index++ {
		if convicted := FilterSigners(records[index].Offenders(), isEligible); !IsSubset(convicted, offenders) {
			selected, offenders = append(selected, records[index]), offenders.Union(convicted)
		}
	}
	return selected, offenders
}
