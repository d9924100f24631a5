package types

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

const (
	// memberOffset is the offset of the member name's length in a transaction.
	memberOffset = 1 + len(PublicKey{})
	// envelopeTailBytes covers the expiry and the item count.
	envelopeTailBytes = 8 + 2
	// transferTailBytes covers the recipient's account number, the amount and the memo's length.
	transferTailBytes = 4 + 8 + 2
)

var errTruncatedTransaction = fmt.Errorf("transaction: %w", codec.ErrTruncated)

// RawTransaction is a well-formed transaction, viewed without allocation. Its
// slices and Key alias the parsed bytes, which must not change.
type RawTransaction struct {
	// Bytes is the whole encoding, signature included.
	Bytes  []byte
	Member []byte
	// Key made Signature. GetMemberKey returns the key that needs authority.
	Key         *PublicKey
	Expiry      time.Time
	ItemCount   int
	IsAtomic    bool
	IsOperation bool
	// HasDetails is set if at least one transfer has details.
	HasDetails bool
	// approvals is nil, or the result of Approvals.encodeSection.
	approvals []byte
}

// ParseRawTransaction validates the syntax of the transaction at the start of
// data, and returns it with the bytes after it. It does not verify the signature.
func ParseRawTransaction(data []byte) (raw RawTransaction, rest []byte, err error) {
	if rest, err = raw.Parse(data); err != nil {
		return RawTransaction{}, nil, err
	}
	return raw, rest, nil
}

// Parse is ParseRawTransaction without the copy of the result. After an error, r is unspecified.
func (r *RawTransaction) Parse(data []byte) (rest []byte, err error) {
	if !r.parseEnvelope(data) {
		return nil, errTruncatedTransaction
	}
	expiry := int64(binary.BigEndian.Uint64(data[memberOffset+1+len(r.Member):]))
	if err := r.validateEnvelope(data[0]&^formatFlags, expiry); err != nil {
		return nil, err
	}
	r.Expiry, rest = time.UnixMilli(expiry).UTC(), data[r.getItemsOffset():]
	item, maxDetailsBytes := RawItem{IsOperation: r.IsOperation, hasTrailer: r.HasDetails}, 0
	for index := range r.ItemCount {
		if !item.parse(rest) {
			return nil, errTruncatedTransaction
		}
		if err := item.validate(); err != nil {
			return nil, fmt.Errorf("item %d: %w", index, err)
		}
		rest, maxDetailsBytes = rest[item.getEncodedLength():], max(maxDetailsBytes, len(item.Details()))
	}
	if len(rest) < len(Signature{}) {
		return nil, errTruncatedTransaction
	}
	end := len(data) - len(rest) + len(Signature{})
	r.Bytes = data[:end:end]
	if r.HasDetails {
		err = r.validateDetails(maxDetailsBytes)
	}
	return data[end:], err
}

// validateDetails leaves each transaction one encoding.
func (r *RawTransaction) validateDetails(maxDetailsBytes int) error {
	if maxDetailsBytes == 0 {
		return errors.New("transaction format has the details flag, but no transfer has details")
	}
	return errors.Join(validateDetailsLength(maxDetailsBytes), validateTransactionLength(len(r.Bytes)))
}

// parseEnvelope reads the fields before the items, except the expiry, and reports
// whether they are complete.
func (r *RawTransaction) parseEnvelope(data []byte) bool {
	if len(data) <= memberOffset {
		return false
	}
	memberEnd := memberOffset + 1 + int(data[memberOffset])
	if len(data) < memberEnd+envelopeTailBytes {
		return false
	}
	format := data[0] &^ formatFlags
	r.HasDetails = data[0]&formatDetailsFlag != 0
	r.IsAtomic, r.IsOperation = format == formatAtomicTransfers, format == formatOperation
	r.Key, r.Member = (*PublicKey)(data[1:]), data[memberOffset+1:memberEnd]
	r.ItemCount, r.approvals = int(binary.BigEndian.Uint16(data[memberEnd+8:])), nil
	if data[0]&formatApprovalsFlag == 0 {
		return true
	}
	rest := cryptobyte.String(data[memberEnd+envelopeTailBytes:])
	return rest.ReadUint16LengthPrefixed((*cryptobyte.String)(&r.approvals)) && len(r.approvals) >= len(PublicKey{})
}

func (r *RawTransaction) validateEnvelope(format byte, expiry int64) error {
	maxItems := MaxTransfersPerTransaction
	if r.IsOperation {
		maxItems = 1
	}
	if r.approvals != nil {
		if _, err := decodeApprovals(r.approvals); err != nil {
			return err
		}
	}
	if err := checkRange("transaction format", format, formatTransfers, formatOperation); err != nil {
		return err
	}
	if err := ValidateMemberName(r.Member); err != nil {
		return err
	}
	if err := validateExpiry(expiry); err != nil {
		return err
	}
	return checkRange("item count", r.ItemCount, 1, maxItems)
}

func (r *RawTransaction) getItemsOffset() int {
	offset := memberOffset + 1 + len(r.Member) + envelopeTailBytes
	if r.approvals != nil {
		offset += 2 + len(r.approvals)
	}
	return offset
}

// Body returns the signed bytes that follow BuildSigningPrefix.
func (r *RawTransaction) Body() []byte { return r.Bytes[:len(r.Bytes)-len(Signature{})] }

// Signature returns the signature, which aliases Bytes.
func (r *RawTransaction) Signature() *Signature { return (*Signature)(r.Bytes[len(r.Body()):]) }

