package history

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// TestRebuiltIndexAgreesWithLedger uses the real ledger, store and verifier.
func TestRebuiltIndexAgreesWithLedger(t *testing.T) {
	t.Parallel()
	const blockCount, depositHeight, penaltyHeight = 20, 5, 9
	chain := testchain.New(testnet.New(testnet.Config{Stakes: []uint64{1e6, 1e6, 1e6, 1e6, 1e6}, UseRealBLS: true}))
	fs, accounts := vfs.NewMem(), []types.Account{testnet.NewAccount(0, 0), testnet.NewAccount(1, 0), {Member: types.TreasuryMember}}
	blocks := testnet.Must(blockstore.Open(fs, "/blocks", chain.Genesis))
	defer blocks.Close()
	balances := make(map[types.Account][]Balance)
	var ids []types.IDDigest
	for slot := uint64(1); slot <= blockCount; slot++ {
		batch, evidence := chain.SignTransfer(0, 1, fmt.Sprint(slot), slot, slot), []types.Evidence(nil)
		switch slot {
		case depositHeight:
			batch = append(batch, chain.SignOperation(1, slot, &types.Operation{ID: "deposit", Kind: types.OperationDeposit, Node: 1, Amount: 500})...)
		case penaltyHeight:
			evidence = append(evidence, chain.SignDoubleVote(4, 3))
		}
		requireNoError(t, blocks.AppendBlock(chain.AppendBlockAt(slot, evidence, batch).Block, nil))
		requireNoError(t, blocks.Finalize(&chain.Tip, nil))
		ids = append(ids, types.NewIDDigest(accounts[0].Member, fmt.Sprint(slot)))
		for _, account := range accounts {
			balances[account] = append(balances[account], Balance{slot, testnet.Must(chain.Ledger.Balance(account)).Amount})
		}
	}
	x := testnet.Must(Open(fs, testDirectory, chain.Genesis, blocks, chain.Ledger, Options{limits: smallLimits}))
	defer x.Close()
	waitUntil(t, "the index is complete", x.IsComplete)

	for account, recorded := range balances {
		for _, expected := range recorded {
			if amount, err := x.ComputeBalance(account, Position{Height: expected.Height + 1}, recorded[blockCount-1]); err != nil || amount != expected.Amount {
				t.Fatalf("balance of %v is %d with error %v, expected %+v", account, amount, err, expected)
			}
		}
	}
	positions, _, err := x.FindOutcomes(t.Context(), ids)
	requireNoError(t, err)
	verifier := verify.New(chain.Genesis)
	for _, receipt := range testnet.Must(x.ReadReceipts(t.Context(), positions)) {
		receipt.Eras = chain.Eras[:receipt.Finality.Header.Era()]
		requireNoError(t, verifier.VerifyReceipt(receipt))
	}
	if penalties, err := collectEntries(x.ScanPenalties(Position{})); err != nil || len(penalties) != 1 || penalties[0].Height != penaltyHeight {
		t.Fatalf("penalties are %+v with error %v, expected one at height %d", penalties, err, penaltyHeight)
	}
	for entry, err := range scanAccount(x, new(types.NewDepositAccount(1)), Position{}, math.MaxUint64) {
		if err == nil && entry.Kind == types.EntryDeposit && entry.Height == depositHeight {
			return
		}
	}
	t.Fatalf("the deposit account has no entry at height %d", depositHeight)
}
