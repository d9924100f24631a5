package table

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"

	"marlowe.example/marrow/types"
)

// The values of Alias.Kind.
const (
	// aliasSpelling is the same number to a spreadsheet.
	aliasSpelling = "spelling"
	// aliasNormalization is the same text in Unicode's NFC or NFD.
	aliasNormalization = "normalization"
	// aliasDecoding is the same bytes in another encoding.
	aliasDecoding = "decoding"
	// aliasReference is another reference of a payment in a message.
	aliasReference = "reference"
	// The remaining kinds are no IDs. They pass the results of listUnpaidReleasedKeys, and that of
	// getResendStart in RFC 3339, to the check of a transfer that was signed offline.
	aliasReleasedKey = "released_key"
	aliasResendStart = "resend_start"
)

// Alias is another ID under which a row may have been paid.
type Alias struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
}

// AliasesByID has the aliases that do not follow from a transfer's ID.
type AliasesByID map[string][]Alias

// NewSignedFile returns the file of transfers that were signed offline, with the result of ExportAliases.
func NewSignedFile(transfers []types.Transfer, aliases AliasesByID, decimals uint8) *File {
	f := &File{Transfers: transfers, importedAliases: aliases, decimals: decimals, rowNumberByID: map[string]int{}, isSigned: true}
	for index, transfer := range transfers {
		f.RowNumbers, f.rowNumberByID[transfer.ID] = append(f.RowNumbers, index+1), index+1
	}
	return f
}

// ExportAliases returns what NewSignedFile cannot derive from the transfers.
func (f *File) ExportAliases() AliasesByID {
	exported := AliasesByID{}
	for index, transfer := range f.Transfers {
		for _, alias := range f.ListAliases(index) {
			if alias.Kind != aliasSpelling && alias.Kind != aliasNormalization {
				exported[transfer.ID] = append(exported[transfer.ID], alias)
			}
		}
		if f.Message != nil && f.mayBeNewExport(index) {
			exported[transfer.ID] = append(exported[transfer.ID], Alias{f.getResendStart(index).UTC().Format(time.RFC3339), aliasResendStart})
			for _, key := range f.listUnpaidReleasedKeys(index) {
				exported[transfer.ID] = append(exported[transfer.ID], Alias{string(key), aliasReleasedKey})
			}
		}
	}
	return exported
}

// listImported returns the values of kind that ExportAliases has returned for the transfer at index.
func (f *File) listImported(index int, kind string) (values []string) {
	for _, alias := range f.importedAliases[f.Transfers[index].ID] {
		if alias.Kind == kind {
			values = append(values, alias.ID)
		}
	}
	return values
}

// HasID reports whether a row has id.
func (f *File) HasID(id string) bool { return f.rowNumberByID[id] > 0 }

// ListAliases returns the aliases of the transfer at index.
func (f *File) ListAliases(index int) []Alias {
	ownID := f.Transfers[index].ID
	aliases := slices.DeleteFunc(slices.Clone(f.importedAliases[ownID]), func(alias Alias) bool {
		return slices.Contains([]string{aliasResendStart, aliasReleasedKey}, alias.Kind)
	})
	addAliases := func(kind string, ids ...string) {
		for _, id := range ids {
			// An earlier release may have paid this row under a reference that is now the ID of another row.
			isExcluded := id == "" || id == ownID || (f.HasID(id) && kind != aliasReference)
			if alias := (Alias{id, kind}); !isExcluded && types.ValidateID(id) == nil && !slices.Contains(aliases, alias) {
				aliases = append(aliases, alias)
			}
		}
	}
	addAliases(aliasReference, f.listReferenceIDs(index)...)
	addAliases(aliasDecoding, f.listOtherDecodings(index)...)
	addAliases(aliasSpelling, listOtherSpellings(ownID)...)
	addAliases(aliasNormalization, norm.NFC.String(ownID), norm.NFD.String(ownID))
	return aliases
}

// listReferenceIDs returns the IDs that a release or a format can give the payment at index of a message.
func (f *File) listReferenceIDs(index int) []string {
	if f.Message == nil {
		return nil
	}
	i := &f.identities[index]
	return slices.DeleteFunc(append(slices.Clone(i.references[:]), i.formatLocalID(), i.fallbackID), func(id string) bool {
		return id == "" || (i.isEndToEndIDSkipped && id == i.references[indexEndToEndID])
	})
}

// MatchAlias compares the row at index with the receipt of its alias, or with nil if the alias is pending.
// It fails if the two may be one payment, but are not known to be. paidDetails are as for MatchReceipt.
func (f *File) MatchAlias(index int, alias Alias, receipt *types.Receipt, paidDetails PaidDetails) (isSamePayment bool, err error) {
	transfer, status := &f.Transfers[index], types.StatusPending
	if receipt != nil {
		if status = receipt.Status; !f.mayBeSamePayment(index, alias, receipt) {
			return false, nil
		}
	}
	switch {
	case alias.Kind != aliasReference:
		return false, newRewrittenIDError(transfer.ID, alias, status)
	case receipt == nil || f.Message == nil:
		return false, fmt.Errorf("id %q may be the payment that is %s under its other reference %q: "+
			"run 'marrow pay' on its message once that is final", transfer.ID, status, alias.ID)
	}
	if err := f.MatchReceipt(index, receipt, paidDetails); err != nil {
		return false, fmt.Errorf("id %q may repeat the transfer of %s to %v under its other reference %q, which was %s "+
			"at height %d for %w", transfer.ID, receipt.Amount, receipt.To, alias.ID, status, receipt.Height, err)
	}
	return true, nil
}

