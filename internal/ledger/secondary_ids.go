package ledger

import (
	"fmt"

	"marlowe.example/marrow/types"
)

// A block records one digest per item. That of a secondary ID is zero unless its payment settles or opens, so that the
// payment can be issued again after a rejection.

// checkFormat refuses transfers in the format of another protocol version.
func checkFormat(rules *types.Rules, raw *types.RawTransaction) error {
	switch {
	case rules.HasItemKinds && raw.ExceedsSecondaryIDLimit(rules.MaxSecondaryIDs):
		return fmt.Errorf("%w: a transfer has at most %d secondary IDs in protocol version %d: sign the transfers again "+
			"for that version, with the same IDs", ErrWrongFormat, rules.MaxSecondaryIDs, rules.Version)
	case raw.IsOperation || raw.HasItemKinds == rules.HasItemKinds:
		return nil
	case raw.HasItemKinds:
		return fmt.Errorf("%w: the network still has protocol version %d: sign the transfers again for that version, "+
			"with the same IDs", ErrWrongFormat, rules.Version)
	default:
		return fmt.Errorf("%w: protocol version %d refuses transfers that were signed for versions 1 to 4: "+
			"install a current release, and sign them again with the same IDs", ErrWrongFormat, rules.Version)
	}
}

// listSecondaryIDs returns the secondary IDs at the start of items.
func listSecondaryIDs(items []preparedItem) []preparedItem {
	count := 0
	for count < len(items) && items[count].kind == types.ItemSecondaryID {
		count++
	}
	return items[:count]
}

func (e *Execution) isRemembered(item *preparedItem) bool {
	return item.hasEarlierID || e.overlay.hasID(item)
}

func (e *Execution) hasRememberedID(items []preparedItem) bool {
	for index := range items {
		if e.isRemembered(&items[index]) {
			return true
		}
	}
	return false
}

// useSecondaryIDs records the secondary IDs of a payment with outcome, which start at the block's item firstIndex.
func (e *Execution) useSecondaryIDs(secondaryIDs []preparedItem, firstIndex int, outcome types.Outcome) {
	for offset := range secondaryIDs {
		e.overlay.setID(firstIndex+offset, &secondaryIDs[offset])
		e.results.Outcomes[firstIndex+offset] = outcome.GetSecondaryOutcome()
	}
}
