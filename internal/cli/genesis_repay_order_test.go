package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestListedShortfallsSufficeForAllRepayments(t *testing.T) {
	const tenth = testnet.DefaultBalance / 10
	first, second, invoice := newPayment("first", 4, 1, 6*tenth), newPayment("second", 4, 1, 7*tenth), newPayment("invoice", 4, 2, 8*tenth)
	for name, scenario := range map[string]struct {
		sides             [2][]types.Transfer
		expectedShortfall uint64
	}{
		"a shared transfer follows the earlier ones of both branches": {
			[2][]types.Transfer{{first, types.NewReturn(first, 1), invoice}, {second, types.NewReturn(second, 1), invoice}}, 0,
		},
		"a payment needs funds until it is returned": {[2][]types.Transfer{{invoice}, {second, types.NewReturn(second, 1)}}, 5 * tenth},
		"a later line funds an earlier one":          {[2][]types.Transfer{{invoice}, {second, newPayment("income", 1, 4, 5*tenth)}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForkFixture(t)
			for index, side := range f.Sides {
				appendBlock(side)
				for _, transfer := range scenario.sides[index] {
					appendBlock(side, f.signPayment(map[string]*types.PrivateKey{"member-1": f.MemberKeys[1], "member-4": f.MemberKeys[4]}[transfer.From.Member], transfer))
				}
			}
			writeBranchHomes(t, f.Fork)
			directory := testnet.Must(f.exportBlock(0, 2, ""))
			network, node := startSuccessor(t, directory)
			// startSuccessor gives account 0 the member's total.
			surplus := newPayment("surplus", 4, 0, readExportedGenesis(directory).Members[4].Balance-testnet.DefaultBalance)
			testnet.Must(node.Client.Pay(t.Context(), f.MemberKeys[4], []types.Transfer{surplus}, nil))
			expectedRows := []string{"account,shortfall"}
			if amount := scenario.expectedShortfall; amount > 0 {
				expectedRows = append(expectedRows, "member-4/0,"+types.FormatAmount(amount, f.Genesis.Decimals))
				funding := types.Transfer{ID: "funding", From: types.Account{Member: types.TreasuryMember}, To: invoice.From, Amount: amount}
				testnet.Must(node.Client.Pay(t.Context(), network.CooperativeKey, []types.Transfer{funding}, nil))
			}
			apitest.AssertEqual(t, "shortfalls", strings.Fields(string(testnet.Must(os.ReadFile(directory+"/shortfalls.csv")))), expectedRows)
			payers := []int{4, 1}
			for _, index := range payers {
				testnet.Must(0, home.WriteSigningKey(fmt.Sprintf("member-%d.key", index), f.MemberKeys[index], ""))
			}
			for range 2 {
				repayAll(t, node, directory, payers)
			}
			apitest.AssertEqual(t, "the third round is complete", repayAll(t, node, directory, payers), true)
		})
	}
}
