package table

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// A node of a Tree has a row count, the sum of the values of all earlier rows, and a
// base and a width for each column. Each row follows as its three differences from
// the bases. Rows of one node have one size, so a search decodes only those it compares.
const (
	rowsPerNode     = 512
	columnCount     = 3
	columnsOffset   = 2 + 8
	columnBytes     = 8 + 1
	nodeHeaderBytes = columnsOffset + columnCount*columnBytes
	// wordBytes of padding let every field be accessed as a whole word.
	wordBytes = 8
)

// Row is an element of a Tree, which orders rows by Key and then by Position.
type Row struct{ Key, Position, Value uint64 }

// column is the encoding of one field in a node.
type column struct {
	base, mask    uint64
	offset, width int
}

// newColumn takes signed bounds, so that small negative values are short too.
func newColumn(low, high int64) column {
	return column{base: uint64(low), width: (bits.Len64(uint64(high-low)) + 7) / 8}
}

func (c *column) read(data []byte, rowOffset int) uint64 {
	return c.base + binary.LittleEndian.Uint64(data[rowOffset+c.offset:])&c.mask
}

// encodeNode overwrites buffer with the node of rows, and returns the sum after them.
func encodeNode(buffer []byte, rows []Row, sum uint64) (encoded []byte, nextSum uint64) {
	encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(buffer[:0], uint16(len(rows))), sum)
	var minPosition, maxPosition, minValue, maxValue int64 = math.MaxInt64, math.MinInt64, math.MaxInt64, math.MinInt64
	for index := range rows {
		position, value := int64(rows[index].Position), int64(rows[index].Value)
		minPosition, maxPosition = min(minPosition, position), max(maxPosition, position)
		minValue, maxValue, sum = min(minValue, value), max(maxValue, value), sum+uint64(value)
	}
	keys := newColumn(int64(rows[0].Key), int64(rows[len(rows)-1].Key))
	positions, values := newColumn(minPosition, maxPosition), newColumn(minValue, maxValue)
	for _, c := range [...]column{keys, positions, values} {
		encoded = append(binary.LittleEndian.AppendUint64(encoded, c.base), byte(c.width))
	}
	valueOffset, rowBytes := keys.width+positions.width, keys.width+positions.width+values.width
	encoded = slices.Grow(encoded, len(rows)*rowBytes+columnCount*wordBytes)
	for index, free := 0, encoded[nodeHeaderBytes:cap(encoded)]; index < len(rows); index++ {
		row := (*[columnCount * wordBytes]byte)(free[index*rowBytes:])
		binary.LittleEndian.PutUint64(row[:], rows[index].Key-keys.base)
		binary.LittleEndian.PutUint64(row[keys.width:], rows[index].Position-positions.base)
		binary.LittleEndian.PutUint64(row[valueOffset:], rows[index].Value-values.base)
	}
	return encoded[:nodeHeaderBytes+len(rows)*rowBytes], sum
}

// node is a loaded node, with the index of a cursor in it.
type node struct {
	extent                    Extent
	data                      []byte
	keys, positions, values   column
	rowBytes, rowCount, index int
	// sum is the sum of the values of the node's first summedCount rows.
	sum         uint64
	summedCount int
}

// load reads the node in extent, unless it is the current one.
func (n *node) load(reader Reader, extent Extent) error {
	if n.extent == extent {
		return nil
	}
	data, err := reader.appendBytes(n.data[:0], extent)
	if *n = (node{}); err != nil {
		return err
	}
	if !n.parse(data) {
		return &ReadError{reader.FileID, extent.FirstPage, recordlog.ErrDamaged}
	}
	n.extent = extent
	return nil
}

func (n *node) parse(data []byte) (isValid bool) {
	if len(data) < nodeHeaderBytes {
		return false
	}
	for index, c := range [...]*column{&n.keys, &n.positions, &n.values} {
		encoded := data[columnsOffset+index*columnBytes:]
		c.base, c.width, c.offset = binary.LittleEndian.Uint64(encoded), int(encoded[8]), nodeHeaderBytes+n.rowBytes
		c.mask, n.rowBytes = 1<<(8*c.width)-1, n.rowBytes+c.width
	}
	n.rowCount, n.data = int(binary.LittleEndian.Uint16(data)), append(data, make([]byte, wordBytes)...)
	return n.rowCount > 0 && len(data) == nodeHeaderBytes+n.rowCount*n.rowBytes
}

func (n *node) getKey(index int) uint64 { return n.keys.read(n.data, index*n.rowBytes) }

func (n *node) getPosition(index int) uint64 { return n.positions.read(n.data, index*n.rowBytes) }

func (n *node) getValue(index int) uint64 { return n.values.read(n.data, index*n.rowBytes) }

// countRowsBefore returns the number of rows that precede key and position.
func (n *node) countRowsBefore(key, position uint64) int {
	return sort.Search(n.rowCount, func(index int) bool {
		rowKey := n.getKey(index)
		return rowKey > key || (rowKey == key && n.getPosition(index) >= position)
	})
}

// sumPreceding returns the sum of the tree's values before the leaf's index.
func (n *node) sumPreceding() uint64 {
	if n.summedCount > n.index {
		n.sum, n.summedCount = 0, 0
	}
	for ; n.summedCount < n.index; n.summedCount++ {
		n.sum += n.getValue(n.summedCount)
	}
	return binary.LittleEndian.Uint64(n.data[2:]) + n.sum
}
