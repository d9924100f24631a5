package compression

import (
	"bytes"
	"encoding/binary"

	"marlowe.example/marrow/internal/base/uuidtext"
	"marlowe.example/marrow/types"
)

// A frame is the decompressed size and then records. All integers are varints.
//
//	literal:     0, length, bytes
//	transaction: 1 + 2*signer index + has details, format, expiry difference, item count, items, signature
//	item:        [kind,] ID, from number, recipient's signer index, to number, amount, memo text, [terms,] [details text]
//	terms:       [deadline minus expiry,] [priority,] [4 bytes of a reason code], as far as the kind has them
//	ID:          text, or uuidTag and 16 bytes
//	text:        [shared prefix length, shared suffix length,] length of the rest, the rest
//
// A text refers to the same field of the previous item, unless that is empty. Operations, and transactions
// with approvals or with a key or name that the dictionary lacks, are literals. A secondary ID has only
// the kind and the ID. A resolution with the ID of its first attempt has derivedIDFlag and no ID. Only formats with item kinds have uuidTag, because earlier releases cannot decode it.
const (
	literalTag = 0
	// mixedKindsFlag is added to the format if each item starts with its kind. Otherwise all are transfers.
	mixedKindsFlag = 0x20
	// derivedIDFlag is added to the kind of a resolution whose ID follows from its payment. That ID is half of its bytes.
	derivedIDFlag = 0x40
	wordBytes     = 8
	// uuidTag exceeds every length of an ID, and takes one byte. The UUID has lowercase digits, as a UETR has.
	uuidTag       = 127
	uuidBytes     = uuidtext.PackedBytes
	uuidTextBytes = uuidtext.GroupedBytes
)

// previousFields are what the next transaction or item of a frame refers to.
type previousFields[Text any] struct {
	expiryMillis                   int64
	id, secondaryID, memo, details Text
}

type encoder struct {
	*Dictionary
	output   []byte
	previous previousFields[[]byte]
}

// AppendFrame appends transactions, of at most MaxBytes, to output as one frame. They may be malformed.
func (d *Dictionary) AppendFrame(output, transactions []byte) []byte {
	e := encoder{Dictionary: d, output: output}
	e.writeInteger(uint64(len(transactions)))
	var raw types.RawTransaction
	for len(transactions) > 0 {
		rest, err := raw.Parse(transactions)
		if err != nil {
			rest = nil
		}
		if before := e; err != nil || !e.writeTransaction(&raw) {
			e = before
			e.writeInteger(literalTag)
			e.writeBytes(transactions[:len(transactions)-len(rest)])
		}
		transactions = rest
	}
	return e.output
}

// writeTransaction returns false, and leaves e unspecified, if raw needs a literal.
func (e *encoder) writeTransaction(raw *types.RawTransaction) bool {
	signerIndex, exists := e.signerIndexes[string(raw.Bytes[1:][:keyBytes+1+len(raw.Member)])]
	if !exists || raw.IsOperation || raw.HasApprovals() {
		return false
	}
	tag := 1 + 2*signerIndex
	if raw.HasDetails {
		tag++
	}
	e.writeInteger(tag)
	format, hasMixedKinds := uint64(raw.Bytes[0]), raw.SecondaryIDCount+raw.ExtendedCount > 0
	if hasMixedKinds {
		format |= mixedKindsFlag
	}
	e.writeInteger(format)
	expiryMillis := raw.Expiry.UnixMilli()
	e.output, e.previous.expiryMillis = binary.AppendVarint(e.output, expiryMillis-e.previous.expiryMillis), expiryMillis
	e.writeInteger(uint64(raw.ItemCount))
	for _, item := range raw.Items() {
		omitsID := item.Kind.IsResolution() && hasFirstDerivedID(&item)
		if omitsID {
			e.writeInteger(uint64(item.Kind | derivedIDFlag))
		} else if hasMixedKinds {
			if e.writeInteger(uint64(item.Kind)); item.Kind == types.ItemSecondaryID {
				e.writeText(item.ID, &e.previous.secondaryID, true)
				continue
			}
		}
		recipientIndex, exists := e.nameIndexes[string(item.ToMember)]
		if !exists {
			return false
		}
		if !omitsID {
			e.writeText(item.ID, &e.previous.id, raw.HasItemKinds)
		}
		e.writeInteger(uint64(item.FromNumber))
		e.writeInteger(recipientIndex)
		e.writeInteger(uint64(item.ToNumber))
		e.writeInteger(item.Amount)
		if e.writeText(item.Memo(), &e.previous.memo, hasPaymentID(item.Kind)); item.Kind != types.ItemTransfer {
			e.writeTerms(item.Kind, item.Terms)
		}
		if raw.HasDetails {
			e.writeText(item.Details(), &e.previous.details, false)
		}
	}
	e.output = append(e.output, raw.Signature()[:]...)
	return true
}

func hasFirstDerivedID(item *types.RawItem) bool {
	var buffer [types.MaxIDBytes]byte
	return bytes.Equal(item.ID, item.Kind.AppendDerivedID(buffer[:0], item.ToMember, item.Memo(), 1))
}

// hasPaymentID reports whether the memo of an item of kind is an ID, and so may be a packed UUID.
func hasPaymentID(kind types.ItemKind) bool { return !kind.IsPayment() }

func (e *encoder) writeTerms(kind types.ItemKind, terms types.Terms) {
	if kind.HasDeadline() {
		e.output = binary.AppendVarint(e.output, int64(terms.Deadline)-e.previous.expiryMillis)
	}
	if kind == types.ItemQueued {
		e.writeInteger(uint64(terms.Priority))
	}
	if kind.HasReasonCode() {
		e.output = append(e.output, terms.ReasonCode[:]...)
	}
}

func (e *encoder) writeInteger(value uint64) { e.output = binary.AppendUvarint(e.output, value) }

func (e *encoder) writeBytes(data []byte) {
	e.writeInteger(uint64(len(data)))
	e.output = append(e.output, data...)
}

// writeText replaces *previous with text.
func (e *encoder) writeText(text []byte, previous *[]byte, mayPackUUID bool) {
	reference := *previous
	if len(text)+len(reference) == 0 {
		e.output = append(e.output, 0)
		return
	}
	prefixBytes, suffixBytes, maxSharedBytes := 0, 0, min(len(text), len(reference))
	for prefixBytes+wordBytes <= maxSharedBytes && [wordBytes]byte(text[prefixBytes:]) == [wordBytes]byte(reference[prefixBytes:]) {
		prefixBytes += wordBytes
	}
	for prefixBytes < maxSharedBytes && text[prefixBytes] == reference[prefixBytes] {
		prefixBytes++
	}
	for prefixBytes+suffixBytes < maxSharedBytes && text[len(text)-1-suffixBytes] == reference[len(reference)-1-suffixBytes] {
		suffixBytes++
	}
	*previous = text
	if mayPackUUID && len(text) == uuidTextBytes && prefixBytes+suffixBytes < uuidTextBytes-uuidBytes+2 {
		var packed [uuidBytes]byte
		if form, isUUID := uuidtext.Pack(&packed, text); isUUID && form == 0 {
			e.output = append(append(e.output, uuidTag), packed[:]...)
			return
		}
	}
	if len(reference) > 0 {
		e.writeInteger(uint64(prefixBytes))
		e.writeInteger(uint64(suffixBytes))
	}
	e.writeBytes(text[prefixBytes : len(text)-suffixBytes])
}
