package payfile

import (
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
	// Label is zero unless Memo is a unique tag.
	Label details.Label
}

// ListInFlightTransfers returns those of the transfers at indexes that the RepeatSearch of another file can match.
func (f *File) ListInFlightTransfers(indexes []int) (transfers []InFlightTransfer) {
	for _, index := range indexes {
		transfer := &f.Transfers[index]
		var label details.Label
		switch hasUniqueTag := IsUniqueTag(transfer.Memo); {
		case hasUniqueTag && f.Message != nil:
			label = f.identities[index].computeLabel()
		case hasUniqueTag:
			label, _ = details.ReadLabel(transfer.Details)
		case !isDigits(transfer.ID) && len(listIDKeys(transfer.ID, true)) == 0:
			continue
		}
		transfers = append(transfers, InFlightTransfer{transfer.ID, transfer.Memo, transfer.To, transfer.Amount, label})
	}
	return transfers
}

// MatchesInFlight reports whether a row may repeat transfer if that settles. It may omit the rows that an earlier call has matched.
func (s *RepeatSearch) MatchesInFlight(transfer *InFlightTransfer) bool {
	entry := &apitypes.Entry{ID: transfer.ID, Memo: transfer.Memo, To: transfer.To, Amount: types.FormatAmount(transfer.Amount, s.file.decimals)}
	entry.BlockTime = time.Now()
	causes := map[int]error{}
	s.matchTransfer(entry, func() *paidExport { return &paidExport{entry, nil, parseFingerprint(transfer.Label)} }, causes)
	for _, cause := range causes {
		if cause != nil {
			return true
		}
	}
	return false
}
