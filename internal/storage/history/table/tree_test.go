package table

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
)

func compareRows(left, right Row) int {
	return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.Position, right.Position))
}

// writeMergedTree writes rows, whose positions ascend, as inputCount trees, and merges those.
func writeMergedTree(t *testing.T, rows []Row, inputCount int) *TreeCursor {
	var inputs []*TreeCursor
	var tree Tree
	for index := range inputCount {
		data := writeFile(t, func(w *Writer) {
			writer := w.NewTreeWriter()
			for _, row := range slices.SortedFunc(slices.Values(rows[index*len(rows)/inputCount:(index+1)*len(rows)/inputCount]), compareRows) {
				writer.Append(row)
			}
			tree = writer.Finish()
		})
		inputs = append(inputs, newReader(data).NewTreeCursor(tree))
	}
	data := writeFile(t, func(w *Writer) { tree = testnet.Must(w.MergeTrees(inputs)) })
	return newReader(data).NewTreeCursor(tree)
}

func TestMergedTreeMatchesASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for index, rowCount := range []int{0, 1, rowsPerNode, rowsPerNode + 1, 5000, rowsPerNode*rowsPerNode + 1} {
		for _, keyMask := range []uint64{3, math.MaxUint64} {
			rows := make([]Row, rowCount)
			for position := range rows {
				rows[position] = Row{random.Uint64() & keyMask, uint64(2 * position), uint64(int64(random.Uint64()) >> (10 * index))}
			}
			cursor := writeMergedTree(t, rows, index+1)
			slices.SortFunc(rows, compareRows)
			checkTree(t, cursor, rows)
		}
	}
}

func checkTree(t *testing.T, cursor *TreeCursor, rows []Row) {
	var forward, backward []Row
	for hasRow := cursor.Seek(0, 0); hasRow; hasRow = cursor.Step(Forward) {
		forward = append(forward, cursor.Row())
	}
	for cursor.Step(Backward) {
		backward = append(backward, cursor.Row())
	}
	if slices.Reverse(backward); cursor.Err() != nil || !slices.Equal(forward, rows) || !slices.Equal(backward, rows) {
		t.Fatalf("scans have %d and %d rows with error %v, expected the %d written", len(forward), len(backward), cursor.Err(), len(rows))
	}
	var sum uint64
	for index, row := range rows {
		if sum += row.Value; index%7 != 0 && index != len(rows)-1 {
			continue
		}
		hasRow := cursor.Seek(row.Key, row.Position+1)
		if hasRow != (index+1 < len(rows)) || (hasRow && cursor.Row() != rows[index+1]) || cursor.SumPreceding() != sum {
			t.Fatalf("the seek after row %d of %d found a wrong row or the sum %d, expected %d", index, len(rows), cursor.SumPreceding(), sum)
		}
	}
}
