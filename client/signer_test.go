package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var errModuleLocked = errors.New("the module is locked")

// lockedSigner is a hardware module that refuses to sign.
type lockedSigner struct{ crypto.Signer }

func (lockedSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errModuleLocked
}

func startNetworkWithPaymentKey(t *testing.T) (*apitest.Network, *apitest.Node, *types.PrivateKey) {
	t.Parallel()
	paymentKey := types.NewKeyFromSeed([32]byte{1})
	network := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) {
		genesis.Members[0].PaymentKeys = []types.PublicKey{paymentKey.PublicKey()}
	}})
	return network, network.AddNode(apitest.Options{}), paymentKey
}

func TestPendingTransferGetsTheOutcomeThatAnotherKeySigned(t *testing.T) {
	network, node, paymentKey := startNetworkWithPaymentKey(t)
	transfers, outcomes := apitest.NewTransfers("a", 1), make(chan []client.Outcome, 1)
	go func() { outcomes <- testnet.Must(node.Client.Pay(t.Context(), paymentKey, transfers, nil)) }()
	apitest.WaitUntil(t, "the transfer is pending", func() bool { return node.Ingress.CountPending() == 1 })
	network.DropForwarded()
	network.FinalizeBlock(network.SignWithLifetime(time.Minute, transfers...))
	apitest.AssertEqual(t, "key", (<-outcomes)[0].Receipt().Key, network.MemberKeys[0].PublicKey())
}

func TestReceiptsAndEntriesNameTheKeyOfAnyCryptoSigner(t *testing.T) {
	network, node, paymentKey := startNetworkWithPaymentKey(t)
	c, transfers := node.Client, apitest.NewTransfers("a", 1)
	network.StartFinalizing()

	if _, err := c.Pay(t.Context(), lockedSigner{paymentKey}, transfers, nil); !errors.Is(err, errModuleLocked) {
		t.Errorf("error is %v, expected %v", err, errModuleLocked)
	}
	_, err := c.Pay(t.Context(), testnet.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), transfers, nil)
	if err == nil || !strings.Contains(err.Error(), "ecdsa.PublicKey") {
		t.Errorf("error is %v, expected a refusal of the ECDSA key", err)
	}
	// The repeat by the owner key gets the first outcome, which the payment key signed.
	for _, signer := range []crypto.Signer{paymentKey.Standard(), network.MemberKeys[0]} {
		receipt := testnet.Must(c.Pay(t.Context(), signer, transfers, nil))[0].Receipt()
		apitest.AssertEqual(t, "status and key", []any{receipt.Status, receipt.Key}, []any{types.StatusSettled, paymentKey.PublicKey()})
	}
	entries := testnet.Must(c.ListEntries(t.Context(), client.EntryQuery{})).Entries
	apitest.AssertEqual(t, "entry count and key", []any{len(entries), entries[0].Key}, []any{1, paymentKey.PublicKey()})
}
