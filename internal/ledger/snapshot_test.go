package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// appendScatteredTransfers appends blocks that touch accounts in many pages.
func appendScatteredTransfers(chain *testchain.Chain, blockCount int) {
	for range blockCount {
		appendScatteredBlock(chain, 50)
	}
}

func appendScatteredBlock(chain *testchain.Chain, maxTransferCount uint32) {
	accountCount := chain.Genesis.Members[0].AccountCount
	var transfers []types.Transfer
	for index := range min(accountCount, maxTransferCount) {
		number := (uint32(chain.NextSlot())*maxTransferCount + index) * 7919 % accountCount
		transfers = append(transfers, types.Transfer{
			ID: fmt.Sprint(chain.NextSlot(), index), From: testnet.NewAccount(0, number), To: testnet.NewAccount(1, number), Amount: 1,
		})
	}
	chain.AppendBlock(chain.SignTransfers(0, chain.NextSlot(), transfers...))
}

func TestSnapshotsAndReadsAreIsolatedFromLaterBlocks(t *testing.T) {
	runWithEachLayout(t, readDuringLaterBlocks)
}

func readDuringLaterBlocks(t *testing.T, version types.ProtocolVersion) {
	chain := newVersionChain(version, 40_000)
	restored := testnet.Must(ledger.New(chain.Genesis, chain.Scheme))
	for range 20 {
		snapshot := chain.Ledger.Snapshot()
		var readers sync.WaitGroup
		var concurrentBytes []byte
		var supplyErr error
		readers.Go(func() { concurrentBytes = encodeSnapshot(snapshot) })
		readers.Go(func() { _, supplyErr = chain.Ledger.SumSupply() })
		appendScatteredTransfers(chain, 1)
		parent := chain.Ledger.SnapshotParent()
		appendScatteredTransfers(chain, 2)
		readers.Wait()
		assertEqual(t, "equality with the child's parent", bytes.Equal(concurrentBytes, encodeSnapshot(parent)), true)
		assertError(t, supplyErr, nil)
		assertEqual(t, "equality of two encodings", bytes.Equal(concurrentBytes, encodeSnapshot(snapshot)), true)
		assertError(t, restored.Restore(bytes.NewReader(concurrentBytes), chain.Blocks[snapshot.Height].Block.Header.ParentStateRoot), nil)
	}
}

func TestDeferredLedgerTakesASnapshotOrElseTheGenesis(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1, 1}, AccountsPerMember: 1}))
	appendScatteredTransfers(chain, 3)
	snapshot := chain.Ledger.Snapshot()
	encoded := encodeSnapshot(snapshot)
	for sizeBytes, expectedRoot := range map[int]types.Hash{len(encoded): snapshot.Root, len(encoded) - 1: chain.Blocks[0].Block.Header.ParentStateRoot} {
		deferred := testnet.Must(ledger.OpenDeferred(chain.Genesis, chain.Scheme, nil, nil))
		err := deferred.Restore(bytes.NewReader(encoded[:sizeBytes]), snapshot.Root)
		assertEqual(t, "success of Restore", err == nil, sizeBytes == len(encoded))
		deferred.LoadGenesis()
		assertEqual(t, "state root", deferred.Snapshot().Root, expectedRoot)
	}
}

func TestRestoreRefusesEveryChangedOrMissingByte(t *testing.T) {
	t.Parallel()
	runWithEachLayout(t, changeEverySnapshotByte)
}

