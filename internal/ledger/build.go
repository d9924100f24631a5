package ledger

import (
	"errors"
	"slices"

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
	// IsForged is set by VerifyCandidates if this or another signature from Sender is invalid.
	IsForged bool

	// VerifyCandidates sets isChecked, and raw unless Bytes is malformed.
	isChecked bool
	raw       *types.RawTransaction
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
// gap between the history that ingress checked and the remembered IDs.
func (e *Execution) verifyCandidates(candidates []Candidate) []types.RawTransaction {
	e.ledger.VerifyCandidates(candidates)
	scratch := &e.ledger.scratch
	scratch.releaseInput()
	for index := range candidates {
		if candidate := &candidates[index]; candidate.raw != nil && !candidate.IsForged && candidate.CheckedHeight >= e.state.ids.forgottenHeight {
			scratch.transactions = append(scratch.transactions, *candidate.raw)
		}
	}
	return scratch.transactions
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
