package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/history"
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

// HeightQuery is exported because Huma skips unexported embedded structs.
type HeightQuery struct {
	// Height is text, because Huma cannot tell an absent integer from 0.
	Height string `query:"height" doc:"Reads the state after this block. The default is the latest."`
}

// parseHeight returns latestHeight if text is empty.
func parseHeight(name, text string, latestHeight uint64) (uint64, error) {
	if text == "" {
		return latestHeight, nil
	}
	height, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newInvalidRequest("%s is %.32q, expected a non-negative integer", name, text)
	}
	return height, nil
}

// selectBlock returns the block that query names, which is at most that of registry.
func (s *balanceServer) selectBlock(query HeightQuery, registry *ledger.Registry) (apitypes.AtBlock, error) {
	height, err := parseHeight("height", query.Height, registry.Height)
	if err != nil || height == registry.Height {
		return s.describeBlock(registry.Height, registry.Slot), err
	}
	if height > registry.Height {
		return apitypes.AtBlock{}, newUnfinalizedProblem(height, registry.Height)
	}
	return s.readBlockTime(height)
}

type balanceInput struct {
	AccountPath
	HeightQuery
}

func (s *balanceServer) getBalance(ctx context.Context, input *balanceInput) (*apitypes.Balance, error) {
	account := types.Account(input.AccountPath)
	funds, registry, err := s.config.Ledger.ListFunds([]types.Account{account})
	if err != nil {
		return nil, err
	}
	balance, amount := &apitypes.Balance{Account: account}, funds[0].GetTotal()
	if balance.AtBlock, err = s.selectBlock(input.HeightQuery, registry); err == nil && balance.Height < registry.Height {
		amount, err = s.computeBalance(ctx, types.SelectAccount(account), history.Position{Height: balance.Height + 1})
	} else {
		balance.Reserved, balance.Available = s.formatAmount(funds[0].Reserved), s.formatAmount(funds[0].Available)
	}
	balance.Balance = s.formatAmount(amount)
	return balance, err
}

type balanceProofInput struct {
	Accounts []string `query:"account" required:"true" doc:"Accounts such as acme/17, or all of acme/*, separated by commas"`
}

func (s *balanceServer) getBalanceProof(ctx context.Context, input *balanceProofInput) (*output[[]byte], error) {
	if len(input.Accounts) > apitypes.MaxProofSelectors {
		return nil, apitypes.NewProblem(apitypes.CodeTooLarge, "the request has %d accounts, the limit is %d", len(input.Accounts), apitypes.MaxProofSelectors)
	}
	var selectors []types.AccountSelector
	for _, text := range slices.Compact(slices.Sorted(slices.Values(input.Accounts))) {
		selector, err := types.ParseAccountSelector(text)
		if err != nil {
			return nil, newInvalidRequest("%v", err)
		}
		selectors = append(selectors, selector)
	}
	registry := s.config.Ledger.Registry()
	if registry.Height == 0 {
		return nil, newUnfinalizedProblem(1, 0)
	}
	if err := checkProofSize(registry, selectors); err != nil {
		return nil, err
	}
	proof := s.config.Ledger.GetBalanceProof(selectors...)
	if proof == nil && s.config.Node.GetStatus().State == apitypes.StateHalted {
		return nil, apitypes.NewProblem(apitypes.CodeHalted, "the node has halted at the height of a snapshot, and cannot prove balances")
	} else if proof == nil {
		return nil, apitypes.NewProblem(apitypes.CodeNotReady, "the node can prove balances after its next block")
	}
	// The ledger commits a block before the API can read it.
	if err := cmp.Or(s.waitForHeight(ctx, proof.Height), s.checkUnsuspected(proof.Height)); err != nil {
		return nil, err
	}
	return s.encodeBinaryOutput(proof.Height, proof), nil
}

// checkProofSize accepts one member of any size, because its proof cannot be divided.
func checkProofSize(registry *ledger.Registry, selectors []types.AccountSelector) error {
	var memberCount, accountCount uint64
	for _, selector := range selectors {
		if member := registry.FindMember(selector.Member); member != nil && selector.IsWildcard {
			memberCount, accountCount = memberCount+1, accountCount+uint64(member.AccountCount)
		}
	}
	if memberCount > 1 && accountCount > apitypes.MaxProofAccounts {
		return apitypes.NewProblem(apitypes.CodeTooLarge, "the %d members have %d accounts, the limit for several members is %d", memberCount, accountCount, apitypes.MaxProofAccounts)
	}
	return nil
}

type memberBalancesInput struct {
	MemberPath
	HeightQuery
	Cursor uint32 `query:"cursor" doc:"The number of the first account"`
	Limit  uint32 `query:"limit" default:"50000" minimum:"1" maximum:"50000"`
}

