package types

import "iter"

// A notice is an Entry of the kind EntryNotice. It tells both members that a payment has opened or has ended
// without settling, or it delivers a message. Entries and notices together are a block's events.

// HasNotice reports whether an item of kind k with outcome has a notice.
func (k ItemKind) HasNotice(outcome Outcome) bool {
	return outcome.IsOpen() || (outcome == OutcomeSettled && k.IsMessage())
}

// BuildItemEvent is BuildItemEntry that also returns the notice of item.
func (r *Results) BuildItemEvent(height uint64, item *BlockItem) (Entry, bool) {
	if !item.Kind.HasNotice(item.Outcome) {
		return r.BuildItemEntry(height, item)
	}
	notice := r.buildTransferEntry(height, item)
	notice.Kind, notice.Outcome = EntryNotice, item.Outcome
	return notice, true
}

// IsLater reports whether e belongs to a LaterOutcome.
func (e *Entry) IsLater() bool { return e.FirstHeight != 0 }

// CopyItemFields completes the event of a LaterOutcome from opening, the notice of the payment's item.
func (e *Entry) CopyItemFields(opening *Entry) {
	e.ID, e.Memo, e.Details, e.Key = opening.ID, opening.Memo, opening.Details, opening.Key
	e.Terms.Deadline, e.Terms.Priority = opening.Terms.Deadline, opening.Terms.Priority
}

// Events is Entries with the notices.
func (b *Block) Events() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		height, results := b.Header.Height, &b.Results
		protocolEntries := results.ListProtocolEntries(height, len(results.Outcomes))
		for _, entry := range protocolEntries[:len(results.Penalties)] {
			if !yield(entry) {
				return
			}
		}
		for item := range b.Items() {
			if event, hasEvent := results.BuildItemEvent(height, &item); hasEvent && !yield(event) {
				return
			}
		}
		for offset := range results.Later {
			if event, _ := results.BuildLaterEntry(height, len(results.Outcomes)+offset, &results.Later[offset], nil); !yield(event) {
				return
			}
		}
		for _, entry := range protocolEntries[len(results.Penalties):] {
			if !yield(entry) {
				return
			}
		}
	}
}
