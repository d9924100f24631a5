package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
		if isObsolete := isForkObsolete(fork.Genesis, checkpoint, &types.ForkReport{Height: 1, Offenders: forktest.Offenders}); isObsolete != haveLeft {
			t.Errorf("isForkObsolete is %v, expected %v", isObsolete, haveLeft)
		}
	}
}

func TestForkReportWithoutEvidenceIsNotSubmitted(t *testing.T) {
	report := types.ForkReport{
		DocumentHeader: types.DocumentHeader{Type: types.ForkReportType, Version: types.DocumentVersion},
		LacksEvidence:  true, Offenders: []types.NodeID{1}, Evidence: []types.Evidence{}, Branches: []types.FinalityProof{},
	}
	path := filepath.Join(t.TempDir(), "fork-report.json")
	testnet.Must(0, os.WriteFile(path, testnet.Must(json.Marshal(report)), 0o600))
	if err := new(evidenceFiles).addFile(path); err == nil || !strings.Contains(err.Error(), "without conflicting votes") {
		t.Errorf("error is %v, expected one about a report without conflicting votes", err)
	}
}
