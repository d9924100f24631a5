package table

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
	// Label is nil if the details have none.
	Label *details.Label
}

// NewInFlightTransfer returns the public fields of transfer.
func NewInFlightTransfer(transfer *types.Transfer) InFlightTransfer {
	listed := InFlightTransfer{ID: transfer.ID, Memo: transfer.Memo, To: transfer.To, Amount: transfer.Amount}
	if label, isPresent := details.ReadLabel(transfer.Details); isPresent {
		listed.Label = new(label)
	}
	return listed
}

// ListInFlightTransfers returns the transfers at indexes. The ID of any can be a reference of a payment in another file.
func (f *File) ListInFlightTransfers(indexes []int) (transfers []InFlightTransfer) {
	for _, index := range indexes {
		listed := NewInFlightTransfer(&f.Transfers[index])
		if f.Message != nil {
			listed.Label = new(f.computeLabel(index))
		}
		transfers = append(transfers, listed)
	}
	return transfers
}

// HasInFlightTransfer reports whether transfer is that of a payment in the file, under an ID that the payment can have.
func (f *File) HasInFlightTransfer(transfer *InFlightTransfer) bool {
	return f.isOwnTransfer(transfer.ID, transfer.Memo)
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

// MatchesInFlight reports whether a row may repeat transfer, for which HasInFlightTransfer is false, if that settles.
// It may omit the rows that an earlier call has matched.
func (s *InFlightSearch) MatchesInFlight(transfer *InFlightTransfer) bool {
	entry := &apitypes.Entry{ID: transfer.ID, Memo: transfer.Memo, To: transfer.To, Amount: types.FormatAmount(transfer.Amount, s.file.decimals)}
	entry.BlockTime = time.Now()
	causes := map[int]error{}
	if s.repeats != nil {
		s.repeats.matchTransfer(entry, func(*rowGroup) *export {
			if transfer.Label == nil {
				return nil
			}
			return parseLabel(*transfer.Label)
		}, causes)
	}
	for _, cause := range causes {
		if cause != nil {
			return true
		}
	}
	return s.matchesReference(entry)
}

// matchesReference reports whether a row may be paid under the ID of entry, as one of its other references.
func (s *InFlightSearch) matchesReference(entry *apitypes.Entry) bool {
	receipt := &types.Receipt{ID: entry.ID, Memo: entry.Memo, To: entry.To, Amount: entry.Amount, Status: types.StatusSettled, BlockTime: entry.BlockTime}
	return slices.ContainsFunc(s.rowsByAlias[entry.ID], func(row aliasedRow) bool { return s.file.mayBeSamePayment(row.index, row.alias, receipt) })
}
