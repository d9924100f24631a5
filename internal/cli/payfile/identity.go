package payfile

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/internal/cli/iso20022"
	"marlowe.example/marrow/types"
)

// IDElements are the values of Options.IDElement.
var IDElements = []string{"UETR", "TxId", "EndToEndId", "InstrId"}

// The indexes of IDElements.
const (
	indexUETR = iota
	indexTransactionID
	indexEndToEndID
	indexInstructionID
)

// maxClockSkew bounds how far the payer's clock is ahead of the block time.
const maxClockSkew = types.MaxTransactionLifetime

var (
	tagPattern = regexp.MustCompile(`^#[0-9a-f]{8}$`)

	errOtherContent = errors.New("other content")
)

// identity distinguishes a payment of a message from others with the same accounts and amount.
// The ledger stores the IDs and memos that it yields, so their derivation must never change.
type identity struct {
	// references has the value of each of IDElements, or "".
	references [indexInstructionID + 1]string
	remittance string
	details    []byte
	// tag is a digest of the references, the parties, the requested date and remittance.
	tag string
	// requestedTime and creationTime are zero if the message omits them.
	requestedTime, creationTime time.Time
	// isPooled is set if an account of the transfer serves other parties too.
	isPooled bool
}

func newIdentity(payment *iso20022.Payment, isPooled bool) identity {
	i := identity{
		remittance: payment.Remittance, details: payment.Details, isPooled: isPooled,
		requestedTime: payment.NotBefore, creationTime: payment.CreationTime,
	}
	for index, text := range []string{payment.UETR, payment.TransactionID, payment.EndToEndID, payment.InstructionID} {
		if !strings.EqualFold(text, iso20022.NotProvided) {
			i.references[index] = text
		}
	}
	i.tag = formatTag(slices.Concat(i.references[:], payment.IdentityFields, []string{i.remittance})...)
	return i
}

func formatTag(fields ...string) string {
	const tagBytes = 4
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return fmt.Sprintf("#%x", digest[:tagBytes])
}

// formatLocalID returns the ID that the payment has without a UETR. An EndToEndId is unique
// only per customer, and a TxId only for a period, so a payment with both needs both.
func (i *identity) formatLocalID() string {
	transactionID, endToEndID := i.references[indexTransactionID], i.references[indexEndToEndID]
	if transactionID != "" && endToEndID != "" && transactionID != endToEndID {
		return transactionID + formatTag(endToEndID)
	}
	return cmp.Or(transactionID, endToEndID, i.references[indexInstructionID])
}

func (i *identity) selectID() (string, error) {
	id := cmp.Or(i.references[indexUETR], i.formatLocalID())
	if id == "" {
		return "", fmt.Errorf("each of %q is missing or %s, and only a unique id prevents a second payment: supply one",
			IDElements, iso20022.NotProvided)
	}
	return id, cmp.Or(checkID(id), types.ValidateID(id))
}

// mayHaveText reports whether memo is text, or is a tag, whose text is encrypted.
func mayHaveText(memo, text string) bool { return memo == text || tagPattern.MatchString(memo) }

// MatchReceipt returns nil if receipt, whatever its ID, is for the very payment at index.
// Otherwise its error completes the sentence "the ID was used for".
func (f *File) MatchReceipt(index int, receipt *types.Receipt) error {
	transfer := &f.Transfers[index]
	paid, err := receipt.ParseTransfer(f.decimals)
	switch {
	case err != nil || paid.From != transfer.From || paid.To != transfer.To || paid.Amount != transfer.Amount:
		return errOtherContent
	case paid == *transfer || (f.Message == nil && mayHaveText(paid.Memo, transfer.Memo)):
		return nil
	case f.Message == nil:
		return errOtherContent
	}
	// A transfer without a tag comes from another format or an earlier release.
	switch i := &f.identities[index]; {
	case paid.Memo != i.remittance:
		return errors.New("a payment with another party, reference, requested date or remittance text")
	case receipt.BlockTime.Add(maxClockSkew).Before(i.requestedTime):
		return errors.New("a payment before the requested date")
	case paid.ID == i.references[indexUETR]: // A UETR is globally unique.
	case (i.isPooled || paid.ID != transfer.ID) && !f.isStatedID(index, paid.ID):
		return fmt.Errorf("a transfer that does not show whether it is this payment (pass --id-element %s if an earlier "+
			"release or another file has paid this very payment, and otherwise change that reference)",
			IDElements[max(0, slices.Index(i.references[:], paid.ID))])
	}
	return nil
}

// isStatedID reports whether id is the value of Options.IDElement in the payment at index.
func (f *File) isStatedID(index int, id string) bool {
	return f.idElement != "" && f.identities[index].references[slices.Index(IDElements, f.idElement)] == id
}
