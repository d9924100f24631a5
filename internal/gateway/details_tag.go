package gateway

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"sync"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const (
	detailsTagBytes = 4
	// detailsTagLength is that of # and the hexadecimal digits.
	detailsTagLength = 1 + 2*detailsTagBytes
)

// detailsTagger computes the tag with which the memo of a JSON payment commits to its details. The ledger compares no
// details, so without it a reused ID with the same amount would confirm another customer's payment.
//
// The tag is keyed, because every member could otherwise test guesses of a name. The key is a signature that is
// never published. Ed25519 is deterministic, so all gateways with one signing key agree.
type detailsTagger struct {
	mutex sync.Mutex
	key   []byte
}

func (t *detailsTagger) computeTag(signer types.Signer, id string, plaintext []byte) (string, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.key == nil {
		signature, err := types.SignMessage(signer, types.EncodeInDomain("gateway-details-tag"))
		if err != nil {
			return "", err
		}
		t.key = signature[:]
	}
	mac := hmac.New(sha256.New, t.key)
	mac.Write(append([]byte(id+"\x00"), plaintext...))
	return fmt.Sprintf("#%x", mac.Sum(nil)[:detailsTagBytes]), nil
}

// recheckTagConflict returns the first outcome if only the tag of transfer differs, as under another signing key,
// and the payment's decrypted details are expected. Otherwise it returns conflict.
func (g *Gateway) recheckTagConflict(ctx context.Context, transfer types.Transfer, expected iso20022.Details, conflict run.Result) (run.Result, error) {
	first, err := g.lookUpPayment(ctx, paymentName{g.member, transfer.ID})
	receipt, untaggedLength := first.Receipt, len(transfer.Memo)-detailsTagLength
	if err != nil || receipt == nil || receipt.ID != transfer.ID || receipt.From != transfer.From || receipt.To != transfer.To ||
		receipt.Amount != types.FormatAmount(transfer.Amount, g.config.Genesis.Decimals) ||
		len(receipt.Memo) != len(transfer.Memo) || receipt.Memo[:untaggedLength] != transfer.Memo[:untaggedLength] {
		return conflict, err
	}
	event, err := g.readPaymentEvent(ctx, receipt)
	if client.GetCode(err) == client.CodeNotFound {
		return conflict, nil // A node of protocol version 4 has no events.
	} else if event == nil {
		return conflict, err
	}
	decrypted, err := g.newDetailsReader().ReadDetails(event)
	if err != nil || !maps.Equal(decrypted, expected) {
		return conflict, err
	}
	return first, nil
}

// hasEvent is false for a payment that has ended in its first block without moving money.
func hasEvent(receipt *types.Receipt) bool {
	return receipt.Status == types.StatusSettled || receipt.Status.IsOpen() || receipt.FirstHeight != 0
}

// readPaymentEvent returns the event with which the member learns of the payment of receipt. It is nil for a payment
// that the ledger has rejected at once, or whose block is pruned.
func (g *Gateway) readPaymentEvent(ctx context.Context, receipt *types.Receipt) (*client.Event, error) {
	if !hasEvent(receipt) {
		return nil, nil
	}
	height, index := receipt.Height, receipt.Index
	if receipt.Kind == types.ItemHold && receipt.FirstHeight != 0 {
		height, index = receipt.FirstHeight, receipt.FirstIndex
	}
	event, err := g.readItemEvent(ctx, paymentName{receipt.From.Member, receipt.ID}, height, index)
	if client.GetCode(err) == client.CodePruned {
		return nil, nil
	}
	return event, err
}
