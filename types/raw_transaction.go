package types

import (
	"cmp"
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
)

var errTruncatedTransaction = fmt.Errorf("transaction: %w", codec.ErrTruncated)

// RawTransaction is a well-formed transaction, viewed without allocation. Its
// slices and Key alias the parsed bytes, which must not change.
type RawTransaction struct {
	// Bytes is the whole encoding, signature included.
	Bytes  []byte
	Member []byte
	// Key made Signature. GetMemberKey returns the key that needs authority.
	Key    *PublicKey
	Expiry time.Time
	// ItemCount includes the SecondaryIDCount secondary IDs.
	ItemCount, SecondaryIDCount int
	// ExtendedCount is the number of items of the extended kinds, of which ResolutionCount are resolutions.
	ExtendedCount, ResolutionCount int
	IsAtomic                       bool
	IsOperation                    bool
	// HasDetails is set if at least one transfer has details.
	HasDetails bool
	// HasItemKinds is set for transfers in the format of Rules.HasItemKinds.
	HasItemKinds bool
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
	expiry := r.readExpiryMillis(data)
	if err := r.validateEnvelope(data[0]&^formatFlags, expiry); err != nil {
		return nil, err
	}
	r.Expiry, rest = time.UnixMilli(expiry).UTC(), data[r.getItemsOffset():]
	var isComplete bool
	item, maxDetailsBytes := r.newItemParser(), 0
	for index := range r.ItemCount {
		if rest, isComplete = item.parseNext(rest); !isComplete {
			return nil, item.describeIncomplete(index)
		}
		if err := ValidateID(item.ID); err != nil {
			return nil, fmt.Errorf("item %d: %w", index, err)
		}
		switch item.Kind {
		case ItemTransfer:
			err = validatePayment(item.ToMember, item.Amount, item.Memo())
		case ItemOperation:
			_, err = item.decodeOperation()
		case ItemSecondaryID:
			r.SecondaryIDCount++
		default:
			r.countKind(item.Kind)
			err = cmp.Or(validateFields(item.Kind, item.FromNumber, item.ToMember, item.ToNumber, item.Amount, item.Memo()),
				item.Kind.validateTerms(item.Terms), item.Kind.validateInEnvelope(item.Terms, r.Expiry, r.IsAtomic))
		}
		if err != nil {
			return nil, fmt.Errorf("item %d: %w", index, err)
		}
		maxDetailsBytes = max(maxDetailsBytes, len(item.Details()))
	}
	if rest, err = r.setBytes(data, rest); err == nil && (r.HasDetails || r.ItemCount > 1) {
		err = r.validateSizes(maxDetailsBytes)
	}
	if err == nil && r.SecondaryIDCount > 0 {
		err = r.validateSecondaryIDs()
	}
	return rest, err
}

// ParseValidated is Parse for a transaction that Parse has accepted before. It checks only that data is complete.
func (r *RawTransaction) ParseValidated(data []byte) (rest []byte, err error) {
	if !r.parseEnvelope(data) {
		return nil, errTruncatedTransaction
	}
	r.Expiry, rest = time.UnixMilli(r.readExpiryMillis(data)).UTC(), data[r.getItemsOffset():]
	var isComplete bool
	item := r.newItemParser()
	for index := range r.ItemCount {
		if rest, isComplete = item.parseNext(rest); !isComplete {
			return nil, item.describeIncomplete(index)
		}
		if item.Kind != ItemTransfer {
			r.countKind(item.Kind)
		}
	}
	return r.setBytes(data, rest)
}

// ParseHead views the envelope and the first item of the transaction at the start of data, which may be truncated after
// them, as a transaction with one item and no signature. It reports whether they are complete, and validates nothing.
func (r *RawTransaction) ParseHead(data []byte) (isComplete bool) {
	if !r.parseEnvelope(data) {
		return false
	}
	r.Bytes, r.ItemCount = data, 1
	item := r.newItemParser()
	_, isComplete = item.parseNext(data[r.getItemsOffset():])
	return isComplete && item.Kind != ItemSecondaryID
}

