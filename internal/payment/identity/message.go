// Package identity derives the IDs by which the ledger recognizes a repeated payment. It performs no I/O.
// The ledger stores its results, so no derivation may ever change. docs/formats-details.md specifies them.
package identity

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

const (
	// shortHashBytes suffice to compare two payments with one ID. A digest is compared with all IDs of its member.
	shortHashBytes = 4
	digestBytes    = 16
	// messageSeparator precedes the hash of the message in a memo.
	messageSeparator = "/"
	// contentDigestIndex is the index of the content digest in Identity.SecondaryIDs.
	contentDigestIndex = 1
)

var (
	memoPattern           = regexp.MustCompile(`^((?:#[0-9a-f]{8}){1,2})/([0-9a-f]{8})$`)
	messageBoundIDPattern = regexp.MustCompile(`#[0-9a-f]{8}$`)
	digestPattern         = regexp.MustCompile(`^#[0-9a-f]{32}$`)

	errNoReference = errors.New("each of UETR, TxId, EndToEndId and InstrId is missing or NOTPROVIDED, " +
		"and only a unique id prevents a second payment: supply one")
)

// Identity is what the ledger compares of a payment in a message.
type Identity struct {
	ID string
	// SecondaryIDs has the UETR or the transaction digest, and then the content digest.
	SecondaryIDs types.SecondaryIDs
	// Memo is the tag and a hash of the message, so the receipt of another payment or message never confirms this one.
	Memo string
}

// DeriveIdentity returns the identity of payment, whose amount is given in minor units.
func DeriveIdentity(payment *iso20022.Payment, amount uint64) (Identity, error) {
	references := payment.RemovePlaceholders()
	messageHash := formatHash(shortHashBytes, norm.NFC.String(payment.MessageID), payment.CreationText)
	i := Identity{Memo: formatTag(payment, references) + messageSeparator + messageHash}
	references = normalizeReferences(references)
	if i.ID = selectID(payment, references); i.ID == "" {
		return i, errNoReference
	}
	creditor, amountText := payment.Creditor.FormatBareAccount(), strconv.FormatUint(amount, 10)
	if references.TransactionID != "" {
		i.SecondaryIDs[0] = formatDigest("transaction", references.TransactionID, references.EndToEndID, creditor,
			amountText)
	} else if references.UETR != i.ID {
		i.SecondaryIDs[0] = references.UETR
	}
	reference := cmp.Or(references.EndToEndID, references.InstructionID, norm.NFC.String(payment.Remittance))
	i.SecondaryIDs[contentDigestIndex] = formatContentDigest(payment, reference, amountText)
	return i, cmp.Or(CheckIntact(i.ID), types.ValidateID(i.ID))
}

func formatContentDigest(payment *iso20022.Payment, reference, amountText string) string {
	return formatDigest("content", reference, payment.Debtor.FormatBareAccount(), payment.Creditor.FormatBareAccount(),
		amountText, formatDay(payment))
}

// DeriveOriginalID returns the ID or the secondary ID of the payment that action refers to, if action repeats the
// references of its message. It returns "" if action has none. It never falls back to a weaker reference, under
// which the payer can have sent another payment.
func DeriveOriginalID(action *iso20022.Action) string {
	original := &iso20022.Payment{IsInterbank: true, MessageID: action.OriginalMessageID}
	return selectID(original, normalizeReferences(action.RemovePlaceholders()))
}

func normalizeReferences(references iso20022.References) iso20022.References {
	for _, text := range []*string{&references.EndToEndID, &references.TransactionID, &references.InstructionID} {
		*text = norm.NFC.String(*text)
	}
	return references
}

func selectID(payment *iso20022.Payment, references iso20022.References) string {
	// A customer can correct a reused EndToEndId, but a bank must pass it on unchanged.
	id := cmp.Or(references.EndToEndID, references.UETR)
	if payment.IsInterbank {
		id = cmp.Or(references.UETR, FormatLocalID(references))
	}
	if id == "" && references.InstructionID != "" { // It is unique only within its message.
		return references.InstructionID + FormatShortHash(norm.NFC.String(payment.MessageID))
	}
	return id
}

// FormatLocalID returns the ID of an interbank payment without a UETR. An EndToEndId is unique only per
// customer, and a TxId only for a period, so a payment with both needs both. references have no placeholders.
func FormatLocalID(references iso20022.References) string {
	transactionID, endToEndID := references.TransactionID, references.EndToEndID
	if transactionID != "" && endToEndID != "" && transactionID != endToEndID {
		return transactionID + FormatShortHash(endToEndID)
	}
	return cmp.Or(transactionID, endToEndID)
}

// formatDay returns the requested day, or else the day of creation, without any conversion of its zone.
func formatDay(payment *iso20022.Payment) string {
	text := payment.CreationText
	if len(payment.Dates) > 0 {
		text = payment.Dates[0]
	}
	return text[:min(len(text), len(time.DateOnly))]
}

// formatTag returns a hash of the payment's content. A UETR or a TxId adds a second one.
func formatTag(payment *iso20022.Payment, r iso20022.References) string {
	content, referenceHash := slices.Concat(payment.Parties, payment.Dates, []string{payment.Remittance}), ""
	switch {
	case r.UETR == "" && r.TransactionID == "":
		content = slices.Concat([]string{"", "", r.EndToEndID, r.InstructionID}, content)
	case r.EndToEndID == "":
		content, referenceHash = append(content, ""), FormatShortHash(cmp.Or(r.TransactionID, r.UETR))
	default:
		content, referenceHash = append(content, r.EndToEndID), FormatShortHash(cmp.Or(r.UETR, r.TransactionID))
	}
	if payment.ExtraDigest != "" {
		content = append(content, payment.ExtraDigest)
	}
	return FormatShortHash(content...) + referenceHash
}

func formatHash(sizeBytes int, fields ...string) string {
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return hex.EncodeToString(digest[:sizeBytes])
}

// FormatShortHash returns # and the first 8 hexadecimal digits of the SHA-256 of fields, joined by zero bytes.
func FormatShortHash(fields ...string) string { return "#" + formatHash(shortHashBytes, fields...) }

func formatDigest(fields ...string) string { return "#" + formatHash(digestBytes, fields...) }

// IsDigest reports whether secondaryID is derived from a payment's content, which a distinct payment can share.
func IsDigest(secondaryID string) bool { return digestPattern.MatchString(secondaryID) }

// ParseMemo returns the two parts of the Memo of an Identity, or empty strings for any other text.
func ParseMemo(memo string) (tag, messageHash string) {
	if match := memoPattern.FindStringSubmatch(memo); match != nil {
		return match[1], match[2]
	}
	return "", ""
}

// ParseContentHash returns the first hash of the tag in memo, or "". It covers no UETR, TxId or header.
func ParseContentHash(memo string) string {
	tag, _ := ParseMemo(memo)
	return tag[:min(len(tag), len("#")+2*shortHashBytes)]
}

// DependsOnMessageID reports whether id and memo are those of an Identity whose payment has only an InstrId.
func DependsOnMessageID(id, memo string) bool {
	tag, _ := ParseMemo(memo)
	return tag != "" && !HasBankReference(memo) && messageBoundIDPattern.MatchString(id)
}

// HasBankReference reports whether memo is that of an Identity whose payment has a UETR or a TxId.
func HasBankReference(memo string) bool {
	tag, _ := ParseMemo(memo)
	return strings.Count(tag, "#") == 2
}
