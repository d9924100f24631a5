package cli

import (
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
