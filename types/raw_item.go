package types

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// transferTailBytes covers the recipient's account number, the amount and the memo's length.
const transferTailBytes = 4 + 8 + 2

// RawItem is an item in a RawTransaction. Two items of one member have the same content
// if Kind, Bytes and TransferBytes are equal.
type RawItem struct {
	// Bytes is the item's encoding without its kind, its Terms and its details.
	Bytes []byte
	// Member is the name of the signing member.
	Member []byte
	// Key is the member's key that signed the item.
	Key *PublicKey
	ID  []byte
	// TransferBytes is set for a secondary ID, and is the Bytes of its transfer.
	TransferBytes []byte
	// Terms are those of the item, or of the payment that a secondary ID belongs to.
	Terms Terms
	Kind  ItemKind
	// TransferKind is set for a secondary ID, and is the Transfer.Kind of its payment: zero for a plain transfer.
	TransferKind ItemKind
	// hasKindByte and hasTrailers are those of the transaction's format.
	hasKindByte, hasTrailers bool
	// The remaining fields are set only if Kind.HasTransferFields.
	FromNumber uint32
	ToNumber   uint32
	ToMember   []byte
	Amount     uint64
	// trailer has the 16-bit length and the bytes of the details, if hasTrailers is set.
	trailer []byte
}

// Details returns a transfer's encrypted details, which may be empty.
func (i *RawItem) Details() []byte { return i.trailer[min(2, len(i.trailer)):] }

// Memo returns the memo of an item for which Kind.HasTransferFields holds.
func (i *RawItem) Memo() []byte { return i.Bytes[1+len(i.ID)+5+len(i.ToMember)+transferTailBytes:] }

// parseNext replaces i, which is the previous item or the result of newItemParser, by the item at the
// start of data. It returns the bytes after it. An item of an unknown kind is incomplete.
func (i *RawItem) parseNext(data []byte) (rest []byte, isComplete bool) {
	previousKind := i.Kind
	if i.hasKindByte && len(data) > 0 {
		i.Kind, data = ItemKind(data[0]), data[1:]
	}
	if len(data) == 0 || len(data) <= int(data[0]) {
		return nil, false
	}
	idEnd := 1 + int(data[0])
	i.ID = data[1:idEnd]
	switch i.Kind {
	case ItemTransfer, ItemHold, ItemQueued, ItemAccept, ItemReject, ItemCancel, ItemRecall, ItemRecallRefusal:
		if len(data) <= idEnd+4 {
			return nil, false
		}
		tail := idEnd + 5 + int(data[idEnd+4])
		if !i.parseLastField(data, tail+transferTailBytes) {
			return nil, false
		}
		if previousKind != ItemTransfer {
			i.TransferBytes, i.TransferKind, i.Terms = nil, 0, Terms{}
		}
		fields := (*[transferTailBytes]byte)(data[tail:])
		i.FromNumber, i.ToMember = binary.BigEndian.Uint32(data[idEnd:]), data[idEnd+5:tail]
		i.ToNumber, i.Amount = binary.BigEndian.Uint32(fields[:]), binary.BigEndian.Uint64(fields[4:])
		if i.Kind != ItemTransfer {
			return i.parseTerms(data[len(i.Bytes):])
		}
		if i.hasTrailers {
			return i.parseTrailer(data[len(i.Bytes):])
		}
	case ItemSecondaryID:
		if previousKind != ItemSecondaryID {
			i.TransferBytes, i.TransferKind = i.Bytes, previousKind.getExtendedKind()
		}
		i.Bytes, i.FromNumber, i.ToNumber, i.ToMember, i.Amount, i.trailer = data[:idEnd], 0, 0, nil, 0, nil
	default:
		if i.hasKindByte || !i.parseLastField(data, idEnd+2) {
			return nil, false
		}
	}
	return data[len(i.Bytes):], true
}

// parseLastField sets Bytes to data up to the end of the field at offset, whose 16-bit length precedes it.
func (i *RawItem) parseLastField(data []byte, offset int) bool {
	if len(data) < offset {
		return false
	}
	end := offset + int(binary.BigEndian.Uint16(data[offset-2:]))
	if len(data) < end {
		return false
	}
	i.Bytes = data[:end]
	return true
}

func (i *RawItem) parseTerms(data []byte) (rest []byte, isComplete bool) {
	sizeBytes := i.Kind.MeasureTerms()
	if len(data) < sizeBytes {
		return nil, false
	}
	if i.Terms = i.Kind.DecodeTerms(data); i.hasTrailers {
		return i.parseTrailer(data[sizeBytes:])
	}
	return data[sizeBytes:], true
}

func (i *RawItem) parseTrailer(data []byte) (rest []byte, isComplete bool) {
	var details cryptobyte.String
	input := cryptobyte.String(data)
	isComplete = input.ReadUint16LengthPrefixed(&details)
	i.trailer = data[:len(data)-len(input)]
	return input, isComplete
}

// describeIncomplete returns the error for the item at index, for which parseNext has failed.
func (i *RawItem) describeIncomplete(index int) error {
	if i.hasKindByte && !i.Kind.HasTransferFields() && i.Kind != ItemSecondaryID {
		const format = "item %d: kind is %d, expected %d for a transfer, or %d to %d"
		return fmt.Errorf(format, index, i.Kind, ItemTransfer, ItemSecondaryID, ItemRecallRefusal)
	}
	return errTruncatedTransaction
}

func (i *RawItem) decodeOperation() (*Operation, error) {
	return decodeOperation(string(i.ID), i.Bytes[1+len(i.ID)+2:])
}

// Transfer copies an item with the fields of a transfer, or the payment that a secondary ID belongs to.
// It leaves SecondaryIDs empty, which RawTransaction.DecodeTransfers sets.
func (i *RawItem) Transfer() Transfer {
	if i.Kind == ItemSecondaryID {
		transfer := RawItem{Member: i.Member, Kind: ItemTransfer}
		transfer.parseNext(i.TransferBytes)
		transfer.Kind, transfer.Terms = i.TransferKind, i.Terms
		return transfer.copyTransfer()
	}
	return i.copyTransfer()
}

func (i *RawItem) copyTransfer() Transfer {
	return Transfer{
		ID:      string(i.ID),
		From:    Account{Member: string(i.Member), Number: i.FromNumber},
		To:      Account{Member: string(i.ToMember), Number: i.ToNumber},
		Amount:  i.Amount,
		Memo:    string(i.Memo()),
		Details: Ciphertext(i.Details()),
		Kind:    i.Kind.getExtendedKind(),
		Terms:   i.Terms,
	}
}

// Operation decodes the item's operation. It returns nil for other kinds.
func (i *RawItem) Operation() *Operation {
	if i.Kind != ItemOperation {
		return nil
	}
	// ParseRawTransaction has decoded these bytes without an error.
	operation, _ := i.decodeOperation()
	return operation
}

// Digest returns the digest of the item's member and ID.
func (i *RawItem) Digest() IDDigest { return NewIDDigest(i.Member, i.ID) }
