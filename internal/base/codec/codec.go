// Package codec is the canonical binary encoding: big-endian integers, and
// 32-bit length prefixes for byte strings and lists. A type describes its
// layout once, in a Code method that both encodes and decodes.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// ErrTruncated reports input that ends inside a value.
var ErrTruncated = errors.New("input is truncated")

// Value is a type with a binary layout. Code must not modify the value while
// encoding, because encoded values are shared between goroutines.
type Value interface {
	Code(c *Coder)
}

// Pointer constrains a pointer to T that is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// Coder reads or writes fields. After the first error it reads nothing more.
type Coder struct {
	isDecoding bool
	input      cryptobyte.String
	output     []byte
	err        error
}

// Encode returns the encoding of values, in order.
func Encode(values ...Value) []byte { return Append(nil, values...) }

// Append appends the encoding of values to output.
func Append(output []byte, values ...Value) []byte {
	c := Coder{output: output}
	for _, value := range values {
		value.Code(&c)
	}
	return c.output
}

// Decode fills values from all of input. Decoded byte strings alias input.
func Decode(input []byte, values ...Value) error {
	c := Coder{isDecoding: true, input: input}
	for _, value := range values {
		value.Code(&c)
	}
	if c.err == nil && !c.input.Empty() {
		return fmt.Errorf("input has %d trailing bytes", len(c.input))
	}
	return c.err
}

// IsDecoding reports whether the coder fills fields from its input.
func (c *Coder) IsDecoding() bool { return c.isDecoding }

// HasInput reports whether bytes remain to be decoded.
func (c *Coder) HasInput() bool { return !c.input.Empty() }

// PeekUint8 returns the next byte of the input without consuming it, or 0 at its end.
func (c *Coder) PeekUint8() uint8 {
	if c.input.Empty() {
		return 0
	}
	return c.input[0]
}

// Fail ends decoding with err, unless it has failed already.
func (c *Coder) Fail(err error) {
	if c.err == nil {
		c.err, c.input = err, nil
	}
}

func (c *Coder) checkRead(isComplete bool) {
	if !isComplete {
		c.Fail(ErrTruncated)
	}
}

// Uint8 codes one byte.
func (c *Coder) Uint8(value *uint8) {
	if c.isDecoding {
		c.checkRead(c.input.ReadUint8(value))
		return
	}
	c.output = append(c.output, *value)
}

// Uint16 codes two bytes.
func (c *Coder) Uint16(value *uint16) {
	if c.isDecoding {
		c.checkRead(c.input.ReadUint16(value))
		return
	}
	c.output = binary.BigEndian.AppendUint16(c.output, *value)
}

// Uint32 codes four bytes.
func (c *Coder) Uint32(value *uint32) {
	if c.isDecoding {
		c.checkRead(c.input.ReadUint32(value))
		return
	}
	c.output = binary.BigEndian.AppendUint32(c.output, *value)
}

// Uint64 codes eight bytes.
func (c *Coder) Uint64(value *uint64) {
	if c.isDecoding {
		c.checkRead(c.input.ReadUint64(value))
		return
	}
	c.output = binary.BigEndian.AppendUint64(c.output, *value)
}

// Bool codes one byte that is 0 or 1.
func (c *Coder) Bool(value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	c.Uint8(&encoded)
	if encoded > 1 {
		c.Fail(fmt.Errorf("boolean has value %d", encoded))
	} else if c.isDecoding {
		*value = encoded == 1
	}
}

// Fixed codes len(value) bytes with no length prefix.
func (c *Coder) Fixed(value []byte) {
	if c.isDecoding {
		c.checkRead(c.input.CopyBytes(value))
		return
	}
	c.Reserve(len(value))
	c.output = append(c.output, value...)
}

// Reserve allocates capacity for sizeBytes, with a margin for the small fields that follow.
func (c *Coder) Reserve(sizeBytes int) {
	if !c.isDecoding && sizeBytes > cap(c.output)-len(c.output) {
		// append grows a large slice by a quarter, which would copy its content five times.
		c.output = slices.Grow(c.output, max(sizeBytes+sizeBytes/16, len(c.output)))
	}
}

// Rest codes all remaining bytes with no length prefix.
func (c *Coder) Rest(value *[]byte) {
	if c.isDecoding {
		*value, c.input = c.input, nil
		return
	}
	c.Fixed(*value)
}

func (c *Coder) codeLength(length, maxLength int) int {
	encoded := uint32(length)
	c.Uint32(&encoded)
	if c.isDecoding && uint64(encoded) > uint64(maxLength) {
		c.Fail(fmt.Errorf("length %d exceeds the limit of %d", encoded, maxLength))
	}
	if c.err != nil {
		return 0
	}
	return int(encoded)
}

// Bytes codes a byte string of at most maxBytes.
func (c *Coder) Bytes(value *[]byte, maxBytes int) {
	length := c.codeLength(len(*value), maxBytes)
	switch {
	case !c.isDecoding:
		c.Fixed(*value)
	case length == 0:
		*value = nil
	default:
		c.checkRead(c.input.ReadBytes(value, length))
	}
}

// String codes a string of at most maxBytes.
func (c *Coder) String(value *string, maxBytes int) {
	encoded := []byte(*value)
	c.Bytes(&encoded, maxBytes)
	if c.isDecoding {
		*value = string(encoded)
	}
}

// SliceFunc codes at most maxCount elements with codeElement. The slice grows
// with the elements actually read, never with the declared count.
func SliceFunc[T any](c *Coder, values *[]T, maxCount int, codeElement func(*T)) {
	if c.isDecoding {
		*values = nil
	}
	ReuseSlice(c, values, maxCount, codeElement)
}

// ReuseSlice is like SliceFunc, but decoding overwrites the array of *values.
func ReuseSlice[T any](c *Coder, values *[]T, maxCount int, codeElement func(*T)) {
	count := c.codeLength(len(*values), maxCount)
	if c.isDecoding {
		*values = (*values)[:0]
	}
	for index := 0; index < count && c.err == nil; index++ {
		if c.isDecoding {
			var zero T
			*values = append(*values, zero)
		}
		codeElement(&(*values)[index])
	}
}

// Slice codes at most maxCount values.
func Slice[T any, P Pointer[T]](c *Coder, values *[]T, maxCount int) {
	SliceFunc(c, values, maxCount, func(value *T) { P(value).Code(c) })
}

// Optional codes a presence flag, then the value unless it is nil.
func Optional[T any, P Pointer[T]](c *Coder, value **T) {
	isPresent := *value != nil
	c.Bool(&isPresent)
	if !isPresent {
		return
	}
	if c.isDecoding {
		*value = new(T)
	}
	P(*value).Code(c)
}
