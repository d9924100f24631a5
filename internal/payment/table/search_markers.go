package table

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// On a successor network, lookups of these markers replace a RepeatSearch of the predecessor's entries.

// CompletenessMarker is an ID of the treasury. A successor inherits it if it has the markers of all its predecessors.
var CompletenessMarker = formatMarker("complete")

// IDMarker is the pair of markers of one interpretation of an ID, with a payee and an amount.
type IDMarker struct {
	// AnyLayout is used if a transfer has that interpretation.
	AnyLayout string
	// SameLayout is empty, or is used if the ID of such a transfer has the same layout, and is therefore another ID.
	SameLayout string
}

func listIDMarkers(transfer *types.Transfer, isPaid bool) (markers []IDMarker) {
	for _, key := range listIDKeys(transfer.ID, isPaid) {
		scope := formatScope(transfer)
		marker := IDMarker{AnyLayout: formatMarker("id", scope, key.text)}
		if key.layout != "" {
			marker.SameLayout = formatMarker("layout", scope, key.text, key.layout)
		}
		markers = append(markers, marker)
	}
	return markers
}

// formatExportMarker returns the marker of key for a transfer whose accounts are selected by paidMask. It covers the
// accounts of e that comparedMask selects. Names and texts have too many subsets to be looked up.
func formatExportMarker(scope string, key exportKey, e *export, paidMask, comparedMask byte) string {
	digest := e.computeDigests(groupMasks{groupAccounts: comparedMask}, scope)[groupAccounts]
	return formatMarker("export", scope, string(key), string(append(digest[:], paidMask)))
}

func formatAmountMarker(id string, amount uint64) string {
	return formatMarker("amount", id, strconv.FormatUint(amount, 10))
}

// GetAliasMarker returns an ID that a successor with the CompletenessMarker inherits if the transfer at index may have settled
// under alias, which is inherited. It returns "" if that is excluded, or if ListIDMarkers decides it. genesisTime is that of the successor.
func (f *File) GetAliasMarker(index int, alias Alias, genesisTime time.Time) string {
	switch {
	case alias.Kind == aliasSpelling:
		return ""
	case alias.Kind != aliasReference || iso20022.IsUETR(alias.ID) || f.isStatedID(index, alias.ID) || alias.ID == f.GetPrerequisiteID(index):
		return alias.ID
	case f.Message != nil && slices.Index(f.identities[index].references[:], alias.ID) == indexInstructionID && f.getResendStart(index).After(genesisTime):
		return ""
	}
	return formatAmountMarker(alias.ID, f.Transfers[index].Amount)
}

// NewInheritedAliasError returns the cause for the transfer at index, which a predecessor may have settled under alias.
func (f *File) NewInheritedAliasError(index int, alias Alias) error {
	if alias.Kind != aliasReference {
		return f.NewPrunedAliasError(index, alias)
	}
	return fmt.Errorf("id %q may repeat the transfer of a predecessor network under its other reference %q: "+
		"remove the payment if it is that one, and otherwise change that reference", f.Transfers[index].ID, alias.ID)
}

// listSearchMarkers returns the markers of a settled transfer.
func listSearchMarkers(transfer *types.Transfer) (markers []string) {
	markers = append(markers, formatAmountMarker(transfer.ID, transfer.Amount))
	for _, marker := range listIDMarkers(transfer, true) {
		if markers = append(markers, marker.AnyLayout); marker.SameLayout != "" {
			markers = append(markers, marker.SameLayout)
		}
	}
	paid := readExport(transfer.Details)
	keys := listPaidExportKeys(transfer.ID, transfer.Memo, paid)
	if paid == nil {
		paid = new(export)
	}
	for _, key := range keys {
		mask := key.selectCompared(paid.Masks)[groupAccounts]
		for _, comparedMask := range slices.Compact([]byte{0, mask}) {
			markers = append(markers, formatExportMarker(formatScope(transfer), key, paid, mask, comparedMask))
		}
	}
	return markers
}

// ListIDMarkers returns the markers of the IDs that a program may have rewritten to that of the transfer at index.
func (f *File) ListIDMarkers(index int) []IDMarker { return listIDMarkers(&f.Transfers[index], false) }

// ListExportMarkers returns the markers of which a successor network, which starts at genesisTime, inherits
// one if a predecessor may have settled the payment at index under another ID.
func (f *File) ListExportMarkers(index int, genesisTime time.Time) []string {
	if !f.mayBeNewExport(index) {
		return nil
	}
	return f.listMatchingMarkers(index, genesisTime)
}

func (f *File) listMatchingMarkers(index int, genesisTime time.Time) (markers []string) {
	const bothAccountsMask = 0b11
	if f.getResendStart(index).After(genesisTime) {
		return nil
	}
	row, scope := f.getExport(index), formatScope(&f.Transfers[index])
	for _, key := range slices.Concat(f.listExportKeys(index, row), f.listUnpaidReleasedKeys(index)) {
		if key.getRule() == ruleReleasedID { // A marker has no block time, so this rule would match last month's payment.
			continue
		}
		for mask := range key.selectCompared(groupMasks{groupAccounts: bothAccountsMask})[groupAccounts] + 1 {
			paid := export{fingerprint: fingerprint{Masks: groupMasks{groupAccounts: mask}}}
			markers = append(markers, formatExportMarker(scope, key, row, mask, row.selectComparable(&paid)[groupAccounts]))
		}
	}
	return markers
}

// NewInheritedPaymentError returns the cause for the transfer at index, one of whose markers is inherited.
func (f *File) NewInheritedPaymentError(index int) error {
	return fmt.Errorf("id %q may repeat a transfer with the same payee and amount that a predecessor network has settled under another "+
		"form of the id, or under another reference: remove the payment if it is that one, and otherwise give it a new id", f.Transfers[index].ID)
}
