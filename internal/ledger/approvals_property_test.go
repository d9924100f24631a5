package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// approvedFile is a payment that the owner key has approved after changeCount changes of that key.
type approvedFile struct {
	transaction types.Transaction
	changeCount int
	// mayBeEnded is set if the key had been replaced so recently that the ledger cannot tell the file from an older one.
	mayBeEnded, isUsed bool
}

func TestApprovalsSettleOnlyOnceAndOnlyBeforeTheNextKeyChange(t *testing.T) {
	for seed := range uint64(8) {
		f, random := &thresholdFixture{fixture: newFixture(t, testnet.Config{})}, rand.New(rand.NewPCG(seed, 3))
		f.holders = []*types.PrivateKey{f.DeriveKey("submitter", 0)}
		owner, changeCount, replacedTimes := f.MemberKeys[0], 0, map[types.PublicKey]time.Time{}
		var files []*approvedFile
		for range 300 {
			now := f.Genesis.SlotEnd(f.NextSlot())
			switch choice := random.IntN(10); {
			case choice == 0:
				if next := f.DeriveKey("owner", random.IntN(3)); next.PublicKey() != owner.PublicKey() {
					f.changeOwnerKey(owner, next.PublicKey(), nil, settled)
					owner, changeCount, replacedTimes[owner.PublicKey()] = next, changeCount+1, now
				}
			case choice == 1:
				f.AppendBlockAt(f.NextSlot()+f.Genesis.CountSlots(time.Duration(1+random.IntN(48))*time.Hour), nil)
			case choice < 5 || len(files) == 0:
				deadline := now.Add(time.Duration(1+random.IntN(168)) * time.Hour)
				file := &approvedFile{transaction: f.newPayments(0, 1), changeCount: changeCount}
				file.mayBeEnded = deadline.Sub(replacedTimes[owner.PublicKey()]) <= types.MaxApprovalLifetime+types.MaxTransactionLifetime
				file.transaction.Approvals = types.NewSingleKeyApprovals(owner.PublicKey(), deadline)
				assertError(t, file.transaction.Approve(f.GenesisHash, owner), nil)
				files = append(files, file)
			default:
				file := files[len(files)-1-random.IntN(min(len(files), 12))]
				isUsable := !file.isUsed && file.changeCount == changeCount && !file.transaction.Approvals.Deadline.Before(now)
				signed := f.signApproved(file.transaction)
				_, _, err := testchain.ExecuteBlock(f.Ledger, nil, f.NextSlot(), &types.Block{Batches: [][]byte{signed}}, true)
				if !isUsable || !file.mayBeEnded {
					assertEqual(t, fmt.Sprintf("with seed %d and error %v, acceptance of the file", seed, err), err == nil, isUsable)
				}
				if err == nil {
					f.assertOutcomes(signed, settled)
					file.isUsed = true
				}
			}
		}
	}
}
