package ledger

import (
	"crypto/sha256"
	"errors"
	"slices"

	"marlowe.example/marrow/types"
)

// FilterBatches executes the transactions that the block can take, and returns those of each batch
// as the block's next batch, unless there are none. It skips those that would
// invalidate the block, those whose IDs are all known, and those that lack a keeper's
// attestation. Every validator gets the same result, so a leader only has to name the
// batches. Finish checks the signatures of those that are not verified.
// isFull reports that a limit of the block left a part of a batch for a later block.
// included has one element, which may be empty, for each of batches.
func (e *Execution) FilterBatches(batches []*Batch) (included [][]byte, isFull bool, err error) {
	e.ledger.flush()
	err = e.runStep(func() error {
		return e.executeInOrder(batches, func(batch *preparedBatch) error {
			if batch.err == nil {
				transactions, hasRemainder := e.filterTransactions(batch)
				included, isFull = append(included, transactions), isFull || hasRemainder
			}
			return batch.err
		})
	})
	return included, isFull, err
}

// FilterBatch is FilterBatches for one batch.
func (e *Execution) FilterBatch(batch *Batch) (included []byte, isFull bool, err error) {
	results, isFull, err := e.FilterBatches([]*Batch{batch})
	if err != nil {
		return nil, false, err
	}
	return results[0], isFull, nil
}

func (e *Execution) filterTransactions(prepared *preparedBatch) (included []byte, isFull bool) {
	if e.usage.batchCount == types.MaxBatchesPerBlock {
		return nil, true
	}
	batch, lacksKeeper := prepared.Batch, false
	// Before keepers, the IDs may have been forgotten since CheckedHeight.
	if e.rules.HasKeepers || batch.CheckedHeight >= e.state.ids.forgottenHeight {
		included, isFull, lacksKeeper = e.executeAdmissible(prepared)
	}
	e.filtered = append(e.filtered, batch)
	switch skippedBytes := len(batch.Bytes) - len(included); {
	case isFull:
	case lacksKeeper:
		// Otherwise a copy without attestations would make validators drop the original.
		e.recordConsumedBatch(batch.HashWithBundles(), skippedBytes)
	default:
		e.recordConsumedBatch(batch.Hash(), skippedBytes)
	}
	switch len(included) {
	case 0:
	case len(batch.Bytes):
		e.recordBatch(batch.Hash())
	default:
		e.recordBatch(sha256.Sum256(included))
	}
	return included, isFull
}

func (e *Execution) recordConsumedBatch(hash types.Hash, skippedBytes int) {
	if e.batchHashes = append(e.batchHashes, hash); e.skippedBytes == nil {
		e.skippedBytes = map[types.Hash]int{}
	}
	if _, isCopy := e.skippedBytes[hash]; !isCopy {
		e.skippedBytes[hash] = skippedBytes
	}
}

// verifySignatures also checks the filtered batches that no BatchVerifier has accepted by now.
func (e *Execution) verifySignatures() bool {
	remainder := newBatchEquation(e.ledger.genesisHash, e.signatures)
	for _, batch := range slices.DeleteFunc(e.filtered, (*Batch).IsVerified) {
		remainder.addBatch(batch)
	}
	e.filtered = nil
	return remainder.conclude()
}

// executeAdmissible returns the executed transactions of batch. It copies only after it has skipped one.
func (e *Execution) executeAdmissible(batch *preparedBatch) (included []byte, isFull, lacksKeeper bool) {
	hasSkipped, bundles := false, bundleCursor{remaining: batch.Bundles}
	for transaction := range e.iterateTransactions(batch) {
		if e.rules.HasKeepers && !bundles.checkNextTransaction(e.state.registry, transaction.raw) {
			hasSkipped, lacksKeeper = true, true
			continue
		}
		err := e.checkInclusion(transaction)
		switch end := len(included) + len(transaction.raw.Bytes); {
		case errors.Is(err, ErrBlockFull):
			return included, true, lacksKeeper
		case err != nil:
			hasSkipped = true
			continue
		case hasSkipped:
			included = append(slices.Grow(included, len(batch.Bytes)-len(included)), transaction.raw.Bytes...)
		default:
			included = batch.Bytes[:end:end]
		}
		e.executeTransaction(transaction)
	}
	return included, false, lacksKeeper
}

var errKnownIDs = errors.New("transaction has no new ID")

// checkInclusion leaves the approvals' signatures to verifySignatures, like the transaction's own.
func (e *Execution) checkInclusion(transaction preparedTransaction) error {
	if e.isRedundant(transaction) {
		return errKnownIDs
	}
	return e.checkAdmission(transaction.raw, transaction.member)
}

// isRedundant reports whether transaction would change nothing. Unused approvals of known
// IDs are recorded, because they would be valid again once those IDs are forgotten.
func (e *Execution) isRedundant(transaction preparedTransaction) bool {
	if e.hasNewID(transaction.items) {
		return false
	}
	return !transaction.raw.HasApprovals() || transaction.member == nil || transaction.member.hasApprovedID(transaction.raw)
}

func (e *Execution) hasNewID(items []preparedItem) bool {
	for index := range items {
		if item := &items[index]; item.kind != types.ItemSecondaryID && !e.isRemembered(item) {
			return true
		}
	}
	return false
}
