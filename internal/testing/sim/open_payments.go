package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// openPayment is a hold or a queued payment without a later outcome in the history.
type openPayment struct {
	types.Transfer
	height uint64
}

// submitOpenPayments sends a hold, and queued payments that often form a cycle which no balance covers.
// Their parties answer at random times, also twice, too early and too late.
func (c *Cluster) submitOpenPayments() {
	if !c.GetFormatVersion().Rules().HasOpenPayments {
		return
	}
	first, second := c.random.IntN(len(c.MemberKeys)), c.random.IntN(len(c.MemberKeys))
	hold := c.submitOpenPayment(types.ItemHold, first, second, 1+c.random.Uint64N(testnet.DefaultBalance/2))
	payer, payee := hold.From.Member, hold.To.Member
	c.scheduleAnswer(second, types.NewAccept(payee, payer, hold.ID, 1))
	c.scheduleAnswer(second, types.NewReject(payee, payer, hold.ID, types.ReasonCode{'A', 'C', '0', '4'}, 1))
	c.scheduleAnswer(first, types.NewAccept(payer, payer, hold.ID, 2))
	c.scheduleAnswer(first, types.NewRecall(hold, types.ReasonCode{'D', 'U', 'P', 'L'}, 1))
	amount := drawElement[uint64](c.random, testnet.DefaultBalance/2, testnet.DefaultBalance, 8*testnet.DefaultBalance)
	queued := c.submitOpenPayment(types.ItemQueued, first, second, amount)
	if c.scheduleAnswer(first, types.NewCancel(payer, queued.ID, 1)); c.random.IntN(2) == 0 {
		c.submitOpenPayment(types.ItemQueued, second, first, amount)
	}
}

func (c *Cluster) submitOpenPayment(kind types.ItemKind, payer, payee int, amount uint64) types.Transfer {
	payment := types.Transfer{
		Kind: kind, ID: c.generateID(), From: testnet.NewAccount(payer, 1), To: testnet.NewAccount(payee, 1), Amount: amount,
		SecondaryIDs: c.drawSecondaryIDs(),
	}
	payment.Deadline = types.NewDeadline(c.Genesis.SlotEnd(c.Registry().Slot + drawElement[uint64](c.random, 2, 5, 10, 40)))
	if kind == types.ItemQueued {
		payment.Priority = drawElement[uint8](c.random, 0, 0, 1)
	}
	c.submitTransaction(func(slot uint64) []byte { return c.SignTransfers(payer, slot, payment) })
	return payment
}

// scheduleAnswer sends item in half of the calls.
func (c *Cluster) scheduleAnswer(member int, item types.Transfer) {
	if c.random.IntN(2) == 0 {
		c.Schedule(time.Duration(c.random.Int64N(int64(4*Slot))), func() {
			c.submitTransaction(func(slot uint64) []byte { return c.SignTransfers(member, slot, item) })
		})
	}
}

// recordOpenPayments checks that each open payment ends once, in time, and as its parties have decided.
func (c *Cluster) recordOpenPayments(block *types.Block) {
	h, blockTime := &c.history, types.NewDeadline(c.Genesis.SlotEnd(block.Header.Slot))
	decisions := map[types.IDDigest]types.Transfer{}
	for item := range block.Items() {
		if item.Outcome.IsOpen() {
			h.openPayments[item.Digest()] = openPayment{item.Transfer(), block.Header.Height}
		} else if item.Kind.IsResolution() && item.Outcome == types.OutcomeSettled {
			decisions[types.NewIDDigest(item.ToMember, item.Memo())] = item.Transfer()
		}
	}
	for _, later := range block.Results.Later {
		payment, isOpen := h.openPayments[later.Digest]
		decision, isDecided := decisions[later.Digest]
		delete(h.openPayments, later.Digest)
		delete(decisions, later.Digest)
		if c.Counters[later.Kind.String()+"_"+later.Outcome.String()]++; later.IsGrouped {
			c.Counters["gridlock_settlement"]++
		}
		if !isOpen || payment.height != later.FirstHeight || payment.From != later.From || payment.To != later.To || payment.Amount != later.Amount {
			c.reportViolation(PropertyExactlyOnce, "block %d has %+v, and the open payment is %+v", block.Header.Height, later, payment)
		} else if expected := payment.predictOutcome(blockTime, decision, isDecided); later.Outcome != expected {
			c.reportViolation(PropertyConservation, "payment %q ends as %v at height %d, expected %v", payment.ID, later.Outcome, block.Header.Height, expected)
		}
	}
	if len(decisions) > 0 {
		c.reportViolation(PropertyExactlyOnce, "block %d has %d settled resolutions without a later outcome", block.Header.Height, len(decisions))
	}
	reserved := make([]uint64, len(h.accounts))
	for _, payment := range h.openPayments {
		if payment.Deadline < blockTime {
			c.reportViolation(PropertyConservation, "payment %q is open at height %d, after its deadline", payment.ID, block.Header.Height)
		}
		if payment.Kind == types.ItemHold {
			reserved[slices.Index(h.accounts, payment.From)] += payment.Amount
		}
	}
	h.reserved = append(h.reserved, reserved)
}

// predictOutcome returns the only later outcome that p can get at blockTime. It is not_authorized if there is none.
func (p *openPayment) predictOutcome(blockTime types.Deadline, decision types.Transfer, isDecided bool) types.Outcome {
	isByPayee := p.Kind == types.ItemHold && decision.From.Member == p.To.Member
	switch {
	case p.Deadline < blockTime:
		return types.OutcomeTimedOut
	case !isDecided && p.Kind == types.ItemQueued, decision.Kind == types.ItemAccept && isByPayee:
		return types.OutcomeSettled
	case decision.Kind == types.ItemReject && isByPayee:
		return types.OutcomeRejectedByPayee
	case decision.Kind == types.ItemCancel && p.Kind == types.ItemQueued && decision.From.Member == p.From.Member:
		return types.OutcomeCanceled
	}
	return types.OutcomeNotAuthorized
}

// checkReservedAmounts compares the ledger of p, at a height of the history, with the open holds.
func (c *Cluster) checkReservedAmounts(p *process, height uint64) {
	h := &c.history
	funds, registry, _ := p.replica.Ledger.ListFunds(h.accounts)
	for index := range funds {
		expected := h.reserved[height][index]
		if registry.Height == height && (funds[index].Reserved != expected || expected > h.balances[height][index]) {
			c.reportViolation(PropertyConservation, "%v has %+v in %v at height %d, and the open holds have reserved %d",
				p.host, funds[index], h.accounts[index], height, expected)
		}
	}
}
