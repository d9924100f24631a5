package table

import (
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// ExportMatcher compares transfers by their fingerprints, as a RepeatSearch without the owner key does.
// Either of two transfers can be the later export.
type ExportMatcher struct {
	transfers      []types.Transfer
	indexesByScope map[string][]int
	// exportsByScope is built on demand. It has the transfers under their paid keys, and under their unpaid keys.
	exportsByScope map[string][2]*exportIndex
}

// NewExportMatcher returns the matcher of transfers, which must not change.
func NewExportMatcher(transfers []types.Transfer) *ExportMatcher {
	m := &ExportMatcher{transfers, map[string][]int{}, map[string][2]*exportIndex{}}
	for index := range transfers {
		if transfer := &transfers[index]; hasFingerprint(transfer) {
			scope := formatScope(transfer)
			m.indexesByScope[scope] = append(m.indexesByScope[scope], index)
		}
	}
	return m
}

func hasFingerprint(transfer *types.Transfer) bool {
	e := readExport(transfer.Details)
	return e != nil && e.fingerprint != fingerprint{}
}

// ClassifyTaggedTransfer reports whether transfer, which has a unique tag, has the details of release 3c61a0d,
// and whether its ID may be another reference than its EndToEndId.
func ClassifyTaggedTransfer(transfer *types.Transfer) (lacksFingerprint, mayLackEndToEndID bool) {
	return transfer.Details != "" && readExport(transfer.Details) == nil, iso20022.IsUETR(transfer.ID) || mayBeFallbackID(transfer.ID, transfer.Memo)
}

func (p *fingerprint) listPaidAndUnpaidKeys() [2][]exportKey {
	return [2][]exportKey{p.listPaidKeys(), p.listUnpaidKeys(listCloseDays(p.Day, maxDateShiftDays))}
}

func (m *ExportMatcher) getExports(scope string) [2]*exportIndex {
	exports, exists := m.exportsByScope[scope]
	if !exists {
		exports = [2]*exportIndex{newExportIndex(scope), newExportIndex(scope)}
		for _, index := range m.indexesByScope[scope] {
			row := exportRow{readExport(m.transfers[index].Details), index}
			for role, keys := range row.listPaidAndUnpaidKeys() {
				exports[role].addRow(row, keys)
			}
		}
		m.exportsByScope[scope] = exports
	}
	return exports
}

// ListMatchingIDs returns the IDs of the transfers that may be another export of paid. It may omit those of an earlier call.
func (m *ExportMatcher) ListMatchingIDs(paid *types.Transfer) (ids []string) {
	scope := formatScope(paid)
	if len(m.indexesByScope[scope]) == 0 || !hasFingerprint(paid) {
		return nil
	}
	paidExport := readExport(paid.Details)
	for role, keys := range paidExport.listPaidAndUnpaidKeys() {
		for _, key := range keys {
			m.getExports(scope)[1-role].visitMatches(key, paidExport, func(index int) bool {
				ids = append(ids, m.transfers[index].ID)
				return true
			})
		}
	}
	return ids
}
