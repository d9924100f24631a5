package types

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/base/parallel"
)

const (
	// MaxMembers bounds a network's members, the cooperative included.
	MaxMembers = 4096
	// MaxBlockBytesLimit is the highest Rules.MaxBlockBytes.
	MaxBlockBytesLimit = 240 << 20
	// MaxItemsPerBlock bounds Genesis.MaxBlockTransfers.
	MaxItemsPerBlock = 1 << 21
	// MaxGenesisAccounts bounds the accounts of all founding members together.
	MaxGenesisAccounts = 1 << 28

	firstGenesisVersion = 1
	currencyCodeBytes   = 3
	// maxOpenedAccountsLimit keeps the accounts of MaxMembers members below 2^32.
	maxOpenedAccountsLimit = 1 << 19
	// maxUnixMilliseconds is the end of year 9999, the last time that RFC 3339 can express.
	maxUnixMilliseconds = 253_402_300_799_999
)

func checkRange[T uint8 | uint32 | uint64 | int | int64](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, minimum, maximum)
	}
	return nil
}

// Validate makes every check except VerifyPossession.
func (g *Genesis) Validate() error {
	if err := g.validateParameters(); err != nil {
		return err
	}
	owners := keyOwners{}
	memberDeposits, err := g.validateMembers(owners)
	if err != nil {
		return err
	}
	minDeposit, maxDeposit, maxMemberDeposit := g.MinDeposit, g.MaxDeposit, g.MaxMemberDeposit
	if g.Predecessor != nil {
		// A deposit can be older than the present bounds.
		minDeposit, maxDeposit, maxMemberDeposit = 1, math.MaxUint64, math.MaxUint64
	}
	validatorKeys := map[bls.PublicKey]bool{}
	for index := range g.Validators {
		validator := &g.Validators[index]
		deposited, isMember := memberDeposits[validator.Member]
		switch {
		case !isMember:
			err = fmt.Errorf("member %.64q does not exist", validator.Member)
		case validatorKeys[validator.Key]:
			err = fmt.Errorf("key %v is used by another validator", validator.Key)
		case validator.Deposit > maxMemberDeposit-deposited:
			err = fmt.Errorf("deposits of member %q exceed max_member_deposit_minor_units %d", validator.Member, g.MaxMemberDeposit)
		default:
			err = errors.Join(
				checkRange("deposit_minor_units", validator.Deposit, minDeposit, maxDeposit),
				ValidateAddresses(validator.Addresses),
				owners.addKeys(fmt.Sprintf("validator %d", index), validator.TransportKey))
		}
		if err != nil {
			return fmt.Errorf("validator %d: %w", index, err)
		}
		validatorKeys[validator.Key] = true
		memberDeposits[validator.Member] += validator.Deposit
	}
	_, err = g.SumSupply()
	return cmp.Or(err, g.validatePredecessor(owners, memberDeposits), g.validateArchiveNodes(),
		g.validateIncarnations(), g.validateReaders(), owners.validateKeys())
}

