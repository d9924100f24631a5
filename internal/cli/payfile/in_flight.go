package payfile

import (
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/types"
)

// InFlightTransfer has the public fields of a transfer that a run may have sent.
type InFlightTransfer struct {
	ID, Memo string
	To       types.Account
	Amount   uint64
	// Label is zero if the transfer has no fingerprint.
	Label details.Label
}

// ListInFlightTransfers returns those of the transfers at indexes that the InFlightSearch of another file can match.
func (f *File) ListInFlightTransfers(indexes []int) (transfers []InFlightTransfer) {
	for _, index := range indexes {
		transfer := &f.Transfers[index]
		if tagPattern.MatchString(transfer.Memo) || isDigits(transfer.ID) || len(listIDKeys(transfer.ID, true)) > 0 {
			transfers = append(transfers, InFlightTransfer{transfer.ID, transfer.Memo, transfer.To, transfer.Amount, f.computeLabel(index)})
		}
	}
	return transfers
}

// InFlightSearch finds the transfers of other runs that a row may repeat.
type InFlightSearch struct {
	file *File
	// repeats is the result of NewRepeatSearch.
	repeats     *RepeatSearch
	rowsByAlias map[string][]aliasedRow
}

type aliasedRow struct {
	index int
	alias Alias
}

// NewInFlightSearch returns the search for the rows at indexes.
func (f *File) NewInFlightSearch(indexes []int) *InFlightSearch {
	s := &InFlightSearch{f, f.NewRepeatSearch(indexes), map[string][]aliasedRow{}}
	for _, index := range indexes {
		for _, alias := range f.ListAliases(index) {
			if alias.Kind == aliasReference { // repeats covers the other kinds.
				s.rowsByAlias[alias.ID] = append(s.rowsByAlias[alias.ID], aliasedRow{index, alias})
			}
		}
	}
	return s
}

// MatchesInFlight reports whether a row may repeat transfer if that settles. It may omit the rows that an earlier call has matched.
func (s *InFlightSearch) MatchesInFlight(transfer *InFlightTransfer) bool {
	entry := &apitypes.Entry{ID: transfer.ID, Memo: transfer.Memo, To: transfer.To, Amount: types.FormatAmount(transfer.Amount, s.file.decimals)}
	entry.BlockTime = time.Now()
	causes := map[int]error{}
	if s.repeats != nil {
		s.repeats.matchTransfer(entry, func(*rowGroup) *export { return parseLabel(transfer.Label) }, causes)
	}
	for _, cause := range causes {
		if cause != nil {
			return true
		}
	}
	return !s.file.isOwnTransfer(entry.ID, entry.Memo) && s.matchesReference(entry)
}

// matchesReference reports whether a row may be paid under the ID of entry, as one of its other references.
func (s *InFlightSearch) matchesReference(entry *apitypes.Entry) bool {
	receipt := &types.Receipt{ID: entry.ID, Memo: entry.Memo, To: entry.To, Amount: entry.Amount, Status: types.StatusSettled, BlockTime: entry.BlockTime}
	return slices.ContainsFunc(s.rowsByAlias[entry.ID], func(row aliasedRow) bool { return s.file.mayBeSamePayment(row.index, row.alias, receipt) })
}
