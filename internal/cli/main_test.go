package cli

import (
	"os"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/internal/testing/softhsm"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestMain(m *testing.M) {
	stateDirectory := testnet.Must(os.MkdirTemp("", "marrow-state"))
	defer os.RemoveAll(stateDirectory)
	testnet.Must(0, os.Setenv("XDG_STATE_HOME", stateDirectory))
	defer softhsm.RemoveFiles()
	m.Run()
}

var networkCount atomic.Uint64

// makeGenesisUnique keeps parallel tests from sharing files in the state directory, which are named by the genesis hash.
func makeGenesisUnique(genesis *types.Genesis) {
	genesis.TreasuryBalance += networkCount.Add(1)
}
