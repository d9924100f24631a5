package ledger

import (
	"slices"

	"marlowe.example/marrow/types"
)

// Under Rules.ChecksForgottenIDs, each validator looks a block's IDs up in its own history before it approves,
// below the block's ID check height. Height 0 stands for a predecessor network. Once types.MinLiveProtocolVersion
// has Rules.HasKeepers, delete this file, Batch.CheckedHeight and every file named version4_ids.go.

// IDHistory is a node's index of finalized IDs. Its methods are safe on any goroutine.
type IDHistory interface {
	// HasIDsBelow reports, without I/O, whether the index has the IDs of all heights below height.
	HasIDsBelow(height uint64) bool
	// FindUsedHeights returns for each ID the lowest height at which it may have an outcome.
	FindUsedHeights(ids []types.IDDigest) ([]uint64, error)
}

// ComputeIDCheckHeight returns the Result.IDCheckHeight of a block at height and slot, which must be less than
// rules.MinIDRetentionBlocks above the committed block. It is safe on any goroutine.
func (l *Ledger) ComputeIDCheckHeight(rules *types.Rules, height, slot uint64) uint64 {
	l.mutex.RLock()
	window, height, slot := l.head.ids, max(height, l.head.height), max(slot, l.head.slot)
	l.mutex.RUnlock()
	window.dropExpired(rules, height, slot, l.genesis.SlotDuration())
	return l.getIDCheckHeight(rules, &window)
}

func (l *Ledger) getIDCheckHeight(rules *types.Rules, window *idWindow) uint64 {
	if !rules.ChecksForgottenIDs || (window.forgottenHeight == 0 && l.genesis.Predecessor == nil) {
		return 0
	}
	return window.forgottenHeight + 1
}

// IsUnusedBelow reports whether LookUpIDs has shown that none of the batch's IDs has an outcome below height.
func (b *Batch) IsUnusedBelow(height uint64) bool { return b.usedHeight.Load() >= height }

// LookUpIDs searches history for the IDs of those batches for which IsUnusedBelow(height) does not hold yet.
func LookUpIDs(history IDHistory, batches []*Batch, height uint64) error {
	batches = slices.DeleteFunc(slices.Clone(batches), func(batch *Batch) bool { return batch.IsUnusedBelow(height) })
	var ids []types.IDDigest
	idCounts := make([]int, len(batches))
	for index, batch := range batches {
		previousCount := len(ids)
		ids = batch.appendIDs(ids)
		idCounts[index] = len(ids) - previousCount
	}
	if len(ids) == 0 {
		return nil
	}
	usedHeights, err := history.FindUsedHeights(ids)
	if err != nil {
		return err
	}
	for index, idCount := range idCounts {
		if idCount > 0 {
			batches[index].usedHeight.Store(slices.Min(usedHeights[:idCount]))
		}
		usedHeights = usedHeights[idCount:]
	}
	return nil
}

// appendIDs stops at a malformed transaction, which no block can include.
func (b *Batch) appendIDs(ids []types.IDDigest) []types.IDDigest {
	var raw types.RawTransaction
	for rest := b.Bytes; len(rest) > 0; {
		var err error
		if rest, err = raw.Parse(rest); err != nil {
			break
		}
		ids = AppendIDs(ids, &raw)
	}
	return ids
}

// RepeatsForgottenID reports whether the block gives an outcome to an ID that may have one below IDCheckHeight.
func (r *Result) RepeatsForgottenID(history IDHistory) (bool, error) {
	usedHeights, err := history.FindUsedHeights(r.IDs)
	for index, usedHeight := range usedHeights {
		if usedHeight < r.IDCheckHeight && r.Results.Outcomes[index] != types.OutcomeDuplicate {
			return true, nil
		}
	}
	return false, err
}
