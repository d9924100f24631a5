package types

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/strictjson"
)

// The genesis format and the signature schemes that this release implements.
const (
	GenesisVersion    = 6
	TransactionScheme = "ed25519-zip215"
	VoteScheme        = "bls12-381-pop"
)

// Genesis is a network's parameters and initial state. Amounts are minor units.
type Genesis struct {
	// Version is that of the file format, and the protocol version of block 0.
	Version uint32 `json:"version"`
	// Time is the end of slot 0, in whole milliseconds.
	Time              time.Time `json:"time"`
	SlotMilliseconds  uint32    `json:"slot_milliseconds"`
	Decimals          uint8     `json:"decimals"`
	TransactionScheme string    `json:"transaction_scheme"`
	VoteScheme        string    `json:"vote_scheme"`
	// Currency is the ISO 4217 code of every amount, or empty. It needs Version 2.
	Currency string `json:"currency,omitempty"`
	// UnbondingBlocks is the evidence deadline of rule 23.
	UnbondingBlocks uint64 `json:"unbonding_blocks"`

	MaxBlockBytes      uint32 `json:"max_block_bytes"`
	MaxBlockSignatures uint32 `json:"max_block_signatures"`
	// MaxBlockTransfers bounds a block's items: transfers and operations.
	MaxBlockTransfers uint32 `json:"max_block_transfers"`
	// MaxOpenedAccounts bounds the accounts that one member gets after genesis.
	MaxOpenedAccounts uint32 `json:"max_opened_accounts"`

	// MinDeposit and MaxDeposit bound one validator's bonded deposit, and
	// MaxMemberDeposit the sum over one member's validators.
	MinDeposit       uint64 `json:"min_deposit_minor_units,string"`
	MaxDeposit       uint64 `json:"max_deposit_minor_units,string"`
	MaxMemberDeposit uint64 `json:"max_member_deposit_minor_units,string"`

	// BlockReward accrues in each block, shared by stake, and is paid at the
	// heights that are multiples of RewardIntervalBlocks.
	BlockReward          uint64 `json:"block_reward_minor_units,string"`
	RewardIntervalBlocks uint64 `json:"reward_interval_blocks"`

	// ProposalBlocks is how long a proposal can be approved, and OwnerKeyDelayBlocks
	// how long an approved replacement of an owner key waits for an objection. They
	// need Version 2. Zero selects DefaultProposalPeriod and DefaultOwnerKeyDelay.
	ProposalBlocks      uint64 `json:"proposal_blocks,omitempty"`
	OwnerKeyDelayBlocks uint64 `json:"owner_key_delay_blocks,omitempty"`
	// MassRestartPercent needs Version 5. Nil selects DefaultMassRestartPercent.
	MassRestartPercent *uint64 `json:"mass_restart_percent,omitzero"`

	// CooperativeKey is the owner key of the member "treasury".
	CooperativeKey  PublicKey       `json:"cooperative_key"`
	TreasuryBalance uint64          `json:"treasury_balance_minor_units,string"`
	Members         []GenesisMember `json:"members"`
	// Validators are active from genesis, with their positions as indexes.
	Validators []GenesisValidator `json:"validators"`
	// ArchiveNodes needs Version 5. If it is empty, the largest validators of DefaultArchiveNodeCount members are used.
	ArchiveNodes []ArchiveNode `json:"archive_nodes,omitempty"`
	// DecryptionKeys, and the OwnerHolders of threshold keys, are by member name. They need Version 5.
	DecryptionKeys map[string]PublicKey   `json:"decryption_keys,omitempty"`
	OwnerHolders   map[string][]PublicKey `json:"owner_holders,omitempty"`
	// Version5Time is when a successor's history left the legacy transaction formats. It is zero
	// if neither this network nor a predecessor had them.
	Version5Time time.Time `json:"version5_time,omitzero"`
	// Predecessor is set for a successor network. It needs Version 2.
	Predecessor *Predecessor `json:"predecessor,omitempty"`
}

// GenesisMember is a founding member with accounts 0 to AccountCount-1.
type GenesisMember struct {
	Name         string      `json:"name"`
	OwnerKey     PublicKey   `json:"owner_key"`
	PaymentKeys  []PublicKey `json:"payment_keys,omitempty"`
	AccountCount uint32      `json:"account_count"`
	// Balance is that of account 0, and OtherBalance that of each other account.
	Balance      uint64 `json:"balance_minor_units,string"`
	OtherBalance uint64 `json:"other_balance_minor_units,string"`
	// Restrictions need Version 2.
	Restrictions
}

// Restrictions are what limits a member's keys, payments and stake.
type Restrictions struct {
	// KeyLimits has at most one element for each payment key.
	KeyLimits []KeyLimit `json:"key_limits,omitempty"`
	// IsSuspended means that the member cannot pay.
	IsSuspended bool `json:"suspended,omitempty"`
	// IsSponsored means that the cooperative's key alone admitted the member, and
	// so may control it.
	IsSponsored bool `json:"sponsored,omitempty"`
}

