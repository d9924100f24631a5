package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/usedids"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func newFork(t *testing.T, scenario forktest.Scenario) *forktest.Fork {
	t.Chdir(t.TempDir())
	return forktest.New(testnet.Config{UseRealBLS: true}, scenario)
}

// writeBranchHomes writes the homes side0 and side1, and their fork-report.json.
func writeBranchHomes(t *testing.T, fork *forktest.Fork) {
	for index, side := range fork.Sides {
		directory := fmt.Sprint("side", index)
		testnet.Must(vfs.Clone(fork.FS, vfs.Default, side.Directory, nodecmd.GetStoreDirectory(directory)))
		testnet.Must(0, app.WriteGenesis(filepath.Join(directory, home.GenesisFile), fork.Genesis))
	}
	if runOffline(t, nodecmd.NewAuditCommand, "side0 side1") == nil {
		t.Fatal("the audit found no fork")
	}
}

// exportFromBothHomes requires that members on both branches get the same genesis.
func exportFromBothHomes(t *testing.T, flags string) *types.Genesis {
	testnet.Must(0, runExport(t, "--home side0 --other-home side1 --fork-report fork-report.json "+flags))
	testnet.Must(0, runExport(t, "--home side1 --other-home side0 --fork-report fork-report.json --output second "+flags))
	genesis := testnet.Must(app.ReadVerifiedGenesis("successor/genesis.json"))
	apitest.AssertEqual(t, "hash", testnet.Must(home.ReadGenesis("second/genesis.json")).Hash(), genesis.Hash())
	return genesis
}

func appendBlock(side *forktest.Side, transactions ...[]byte) {
	side.AppendSteps(forktest.Step{Batches: transactions})
}

func TestSuccessorRepaysEachTransferOnceAndRefusesARejectedID(t *testing.T) {
	fork := newFork(t, forktest.Scenario{})
	const amount = testnet.DefaultBalance + 1
	rent, funding := fork.SignTransfer(2, 1, "rent", amount, 1), fork.SignTransfer(4, 2, "=funding", 1, 1)
	appendBlock(fork.Sides[0], rent, funding, fork.SignTransfer(2, 1, "rent-2", amount, 1), fork.SignTransfer(4, 1, "fee", 1, 1))
	appendBlock(fork.Sides[1], funding, rent, fork.SignTransfer(4, 1, "fee", 2, 1))
	writeBranchHomes(t, fork)
	genesis := exportFromBothHomes(t, "")
	used := testnet.Must(usedids.Open(vfs.Default, "successor/"+types.GenesisIDsFile, genesis.Predecessor.IDsHash))
	defer used.Close()
	ids := []types.IDDigest{types.NewIDDigest("member-2", "rent"), types.NewIDDigest("member-2", "rent-2")}
	apitest.AssertEqual(t, "indexes of the used IDs", testnet.Must(used.FindUsed(ids)), []int{0})
	for name, expected := range map[string]string{
		"repayments.jsonl": "transfer-1 transfer-1 =funding rent-2", "conflicting-transfers.csv": "fee fee rent",
	} {
		content := string(testnet.Must(os.ReadFile("successor/" + name)))
		ids := regexp.MustCompile(`transfer-1|'?=funding|rent(-2)?|fee`).FindAllString(content, -1)
		if strings.HasSuffix(name, ".csv") {
			// The order of the branches follows their hashes.
			slices.Sort(ids)
		}
		apitest.AssertEqual(t, "IDs in "+name, strings.Join(ids, " "), expected)
	}
}

