package run

import (
	"context"
	"crypto"
	"fmt"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// ReasonOpenLimit marks a payment that is not sent yet, because its member has too many open ones.
const ReasonOpenLimit = "open_payment_limit"

// SendOpenPayments is SendRemaining for transfers that are all holds or all queued payments. It withholds those that
// would exceed the member's limit, because a rejection would use up their IDs. With isOrdered, the payments
// that have to wait enter each account's queue in the order of the file.
func (r *Run) SendOpenPayments(ctx context.Context, key crypto.Signer, isOrdered bool, onProgress func(finishedCount int)) error {
	funded, waiting, err := r.splitFunded(ctx)
	if err != nil {
		return err
	}
	if err := r.sendTransfers(ctx, key, funded, r.Client.Pay, onProgress); err != nil {
		return err
	}
	pay := r.Client.Pay
	if isOrdered {
		pay = r.Client.PayInOrder
	}
	capacity := max(types.MaxProtocolVersion().Rules().MaxMemberOpenPayments-len(r.listOpenIndexes()), 0)
	sent := waiting[:min(len(waiting), capacity)]
	if err := r.sendTransfers(ctx, key, sent, pay, func(finishedCount int) { onProgress(len(funded) + finishedCount) }); err != nil {
		return err
	}
	isLimited := len(sent) < len(waiting) ||
		slices.ContainsFunc(sent, func(index int) bool { return r.Results[index].Reason == types.OutcomeLimitExceeded.String() })
	for _, index := range waiting {
		if isLimited && !r.Results[index].isDecided() {
			r.Results[index].Reason = ReasonOpenLimit
		}
	}
	// A submission returns the first outcome, and gridlock resolution can end a payment in that very block.
	return r.checkIDs(ctx, slices.DeleteFunc(slices.Concat(funded, sent), func(index int) bool {
		return r.Results[index].Status != types.StatusQueued
	}))
}

// splitFunded separates the leading queued payments of each account that will settle at once, in any order.
// It finds none among the transfers of a single transaction, whose order is kept anyway.
func (r *Run) splitFunded(ctx context.Context) (funded, waiting []int, _ error) {
	if len(r.RemainingIndexes) <= types.MaxTransfersPerTransaction || r.Transfers[r.RemainingIndexes[0]].Kind != types.ItemQueued {
		return nil, r.RemainingIndexes, nil
	}
	queue, err := r.Client.ListOpenPayments(ctx, client.OpenPaymentQuery{Member: r.Member, Kind: types.ItemQueued, Limit: 1})
	if err != nil || len(queue.Payments) > 0 {
		return nil, r.RemainingIndexes, err
	}
	_, available, err := r.ReadAvailable(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, index := range r.RemainingIndexes {
		if transfer := &r.Transfers[index]; transfer.Amount <= available[transfer.From] {
			funded, available[transfer.From] = append(funded, index), available[transfer.From]-transfer.Amount
		} else {
			waiting, available[transfer.From] = append(waiting, index), 0
		}
	}
	return funded, waiting, nil
}

// ReadAvailable returns the accounts that pay the transfers at RemainingIndexes, and their balances that no hold has reserved.
func (r *Run) ReadAvailable(ctx context.Context) (accounts []types.Account, available map[types.Account]uint64, _ error) {
	available = map[types.Account]uint64{}
	for _, index := range r.RemainingIndexes {
		from := r.Transfers[index].From
		if _, isListed := available[from]; !isListed {
			accounts, available[from] = append(accounts, from), 0
		}
	}
	if len(accounts) == 0 {
		return nil, nil, nil
	}
	response, err := r.Client.GetBalances(ctx, client.BalancesRequest{Accounts: accounts})
	if err != nil {
		return nil, nil, err
	}
	for offset, account := range accounts {
		if available[account], err = ParseAvailable(response.Balances, response.Reserved, offset, r.Genesis.Decimals); err != nil {
			return nil, nil, fmt.Errorf("balance of %v: %w", account, err)
		}
	}
	return accounts, available, nil
}

// ParseAvailable returns balances[offset] without reserved[offset]. A node of an earlier release reports no reserved amounts.
func ParseAvailable(balances, reserved []string, offset int, decimals uint8) (uint64, error) {
	balance, err := types.ParseAmount(balances[offset], decimals)
	if err != nil || offset >= len(reserved) {
		return balance, err
	}
	part, err := types.ParseAmount(reserved[offset], decimals)
	return balance - min(part, balance), err
}

// listOpenIndexes returns those of the transfers that are reserved or queued.
func (r *Run) listOpenIndexes() (indexes []int) {
	for index := range r.Results {
		if r.Results[index].Status.IsOpen() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListOpenReceipts returns the receipts of the open payments, and a function that records the final one for an index among them.
func (r *Run) ListOpenReceipts() (receipts []*types.Receipt, recordFinal func(position int, final *types.Receipt)) {
	indexes := r.listOpenIndexes()
	for _, index := range indexes {
		receipts = append(receipts, r.Results[index].Receipt)
	}
	return receipts, func(position int, final *types.Receipt) { r.Results[indexes[position]] = r.newReceiptResult(final) }
}