func (s *balanceServer) listMemberBalances(ctx context.Context, input *memberBalancesInput) (*apitypes.MemberBalances, error) {
	funds, registry, err := s.config.Ledger.ListFundsInRange(input.Member, input.Cursor, input.Limit)
	if err != nil {
		return nil, err
	}
	amounts, reserved := splitFunds(funds)
	at, err := s.selectBlock(input.HeightQuery, registry)
	if err == nil {
		first := types.Account{Member: input.Member, Number: input.Cursor}
		err = s.rewindRange(ctx, first, history.Position{Height: at.Height + 1}, registry.Height, amounts)
	}
	if err != nil {
		return nil, err
	}
	page := &apitypes.MemberBalances{AtBlock: at, FirstNumber: input.Cursor, Balances: types.FormatAmounts(amounts, s.config.Genesis.Decimals)}
	if at.Height == registry.Height {
		page.Reserved = types.FormatAmounts(reserved, s.config.Genesis.Decimals)
	}
	if next := input.Cursor + uint32(len(amounts)); next < registry.FindMember(input.Member).AccountCount {
		page.NextCursor = strconv.FormatUint(uint64(next), 10)
	}
	return page, nil
}

func splitFunds(funds []ledger.Funds) (totals, reserved []uint64) {
	totals, reserved = make([]uint64, len(funds)), make([]uint64, len(funds))
	for index := range funds {
		totals[index], reserved[index] = funds[index].GetTotal(), funds[index].Reserved
	}
	return totals, reserved
}

// rewindRange is history's ComputeBalances for an anchor that history may not have yet.
func (s *balanceServer) rewindRange(ctx context.Context, first types.Account, at history.Position, anchorHeight uint64, amounts []uint64) error {
	if at.Height > anchorHeight {
		return nil
	}
	if err := s.waitForHeight(ctx, anchorHeight); err != nil {
		return err
	}
	return s.config.History.ComputeBalances(first, at, anchorHeight, amounts)
}

// computeBalance returns the sum of the balances of selector before the position at.
func (s *balanceServer) computeBalance(ctx context.Context, selector types.AccountSelector, at history.Position) (total uint64, err error) {
	if !selector.IsWildcard {
		current, err := s.config.Ledger.Balance(selector.Account())
		if err != nil {
			return 0, err
		}
		return s.config.History.ComputeBalance(selector.Account(), at, history.Balance{Height: current.Height, Amount: current.Amount})
	}
	amounts, registry, err := s.config.Ledger.BalanceRange(selector.Member, 0, math.MaxUint32)
	if err == nil {
		err = s.rewindRange(ctx, selector.Account(), at, registry.Height, amounts)
	}
	for _, amount := range amounts {
		total += amount
	}
	return total, err
}

// checkSelector returns an error if selector names an unknown member or account.
func (s *Server) checkSelector(selector types.AccountSelector) error {
	if selector.IsWildcard {
		return checkMember(s.config.Ledger.Registry(), selector.Member)
	}
	_, err := s.config.Ledger.Balance(selector.Account())
	return err
}

func hasAccount(registry *ledger.Registry, account types.Account) bool {
	if account.Member == types.DepositMember {
		return registry.FindValidator(types.NodeID(account.Number)) != nil
	}
	member := registry.FindMember(account.Member)
	return member != nil && account.Number < member.AccountCount
}

func (s *balanceServer) getBalances(r *http.Request, query *apitypes.BalancesRequest) (*apitypes.Balances, error) {
	if len(query.Accounts) > apitypes.MaxAccountsPerRequest {
		return nil, apitypes.NewProblem(apitypes.CodeTooLarge, "the request has %d accounts, the limit is %d", len(query.Accounts), apitypes.MaxAccountsPerRequest)
	}
	// Accounts are never closed, so those that exist now also exist at the read.
	registry := s.config.Ledger.Registry()
	existing, queryIndexes := make([]types.Account, 0, len(query.Accounts)), make([]int, 0, len(query.Accounts))
	for index, account := range query.Accounts {
		if hasAccount(registry, account) {
			existing, queryIndexes = append(existing, account), append(queryIndexes, index)
		}
	}
	funds, registry, err := s.config.Ledger.ListFunds(existing)
	if err != nil {
		return nil, err
	}
	formatExisting := func(amounts []uint64) []string {
		texts := make([]string, len(query.Accounts))
		for index, text := range types.FormatAmounts(amounts, s.config.Genesis.Decimals) {
			texts[queryIndexes[index]] = text
		}
		return texts
	}
	amounts, reserved := splitFunds(funds)
	response := &apitypes.Balances{AtBlock: s.describeBlock(registry.Height, registry.Slot)}
	if query.Height != nil && *query.Height != registry.Height {
		if response.AtBlock, err = s.rewindBalances(r.Context(), existing, amounts, registry.Height, *query.Height); err != nil {
			return nil, err
		}
	} else {
		response.Reserved = formatExisting(reserved)
	}
	response.Balances = formatExisting(amounts)
	return response, nil
}

// rewindBalances changes amounts, the balances of accounts at currentHeight, to those at height.
func (s *balanceServer) rewindBalances(ctx context.Context, accounts []types.Account, amounts []uint64, currentHeight, height uint64) (at apitypes.AtBlock, err error) {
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
	for entry, err := range s.config.History.ScanForward(history.Selection{OmitsItemFields: true}, history.Position{Height: height + 1}, currentHeight) {
		if err != nil {
			return at, err
		}
		if entryCount++; entryCount > maxUndoneEntries {
			return at, tooOld
		}
		if entryCount%entriesPerStep == 0 {
			if err := s.replaceWorker(ctx, bulkRead); err != nil {
				return at, err
			}
		}
		addChange(entry.From, -entry.Amount)
		addChange(entry.To, entry.Amount)
	}
	for index, account := range accounts {
		amounts[index] -= changes[account]
	}
	return s.readBlockTime(height)
}
