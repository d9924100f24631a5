package types

import (
	"cmp"
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"marlowe.example/marrow/internal/base/codec"
)

// Limits of a transaction.
const (
	MaxTransfersPerTransaction = 1024
	MaxIDBytes                 = 64
	// MaxTransactionBytes is reached only by transfers with details or secondary IDs.
	MaxTransactionBytes = 680 << 10
	// MaxMemoCharacters counts Unicode code points.
	MaxMemoCharacters = 140
	// MaxTransactionLifetime bounds how far an expiry is ahead of the time of
	// the block that includes the transaction.
	MaxTransactionLifetime = 5 * time.Minute
)

// Values of a transaction's first byte.
const (
	// The legacy formats have transfers without a kind.
	formatLegacyTransfers = 1
	formatLegacyAtomic    = 2
	formatOperation       = 3
	formatItems           = 4
	formatAtomicItems     = 5
	// formatApprovalsFlag is added to a format if approvals precede the items.
	formatApprovalsFlag = 0x80
	// formatDetailsFlag is added to a format if details follow each transfer.
	formatDetailsFlag = 0x40
	formatFlags       = formatApprovalsFlag | formatDetailsFlag
)

// ErrLegacyKind reports an item of an extended kind in a transaction for a network that has none.
var ErrLegacyKind = errors.New("holds, queued payments and recalls need protocol version 5")

var errZeroAmount = errors.New("amount must be positive")

// Transfer moves Amount minor units. From belongs to the signing member, which
// chooses an ID that is unique among all its transfers and operations. With a Kind, it is a hold, a queued
// payment, a resolution or a message.
type Transfer struct {
	ID     string
	From   Account
	To     Account
	Amount uint64
	Memo   string
	// Details are encrypted to payer and payee by package client/details. They are signed, but are not part
	// of the item or its receipt, so a transfer that is encrypted again is still the same transfer.
	Details Ciphertext `json:",omitzero"`
	// SecondaryIDs make the ledger reject the transfer as a duplicate if its member has used one of them.
	// Only a transfer that is not rejected uses them. They are signed, but are not part of the transfer's item.
	SecondaryIDs SecondaryIDs `json:",omitzero"`
	// Kind is zero for a plain transfer, or else an extended kind. NewAccept and the functions after it
	// build the kinds that are not payments.
	Kind ItemKind `json:",omitzero"`
	Terms
}

// GetKind returns the kind of the item of t.
func (t *Transfer) GetKind() ItemKind { return cmp.Or(t.Kind, ItemTransfer) }

// Validate makes the checks that need no ledger state.
func (t *Transfer) Validate() error {
	if t.Kind != 0 && !t.Kind.IsExtended() {
		return fmt.Errorf("kind is %d, expected 0 for a plain transfer, or %d to %d", t.Kind, ItemHold, ItemRecallRefusal)
	}
	return cmp.Or(ValidateID(t.ID), ValidateMemberName(t.From.Member),
		validateFields(t.GetKind(), t.From.Number, t.To.Member, t.To.Number, t.Amount, t.Memo),
		t.GetKind().validateTerms(t.Terms), validateDetailsLength(len(t.Details)), t.validateSecondaryIDs())
}

func validatePayment[T text](toMember T, amount uint64, memo T) error {
	if amount == 0 {
		return errZeroAmount
	}
	if err := ValidateMemberName(toMember); err != nil {
		return err
	}
	return ValidateMemo(memo)
}

// ValidateID checks the ID of a transfer or an operation.
func ValidateID[T text](id T) error {
	if len(id) == 0 || len(id) > MaxIDBytes {
		return fmt.Errorf("ID has %d bytes, expected 1 to %d", len(id), MaxIDBytes)
	}
	if intersectClasses(id)&classPrintableASCII == 0 && (!utf8.Valid([]byte(id)) || strings.ContainsFunc(string(id), unicode.IsControl)) {
		return fmt.Errorf("ID %q is not UTF-8 text without control characters", string(id))
	}
	return nil
}

