package cli

import (
	"io"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/paycmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestReturnSkipsOnlyAnInheritedAttemptThatNoBranchHasSettled(t *testing.T) {
	f := newForkFixture(t)
	rejected, conflicting := types.NewReturn(newPayment("invoice", 2, 4, 500), 1), types.NewReturn(newPayment("fee", 2, 4, 3), 1)
	appendBlock(f.Sides[0], f.signRejected(rejected), f.signPayment(f.MemberKeys[4], conflicting))
	appendBlock(f.Sides[1], f.signRejected(rejected), f.signRejected(conflicting))
	writeBranchHomes(t, f.Fork)
	genesis, a := exportFromBothHomes(t, ""), &app.App{GenesisPath: "successor/genesis.json"}
	for id, expected := range map[string]bool{rejected.ID: false, conflicting.ID: true, "unused": true} {
		_, err := paycmd.FindInheritedRejection(a, genesis, rejected.From.Member, id, io.EOF)
		apitest.AssertEqual(t, "refusal of "+id, err != nil, expected)
		lookup := testnet.Must(paycmd.NewOfflineOutcomeSource(a, genesis, nil)(t.Context(), client.LookupRequest{Member: rejected.From.Member, IDs: []string{id}}))[0]
		apitest.AssertEqual(t, "offline rejection of "+id, lookup.Status == types.StatusRejected, !expected)
	}
}
