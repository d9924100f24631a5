package record

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// MaxLength exceeds the length of any string or list in a history.
const MaxLength = math.MaxInt32

const uuidBytes, uuidTextBytes = 16, 36

// uuidGroupBytes are the sizes of the groups that hyphens separate in a UUID's text.
var uuidGroupBytes = [...]int{4, 2, 2, 2, 6}

// binaryValue is the value of a stream that grows with the load. Such a stream is not JSON.
type binaryValue interface{ codeRecord(c *codec.Coder) }

// CodeInteger codes value in groups of seven bits, the lowest first.
func CodeInteger[T ~int | ~int64 | ~uint32 | ~uint64](c *codec.Coder, value *T) {
	if !c.IsDecoding() {
		remaining := uint64(*value)
		for ; remaining >= 0x80; remaining >>= 7 {
			c.Uint8(new(uint8(remaining) | 0x80))
		}
		c.Uint8(new(uint8(remaining)))
		return
	}
	var decoded uint64
	for shift := 0; shift < 7*binary.MaxVarintLen64; shift += 7 {
		var group uint8
		c.Uint8(&group)
		if decoded |= uint64(group&0x7f) << shift; group < 0x80 {
			*value = T(decoded)
			return
		}
	}
	c.Fail(errors.New("integer has more than 64 bits"))
}

// CodeText codes a string after its length.
func CodeText[T ~string](c *codec.Coder, value *T) {
	const minLongBytes = 32
	shortLength := uint8(min(len(*value), minLongBytes))
	var buffer [minLongBytes]byte
	switch c.Uint8(&shortLength); {
	case shortLength == 0:
	case shortLength >= minLongBytes:
		text := string(*value)
		if c.String(&text, MaxLength); c.IsDecoding() {
			*value = T(text)
		}
	case c.IsDecoding():
		c.Fixed(buffer[:shortLength])
		*value = T(buffer[:shortLength])
	default:
		c.Fixed(append(buffer[:0], *value...))
	}
}

// codeID stores the canonical text of a UUID as its 16 bytes.
func codeID(c *codec.Coder, id *string) {
	var packed [uuidBytes]byte
	var text [uuidTextBytes]byte
	isUUID := packUUID(&packed, *id) && string(formatUUID(&text, &packed)) == *id
	if c.Bool(&isUUID); !isUUID {
		CodeText(c, id)
	} else if c.Fixed(packed[:]); c.IsDecoding() {
		*id = string(formatUUID(&text, &packed))
	}
}

// packUUID reads the digits at the offsets that a UUID has them, and ignores the separators.
func packUUID(packed *[uuidBytes]byte, id string) (isHexadecimal bool) {
	if len(id) != uuidTextBytes {
		return false
	}
	digits := make([]byte, 0, 2*uuidBytes)
	for separatorCount, groupBytes := range uuidGroupBytes {
		digits = append(digits, id[len(digits)+separatorCount:][:2*groupBytes]...)
	}
	_, err := hex.Decode(packed[:], digits)
	return err == nil
}

func formatUUID(text *[uuidTextBytes]byte, packed *[uuidBytes]byte) []byte {
	offset := 0
	for separatorCount, groupBytes := range uuidGroupBytes {
		start := 2*offset + separatorCount
		if hex.Encode(text[start:], packed[offset:offset+groupBytes]); start > 0 {
			text[start-1] = '-'
		}
		offset += groupBytes
	}
	return text[:]
}

// CodeList codes the number of values, and each with codeValue.
func CodeList[T any](c *codec.Coder, values *[]T, codeValue func(*T, *codec.Coder)) {
	const maxPreallocatedCount = 1024
	count := len(*values)
	CodeInteger(c, &count)
	if !c.IsDecoding() {
		for index := range *values {
			codeValue(&(*values)[index], c)
		}
		return
	}
	*values = slices.Grow([]T(nil), min(max(count, 0), maxPreallocatedCount))
	for index := 0; index != count; index++ {
		if !c.HasInput() {
			c.Fail(codec.ErrTruncated)
			return
		}
		*values = append(*values, *new(T))
		codeValue(&(*values)[index], c)
	}
}

