package ledger_test

import (
	"cmp"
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

// chainIDs is the ledger.IDHistory of a chain's blocks.
type chainIDs struct{ *testchain.Chain }

func (chainIDs) HasIDsBelow(uint64) bool { return true }

func (c chainIDs) FindUsedHeights(ids []types.IDDigest) ([]uint64, error) {
	firstHeights := map[types.IDDigest]uint64{}
	for _, finalized := range slices.Backward(c.Blocks) {
		for _, id := range finalized.Result.IDs {
			firstHeights[id] = finalized.Block.Header.Height
		}
	}
	heights := make([]uint64, len(ids))
	for index, id := range ids {
		heights[index] = cmp.Or(firstHeights[id], c.Tip.Header.Height+1)
	}
	return heights, nil
}

// isApproved reports whether validators approve a block in slot with transaction, which must be valid.
func (f *fixture) isApproved(slot uint64, transaction []byte) bool {
	f.t.Helper()
	_, result, err := testchain.ExecuteBlock(f.Ledger, nil, slot, &types.Block{Batches: [][]byte{transaction}}, false)
	assertError(f.t, err, nil)
	assertEqual(f.t, "predicted ID check height", f.Ledger.ComputeIDCheckHeight(rules, result.Registry.Height, slot), result.IDCheckHeight)
	batch := &ledger.Batch{Bytes: transaction}
	assertError(f.t, ledger.LookUpIDs(chainIDs{f.Chain}, []*ledger.Batch{batch}, result.IDCheckHeight), nil)
	return batch.IsUnusedBelow(result.IDCheckHeight) || !testnet.Must(result.RepeatsForgottenID(chainIDs{f.Chain}))
}

func TestNoApprovedBlockGivesAnIDASecondOutcome(t *testing.T) {
	for seed := range uint64(4) {
		f, random := newFixture(t, testnet.Config{}), rand.New(rand.NewPCG(seed, 2))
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
	f := newThresholdFixture(t)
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
		assertEqual(t, "approval of a block with a paid ID", f.isApproved(f.NextSlot(), f.signApproved(transaction)), false)
	}
	assertEqual(t, "approval of a block with the unpaid file", f.isApproved(f.NextSlot(), f.signApproved(waiting)), true)
	f.assertOutcomes(f.signApproved(waiting), settled)
}
