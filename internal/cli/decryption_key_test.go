package cli

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/operator/ceremony"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (f *reportingFixture) generateDecryptionKey() (path string) {
	path = filepath.Join(f.TempDir(), "decryption.key")
	f.runCommand(app.ExitSuccess, "keys generate --decryption "+path)
	return path
}

// payInvoice pays member-1 with the remittance text "Invoice NUMBER", and the EndToEndId "invoice-NUMBER".
func (f *reportingFixture) payInvoice(number int, flags string) {
	payment := testPayment{endToEndID: fmt.Sprint("invoice-", number), uetrNumber: number, trailer: fmt.Sprintf("<RmtInf><Ustrd>Invoice %d</Ustrd></RmtInf>", number)}
	f.runCommand(app.ExitSuccess, "pay "+f.writeFile(formatPacs008(fmt.Sprint("message-", number), payment))+flags)
}

// requireInvoices requires that keys decrypt exactly the expected numbers in the statement of member-1.
func (f *reportingFixture) requireInvoices(expected string, keys ...string) {
	f.Helper()
	statement, actual := f.runCommand(app.ExitSuccess, camtCommand+"member-1/0 --key "+strings.Join(keys, " --key ")), ""
	for _, text := range strings.Split(statement, "<Ustrd>Invoice ")[1:] {
		actual += text[:1]
	}
	if actual != expected {
		f.Errorf("the keys %q decrypt the invoices %q, expected %q", keys, actual, expected)
	}
}

// changeKeys runs a subcommand of "member", and finalizes the block that proves its result.
func (f *reportingFixture) changeKeys(arguments string) {
	f.Helper()
	f.runCommand(app.ExitSuccess, "member "+arguments)
	f.network.FinalizeBlock()
}

func TestDecryptionKeyReadsThePaymentsOfItsTimeAndCannotSpend(t *testing.T) {
	f, flags := newPayingFixture(t)
	first, second, payerKey := f.generateDecryptionKey(), f.generateDecryptionKey(), f.generateDecryptionKey()
	owner, nextOwner := f.writeKey(f.network.MemberKeys[1]), f.writeKey(f.network.DeriveKey("owner", 1))
	f.payInvoice(1, flags)
	f.changeKeys("set-decryption-key " + payerKey + " --key " + f.writeKey(f.network.MemberKeys[0]))
	for range 2 {
		f.changeKeys("set-decryption-key " + first + " --id first --key " + owner)
	}
	f.requireOutput(app.ExitSuccess, "member keys member-1", testnet.Must(keycmd.ParseDecryptionKey(first)).String())
	f.payInvoice(2, flags)
	f.changeKeys("keys --new-owner-key " + nextOwner + " --key " + owner)
	f.payInvoice(3, flags)
	f.changeKeys("set-decryption-key " + second + " --key " + nextOwner)
	f.payInvoice(4, flags)
	f.payInvoice(3, flags) // A repeat is recognized although its readers differ.
	f.changeKeys("remove-decryption-key --key " + nextOwner)
	f.payInvoice(5, flags)

	f.requireInvoices("23", first)
	f.requireInvoices("4", second)
	f.requireInvoices("234", second, first)
	f.requireInvoices("234", second+","+first)
	f.requireInvoices("12345", nextOwner)
	f.requireOutput(app.ExitSuccess, "receipt member-0 invoice-4 --key "+payerKey, formatUETR(4))
	f.runUntilTimeout(app.ExitSuccess, "watch member-1/0 --key "+second, "RmtInf/Ustrd: Invoice 4", 1)
	f.runUntilTimeout(app.ExitSuccess, "watch member-1/0 --json --key "+second, `"RmtInf/Ustrd":"Invoice 4"`, 1)

	f.requireOutput(app.ExitUsage, "transfer --to member-0 --amount 1 --key "+second, "cannot sign")
	f.requireOutput(app.ExitFailure, "member keys --key "+nextOwner+" --add-payment-key "+second, "key scheme")
	f.requireOutput(app.ExitUsage, "member set-decryption-key "+owner+" --key "+nextOwner, "--decryption")
}

