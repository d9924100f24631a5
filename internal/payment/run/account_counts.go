package run

import (
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// AccountCounts has the number of accounts of each member, by its name.
type AccountCounts map[string]uint32

// CountAccounts returns the counts of members.
func CountAccounts(members []client.Member) AccountCounts {
	counts := make(AccountCounts, len(members))
	for _, member := range members {
		counts[member.Name] = member.AccountCount
	}
	return counts
}

// FindUnknownAccount returns nil if all accounts exist.
func (c AccountCounts) FindUnknownAccount(accounts ...types.Account) *client.Problem {
	for _, account := range accounts {
		if account.Number >= c[account.Member] {
			return client.NewProblem(client.CodeUnknownAccount, "account %v does not exist", account)
		}
	}
	return nil
}

// CheckTransfers fails for the first unknown account.
func (c AccountCounts) CheckTransfers(transfers []types.Transfer) error {
	for _, transfer := range transfers {
		if problem := c.FindUnknownAccount(transfer.From, transfer.To); problem != nil {
			return problem
		}
	}
	return nil
}
