package repay

import (
	"context"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// selectFunded returns the remaining transactions that can settle in any order. The others may depend on another
// member's repayments, and a rejection would be final. Their amounts stay reserved, because a later
// transfer that took those funds could leave two members waiting for each other.
func (r *Repayment) selectFunded(ctx context.Context, members []client.Member) (funded [][]types.Transfer, _ error) {
	response, err := r.config.Client.GetMemberBalances(ctx, r.config.Member, nil)
	if err != nil {
		return nil, err
	}
	balances := make(map[uint32]uint64, len(response.Balances))
	for number := range response.Balances {
		balances[uint32(number)], err = run.ParseAvailable(response.Balances, response.Reserved, number, r.config.Genesis.Decimals)
		if err != nil {
			return nil, err
		}
	}
	counts := run.CountAccounts(members)
	counts[r.config.Member] = uint32(len(balances))
	mustWait := func(transfer types.Transfer) bool {
		_, lacksOriginal := r.originals[transfer.ID]
		return lacksOriginal || counts.FindUnknownAccount(transfer.From, transfer.To) != nil
	}
	for _, transfers := range r.remaining {
		if reserveFunds(balances, transfers) && !slices.ContainsFunc(transfers, mustWait) {
			funded = append(funded, transfers)
		}
	}
	return funded, nil
}

// reserveFunds subtracts from balances, by account number and down to zero, what the transfers of one transaction
// need, and reports whether it was there. A transfer can spend what an earlier one of the transaction has credited.
func reserveFunds(balances map[uint32]uint64, transfers []types.Transfer) (isFunded bool) {
	isFunded = true
	credits := map[types.Account]uint64{}
	for _, transfer := range transfers {
		credit, balance := min(credits[transfer.From], transfer.Amount), balances[transfer.From.Number]
		isFunded = isFunded && balance >= transfer.Amount-credit
		balances[transfer.From.Number] -= min(balance, transfer.Amount-credit)
		credits[transfer.From] -= credit
		credits[transfer.To] += transfer.Amount
	}
	return isFunded
}