func TestDecryptionKeyReadsForAnEarlierThresholdKeyThatHasNotSigned(t *testing.T) {
	path := filepath.Join(t.TempDir(), "decryption.key")
	testnet.Must(0, runOffline(t, keycmd.NewKeysCommand, "generate --decryption "+path))
	f, _, _, payCommand := newThresholdPayeeFixture(t, testnet.Must(keycmd.ParseDecryptionKey(path)), "--sorted")
	f.runCommand(app.ExitSuccess, payCommand)
	f.requireOutput(app.ExitSuccess, camtCommand+"member-1/0 --key "+path, "Invoice 42")
}

func TestHoldersRegisterADecryptionKeyAndRemainReaders(t *testing.T) {
	f, key, holder, payCommand := newThresholdPayeeFixture(t, types.PublicKey{}, "--sorted")
	path, deadline := f.generateDecryptionKey(), f.network.Now().Add(time.Minute)
	registration := types.Transaction{
		Member: "member-1", Expiry: deadline, Approvals: &types.Approvals{ThresholdKey: *key, Deadline: deadline},
		Operation: &types.Operation{ID: "set", Kind: types.OperationSetDecryptionKey, DecryptionKey: testnet.Must(keycmd.ParseDecryptionKey(path))},
	}
	testnet.Must(0, registration.Approve(f.network.GenesisHash, holder))
	f.network.FinalizeBlock(f.network.SignTransaction(holder, registration))
	f.network.FinalizeBlock()
	f.runCommand(app.ExitSuccess, payCommand)
	for _, reader := range []string{path, f.writeKey(holder)} {
		f.requireOutput(app.ExitSuccess, camtCommand+"member-1/0 --key "+reader, "Invoice 42")
	}
}

func TestGenesisMustHaveTheDecryptionKeyOfAnEntry(t *testing.T) {
	network := testnet.New(testnet.Config{})
	key, otherKey := network.DeriveKey("decryption", 0).PublicKey(), network.DeriveKey("decryption", 1).PublicKey()
	signed := testnet.Must(ceremony.SignEntry(ceremony.Firm{Name: "acme", AccountCount: 1, Balance: "0", DecryptionKey: key}, network.DeriveKey("acme", 0)))
	entry := testnet.Must(ceremony.ParseEntry(testnet.Must(json.Marshal(signed))))
	for _, genesisKey := range []types.PublicKey{key, otherKey, {}} {
		genesis := *network.Genesis
		genesis.Members = []types.GenesisMember{{Name: "acme", OwnerKey: entry.OwnerKey, AccountCount: 1}}
		genesis.SetDecryptionKey("acme", genesisKey)
		genesis.SetDecryptionKey(types.TreasuryMember, key)
		apitest.AssertEqual(t, "the entry matches", ceremony.CheckEntry(&genesis, entry) == nil, genesisKey == key)
	}
}

func TestSuccessorKeepsHoldersAndTheDecryptionKeysThatNoBranchHasReplaced(t *testing.T) {
	fork := newFork(t, forktest.Scenario{})
	getKey := func(index int) types.PublicKey { return fork.DeriveKey("decryption", index).PublicKey() }
	signChange := func(memberIndex int, slot uint64, key types.PublicKey) []byte {
		return fork.SignOperation(memberIndex, slot, &types.Operation{ID: fmt.Sprint("set-", slot), Kind: types.OperationSetDecryptionKey, DecryptionKey: key})
	}
	for _, side := range fork.Sides {
		side.AppendCommonSteps(forktest.Step{Batches: [][]byte{signChange(1, 1, getKey(1)), signChange(2, 1, getKey(2)), signChange(3, 1, getKey(3))}})
	}
	policy := testnet.Must(types.NewThresholdKey(2, getKey(5), getKey(6), getKey(7)))
	appendBlock(fork.Sides[0], signChange(2, 2, getKey(4)),
		fork.SignOperation(1, 2, &types.Operation{ID: "board", Kind: types.OperationChangeKeys, OwnerKey: policy.PublicKey(), OwnerPolicy: policy}))
	appendBlock(fork.Sides[1], signChange(3, 2, types.PublicKey{}))
	writeBranchHomes(t, fork)
	genesis := exportFromBothHomes(t, "")
	apitest.AssertEqual(t, "decryption keys", genesis.DecryptionKeys, map[string]types.PublicKey{"member-1": getKey(1)})
	apitest.AssertEqual(t, "holders", genesis.OwnerHolders, map[string][]types.PublicKey{"member-1": policy.Holders})
	apitest.AssertEqual(t, "offline readers", testnet.Must(submit.LoadReaders(genesis, ""))["member-1"], append(policy.Holders, getKey(1)))
}
