package types

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
)

// NodeID is a validator's index, or FirstObserverID plus an observer's index.
// Indexes are never reused.
type NodeID uint32

const (
	// MaxValidators bounds the validator indexes that a network ever assigns.
	MaxValidators            = 1 << 16
	maxDenseIndexesPerMember = 16
	// FirstObserverID is the NodeID of observer 0.
	FirstObserverID NodeID = 1_000_000
)

// Code defines the binary layout.
func (n *NodeID) Code(c *codec.Coder) { c.Uint32((*uint32)(n)) }

// Validator is one member of an era's validator set.
type Validator struct {
	Index NodeID        `json:"index"`
	Key   bls.PublicKey `json:"key"`
	// Stake is the bonded deposit in minor units.
	Stake uint64 `json:"stake,string"`
}

// Code defines the binary layout.
func (v *Validator) Code(c *codec.Coder) {
	v.Index.Code(c)
	c.Fixed(v.Key[:])
	c.Uint64(&v.Stake)
}

// ValidatorSet is the immutable set of validators and weights of one era.
type ValidatorSet struct {
	era        uint64
	validators []Validator
	// byIndex is dense, so that weighing a signer set needs no search. It ends where it
	// would take memory out of proportion to validators.
	byIndex    []*Validator
	indexes    Bitmap
	totalStake uint64
	hash       Hash
}

// NewValidatorSet takes ownership of validators, which must have ascending
// indexes and positive stakes.
func NewValidatorSet(era uint64, validators []Validator) (*ValidatorSet, error) {
	if len(validators) == 0 {
		return nil, errors.New("validator set is empty")
	}
	set := &ValidatorSet{era: era, validators: validators}
	for position, validator := range validators {
		if (position > 0 && validator.Index <= validators[position-1].Index) || validator.Index >= MaxValidators {
			return nil, fmt.Errorf("validator index %d is out of order or not below %d", validator.Index, MaxValidators)
		}
		if set.totalStake+validator.Stake <= set.totalStake {
			return nil, fmt.Errorf("stake %d of validator %d is zero or overflows the total", validator.Stake, validator.Index)
		}
		set.totalStake += validator.Stake
		set.indexes.Add(validator.Index)
		if int(validator.Index) < maxDenseIndexesPerMember*len(validators) {
			set.byIndex = append(append(set.byIndex, make([]*Validator, int(validator.Index)-len(set.byIndex))...), &validators[position])
		}
	}
	set.hash = HashInDomain("validator-set", set)
	return set, nil
}

// Era returns the era in which the set votes.
func (s *ValidatorSet) Era() uint64 { return s.era }

// Hash returns the commitment that headers carry.
func (s *ValidatorSet) Hash() Hash { return s.hash }

// Validators returns the members by ascending index. It is read-only.
func (s *ValidatorSet) Validators() []Validator { return s.validators }

// Indexes returns the indexes of the members. It is read-only.
func (s *ValidatorSet) Indexes() Bitmap { return s.indexes }

// TotalStake returns the sum of all stakes.
func (s *ValidatorSet) TotalStake() uint64 { return s.totalStake }

// Find returns the read-only member with index, or nil.
func (s *ValidatorSet) Find(index NodeID) *Validator {
	if uint64(index) < uint64(len(s.byIndex)) {
		return s.byIndex[index]
	}
	return s.searchMember(index)
}

func (s *ValidatorSet) searchMember(index NodeID) *Validator {
	if position, exists := slices.BinarySearchFunc(s.validators, Validator{Index: index}, compareIndexes); exists {
		return &s.validators[position]
	}
	return nil
}

func compareIndexes(left, right Validator) int { return cmp.Compare(left.Index, right.Index) }

// SumStake returns the stake of the members among indexes.
func (s *ValidatorSet) SumStake(indexes Bitmap) uint64 {
	var stake uint64
	for index := range indexes.All() {
		if validator := s.Find(index); validator != nil {
			stake += validator.Stake
		}
	}
	return stake
}

func (s *ValidatorSet) compareThirds(stake, thirds uint64) int {
	return Fraction{stake, s.totalStake}.Compare(Fraction{thirds, 3})
}

// IsQuorum reports whether stake is at least two thirds of the total.
func (s *ValidatorSet) IsQuorum(stake uint64) bool { return s.compareThirds(stake, 2) >= 0 }

// ReachesThird reports whether stake is at least one third of the total.
func (s *ValidatorSet) ReachesThird(stake uint64) bool { return s.compareThirds(stake, 1) >= 0 }

// ExceedsThird reports whether stake is more than one third of the total.
func (s *ValidatorSet) ExceedsThird(stake uint64) bool { return s.compareThirds(stake, 1) > 0 }

// BuildQuorumCheck returns the signature check that proves that a quorum
// signed message. It fails if the signers are not a quorum of the set.
func (s *ValidatorSet) BuildQuorumCheck(signature *Multisignature, message []byte) (bls.Check, error) {
	if stake := s.SumStake(signature.Signers); !s.IsQuorum(stake) {
		return bls.Check{}, fmt.Errorf("signers hold stake %d of %d, which is less than two thirds", stake, s.totalStake)
	}
	return signature.BuildCheck(message, func(index NodeID) *bls.PublicKey {
		if validator := s.Find(index); validator != nil {
			return &validator.Key
		}
		return nil
	})
}

// ListChanges returns the members of next that differ from s, and with zero
// stake those that left, by ascending index.
func (s *ValidatorSet) ListChanges(next *ValidatorSet) []Validator {
	var changes []Validator
	for _, after := range next.validators {
		if before := s.Find(after.Index); before == nil || *before != after {
			changes = append(changes, after)
		}
	}
	for _, before := range s.validators {
		if next.Find(before.Index) == nil {
			changes = append(changes, Validator{Index: before.Index, Key: before.Key})
		}
	}
	slices.SortFunc(changes, compareIndexes)
	return changes
}

// ApplyChanges returns the next era's set. changes must be exactly what
// ListChanges returns for that set.
func (s *ValidatorSet) ApplyChanges(changes []Validator) (*ValidatorSet, error) {
	validators := slices.Concat(changes, s.validators)
	slices.SortStableFunc(validators, compareIndexes)
	validators = slices.CompactFunc(validators, func(left, right Validator) bool { return left.Index == right.Index })
	validators = slices.DeleteFunc(validators, func(validator Validator) bool { return validator.Stake == 0 })
	next, err := NewValidatorSet(s.era+1, validators)
	if err == nil && !slices.Equal(changes, s.ListChanges(next)) {
		return nil, errors.New("validator changes are not in canonical form")
	}
	return next, err
}

// Code defines the binary layout.
func (s *ValidatorSet) Code(c *codec.Coder) {
	c.Uint64(&s.era)
	codec.Slice(c, &s.validators, MaxValidators)
	if !c.IsDecoding() {
		return
	}
	if decoded, err := NewValidatorSet(s.era, s.validators); err != nil {
		c.Fail(err)
	} else {
		*s = *decoded
	}
}