func (g *Genesis) validateParameters() error {
	switch {
	case g.Version < firstGenesisVersion || g.Version > GenesisVersion:
		return fmt.Errorf("version is %d, expected %d to %d", g.Version, firstGenesisVersion, GenesisVersion)
	case g.Version == firstGenesisVersion && g.hasExtension():
		return fmt.Errorf("version is %d, but the file has fields of a later version", g.Version)
	case g.Currency != "" && (len(g.Currency) != currencyCodeBytes || strings.Trim(g.Currency, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") != ""):
		return fmt.Errorf("currency is %.16q, expected an ISO 4217 code of three capital letters, such as EUR", g.Currency)
	case g.TransactionScheme != TransactionScheme || g.VoteScheme != VoteScheme:
		return fmt.Errorf("signature schemes are %.32q and %.32q, expected %q and %q", g.TransactionScheme, g.VoteScheme, TransactionScheme, VoteScheme)
	case g.Time.Nanosecond()%int(time.Millisecond) != 0:
		return fmt.Errorf("time %v is not a whole number of milliseconds", g.Time)
	}
	return errors.Join(
		checkRange("time in Unix milliseconds", g.Time.UnixMilli(), 0, maxUnixMilliseconds),
		checkRange("slot_milliseconds", g.SlotMilliseconds, 10, 60_000),
		checkRange("decimals", g.Decimals, 0, MaxDecimals),
		checkRange("max_opened_accounts", g.MaxOpenedAccounts, 1, maxOpenedAccountsLimit),
		cmp.Or(new(g.Parameters()).Validate(),
			checkRange("max_block_bytes", uint64(g.MaxBlockBytes), 0, g.ProtocolVersion().Rules().MaxBlockBytes)),
		g.validatePeriods(),
		checkRange("member count", len(g.Members), 0, MaxMembers-1),
		checkRange("validator count", len(g.Validators), 1, MaxValidators))
}

func (g *Genesis) hasExtension() bool {
	isRestricted := func(member GenesisMember) bool {
		return len(member.KeyLimits) > 0 || member.IsSuspended || member.IsSponsored
	}
	return slices.ContainsFunc(g.Members, isRestricted) ||
		!bytes.Equal(codec.Encode((*genesisExtension)(g)), codec.Encode(new(genesisExtension)))
}

func (m *GenesisMember) validateKeyLimits() error {
	for _, limit := range m.KeyLimits {
		if !slices.Contains(m.PaymentKeys, limit.Key) || limit.Key == m.OwnerKey {
			return fmt.Errorf("key %v has a limit, but is the owner key or not a payment key", limit.Key)
		}
	}
	return validateKeyLimits(m.KeyLimits)
}

// validateMembers returns a map from each member's name to zero.
func (g *Genesis) validateMembers(owners keyOwners) (map[string]uint64, error) {
	if err := owners.addKeys(TreasuryMember, g.CooperativeKey); err != nil {
		return nil, fmt.Errorf("cooperative_key: %w", err)
	}
	names := map[string]uint64{}
	remainingAccounts := uint32(MaxGenesisAccounts + 1) // The treasury's first account does not count.
	for _, member := range g.ListMembers() {
		if _, isUsed := names[member.Name]; isUsed || member.Name == DepositMember {
			return nil, fmt.Errorf("member name %q is reserved or used twice", member.Name)
		}
		if err := errors.Join(
			ValidateMemberName(member.Name),
			checkRange("account_count", member.AccountCount, 1, remainingAccounts),
			checkRange("payment key count", len(member.PaymentKeys), 0, MaxPaymentKeys),
			member.validateKeyLimits(),
			owners.addKeys(member.Name, member.OwnerKey),
			owners.addKeys(member.Name, member.PaymentKeys...),
		); err != nil {
			return nil, fmt.Errorf("member %.64q: %w", member.Name, err)
		}
		names[member.Name] = 0
		remainingAccounts -= member.AccountCount
	}
	return names, nil
}

// keyOwners maps each Ed25519 key to the one member or validator that uses it.
type keyOwners map[PublicKey]string

func (o keyOwners) addKeys(owner string, keys ...PublicKey) error {
	for _, key := range keys {
		if previous, isUsed := o[key]; isUsed && previous == owner {
			continue
		} else if isUsed {
			return fmt.Errorf("key %v is already used by %s", key, previous)
		}
		o[key] = owner
	}
	return nil
}

// validateKeys checks that all keys are valid points.
func (o keyOwners) validateKeys() error {
	const keysPerChunk = 128
	keys := slices.SortedFunc(maps.Keys(o), func(left, right PublicKey) int { return bytes.Compare(left[:], right[:]) })
	return parallel.CheckChunks(keys, keysPerChunk, func(chunk []PublicKey) error {
		for _, key := range chunk {
			if err := ed25519.ValidateKey(key); err != nil {
				return fmt.Errorf("key %v of %s: %w", key, o[key], err)
			}
		}
		return nil
	})
}

// SumSupply returns the sum of all balances and deposits. Because it fits in 64
// bits, no balance can ever overflow.
func (g *Genesis) SumSupply() (uint64, error) {
	supply, overflow := g.TreasuryBalance, uint64(0)
	addProduct := func(amount uint64, count uint32) {
		high, low := bits.Mul64(amount, uint64(count))
		sum, carry := bits.Add64(supply, low, 0)
		supply, overflow = sum, overflow|high|carry
	}
	for _, member := range g.Members {
		addProduct(member.Balance, 1)
		addProduct(member.OtherBalance, member.AccountCount-1)
	}
	for index := range g.Validators {
		addProduct(g.Validators[index].Deposit, 1)
	}
	if overflow != 0 {
		return 0, errors.New("the sum of all balances and deposits exceeds 2^64-1 minor units")
	}
	return supply, nil
}

// VerifyPossession checks every validator's proof of possession, at the cost of
// one pairing check each.
func (g *Genesis) VerifyPossession(scheme bls.Scheme) error {
	for index := range g.Validators {
		if validator := &g.Validators[index]; !scheme.VerifyPossession(validator.Key, validator.ProofOfPossession) {
			return fmt.Errorf("validator %d of member %q has an invalid key or proof of possession", index, validator.Member)
		}
	}
	return nil
}
