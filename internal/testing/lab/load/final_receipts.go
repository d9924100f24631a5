package load

import (
	"context"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// openPayment is a hold or a queued payment whose payer has its first receipt.
type openPayment struct {
	*transaction
	// index is that in Transfers.
	index      int
	first      *types.Receipt
	hasReceipt bool
}

// appendOpenPayments appends the payments that outcomes, the first ones of t, leave open. It forgets the other holds of t.
func (g *Generator) appendOpenPayments(payments []*openPayment, t *transaction, outcomes []client.Outcome) []*openPayment {
	// A repeat gets the first outcome too, and leaves the wait to the original.
	if t.Transfers[0].Kind == 0 || t.kind == record.KindDuplicate || t.kind == record.KindResigned {
		return payments
	}
	for index := range outcomes {
		if outcomes[index].Status.IsOpen() {
			payments = append(payments, &openPayment{transaction: t, index: index, first: outcomes[index].Receipt()})
		} else if t.holds != nil {
			g.unnoticedHolds.Delete(t.Transfers[index].ID)
		}
	}
	return payments
}

// startFinalWaits has each payer's own client wait for the final receipts of payments, which belong to request.
func (g *Generator) startFinalWaits(ctx context.Context, request record.Request, payments []*openPayment) {
	byPosition := map[int][]*openPayment{}
	for _, payment := range payments {
		position := g.findMemberPosition(payment.Member)
		byPosition[position] = append(byPosition[position], payment)
	}
	for position, ownPayments := range byPosition {
		g.finalWaits.Go(func() {
			g.waitForFinalReceipts(ctx, &g.Submitters[position], &request, ownPayments)
			waitForNotices(ctx, ownPayments)
		})
	}
}

func (g *Generator) waitForFinalReceipts(ctx context.Context, submitter *Submitter, request *record.Request, payments []*openPayment) {
	lines := make([]record.FinalReceipt, 0, len(payments))
	var lastProof *types.FinalityProof
	var blockHash types.Hash
	for payments = slices.Clone(payments); len(payments) > 0; {
		receipts := make([]*types.Receipt, len(payments))
		for index, payment := range payments {
			receipts[index] = payment.first
		}
		err := submitter.client.WaitForFinalReceipts(ctx, receipts, func(index int, final *types.Receipt) {
			if final.Finality != lastProof {
				lastProof, blockHash = final.Finality, g.recordProof(submitter.nodes[0], final.Finality)
			}
			lines = append(lines, g.applyFinalReceipt(request, payments[index], final, blockHash))
		})
		g.checkResponse(record.UnknownNode, "final receipts of "+payments[0].Member, err)
		payments = slices.DeleteFunc(payments, func(payment *openPayment) bool { return payment.hasReceipt })
		if len(payments) > 0 && !devnet.SleepFor(ctx, reconnectDelay) {
			break
		}
	}
	record.FinalReceipts.Append(g.Writer, lines...)
	for _, payment := range payments {
		g.accounts.markUncertain(payment.Transfers[payment.index : payment.index+1])
	}
}

func (g *Generator) applyFinalReceipt(request *record.Request, payment *openPayment, final *types.Receipt, blockHash types.Hash) record.FinalReceipt {
	transfer := &payment.Transfers[payment.index]
	if payment.hasReceipt = true; final.Status == types.StatusSettled {
		g.accounts.applyTransfer(transfer)
	}
	line := record.FinalReceipt{
		Member: payment.Member, ID: transfer.ID, Kind: payment.kind, Scheduled: request.Scheduled, FirstNode: request.FirstNode,
		FirstBlockTime: record.NewTime(payment.first.BlockTime), BlockTime: record.NewTime(final.BlockTime), BlockHash: blockHash,
		Outcome:    record.Outcome{Status: final.Status, Reason: final.Reason, Height: final.Height, Index: final.Index},
		ReasonCode: final.ReasonCode, Received: record.Now(),
	}
	if payment.holds != nil {
		h := &payment.holds[payment.index]
		line.Noticed, line.Answered = record.Time(h.noticed.Load()), record.Time(h.answered.Load())
	}
	return line
}

// waitForNotices keeps the payees' streams open until they have delivered the holds that timed out meanwhile.
func waitForNotices(ctx context.Context, payments []*openPayment) {
	for _, payment := range payments {
		for payment.holds != nil && payment.holds[payment.index].noticed.Load() == 0 && devnet.SleepFor(ctx, reconnectDelay) {
			continue
		}
	}
}
