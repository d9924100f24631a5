package ledger

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/crypto/ed25519"
	"marlowe.example/marrow/types"
)

// maxVerifiedCandidates bounds the signatures that are verified together, and so
// those verified in vain when the block becomes full.
const maxVerifiedCandidates = 4096

// Candidate is an unverified transaction offered to the leader.
type Candidate struct {
	Bytes []byte
	// CheckedHeight is the height up to which ingress found none of its IDs.
	CheckedHeight uint64
	Sender        types.NodeID
	// IsForged is set by BuildBatches if this or another signature from Sender is invalid.
	IsForged bool
}

// BuildBatches verifies and executes candidates in order, and packs them into the
// block's next batches. It skips those that would invalidate the block, those whose
// IDs are all known, and those whose IDs may have been forgotten since
// CheckedHeight. isFull reports that the block takes no more: a limit is reached,
// or the Execution has an error, which Finish returns.
func (e *Execution) BuildBatches(candidates []Candidate, targetBatchBytes int) (batches [][]byte, isFull bool) {
	e.ledger.flush()
	defer e.ledger.scratch.releaseInput()
	packer := batchPacker{targetBytes: min(targetBatchBytes, types.MaxBatchBytes), maxBatches: types.MaxBatchesPerBlock - e.usage.batchCount}
	for _, candidate := range candidates {
		packer.remainingBytes += len(candidate.Bytes)
	}
	err := e.runStep(func() error {
		for chunk := range slices.Chunk(candidates, maxVerifiedCandidates) {
			if isFull = e.packTransactions(e.verifyCandidates(chunk), &packer); isFull {
				break
			}
		}
		for _, batch := range packer.batches {
			e.recordBatch(batch)
		}
		return nil
	})
	return packer.batches, isFull || err != nil
}

// verifyCandidates returns those that are well-formed, validly signed and leave no
// gap between the history that ingress checked and the remembered IDs. It locates an
// invalid signature only by its sender, because finding each one would let a single
// node delay every leader.
func (e *Execution) verifyCandidates(candidates []Candidate) []types.RawTransaction {
	if !e.verifySignatures(candidates) {
		bySender, isForger := map[types.NodeID][]Candidate{}, map[types.NodeID]bool{}
		for _, candidate := range candidates {
			bySender[candidate.Sender] = append(bySender[candidate.Sender], candidate)
		}
		for sender, offered := range bySender {
			isForger[sender] = !e.verifySignatures(offered)
		}
		for index := range candidates {
			candidates[index].IsForged = isForger[candidates[index].Sender]
		}
		e.parseCandidates(candidates)
	}
	return e.ledger.scratch.transactions
}

func (e *Execution) verifySignatures(candidates []Candidate) bool {
	e.parseCandidates(candidates)
	return e.ledger.scratch.signatures.Verify()
}

// parseCandidates fills scratch.transactions and scratch.signatures.
func (e *Execution) parseCandidates(candidates []Candidate) {
	scratch := &e.ledger.scratch
	if scratch.signatures == nil {
		scratch.signatures = ed25519.NewBatch()
	}
	scratch.signatures.Reset()
	scratch.releaseInput()
	for _, candidate := range candidates {
		raw, rest, err := types.ParseRawTransaction(candidate.Bytes)
		if err == nil && len(rest) == 0 && candidate.CheckedHeight >= e.state.ids.forgottenHeight && !candidate.IsForged {
			scratch.transactions = append(scratch.transactions, raw)
			scratch.signatures.Add(raw.Key, raw.Signature(), e.ledger.signingPrefix, raw.Body())
		}
	}
}

func (e *Execution) packTransactions(transactions []types.RawTransaction, packer *batchPacker) (isFull bool) {
	for transaction := range e.prepareTransactions(transactions) {
		if !e.hasNewID(transaction.items) {
			continue
		}
		err := e.checkAdmission(transaction.raw, transaction.member)
		if err == nil {
			err = packer.appendTransaction(transaction.raw.Bytes)
		}
		if err == nil {
			e.executeTransaction(transaction)
		} else if errors.Is(err, ErrBlockFull) {
			return true
		}
	}
	return false
}

func (e *Execution) hasNewID(items []preparedItem) bool {
	for index := range items {
		if digest := &items[index].digest; !e.overlay.hasID(digest) && !e.hasEarlierID(digest) {
			return true
		}
	}
	return false
}

// batchPacker concatenates transactions into batches. Only a batch of one
// transaction exceeds targetBytes.
type batchPacker struct {
	batches                 [][]byte
	targetBytes, maxBatches int
	// remainingBytes bounds what is still to come, so that small batches stay small.
	remainingBytes int
}

func (p *batchPacker) appendTransaction(transaction []byte) error {
	if count := len(p.batches); count == 0 || len(p.batches[count-1])+len(transaction) > p.targetBytes {
		if count == p.maxBatches {
			return ErrBlockFull
		}
		p.batches = append(p.batches, make([]byte, 0, max(len(transaction), min(p.targetBytes, p.remainingBytes))))
	}
	last := &p.batches[len(p.batches)-1]
	*last = append(*last, transaction...)
	p.remainingBytes -= len(transaction)
	return nil
}