func newRewrittenIDError(id string, alias Alias, status types.Status) error {
	switch alias.Kind {
	case aliasSpelling:
		return fmt.Errorf("id %q may be a spreadsheet's spelling of %q, which is %s: "+
			"restore that id, or give an additional payment a new id", id, alias.ID, status)
	case aliasNormalization:
		return fmt.Errorf("id %+q is %+q in another Unicode normalization form, which is %s: "+
			"remove the row, or give an additional payment a new id", id, alias.ID, status)
	}
	return fmt.Errorf("id %q is %q with another --encoding, which is %s: "+
		"use that id or remove the row, or give an additional payment a new id", id, alias.ID, status)
}

func (f *File) mayBeSamePayment(index int, alias Alias, receipt *types.Receipt) bool {
	transfer := &f.Transfers[index]
	hasSameAmount := receipt.Amount == types.FormatAmount(transfer.Amount, f.decimals)
	switch {
	case alias.Kind == aliasSpelling:
		return receipt.Status == types.StatusSettled && hasSameAmount && receipt.To == transfer.To
	case alias.Kind == aliasDecoding || alias.Kind == aliasNormalization || f.isStatedID(index, alias.ID):
		return true
	case f.Message != nil && alias.ID == f.identities[index].references[indexUETR]:
		return true
	case hasSameAmount && transfer.ID == alias.ID+formatTag("") && !f.isOwnTransfer(receipt.ID, receipt.Memo):
		return true // Another export may have had the TxId as its EndToEndId.
	case IsUniqueTag(transfer.Memo) && IsUniqueTag(receipt.Memo):
		return f.mayShareTag(index, receipt, hasSameAmount)
	case f.Message == nil:
		return hasSameAmount
	}
	i := &f.identities[index]
	if !hasSameAmount || (!i.hasTag(receipt.Memo) && f.isOwnTransfer(receipt.ID, receipt.Memo)) {
		return false
	}
	// Customers reuse an EndToEndId, and an InstrId is unique only within its message.
	isInstructionID := alias.ID == i.references[indexInstructionID] && alias.ID != i.references[indexEndToEndID] &&
		alias.ID != i.references[indexTransactionID]
	if (isInstructionID || alias.ID == i.references[indexEndToEndID]) && receipt.BlockTime.Before(i.getResendStart()) {
		return false
	}
	// The accounts depend on the directory and on --from, and the memo on the format, so neither alone tells two payments apart.
	// An earlier release may have decoded the text in another encoding.
	mayHaveText := maskNonASCII(receipt.Memo) == maskNonASCII(i.remittance) || receipt.Memo == "" || tagPattern.MatchString(receipt.Memo)
	return mayHaveText || (!isInstructionID && receipt.To.Member == transfer.To.Member)
}

// mayShareTag compares the payment at index with receipt, if each has a UETR or a TxId.
func (f *File) mayShareTag(index int, receipt *types.Receipt, hasSameAmount bool) bool {
	content, reference := splitTag(f.Transfers[index].Memo)
	paidContent, paidReference := splitTag(receipt.Memo)
	hasSameContent, hasSameReference := content == paidContent, reference == paidReference
	if f.Message != nil {
		i := &f.identities[index]
		releasedContent, releasedReference := splitTag(i.releasedTag)
		hasSameContent = hasSameContent || releasedContent == paidContent
		hasSameReference = hasSameReference || releasedReference == paidReference
	}
	// A sender issues a rejected payment again with a new reference.
	mayBeNewExport := hasSameContent && hasSameAmount && receipt.Status == types.StatusSettled
	return hasSameReference || (mayBeNewExport && !f.isOwnTransfer(receipt.ID, receipt.Memo))
}

// isOwnTransfer reports whether the transfer with id and memo is that of a payment in the file.
func (f *File) isOwnTransfer(id, memo string) bool {
	if f.Message == nil {
		return f.HasID(id) && f.Transfers[f.findIndex(id)].Memo == memo
	}
	if f.ownTransfers == nil {
		f.ownTransfers = make(map[[2]string]bool, len(f.identities))
		for index := range f.identities {
			i := &f.identities[index]
			for _, ownID := range []string{f.Transfers[index].ID, i.getPreferredID(), i.fallbackID} {
				f.ownTransfers[[2]string{ownID, i.tag}], f.ownTransfers[[2]string{ownID, i.releasedTag}] = true, true
			}
		}
	}
	return f.ownTransfers[[2]string{id, memo}]
}

// findIndex returns the index of the transfer with id, which must exist.
func (f *File) findIndex(id string) int {
	index, _ := slices.BinarySearch(f.RowNumbers, f.rowNumberByID[id])
	return index
}
