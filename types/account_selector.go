package types

import "strings"

const wildcardSuffix = "/*"

// AccountSelector selects one account ("acme/17") or all accounts of a member
// ("acme/*"). The zero value selects every account.
type AccountSelector struct {
	Member string
	// Number is 0 if IsWildcard is set.
	Number     uint32
	IsWildcard bool
}

// SelectAccount returns the selector of one account.
func SelectAccount(account Account) AccountSelector {
	return AccountSelector{Member: account.Member, Number: account.Number}
}

// SelectMember returns the selector of all accounts of member.
func SelectMember(member string) AccountSelector {
	return AccountSelector{Member: member, IsWildcard: true}
}

// ParseAccountSelector parses "acme/*", or an account as ParseAccount does.
func ParseAccountSelector(input string) (AccountSelector, error) {
	if member, isWildcard := strings.CutSuffix(input, wildcardSuffix); isWildcard {
		return SelectMember(member), ValidateMemberName(member)
	}
	account, err := ParseAccount(input)
	return SelectAccount(account), err
}

// Account returns the account of a selector that is not a wildcard.
func (s AccountSelector) Account() Account { return Account{Member: s.Member, Number: s.Number} }

// Matches reports whether s selects account.
func (s AccountSelector) Matches(account Account) bool {
	return s.Member == "" || (s.Member == account.Member && (s.IsWildcard || s.Number == account.Number))
}

func (s AccountSelector) String() string {
	if s.IsWildcard {
		return s.Member + wildcardSuffix
	}
	return s.Account().String()
}

// ApplyMovement returns the sum of the selected balances after amount has moved
// between two accounts, given their sum before.
func (s AccountSelector) ApplyMovement(balance uint64, from, to Account, amount uint64) uint64 {
	if s.Matches(from) {
		balance -= amount
	}
	if s.Matches(to) {
		balance += amount
	}
	return balance
}

// IsDebited reports whether a movement between two accounts lowers the sum of the balances of s.
func (s AccountSelector) IsDebited(from, to Account) bool { return s.Matches(from) && !s.Matches(to) }
