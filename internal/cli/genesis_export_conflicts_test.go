package cli

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/successor"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/storage/usedids"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// forkFixture is a fork in whose only common block member-4 has added the payment key getKey(0).
type forkFixture struct {
	*forktest.Fork
	t           *testing.T
	exportCount int
}

func newForkFixture(t *testing.T) *forkFixture {
	f := &forkFixture{Fork: newFork(t, forktest.Scenario{}), t: t}
	addition := f.signKeyChange(f.MemberKeys[4], "add", types.Operation{PaymentKeys: f.listPublicKeys(0)})
	for _, side := range f.Sides {
		side.AppendCommonSteps(forktest.Step{Batches: [][]byte{addition}})
	}
	return f
}

func (f *forkFixture) getKey(index int) *types.PrivateKey { return f.DeriveKey("new", index) }

func (f *forkFixture) listPublicKeys(index int) []types.PublicKey {
	return []types.PublicKey{f.getKey(index).PublicKey()}
}

func (f *forkFixture) signKeyChange(key *types.PrivateKey, id string, operation types.Operation) []byte {
	operation.ID, operation.Kind = id, types.OperationChangeKeys
	return f.SignTransaction(key, types.Transaction{Member: "member-4", Expiry: f.ComputeExpiry(1), Operation: &operation})
}

// signRotation replaces the owner key of member-4 by getKey(newIndex).
func (f *forkFixture) signRotation(key *types.PrivateKey, newIndex int) []byte {
	return f.signKeyChange(key, fmt.Sprint("rotate-", newIndex), types.Operation{OwnerKey: f.getKey(newIndex).PublicKey()})
}

// signPayment returns an all-or-nothing transaction for more than one transfer.
func (f *forkFixture) signPayment(key *types.PrivateKey, transfers ...types.Transfer) []byte {
	return f.SignTransaction(key, types.Transaction{
		Member: transfers[0].From.Member, Expiry: f.ComputeExpiry(1), IsAtomic: len(transfers) > 1, Transfers: transfers,
	})
}

func newPayment(id string, payer, payee int, amount uint64) types.Transfer {
	return types.Transfer{ID: id, From: testnet.NewAccount(payer, 0), To: testnet.NewAccount(payee, 0), Amount: amount}
}

// signRejected returns a batch in which transfer lacks funds, and after which its payer has them again.
func (f *forkFixture) signRejected(transfer types.Transfer) []byte {
	key := f.MemberKeys[transfer.From.Member[len("member-")]-'0']
	loan := types.Transfer{ID: "transfer-loan", From: transfer.From, To: testnet.NewAccount(3, 0), Amount: testnet.DefaultBalance - 10}
	refund := types.Transfer{ID: "transfer-refund", From: loan.To, To: loan.From, Amount: loan.Amount}
	return slices.Concat(f.signPayment(key, loan), f.signPayment(key, transfer), f.signPayment(f.MemberKeys[3], refund))
}

// exportBlock exports the block of a side at height, and returns the output directory.
func (f *forkFixture) exportBlock(sideIndex int, height uint64, flags string) (string, error) {
	f.exportCount++
	directory := fmt.Sprint("export-", f.exportCount)
	return directory, runExport(f.t, fmt.Sprintf(
		"--home side%d --other-home side0 --other-home side1 --fork-report fork-report.json --height %d --block-hash %v --output %s %s",
		sideIndex, height, f.Sides[sideIndex].Blocks[height-1].Hash, directory, flags))
}

// exportTip exports the last block of side 0.
func (f *forkFixture) exportTip(flags string) (string, error) {
	return f.exportBlock(0, f.Sides[0].Tip.Header.Height, flags)
}

func readRepayments(directory string) (transfers []types.Transfer) {
	for line := range bytes.Lines(testnet.Must(os.ReadFile(directory + "/repayments.jsonl"))) {
		var transfer types.Transfer
		testnet.Must(0, json.Unmarshal(line, &transfer))
		transfers = append(transfers, transfer)
	}
	return transfers
}

// readListedTransfers returns the member and the ID of each transfer in a CSV file of an export.
func readListedTransfers(path string) (ids [][2]string) {
	for _, record := range testnet.Must(csv.NewReader(bytes.NewReader(testnet.Must(os.ReadFile(path)))).ReadAll()) {
		if slices.Contains([]string{"transfer", "hold", "queued_transfer"}, record[4]) {
			ids = append(ids, [2]string{record[2], record[3]})
		}
	}
	return ids
}