// VerifySignature reports whether Key signed the transaction for the network.
func (r *RawTransaction) VerifySignature(genesisHash Hash) bool {
	return ed25519.Verify(*r.Key, append(BuildSigningPrefix(genesisHash), r.Body()...), *r.Signature())
}

// Items yields the transfers, or the operation, with their indexes in the
// transaction.
func (r *RawTransaction) Items() iter.Seq2[int, RawItem] {
	return func(yield func(int, RawItem) bool) {
		item := RawItem{Member: r.Member, Key: r.GetMemberKey(), IsOperation: r.IsOperation, hasTrailer: r.HasDetails}
		rest := r.Bytes[r.getItemsOffset():]
		for index := 0; index < r.ItemCount && item.parse(rest) && yield(index, item); index++ {
			rest = rest[item.getEncodedLength():]
		}
	}
}

// RawItem is a transfer or an operation in a RawTransaction. Two items of one
// member have the same content if IsOperation and Bytes are equal.
type RawItem struct {
	// Bytes is the item's whole encoding, which excludes a transfer's details.
	Bytes []byte
	// Member is the name of the signing member.
	Member []byte
	// Key is the member's key that signed the item.
	Key         *PublicKey
	ID          []byte
	IsOperation bool
	// The remaining fields are zero for an operation.
	hasTrailer bool
	FromNumber uint32
	ToNumber   uint32
	ToMember   []byte
	Amount     uint64
	// trailer has the 16-bit length and the bytes of the details, if hasTrailer is set.
	trailer []byte
}

func (i *RawItem) getEncodedLength() int { return len(i.Bytes) + len(i.trailer) }

// Details returns a transfer's encrypted details, which may be empty.
func (i *RawItem) Details() []byte { return i.trailer[min(2, len(i.trailer)):] }

// Memo returns the memo of an item that is not an operation.
func (i *RawItem) Memo() []byte { return i.Bytes[1+len(i.ID)+5+len(i.ToMember)+transferTailBytes:] }

// parse reads the item at the start of data, and reports whether it is complete.
func (i *RawItem) parse(data []byte) bool {
	if len(data) == 0 {
		return false
	}
	idEnd := 1 + int(data[0])
	// Both kinds of item end with a field that has a 16-bit length.
	lastField := idEnd + 2
	if !i.IsOperation {
		if len(data) <= idEnd+4 {
			return false
		}
		lastField = idEnd + 5 + int(data[idEnd+4]) + transferTailBytes
	}
	if len(data) < lastField {
		return false
	}
	end := lastField + int(binary.BigEndian.Uint16(data[lastField-2:]))
	if len(data) < end {
		return false
	}
	i.Bytes, i.ID = data[:end], data[1:idEnd]
	if !i.IsOperation {
		tail := lastField - transferTailBytes
		i.FromNumber, i.ToMember = binary.BigEndian.Uint32(data[idEnd:]), data[idEnd+5:tail]
		i.ToNumber, i.Amount = binary.BigEndian.Uint32(data[tail:]), binary.BigEndian.Uint64(data[tail+4:])
		return !i.hasTrailer || i.parseTrailer(data[end:])
	}
	return true
}

func (i *RawItem) parseTrailer(data []byte) bool {
	var details cryptobyte.String
	rest := cryptobyte.String(data)
	isComplete := rest.ReadUint16LengthPrefixed(&details)
	i.trailer = data[:len(data)-len(rest)]
	return isComplete
}

func (i *RawItem) validate() error {
	if err := ValidateID(i.ID); err != nil {
		return err
	}
	if i.IsOperation {
		_, err := i.decodeOperation()
		return err
	}
	return validatePayment(i.ToMember, i.Amount, i.Memo())
}

func (i *RawItem) decodeOperation() (*Operation, error) {
	return decodeOperation(string(i.ID), i.Bytes[1+len(i.ID)+2:])
}

// Transfer copies the fields of an item that is not an operation.
func (i *RawItem) Transfer() Transfer {
	return Transfer{
		ID:      string(i.ID),
		From:    Account{Member: string(i.Member), Number: i.FromNumber},
		To:      Account{Member: string(i.ToMember), Number: i.ToNumber},
		Amount:  i.Amount,
		Memo:    string(i.Memo()),
		Details: Ciphertext(i.Details()),
	}
}

// Operation decodes the item's operation. It returns nil for a transfer.
func (i *RawItem) Operation() *Operation {
	if !i.IsOperation {
		return nil
	}
	// ParseRawTransaction has decoded these bytes without an error.
	operation, _ := i.decodeOperation()
	return operation
}

// Digest returns the digest of the item's member and ID.
func (i *RawItem) Digest() IDDigest { return NewIDDigest(i.Member, i.ID) }

// IDDigest identifies a member's ID in tables and indexes.
type IDDigest [16]byte

// NewIDDigest returns the digest of a member's ID.
func NewIDDigest[M, I text](member M, id I) IDDigest {
	var buffer [2 + MaxMemberNameBytes + MaxIDBytes]byte
	digest := sha256.Sum256(AppendIDMessage(buffer[:0], member, id))
	return IDDigest(digest[:])
}

// AppendIDMessage appends the bytes whose SHA-256 digest starts with the IDDigest.
func AppendIDMessage[M, I text](output []byte, member M, id I) []byte {
	return appendShortText(appendShortText(output, member), id)
}
