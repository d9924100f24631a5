package main

import (
	"math/rand/v2"
	"sync"
	"time"

	"marlowe.example/marrow/types"
)

// maxHoldSlots bounds most deadlines, so that the fault halt outlasts them.
const maxHoldSlots = 20

var reasonCodes = []types.ReasonCode{{'A', 'C', '0', '4'}, {'D', 'U', 'P', 'L'}, {'X'}}

// pickDeadline can return a time that has passed, or that equals a block time.
func pickDeadline(maxDuration time.Duration) types.Deadline {
	limit := time.Now().Add(rand.N(maxDuration) - *slot)
	if drawPercent(30) {
		limit = genesis.Time.Add(limit.Sub(genesis.Time).Truncate(*slot))
	}
	return types.Deadline(limit.UnixMilli())
}

// addRandomTerms makes t a hold or a queued payment.
func addRandomTerms(t *types.Transfer) {
	t.Kind, t.Terms = types.ItemHold, types.Terms{Deadline: pickDeadline(maxHoldSlots * *slot)}
	if drawPercent(50) {
		t.Kind, t.Priority = types.ItemQueued, pickRandom([]uint8{0, 0, 0, 1, 255})
	}
}

// pickQueueAccount returns one of few accounts, so that their queues form cycles.
func pickQueueAccount(m *member) types.Account {
	return types.Account{Member: m.name, Number: 38 + rand.Uint32N(2)}
}

func pickQueueMember() *member { return members[rand.IntN(5)] }

// buildOpenTransaction mixes holds, queued payments and plain transfers of m.
func buildOpenTransaction(m *member) *signedTransaction {
	transfers := make([]types.Transfer, 1+pickSkewed(6))
	for index := range transfers {
		transfer := &transfers[index]
		if *transfer = buildTransfer(m); index == 0 || drawPercent(80) {
			addRandomTerms(transfer)
		}
		if drawPercent(45) {
			transfer.From, transfer.To = pickQueueAccount(m), pickQueueAccount(pickQueueMember())
			transfer.Amount = 1 + rand.Uint64N(3*genesis.Members[0].OtherBalance)
		} else if transfer.Kind != 0 && drawPercent(10) {
			// The payment can outlast the retention of its block, and the ledger's memory of its ID.
			transfer.Deadline = pickDeadline(2 * idRetention)
		}
	}
	if last := len(transfers) - 1; drawPercent(5) {
		// The resolution is in the transaction of its payment.
		transfers[last].To.Member = m.name
		transfers[last].To.Number %= genesis.Members[0].AccountCount
		transfers = append(transfers, buildAction(m.name, &transfers[last]))
	}
	return signTransaction(m, types.Transaction{Transfers: transfers})
}

// buildAction returns a resolution or a message of signer, which can be too early, too late or not authorized.
func buildAction(signer string, payment *types.Transfer) types.Transfer {
	payer, reason, attempt := payment.From.Member, pickRandom(reasonCodes), 1+pickSkewed(3)
	subject := *payment
	if drawPercent(15) {
		subject.ID = pickRandom(append(listSecondaryIDs(payment), payment.ID))
	}
	switch {
	case drawPercent(10) && signer == payer:
		return types.NewRecall(subject, reason, attempt)
	case drawPercent(10) && signer == payment.To.Member:
		return types.NewRecallRefusal(subject, reason, attempt)
	case signer == payer && (payment.Kind == types.ItemQueued) == drawPercent(90):
		return types.NewCancel(payer, subject.ID, attempt)
	case drawPercent(70):
		return types.NewAccept(signer, payer, subject.ID, attempt)
	}
	return types.NewReject(signer, payer, subject.ID, reason, attempt)
}

func findMember(name string) *member {
	for _, m := range members {
		if m.name == name {
			return m
		}
	}
	return nil
}

// submitOpenPayments sends holds and queued payments, and meanwhile competing resolutions through other nodes.
func submitOpenPayments() {
	var batch []*signedTransaction
	for range 1 + rand.IntN(16) {
		batch = append(batch, buildOpenTransaction(pickRandom([]*member{pickMember(), pickQueueMember()})))
	}
	var workers sync.WaitGroup
	workers.Go(func() { submitUntilDecided(batch) })
	for range 2 {
		workers.Go(func() {
			time.Sleep(rand.N(6 * *slot))
			if actions := buildActions(batch); len(actions) > 0 {
				submitUntilDecided(actions)
			}
		})
	}
	workers.Wait()
	if actions := buildActions([]*signedTransaction{pickSent(), pickSent()}); len(actions) > 0 {
		submitUntilDecided(actions)
	}
}

func buildActions(batch []*signedTransaction) (actions []*signedTransaction) {
	for _, t := range batch {
		for index := range t.Transfers {
			payment := &t.Transfers[index]
			signer := findMember(payment.To.Member)
			if (payment.Kind == types.ItemQueued) == drawPercent(85) {
				signer = t.signer
			} else if drawPercent(5) {
				signer = pickMember()
			}
			if isPayment(payment) && drawPercent(45) {
				actions = append(actions, signTransaction(signer, types.Transaction{Transfers: []types.Transfer{buildAction(signer.name, payment)}}))
			}
		}
	}
	return actions
}
