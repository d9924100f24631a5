package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	maxPaymentAmount = 10_00
	// rankMultiplier is a prime above types.MaxGenesisAccounts. It scatters the
	// busy accounts over the members and over the nodes' memory.
	rankMultiplier = 2_654_435_761
	// overdraftWidth transfers of overdraftPercent of the initial balance race for one account.
	overdraftWidth   = 3
	overdraftPercent = 60
)

// transaction is a transaction from its scheduling to its final answer.
type transaction struct {
	types.Transaction
	kind       record.Kind
	sequence   uint64
	encoded    []byte
	isFinished bool
	// hasWrongFormat is set once the network has left the format of encoded.
	hasWrongFormat bool
	// hasCopy is set if another transaction must get the same signature.
	hasCopy bool
	// isApplied is shared by the transactions with the same IDs, which move money once.
	isApplied *atomic.Bool
	// plan is set if the transfers are holds and no repeats. Once it is sent, holds has one element for each.
	plan  *payeePlan
	holds []hold
}

func (t *transaction) isInvalid() bool {
	return t.kind != record.KindPayment && slices.Contains(record.InvalidKinds, t.kind)
}

func (t *transaction) copyForRepeat() transaction {
	repeat := *t
	repeat.plan = nil
	return repeat
}

func computeExpiry(sendTime time.Time) time.Time {
	return sendTime.Add(client.DefaultLifetime).Truncate(time.Millisecond)
}

// workload draws unsigned transactions. Apart from the IDs, the expiries and the deadlines,
// they depend only on the seed.
type workload struct {
	profile  *Profile
	accounts *accountTable
	random   *rand.Rand
	zipf     *rand.Zipf
	ids      *idSource
	// scheduled and expiry are those of the current tick, and delayed has what that tick adds for later.
	scheduled, expiry time.Time
	delayed           []delayedTransaction
	// payingMembers, unless empty, has the indexes of the only members that pay.
	payingMembers []uint32
	// oldPayments wait to be sent again. Their expiries ascend.
	oldPayments []transaction
}

func newWorkload(profile *Profile, accounts *accountTable, seed uint64, start time.Time) *workload {
	random := rand.New(rand.NewPCG(seed, uint64(accounts.shard.Index)))
	return &workload{
		profile: profile, accounts: accounts, random: random,
		zipf: rand.NewZipf(random, profile.Skew, 1, uint64(len(accounts.changes)-1)),
		ids:  newIDSource(start, accounts.shard.Index, profile.HasCounterIDs),
	}
}

// drawTick returns payments with at least transferCount transfers in all, and
// the further transactions that the profile adds to them.
func (w *workload) drawTick(scheduled time.Time, transferCount int) (payments, extras []*transaction, drawnCount int) {
	w.scheduled, w.expiry, w.delayed = scheduled, computeExpiry(scheduled), nil
	for drawnCount < transferCount {
		var payment *transaction
		if w.drawChance(w.profile.BatchRatio) {
			payment = w.drawTransaction(record.KindPayment, w.profile.BatchSize)
			payment.IsAtomic = w.drawChance(0.5)
		} else {
			payment = w.drawTransaction(record.KindPayment, w.profile.TransfersPerTransaction)
		}
		if !payment.IsAtomic && w.drawChance(w.profile.HoldRatio) {
			w.convertToHolds(payment)
		}
		if w.drawChance(w.profile.DetailsRatio) {
			w.accounts.addDetails(&payment.Transfers[0])
		}
		if w.drawChance(w.profile.SecondaryIDRatio) {
			payment.Transfers[0].SecondaryIDs = types.SecondaryIDs{w.ids.drawID(), w.ids.drawID()}
			extras = append(extras, w.drawRepeatedReferences()...)
		}
		payments, drawnCount = append(payments, payment), drawnCount+len(payment.Transfers)
		if w.drawChance(w.profile.DuplicateRatio) {
			extras = append(extras, w.drawDuplicates(payment)...)
		}
		if w.drawChance(w.profile.InvalidRatio) {
			extras = append(extras, w.drawInvalid())
		}
		if w.drawChance(w.profile.OverdraftRatio) {
			extras = append(extras, w.drawOverdrafts()...)
		}
		if w.drawChance(w.profile.OldIDRatio) {
			w.oldPayments = append(w.oldPayments, payment.copyForRepeat())
		}
		if w.drawChance(w.profile.QueueRatio) {
			extras = append(extras, w.drawQueueTraffic()...)
		}
	}
	return payments, append(extras, w.takeOldPayments()...), drawnCount
}

// takeOldPayments returns the payments that have reached Profile.OldIDAge, with the present expiry.
func (w *workload) takeOldPayments() (due []*transaction) {
	for len(w.oldPayments) > 0 && w.expiry.Sub(w.oldPayments[0].Expiry) >= w.profile.OldIDAge.Duration {
		payment := w.oldPayments[0]
		if payment.Expiry = w.expiry; payment.kind == record.KindPayment {
			payment.kind = record.KindResigned
		}
		due, w.oldPayments = append(due, &payment), w.oldPayments[1:]
	}
	return due
}

