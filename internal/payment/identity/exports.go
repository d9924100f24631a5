package identity

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

const (
	// maxRowAge bounds how long a row precedes the pacs.008 of its payment. It is less than any month.
	maxRowAge = 27 * 24 * time.Hour
	// maxRedatingDays bounds how much later a second export dates a payment. It covers a long weekend, but no week.
	maxRedatingDays = 4
)

// RelatedID is an ID that a payment does not use, and that an earlier form of it may have used. Distinct payments can
// have it too, so the ledger cannot enforce it, and IsRepeatedBy decides.
type RelatedID struct {
	ID string `json:"id"`
	// Tag, unless empty, is that of the earlier form.
	Tag string `json:"tag,omitzero"`
	// RowSince is set if the earlier form is a row or a plain transfer, and is the earliest time of its block.
	RowSince *time.Time `json:"row_since,omitzero"`
}

// IsRepeatedBy reports whether transfer repeats the payment of receipt, which is that of r.ID.
func (r RelatedID) IsRepeatedBy(transfer *types.Transfer, receipt *types.Receipt, decimals uint8) bool {
	_, messageHash := ParseMemo(transfer.Memo)
	paidTag, paidMessageHash := ParseMemo(receipt.Memo)
	if r.RowSince == nil {
		return paidMessageHash != messageHash && (r.Tag == "" || r.Tag == paidTag)
	}
	isPaid := receipt.Status == types.StatusSettled || receipt.Status.IsOpen()
	return isPaid && paidTag == "" && !receipt.BlockTime.Before(*r.RowSince) &&
		receipt.To.Member == transfer.To.Member && receipt.Amount == types.FormatAmount(transfer.Amount, decimals)
}

// ListExportDigests returns the secondary IDs, besides those of DeriveIdentity, by which the ledger recognizes another
// export of payment. A transfer has room for all of them in protocol version 6. Unless comparesContent is set, it
// returns only those that need an equal TxId.
func ListExportDigests(payment *iso20022.Payment, amount uint64, comparesContent bool) (digests []string) {
	references := normalizeReferences(payment.RemovePlaceholders())
	// The EndToEndId of a pain.001 is its ID.
	if references.TransactionID == "" && (!comparesContent || (!payment.IsInterbank && references.EndToEndID != "")) {
		return nil
	}
	amountText, text := strconv.FormatUint(amount, 10), norm.NFC.String(payment.Remittance)
	debtor, creditor := normalizeName(payment.Debtor.Name), normalizeName(payment.Creditor.Name)
	creditor = cmp.Or(creditor, strings.TrimLeft(payment.Creditor.FormatBareAccount(), "0"))
	if references.TransactionID != "" {
		return []string{
			formatDigest("named transaction", references.TransactionID, references.EndToEndID, debtor, creditor, amountText),
		}
	}
	// An InstrId can be a position in its message, which the next export changes.
	if references.EndToEndID == "" && references.InstructionID != "" && text != "" {
		digests = append(digests, formatContentDigest(payment, text, amountText))
	}
	reference := cmp.Or(references.EndToEndID, text, references.InstructionID)
	return append(digests, formatDigest("named content", reference, debtor, creditor, amountText, formatDay(payment)))
}

func normalizeName(name string) string {
	return strings.ToUpper(strings.Join(strings.Fields(norm.NFC.String(name)), ""))
}

// ListRelatedIDs returns the related IDs of payment, whose ID is id.
func ListRelatedIDs(payment *iso20022.Payment, amount uint64, id string) []RelatedID {
	references := normalizeReferences(payment.RemovePlaceholders())
	day, err := time.Parse(time.DateOnly, formatDay(payment))
	if endToEndID := references.EndToEndID; endToEndID != id && types.ValidateID(endToEndID) == nil {
		// Without a day, a row of any age counts.
		return []RelatedID{{ID: endToEndID, RowSince: new(slices.MaxFunc([]time.Time{day.Add(-maxRowAge), {}}, time.Time.Compare))}}
	}
	if err != nil || references != (iso20022.References{InstructionID: references.InstructionID}) {
		return nil
	}
	related := make([]RelatedID, maxRedatingDays)
	for index := range related {
		// The error concerns the references, which are those of payment.
		earlier, _ := DeriveIdentity(replaceDay(*payment, day.AddDate(0, 0, -1-index)), amount)
		related[index].ID = earlier.SecondaryIDs[contentDigestIndex]
		related[index].Tag, _ = ParseMemo(earlier.Memo)
	}
	return related
}

// replaceDay returns payment with day in place of the result of formatDay.
func replaceDay(payment iso20022.Payment, day time.Time) *iso20022.Payment {
	oldDay, newDay := formatDay(&payment), day.Format(time.DateOnly)
	payment.CreationText, payment.Dates = strings.Replace(payment.CreationText, oldDay, newDay, 1), slices.Clone(payment.Dates)
	for index, date := range payment.Dates {
		payment.Dates[index] = strings.Replace(date, oldDay, newDay, 1)
	}
	return &payment
}