// requireLists compares the sorted IDs of an export, except those of the fixture's own transfers.
func (f *forkFixture) requireLists(directory, expectedRepayments, expectedConflicts string) {
	f.t.Helper()
	var repayments, conflicts []string
	for _, transfer := range readRepayments(directory) {
		repayments = append(repayments, transfer.ID)
	}
	for _, id := range readListedTransfers(directory + "/conflicting-transfers.csv") {
		conflicts = append(conflicts, id[1])
	}
	formatIDs := func(ids []string) string {
		slices.Sort(ids)
		return strings.Join(slices.DeleteFunc(ids, func(id string) bool { return strings.HasPrefix(id, "transfer-") }), " ")
	}
	apitest.AssertEqual(f.t, "repayments of "+directory, formatIDs(repayments), expectedRepayments)
	apitest.AssertEqual(f.t, "conflicts of "+directory, formatIDs(conflicts), expectedConflicts)
}

func readExportedGenesis(directory string) *types.Genesis {
	return testnet.Must(home.ReadGenesis(directory + "/genesis.json"))
}

func TestChosenBranchContradictsTheTransfersOfKeysThatItRevoked(t *testing.T) {
	f := newForkFixture(t)
	appendBlock(f.Sides[0], f.signPayment(f.getKey(0), newPayment("both", 4, 1, 7)),
		f.signKeyChange(f.MemberKeys[4], "limit", types.Operation{KeyLimits: []types.KeyLimit{{Key: f.getKey(0).PublicKey(), MaxPerTransfer: 1}}}))
	appendBlock(f.Sides[1], f.signPayment(f.getKey(0), newPayment("both", 4, 1, 7)),
		f.signPayment(f.getKey(0), newPayment("theft", 4, 1, 9)), f.signPayment(f.MemberKeys[4], newPayment("due", 4, 1, 8)))
	writeBranchHomes(t, f.Fork)
	directory := testnet.Must(f.exportTip(""))
	f.requireLists(directory, "due", "theft")
	apitest.AssertEqual(t, "limits that the chosen branch has set", len(readExportedGenesis(directory).Members[4].KeyLimits), 1)
	f.requireLists(testnet.Must(f.exportBlock(0, 1, "")), "both due", "theft")
	kept := readListedTransfers(testnet.Must(f.exportBlock(1, 2, "--keep-conflicts")) + "/kept-conflicts.csv")
	apitest.AssertEqual(t, "kept conflicts", kept, [][2]string{{"member-4", "theft"}})
}

func TestChosenBranchNeedsTheAgreedOwnerKey(t *testing.T) {
	f := newForkFixture(t)
	appendBlock(f.Sides[0], f.signRotation(f.MemberKeys[4], 1))
	appendBlock(f.Sides[0], f.signKeyChange(f.getKey(1), "backdoor", types.Operation{PaymentKeys: f.listPublicKeys(3)}))
	appendBlock(f.Sides[1], f.signRotation(f.MemberKeys[4], 2))
	writeBranchHomes(t, f.Fork)
	if _, err := f.exportTip(""); err == nil || !strings.Contains(err.Error(), "--owner-key member-4=KEY") {
		t.Errorf("error is %v, expected a refusal to choose between the owner keys", err)
	}
	for index, expectedKeys := range map[int][]types.PublicKey{1: slices.Concat(f.listPublicKeys(0), f.listPublicKeys(3)), 2: f.listPublicKeys(0)} {
		member := readExportedGenesis(testnet.Must(f.exportTip("--owner-key member-4=" + f.getKey(index).PublicKey().String()))).Members[4]
		apitest.AssertEqual(t, "owner key", member.OwnerKey, f.getKey(index).PublicKey())
		apitest.AssertEqual(t, "payment keys", member.PaymentKeys, expectedKeys)
	}
}

func TestSuccessorRepaysNothingOfAKeyThatARevokedOwnerKeyInstalled(t *testing.T) {
	f := newForkFixture(t)
	owner := f.MemberKeys[4]
	appendBlock(f.Sides[0])
	appendBlock(f.Sides[0], f.signPayment(owner, newPayment("before", 4, 1, 1)), f.signRotation(owner, 1))
	appendBlock(f.Sides[0], f.signPayment(f.getKey(1), newPayment("after", 4, 1, 2)))
	appendBlock(f.Sides[1], f.signPayment(owner, newPayment("old-owner", 4, 1, 3)),
		f.signKeyChange(owner, "backdoor", types.Operation{PaymentKeys: f.listPublicKeys(3)}), f.signRotation(owner, 2))
	appendBlock(f.Sides[1], f.signPayment(f.getKey(2), newPayment("new-owner", 4, 1, 4)),
		f.signPayment(f.getKey(3), newPayment("new-payment-key", 4, 1, 5)), f.signPayment(f.getKey(0), newPayment("common-key", 4, 1, 6)))
	writeBranchHomes(t, f.Fork)
	directory := testnet.Must(f.exportBlock(0, 1, "--owner-key member-4="+f.getKey(1).PublicKey().String()))
	f.requireLists(directory, "after before common-key", "new-owner new-payment-key old-owner")
}

