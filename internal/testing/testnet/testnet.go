// Package testnet derives a genesis, its keys and signed messages from a seed, for
// tests and the simulator. Its functions panic on invalid arguments.
package testnet

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/bls/blstest"
	"marlowe.example/marrow/types"
)

// DefaultBalance is the initial balance of every account, in minor units.
const DefaultBalance = 1_000_000_00

// Config describes a network. The zero value has four equal validators.
type Config struct {
	Seed uint64
	// Stakes are the validators' deposits in minor units. Member i owns validator i.
	Stakes []uint64
	// MemberCount is raised to the validator count.
	MemberCount int
	// AccountsPerMember defaults to 4, and Balance to DefaultBalance.
	AccountsPerMember uint32
	Balance           uint64
	// Start defaults to 2026-01-01 00:00 UTC, and Slot to the default of genesis.
	Start time.Time
	Slot  time.Duration
	// UseRealBLS selects BLS12-381 instead of the fast fake in package blstest.
	UseRealBLS bool
	// Edit, if set, changes the genesis before it is validated and hashed.
	Edit func(*types.Genesis)
}

// Network is a genesis with all its private keys. It is safe for concurrent use,
// except for NewRegistration.
type Network struct {
	Genesis        *types.Genesis
	GenesisHash    types.Hash
	DrawSeed       types.Hash
	Scheme         bls.Scheme
	CooperativeKey *types.PrivateKey
	// MemberKeys are the owner keys, in the order of Genesis.Members.
	MemberKeys []*types.PrivateKey
	// Signers and TransportKeys are indexed by validator index.
	Signers       []bls.Signer
	TransportKeys []*types.PrivateKey

	config Config
	// formatVersion is that of SetFormatVersion, or 0. It is accessed atomically, and a Network can be copied.
	formatVersion uint32
}

// New returns the network that config determines.
func New(config Config) *Network {
	if len(config.Stakes) == 0 {
		config.Stakes = []uint64{1000_00, 1000_00, 1000_00, 1000_00}
	}
	genesis := types.NewGenesis(cmp.Or(config.Start, time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)))
	// Every protocol version allows these limits. They are part of the genesis hash, from which leaders are drawn.
	genesis.MaxBlockBytes, genesis.MaxBlockSignatures, genesis.MaxBlockTransfers = 96<<20, 600_000, 600_000
	n := &Network{Genesis: genesis, Scheme: blstest.NewScheme(), config: config}
	if config.UseRealBLS {
		n.Scheme = bls.NewScheme()
	}
	n.CooperativeKey = n.DeriveKey("cooperative", 0)
	genesis.CooperativeKey, genesis.MinDeposit = n.CooperativeKey.PublicKey(), 1
	genesis.SlotMilliseconds = cmp.Or(uint32(config.Slot.Milliseconds()), genesis.SlotMilliseconds)
	for index := range max(config.MemberCount, len(config.Stakes)) {
		key, balance := n.DeriveKey("member", index), cmp.Or(config.Balance, DefaultBalance)
		n.MemberKeys = append(n.MemberKeys, key)
		genesis.Members = append(genesis.Members, types.GenesisMember{
			Name: FormatMemberName(index), OwnerKey: key.PublicKey(), AccountCount: cmp.Or(config.AccountsPerMember, 4), Balance: balance, OtherBalance: balance,
		})
	}
	for index, stake := range config.Stakes {
		keys := n.NewRegistration("", stake)
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{
			Member: FormatMemberName(index), Key: keys.ValidatorKey, ProofOfPossession: keys.ProofOfPossession,
			TransportKey: keys.TransportKey, Addresses: keys.Addresses, Deposit: stake,
		})
		genesis.MaxDeposit = max(genesis.MaxDeposit, stake)
	}
	genesis.MaxMemberDeposit = genesis.MaxDeposit
	if config.Edit != nil {
		config.Edit(genesis)
	}
	n.GenesisHash, n.DrawSeed = Must(genesis.Hash(), genesis.Validate()), genesis.ComputeDrawSeed()
	return n
}

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("testnet: %v", err))
	}
	return value
}

// FormatMemberName returns the name of the member at index.
func FormatMemberName(index int) string { return fmt.Sprintf("member-%d", index) }

// NewAccount returns an account of the member at memberIndex.
func NewAccount(memberIndex int, number uint32) types.Account {
	return types.Account{Member: FormatMemberName(memberIndex), Number: number}
}

func (n *Network) deriveSeed(purpose string, index int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "testnet/%d/%s/%d", n.config.Seed, purpose, index))
}

// DeriveKey returns the Ed25519 key that the seed, purpose and index determine.
func (n *Network) DeriveKey(purpose string, index int) *types.PrivateKey {
	return types.NewKeyFromSeed(n.deriveSeed(purpose, index))
}

func (n *Network) deriveSigner(index int) bls.Signer {
	seed := n.deriveSeed("validator", index)
	if n.config.UseRealBLS {
		return Must(bls.GenerateKey(rand.NewChaCha8(seed)))
	}
	return blstest.NewSigner(binary.BigEndian.Uint64(seed[:]))
}

// NewRegistration appends the next validator's keys to Signers and TransportKeys,
// and returns the operation that registers it.
func (n *Network) NewRegistration(id string, deposit uint64) *types.Operation {
	const firstPort = 20000
	index := len(n.Signers)
	signer, transportKey := n.deriveSigner(index), n.DeriveKey("transport", index)
	n.Signers, n.TransportKeys = append(n.Signers, signer), append(n.TransportKeys, transportKey)
	return &types.Operation{
		ID: id, Kind: types.OperationRegisterValidator, ValidatorKey: signer.PublicKey(), ProofOfPossession: signer.ProvePossession(),
		TransportKey: transportKey.PublicKey(), Addresses: []string{fmt.Sprintf("127.0.0.1:%d", firstPort+index)}, Amount: deposit,
	}
}