func TestSuccessorRestoresNoRemovedKey(t *testing.T) {
	fork := newFork(t, forktest.Scenario{})
	getKey := func(index int) types.PublicKey { return fork.DeriveKey("new", index).PublicKey() }
	signChange := func(memberIndex int, slot uint64, operation types.Operation) []byte {
		operation.ID, operation.Kind = fmt.Sprint("keys-", slot), types.OperationChangeKeys
		return fork.SignOperation(memberIndex, slot, &operation)
	}
	stolenKey, limitedKey, keptKey := getKey(0), getKey(1), getKey(2)
	for _, side := range fork.Sides {
		side.AppendCommonSteps(forktest.Step{Batches: [][]byte{
			signChange(4, 1, types.Operation{PaymentKeys: []types.PublicKey{stolenKey, limitedKey, keptKey}}),
			fork.SignOperation(0, 1, &types.Operation{ID: "add", Kind: types.OperationRegisterObserver, TransportKey: getKey(3)}),
		}})
	}
	replacement := fork.NewRegistration("replace", 0)
	replacement.Kind, replacement.Node = types.OperationReplaceVoteKey, 4
	appendBlock(fork.Sides[0], signChange(1, 2, types.Operation{OwnerKey: getKey(4)}),
		fork.SignTransaction(fork.DeriveKey("new", 0), types.Transaction{
			Member: "member-4", Expiry: fork.ComputeExpiry(2),
			Transfers: []types.Transfer{{ID: "theft", From: testnet.NewAccount(4, 0), To: testnet.NewAccount(1, 0), Amount: 9}},
		}))
	appendBlock(fork.Sides[1],
		signChange(1, 2, types.Operation{OwnerKey: getKey(5)}), signChange(2, 2, types.Operation{OwnerKey: getKey(6)}),
		signChange(4, 2, types.Operation{
			RemovedKeys: []types.PublicKey{stolenKey}, KeyLimits: []types.KeyLimit{{Key: limitedKey, MaxPerTransfer: 1}},
		}),
		fork.SignOperation(0, 2, &types.Operation{ID: "remove", Kind: types.OperationRemoveObserver, Node: types.FirstObserverID}),
		fork.SignOperation(0, 2, &types.Operation{ID: "replace", Kind: types.OperationReplaceTransportKey, TransportKey: getKey(7)}),
		fork.SignOperation(4, 2, replacement))
	appendBlock(fork.Sides[1], fork.SignTransaction(fork.TransportKeys[5], types.Transaction{
		Member: "member-4", Expiry: fork.ComputeExpiry(3), Operation: types.NewActivation(5, 0),
	}))
	writeBranchHomes(t, fork)
	err := runExport(t, "--home side0 --other-home side1 --fork-report fork-report.json")
	if err == nil || !strings.Contains(err.Error(), "--owner-key member-1=KEY") {
		t.Fatalf("error is %v, expected a refusal to choose between the owner keys of member-1", err)
	}
	genesis := exportFromBothHomes(t, "--owner-key member-1="+getKey(5).String())
	members, validators := genesis.Members, genesis.Validators
	apitest.AssertEqual(t, "agreed owner key", members[1].OwnerKey, getKey(5))
	apitest.AssertEqual(t, "replaced owner key", members[2].OwnerKey, getKey(6))
	apitest.AssertEqual(t, "payment keys", members[4].PaymentKeys, []types.PublicKey{keptKey})
	apitest.AssertEqual(t, "transport key", validators[0].TransportKey, getKey(7))
	apitest.AssertEqual(t, "vote key", validators[2].Key, replacement.ValidatorKey)
	apitest.AssertEqual(t, "observer count", len(genesis.ListObservers()), 0)
	for name, isExpected := range map[string]bool{"repayments.jsonl": false, "conflicting-transfers.csv": true} {
		hasTheft := bytes.Contains(testnet.Must(os.ReadFile("successor/"+name)), []byte("theft"))
		apitest.AssertEqual(t, name+" has the transfer of the revoked key", hasTheft, isExpected)
	}
}

func TestSuccessorPenalizesEveryOffenderWithoutTheEvidenceOfTheReport(t *testing.T) {
	for _, name := range []string{"surround votes only", "surround vote in an ancestor"} {
		t.Run(name, func(t *testing.T) {
			fork := newFork(t, forktest.Scenarios[name])
			// Only a discarded block penalizes validator 4.
			fork.Sides[1].AppendSteps(forktest.Step{Evidence: []types.Evidence{fork.SignDoubleVote(1001, 4)}})
			writeBranchHomes(t, fork)
			report := testnet.Must(home.ParseFile("fork-report.json", verify.ParseDocument)).ForkReport
			report.Evidence = nil
			testnet.Must(0, report.Summarize(fork.Genesis, fork.Genesis.ValidatorSet()))
			writeJSONFile("fork-report.json", report)
			genesis := exportFromBothHomes(t, "")
			apitest.AssertEqual(t, "penalty", genesis.TreasuryBalance-fork.Genesis.TreasuryBalance, 2010_00)
			apitest.AssertEqual(t, "validator 4 remains", slices.Contains(genesis.RegisteredKeys(), fork.Signers[4].PublicKey()), false)
		})
	}
}
