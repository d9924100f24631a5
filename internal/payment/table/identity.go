package table

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/internal/payment/iso20022"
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

// referenceList has the value of each of IDElements, or "".
type referenceList [indexInstructionID + 1]string

func listReferences(r iso20022.References) (references referenceList) {
	for index, text := range []string{r.UETR, r.TransactionID, r.EndToEndID, r.InstructionID} {
		references[index] = removePlaceholder(text)
	}
	return references
}

var tagPattern = regexp.MustCompile(`^(#[0-9a-f]{8})(#[0-9a-f]{8})?$`)

// identity distinguishes a payment of a message from others with the same accounts and amount.
// The ledger stores the IDs and memos that it yields, so every release must recognize those of earlier ones.
type identity struct {
	references referenceList
	remittance string
	details    []byte
	// tag is a digest of the references, the parties, the requested date, remittance and extraDigest. A UETR or
	// else a TxId has a second digest, so that a payment is recognized if only one of the two changes.
	tag string
	// releasedTag is the tag that release 3c61a0d gives the payment.
	releasedTag string
	dates       []string
	extraDigest string
	// exceedsDetails is iso20022.Payment.ExceedsDetails.
	exceedsDetails bool
	// fallbackID, unless empty, replaces the EndToEndId as the ID once another payment has used that.
	fallbackID string
	// requestedTime and creationTime are zero if the message omits them.
	requestedTime, creationTime time.Time
	// isPooled is set if an account of the transfer serves other parties too.
	isPooled bool
	// isEndToEndIDSkipped is set by SkipEndToEndID.
	isEndToEndIDSkipped bool
	// isFallbackIDFinal is set if a marker, and not a receipt of the EndToEndId, gives the payment its fallbackID.
	isFallbackIDFinal bool
	// prerequisiteHeight is set by SetPrerequisiteReceipt. It is 0 if it is unknown.
	prerequisiteHeight uint64
}

func newIdentity(payment *iso20022.Payment, isPooled bool) identity {
	i := identity{
		references: listReferences(payment.References), remittance: payment.Remittance, details: payment.Details, isPooled: isPooled,
		requestedTime: payment.NotBefore, creationTime: payment.CreationTime,
		dates: payment.Dates, extraDigest: payment.ExtraDigest, exceedsDetails: payment.ExceedsDetails,
	}
	i.releasedTag, i.tag = i.computeContentDigests(payment.Parties, i.dates)
	endToEndID, uniqueReference := i.references[indexEndToEndID], i.getUniqueReference()
	if uniqueReference == "" {
		return i
	}
	i.releasedTag += formatTag(uniqueReference)
	if endToEndID == "" {
		// The ID shows the UETR, so the tag can show the TxId.
		uniqueReference = cmp.Or(i.references[indexTransactionID], uniqueReference)
	}
	i.tag += formatTag(uniqueReference)
	// A customer can correct a reused EndToEndId, but a bank must pass it on unchanged.
	if id := cmp.Or(i.references[indexUETR], i.formatLocalID()); payment.IsInterbank && id != endToEndID {
		if i.fallbackID = id; id == i.getPreferredID() && i.hasTwoIDs() {
			i.fallbackID += formatTag(endToEndID)
		}
	}
	return i
}

// removePlaceholder returns "" for a reference that is not provided.
func removePlaceholder(reference string) string {
	if strings.EqualFold(reference, iso20022.NotProvided) {
		return ""
	}
	return reference
}

func (i *identity) getUniqueReference() string {
	return cmp.Or(i.references[indexUETR], i.references[indexTransactionID])
}

// computeContentDigests returns the first digests that releasedTag and tag have with dates as the requested dates.
func (i *identity) computeContentDigests(parties, dates []string) (released, current string) {
	content := slices.Concat(parties, dates, []string{i.remittance})
	if i.getUniqueReference() == "" {
		content = slices.Concat(i.references[:], content)
	} else {
		content = append(content, i.references[indexEndToEndID])
	}
	if released = formatTag(content...); i.extraDigest == "" {
		return released, released
	}
	return released, formatTag(append(content, i.extraDigest)...)
}

func formatTag(fields ...string) string {
	const tagDigestBytes = 4
	digest := computeFieldDigest(fields...)
	return "#" + hex.EncodeToString(digest[:tagDigestBytes])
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

// IsTag reports whether memo has the form of the memo of a payment in a message.
func IsTag(memo string) bool { return tagPattern.MatchString(memo) }

// IsUniqueTag reports whether memo identifies a payment of a message, whatever the ID of its transfer.
func IsUniqueTag(memo string) bool {
	_, referenceDigest := splitTag(memo)
	return referenceDigest != ""
}
