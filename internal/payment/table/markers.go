package table

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"marlowe.example/marrow/types"
)

// A successor network inherits used IDs without their transfers, so it cannot show which payment has used an ID.
// It therefore also inherits markers: IDs that are digests of what a RepeatSearch compares.
// The successor's genesis covers them, so their derivation must never change.

func formatMarker(fields ...string) string {
	const markerBytes = 20
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return fmt.Sprintf("#%x", digest[:markerBytes])
}

func formatReuseMarker(id string) string { return formatMarker("tagged", id) }

func formatReferenceMarker(id, referenceDigest string) string {
	return formatMarker("reference", id, referenceDigest)
}

func formatRepaymentMarker(fallbackID string) string { return formatMarker("repayment", fallbackID) }

// NewRejectedReturnDigest returns the marker that a successor network inherits with a return that no branch has settled.
func NewRejectedReturnDigest(member, id string) types.IDDigest {
	return types.NewIDDigest(member, formatMarker("rejected return", id))
}

// mayBeFallbackID reports whether id is the UETR of the tag in memo, or its TxId followed by a digest.
func mayBeFallbackID(id, memo string) bool {
	_, referenceDigest := splitTag(memo)
	suffixIndex := strings.LastIndexByte(id, '#')
	return referenceDigest != "" && (formatTag(id) == referenceDigest || (suffixIndex > 0 && formatTag(id[:suffixIndex]) == referenceDigest))
}

// ListRepaymentMarkerDigests returns the markers that a successor network inherits if it repays transfer.
func ListRepaymentMarkerDigests(transfer types.Transfer) []types.IDDigest {
	if !mayBeFallbackID(transfer.ID, transfer.Memo) {
		return nil
	}
	member := transfer.From.Member
	return []types.IDDigest{types.NewIDDigest(member, formatRepaymentMarker(transfer.ID)), types.NewIDDigest(member, formatRepaymentScopeMarker(&transfer))}
}

func formatRepaymentScopeMarker(transfer *types.Transfer) string {
	return formatMarker("repayment scope", formatScope(transfer))
}

// ListRepaymentScopeMarkers returns the marker that is used if a repayment with the payee and amount of the payment at index has a fallback ID.
func (f *File) ListRepaymentScopeMarkers(index int) []string {
	if transfer := &f.Transfers[index]; !f.mayBeNewExport(index) && (f.Message != nil || transfer.Details != "") {
		return []string{formatRepaymentScopeMarker(transfer)}
	}
	return nil
}

// ForceSearch records that the payment at index may have settled under a fallback ID although its EndToEndId is unused.
// It fails for a signed transfer without a fingerprint, unless networkAge exceeds maxResendDelay.
func (f *File) ForceSearch(index int, networkAge time.Duration) error {
	if transfer := &f.Transfers[index]; f.Message == nil && !hasFingerprint(transfer) {
		if networkAge > maxResendDelay {
			return nil
		}
		return fmt.Errorf("id %q may be a payment that 'marrow genesis repay' settles under a UETR or TxId: run 'marrow pay' on its message", transfer.ID)
	}
	if f.isSearchForced == nil {
		f.isSearchForced = map[int]bool{}
	}
	f.isSearchForced[index] = true
	return nil
}

// ListMarkerDigests returns the markers that a successor network inherits with item.
func ListMarkerDigests(item *types.BlockItem) (digests []types.IDDigest) {
	if item.Kind == types.ItemOperation {
		return nil
	}
	transfer := item.Transfer()
	var markers []string
	if _, reference := splitTag(transfer.Memo); reference != "" {
		markers = append(markers, formatReuseMarker(transfer.ID), formatReferenceMarker(transfer.ID, reference))
	}
	if item.Outcome == types.OutcomeSettled {
		markers = append(markers, listSearchMarkers(&transfer)...)
	}
	for _, marker := range markers {
		digests = append(digests, types.NewIDDigest(transfer.From.Member, marker))
	}
	return digests
}

// GetReuseMarker returns the marker of any payment with a UETR or a TxId that has the EndToEndId of the payment
// at index as its ID. It returns "" if the payment has no fallback ID.
func (f *File) GetReuseMarker(index int) string {
	if f.Message == nil || !f.identities[index].hasTwoIDs() {
		return ""
	}
	return formatReuseMarker(f.identities[index].getPreferredID())
}

// ListRepeatMarkers returns the markers of which one is used if the payment at index may have used its EndToEndId on a predecessor,
// or may have settled there. genesisTime is that of the successor.
func (f *File) ListRepeatMarkers(index int, genesisTime time.Time) (markers []string) {
	i := &f.identities[index]
	for _, reference := range []string{i.references[indexUETR], i.references[indexTransactionID]} {
		if reference != "" {
			markers = append(markers, formatReferenceMarker(i.getPreferredID(), formatTag(reference)))
		}
	}
	return append(markers, f.listMatchingMarkers(index, genesisTime)...)
}

// SkipEndToEndID records that another payment has used the EndToEndId of the payment at index, without a receipt.
func (f *File) SkipEndToEndID(index int) {
	f.assignFallbackID(index)
	f.identities[index].isEndToEndIDSkipped = true
}

// ListRepaymentMarkers returns the markers of which one is used if the payment at index is repaid under its fallback ID.
func (f *File) ListRepaymentMarkers(index int) (markers []string) {
	if f.Message != nil && f.identities[index].hasTwoIDs() {
		return []string{formatRepaymentMarker(f.identities[index].fallbackID)}
	}
	for _, id := range f.listImported(index, aliasReference) {
		if mayBeFallbackID(id, f.Transfers[index].Memo) {
			markers = append(markers, formatRepaymentMarker(id))
		}
	}
	return markers
}

// AssignRepaymentID gives the payment at index its fallback ID, whether or not its EndToEndId is used.
// It fails for a signed transfer, whose ID cannot change.
func (f *File) AssignRepaymentID(index int) error {
	if f.Message == nil {
		return fmt.Errorf("id %q is a payment that 'marrow genesis repay' settles under its UETR or TxId: "+
			"run 'marrow pay' on its message", f.Transfers[index].ID)
	}
	f.assignFallbackID(index)
	return nil
}

func (f *File) assignFallbackID(index int) {
	if f.HasFallbackID(index) {
		f.SwitchID(index)
	}
	f.identities[index].isFallbackIDFinal = true
}
