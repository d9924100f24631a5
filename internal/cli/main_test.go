package cli

import (
	"os"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestMain(m *testing.M) {
	stateDirectory := testnet.Must(os.MkdirTemp("", "marrow-state"))
	defer os.RemoveAll(stateDirectory)
	testnet.Must(0, os.Setenv("XDG_STATE_HOME", stateDirectory))
	m.Run()
}
