package cli

import (
	"errors"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// accountCounts is keyed by member name.
type accountCounts map[string]uint32

func countAccounts(members []client.Member) accountCounts {
	counts := make(accountCounts, len(members))
	for _, member := range members {
		counts[member.Name] = member.AccountCount
	}
	return counts
}

// findUnknownAccount returns nil if all accounts exist.
func (c accountCounts) findUnknownAccount(accounts ...types.Account) *client.Problem {
	for _, account := range accounts {
		if account.Number >= c[account.Member] {
			return client.NewProblem(client.CodeUnknownAccount, "account %v does not exist", account)
		}
	}
	return nil
}

// markRefusalUnproven gives a node's refusal of signed transfers the exit code of an
// unknown outcome, because that node can forward them until they expire.
func markRefusalUnproven(err error) error {
	if errors.Is(err, client.ErrUnprovenRefusal) {
		return WithExitCode(ExitUnknownOutcome, err)
	}
	return err
}
