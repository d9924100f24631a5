package types

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
)

// The files that a node of a successor network needs beside its genesis file.
const (
	GenesisBalancesFile = "genesis-balances.bin"
	GenesisIDsFile      = "genesis-ids.bin"
)

// maxGenesisObservers exceeds the observers of MaxMembers members.
const maxGenesisObservers = 1 << 16

const (
	// maxRetiredVoteKeys allows for several predecessors with MaxValidators keys each.
	maxRetiredVoteKeys = 16 * MaxValidators
	// firstRetiredKeysVersion is the first genesis version that may have RetiredVoteKeys.
	firstRetiredKeysVersion = 4
)

// Predecessor names the block from which a successor network continues, and holds
// what a founding genesis cannot express. With it, the treasury's and each member's
// balance in the genesis is the total of its accounts.
type Predecessor struct {
	GenesisHash Hash   `json:"genesis_hash"`
	Height      uint64 `json:"height"`
	BlockHash   Hash   `json:"block_hash"`
	// BalancesHash and IDsHash are the SHA-256 of GenesisBalancesFile and GenesisIDsFile.
	BalancesHash Hash `json:"balances_hash"`
	IDsHash      Hash `json:"ids_hash"`

	TreasuryAccountCount uint32            `json:"treasury_account_count"`
	TreasuryPaymentKeys  []PublicKey       `json:"treasury_payment_keys,omitempty"`
	TreasuryRestrictions Restrictions      `json:"treasury_restrictions"`
	Observers            []GenesisObserver `json:"observers,omitempty"`
	// RetiredVoteKeys were slashed, replaced or withdrawn on a predecessor, and cannot be registered again.
	RetiredVoteKeys []bls.PublicKey `json:"retired_vote_keys,omitempty"`
}

// GenesisObserver is an observer that was registered on the predecessor.
type GenesisObserver struct {
	Member       string    `json:"member"`
	TransportKey PublicKey `json:"transport_key"`
	Addresses    []string  `json:"addresses,omitempty"`
}

// Code defines the hashed layout.
func (p *Predecessor) Code(c *codec.Coder) {
	p.GenesisHash.Code(c)
	c.Uint64(&p.Height)
	p.BlockHash.Code(c)
	p.BalancesHash.Code(c)
	p.IDsHash.Code(c)
	c.Uint32(&p.TreasuryAccountCount)
	codec.SliceFunc(c, &p.TreasuryPaymentKeys, MaxPaymentKeys, func(key *PublicKey) { c.Fixed(key[:]) })
	p.TreasuryRestrictions.Code(c)
	codec.SliceFunc(c, &p.Observers, maxGenesisObservers, func(observer *GenesisObserver) {
		c.String(&observer.Member, MaxMemberNameBytes)
		c.Fixed(observer.TransportKey[:])
		CodeAddresses(c, &observer.Addresses)
	})
	// An empty list has no count, so that a genesis without the field keeps its hash. It must remain the last field.
	if len(p.RetiredVoteKeys) > 0 {
		codec.SliceFunc(c, &p.RetiredVoteKeys, maxRetiredVoteKeys, func(key *bls.PublicKey) { c.Fixed(key[:]) })
	}
}

// ListRetiredVoteKeys returns the vote keys of predecessors that this network refuses.
func (g *Genesis) ListRetiredVoteKeys() []bls.PublicKey {
	if g.Predecessor == nil {
		return nil
	}
	return g.Predecessor.RetiredVoteKeys
}

func (g *Genesis) validateRetiredVoteKeys() error {
	keys := g.ListRetiredVoteKeys()
	if len(keys) > 0 && g.Version < firstRetiredKeysVersion {
		return fmt.Errorf("version is %d, but retired_vote_keys needs %d", g.Version, firstRetiredKeysVersion)
	}
	for index := range g.Validators {
		if slices.Contains(keys, g.Validators[index].Key) {
			return fmt.Errorf("validator %d: key %v is in retired_vote_keys", index, g.Validators[index].Key)
		}
	}
	return checkRange("retired vote key count", len(keys), 0, maxRetiredVoteKeys)
}

// ListMembers returns the treasury, followed by Members.
func (g *Genesis) ListMembers() []GenesisMember {
	treasury := GenesisMember{Name: TreasuryMember, OwnerKey: g.CooperativeKey, AccountCount: 1, Balance: g.TreasuryBalance}
	treasury.IsSponsored = true
	if p := g.Predecessor; p != nil {
		treasury.AccountCount, treasury.PaymentKeys, treasury.Restrictions = p.TreasuryAccountCount, p.TreasuryPaymentKeys, p.TreasuryRestrictions
	}
	return append([]GenesisMember{treasury}, g.Members...)
}

// ListObservers returns the observers at height 0.
func (g *Genesis) ListObservers() []GenesisObserver {
	if g.Predecessor == nil {
		return nil
	}
	return g.Predecessor.Observers
}

// validatePredecessor takes the result of validateMembers.
func (g *Genesis) validatePredecessor(owners keyOwners, members map[string]uint64) error {
	if g.Predecessor != nil && !g.Predecessor.TreasuryRestrictions.IsSponsored {
		return errors.New("treasury_restrictions.sponsored is false, expected true")
	}
	for index, observer := range g.ListObservers() {
		if _, isMember := members[observer.Member]; !isMember {
			return fmt.Errorf("observer %d: member %.64q does not exist", index, observer.Member)
		}
		if err := errors.Join(ValidateAddresses(observer.Addresses), owners.addKeys(fmt.Sprint("observer ", index), observer.TransportKey)); err != nil {
			return fmt.Errorf("observer %d: %w", index, err)
		}
	}
	return errors.Join(checkRange("observer count", len(g.ListObservers()), 0, maxGenesisObservers),
		g.validateRetiredVoteKeys(), g.validateVersion5Time())
}
