package api

import (
	"context"
	"net/http"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/history"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// Balances at an earlier height undo the later entries, within these limits.
const (
	maxUndoneBlocks  = 1024
	maxUndoneEntries = 8 << 20
)

// AccountPath is exported because Huma skips unexported embedded structs.
type AccountPath struct {
	Member string `path:"member"`
	Number uint32 `path:"number"`
}

func (s *Server) getBalance(_ context.Context, input *AccountPath) (*apitypes.Balance, error) {
	balance, err := s.config.Ledger.Balance(types.Account(*input))
	return &apitypes.Balance{AtBlock: s.describeBlock(balance.Height, balance.Slot), Account: types.Account(*input), Balance: s.formatAmount(balance.Amount)}, err
}

func hasAccount(registry *ledger.Registry, account types.Account) bool {
	if account.Member == types.DepositMember {
		return registry.FindValidator(types.NodeID(account.Number)) != nil
	}
	member := registry.FindMember(account.Member)
	return member != nil && account.Number < member.AccountCount
}

func (s *Server) getBalances(r *http.Request, query *apitypes.BalancesRequest) (*apitypes.Balances, error) {
	// Accounts are never closed, so those that exist now also exist at the read.
	registry := s.config.Ledger.Registry()
	existing, queryIndexes := make([]types.Account, 0, len(query.Accounts)), make([]int, 0, len(query.Accounts))
	for index, account := range query.Accounts {
		if hasAccount(registry, account) {
			existing, queryIndexes = append(existing, account), append(queryIndexes, index)
		}
	}
	amounts, registry, err := s.config.Ledger.Balances(existing)
	if err != nil {
		return nil, err
	}
	response := &apitypes.Balances{AtBlock: s.describeBlock(registry.Height, registry.Slot), Balances: make([]string, len(query.Accounts))}
	if query.Height != nil && *query.Height != registry.Height {
		if response.AtBlock, err = s.rewindBalances(r.Context(), existing, amounts, registry.Height, *query.Height); err != nil {
			return nil, err
		}
	}
	for index, amount := range amounts {
		response.Balances[queryIndexes[index]] = s.formatAmount(amount)
	}
	return response, nil
}

// rewindBalances changes amounts, the balances of accounts at currentHeight, to those at height.
func (s *Server) rewindBalances(ctx context.Context, accounts []types.Account, amounts []uint64, currentHeight, height uint64) (at apitypes.AtBlock, err error) {
	if height > currentHeight {
		return at, newBehindProblem(height)
	}
	tooOld := apitypes.NewProblem(apitypes.CodeInvalidRequest, "height %d is more than %d blocks or %d entries before the finalized height %d", height, maxUndoneBlocks, maxUndoneEntries, currentHeight)
	if currentHeight-height > maxUndoneBlocks {
		return at, tooOld
	}
	if err := s.waitForHeight(ctx, currentHeight); err != nil {
		return at, err
	}
	changes, entryCount := make(map[types.Account]uint64, len(accounts)), 0
	for _, account := range accounts {
		changes[account] = 0
	}
	addChange := func(account types.Account, amount uint64) {
		if change, isRequested := changes[account]; isRequested {
			changes[account] = change + amount
		}
	}
	for entry, err := range s.config.History.ScanEntries(nil, history.Position{Height: height + 1}, currentHeight) {
		if err != nil {
			return at, err
		}
		if entryCount++; entryCount > maxUndoneEntries {
			return at, tooOld
		}
		addChange(entry.From, -entry.Amount)
		addChange(entry.To, entry.Amount)
	}
	for index, account := range accounts {
		amounts[index] -= changes[account]
	}
	return s.readBlockTime(height)
}
