package client

import (
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// selectAccounts returns selectors that cover accounts, and the indexes in accounts that each covers.
// If one proof cannot name every account, it selects whole members.
func selectAccounts(accounts []types.Account) (selectors []types.AccountSelector, indexesBySelector map[types.AccountSelector][]int) {
	indexesBySelector = map[types.AccountSelector][]int{}
	for index, account := range accounts {
		selector := types.SelectAccount(account)
		if len(accounts) > apitypes.MaxProofSelectors && account.Member != types.DepositMember {
			selector = types.SelectMember(account.Member)
		}
		if indexesBySelector[selector] == nil {
			selectors = append(selectors, selector)
		}
		indexesBySelector[selector] = append(indexesBySelector[selector], index)
	}
	return selectors, indexesBySelector
}

// verifyBulkBalances compares answer with the proofs that reach its block, and sets answer.IsProven.
// firstHeight is the lowest height that the first proof reaches for all its accounts, or 0.
func (c *Client) verifyBulkBalances(ctx context.Context, accounts []types.Account, answer *Balances) (firstHeight uint64, err error) {
	if !c.verifiesEntries() || len(accounts) == 0 {
		return 0, nil
	}
	if answer.IsDisputed {
		return 0, c.handleDispute(0)
	}
	header, err := c.verifyBlockTime(ctx, answer.AtBlock)
	if err != nil {
		return 0, err
	}
	selectors, indexesBySelector := selectAccounts(accounts)
	group, isProven := balanceProver{client: c}, true
	for chunk := range slices.Chunk(selectors, apitypes.MaxProofSelectors) {
		group.selector, group.otherSelectors, group.proven = chunk[0], chunk[1:], nil
		if hasProof, err := group.ensureProof(ctx, header); !hasProof {
			return 0, err
		}
		for offset, selector := range chunk {
			if chunk[0] == selectors[0] {
				firstHeight = max(firstHeight, group.allProven[offset].FirstHeight)
			}
			if group.selector, group.proven = selector, group.allProven[offset]; header.Height < group.proven.FirstHeight {
				isProven = false
			} else if err := group.compareBalances(ctx, header, accounts, answer.Balances, indexesBySelector[selector]); err != nil {
				return 0, err
			}
		}
	}
	answer.IsProven = isProven
	return firstHeight, nil
}

// compareBalances checks the balances of the accounts at indexes, which p.selector covers. An empty balance stands for zero.
func (p *balanceProver) compareBalances(ctx context.Context, header *types.Header, accounts []types.Account, balances []string, indexes []int) error {
	state, err := p.computeState(ctx, header)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		var amount uint64
		if offset := accounts[index].Number - p.selector.Number; uint64(offset) < uint64(len(state.amounts)) {
			amount = state.amounts[offset]
		}
		if proven := types.FormatAmount(amount, p.client.config.Genesis.Decimals); balances[index] != proven && (balances[index] != "" || amount != 0) {
			return fmt.Errorf("%w: the node gives %v the balance %.48q at height %d, but the proven balance is %s",
				ErrInvalidResponse, accounts[index], balances[index], header.Height, proven)
		}
	}
	return nil
}
