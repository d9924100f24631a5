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
	tagPattern = regexp.MustCompile(`^(#[0-9a-f]{8})(#[0-9a-f]{8})?$`)

	errOtherContent = errors.New("other content")
)

// identity distinguishes a payment of a message from others with the same accounts and amount.
// The ledger stores the IDs and memos that it yields, so their derivation must never change.
type identity struct {
	// references has the value of each of IDElements, or "".
	references [indexInstructionID + 1]string
	remittance string
	details    []byte
	// tag is a digest of the references, the parties, the requested date and remittance. A UETR or
	// else a TxId has a second digest, so that a payment is recognized if only one of the two changes.
	tag string
	// fallbackID, unless empty, replaces the EndToEndId as the ID once another payment has used that.
	fallbackID string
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
	endToEndID, content := i.references[indexEndToEndID], append(slices.Clip(payment.IdentityFields), i.remittance)
	uniqueReference := cmp.Or(i.references[indexUETR], i.references[indexTransactionID])
	if uniqueReference == "" {
		i.tag = formatTag(slices.Concat(i.references[:], content)...)
		return i
	}
	i.tag = formatTag(append(content, endToEndID)...) + formatTag(uniqueReference)
	// A customer can correct a reused EndToEndId, but a bank must pass it on unchanged.
	if id := cmp.Or(i.references[indexUETR], i.formatLocalID()); payment.IsInterbank && id != endToEndID {
		i.fallbackID = id
	}
	return i
}

func formatTag(fields ...string) string {
	const tagBytes = 4
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return fmt.Sprintf("#%x", digest[:tagBytes])
}

// formatLocalID returns the fallbackID of a payment without a UETR. An EndToEndId is unique
// only per customer, and a TxId only for a period, so a payment with both needs both.
func (i *identity) formatLocalID() string {
	transactionID, endToEndID := i.references[indexTransactionID], i.references[indexEndToEndID]
	if transactionID != "" && endToEndID != "" && transactionID != endToEndID {
		return transactionID + formatTag(endToEndID)
	}
	return cmp.Or(transactionID, endToEndID, i.references[indexInstructionID])
}

func (i *identity) selectID() (string, error) {
	id := cmp.Or(i.references[indexEndToEndID], i.references[indexUETR], i.formatLocalID())
	if !i.hasTwoIDs() {
		id = cmp.Or(i.fallbackID, id)
	}
	if id == "" {
		return "", fmt.Errorf("each of %q is missing or %s, and only a unique id prevents a second payment: supply one",
			IDElements, iso20022.NotProvided)
	}
	return id, cmp.Or(checkID(id), types.ValidateID(id))
}

// splitTag returns the two digests in the memo of a payment with a UETR or a TxId, and otherwise empty strings.
func splitTag(memo string) (contentDigest, referenceDigest string) {
	if match := tagPattern.FindStringSubmatch(memo); match != nil && match[2] != "" {
		return match[1], match[2]
	}
	return "", ""
}

// IsUniqueTag reports whether memo identifies a payment of a message, whatever the ID of its transfer.
func IsUniqueTag(memo string) bool {
	_, referenceDigest := splitTag(memo)
	return referenceDigest != ""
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
	case paid.Memo == transfer.Memo || (f.Message == nil && mayHaveText(paid.Memo, transfer.Memo)):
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
	case (i.isPooled || i.hasTwoIDs() || paid.ID != transfer.ID) && !f.isStatedID(index, paid.ID):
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
