package client

import (
	"cmp"
	"context"
	"fmt"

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
	group, isProven, reserved := balanceProver{client: c}, true, make([]uint64, len(accounts))
	for remaining, chunkSize := selectors, apitypes.MaxProofSelectors; len(remaining) > 0; {
		chunk := remaining[:min(len(remaining), chunkSize)]
		group.selector, group.otherSelectors, group.proven = chunk[0], chunk[1:], nil
		if hasProof, err := group.ensureProof(ctx, header); GetCode(err) == CodeTooLarge && len(chunk) > 1 {
			chunkSize = len(chunk) / 2
			continue
		} else if !hasProof {
			return 0, err
		}
		remaining = remaining[len(chunk):]
		for offset, selector := range chunk {
			if chunk[0] == selectors[0] {
				firstHeight = max(firstHeight, group.allProven[offset].FirstHeight)
			}
			if group.selector, group.proven = selector, group.allProven[offset]; header.Height < group.proven.FirstHeight {
				isProven = false
			} else if err := group.compareBalances(ctx, header, accounts, answer, reserved, indexesBySelector[selector]); err != nil {
				return 0, err
			}
		}
	}
	if answer.IsProven = isProven; isProven && answer.Reserved == nil {
		answer.Reserved = types.FormatAmounts(reserved, c.config.Genesis.Decimals)
	}
	return firstHeight, nil
}

// compareBalances checks the amounts of the accounts at indexes, which p.selector covers, and sets their elements
// of reserved. An empty amount stands for zero.
func (p *balanceProver) compareBalances(
	ctx context.Context, header *types.Header, accounts []types.Account, answer *Balances, reserved []uint64, indexes []int,
) error {
	state, err := p.computeState(ctx, header)
	if err != nil {
		return err
	}
	compareAmount := func(name string, claimed []string, amounts []uint64, index int) (amount uint64, _ error) {
		if offset := accounts[index].Number - p.selector.Number; uint64(offset) < uint64(len(amounts)) {
			amount = amounts[offset]
		}
		proven := types.FormatAmount(amount, p.client.config.Genesis.Decimals)
		if claimed != nil && claimed[index] != proven && (claimed[index] != "" || amount != 0) {
			return 0, fmt.Errorf("%w: the node gives %v the %s %.48q at height %d, but the proven %s is %s",
				ErrInvalidResponse, accounts[index], name, claimed[index], header.Height, name, proven)
		}
		return amount, nil
	}
	for _, index := range indexes {
		_, balanceErr := compareAmount("balance", answer.Balances, state.amounts, index)
		if reserved[index], err = compareAmount("reserved amount", answer.Reserved, state.reserved, index); balanceErr != nil || err != nil {
			return cmp.Or(balanceErr, err)
		}
	}
	return nil
}
