package ceremony

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func deriveKey(first, second byte) *types.PrivateKey {
	return types.NewKeyFromSeed([32]byte{first, second})
}

func buildEntry(name string) *Entry {
	key := requireValue(bls.ParseSecretKey([32]byte{15: name[0]}))
	validator := &Validator{Key: key.PublicKey(), ProofOfPossession: key.ProvePossession(), TransportKey: deriveKey(name[0], 1).PublicKey(), Deposit: "500.5"}
	return requireValue(SignEntry(Firm{Name: name, AccountCount: 2, Balance: "10", Validator: validator}, deriveKey(name[0], 2)))
}

func buildTestGenesis(entries ...*Entry) (*types.Genesis, error) {
	parameters := types.NewGenesis(time.Unix(0, 0))
	parameters.CooperativeKey = deriveKey(0, 0).PublicKey()
	return BuildGenesis(*parameters, entries)
}

func TestFirmDetectsEveryChangeToItsEntry(t *testing.T) {
	acme, birch, otherKey := buildEntry("acme"), buildEntry("birch"), deriveKey(9, 9).PublicKey()
	expectedHash := requireValue(buildTestGenesis(acme, birch)).Hash()
	for name, change := range map[string]func(*types.Genesis){
		"owner key":        func(g *types.Genesis) { g.Members[0].OwnerKey = otherKey },
		"payment key":      func(g *types.Genesis) { g.Members[0].PaymentKeys = []types.PublicKey{otherKey} },
		"balance":          func(g *types.Genesis) { g.Members[0].Balance-- },
		"decimals":         func(g *types.Genesis) { g.Decimals++ },
		"deposit":          func(g *types.Genesis) { g.Validators[0].Deposit-- },
		"transport key":    func(g *types.Genesis) { g.Validators[0].TransportKey = otherKey },
		"second validator": func(g *types.Genesis) { g.Validators[1].Member = "acme" },
		"omission":         func(g *types.Genesis) { g.Members, g.Validators = g.Members[1:], g.Validators[1:] },
	} {
		genesis := requireValue(buildTestGenesis(birch, acme))
		if err := CheckEntry(genesis, acme); err != nil || genesis.Hash() != expectedHash {
			t.Fatalf("the unchanged genesis has hash %v and error %v, expected hash %v", genesis.Hash(), err, expectedHash)
		}
		if change(genesis); CheckEntry(genesis, acme) == nil {
			t.Errorf("CheckEntry missed the change: %s", name)
		}
	}
}

func TestBuildGenesisRefusesInvalidEntries(t *testing.T) {
	acme, rogue, small := buildEntry("acme"), buildEntry("rogue"), buildEntry("small")
	rogue.Validator.ProofOfPossession, small.Validator.Deposit = acme.Validator.ProofOfPossession, "1"
	for expected, entry := range map[string]*Entry{"used twice": acme, "proof of possession": rogue, "entry of small: deposit 1 is outside": small} {
		if _, err := buildTestGenesis(acme, entry); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func FuzzOnlySignedEntryParses(f *testing.F) {
	signed := requireValue(json.Marshal(buildEntry("acme")))
	f.Add(signed)
	f.Add(bytes.Replace(signed, []byte(`"500.5"`), []byte(`"900.5"`), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := ParseEntry(data)
		if (err != nil && bytes.Equal(data, signed)) || (err == nil && !bytes.Equal(requireValue(json.Marshal(entry)), signed)) {
			t.Fatalf("ParseEntry(%s) returned error %v", data, err)
		}
	})
}
