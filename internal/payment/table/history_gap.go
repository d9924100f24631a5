package table

import (
	"fmt"
	"time"
)

// A history gap is a part of the member's entries that a RepeatSearch cannot read: it is pruned, or on a predecessor network.

// ListGapAliases returns the aliases that replace a RepeatSearch for the transfer at index within a history gap.
func (f *File) ListGapAliases(index int) (aliases []Alias) {
	id, kind := f.Transfers[index].ID, aliasSpelling
	if !isASCII(id) {
		kind = aliasDecoding
	}
	for _, form := range listCommonForms(id) {
		if !f.HasID(form) {
			aliases = append(aliases, Alias{form, kind})
		}
	}
	return aliases
}

// CheckIDWithinGap fails if ListGapAliases cannot list the IDs that a program may have rewritten to that of the transfer at index.
func (f *File) CheckIDWithinGap(index int) error {
	if id := f.Transfers[index].ID; mayHaveLostData(id) {
		return fmt.Errorf("id %q may be a paid id that has lost characters, digits or seconds, and the earlier entries are pruned or on a "+
			"predecessor network: restore the id, or give a new payment an id that starts with a letter and has no question mark", id)
	}
	return nil
}

// NewPrunedAliasError returns the cause for the transfer at index, whose alias is used within a history gap.
func (f *File) NewPrunedAliasError(index int, alias Alias) error {
	return newRewrittenIDError(f.Transfers[index].ID, alias, "used in a pruned block or on a predecessor network")
}

// GetExportTime returns the block time from which the entries must be complete to exclude another export of the
// payment at index. A payment without a requested date counts as one of now. It is zero if a new export keeps the ID.
func (f *File) GetExportTime(index int, now time.Time) time.Time {
	if !f.mayBeNewExport(index) {
		return time.Time{}
	} else if resendStart := f.getResendStart(index); !resendStart.IsZero() {
		return resendStart.UTC()
	}
	return now.Add(-maxResendDelay).UTC()
}
