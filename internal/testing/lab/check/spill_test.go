package check

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// smallSpillLimits give the fixture several partitions, each with several writes to its file.
var smallSpillLimits = spillLimits{partitionBytes: 1000, partitionSlots: 1, bufferBytes: 1500}

// requireEqualVerdicts ignores the order of violations.
func requireEqualVerdicts(t testing.TB, actual, expected []record.Verdict) {
	t.Helper()
	for index := range expected {
		slices.Sort(actual[index].Violations)
		slices.Sort(expected[index].Violations)
		if !reflect.DeepEqual(actual[index], expected[index]) {
			t.Errorf("verdict is %+v, expected %+v", actual[index], expected[index])
		}
	}
}

func TestPartitionCountFollowsTheInputSize(t *testing.T) {
	countPartitions := func(transfersPerRequest int) uint64 {
		p := newPlan()
		p.transfersPerRequest = transfersPerRequest
		f := buildFixture(p)
		f.directory = f.writeShards(t)[0]
		return testnet.Must(newPartitions(spillConfig{spillLimits: smallSpillLimits}, &f.shard)).partitionCount
	}
	if small, large := countPartitions(1), countPartitions(100); small < 4 || large < 10*small {
		t.Errorf("partition counts are %d and %d, expected at least 4 and 10 times as many", small, large)
	}
}

func TestSpillKeepsTheOrderAndBoundsItsBuffers(t *testing.T) {
	const partitionCount, valuesPerPartition = 3, 200
	config := spillConfig{smallSpillLimits, t.TempDir()}
	s := newSpill[indexedLeaf](config, "leaves")
	for index := range uint32(partitionCount * valuesPerPartition) {
		s.addValue(uint64(index%partitionCount), &indexedLeaf{index: index})
		if size := len(s.buffers[0]) + len(s.buffers[1]) + len(s.buffers[2]); size >= config.bufferBytes {
			t.Fatalf("buffers have %d bytes, expected fewer than %d", size, config.bufferBytes)
		}
	}
	for partition := range uint32(partitionCount) {
		var expected []*indexedLeaf
		for offset := range uint32(valuesPerPartition) {
			expected = append(expected, &indexedLeaf{index: offset*partitionCount + partition})
		}
		if actual := testnet.Must(s.takePartition(uint64(partition))); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the %d values of partition %d differ from the %d added", len(actual), partition, len(expected))
		}
	}
	if files := testnet.Must(os.ReadDir(config.directory)); len(files) > 0 {
		t.Errorf("files %v remain, expected none", files)
	}
}

func TestSpillReportsAWriteError(t *testing.T) {
	s := newSpill[indexedLeaf](spillConfig{directory: filepath.Join(t.TempDir(), "missing")}, "leaves")
	s.addValue(0, new(indexedLeaf))
	if err := s.drainPartitions(func(uint64, []*indexedLeaf) {}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected %v", err, fs.ErrNotExist)
	}
}

func TestFailedCheckRemovesItsTemporaryFiles(t *testing.T) {
	f := buildFixture(newPlan())
	f.shards[0].transactions = f.shards[0].transactions[1:]
	directories, temporaryDirectory := f.writeShards(t), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	_, err := runWithLimits(directories, Options{}, smallSpillLimits)
	if err == nil || !strings.Contains(err.Error(), "transaction 0 has an answer, but no recorded transfers") {
		t.Errorf("error is %v, expected one about transaction 0", err)
	}
	if files := testnet.Must(os.ReadDir(temporaryDirectory)); len(files) > 0 {
		t.Errorf("files %v remain, expected none", files)
	}
}

// resendFirstTransfer appends a transaction with the transfer of transaction 0, and returns it.
func (f *fixture) resendFirstTransfer() *record.Transaction {
	s := &f.shards[0]
	resent := s.transactions[0]
	// A prime sequence is in another partition than 0, for every partition count from 2 to itself minus 1.
	resent.Sequence, resent.Kind, resent.Transfers = 1009, record.KindResigned, slices.Clone(resent.Transfers)
	s.transactions = append(s.transactions, resent)
	return &s.transactions[len(s.transactions)-1]
}

// settleResentTransfer gives the ID that settled at height 1 a receipt at height 2, through another transaction.
func (f *fixture) settleResentTransfer() {
	f.addAnswer(3, record.Outcome{Status: types.StatusSettled, Height: 2})
	requests := f.shards[0].requests
	requests[len(requests)-1].Answers[0].Sequence = f.resendFirstTransfer().Sequence
}

// addPartialAtomicTransaction adds one whose first transfer alone is in the ledger.
func (f *fixture) addPartialAtomicTransaction() {
	resent := f.resendFirstTransfer()
	unpaid := resent.Transfers[0]
	unpaid.ID = "unpaid"
	resent.IsAtomic, resent.Transfers = true, append(resent.Transfers, unpaid)
}
