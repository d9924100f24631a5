package types

import (
	"fmt"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	// TreasuryMember is the cooperative. Its account 0 is the treasury.
	TreasuryMember = "treasury"
	// DepositMember is reserved for the pseudo-accounts that hold deposits.
	DepositMember = "deposit"
	// MaxMemberNameBytes bounds a member's name.
	MaxMemberNameBytes = 32
)

// text lets one function serve strings and the byte views of the hot paths.
type text interface{ ~string | ~[]byte }

// Account is a member's numbered account. Its text form is "acme/17".
type Account struct {
	Member string
	Number uint32
}

// NewDepositAccount returns the pseudo-account that holds a validator's whole
// deposit, bonded or unbonding. Transfers cannot use it.
func NewDepositAccount(validator NodeID) Account {
	return Account{Member: DepositMember, Number: uint32(validator)}
}

// ParseAccount parses "acme/17", or "acme" for account 0.
func ParseAccount(input string) (Account, error) {
	member, digits, hasNumber := strings.Cut(input, "/")
	if err := ValidateMemberName(member); err != nil {
		return Account{}, err
	}
	if !hasNumber {
		return Account{Member: member}, nil
	}
	number, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || (len(digits) > 1 && digits[0] == '0') {
		return Account{}, fmt.Errorf("account number %.32q is not an integer from 0 to 4294967295 without leading zeros", digits)
	}
	return Account{Member: member, Number: uint32(number)}, nil
}

// ValidateMemberName checks the syntax of a member's name.
func ValidateMemberName[T text](name T) error {
	isValid := len(name) > 0 && len(name) <= MaxMemberNameBytes && name[0] != '-' && name[0] != '_'
	if !isValid || intersectClasses(name)&classMemberName == 0 {
		return fmt.Errorf("member name %.64q must have 1 to %d characters from a-z, 0-9, '-' and '_', and start with a letter or digit", string(name), MaxMemberNameBytes)
	}
	return nil
}

func (a Account) String() string { return a.Member + "/" + strconv.FormatUint(uint64(a.Number), 10) }

// MarshalText implements encoding.TextMarshaler.
func (a Account) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Account) UnmarshalText(input []byte) (err error) {
	*a, err = ParseAccount(string(input))
	return err
}

// Code defines the binary layout outside transactions.
func (a *Account) Code(c *codec.Coder) {
	c.String(&a.Member, MaxMemberNameBytes)
	c.Uint32(&a.Number)
}
