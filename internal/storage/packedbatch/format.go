// Package packedbatch compresses a block's batches so that one item can be found and read alone.
//
// A packed batch is a directory and a payload. The directory has one row per item, in bit-packed
// columns, and a checksum for each page of the payload. Keys and member names are indexes into the
// block's Dictionary. A row's part of the payload has these fields:
//
//	first item of a transaction: expiry difference (varint), [approvals section], signature
//	every item:                  the ID's text, [the ID's packed suffix]
//	transfer:                    amount (varint), memo, [terms,] details
//	terms:                       deadline minus the batch's first expiry (varint), and the other bytes
//	operation:                   the bytes after the ID
package packedbatch

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"slices"

	"marlowe.example/marrow/types"
)

const (
	// pageBytes is the unit in which a part of the payload is read and verified.
	pageBytes      = 1024
	keyBytes       = len(types.PublicKey{})
	signatureBytes = len(types.Signature{})
	deadlineBytes  = 8
	// wordBytes of padding let every value of a column be read as a whole word.
	wordBytes = 8
)

// ErrMalformed reports data that fails its checksum, or that no Encoder has produced.
var ErrMalformed = errors.New("packed batch is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// The columns of the directory.
const (
	columnFlags = iota
	// columnFormat has the transaction's first byte, rotated so that its flags are the lowest bits.
	columnFormat
	columnSigner
	columnKind
	columnIDSuffix
	columnIDTextBytes
	columnFromNumber
	columnRecipient
	columnToNumber
	columnMemoBytes
	columnPayloadBytes
	columnCount
)

// The bits of columnFlags. All but the first are the same for the items of one transaction.
const (
	flagFirstItem = 1 << iota
	flagDetails
	flagApprovals
	flagItemKinds
)

const formatRotation = 2

// column has one unsigned value per row, as its distance from the lowest, in the fewest bits.
// A column whose values are equal takes only its header.
type column struct {
	base, mask uint32
	width      uint
	data       []byte
}

func (c *column) getValue(rowIndex int) uint32 {
	bit := uint(rowIndex) * c.width
	return c.base + uint32(binary.LittleEndian.Uint64(c.data[bit/8:])>>(bit%8))&c.mask
}

// visitValues calls visit with the index of each of rows whose value is from low to high.
func (c *column) visitValues(rows rowRange, low, high uint32, visit func(rowIndex int)) {
	if low > high || high < c.base || (low > c.base && low-c.base > c.mask) {
		return
	}
	data, width, mask, offset, span := c.data, c.width, c.mask, c.base-low, high-low
	for index, bit := rows.first, uint(rows.first)*width; index < rows.end; index, bit = index+1, bit+width {
		if offset+uint32(binary.LittleEndian.Uint64(data[bit/8:bit/8+wordBytes])>>(bit%8))&mask <= span {
			visit(index)
		}
	}
}

type row [columnCount]uint32

// appendColumn appends the column at columnIndex of rows, which must not be empty.
func appendColumn(output []byte, rows []row, columnIndex int, low, high uint32) []byte {
	width := uint(bits.Len32(high - low))
	output = append(binary.AppendUvarint(output, uint64(low)), byte(width))
	if width == 0 {
		return output
	}
	end := len(output) + countColumnBytes(len(rows), width)
	var pending uint64
	var pendingBits uint
	for index := range rows {
		pending |= uint64(rows[index][columnIndex]-low) << pendingBits
		if pendingBits += width; pendingBits >= 32 {
			output = binary.LittleEndian.AppendUint32(output, uint32(pending))
			pending, pendingBits = pending>>32, pendingBits-32
		}
	}
	return binary.LittleEndian.AppendUint32(output, uint32(pending))[:end]
}

func countColumnBytes(rowCount int, width uint) int { return (rowCount*int(width) + 7) / 8 }

func countPages(payloadBytes int) int { return (payloadBytes + pageBytes - 1) / pageBytes }

// input reads fields. After the first that is missing it is malformed, and yields zeros.
type input struct {
	data        []byte
	isMalformed bool
}

func (i *input) readBytes(length int) (field []byte) {
	if length < 0 || length > len(i.data) {
		i.data, i.isMalformed = nil, true
		return nil
	}
	field, i.data = i.data[:length], i.data[length:]
	return field
}

func (i *input) readInteger() uint64 {
	value, length := binary.Uvarint(i.data)
	if length <= 0 {
		length = -1
	}
	i.readBytes(length)
	return value
}

func (i *input) readCount(limit int) int {
	count := i.readInteger()
	if count > uint64(limit) {
		i.readBytes(-1)
		return 0
	}
	return int(count)
}

// addPadding returns data with spare capacity for a word.
func addPadding(data []byte) []byte { return slices.Grow(data, wordBytes) }
