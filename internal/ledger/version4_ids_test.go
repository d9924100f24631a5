package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func newVersion4Fixture(t *testing.T) *fixture {
	return newFixture(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Version = 4 }})
}

// isApproved reports whether validators approve a block in slot with transaction, which must be valid.
func (f *fixture) isApproved(slot uint64, transaction []byte) bool {
	f.t.Helper()
	_, result, err := testchain.ExecuteBlock(f.Ledger, nil, slot, &types.Block{Batches: [][]byte{transaction}}, false)
	assertError(f.t, err, nil)
	assertEqual(f.t, "predicted ID check height", f.Ledger.ComputeIDCheckHeight(result.Registry.Rules(), result.Registry.Height, slot), result.IDCheckHeight)
	batch := &ledger.Batch{Bytes: transaction}
	assertError(f.t, ledger.LookUpIDs(testchain.IDIndex{Chain: f.Chain}, []*ledger.Batch{batch}, result.IDCheckHeight), nil)
	return batch.IsUnusedBelow(result.IDCheckHeight) || !testnet.Must(result.RepeatsForgottenID(testchain.IDIndex{Chain: f.Chain}))
}

func TestNoApprovedBlockGivesAnIDASecondOutcome(t *testing.T) {
	for seed := range uint64(4) {
		f, random := newVersion4Fixture(t), rand.New(rand.NewPCG(seed, 2))
		hasOutcome, refusedCount := map[string]bool{}, 0
		for range 500 {
			slot := f.NextSlot() + random.Uint64N(2)*random.Uint64N(2)*random.Uint64N(1+8*seed)
			id := fmt.Sprint("invoice-", random.IntN(300))
			transaction := f.SignTransfers(0, slot, newTransfer(fmt.Sprint("new-", slot), 1), newTransfer(id, 1))
			if !f.isApproved(slot, transaction) {
				assertEqual(t, "use of the refused "+id, hasOutcome[id], true)
				refusedCount++
				f.AppendBlockAt(slot, nil)
				continue
			}
			outcome := f.AppendBlockAt(slot, nil, transaction).Result.Results.Outcomes[1]
			assertEqual(t, "outcome of "+id+" is a duplicate", outcome == duplicate, hasOutcome[id])
			hasOutcome[id] = true
		}
		if refusedCount == 0 {
			t.Errorf("seed %d has repeated no forgotten ID", seed)
		}
	}
}

func TestApprovedFilesStayUsableAfterAnyNumberOfIDsAndApplyOnce(t *testing.T) {
	t.Run("version 4", func(t *testing.T) { checkApprovedFiles(t, newVersion4Fixture(t), (*fixture).isApproved) })
	t.Run("keepers", func(t *testing.T) {
		checkApprovedFiles(t, newFixture(t, testnet.Config{}), (*fixture).isAttestedAndIncluded)
	})
}

func checkApprovedFiles(t *testing.T, base *fixture, isApproved func(f *fixture, slot uint64, transaction []byte) bool) {
	f := addThresholdKey(base)
	waiting := f.approveTransfers(24*time.Hour, newTransfer("waiting", 1))
	overlapping := f.approveTransfers(24*time.Hour, newTransfer("other", 1), newTransfer("common", 1))
	used := f.approveTransfers(24*time.Hour, newTransfer("common", 1))
	f.assertOutcomes(f.signApproved(used), settled)
	for range 2*rules.MinApprovedIDs/types.MaxTransfersPerTransaction + 1 {
		file := f.newPayments(0, slices.Repeat([]uint64{1}, types.MaxTransfersPerTransaction)...)
		f.AppendBlock(f.signApproved(f.approveTransfers(time.Minute, file.Transfers...)))
	}
	f.forgetIDs()
	for _, transaction := range []types.Transaction{used, overlapping} {
		assertEqual(t, "approval of a block with a paid ID", isApproved(base, f.NextSlot(), f.signApproved(transaction)), false)
	}
	assertEqual(t, "approval of a block with the unpaid file", isApproved(base, f.NextSlot(), f.signApproved(waiting)), true)
	f.assertOutcomes(f.signApproved(waiting), settled)
}