// ValidateMemo checks the memo of a transfer.
func ValidateMemo[T text](memo T) error {
	if len(memo) > 0 && !utf8.Valid([]byte(memo)) {
		return errors.New("memo is not valid UTF-8")
	}
	if len(memo) <= MaxMemoCharacters {
		return nil
	}
	// utf8.RuneCount would allocate for text that is not ASCII.
	characterCount := 0
	for index := range len(memo) {
		if utf8.RuneStart(memo[index]) {
			characterCount++
		}
	}
	return checkRange("memo length in characters", characterCount, 0, MaxMemoCharacters)
}

// Transaction is one signature over either transfers or one operation.
type Transaction struct {
	Member string
	Key    PublicKey
	// Expiry is the last block time at which the transaction is valid. It is
	// signed in whole milliseconds.
	Expiry time.Time
	// IsAtomic makes the transfers settle all together or not at all.
	IsAtomic  bool
	Transfers []Transfer
	Operation *Operation
	// Approvals, unless nil, authorize the transaction instead of Key.
	Approvals *Approvals
	Signature Signature
	// UsesLegacyFormat encodes Transfers for protocol versions 1 to 4, which have no secondary IDs. Later
	// versions refuse that format. An operation has one encoding for all versions.
	UsesLegacyFormat bool
}

// SelectFormat sets UsesLegacyFormat for a network with the protocol version.
func (t *Transaction) SelectFormat(version ProtocolVersion) {
	t.UsesLegacyFormat = t.Operation == nil && !version.Rules().HasItemKinds
}

// describeEnvelope returns the format without its flags, and the number of items.
func (t *Transaction) describeEnvelope() (format byte, itemCount int) {
	if t.Operation != nil {
		return formatOperation, 1
	}
	for index := range t.Transfers {
		itemCount += t.Transfers[index].CountItems()
	}
	if format = formatItems; t.UsesLegacyFormat {
		format = formatLegacyTransfers
	}
	if t.IsAtomic {
		format++
	}
	return format, itemCount
}

// BuildSigningPrefix returns the bytes that precede a transaction's body in the
// signed message. They are not transmitted.
func BuildSigningPrefix(genesisHash Hash) []byte {
	prefix := EncodeInDomain("transaction", &genesisHash)
	return prefix[:len(prefix):len(prefix)]
}

// Sign sets Key and Signature, and returns the encoded transaction. signer holds an
// Ed25519 key: a *PrivateKey, or a key in a hardware module.
func (t *Transaction) Sign(genesisHash Hash, signer crypto.Signer) (encoded []byte, err error) {
	if t.Key, err = GetPublicKey(signer); err != nil {
		return nil, err
	}
	if encoded, err = t.Encode(); err != nil {
		return nil, err
	}
	body := encoded[:len(encoded)-len(t.Signature)]
	if t.Signature, err = SignMessage(signer, append(BuildSigningPrefix(genesisHash), body...)); err != nil {
		return nil, err
	}
	return append(body, t.Signature[:]...), nil
}

// Encode returns the transaction's bytes with its current Key and Signature.
func (t *Transaction) Encode() ([]byte, error) {
	if err := t.Validate(); err != nil {
		return nil, err
	}
	format, itemCount := t.describeEnvelope()
	const typicalEnvelopeBytes, typicalItemBytes = 128, 64
	capacity := typicalEnvelopeBytes + typicalItemBytes*itemCount
	for index := range t.Transfers {
		capacity += len(t.Transfers[index].Details)
	}
	output := append(make([]byte, 0, capacity), format)
	output = appendShortText(append(output, t.Key[:]...), t.Member)
	output = binary.BigEndian.AppendUint64(output, uint64(t.Expiry.UnixMilli()))
	output = binary.BigEndian.AppendUint16(output, uint16(itemCount))
	if t.Approvals != nil {
		output[0] |= formatApprovalsFlag
		output = appendLongText(output, t.Approvals.encodeSection())
	}
	hasDetails := slices.ContainsFunc(t.Transfers, func(transfer Transfer) bool { return transfer.Details != "" })
	if hasDetails {
		output[0] |= formatDetailsFlag
	}
	for index := range t.Transfers {
		transfer := &t.Transfers[index]
		if format >= formatItems {
			output = append(output, byte(transfer.GetKind()))
		}
		if output = transfer.Kind.AppendTerms(transfer.AppendItem(output), transfer.Terms); hasDetails {
			output = appendLongText(output, transfer.Details)
		}
		for _, id := range transfer.SecondaryIDs.List() {
			output = appendShortText(append(output, byte(ItemSecondaryID)), id)
		}
	}
	if t.Operation != nil {
		output = t.Operation.AppendItem(output)
	}
	return append(output, t.Signature[:]...), validateTransactionLength(len(output) + len(t.Signature))
}

