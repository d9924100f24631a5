package types

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"math/bits"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/hextext"
)

// Bitmap is a set of validator indexes: index i is bit i%8 of byte i/8. The
// last byte is never zero, so each set has one encoding.
type Bitmap []byte

// NewBitmap returns the set of indexes.
func NewBitmap(indexes ...NodeID) Bitmap {
	var bitmap Bitmap
	for _, index := range indexes {
		bitmap.Add(index)
	}
	return bitmap
}

// Add inserts index, which the caller has checked against MaxValidators.
func (b *Bitmap) Add(index NodeID) {
	if missing := int(index/8) + 1 - len(*b); missing > 0 {
		*b = append(*b, make([]byte, missing)...)
	}
	(*b)[index/8] |= 1 << (index % 8)
}

// Has reports whether index is in the set.
func (b Bitmap) Has(index NodeID) bool {
	return int(index/8) < len(b) && b[index/8]&(1<<(index%8)) != 0
}

// Count returns the number of indexes.
func (b Bitmap) Count() int {
	count := 0
	for _, octet := range b {
		count += bits.OnesCount8(octet)
	}
	return count
}

// All yields the indexes in ascending order.
func (b Bitmap) All() iter.Seq[NodeID] {
	return func(yield func(NodeID) bool) {
		for offset, octet := range b {
			for ; octet != 0; octet &= octet - 1 {
				if !yield(NodeID(offset*8 + bits.TrailingZeros8(octet))) {
					return
				}
			}
		}
	}
}

func (b Bitmap) combine(other Bitmap, operator func(left, right byte) byte) Bitmap {
	result := make(Bitmap, max(len(b), len(other)))
	copy(result, other)
	for offset, right := range result {
		var left byte
		if offset < len(b) {
			left = b[offset]
		}
		result[offset] = operator(left, right)
	}
	return bytes.TrimRight(result, "\x00")
}

// Union returns a new set of the indexes in b or other.
func (b Bitmap) Union(other Bitmap) Bitmap {
	return b.combine(other, func(left, right byte) byte { return left | right })
}

// Intersect returns a new set of the indexes in both b and other.
func (b Bitmap) Intersect(other Bitmap) Bitmap {
	return b.combine(other, func(left, right byte) byte { return left & right })
}

// Subtract returns a new set of the indexes in b and not in other.
func (b Bitmap) Subtract(other Bitmap) Bitmap {
	return b.combine(other, func(left, right byte) byte { return left &^ right })
}

// Validate reports an oversized or non-canonical encoding.
func (b Bitmap) Validate() error {
	if len(b) > MaxValidators/8 {
		return fmt.Errorf("signer bitmap has %d bytes, the limit is %d", len(b), MaxValidators/8)
	}
	if len(b) > 0 && b[len(b)-1] == 0 {
		return errors.New("signer bitmap ends with a zero byte")
	}
	return nil
}

// Code defines the binary layout.
func (b *Bitmap) Code(c *codec.Coder) {
	c.Bytes((*[]byte)(b), MaxValidators/8)
	if c.IsDecoding() {
		// A bitmap outlives the block that it came in, and must not retain it.
		*b = bytes.Clone(*b)
		if err := b.Validate(); err != nil {
			c.Fail(err)
		}
	}
}

// MarshalText implements encoding.TextMarshaler.
func (b Bitmap) MarshalText() ([]byte, error) { return hextext.Marshal(b) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bitmap) UnmarshalText(text []byte) (err error) {
	if *b, err = hex.AppendDecode(nil, text); err != nil {
		return err
	}
	return b.Validate()
}
