package types

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
)

// Stake is a Validator without its key.
type Stake struct {
	Index  NodeID
	Amount uint64
}

// Code defines the binary layout.
func (s *Stake) Code(c *codec.Coder) {
	s.Index.Code(c)
	c.Uint64(&s.Amount)
}

// StakeList is a validator set without its keys. Its text is "INDEX:STAKE" for
// each member, separated by commas.
type StakeList []Stake

// ListStakes returns the indexes and stakes of the set's members.
func (s *ValidatorSet) ListStakes() StakeList {
	stakes := make(StakeList, len(s.validators))
	for position, validator := range s.validators {
		stakes[position] = Stake{Index: validator.Index, Amount: validator.Stake}
	}
	return stakes
}

// MarshalText implements encoding.TextMarshaler.
func (l StakeList) MarshalText() ([]byte, error) {
	var text []byte
	for _, stake := range l {
		text = fmt.Appendf(text, "%d:%d,", stake.Index, stake.Amount)
	}
	return bytes.TrimSuffix(text, []byte(",")), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *StakeList) UnmarshalText(text []byte) error {
	*l = nil
	for element := range strings.SplitSeq(string(text), ",") {
		indexText, amountText, _ := strings.Cut(element, ":")
		index, indexErr := strconv.ParseUint(indexText, 10, 32)
		amount, amountErr := strconv.ParseUint(amountText, 10, 64)
		if indexErr != nil || amountErr != nil || len(*l) == MaxValidators {
			return fmt.Errorf("stake %d is %.48q, expected at most %d elements of the form INDEX:STAKE", len(*l), element, MaxValidators)
		}
		*l = append(*l, Stake{Index: NodeID(index), Amount: amount})
	}
	return nil
}

// buildSet returns the set of era. findKey returns nil for an unknown index.
func (l StakeList) buildSet(era uint64, findKey func(NodeID) *bls.PublicKey) (*ValidatorSet, error) {
	validators := make([]Validator, len(l))
	for position, stake := range l {
		key := findKey(stake.Index)
		if key == nil {
			return nil, fmt.Errorf("key of validator %d is missing", stake.Index)
		}
		validators[position] = Validator{Index: stake.Index, Key: *key, Stake: stake.Amount}
	}
	return NewValidatorSet(era, validators)
}