func TestRotationOnBothBranchesContradictsOnlyLaterTransfers(t *testing.T) {
	f := newForkFixture(t)
	owner := f.MemberKeys[4]
	appendBlock(f.Sides[0])
	appendBlock(f.Sides[0], f.signRotation(owner, 1))
	appendBlock(f.Sides[1], f.signPayment(owner, newPayment("earlier", 4, 1, 1)))
	appendBlock(f.Sides[1])
	appendBlock(f.Sides[1], f.signPayment(owner, newPayment("later", 4, 1, 2)), f.signRotation(owner, 1))
	appendBlock(f.Sides[1], f.signPayment(f.getKey(1), newPayment("new-key", 4, 1, 3)))
	writeBranchHomes(t, f.Fork)
	f.requireLists(testnet.Must(f.exportTip("")), "earlier new-key", "later")
}

func TestSuccessorRepaysNoReturnOfAnUnpaidPaymentAndNoPartOfATransaction(t *testing.T) {
	f := newForkFixture(t)
	invoice, fee := newPayment("invoice", 2, 4, 500), newPayment("fee", 2, 1, 3)
	refund := types.NewReturn(fee, 1)
	appendBlock(f.Sides[0], f.signPayment(f.MemberKeys[2], invoice, fee), f.signPayment(f.MemberKeys[1], refund))
	appendBlock(f.Sides[1], f.signRejected(invoice))
	writeBranchHomes(t, f.Fork)
	f.requireLists(testnet.Must(f.exportBlock(0, 1, "")), "", "fee invoice "+refund.ID)
	f.requireLists(testnet.Must(f.exportTip("")), "", "")
}

func TestChosenBranchContradictsARetryOfItsPayment(t *testing.T) {
	payment := newPayment("invoice", 2, 4, 500)
	tagged, fallback := newPayment("E2E", 4, 2, 500), newPayment("fallback", 4, 2, 500)
	tagged.Memo, fallback.Memo = "#11111111#22222222", "#11111111#22222222"
	for name, attempts := range map[string][2]types.Transfer{
		"return":  {types.NewReturn(payment, 1), types.NewReturn(payment, 2)},
		"new ID":  {newPayment("rent", 4, 2, 500), newPayment("rent-2", 4, 2, 500)},
		"message": {tagged, fallback},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForkFixture(t)
			appendBlock(f.Sides[0], f.signPayment(f.MemberKeys[4], attempts[0]))
			appendBlock(f.Sides[1], f.signRejected(attempts[0]), f.signPayment(f.MemberKeys[4], attempts[1]))
			writeBranchHomes(t, f.Fork)
			f.requireLists(testnet.Must(f.exportTip("")), "", attempts[1].ID)
			f.requireLists(testnet.Must(f.exportBlock(0, 1, "")), attempts[1].ID, attempts[0].ID)
		})
	}
}

func TestSuccessorRepaysNothingToANameThatTheBranchesGaveToDifferentMembers(t *testing.T) {
	f := newForkFixture(t)
	for index, side := range f.Sides {
		admission := &types.Operation{ID: "admit", Kind: types.OperationAdmitMember, Name: "acme", OwnerKey: f.getKey(1 + index).PublicKey(), AccountCount: 1}
		appendBlock(side, f.SignTransaction(f.CooperativeKey, types.Transaction{Member: types.TreasuryMember, Expiry: f.ComputeExpiry(1), Operation: admission}))
	}
	payment := newPayment("invoice", 4, 1, 9)
	payment.To.Member = "acme"
	appendBlock(f.Sides[1], f.signPayment(f.MemberKeys[4], payment))
	writeBranchHomes(t, f.Fork)
	f.requireLists(testnet.Must(f.exportBlock(0, 1, "")), "", "invoice")
}

