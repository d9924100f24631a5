package sim

import (
	"slices"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// twoPhasePayment is a hold of the load. Its sample ends when the payer's host has finalized the accept.
type twoPhasePayment struct {
	*sample
	hold types.Transfer
	// awaitedID is that of the hold, and then that of the last item in the transaction of its accept.
	awaitedID types.IDDigest
}

// holdState has the payments that wait for a block at each host: at the payee's for the hold, and at the payer's for the accept.
type holdState struct {
	incomingHolds, acceptedHolds map[*Host][]*twoPhasePayment
}

// submitHold sends a hold between two members with their own hosts. It has its own signature.
func (r *peakRun) submitHold() {
	payer, payee := r.clientHosts[r.clientRanks.Uint64()], r.clientHosts[r.clientRanks.Uint64()]
	payment := &twoPhasePayment{sample: &sample{submittedAt: r.getFaultTime(), transferCount: 1, ownHost: payer}}
	payment.hold = types.Transfer{
		ID: testnet.DrawUUID(r.random), From: testnet.NewAccount(int(payer.Node), 0), To: testnet.NewAccount(int(payee.Node), 0), Amount: 1,
		Kind: types.ItemHold, Terms: types.Terms{Deadline: types.NewDeadline(payer.process.Now().Add(2 * clientTimeout))},
	}
	payment.awaitedID, _ = r.submitItems(payer, payment.hold)
	r.result.samples, r.incomingHolds[payee] = append(r.result.samples, payment.sample), append(r.incomingHolds[payee], payment)
}

// submitItems sends one transaction of the member of h to h. It returns the ID of the last item.
func (r *peakRun) submitItems(h *Host, items ...types.Transfer) (types.IDDigest, *sample) {
	submitted := parseRequest(r.SignTransfers(int(h.Node), r.Registry().Slot, items...))
	tracked := &sample{submittedAt: r.getFaultTime(), transferCount: float64(len(submitted.transaction.Bytes)) / typicalTransferBytes, ownHost: h}
	r.result.transactionBytes += len(submitted.transaction.Bytes)
	r.submitWithRetries(submitted, tracked, minClientBackoff)
	return submitted.id, tracked
}

// takeFinalized removes and returns the payments of h whose awaited items are final up to tip.
func (r *peakRun) takeFinalized(byHost map[*Host][]*twoPhasePayment, h *Host, tip *types.Header) (finalized []*twoPhasePayment) {
	byHost[h] = slices.DeleteFunc(byHost[h], func(payment *twoPhasePayment) bool {
		payment.latency = r.getFaultTime() - payment.submittedAt
		height, hasOutcome := r.history.outcomeHeights[payment.awaitedID]
		if hasOutcome && height <= tip.Height {
			finalized = append(finalized, payment)
		}
		return hasOutcome && height <= tip.Height
	})
	return finalized
}

// updateHolds ends the payments whose accepts h has finalized, and schedules the answers to its new holds.
func (r *peakRun) updateHolds(h *Host, tip *types.Header) {
	for _, payment := range r.takeFinalized(r.acceptedHolds, h, tip) {
		payment.isSettled = true
	}
	if incoming := r.takeFinalized(r.incomingHolds, h, tip); len(incoming) > 0 {
		r.Schedule(r.config.PayeeDelay, func() { r.acceptHolds(h, incoming) })
	}
}

func (r *peakRun) acceptHolds(payee *Host, incoming []*twoPhasePayment) {
	for payments := range slices.Chunk(incoming, r.config.AnswersPerTransaction) {
		accepts := make([]types.Transfer, len(payments))
		for index, payment := range payments {
			accepts[index] = types.NewAccept(payment.hold.To.Member, payment.hold.From.Member, payment.hold.ID, 1)
		}
		lastID, tracked := r.submitItems(payee, accepts...)
		r.result.answers = append(r.result.answers, tracked)
		for _, payment := range payments {
			payment.awaitedID, r.acceptedHolds[payment.ownHost] = lastID, append(r.acceptedHolds[payment.ownHost], payment)
		}
	}
}

func (r *peakRun) hasOpenHold() bool {
	return r.config.PayeeDelay > 0 && slices.ContainsFunc(r.result.samples, func(tracked *sample) bool { return !tracked.isSettled })
}
