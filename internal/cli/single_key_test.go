package cli

import (
	"testing"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const earlierThresholdKeyIssue = "One in eight threshold keys of earlier releases looks like a single key."

// listThresholdKeys returns the public keys of threshold keys, by whether they are in the prime-order subgroup.
func listThresholdKeys(t *testing.T) map[bool][]types.PublicKey {
	network, keys := testnet.New(testnet.Config{}), map[bool][]types.PublicKey{}
	for index := range 64 {
		holder := network.DeriveKey("holder", index).PublicKey()
		if _, err := keycmd.ParseSingleKey(holder.String()); err != nil {
			t.Fatalf("the single key %v is refused: %v", holder, err)
		}
		key := testnet.Must(types.NewThresholdKey(1, holder)).PublicKey()
		keys[ed25519.HasPrimeOrder(key)] = append(keys[ed25519.HasPrimeOrder(key)], key)
	}
	return keys
}

func TestThresholdKeyOutsideThePrimeOrderSubgroupIsNoPaymentKey(t *testing.T) {
	keys := listThresholdKeys(t)[false]
	if len(keys) < 48 {
		t.Errorf("%d of 64 threshold keys are outside the subgroup, expected about 56", len(keys))
	}
	for _, key := range keys {
		if _, err := keycmd.ParseSingleKey(key.String()); err == nil {
			t.Fatalf("the threshold key %v is accepted", key)
		}
	}
}

func TestBarePublicKeyOfAThresholdKeyIsNoPaymentKey(t *testing.T) {
	knownissue.ExpectFailure(t, earlierThresholdKeyIssue, "is accepted", func(t *testing.T) {
		key := listThresholdKeys(t)[true][0]
		if _, err := keycmd.ParseSingleKey(key.String()); err == nil {
			t.Errorf("the threshold key %v is accepted", key)
		}
	})
}
