package api

import (
	"iter"

	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// A statement lists entries in ledger order, except that the debits of a group follow all its other entries.
// No order of a whole group keeps every balance positive, but this one does so for the statement's accounts.

type entrySequence = iter.Seq2[types.Entry, error]

// scanStatement yields the entries of selector in that order. from must not be inside a group.
func (s *balanceServer) scanStatement(selector types.AccountSelector, from history.Position, lastHeight uint64) entrySequence {
	isDeferred := func(entry *types.Entry) bool { return entry.IsGrouped && selector.IsDebited(entry.From, entry.To) }
	return func(yield func(types.Entry, error) bool) {
		// A second scan of the group replaces a buffer, which its details could fill with gigabytes.
		var firstDeferred history.Position
		yieldDeferred := func() bool {
			for entry, err := range s.config.History.ScanSelected(selector, firstDeferred, firstDeferred.Height) {
				if (err != nil || isDeferred(&entry)) && (!yield(entry, err) || err != nil) {
					return false
				}
			}
			firstDeferred = history.Position{}
			return true
		}
		for entry, err := range s.config.History.ScanSelected(selector, from, lastHeight) {
			hasGroupEnded := firstDeferred.Height != 0 && err == nil && (entry.Height != firstDeferred.Height || !entry.IsGrouped)
			if hasGroupEnded && !yieldDeferred() {
				return
			}
			if !isDeferred(&entry) && (!yield(entry, err) || err != nil) {
				return
			} else if isDeferred(&entry) && firstDeferred.Height == 0 {
				firstDeferred = history.Position{Height: entry.Height, Index: entry.Index}
			}
		}
		if firstDeferred.Height != 0 {
			yieldDeferred()
		}
	}
}

// findStatementStart returns from, unless the entry before it is in a group of selector. It then returns the start of
// that block, and the position of that entry, through which the statement has been sent.
func (s *balanceServer) findStatementStart(selector types.AccountSelector, from history.Position) (start, lastSent history.Position, _ error) {
	if from.Index == 0 {
		return from, lastSent, nil
	}
	previous := history.Position{Height: from.Height, Index: from.Index - 1}
	for entry, err := range s.config.History.ScanForward(history.Selection{Accounts: selector, OmitsItemFields: true}, previous, from.Height) {
		if err == nil && entry.IsGrouped && entry.Index == previous.Index {
			return history.Position{Height: from.Height}, previous, nil
		}
		return from, lastSent, err
	}
	return from, lastSent, nil
}
