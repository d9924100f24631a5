package cli

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/successor"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/usedids"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func newOpenPayment(network *testnet.Network, kind types.ItemKind, id string, payer, payee int, amount uint64) types.Transfer {
	payment := newPayment(id, payer, payee, amount)
	payment.Kind, payment.Deadline = kind, types.NewDeadline(network.Genesis.SlotEnd(1000))
	return payment
}

func listIDs(rows [][2]string) (ids []string) {
	for _, row := range rows {
		ids = append(ids, row[1])
	}
	return slices.Sorted(slices.Values(ids))
}

func TestSuccessorRepaysTheOpenPaymentsThatSettledAndEndsTheOthers(t *testing.T) {
	fork := newFork(t, forktest.Scenario{})
	newHold := func(id string, amount uint64) types.Transfer {
		hold := newOpenPayment(fork.Network, types.ItemHold, id, 4, 0, amount)
		hold.SecondaryIDs[0] = "uetr-" + id
		return hold
	}
	accept := func(id string) types.Transfer { return types.NewAccept("member-0", "member-4", id, 1) }
	reject := func(id string) types.Transfer {
		return types.NewReject("member-0", "member-4", id, types.ReasonCode{'A', 'C', '0', '4'}, 1)
	}
	for _, side := range fork.Sides {
		side.AppendCommonSteps(forktest.Step{Batches: [][]byte{
			fork.SignTransfers(4, 1, newHold("accepted", 1), newHold("disputed", 20), newHold("unanswered", 300), newHold("rejected", 4000)),
		}})
	}
	appendBlock(fork.Sides[0], fork.SignTransfers(4, 2, newHold("late", 50_000), newHold("late-unanswered", 600_000),
		newOpenPayment(fork.Network, types.ItemQueued, "funded", 4, 0, 7_000_000),
		newOpenPayment(fork.Network, types.ItemQueued, "unfunded", 4, 0, 9*testnet.DefaultBalance)))
	appendBlock(fork.Sides[0], fork.SignTransfers(0, 2, accept("accepted"), accept("disputed"), accept("late"), reject("rejected")))
	appendBlock(fork.Sides[1], fork.SignTransfers(0, 2, reject("disputed")))
	writeBranchHomes(t, fork)
	genesis := exportFromBothHomes(t, "")

	var repaidIDs []string
	for _, transfer := range readRepayments("successor") {
		if transfer.From.Member == "member-4" {
			repaidIDs = append(repaidIDs, transfer.GetKind().String()+" "+transfer.ID+" "+transfer.SecondaryIDs[0])
		}
	}
	apitest.AssertEqual(t, "repayments", repaidIDs, []string{"transfer funded ", "transfer accepted uetr-accepted", "transfer late uetr-late"})
	apitest.AssertEqual(t, "conflicts", listIDs(readListedTransfers("successor/"+successor.ConflictsFile)), []string{"disputed"})
	timedOut := testnet.Must(os.ReadFile("successor/" + successor.OpenPaymentsFile))
	apitest.AssertEqual(t, "equality of both members' lists", bytes.Equal(timedOut, testnet.Must(os.ReadFile("second/"+successor.OpenPaymentsFile))), true)
	apitest.AssertEqual(t, "timed out", listIDs(readListedTransfers("successor/"+successor.OpenPaymentsFile)),
		[]string{"late-unanswered", "rejected", "unanswered", "unfunded"})

	used := testnet.Must(usedids.Open(vfs.Default, "successor/"+types.GenesisIDsFile, genesis.Predecessor.IDsHash))
	defer used.Close()
	for id, isUsed := range map[string]bool{
		"accepted": false, "uetr-accepted": false, "late": false, "funded": false,
		"disputed": true, "unanswered": true, "uetr-unanswered": true, "rejected": true, "late-unanswered": true, "unfunded": true,
	} {
		apitest.AssertEqual(t, "use of "+id, len(testnet.Must(used.FindUsed([]types.IDDigest{types.NewIDDigest("member-4", id)}))) > 0, isUsed)
	}

	_, node := startSuccessor(t, "successor")
	testnet.Must(0, home.WriteSigningKey("payer.key", fork.MemberKeys[4], ""))
	for range 2 {
		apitest.AssertEqual(t, "error", runRepayCommand(t, node, "successor --key payer.key"), nil)
	}
	// startSuccessor puts all funds of a member into its account 0.
	balance := testnet.Must(node.Client.GetBalance(t.Context(), testnet.NewAccount(4, 0)))
	apitest.AssertEqual(t, "balance of the payer", balance.Balance, types.FormatAmount(genesis.Members[4].Balance-7_050_001, genesis.Decimals))
}

// The home has block 2, which accepts a hold, but no certificate of it.
func TestExportReturnsReservedAmountsAndListsAnUnprovenAcceptance(t *testing.T) {
	t.Chdir(t.TempDir())
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
	b.StoreBlock(b.SignTransfers(0, 1, newOpenPayment(b.Network, types.ItemHold, "first", 0, 1, 5)))
	candidate := b.AppendBlock(b.SignTransfers(0, 2, newOpenPayment(b.Network, types.ItemHold, "second", 0, 1, 6)),
		b.SignTransfers(1, 2, types.NewAccept("member-1", "member-0", "first", 1), types.NewAccept("member-1", "member-0", "second", 1)))
	testnet.Must(0, b.Store.AppendBlock(candidate.Block, nil))
	b.writeHome("survivor")
	testnet.Must(0, runExport(t, "--home survivor --height 1"))
	apitest.AssertEqual(t, "unproven", listIDs(readListedTransfers("successor/"+successor.UnprovenFile)), []string{"first", "second"})
	apitest.AssertEqual(t, "timed out", listIDs(readListedTransfers("successor/"+successor.OpenPaymentsFile)), []string{"first"})
	state := testnet.Must(ledger.Open(testnet.Must(app.ReadVerifiedGenesis("successor/genesis.json")), b.Scheme, os.DirFS("successor"), nil))
	apitest.AssertEqual(t, "balance", testnet.Must(state.Balance(testnet.NewAccount(0, 0))), ledger.Balance{Amount: testnet.DefaultBalance})
}

func TestRepayLeavesReservedFundsAlone(t *testing.T) {
	f, runRepay := prepareRepayments(t, apitest.NewTransfer("whole", testnet.DefaultBalance))
	hold := newOpenPayment(f.network.Network, types.ItemHold, "hold", 0, 2, 1)
	testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfers(0, 0, hold)))
	apitest.AssertEqual(t, "exit code while the hold is open", app.GetExitCode(runRepay()), app.ExitUnknownOutcome)
	rejection := types.NewReject("member-2", "member-0", "hold", types.ReasonCode{'M', 'S', '0', '3'}, 1)
	testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfers(2, 0, rejection)))
	apitest.AssertEqual(t, "error", runRepay(), nil)
	f.requirePaidAmount(testnet.DefaultBalance)
}

func TestRepaySpendsAllFundsThatAreNotReserved(t *testing.T) {
	f, runRepay := prepareRepayments(t, apitest.NewTransfer("rest", testnet.DefaultBalance-1))
	hold := newOpenPayment(f.network.Network, types.ItemHold, "hold", 0, 2, 1)
	testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfers(0, 0, hold)))
	apitest.AssertEqual(t, "error while the hold is open", runRepay(), nil)
}
