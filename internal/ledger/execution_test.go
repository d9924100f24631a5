package ledger_test

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestExecutionsAreUsedInOrder(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	assertFailure := func(name string, err error) {
		t.Helper()
		assertEqual(t, "failure of "+name, err != nil, true)
	}
	parent := f.beginBlock()
	assertFailure("Commit before Finish", f.Ledger.Commit(parent))
	_, err := f.Ledger.Begin(parent, 2, nil, false)
	assertFailure("Begin before the parent's Finish", err)
	testnet.Must(parent.Finish(&types.Votes{}))
	assertFailure("ApplyBatch after Finish", parent.ApplyBatch(nil))
	_, err = f.Ledger.Begin(parent, 1, nil, false)
	assertFailure("Begin in the parent's slot", err)
	child, _, err := testchain.ExecuteBlock(f.Ledger, parent, 2, &types.Block{}, false)
	assertError(t, err, nil)
	assertFailure("Commit before the parent's", f.Ledger.Commit(child))
	assertError(t, f.Ledger.Commit(parent), nil)
	assertError(t, f.Ledger.Commit(parent), ledger.ErrStale)
	assertError(t, f.Ledger.Commit(child), nil)
	_, err = f.Ledger.Begin(parent, 3, nil, false)
	assertError(t, err, ledger.ErrStale)
}

func TestCommittedExecutionRetainsNoOldState(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{}))
	var executions []*ledger.Execution
	var firstIDs weak.Pointer[types.IDDigest]
	var firstRegistry weak.Pointer[ledger.Registry]
	for slot, parent := uint64(1), (*ledger.Execution)(nil); slot < 200; slot++ {
		block := &types.Block{Batches: [][]byte{chain.SignTransfer(0, 1, fmt.Sprint(slot), 1, slot)}}
		execution, result, err := testchain.ExecuteBlock(chain.Ledger, parent, slot, block, false)
		assertError(t, err, nil)
		assertError(t, chain.Ledger.Commit(execution), nil)
		if slot == 1 {
			firstIDs, firstRegistry = weak.Make(&result.IDs[0]), weak.Make(result.Registry)
		}
		parent, executions = execution, append(executions, execution)
	}
	runtime.GC()
	assertEqual(t, "reachability of block 1", firstIDs.Value() != nil || firstRegistry.Value() != nil, false)
	runtime.KeepAlive(executions)
}

// Siblings append to lists that they share with their parent.
func TestLaterSiblingDoesNotChangeAFinishedBlock(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	forked := testnet.Must(ledger.New(f.Genesis, f.Scheme))
	for slot := uint64(1); slot <= 8; slot++ {
		sibling := &types.Block{Batches: [][]byte{f.signOperation(0, *f.NewRegistration("", 2))}}
		expected := f.AppendBlock(f.signOperation(0, *f.NewRegistration("", 1)))
		winner, result, err := testchain.ExecuteBlock(forked, nil, slot, expected.Block, true)
		assertError(t, err, nil)
		_, _, err = testchain.ExecuteBlock(forked, nil, slot, sibling, true)
		assertError(t, err, nil)
		assertError(t, forked.Commit(winner), nil)
		assertEqual(t, "registry", result.Registry, expected.Result.Registry)
		assertEqual(t, "state root", forked.Snapshot().Root, f.Ledger.Snapshot().Root)
	}
}
