package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// combineKeys runs "marrow keys combine" with the threshold 1, and reads its file.
func combineKeys(t *testing.T, holders []types.PublicKey, flags ...string) (*types.ThresholdKey, error) {
	path := filepath.Join(t.TempDir(), "board.key")
	for _, holder := range holders {
		flags = append(flags, "--holder", holder.String())
	}
	command := keycmd.NewCombineKeysCommand(&app.App{Printer: app.Printer{Stdout: io.Discard, Stderr: io.Discard}})
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs(append(flags, path, "--threshold", "1"))
	if err := command.ExecuteContext(t.Context()); err != nil {
		return nil, err
	}
	return keycmd.ReadThresholdKey(path)
}

func TestNoNewThresholdKeyPassesAsASingleKey(t *testing.T) {
	network := testnet.New(testnet.Config{})
	for holderCount, maxRefusalCount := range map[int]int{1: 16, 2: 4, 3: 0, types.MaxKeyHolders: 0} {
		refusalCount := 0
		for keyIndex := range 64 {
			var holders []types.PublicKey
			for index := range holderCount {
				holders = append(holders, network.DeriveKey(fmt.Sprint("holder", keyIndex), index).PublicKey())
			}
			if key, err := combineKeys(t, holders); err != nil {
				refusalCount++
			} else if _, err := keycmd.ParseSingleKey(key.PublicKey().String()); err == nil {
				t.Fatalf("the threshold key %v is accepted as a single key", key.PublicKey())
			}
			if earlierKey := testnet.Must(types.NewThresholdKey(1, holders...)).PublicKey(); ed25519.HasPrimeOrder(earlierKey) {
				if key := testnet.Must(combineKeys(t, holders, "--sorted")).PublicKey(); key != earlierKey {
					t.Errorf("--sorted gives the key %v, expected %v", key, earlierKey)
				}
			}
		}
		if refusalCount > maxRefusalCount {
			t.Errorf("%d of 64 keys with %d holders are refused, expected at most %d", refusalCount, holderCount, maxRefusalCount)
		}
	}
}

// newThresholdPayeeFixture gives member-1 a 1-of-2 key that has not signed, and returns the command that pays it with details.
// The key with sorted holders, as earlier releases create it, looks like a single key.
func newThresholdPayeeFixture(t *testing.T, decryptionKey types.PublicKey, combineFlags ...string) (f *reportingFixture, key *types.ThresholdKey, holder *types.PrivateKey, payCommand string) {
	holder = types.NewKeyFromSeed([32]byte{})
	for seed := byte(1); key == nil; seed++ {
		holders := []types.PublicKey{holder.PublicKey(), types.NewKeyFromSeed([32]byte{seed}).PublicKey()}
		if ed25519.HasPrimeOrder(testnet.Must(types.NewThresholdKey(1, holders...)).PublicKey()) {
			key, _ = combineKeys(t, holders, combineFlags...)
		}
	}
	f = newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Currency, genesis.Members[1].OwnerKey = "EUR", key.PublicKey()
		genesis.SetDecryptionKey("member-1", decryptionKey)
	})
	f.network.FinalizeBlockAfter(time.Hour, nil)
	f.network.StartFinalizing()
	payment := testPayment{endToEndID: "rent", trailer: "<RmtInf><Ustrd>Invoice 42</Ustrd></RmtInf>"}
	return f, key, holder, "pay " + f.writeFile(payment.formatPain001()) + f.formatOwnerFlags()
}

func TestDetailsWaitForTheHoldersOfAThresholdKey(t *testing.T) {
	f, key, holder, payCommand := newThresholdPayeeFixture(t, types.PublicKey{})
	f.requireOutput(app.ExitFailure, payCommand, "could never read")
	f.requirePaidAmount(0)
	deadline := f.network.Now().Add(time.Minute)
	first := types.Transaction{
		Member: "member-1", Expiry: deadline, Approvals: &types.Approvals{ThresholdKey: *key, Deadline: deadline},
		Transfers: []types.Transfer{{ID: "first", From: testnet.NewAccount(1, 0), To: testnet.NewAccount(1, 0), Amount: 1}},
	}
	testnet.Must(0, first.Approve(f.network.GenesisHash, holder))
	f.network.FinalizeBlock(f.network.SignTransaction(holder, first))
	f.network.FinalizeBlock()
	f.runCommand(app.ExitSuccess, payCommand)
	f.requireOutput(app.ExitSuccess, camtCommand+"member-1/0 --key "+f.writeKey(holder), "Invoice 42")
}

func TestHoldersOfAnEarlierThresholdKeyWithoutASignatureOrADecryptionKeyReadDetails(t *testing.T) {
	knownissue.ExpectFailure(t, earlierThresholdKeyIssue, "the holder cannot read the details", func(t *testing.T) {
		f, _, holder, payCommand := newThresholdPayeeFixture(t, types.PublicKey{}, "--sorted")
		f.runCommand(app.ExitSuccess, payCommand)
		if !strings.Contains(f.runCommand(app.ExitSuccess, camtCommand+"member-1/0 --key "+f.writeKey(holder)), "Invoice 42") {
			t.Error("the holder cannot read the details")
		}
	})
}
