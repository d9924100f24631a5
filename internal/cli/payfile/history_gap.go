package payfile

import (
	"fmt"
	"strings"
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

// GetExportTime returns the earliest block time of another export of the payment at index with the same requested date.
// It is zero if the payment has no such date, or if a new export keeps its ID.
func (f *File) GetExportTime(index int) (exportTime time.Time) {
	if f.Message == nil {
		exportTime, _ = time.Parse(time.RFC3339, strings.Join(f.listImported(index, aliasExportTime), ""))
	} else if requestedTime := f.identities[index].requestedTime; f.mayBeNewExport(index) && !requestedTime.IsZero() {
		exportTime = requestedTime.Add(-maxClockSkew)
	}
	return exportTime.UTC()
}
