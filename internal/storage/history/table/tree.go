package table

import (
	"iter"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
)

// Tree describes a B-tree of rows. A row of an inner node has the first key and
// position of a child, and the child's packed extent. The zero value is empty.
type Tree struct {
	Root  Extent
	Depth uint8
}

// Code defines the binary layout.
func (t *Tree) Code(c *codec.Coder) {
	t.Root.Code(c)
	c.Uint8(&t.Depth)
}

// TreeWriter builds a Tree from ascending rows, with one node per level in memory.
// Other extents may be written between its calls.
type TreeWriter struct {
	writer *Writer
	// levels holds the rows of each unwritten node, from the leaf up.
	levels [][]Row
	sum    uint64
	buffer []byte
}

// NewTreeWriter starts a tree.
func (w *Writer) NewTreeWriter() *TreeWriter { return &TreeWriter{writer: w, levels: make([][]Row, 1)} }

// Append adds a row.
func (t *TreeWriter) Append(row Row) { t.appendRow(0, row) }

func (t *TreeWriter) appendRow(level int, row Row) {
	if len(t.levels[level]) == rowsPerNode {
		t.flushLevel(level)
	}
	t.levels[level] = append(t.levels[level], row)
}

func (t *TreeWriter) writeNode(level int) Extent {
	if level == 0 {
		t.buffer, t.sum = encodeNode(t.buffer, t.levels[0], t.sum)
	} else {
		t.buffer, _ = encodeNode(t.buffer, t.levels[level], 0)
	}
	return t.writer.WriteBytes(t.buffer)
}

func (t *TreeWriter) flushLevel(level int) {
	if level+1 == len(t.levels) {
		t.levels = append(t.levels, nil)
	}
	first := t.levels[level][0]
	t.appendRow(level+1, Row{first.Key, first.Position, t.writeNode(level).Pack()})
	t.levels[level] = t.levels[level][:0]
}

// Finish writes the remaining nodes.
func (t *TreeWriter) Finish() Tree {
	if len(t.levels[0]) == 0 {
		return Tree{}
	}
	for level := 0; level < len(t.levels)-1; level++ {
		t.flushLevel(level)
	}
	return Tree{t.writeNode(len(t.levels) - 1), uint8(len(t.levels))}
}

// TreeCursor moves through a Tree. It keeps the nodes of its path, so nearby seeks
// read nothing. Each move reports whether the cursor is at a row. After an error it
// never is, and Err returns the cause. The first move must be Seek.
type TreeCursor struct {
	reader Reader
	// path starts at the leaf.
	path []node
	err  error
}

// NewTreeCursor returns a cursor for tree.
func (r Reader) NewTreeCursor(tree Tree) *TreeCursor {
	c := &TreeCursor{reader: r, path: make([]node, tree.Depth)}
	if tree.Depth > 0 {
		c.loadNode(len(c.path)-1, tree.Root)
	}
	return c
}

func (c *TreeCursor) loadNode(level int, extent Extent) bool {
	if c.err = c.path[level].load(c.reader, extent); c.err != nil {
		c.path = nil
	}
	return c.err == nil
}

// loadChild loads the node at level that its parent's index selects.
func (c *TreeCursor) loadChild(level int) bool {
	parent := &c.path[level+1]
	return c.loadNode(level, UnpackExtent(parent.getValue(parent.index)))
}

// Err returns the first error.
func (c *TreeCursor) Err() error { return c.err }

// Seek moves to the first row at or after key and position, or else past the last row.
func (c *TreeCursor) Seek(key, position uint64) bool {
	if len(c.path) == 0 {
		return false
	}
	for level := len(c.path) - 1; level > 0; level-- {
		c.path[level].index = max(c.path[level].countRowsBefore(key, position)-1, 0)
		if !c.loadChild(level - 1) {
			return false
		}
	}
	c.path[0].index = c.path[0].countRowsBefore(key, position) - 1
	return c.Step(Forward)
}

// Direction is the order in which a cursor visits rows.
type Direction int

// The directions.
const (
	Forward  Direction = 1
	Backward Direction = -1
)

// Step moves by one row.
func (c *TreeCursor) Step(direction Direction) bool { return c.stepLevel(0, direction) }

func (c *TreeCursor) stepLevel(level int, direction Direction) bool {
	if level == len(c.path) {
		return false
	}
	current := &c.path[level]
	if current.index += int(direction); current.index >= 0 && current.index < current.rowCount {
		return true
	}
	if !c.stepLevel(level+1, direction) || !c.loadChild(level) {
		// Only a leaf's index moves past the end of the tree.
		if level > 0 {
			current.index -= int(direction)
		}
		return false
	}
	if current.index = 0; direction == Backward {
		current.index = current.rowCount - 1
	}
	return true
}

// ScanKey yields in direction the rows with key and one of positions, whose last is below the maximum.
func (c *TreeCursor) ScanKey(key uint64, positions interval.Range, direction Direction) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		var hasRow bool
		if direction == Forward {
			hasRow = c.Seek(key, positions.First)
		} else {
			c.Seek(key, positions.Last+1)
			hasRow = c.Step(direction)
		}
		for ; hasRow; hasRow = c.Step(direction) {
			if row := c.Row(); row.Key != key || !positions.Contains(row.Position) || !yield(row) {
				return
			}
		}
	}
}

// Row returns the current row.
func (c *TreeCursor) Row() Row {
	leaf := &c.path[0]
	return Row{leaf.getKey(leaf.index), leaf.getPosition(leaf.index), leaf.getValue(leaf.index)}
}

// SumPreceding returns the sum, modulo 2^64, of the values of all rows before the cursor.
func (c *TreeCursor) SumPreceding() uint64 {
	if len(c.path) == 0 {
		return 0
	}
	return c.path[0].sumPreceding()
}