func changeEverySnapshotByte(t *testing.T, version types.ProtocolVersion) {
	chain := newVersionChain(version, 1)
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

// sectionBuffer supplies the sections of an earlier snapshot itself.
type sectionBuffer struct {
	bytes.Buffer
	offsets     map[types.Hash]int
	reusedCount int
}

func (b *sectionBuffer) BeginSection(hash types.Hash, sizeBytes int) (bool, error) {
	offset, isStored := b.offsets[hash]
	if b.offsets[hash] = b.Len(); isStored {
		b.Write(b.Bytes()[offset:][:sizeBytes])
		b.reusedCount++
	}
	return isStored, nil
}

func TestSnapshotOmitsTheIDsThatItsDestinationHasStored(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1, 1}, AccountsPerMember: 1}))
	output := &sectionBuffer{offsets: map[types.Hash]int{}}
	var expected []byte
	for range 3 {
		transfers := make([]types.Transfer, 100)
		for index := range transfers {
			transfers[index] = types.Transfer{
				ID: fmt.Sprint(chain.NextSlot(), index), From: testnet.NewAccount(0, 0), To: testnet.NewAccount(1, 0), Amount: 1,
			}
		}
		chain.AppendBlock(chain.SignTransfers(0, chain.NextSlot(), transfers...))
		snapshot := chain.Ledger.Snapshot()
		testnet.Must(snapshot.WriteTo(output))
		expected = append(expected, encodeSnapshot(snapshot)...)
	}
	assertEqual(t, "reused sections", output.reusedCount, 1+2)
	assertEqual(t, "equality of the encodings", bytes.Equal(output.Bytes(), expected), true)
}

func encodeIncrement(snapshot, base *ledger.Snapshot) []byte {
	var buffer bytes.Buffer
	testnet.Must(snapshot.BuildIncrement(base).WriteTo(&buffer))
	return buffer.Bytes()
}

// The increments are shorter and longer than the 16 blocks whose deltas a state has, and one spans an upgrade.
func TestIncrementsRestoreTheSameState(t *testing.T) {
	chain := newVersionChain(4, 40_000)
	appendScatteredTransfers(chain, 3)
	first := chain.Ledger.Snapshot()
	base, roots, encoded := first, []types.Hash{}, [][]byte{}
	for index, blockCount := range []int{1, 16, 17, 2, 40} {
		if index == 3 {
			signalVersion(t, chain, 5)
		}
		opening := &types.Operation{ID: fmt.Sprint("open-", index), Kind: types.OperationOpenAccounts, AccountCount: 1000}
		chain.AppendBlock(chain.SignOperation(index%2, chain.NextSlot(), opening))
		appendScatteredTransfers(chain, blockCount-1)
		snapshot := chain.Ledger.Snapshot()
		base, roots, encoded = snapshot, append(roots, snapshot.Root), append(encoded, encodeIncrement(snapshot, base))
		var increments []ledger.StoredIncrement
		for position, data := range encoded {
			increments = append(increments, ledger.StoredIncrement{Source: bytes.NewReader(data), Root: roots[position]})
		}
		restored := testnet.Must(ledger.New(chain.Genesis, chain.Scheme))
		assertError(t, restored.RestoreWithIncrements(bytes.NewReader(encodeSnapshot(first)), first.Root, increments), nil)
		assertEqual(t, "equality of the snapshots", bytes.Equal(encodeSnapshot(restored.Snapshot()), encodeSnapshot(snapshot)), true)
	}
}

func TestRestoreRefusesEveryChangedByteOfAnIncrement(t *testing.T) {
	chain := newVersionChain(types.MaxProtocolVersion(), 1)
	base := chain.Ledger.Snapshot()
	appendScatteredTransfers(chain, 18)
	snapshot, target := chain.Ledger.Snapshot(), testnet.Must(ledger.New(chain.Genesis, chain.Scheme))
	encodedBase, encoded := encodeSnapshot(base), encodeIncrement(snapshot, base)
	restore := func(data []byte) error {
		increments := []ledger.StoredIncrement{{Source: bytes.NewReader(data), Root: snapshot.Root}}
		return target.RestoreWithIncrements(bytes.NewReader(encodedBase), base.Root, increments)
	}
	for offset := range encoded {
		if encoded[offset] ^= 1; restore(encoded) == nil || restore(encoded[:offset]) == nil {
			t.Fatalf("Restore accepted a change or an end at offset %d", offset)
		}
		encoded[offset] ^= 1
	}
	assertError(t, restore(encoded), nil)
}
