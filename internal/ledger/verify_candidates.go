package ledger

import (
	"marlowe.example/marrow/internal/crypto/ed25519"
	"marlowe.example/marrow/types"
)

// VerifyCandidates checks the signatures of candidates, unless it has already. It
// reads no state, so any goroutine can run it ahead of BuildBatches. It locates an
// invalid signature only by its sender, because finding each one would let a single
// node delay every leader.
func (l *Ledger) VerifyCandidates(candidates []Candidate) {
	var parsed []*Candidate
	var raws []types.RawTransaction
	for index := range candidates {
		candidate := &candidates[index]
		if candidate.isChecked {
			continue
		}
		if raws == nil {
			parsed, raws = make([]*Candidate, 0, len(candidates)), make([]types.RawTransaction, len(candidates))
		}
		candidate.isChecked = true
		if raw, rest, err := types.ParseRawTransaction(candidate.Bytes); err == nil && len(rest) == 0 {
			raws[index], candidate.raw, parsed = raw, &raws[index], append(parsed, candidate)
		}
	}
	if len(parsed) == 0 || l.verifySignatures(parsed) {
		return
	}
	bySender := map[types.NodeID][]*Candidate{}
	for _, candidate := range parsed {
		bySender[candidate.Sender] = append(bySender[candidate.Sender], candidate)
	}
	for _, offered := range bySender {
		isForged := !l.verifySignatures(offered)
		for _, candidate := range offered {
			candidate.IsForged = isForged
		}
	}
}

func (l *Ledger) verifySignatures(candidates []*Candidate) bool {
	batch := ed25519.AcquireBatch()
	defer batch.Release()
	for _, candidate := range candidates {
		batch.Add(candidate.raw.Key, candidate.raw.Signature(), l.signingPrefix, candidate.raw.Body())
	}
	return batch.Verify()
}
