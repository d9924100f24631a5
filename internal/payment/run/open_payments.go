package run

import (
	"context"
	"crypto"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// The reasons for which a payment is not sent yet.
const (
	// ReasonOpenLimit says that its member has too many open payments.
	ReasonOpenLimit = "open_payment_limit"
	// ReasonQueueOrder says that it could not follow the earlier payments of its account before its deadline.
	ReasonQueueOrder = "queue_order"
)

// OpenPlan divides the transfers at RemainingIndexes, which are all holds or all queued payments.
type OpenPlan struct {
	// funded settle at once, and waiting can stay open.
	funded, waiting []int
	isOrdered       bool
	// MinSlotCount is the number of slots that the order costs at least, or 0.
	MinSlotCount int
}

// PlanOpenPayments sends nothing. With isOrdered, the payments that have to wait will enter each account's queue in the
// order of the file. Those beyond the member's limit leave RemainingIndexes with ReasonOpenLimit, because
// a rejection would use up their IDs.
func (r *Run) PlanOpenPayments(ctx context.Context, isOrdered bool) (*OpenPlan, error) {
	queue, err := r.readQueueHead(ctx)
	if err != nil {
		return nil, err
	}
	funded, unfunded, err := r.splitFunded(ctx, len(queue.Payments) > 0)
	if err != nil {
		return nil, err
	}
	capacity := types.MaxProtocolVersion().Rules().MaxMemberOpenPayments - max(queue.MemberOpenCount, len(r.listOpenIndexes()))
	waitingCount := min(len(unfunded), max(capacity, 0))
	plan := &OpenPlan{funded: funded, waiting: unfunded[:waitingCount], isOrdered: isOrdered}
	r.markWithheld(unfunded[waitingCount:], ReasonOpenLimit)
	r.RemainingIndexes = r.selectUndecided(r.RemainingIndexes)
	if !isOrdered {
		return plan, nil
	}
	blockCount, err := r.Client.CountBlocksInOrder(ctx, r.selectTransfers(plan.waiting))
	plan.MinSlotCount = max(blockCount-1, 0)
	return plan, err
}

// isLarge reports whether the remaining transfers need several transactions.
func (r *Run) isLarge() bool { return len(r.RemainingIndexes) > types.MaxTransfersPerTransaction }

// readQueueHead returns the member's first queued payment, and its count of open payments. For a large file, it and
// all later reads are from a block after this call. A small file takes a recent block, which saves a slot.
func (r *Run) readQueueHead(ctx context.Context) (*client.OpenPaymentList, error) {
	query := client.OpenPaymentQuery{Member: r.Member, Kind: types.ItemQueued, Limit: 1}
	if !r.isLarge() {
		requestTime := time.Now()
		queue, err := r.Client.ListOpenPayments(ctx, query)
		if err != nil || r.isBlockRecent(ctx, queue.BlockTime, requestTime) {
			return queue, err
		}
	}
	if err := r.Client.WaitForCurrentBlock(ctx); err != nil {
		return nil, err
	}
	return r.Client.ListOpenPayments(ctx, query)
}

func (r *Run) markWithheld(indexes []int, reason string) {
	for _, index := range r.selectUndecided(indexes) {
		r.Results[index].Reason = reason
	}
}

// SendOpenPayments is SendRemaining for plan.
func (r *Run) SendOpenPayments(ctx context.Context, key crypto.Signer, plan *OpenPlan, onProgress func(finishedCount int)) error {
	if err := r.sendTransfers(ctx, key, plan.funded, r.Client.Pay, onProgress); err != nil {
		return err
	}
	pay := r.Client.Pay
	if plan.isOrdered {
		pay = r.Client.PayInOrder
	}
	if err := r.sendTransfers(ctx, key, plan.waiting, pay, func(count int) { onProgress(len(plan.funded) + count) }); err != nil {
		return err
	}
	if slices.ContainsFunc(plan.waiting, func(index int) bool { return r.Results[index].Reason == types.OutcomeLimitExceeded.String() }) {
		r.markWithheld(plan.waiting, ReasonOpenLimit)
	}
	r.markWithheld(plan.waiting, ReasonQueueOrder)
	// A submission returns the first outcome, and gridlock resolution can end a payment in that very block.
	return r.checkIDs(ctx, slices.DeleteFunc(slices.Clone(r.RemainingIndexes), func(index int) bool {
		return r.Results[index].Status != types.StatusQueued
	}))
}

// splitFunded separates the leading queued payments of each account that will settle at once, in any order.
// It finds none among the transfers of a single transaction, whose order is kept anyway, or behind an existing queue.
func (r *Run) splitFunded(ctx context.Context, hasQueue bool) (funded, waiting []int, _ error) {
	if hasQueue || !r.isLarge() || r.Transfers[r.RemainingIndexes[0]].Kind != types.ItemQueued {
		return nil, r.RemainingIndexes, nil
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