func (w *workload) drawChance(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

func (w *workload) drawAccountIndex() uint32 {
	var rank uint64
	switch {
	case w.drawChance(w.profile.HotRatio):
	case w.profile.Skew == 0:
		rank = w.random.Uint64N(uint64(len(w.accounts.changes)))
	default:
		rank = w.zipf.Uint64()
	}
	return uint32(rank * rankMultiplier % uint64(len(w.accounts.changes)))
}

func (w *workload) drawPayer() types.Account {
	return w.accounts.getAccount(w.mapToPayer(w.drawAccountIndex()))
}

// mapToPayer returns the index of a paying member's account that has the same number as the one at index.
func (w *workload) mapToPayer(index uint32) uint32 {
	if len(w.payingMembers) == 0 {
		return index
	}
	accountCount := w.accounts.shard.AccountCount
	return w.payingMembers[int(index/accountCount)%len(w.payingMembers)]*accountCount + index%accountCount
}

func (w *workload) drawTransfer(from types.Account) types.Transfer {
	toIndex := w.drawAccountIndex()
	to := w.accounts.getAccount(toIndex)
	if to == from {
		to = w.accounts.getAccount((toIndex + 1) % uint32(len(w.accounts.changes)))
	}
	return types.Transfer{ID: w.ids.drawID(), From: from, To: to, Amount: 1 + w.random.Uint64N(maxPaymentAmount)}
}

// singleTransaction is one allocation for a transaction with one transfer.
type singleTransaction struct {
	transaction
	transfers [1]types.Transfer
	isApplied atomic.Bool
}

// newTransaction leaves the expiry unset.
func newTransaction(kind record.Kind, first types.Transfer) *transaction {
	single := &singleTransaction{transfers: [1]types.Transfer{first}}
	t := &single.transaction
	t.Member, t.Transfers, t.kind, t.isApplied = first.From.Member, single.transfers[:], kind, &single.isApplied
	return t
}

func (w *workload) newTransaction(kind record.Kind, first types.Transfer) *transaction {
	t := newTransaction(kind, first)
	t.Expiry = w.expiry
	return t
}

// drawTransaction draws a sender, and for further transfers other accounts of its member.
func (w *workload) drawTransaction(kind record.Kind, transferCount int) *transaction {
	t := w.newTransaction(kind, w.drawTransfer(w.drawPayer()))
	for t.Transfers = slices.Grow(t.Transfers, transferCount-1); len(t.Transfers) < transferCount; {
		from := w.drawPayer()
		from.Member = t.Member
		t.Transfers = append(t.Transfers, w.drawTransfer(from))
	}
	return t
}

func (w *workload) drawDuplicates(payment *transaction) []*transaction {
	duplicate := payment.copyForRepeat()
	switch w.random.IntN(3) {
	case 0:
		duplicate.kind, duplicate.hasCopy, payment.hasCopy = record.KindDuplicate, true, true
	case 1:
		duplicate.kind, duplicate.Expiry = record.KindResigned, payment.Expiry.Add(time.Second)
	default:
		original := w.drawTransaction(record.KindConflict, 1)
		duplicate = *original
		duplicate.Transfers = slices.Clone(original.Transfers)
		duplicate.Transfers[0].Amount++
		return []*transaction{original, &duplicate}
	}
	return []*transaction{&duplicate}
}

// drawRepeatedReferences returns two concurrent transfers with one secondary ID, and adds a third to oldPayments.
func (w *workload) drawRepeatedReferences() []*transaction {
	transfer := w.drawTransfer(w.drawPayer())
	transfer.SecondaryIDs[0] = w.ids.drawID()
	repeats := make([]*transaction, 3)
	for index := range repeats {
		transfer.ID = w.ids.drawID()
		repeats[index] = w.newTransaction(record.KindRepeatedReference, transfer)
	}
	w.oldPayments = append(w.oldPayments, *repeats[2])
	return repeats[:2]
}

// drawInvalid leaves the kinds that concern the signature to signTransaction.
func (w *workload) drawInvalid() *transaction {
	invalid := w.drawTransaction(record.InvalidKinds[w.random.IntN(len(record.InvalidKinds))], 1)
	switch invalid.kind {
	case record.KindUnknownAccount:
		invalid.Transfers[0].To.Number = math.MaxUint32
	case record.KindExpired:
		invalid.Expiry = time.UnixMilli(1)
	case record.KindExpiryTooFar:
		invalid.Expiry = invalid.Expiry.AddDate(1, 0, 0)
	case record.KindOverflow:
		invalid.Transfers[0].Amount = math.MaxUint64
	}
	return invalid
}

func (w *workload) drawOverdrafts() []*transaction {
	from := w.accounts.getAccount(w.random.Uint32N(uint32(len(w.accounts.changes))))
	overdrafts := make([]*transaction, overdraftWidth)
	for index := range overdrafts {
		transfer := w.drawTransfer(from)
		transfer.Amount = max(1, w.accounts.members[0].OtherBalance/100*overdraftPercent)
		overdrafts[index] = w.newTransaction(record.KindOverdraft, transfer)
		if w.drawChance(w.profile.HoldRatio) {
			w.convertToHolds(overdrafts[index])
		}
	}
	return overdrafts
}