func TestChosenBranchComparesValidatorsFromTheForkPoint(t *testing.T) {
	for name, buildStep := range map[string]func(*forkFixture) (step forktest.Step, expectedPenalty uint64){
		"slashed": func(f *forkFixture) (forktest.Step, uint64) {
			return forktest.Step{Evidence: []types.Evidence{f.SignDoubleVote(1001, 4)}}, 2010_00
		},
		"other transport key": func(f *forkFixture) (forktest.Step, uint64) {
			replacement := &types.Operation{ID: "other", Kind: types.OperationReplaceTransportKey, Node: 4, TransportKey: f.getKey(1).PublicKey()}
			return forktest.Step{Batches: [][]byte{f.SignOperation(4, 1, replacement)}}, 2000_00
		},
		"owner key revoked": func(f *forkFixture) (forktest.Step, uint64) {
			return forktest.Step{Batches: [][]byte{f.signRotation(f.MemberKeys[4], 1)}}, 2000_00
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForkFixture(t)
			replacement := f.NewRegistration("replace", 0)
			replacement.Kind, replacement.Node = types.OperationReplaceVoteKey, 4
			appendBlock(f.Sides[0], f.SignOperation(4, 1, replacement))
			appendBlock(f.Sides[0], f.SignTransaction(f.TransportKeys[5], types.Transaction{
				Member: "member-4", Expiry: f.ComputeExpiry(1), Operation: types.NewActivation(5, 0),
			}))
			step, expectedPenalty := buildStep(f)
			f.Sides[1].AppendSteps(step)
			writeBranchHomes(t, f.Fork)
			genesis := readExportedGenesis(testnet.Must(f.exportTip("")))
			apitest.AssertEqual(t, "validator count", len(genesis.Validators), 2)
			apitest.AssertEqual(t, "penalty", genesis.TreasuryBalance-f.Genesis.TreasuryBalance, expectedPenalty)
		})
	}
}

func (f *forkFixture) writeSlasher(homeDirectory string, addVotes func(*voteindex.Slasher) error) {
	slasher := testnet.Must(voteindex.Open(vfs.Default, homeDirectory+"/data/slasher", f.Scheme, slog.New(slog.DiscardHandler),
		func(types.NodeID) bool { return true }))
	testnet.Must(0, addVotes(slasher))
	testnet.Must(0, slasher.Close())
}

func TestSuccessorPenalizesAnOffenseThatNoBlockRecords(t *testing.T) {
	f := newForkFixture(t)
	appendBlock(f.Sides[0])
	appendBlock(f.Sides[1])
	writeBranchHomes(t, f.Fork)
	testnet.Must(0, os.CopyFS("own", os.DirFS("side0")))
	f.writeSlasher("own", func(slasher *voteindex.Slasher) error { return slasher.AddEvidence(f.SignDoubleVote(1, 4)) })
	const flags = "--home own --other-home side0 --other-home side1 --fork-report fork-report.json"
	if err := runExport(t, flags); err == nil || !strings.Contains(err.Error(), "only own has the evidence against the validators [4]") {
		t.Errorf("error is %v, expected a refusal of a penalty that the other members cannot derive", err)
	}
	testnet.Must(0, runExport(t, flags+" --other-home own --output shared"))
	// Each branch has logged only one of the votes.
	evidence := f.SignDoubleVote(1001, 4)
	for index, votes := range []types.Aggregate{evidence.First, evidence.Second} {
		f.writeSlasher(fmt.Sprint("side", index), func(slasher *voteindex.Slasher) error { return slasher.AddVotes(votes, voteindex.Permitted) })
	}
	for _, directory := range []string{"shared", testnet.Must(f.exportBlock(0, 1, ""))} {
		apitest.AssertEqual(t, "penalty in "+directory, readExportedGenesis(directory).TreasuryBalance-f.Genesis.TreasuryBalance, 2010_00)
	}
}

func TestSuccessorPenalizesVotesForRoundsBeforeTheFork(t *testing.T) {
	for name, origins := range map[string][2]voteindex.Origin{
		"two stray votes": {voteindex.Unsolicited, voteindex.Recorded}, "a stray vote and a certificate": {voteindex.Permitted, voteindex.Recorded},
	} {
		t.Run(name, func(t *testing.T) {
			f := &forkFixture{Fork: newFork(t, forktest.Scenario{Common: make([]forktest.Step, 5), First: []forktest.Step{{}}, Second: []forktest.Step{{}}}), t: t}
			writeBranchHomes(t, f.Fork)
			evidence := f.SignDoubleVote(2, 4)
			for index, votes := range []types.Aggregate{evidence.First, evidence.Second} {
				f.writeSlasher(fmt.Sprint("side", index), func(slasher *voteindex.Slasher) error { return slasher.AddVotes(votes, origins[index]) })
			}
			if origins[0] == voteindex.Unsolicited {
				// An earlier release kept an old aggregate only among the votes that wait for a block.
				testnet.Must(0, os.Remove("side0/data/slasher/votes.log"))
			}
			genesis := readExportedGenesis(testnet.Must(f.exportBlock(0, 5, "")))
			apitest.AssertEqual(t, "penalties", genesis.TreasuryBalance-f.Genesis.TreasuryBalance, 2010_00)
		})
	}
}

