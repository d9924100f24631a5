package prover_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/agedchain"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// followSteps returns the checkpoint that a client saves, whose verifier starts from genesis or from saved.
func followSteps(b *agedchain.Builder, saved *verify.Checkpoint) *verify.Checkpoint {
	verifier := verify.NewWithScheme(b.Genesis, b.Scheme)
	if saved != nil {
		verifier = testnet.Must(verify.NewFromCheckpointWithScheme(b.Genesis, saved, b.Scheme))
	}
	era := verifier.LatestEra()
	steps := testnet.Must(b.NewProver().ProveCheckpoint(era, b.Ledger.Registry().Set.Era(), math.MaxInt))
	testnet.Must(0, verifier.AddSteps(era, steps))
	return testnet.Must(verifier.ExportCheckpoint(verifier.LatestEra()))
}

func TestErasWithoutTurnoverInvalidateNoSavedReceipt(t *testing.T) {
	t.Parallel()
	for depositCount := range 3 {
		b := newBuilder()
		for index := range depositCount {
			b.RegisterIncarnation(0)
			b.RaiseStake(types.NodeID(index))
		}
		var receipts []*types.Receipt
		saved := followSteps(b, nil)
		for index := range 6 {
			receipt := b.StoreTransfer(fmt.Sprint(index))
			for _, fromEra := range []uint64{0, saved.Era, b.Ledger.Registry().Set.Era()} {
				receipts = append(receipts, proveReceipt(b.NewProver(), fromEra, *receipt))
			}
			for validator := range types.NodeID(1 + index%3) {
				b.RegisterIncarnation(validator)
			}
			saved = followSteps(b, saved)
			for _, checkpoint := range []*verify.Checkpoint{saved, followSteps(b, nil)} {
				for position, receipt := range receipts {
					verifier := testnet.Must(verify.NewFromCheckpointWithScheme(b.Genesis, checkpoint, b.Scheme))
					if err := verifier.VerifyReceipt(receipt); err != nil {
						t.Fatalf("%d deposits, receipt %d, checkpoint of era %d: %v", depositCount, position, checkpoint.Era, err)
					}
				}
			}
		}
		b.RaiseStake(0)
		b.RegisterIncarnation(0)
		verifier := testnet.Must(verify.NewFromCheckpointWithScheme(b.Genesis, followSteps(b, saved), b.Scheme))
		if err := verifier.VerifyReceipt(receipts[len(receipts)-1]); err == nil {
			t.Errorf("%d deposits: a receipt of an earlier set verifies without a later block", depositCount)
		}
	}
}

func TestCheckpointCannotReachBackBeyondItsSet(t *testing.T) {
	t.Parallel()
	b := newBuilder()
	b.RegisterIncarnation(0)
	earlier := b.Tip.Header
	b.RaiseStake(0)
	b.RegisterIncarnation(0)
	checkpoint := followSteps(b, nil)
	forged := earlier
	forged.Turnover = checkpoint.Header.Turnover
	for expected, since := range map[string]*types.Header{"have its turnover": &earlier, "next_set_hash of since": &forged} {
		checkpoint.Since = since
		if _, err := checkpoint.BuildSet(b.Genesis); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, expected)
		}
	}
}
