package cli

import (
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// newReleasedFixture settles operations of member 1 under version, and then continues with this release.
func newReleasedFixture(t *testing.T, version types.ProtocolVersion, operations ...types.Operation) (f *reportingFixture, keyFlag string) {
	f = newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Version = uint32(version)
	})
	f.network.SetBlockVersion(version)
	for _, operation := range operations {
		transaction := types.Transaction{Member: "member-1", Expiry: f.network.Now().Add(time.Minute), Operation: &operation}
		f.network.FinalizeBlock(f.network.SignTransaction(f.network.MemberKeys[1], transaction))
	}
	f.network.SetBlockVersion(0)
	f.network.FinalizeBlockAfter(time.Hour, nil)
	f.network.FinalizeBlock()
	f.network.StartFinalizing()
	return f, " --key " + f.writeKey(f.network.MemberKeys[1])
}

const repeatedOutput = "The ID already has an outcome"

func TestKeyChangeOfVersion1IsRepeated(t *testing.T) {
	first, second := types.NewKeyFromSeed([32]byte{1}), types.NewKeyFromSeed([32]byte{2})
	ownerKey := testnet.New(testnet.Config{}).MemberKeys[1].PublicKey()
	f, keyFlag := newReleasedFixture(t, 1,
		types.Operation{ID: "first", Kind: types.OperationSetKeys, OwnerKey: ownerKey, PaymentKeys: []types.PublicKey{first.PublicKey()}},
		types.Operation{ID: "second", Kind: types.OperationSetKeys, OwnerKey: ownerKey, PaymentKeys: []types.PublicKey{first.PublicKey(), second.PublicKey()}})
	command, firstPath, secondPath := "member keys --id first"+keyFlag, f.writeKey(first), f.writeKey(second)
	f.requireOutput(app.ExitSuccess, command+" --add-payment-key "+firstPath, repeatedOutput)
	for _, flags := range []string{
		" --add-payment-key " + secondPath, " --remove-payment-key " + firstPath, " --remove-payment-key " + secondPath,
		" --max-per-day 1 --add-payment-key " + firstPath, " --new-owner-key " + secondPath,
	} {
		f.requireOutput(app.ExitFailure, command+flags, "for other content")
	}
}

func TestOwnerKeyChangeOfVersion1IsRepeatedWithTheReplacedKey(t *testing.T) {
	next, other := types.NewKeyFromSeed([32]byte{1}), types.NewKeyFromSeed([32]byte{2})
	f, keyFlag := newReleasedFixture(t, 1, types.Operation{ID: "rotation", Kind: types.OperationSetKeys, OwnerKey: next.PublicKey()})
	command := "member keys --id rotation --new-owner-key "
	f.requireOutput(app.ExitSuccess, command+f.writeKey(next)+keyFlag, repeatedOutput)
	f.requireOutput(app.ExitFailure, command+f.writeKey(other)+keyFlag, "for other content")
	f.requireOutput(app.ExitUnknownOutcome, command+f.writeKey(next)+" --key "+f.writeKey(other), "pass a current key")
}

func TestOwnerKeyChangeOfVersion2IsRepeated(t *testing.T) {
	next := types.NewKeyFromSeed([32]byte{1})
	f, keyFlag := newReleasedFixture(t, 2, types.Operation{ID: "rotation", Kind: types.OperationChangeKeys, OwnerKey: next.PublicKey()})
	command := "member keys --id rotation" + keyFlag + " --new-owner-key "
	f.requireOutput(app.ExitSuccess, command+f.writeKey(next), repeatedOutput)
	f.requireOutput(app.ExitFailure, command+f.writeKey(types.NewKeyFromSeed([32]byte{2})), "for other content")
}

func TestApprovalOfVersion2IsRepeated(t *testing.T) {
	proposal := types.Proposal{Kind: types.ProposalSuspend, Member: "member-0"}
	f, keyFlag := newReleasedFixture(t, 2,
		types.Operation{ID: "first", Kind: types.OperationCreateProposal, Proposal: proposal},
		types.Operation{ID: "second", Kind: types.OperationCreateProposal, Proposal: proposal},
		types.Operation{ID: "approval", Kind: types.OperationApproveProposal, ProposalNumber: 1})
	flags := " --id approval" + keyFlag
	f.requireOutput(app.ExitSuccess, "proposal approve 1"+flags, repeatedOutput)
	otherContent := strings.Replace(f.runCommand(app.ExitSuccess, "proposal show 1 --json"), `"suspend"`, `"resume"`, 1)
	for _, arguments := range []string{"approve 2", "object 1", "approve 1 --content " + f.writeFile([]byte(otherContent))} {
		f.requireOutput(app.ExitFailure, "proposal "+arguments+flags, "for other content")
	}
}
