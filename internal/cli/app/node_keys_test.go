package app

import (
	"crypto/rand"
	"encoding/json"
	"path/filepath"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestNodeKeysNeedTheirOwnProofOfPossession(t *testing.T) {
	key, otherKey := testnet.Must(bls.GenerateKey(rand.Reader)), testnet.Must(bls.GenerateKey(rand.Reader))
	for name, prover := range map[string]*bls.SecretKey{"own": key, "other": otherKey} {
		keys := NodeKeys{
			TransportKey: testnet.Must(types.GenerateKey()).PublicKey(),
			ValidatorKey: key.PublicKey(), ProofOfPossession: prover.ProvePossession(),
		}
		if _, err := parseNodeKeys(testnet.Must(json.Marshal(keys))); (err == nil) != (prover == key) {
			t.Errorf("error with the proof of the %s key is %v", name, err)
		}
	}
}

func TestAgreedGenesisMustHaveTheExpectedHash(t *testing.T) {
	genesis, path := testnet.New(testnet.Config{UseRealBLS: true}).Genesis, filepath.Join(t.TempDir(), "genesis.json")
	testnet.Must(0, WriteGenesis(path, genesis))
	for _, hash := range []types.Hash{genesis.Hash(), {}} {
		if _, err := ReadAgreedGenesis(path, &hash); (err == nil) != (hash == genesis.Hash()) {
			t.Errorf("error with the expected hash %v is %v", hash, err)
		}
	}
}
