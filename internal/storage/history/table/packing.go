package table

import (
	"encoding/binary"
	"math"
	"math/bits"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
)

// LowValueBits divides a value of a Hashed extent into two fields, which are shortened separately.
const (
	LowValueBits = 24
	lowValueMask = 1<<LowValueBits - 1
)

// Prefix is the range of the keys that share their first Bits bits with FirstKey, whose other
// bits are zero. The zero value has all keys.
type Prefix struct {
	FirstKey uint64
	Bits     uint8
}

// Code defines the binary layout.
func (p *Prefix) Code(c *codec.Coder) {
	c.Uint64(&p.FirstKey)
	c.Uint8(&p.Bits)
}

// Keys returns the range.
func (p Prefix) Keys() interval.Range {
	return interval.New(p.FirstKey, p.FirstKey|math.MaxUint64>>p.Bits)
}

// scaleKey maps a key with the prefix to the range from 0 to limit-1, preserving order.
func (p Prefix) scaleKey(key, limit uint64) uint64 {
	scaled, _ := bits.Mul64(key<<p.Bits, limit)
	return scaled
}

// ValueBounds contains the values of some records.
type ValueBounds struct{ MinHigh, MaxHigh, MaxLow uint64 }

// noValues is the identity of Extend.
var noValues = ValueBounds{MinHigh: math.MaxUint64}

// Code defines the binary layout.
func (b *ValueBounds) Code(c *codec.Coder) {
	c.Uint64(&b.MinHigh)
	c.Uint64(&b.MaxHigh)
	c.Uint64(&b.MaxLow)
}

// Extend returns bounds that contain b and other.
func (b ValueBounds) Extend(other ValueBounds) ValueBounds {
	return ValueBounds{min(b.MinHigh, other.MinHigh), max(b.MaxHigh, other.MaxHigh), max(b.MaxLow, other.MaxLow)}
}

func (b ValueBounds) addValue(value uint64) ValueBounds {
	return b.Extend(ValueBounds{value >> LowValueBits, value >> LowValueBits, value & lowValueMask})
}

// packing is the encoding of the records of a Hashed extent. A page starts with its first key. Each
// record is a little-endian integer of recordBytes, with the key's distance from that key in its lowest
// bits, and the value's fields in its highest bits. Both are accessed as whole words.
type packing struct {
	recordBytes         int
	keyMask             uint64
	valueShift, lowBits uint
	minHigh             uint64
}

func newPacking(values ValueBounds, recordBytes int) packing {
	lowBits := bits.Len64(values.MaxLow)
	valueBits := values.countBits()
	return packing{
		recordBytes: recordBytes, keyMask: 1<<max(8*recordBytes-valueBits, 0) - 1,
		valueShift: uint(64 - valueBits), lowBits: uint(lowBits), minHigh: values.MinHigh,
	}
}

func (b ValueBounds) countBits() int {
	return bits.Len64(b.MaxLow) + bits.Len64(b.MaxHigh-min(b.MinHigh, b.MaxHigh))
}

func (p *packing) getRecordsPerPage() int { return (payloadBytes - wordBytes) / p.recordBytes }

// writeRecord overwrites up to 16 bytes from offset.
func (p *packing) writeRecord(page []byte, offset int, keyDistance, value uint64) {
	binary.LittleEndian.PutUint64(page[offset:], keyDistance)
	binary.LittleEndian.PutUint64(page[offset+wordBytes:], 0)
	last := page[offset+p.recordBytes-wordBytes:]
	fields := (value>>LowValueBits-p.minHigh)<<p.lowBits | value&lowValueMask
	binary.LittleEndian.PutUint64(last, binary.LittleEndian.Uint64(last)|fields<<p.valueShift)
}

func (p *packing) readKeyDistance(page []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(page[offset:]) & p.keyMask
}

func (p *packing) readValue(page []byte, offset int) uint64 {
	fields := binary.LittleEndian.Uint64(page[offset+p.recordBytes-wordBytes:]) >> p.valueShift
	return (p.minHigh+fields>>p.lowBits)<<LowValueBits | fields&(1<<p.lowBits-1)
}
