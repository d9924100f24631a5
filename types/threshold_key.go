package types

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

// MaxKeyHolders bounds ThresholdKey.Holders.
const MaxKeyHolders = 16

// ThresholdKey is an m-of-n key: Threshold of the Holders sign for it together. Its
// PublicKey is registered like any other member key.
type ThresholdKey struct {
	Threshold uint8 `json:"threshold"`
	// Each order of Holders gives another PublicKey.
	Holders []PublicKey `json:"holders"`
}

// NewThresholdKey returns the key for which threshold of holders, in any order, sign.
// Its Holders ascend. Call MakeRecognizable before the key's first use.
func NewThresholdKey(threshold int, holders ...PublicKey) (*ThresholdKey, error) {
	if err := cmp.Or(checkRange("holder count", len(holders), 1, MaxKeyHolders), checkRange("threshold", threshold, 1, len(holders))); err != nil {
		return nil, err
	}
	for index, holder := range holders {
		if slices.Contains(holders[:index], holder) {
			return nil, fmt.Errorf("holder %v is repeated", holder)
		}
		if err := ed25519.ValidateKey(holder); err != nil {
			return nil, fmt.Errorf("holder %v: %w", holder, err)
		}
	}
	return &ThresholdKey{Threshold: uint8(threshold), Holders: slices.SortedFunc(slices.Values(holders), compareKeys)}, nil
}

// MakeRecognizable reorders Holders until PublicKey is outside the prime-order subgroup, and so differs visibly from a single
// key. It returns false, and changes nothing, if no order has that effect. Each one has it with the probability 7/8.
func (k *ThresholdKey) MakeRecognizable() bool { return k.permuteUntilRecognizable(0) }

// permuteUntilRecognizable tries each order of the holders from firstIndex on, starting with the present one.
func (k *ThresholdKey) permuteUntilRecognizable(firstIndex int) bool {
	holders := k.Holders[firstIndex:]
	if len(holders) == 0 {
		return !ed25519.HasPrimeOrder(k.PublicKey())
	}
	for index := range holders {
		holders[0], holders[index] = holders[index], holders[0]
		if k.permuteUntilRecognizable(firstIndex + 1) {
			return true
		}
		holders[0], holders[index] = holders[index], holders[0]
	}
	return false
}

func compareKeys(left, right PublicKey) int { return bytes.Compare(left[:], right[:]) }

// PublicKey hashes k to a curve point, whose private key nobody knows.
func (k *ThresholdKey) PublicKey() PublicKey {
	const domain = "threshold-key"
	hash := HashInDomain(domain, k)
	for ed25519.ValidateKey(PublicKey(hash)) != nil {
		hash = HashInDomain(domain, &hash)
	}
	return PublicKey(hash)
}

// Code defines the binary layout.
func (k *ThresholdKey) Code(c *codec.Coder) {
	c.Uint8(&k.Threshold)
	codeKeys(c, &k.Holders, MaxKeyHolders)
}

func codeKeys(c *codec.Coder, keys *[]PublicKey, maxCount int) {
	codec.SliceFunc(c, keys, maxCount, func(key *PublicKey) { c.Fixed(key[:]) })
}