// Code defines the binary layout.
func (r *Restrictions) Code(c *codec.Coder) {
	codec.Slice(c, &r.KeyLimits, MaxPaymentKeys)
	c.Bool(&r.IsSuspended)
	c.Bool(&r.IsSponsored)
}

// GenesisValidator is a founding validator. Its deposit is part of the supply,
// in addition to its member's balances.
type GenesisValidator struct {
	Member            string        `json:"member"`
	Key               bls.PublicKey `json:"key"`
	ProofOfPossession bls.Signature `json:"proof_of_possession"`
	TransportKey      PublicKey     `json:"transport_key"`
	Addresses         []string      `json:"addresses"`
	Deposit           uint64        `json:"deposit_minor_units,string"`
	// Incarnation needs Version 5, and is for test networks only: a copy of the unused home would count as registered.
	Incarnation IncarnationID `json:"incarnation,omitzero"`
}

const defaultBlockItems = 1_050_000

// NewGenesis returns the default parameters. The caller adds the cooperative's
// key, members and validators.
func NewGenesis(start time.Time) *Genesis {
	return &Genesis{
		Version:              GenesisVersion,
		Time:                 start.UTC().Truncate(time.Millisecond),
		SlotMilliseconds:     2000,
		Decimals:             2,
		TransactionScheme:    TransactionScheme,
		VoteScheme:           VoteScheme,
		UnbondingBlocks:      7200,
		MaxBlockBytes:        200 << 20,
		MaxBlockSignatures:   defaultBlockItems,
		MaxBlockTransfers:    defaultBlockItems,
		MaxOpenedAccounts:    100_000,
		MinDeposit:           100_00,
		MaxDeposit:           100_000_000_00,
		MaxMemberDeposit:     100_000_000_00,
		BlockReward:          10_00,
		RewardIntervalBlocks: 16,
		TreasuryBalance:      1_000_000_000_00,
		Members:              []GenesisMember{},
	}
}

// LimitBlocksByAccounts lowers the limits on a block's items so that the accounts and the IDs of full
// blocks fit 8 GiB together. journal/cores.md has the measurements.
func (g *Genesis) LimitBlocksByAccounts() {
	const freeAccountCount, accountsPerStep, itemsPerStep = 10_000_000, 10_000_000, 30_000
	var accountCount uint64
	for index := range g.Members {
		accountCount += uint64(g.Members[index].AccountCount)
	}
	stepCount := (min(max(accountCount, freeAccountCount), MaxGenesisAccounts) - freeAccountCount) / accountsPerStep
	maxItems := uint32(defaultBlockItems - stepCount*itemsPerStep)
	g.MaxBlockSignatures, g.MaxBlockTransfers = min(g.MaxBlockSignatures, maxItems), min(g.MaxBlockTransfers, maxItems)
}

// ParseGenesis decodes and validates a genesis file. Unknown fields and missing
// parameters are errors.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis := new(Genesis)
	var fields map[string]*jsontext.Value
	if err := cmp.Or(strictjson.Decode(data, genesis), strictjson.Decode(data, &fields)); err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	for field := range reflect.TypeFor[Genesis]().Fields() {
		if name, options, _ := strings.Cut(field.Tag.Get("json"), ","); fields[name] == nil && !strings.Contains(options, "omit") {
			return nil, fmt.Errorf("decode genesis: field %q is missing", name)
		}
	}
	// Go decodes zone offsets that it refuses to encode.
	genesis.Time, genesis.Version5Time = genesis.Time.UTC(), genesis.Version5Time.UTC()
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	return genesis, nil
}

// Hash identifies the network. It encodes the whole genesis on every call, so
// callers keep the result.
func (g *Genesis) Hash() Hash {
	// Growing the buffer would cost several times as much as hashing it.
	const typicalEntryBytes = 192
	prefix := slices.Grow(EncodeInDomain("genesis"), typicalEntryBytes*(len(g.Members)+len(g.Validators)))
	return g.hashReaders(sha256.Sum256(codec.Append(prefix, (*genesisEncoder)(g))))
}

// genesisEncoder is the hashed layout of a genesis. It is never decoded.
type genesisEncoder Genesis

