package cli

import (
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// A threshold key's public key is a point of the curve like any other.
func TestBarePublicKeyOfAThresholdKeyIsNoPaymentKey(t *testing.T) {
	knownissue.ExpectFailure(t, "A threshold key's bare public key passes as a payment key.", "is accepted", func(t *testing.T) {
		key := testnet.Must(types.NewThresholdKey(1, testnet.New(testnet.Config{}).MemberKeys[0].PublicKey())).PublicKey()
		if _, err := parseSingleKey(key.String()); err == nil {
			t.Errorf("the threshold key %v is accepted", key)
		}
	})
}
