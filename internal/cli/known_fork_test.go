package cli

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

func TestOldForkIsObsoleteOnlyAfterItsOffendersLeft(t *testing.T) {
	for _, haveLeft := range []bool{false, true} {
		config := testnet.Config{Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks = 4 }}
		fork := forktest.New(config, forktest.Scenario{First: []forktest.Step{{EndsEra: true}}})
		side := fork.Sides[0]
		if haveLeft {
			side.WithdrawOffenders()
		}
		side.AppendSteps(make([]forktest.Step, 10)...)
		set := side.Ledger.Registry().Set
		checkpoint := &verify.Checkpoint{GenesisHash: fork.GenesisHash, Era: set.Era(), Header: &side.Tip.Header, Validators: set.Validators()}
		if isObsolete := app.IsForkObsolete(fork.Genesis, checkpoint, &types.ForkReport{Height: 1, Offenders: forktest.Offenders}); isObsolete != haveLeft {
			t.Errorf("isForkObsolete is %v, expected %v", isObsolete, haveLeft)
		}
	}
}

func TestOldForkDisputesReceiptsUnlessANodeRuns(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	t.Setenv(app.NodeVariable, "")
	network := apitest.NewNetwork(t, testnet.Config{
		UseRealBLS: true, Stakes: []uint64{1000_00, 1900_00}, Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks = 32 },
	})
	f := &reportingFixture{t, network, network.AddNode(apitest.Options{})}
	for range 40 {
		network.FinalizeBlock()
	}
	network.FinalizeBlock(network.SignOperation(0, 40, &types.Operation{ID: "part", Kind: types.OperationWithdraw, Amount: 200_00}))
	network.FinalizeBlock()
	f.runCommand(app.ExitSuccess, "block 42")
	report := &types.ForkReport{Height: 1, Offenders: []types.NodeID{0}, Evidence: []types.Evidence{}, Branches: []types.FinalityProof{}}
	apitest.AssertEqual(t, "isForkObsolete", app.IsForkObsolete(network.Genesis, testnet.Must(app.ReadUserCheckpoint(network.Genesis)), report), true)
	online, offline := f.newApp(io.Discard), f.newApp(io.Discard)
	offline.NodeURLs = nil
	offline.RecordForkReport(network.Genesis, report)
	apitest.AssertEqual(t, "disputed height offline", testnet.Must(offline.FindDisputedHeight(t.Context(), network.Genesis, 5)), 1)
	apitest.AssertEqual(t, "disputed height online", testnet.Must(online.FindDisputedHeight(t.Context(), network.Genesis, 5)), 0)
}

func TestForkReportWithoutEvidenceReachesTheNode(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true})
	f := &reportingFixture{t, network, network.AddNode(apitest.Options{})}
	proof := network.FinalizeBlock().Proof
	report := types.ForkReport{
		DocumentHeader: types.DocumentHeader{Type: types.ForkReportType, Version: types.DocumentVersion, GenesisHash: network.GenesisHash},
		LacksEvidence:  true, Offenders: []types.NodeID{1}, Evidence: []types.Evidence{}, Branches: []types.FinalityProof{},
	}
	path := filepath.Join(t.TempDir(), "fork-report.json")
	testnet.Must(0, os.WriteFile(path, testnet.Must(json.Marshal(report)), 0o600))
	f.runCommand(app.ExitFailure, "evidence submit "+path)
	report.Branches = []types.FinalityProof{*proof, *proof}
	testnet.Must(0, os.WriteFile(path, testnet.Must(json.Marshal(report)), 0o600))
	f.runCommand(app.ExitSuccess, "evidence submit "+path)
	apitest.AssertEqual(t, "the node's report", f.node.GetForkReport(), &report)
}
