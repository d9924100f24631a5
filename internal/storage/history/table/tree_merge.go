package table

import (
	"math"
	"math/bits"
)

// contender is the next key of one input of a merge.
type contender struct{ key, inputIndex uint64 }

// exhausted follows every other contender.
var exhausted = contender{math.MaxUint64, math.MaxUint64}

// selectFirst has no branch, because the order of random keys cannot be predicted.
func selectFirst(left, right contender) contender {
	_, borrow := bits.Sub64(right.inputIndex, left.inputIndex, 0)
	_, borrow = bits.Sub64(right.key, left.key, borrow)
	return contender{left.key ^ (left.key^right.key)&-borrow, left.inputIndex ^ (left.inputIndex^right.inputIndex)&-borrow}
}

// tournament is a winner tree. Its second half has the inputs, and element 1 the first.
type tournament []contender

func (t tournament) updateInput(inputIndex int, winner contender) {
	index := len(t)/2 + inputIndex
	for ; index > 1; index /= 2 {
		t[index] = winner
		winner = selectFirst(winner, t[index^1])
	}
	t[1] = winner
}

// MergeTrees writes the rows of at least one input as one tree. Rows with equal keys
// keep the order of inputs, so their positions must ascend from input to input.
func (w *Writer) MergeTrees(inputs []*TreeCursor) (Tree, error) {
	output, contenders := w.NewTreeWriter(), make(tournament, 2*len(inputs))
	updateInput := func(inputIndex int, hasRow bool) error {
		next := exhausted
		if hasRow {
			leaf := &inputs[inputIndex].path[0]
			next = contender{leaf.getKey(leaf.index), uint64(inputIndex)}
		}
		contenders.updateInput(inputIndex, next)
		return inputs[inputIndex].err
	}
	for inputIndex, input := range inputs {
		if err := updateInput(inputIndex, input.Seek(0, 0)); err != nil {
			return Tree{}, err
		}
	}
	for first := contenders[1]; first != exhausted && w.err == nil; first = contenders[1] {
		if err := updateInput(int(first.inputIndex), output.copyRows(inputs[first.inputIndex], first.key)); err != nil {
			return Tree{}, err
		}
	}
	return output.Finish(), w.err
}

// copyRows moves at least one row with key from input's leaf to the output's leaf,
// and reports whether input has more rows.
func (t *TreeWriter) copyRows(input *TreeCursor, key uint64) bool {
	if len(t.levels[0]) == rowsPerNode {
		t.flushLevel(0)
	}
	rows, leaf := t.levels[0], &input.path[0]
	for index := leaf.index; ; {
		rows = append(rows, Row{key, leaf.getPosition(index), leaf.getValue(index)})
		if index+1 == leaf.rowCount {
			t.levels[0], leaf.index = rows, index
			return input.Step(Forward)
		}
		if index++; len(rows) == rowsPerNode || leaf.getKey(index) != key {
			t.levels[0], leaf.index = rows, index
			return true
		}
	}
}