func (g *genesisEncoder) Code(c *codec.Coder) {
	unixMilliseconds := uint64(g.Time.UnixMilli())
	c.Uint32(&g.Version)
	c.Uint64(&unixMilliseconds)
	c.Uint32(&g.SlotMilliseconds)
	c.Uint8(&g.Decimals)
	c.String(&g.TransactionScheme, len(TransactionScheme))
	c.String(&g.VoteScheme, len(VoteScheme))
	c.Uint64(&g.UnbondingBlocks)
	for _, field := range []*uint32{&g.MaxBlockBytes, &g.MaxBlockSignatures, &g.MaxBlockTransfers, &g.MaxOpenedAccounts} {
		c.Uint32(field)
	}
	for _, field := range []*uint64{&g.MinDeposit, &g.MaxDeposit, &g.MaxMemberDeposit, &g.BlockReward, &g.RewardIntervalBlocks} {
		c.Uint64(field)
	}
	c.Fixed(g.CooperativeKey[:])
	c.Uint64(&g.TreasuryBalance)
	codec.SliceFunc(c, &g.Members, MaxMembers, func(member *GenesisMember) {
		c.String(&member.Name, MaxMemberNameBytes)
		CodeMemberKeys(c, &member.OwnerKey, &member.PaymentKeys)
		c.Uint32(&member.AccountCount)
		c.Uint64(&member.Balance)
		c.Uint64(&member.OtherBalance)
		if g.Version != firstGenesisVersion {
			member.Code(c)
		}
	})
	codec.SliceFunc(c, &g.Validators, MaxValidators, func(validator *GenesisValidator) {
		c.String(&validator.Member, MaxMemberNameBytes)
		c.Fixed(validator.Key[:])
		c.Fixed(validator.ProofOfPossession[:])
		c.Fixed(validator.TransportKey[:])
		CodeAddresses(c, &validator.Addresses)
		c.Uint64(&validator.Deposit)
	})
	if g.Version != firstGenesisVersion {
		(*genesisExtension)(g).Code(c)
	}
}

// genesisExtension is the hashed layout of the fields that version 2 adds. In a
// genesis of version 1 they must be zero.
type genesisExtension Genesis

func (g *genesisExtension) Code(c *codec.Coder) {
	c.String(&g.Currency, currencyCodeBytes)
	c.Uint64(&g.ProposalBlocks)
	c.Uint64(&g.OwnerKeyDelayBlocks)
	if ProtocolVersion(g.Version).Rules().HasArchiveNodes {
		codec.Slice(c, &g.ArchiveNodes, MaxArchiveNodes)
	}
	if ProtocolVersion(g.Version).Rules().HasItemKinds {
		CodeOptionalTime(c, &g.Version5Time)
	}
	if ProtocolVersion(g.Version).Rules().HasIncarnations {
		g.codeIncarnations(c)
	}
	// It has no presence flag, so it must remain the last field.
	if g.Predecessor != nil {
		g.Predecessor.Code(c)
	}
}

// ProtocolVersion returns the protocol version of block 0.
func (g *Genesis) ProtocolVersion() ProtocolVersion { return ProtocolVersion(g.Version) }

// SlotDuration returns the length of a slot.
func (g *Genesis) SlotDuration() time.Duration {
	return time.Duration(g.SlotMilliseconds) * time.Millisecond
}

// SlotEnd returns the end of slot, which is the time of a block in that slot.
func (g *Genesis) SlotEnd(slot uint64) time.Time {
	// Saturation keeps an absurd slot from wrapping around into the past.
	slotMilliseconds := max(1, uint64(g.SlotMilliseconds))
	elapsed := min(slot, maxUnixMilliseconds/slotMilliseconds) * slotMilliseconds
	return time.UnixMilli(min(g.Time.UnixMilli()+int64(elapsed), maxUnixMilliseconds)).UTC()
}

// LastEndedSlot returns the highest slot that has ended at now, or 0 before
// genesis.
func (g *Genesis) LastEndedSlot(now time.Time) uint64 {
	return uint64(max(0, now.UnixMilli()-g.Time.UnixMilli())) / uint64(g.SlotMilliseconds)
}

// ValidatorSet builds the set of era 0. It panics if Validate rejects the
// deposits.
func (g *Genesis) ValidatorSet() *ValidatorSet {
	validators := make([]Validator, len(g.Validators))
	for index := range validators {
		validators[index] = Validator{Index: NodeID(index), Key: g.Validators[index].Key, Stake: g.Validators[index].Deposit}
	}
	set, err := NewValidatorSet(0, validators)
	if err != nil {
		panic(fmt.Sprintf("genesis was not validated: %v", err))
	}
	return set
}

// RegisteredKeys returns the BLS keys of the founding validators.
func (g *Genesis) RegisteredKeys() RegisteredKeys {
	keys := make(RegisteredKeys, len(g.Validators))
	for index := range keys {
		keys[index] = g.Validators[index].Key
	}
	return keys
}

// Header returns the header at height 0.
func (g *Genesis) Header() Header {
	header := Header{ParentHash: g.Hash(), NextSetHash: g.ValidatorSet().Hash(), KeysHash: g.RegisteredKeys().Hash()}
	header.SetVersion(g.ProtocolVersion())
	return header
}