func (r *RawTransaction) countKind(kind ItemKind) {
	if kind == ItemSecondaryID {
		r.SecondaryIDCount++
	}
	if kind.IsExtended() {
		r.ExtendedCount++
	}
	if kind.IsResolution() {
		r.ResolutionCount++
	}
}

func (r *RawTransaction) readExpiryMillis(data []byte) int64 {
	return int64(binary.BigEndian.Uint64(data[memberOffset+1+len(r.Member):]))
}

// setBytes ends the transaction at the start of data with the signature at the start of tail.
func (r *RawTransaction) setBytes(data, tail []byte) (rest []byte, err error) {
	if len(tail) < len(Signature{}) {
		return nil, errTruncatedTransaction
	}
	end := len(data) - len(tail) + len(Signature{})
	r.Bytes = data[:end:end]
	return data[end:], nil
}

// validateSizes checks the limits that depend on all items, and leaves each transaction one encoding.
func (r *RawTransaction) validateSizes(maxDetailsBytes int) error {
	if r.HasDetails && maxDetailsBytes == 0 {
		return errors.New("transaction format has the details flag, but no transfer has details")
	}
	return errors.Join(checkRange("transfer count", r.CountPrimaryItems(), 0, MaxTransfersPerTransaction),
		validateDetailsLength(maxDetailsBytes), validateTransactionLength(len(r.Bytes)))
}

// HasItemKinds reports whether each item has a kind in a transaction that starts with formatByte.
func HasItemKinds(formatByte byte) bool { return formatByte&^formatFlags >= formatItems }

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
	r.IsAtomic, r.IsOperation = format == formatLegacyAtomic || format == formatAtomicItems, format == formatOperation
	r.HasItemKinds, r.SecondaryIDCount, r.ExtendedCount, r.ResolutionCount = HasItemKinds(format), 0, 0, 0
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
	} else if r.HasItemKinds {
		maxItems *= 1 + MaxSecondaryIDs
	}
	if r.approvals != nil {
		if _, err := decodeApprovals(r.approvals); err != nil {
			return err
		}
	}
	if err := checkRange("transaction format", format, formatLegacyTransfers, formatAtomicItems); err != nil {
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

// newItemParser returns the state of RawItem.parseNext before the first item.
func (r *RawTransaction) newItemParser() RawItem {
	kind := ItemTransfer
	if r.IsOperation {
		kind = ItemOperation
	}
	return RawItem{
		Member: r.Member, Key: r.GetMemberKey(), Kind: kind, hasKindByte: r.HasItemKinds, hasTrailers: r.HasDetails,
	}
}

// Items yields all items, secondary IDs included, with their indexes in the transaction.
func (r *RawTransaction) Items() iter.Seq2[int, RawItem] {
	return func(yield func(int, RawItem) bool) {
		var isComplete bool
		item, rest := r.newItemParser(), r.Bytes[r.getItemsOffset():]
		for index := range r.ItemCount {
			if rest, isComplete = item.parseNext(rest); !isComplete || !yield(index, item) {
				return
			}
		}
	}
}

// PrimaryItems yields the items other than secondary IDs, and numbers them consecutively.
// A submission has one outcome for each.
func (r *RawTransaction) PrimaryItems() iter.Seq2[int, RawItem] {
	return func(yield func(int, RawItem) bool) {
		index := 0
		for _, item := range r.Items() {
			if item.Kind == ItemSecondaryID {
				continue
			}
			if !yield(index, item) {
				return
			}
			index++
		}
	}
}

// CountPrimaryItems returns the number of PrimaryItems.
func (r *RawTransaction) CountPrimaryItems() int { return r.ItemCount - r.SecondaryIDCount }

// IDDigest identifies a member's ID in tables and indexes.
type IDDigest [16]byte

// IsZero reports whether d stands for no ID, as in the list of a block for an unused secondary ID.
func (d IDDigest) IsZero() bool { return d == IDDigest{} }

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
