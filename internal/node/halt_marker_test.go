package node

import (
	"os"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestRestoredHomeSharesAHaltMarker(t *testing.T) {
	network := testnet.New(testnet.Config{})
	successor := testnet.New(testnet.Config{Edit: func(genesis *types.Genesis) { genesis.UnbondingBlocks++ }})
	voteKeys := []*bls.SecretKey{testnet.Must(bls.ParseSecretKey([32]byte{31: 1})), testnet.Must(bls.ParseSecretKey([32]byte{31: 2}))}
	buildHome := func(genesis *types.Genesis, directory string, transportKeyIndex, voteKeyIndex int) *home.Home {
		return &home.Home{Genesis: genesis, Directory: directory, TransportKey: network.TransportKeys[transportKeyIndex], ValidatorKey: voteKeys[voteKeyIndex]}
	}
	haltedPaths := listHaltMarkerPaths(buildHome(network.Genesis, "/home", 0, 0))
	for name, test := range map[string]struct {
		restored *home.Home
		isHalted bool
	}{
		"same directory":     {buildHome(network.Genesis, "/home", 1, 1), true},
		"same transport key": {buildHome(network.Genesis, "/other", 0, 1), true},
		"same vote key":      {buildHome(network.Genesis, "/other", 1, 0), true},
		"other validator":    {buildHome(network.Genesis, "/other", 1, 1), false},
		"successor network":  {buildHome(successor.Genesis, "/home", 0, 0), false},
	} {
		isHalted := slices.ContainsFunc(listHaltMarkerPaths(test.restored), func(path string) bool { return slices.Contains(haltedPaths, path) })
		if isHalted != test.isHalted {
			t.Errorf("%s: halted is %v, expected %v", name, isHalted, test.isHalted)
		}
	}
}

func TestHaltMarkerIsReadUnlessOthersCanWriteItsDirectory(t *testing.T) {
	directory := t.TempDir()
	prefixes := []string{directory + "/home"}
	for mode, expected := range map[os.FileMode]bool{0o755: true, 0o750: true, 0o775: false, 0o707: false} {
		testnet.Must(0, os.Chmod(directory, mode))
		if isRead := isOwnHaltMarker(prefixes[0]+"-fork.halted", prefixes); isRead != expected {
			t.Errorf("mode %o: isOwnHaltMarker is %t for a marker, expected %t", mode, isRead, expected)
		}
		if isOwnHaltMarker(directory+"/digest", prefixes) {
			t.Errorf("mode %o: isOwnHaltMarker is true for the digest, expected false", mode)
		}
	}
}
