package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// The batches exceed the lookahead. Their transfers depend on the earlier ones, on an uncommitted
// parent, and on a member that the block admits after other cores have prepared them.
func TestPipelineGivesTheResultOfSequentialTransfers(t *testing.T) {
	const batchCount, transfersPerBatch, admissionBatch, initialBalance = 40, 240, 9, 50
	f, random := newFixture(t, testnet.Config{Balance: initialBalance}), rand.New(rand.NewPCG(1, 2))
	accounts := []types.Account{testnet.NewAccount(0, 1), testnet.NewAccount(1, 2), {Member: "acme", Number: 1}}
	keys := map[string]*types.PrivateKey{"member-0": f.MemberKeys[0], "member-1": f.MemberKeys[1]}
	balances := map[types.Account]uint64{accounts[0]: initialBalance, accounts[1]: initialBalance}
	usedIDs, batches := map[[2]string]bool{}, make([][]byte, batchCount)
	var expected []types.Outcome
	for index := range batches {
		if index == admissionBatch {
			keys["acme"], balances[accounts[2]] = f.DeriveKey("acme", 0), 0
			batches[index], expected = f.signAdmission("acme", keys["acme"].PublicKey(), 2), append(expected, settled)
		}
		for range transfersPerBatch {
			from, to, amount := accounts[random.IntN(len(keys))], accounts[random.IntN(3)], 1+random.Uint64N(40)
			transfer := types.Transfer{ID: fmt.Sprintf("%064d", random.IntN(20_000)), From: from, To: to, Amount: amount}
			outcome, id := settled, [2]string{from.Member, transfer.ID}
			switch _, exists := balances[to]; {
			case usedIDs[id]:
				outcome = types.OutcomeDuplicate
			case !exists:
				outcome = types.OutcomeUnknownAccount
			case balances[from] < amount:
				outcome = types.OutcomeInsufficientFunds
			default:
				balances[from] -= amount
				balances[to] += amount
			}
			usedIDs[id], expected = true, append(expected, outcome)
			batches[index] = append(batches[index], f.signAs(from.Member, keys[from.Member], nil, transfer)...)
		}
	}
	parent := testnet.Must(f.Ledger.Begin(nil, f.NextSlot(), nil, false))
	assertError(t, parent.ApplyBatch(batches[0]), nil)
	testnet.Must(parent.Finish(&types.Votes{}))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, coreCount := range []int{1, 2, 4} {
		runtime.GOMAXPROCS(coreCount)
		execution := testnet.Must(f.Ledger.Begin(parent, f.NextSlot()+1, nil, false))
		assertError(t, execution.ApplyBatches(batches[1:]), nil)
		result := testnet.Must(execution.Finish(&types.Votes{}))
		block := &types.Block{Batches: batches[1:], Results: result.Results}
		result.FillHeader(&block.Header)
		isEqual := slices.Equal(result.Results.Outcomes, expected[transfersPerBatch:])
		assertEqual(t, fmt.Sprintf("equality of the outcomes on %d cores", coreCount), isEqual, true)
		assertEqual(t, "outcome root", result.Outcomes.Root(), types.BuildOutcomeTree(block).Root())
	}
}
