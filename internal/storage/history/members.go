package history

import (
	"marlowe.example/marrow/types"
)

// Ordinal 0 is for pseudo-accounts. Members follow in the ledger's order, so all nodes
// build the same segments from the same blocks.
const (
	unknownOrdinal = 1 + iota
	depositOrdinal
	firstMemberOrdinal
)

// memberTable numbers the members. It is immutable.
type memberTable struct {
	ordinals    map[string]uint64
	memberCount int
}

// getMembers returns a table with every member that a stored block can have entries for.
func (x *environment) getMembers() *memberTable {
	members := x.ledger.Registry().Members
	if current := x.members.Load(); current != nil && current.memberCount >= len(members) {
		return current
	}
	built := &memberTable{map[string]uint64{types.DepositMember: depositOrdinal}, len(members)}
	for index := range members {
		built.ordinals[members[index].Name] = uint64(firstMemberOrdinal + index)
	}
	x.members.Store(built)
	return built
}

func (m *memberTable) countOrdinals() int { return firstMemberOrdinal + m.memberCount }

func (m *memberTable) findOrdinal(name []byte) uint64 {
	return max(m.ordinals[string(name)], unknownOrdinal)
}

func (m *memberTable) findAccountKey(account types.Account) uint64 {
	return buildAccountKey(m.findOrdinal([]byte(account.Member)), account.Number)
}

// findSelectorKey returns the key of the postings of a selector that names a member.
func (m *memberTable) findSelectorKey(selector types.AccountSelector) uint64 {
	if selector.IsWildcard {
		return m.findOrdinal([]byte(selector.Member))
	}
	return m.findAccountKey(selector.Account())
}
