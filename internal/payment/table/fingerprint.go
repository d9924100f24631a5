package table

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// A tag changes with any descriptive element, so it cannot show that two exports are one payment. A payment whose ID
// can change therefore has a fingerprint as the label of its details, which every key can read.
// The ledger stores it, so its derivation in docs/formats.md must never change.

// fieldDigest is zero for an absent field.
type fieldDigest [8]byte

func computeFieldDigest(fields ...string) fieldDigest {
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return fieldDigest(digest[:])
}

// requestedDay is a requested date without its time and zone. It is zero for a payment without one.
type requestedDay [len(time.DateOnly)]byte

func parseRequestedDay(dates ...string) (day requestedDay) {
	if len(dates) > 0 {
		copy(day[:], dates[0])
	}
	return day
}

// The indexes of the groups of confidential fields. A digest covers a whole group, so that no single field can be guessed.
const (
	groupAccounts = iota
	groupSubject
	groupCount
)

// groupMasks has one bit for each selected field of each group.
type groupMasks [groupCount]byte

// fingerprint is the layout of a label.
type fingerprint struct {
	// References has the digest of each of IDElements.
	References [indexInstructionID + 1]fieldDigest
	Day        requestedDay
	// Masks selects the fields that are not empty, and Digests covers them.
	Masks   groupMasks
	Digests [groupCount]fieldDigest
}

func (p *fingerprint) hasReference(index int) bool { return p.References[index] != fieldDigest{} }

// export is what a key knows about one export of a payment.
type export struct {
	fingerprint
	// fieldsByGroup is nil if the key cannot read the details.
	fieldsByGroup *[groupCount][]string
}

// formatScope returns what all exports of the payment in transfer have in common.
func formatScope(transfer *types.Transfer) string {
	return fmt.Sprint(transfer.To, " ", transfer.Amount)
}

func newExport(summary *iso20022.Summary, day requestedDay, scope string) *export {
	accounts := summary.GetBareAccounts()
	e := &export{fingerprint{Day: day}, &[groupCount][]string{groupAccounts: accounts[:], groupSubject: summary.Subject}}
	for index, reference := range listReferences(summary.References) {
		if reference != "" {
			e.References[index] = computeFieldDigest(IDElements[index], reference)
		}
	}
	for group, fields := range e.fieldsByGroup {
		for index, field := range fields {
			if field != "" {
				e.Masks[group] |= 1 << index
			}
		}
	}
	e.Digests = e.computeDigests(e.Masks, scope)
	return e
}

// readExport returns nil if ciphertext has no label.
func readExport(ciphertext types.Ciphertext) *export {
	label, isPresent := details.ReadLabel(ciphertext)
	if !isPresent {
		return nil
	}
	return parseLabel(label)
}

// ListReferenceDigests returns the digests of the UETR and the TxId in the fingerprint of transfer.
// If its ID is a UETR, it adds the digest that a tag has for that, without the #.
func ListReferenceDigests(transfer *types.Transfer) (digests []string) {
	if iso20022.IsUETR(transfer.ID) {
		digests = append(digests, formatTag(transfer.ID)[1:])
	}
	e := readExport(transfer.Details)
	for _, index := range []int{indexUETR, indexTransactionID} {
		if e != nil && e.hasReference(index) {
			digests = append(digests, string(e.References[index][:]))
		}
	}
	return digests
}

func parseLabel(label details.Label) *export {
	e := new(export)
	_, _ = binary.Decode(label[:], binary.BigEndian, &e.fingerprint) // A label is longer than a fingerprint.
	return e
}

// selectComputable clears each of masks, which select fields of e, for which computeDigests lacks the input.
func (e *export) selectComputable(masks groupMasks) groupMasks {
	for group, mask := range masks {
		if e.fieldsByGroup == nil && mask != e.Masks[group] {
			masks[group] = 0
		}
	}
	return masks
}

// selectComparable returns the fields that both exports have, in the groups for which both can compute their digest.
func (e *export) selectComparable(other *export) (masks groupMasks) {
	for group := range masks {
		masks[group] = e.Masks[group] & other.Masks[group]
	}
	return e.selectComputable(other.selectComputable(masks))
}

// computeDigests covers the fields of masks, which is e.Masks or a result of selectComparable.
func (e *export) computeDigests(masks groupMasks, scope string) (digests [groupCount]fieldDigest) {
	for group, mask := range masks {
		switch {
		case mask == 0:
		case e.fieldsByGroup == nil:
			digests[group] = e.Digests[group]
		default:
			selected := []string{scope}
			for index, field := range e.fieldsByGroup[group] {
				if mask>>index&1 == 1 {
					selected = append(selected, norm.NFKC.String(field))
				}
			}
			digests[group] = computeFieldDigest(selected...)
		}
	}
	return digests
}

// hasOnlyEndToEndID reports whether every export with references has the same ID.
func hasOnlyEndToEndID(references referenceList) bool {
	return references[indexEndToEndID] != "" && references[indexUETR] == "" && references[indexTransactionID] == ""
}

// getExport returns nil unless the transfer at index is a payment of a message.
func (f *File) getExport(index int) *export {
	transfer := &f.Transfers[index]
	if f.Message != nil {
		i := &f.identities[index]
		if hasOnlyEndToEndID(i.references) && !f.isSearchForced[index] {
			return new(export)
		}
		return newExport(iso20022.SummarizeDetails(i.details), parseRequestedDay(i.dates...), formatScope(transfer))
	}
	e := readExport(transfer.Details)
	if e == nil && f.mayBeNewExport(index) { // Release 3c61a0d has signed it, under its UETR or TxId.
		element := indexTransactionID
		if iso20022.IsUETR(transfer.ID) {
			element = indexUETR
		}
		e = new(export)
		e.References[element] = computeFieldDigest(IDElements[element], transfer.ID)
	}
	return e
}

// computeLabel returns zero if the transfer at index has no fingerprint.
func (f *File) computeLabel(index int) (label details.Label) {
	if e := f.getExport(index); e != nil && (f.Message == nil || !hasOnlyEndToEndID(f.identities[index].references)) {
		_, _ = binary.Encode(label[:], binary.BigEndian, &e.fingerprint) // A label is longer than a fingerprint.
	}
	return label
}

// EncryptDetails sets the details of transfer, which is a payment of a valid message.
func (f *File) EncryptDetails(encrypter *details.Encrypter, transfer *types.Transfer) {
	index := f.rowNumberByID[transfer.ID] - 1
	encrypter.EncryptLabeledDetails(transfer, f.identities[index].details, f.computeLabel(index))
}