// Code defines the binary layout.
func (t *Transfer) Code(c *codec.Coder) {
	codeID(c, &t.ID)
	CodeInteger(c, &t.Amount)
	for _, account := range [...]*types.Account{&t.From, &t.To} {
		CodeText(c, &account.Member)
		CodeInteger(c, &account.Number)
	}
	// The lowest bit says that there are optional fields, and the others are the item's kind.
	flags := uint8(t.Kind) << 1
	if t.Memo != "" || t.Details != "" || t.SecondaryIDs != (types.SecondaryIDs{}) {
		flags |= 1
	}
	if c.Uint8(&flags); flags > 1 {
		if c.IsDecoding() {
			t.Kind = types.ItemKind(flags >> 1)
		}
		CodeInteger(c, &t.Deadline)
		c.Uint8(&t.Priority)
		c.Fixed(t.ReasonCode[:])
	}
	if flags&1 != 0 {
		CodeText(c, &t.Memo)
		CodeText(c, &t.Details)
		for index := range t.SecondaryIDs {
			codeID(c, &t.SecondaryIDs[index])
		}
	}
}

// Code defines the binary layout.
func (o *Outcome) Code(c *codec.Coder) {
	isSettled := o.Status == types.StatusSettled && o.Reason == "" && o.Refusal == ""
	if c.Bool(&isSettled); !isSettled {
		CodeText(c, &o.Status)
		CodeText(c, &o.Reason)
		CodeText(c, &o.Refusal)
	} else if c.IsDecoding() {
		o.Status = types.StatusSettled
	}
	CodeInteger(c, &o.Height)
	CodeInteger(c, &o.Index)
}

// Code defines the binary layout.
func (r *OutcomeRun) Code(c *codec.Coder) {
	r.Outcome.Code(c)
	CodeInteger(c, &r.RepeatCount)
}

// Code defines the binary layout.
func (a *Answer) Code(c *codec.Coder) {
	CodeInteger(c, &a.Sequence)
	CodeText(c, &a.Kind)
	CodeInteger(c, &a.TransferCount)
	CodeText(c, &a.Refusal)
	CodeList(c, &a.Outcomes, (*OutcomeRun).Code)
}

func (t *Transaction) codeRecord(c *codec.Coder) {
	CodeInteger(c, &t.Sequence)
	CodeText(c, &t.Kind)
	CodeInteger(c, &t.Expiry)
	c.Bool(&t.IsAtomic)
	CodeList(c, &t.Transfers, (*Transfer).Code)
}

func (r *Request) codeRecord(c *codec.Coder) {
	for _, value := range [...]*int{&r.Node, &r.FirstNode, &r.Attempt} {
		CodeInteger(c, value)
	}
	for _, value := range [...]*Time{&r.Scheduled, &r.Sent, &r.Answered} {
		CodeInteger(c, value)
	}
	CodeText(c, &r.Error)
	CodeText(c, &r.ErrorCode)
	c.Bool(&r.IsUnsent)
	heights := slices.Sorted(maps.Keys(r.BlockHashes))
	CodeList(c, &heights, func(height *uint64, c *codec.Coder) {
		CodeInteger(c, height)
		hash := r.BlockHashes[*height]
		if c.Fixed(hash[:]); c.IsDecoding() {
			if r.BlockHashes == nil {
				r.BlockHashes = map[uint64]types.Hash{}
			}
			r.BlockHashes[*height] = hash
		}
	})
	CodeList(c, &r.Answers, (*Answer).Code)
}

func (e *Entry) codeRecord(c *codec.Coder) {
	CodeInteger(c, &e.Index)
	CodeInteger(c, &e.Height)
	CodeText(c, &e.Kind)
	if e.Code(c); e.Transfer.Kind != 0 {
		c.Uint8(&e.OutcomeCode)
		CodeInteger(c, &e.FirstHeight)
		CodeInteger(c, &e.FirstIndex)
		c.Bool(&e.IsGrouped)
	}
}

// chunk is the values of one Stream.Append.
type chunk[T any] []T

func (values *chunk[T]) Code(c *codec.Coder) {
	CodeList(c, (*[]T)(values), func(value *T, c *codec.Coder) { any(value).(binaryValue).codeRecord(c) })
}
