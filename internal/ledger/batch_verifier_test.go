package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// signBatch returns transactionCount transactions, every seventh with two transfers.
func (f *fixture) signBatch(transactionCount int) (transactions []byte) {
	for index := range transactionCount {
		transfers := make([]types.Transfer, 1+index%7/6)
		for position := range transfers {
			f.idCount++
			transfers[position] = newTransfer(fmt.Sprintf("%064d", f.idCount), 1)
			transfers[position].From = testnet.NewAccount(5, 0)
		}
		transactions = append(transactions, f.SignTransfers(5, f.NextSlot(), transfers...)...)
	}
	return transactions
}

func TestDefectInAnyEquationFailsOnlyItsSender(t *testing.T) {
	const batchCount, senderCount = 8, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	f := newKeeperFixture(t)
	attested, verifier := f.attestAtTip(f.signBatch(400), ledger.ScopeOwnMember, 5), ledger.NewBatchVerifier(f.GenesisHash)
	// The last round has no defect.
	for defectIndex := range batchCount + 1 {
		batches := make([]*ledger.Batch, batchCount)
		for index := range batches {
			batch := &ledger.Batch{Bytes: slices.Clone(attested.Bytes), Bundles: attested.Bundles}
			batch.Sender, batches[index] = types.NodeID(index%senderCount), batch
			if index == defectIndex && index%2 == 0 {
				batch.Bytes[len(batch.Bytes)-8]++
			} else if index == defectIndex {
				batch.Bytes = batch.Bytes[:len(batch.Bytes)-1]
			}
		}
		// The second call uses fewer equations than the first has opened.
		verifier.Add(batches[:batchCount-1]...)
		verifier.Add(batches[batchCount-1])
		verifier.Conclude()
		for index, batch := range batches {
			expected := defectIndex == batchCount || index%senderCount != defectIndex%senderCount
			assertEqual(t, fmt.Sprintf("verdict on batch %d with a defect in %d", index, defectIndex), batch.IsVerified(), expected)
		}
	}
}

func TestExecutionGivesOneResultBeforeAndAfterVerification(t *testing.T) {
	f := newKeeperFixture(t)
	batch := f.attestAtTip(f.signBatch(300), ledger.ScopeOwnMember, 5)
	var results [2]*ledger.Result
	for index := range results {
		execution := f.beginBlock()
		included, _, err := execution.FilterBatch(batch)
		assertError(t, err, nil)
		assertEqual(t, "included bytes", len(included), len(batch.Bytes))
		assertEqual(t, "presence of the verifier's summary", batch.ListFingerprints() != nil, index == 1)
		results[index] = testnet.Must(execution.Finish(&types.Votes{}))
	}
	assertEqual(t, "equality of the IDs", slices.Equal(results[0].IDs, results[1].IDs), true)
	assertEqual(t, "outcome root", results[1].Outcomes.Root(), results[0].Outcomes.Root())
}