func TestEqualPaymentsOfDifferentBranchesAreConflicts(t *testing.T) {
	for _, hasEarlierRejection := range []bool{true, false} {
		t.Run(fmt.Sprint("rejection before the fork point ", hasEarlierRejection), func(t *testing.T) {
			f := newForkFixture(t)
			if hasEarlierRejection {
				for _, side := range f.Sides {
					side.AppendCommonSteps(forktest.Step{Batches: [][]byte{f.signRejected(newPayment("rent", 4, 2, 500))}})
				}
			}
			commonHeight := f.Sides[0].Tip.Header.Height
			signPayment := func(id string, amount uint64) []byte {
				transfer := newPayment(id, 4, 2, amount)
				transfer.Memo = "memo of " + id
				return f.signPayment(f.MemberKeys[4], transfer)
			}
			appendBlock(f.Sides[0], signPayment("rent-a", 500), signPayment("both", 7))
			appendBlock(f.Sides[1], signPayment("rent-b", 500), signPayment("both", 7), signPayment("further", 7))
			writeBranchHomes(t, f.Fork)
			f.requireLists(testnet.Must(f.exportBlock(0, commonHeight, "")), "both further", "rent-a rent-b")
			f.requireLists(testnet.Must(f.exportTip("")), "further", "rent-b")
		})
	}
}

func TestSecondaryIDIsExportedOrRepaidWithItsTransfer(t *testing.T) {
	f := newForkFixture(t)
	sign := func(id string, amount uint64) []byte {
		transfer := newPayment(id, 4, 2, amount)
		transfer.SecondaryIDs[0] = "uetr-" + id
		return f.signPayment(f.MemberKeys[4], transfer)
	}
	appendBlock(f.Sides[0], sign("exported", 1), sign("rejected", 2*testnet.DefaultBalance))
	appendBlock(f.Sides[1], sign("later-rejected", 2*testnet.DefaultBalance), sign("repaid", 2))
	writeBranchHomes(t, f.Fork)
	directory := testnet.Must(f.exportBlock(0, 2, ""))
	used := testnet.Must(usedids.Open(vfs.Default, directory+"/"+types.GenesisIDsFile, readExportedGenesis(directory).Predecessor.IDsHash))
	defer used.Close()
	for id, isExpected := range map[string]bool{"exported": true, "rejected": false, "later-rejected": false, "repaid": false} {
		indexes := testnet.Must(used.FindUsed([]types.IDDigest{types.NewIDDigest("member-4", "uetr-"+id)}))
		apitest.AssertEqual(t, "use of the secondary ID of "+id, len(indexes) == 1, isExpected)
	}
	var repaidIDs []string
	testnet.Must(0, successor.ReadRepayments(directory+"/"+successor.RepaymentsFile, successor.OwnerKeys{}, func(transfers []types.Transfer) {
		repaidIDs = append(append(repaidIDs, transfers[0].ID), transfers[0].SecondaryIDs.List()...)
	}))
	apitest.AssertEqual(t, "IDs of the repayments", repaidIDs, []string{"transfer-2", "repaid", "uetr-repaid"})
}

func TestExportListsTheAccountsThatBothBranchesHaveSpent(t *testing.T) {
	f := newForkFixture(t)
	appendBlock(f.Sides[0], f.signPayment(f.MemberKeys[4], newPayment("first", 4, 1, testnet.DefaultBalance)))
	appendBlock(f.Sides[1], f.signPayment(f.MemberKeys[2], newPayment("income", 2, 4, 100)),
		f.signPayment(f.MemberKeys[4], newPayment("second", 4, 2, 700)))
	writeBranchHomes(t, f.Fork)
	for height := range uint64(2) {
		content, _ := os.ReadFile(testnet.Must(f.exportBlock(0, 1+height, "")) + "/shortfalls.csv")
		apitest.AssertEqual(t, "shortfalls", strings.Fields(string(content)), []string{"account,shortfall", "member-4/0,6.00"})
	}
}
