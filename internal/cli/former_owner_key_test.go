package cli

import (
	"encoding/json"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestRecoverableOwnerKeyCannotReturn(t *testing.T) {
	f, _ := newPayingFixture(t)
	first, second := f.network.MemberKeys[1], f.network.DeriveKey("second", 0)
	firstPath, secondPath := f.writeKey(first), f.writeKey(second)
	f.runCommand(app.ExitSuccess, "member keys --key "+firstPath+" --new-owner-key "+secondPath)
	f.requireOutput(app.ExitFailure, "member keys --key "+secondPath+" --new-owner-key "+firstPath, "former owner key")
	for signer, operation := range map[*types.PrivateKey]*types.Operation{
		second: {ID: "restore", Kind: types.OperationChangeKeys, OwnerKey: first.PublicKey()},
		f.network.MemberKeys[0]: {ID: "restore", Kind: types.OperationCreateProposal, Proposal: types.Proposal{
			Kind: types.ProposalReplaceOwnerKey, Member: "member-1", OwnerKey: first.PublicKey(),
		}},
	} {
		transaction := types.Transaction{Member: "member-0", Expiry: f.network.Now().Add(time.Minute), Operation: operation}
		if signer == second {
			transaction.Member = "member-1"
		}
		document := testnet.Must(submit.NewTransactionDocument(f.network.Genesis, f.network.SignTransaction(signer, transaction)))
		f.requireOutput(app.ExitFailure, "submit "+f.writeFile(testnet.Must(json.Marshal(document))), "former owner key")
	}
	f.runCommand(app.ExitSuccess, "member keys --key "+secondPath+" --new-owner-key "+f.writeKey(f.network.DeriveKey("third", 0)))
}
