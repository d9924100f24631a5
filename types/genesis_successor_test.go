package types_test

import (
	"os"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func readSuccessorGenesis(name string) *types.Genesis {
	return testnet.Must(types.ParseGenesis(testnet.Must(os.ReadFile("testdata/" + name))))
}

// The commits 469af79 and 3c61a0d wrote the files, and printed the hashes.
func TestReleasedSuccessorGenesisKeepsItsHash(t *testing.T) {
	for name, expected := range map[string]string{
		"successor-version2.json": "6eaefec483f6c9801810ab3b4ab03d67afbc05cb14cf7fdac2c22f266eec2712",
		"successor-version3.json": "306a43e07b433ee2c4dcb53dbaecbe88288833d8ef4efa6ce2cb1b0d9f36815f",
	} {
		if hash := readSuccessorGenesis(name).Hash(); hash.String() != expected {
			t.Errorf("%s has the hash %v, expected %s", name, hash, expected)
		}
	}
}

func TestGenesisHashAndValidationCoverRetiredVoteKeys(t *testing.T) {
	genesis := readSuccessorGenesis("successor-version3.json")
	genesis.Predecessor.RetiredVoteKeys = []bls.PublicKey{genesis.Validators[0].Key}
	for version, expected := range map[uint32]string{3: "retired_vote_keys needs 4", 4: "is in retired_vote_keys"} {
		genesis.Version = version
		if err := genesis.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for version %d is %v, expected %q", version, err, expected)
		}
	}
	// The JavaScript example expects the same hash.
	const expectedHash = "c3ceff16999427fa859dc5839b390c050df6e5bf67582d63cbafebac65bd7dcc"
	if genesis.Version = 4; genesis.Hash().String() != expectedHash {
		t.Errorf("hash is %v, expected %s", genesis.Hash(), expectedHash)
	}
}