// Validate makes the checks that need no ledger state, clock or signature.
func (t *Transaction) Validate() error {
	if err := cmp.Or(ValidateMemberName(t.Member), validateExpiry(t.Expiry.UnixMilli())); err != nil {
		return err
	}
	if t.Approvals != nil {
		if err := t.Approvals.validate(); err != nil {
			return err
		}
	}
	if t.Operation != nil {
		if len(t.Transfers) > 0 || t.IsAtomic {
			return errors.New("a transaction with an operation cannot have transfers or be atomic")
		}
		return t.Operation.Validate()
	}
	if err := checkRange("transfer count", len(t.Transfers), 1, MaxTransfersPerTransaction); err != nil {
		return err
	}
	for index := range t.Transfers {
		transfer := &t.Transfers[index]
		if transfer.From.Member != t.Member {
			return fmt.Errorf("transfer %d: account %v does not belong to the signing member %q", index, transfer.From, t.Member)
		}
		if err := cmp.Or(transfer.Validate(), t.validateInEnvelope(transfer)); err != nil {
			return fmt.Errorf("transfer %d: %w", index, err)
		}
	}
	return nil
}

func (t *Transaction) validateInEnvelope(transfer *Transfer) error {
	switch {
	case t.UsesLegacyFormat && transfer.Kind != 0:
		return ErrLegacyKind
	case t.UsesLegacyFormat && transfer.CountItems() > 1:
		return ErrLegacySecondaryIDs
	case transfer.Kind != 0:
		return transfer.Kind.validateInEnvelope(transfer.Terms, t.Expiry, t.IsAtomic)
	}
	return nil
}

func validateExpiry(unixMilliseconds int64) error {
	return checkRange("expiry in Unix milliseconds", unixMilliseconds, 0, maxUnixMilliseconds)
}

// AppendItem appends the encoding of a valid transfer, as in RawItem.Bytes.
func (t *Transfer) AppendItem(output []byte) []byte {
	output = binary.BigEndian.AppendUint32(appendShortText(output, t.ID), t.From.Number)
	output = binary.BigEndian.AppendUint32(appendShortText(output, t.To.Member), t.To.Number)
	return appendLongText(binary.BigEndian.AppendUint64(output, t.Amount), t.Memo)
}

// AppendItem appends the encoding of a valid operation, as in RawItem.Bytes.
func (o *Operation) AppendItem(output []byte) []byte {
	return appendLongText(appendShortText(output, o.ID), codec.Encode((*operationBody)(o)))
}

func appendShortText[T text](output []byte, value T) []byte {
	return append(append(output, byte(len(value))), value...)
}

func appendLongText[T text](output []byte, value T) []byte {
	return append(binary.BigEndian.AppendUint16(output, uint16(len(value))), value...)
}

// DecodeTransaction decodes exactly one transaction. It does not verify the
// signature.
func DecodeTransaction(data []byte) (*Transaction, error) {
	raw, rest, err := ParseRawTransaction(data)
	if err != nil {
		return nil, err
	}
	if len(rest) > 0 {
		return nil, fmt.Errorf("transaction has %d trailing bytes", len(rest))
	}
	transaction := &Transaction{Member: string(raw.Member), Key: *raw.Key, Expiry: raw.Expiry, IsAtomic: raw.IsAtomic, Signature: *raw.Signature()}
	transaction.Approvals = raw.DecodeApprovals()
	transaction.Transfers, transaction.UsesLegacyFormat = raw.DecodeTransfers(), !raw.HasItemKinds && !raw.IsOperation
	for _, item := range raw.Items() {
		transaction.Operation = item.Operation()
	}
	return transaction, nil
}
