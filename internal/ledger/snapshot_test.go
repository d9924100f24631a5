package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"sync"
	"testing"
	"weak"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testnet"
	"marlowe.example/marrow/internal/testnet/testchain"
	"marlowe.example/marrow/types"
)

// appendScatteredTransfers appends blocks that touch accounts in many pages.
func appendScatteredTransfers(chain *testchain.Chain, blockCount int) {
	accountCount := chain.Genesis.Members[0].AccountCount
	for range blockCount {
		var transfers []types.Transfer
		for index := range min(accountCount, 50) {
			number := (uint32(chain.NextSlot())*50 + index) * 7919 % accountCount
			transfers = append(transfers, types.Transfer{
				ID: fmt.Sprint(chain.NextSlot(), index), From: testnet.NewAccount(0, number), To: testnet.NewAccount(1, number), Amount: 1,
			})
		}
		chain.AppendBlock(chain.SignTransfers(0, chain.NextSlot(), transfers...))
	}
}

func TestSnapshotsAndReadsAreIsolatedFromLaterBlocks(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1, 1}, AccountsPerMember: 24_000}))
	restored := testnet.Must(ledger.New(chain.Genesis, chain.Scheme))
	for range 20 {
		snapshot := chain.Ledger.Snapshot()
		var readers sync.WaitGroup
		var concurrentBytes []byte
		var supplyErr error
		readers.Go(func() { concurrentBytes = encodeSnapshot(snapshot) })
		readers.Go(func() { _, supplyErr = chain.Ledger.SumSupply() })
		appendScatteredTransfers(chain, 3)
		readers.Wait()
		assertError(t, supplyErr, nil)
		assertEqual(t, "equality of two encodings", bytes.Equal(concurrentBytes, encodeSnapshot(snapshot)), true)
		assertError(t, restored.Restore(bytes.NewReader(concurrentBytes), chain.Blocks[snapshot.Height].Block.Header.ParentStateRoot), nil)
	}
}

func TestRestoreRefusesEveryChangedOrMissingByte(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1, 1}, AccountsPerMember: 1}))
	appendScatteredTransfers(chain, 19)
	snapshot, target := chain.Ledger.Snapshot(), testnet.Must(ledger.New(chain.Genesis, chain.Scheme))
	encoded := encodeSnapshot(snapshot)
	assertEqual(t, "written bytes", testnet.Must(snapshot.WriteTo(io.Discard)), int64(len(encoded)))
	assertRefused := func(name string, l *ledger.Ledger, data []byte) {
		if l.Restore(bytes.NewReader(data), snapshot.Root) == nil || l.Registry().Height != 0 {
			t.Fatalf("Restore accepted %s", name)
		}
	}
	for offset := range encoded {
		encoded[offset] ^= 1
		assertRefused(fmt.Sprintf("a change at offset %d", offset), target, encoded)
		encoded[offset] ^= 1
		assertRefused(fmt.Sprintf("the first %d bytes", offset), target, encoded[:offset])
	}
	assertRefused("a trailing byte", target, append(encoded, 0))
	assertRefused("another network's snapshot", testchain.New(testnet.New(testnet.Config{Seed: 1})).Ledger, encoded)
	execution := testnet.Must(target.Begin(nil, 1, nil, false))
	assertError(t, target.Restore(bytes.NewReader(encoded), snapshot.Root), nil)
	assertError(t, execution.ApplyBatch(nil), ledger.ErrStale)
}

func FuzzRestore(f *testing.F) {
	chain := testchain.New(testnet.New(testnet.Config{}))
	appendScatteredTransfers(chain, 3)
	snapshot := chain.Ledger.Snapshot()
	expected := encodeSnapshot(snapshot)
	f.Add(expected)
	f.Fuzz(func(t *testing.T, data []byte) {
		err := chain.Ledger.Restore(bytes.NewReader(data), snapshot.Root)
		assertEqual(t, "acceptance", err == nil, bytes.Equal(data, expected))
	})
}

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
