package load

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	// answersPerRequest lets a node verify the first answers to a block's holds while the payee signs the others.
	answersPerRequest = 256
	// reconnectDelay separates the calls of a client that has used up its attempts.
	reconnectDelay = 100 * time.Millisecond
)

// rejectionReason is ISO 20022's code for a closed account.
var rejectionReason = types.ReasonCode{'A', 'C', '0', '4'}

// hold is one hold of the shard. The times are those of record.FinalReceipt.
type hold struct {
	*payeePlan
	noticed, answered atomic.Int64
}

// payee follows one member's events, and answers the shard's holds among them.
type payee struct {
	*Generator
	member string
	// position is the index in Submitters of the member's client.
	position int

	mutex sync.Mutex
	// batch collects the holds that arrive within one tickInterval. It is nil until the first.
	batch *answerBatch
}

type answerBatch struct {
	notices []record.Notice
	// answers have the same indexes as holds.
	answers []types.Transfer
	holds   []*hold
	due     time.Time
}

// registerHolds must precede the send of t, which has a plan.
func (g *Generator) registerHolds(t *transaction) {
	t.holds = make([]hold, len(t.Transfers))
	for index := range t.holds {
		t.holds[index].payeePlan = t.plan
		g.unnoticedHolds.Store(t.Transfers[index].ID, &t.holds[index])
	}
}

// startPayees follows the events of each member that gets holds. The result ends that, and leaves the scheduled answers running.
func (g *Generator) startPayees(ctx context.Context) (stop func()) {
	streamCtx, cancel := context.WithCancel(ctx)
	var streams sync.WaitGroup
	payingMembers := g.listPayingMembers()
	for index, member := range g.Genesis.Members {
		if g.Profile.HoldRatio > 0 && (len(payingMembers) == 0 || slices.Contains(payingMembers, uint32(index))) {
			p := &payee{Generator: g, member: member.Name, position: g.findMemberPosition(member.Name)}
			watch := g.Submitters[p.position].client.WatchIncomingHolds
			if float64(index) < g.Profile.AllEventsRatio*float64(len(g.Genesis.Members)) {
				watch = g.Submitters[p.position].client.WatchEvents
			}
			streams.Go(func() { p.followEvents(streamCtx, watch, func(event *client.Event) { p.handleEvent(ctx, event) }) })
		}
	}
	return func() {
		cancel()
		streams.Wait()
	}
}

type watchFunction func(context.Context, client.EventQuery, func(*client.Event) error) error

func (p *payee) followEvents(ctx context.Context, watch watchFunction, handle func(*client.Event)) {
	query := client.EventQuery{Member: p.member, Cursor: strconv.FormatUint(p.OpeningHeight, 10)}
	for {
		err := watch(ctx, query, func(event *client.Event) error {
			handle(event)
			query.Cursor = event.GetResumeCursor()
			return nil
		})
		p.checkResponse(record.UnknownNode, "events of "+p.member, err)
		if !devnet.SleepFor(ctx, reconnectDelay) {
			return
		}
	}
}

func (p *payee) handleEvent(ctx context.Context, event *client.Event) {
	if event.Status != types.StatusReserved || event.To.Member != p.member || !p.Shard.OwnsAccount(event.From) {
		return
	}
	now := time.Now()
	amount, err := types.ParseAmount(event.Amount, p.Genesis.Decimals)
	p.ReportProblem(err)
	notice := record.Notice{Height: event.Height, Transfer: record.Transfer{
		ID: event.ID, From: event.From, To: event.To, Amount: amount, Memo: event.Memo, Details: event.Details,
		Kind: event.ItemKind, Terms: event.Terms,
	}}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.batch == nil {
		p.batch = new(answerBatch)
		p.delayedSends.Go(func() { p.sendBatch(ctx) })
	}
	p.batch.notices, p.batch.due = append(p.batch.notices, notice), now.Add(p.Profile.PayeeDelay.Duration)
	// The checker reports a notice that repeats, or is of no sent hold.
	if value, isFirst := p.unnoticedHolds.LoadAndDelete(event.ID); isFirst {
		value.(*hold).noticed.Store(int64(record.NewTime(now)))
		p.planAnswers(ctx, value.(*hold), event)
	}
}

// planAnswers requires mutex.
func (p *payee) planAnswers(ctx context.Context, h *hold, event *client.Event) {
	payer, due := event.From.Member, p.batch.due
	sendToNextNode := func(due time.Time, answer types.Transfer) {
		p.sendLater(ctx, due, (p.position+1)%len(p.Submitters), newTransaction(record.KindResolution, answer))
	}
	answer := types.NewAccept(p.member, payer, event.ID, 1)
	switch h.behavior {
	case behaviorSilence:
		return
	case behaviorAcceptAtDeadline:
		sendToNextNode(event.Deadline.Time().Add(h.deadlineOffset), answer)
		return
	case behaviorReject:
		answer = types.NewReject(p.member, payer, event.ID, rejectionReason, 1)
	case behaviorAcceptAndReject:
		sendToNextNode(due, types.NewReject(p.member, payer, event.ID, rejectionReason, 1))
	case behaviorAcceptTwice:
		sendToNextNode(due, types.NewAccept(p.member, payer, event.ID, 2))
	case behaviorAcceptAfterPayer:
		sendToNextNode(time.Now(), types.NewAccept(payer, payer, event.ID, 2))
		sendToNextNode(time.Now(), types.NewCancel(payer, event.ID, 1))
	}
	p.batch.answers, p.batch.holds = append(p.batch.answers, answer), append(p.batch.holds, h)
}

// sendBatch closes the batch after tickInterval, and sends its answers Profile.PayeeDelay after its last hold has arrived.
func (p *payee) sendBatch(ctx context.Context) {
	devnet.SleepFor(ctx, tickInterval)
	p.mutex.Lock()
	batch := p.batch
	p.batch = nil
	p.mutex.Unlock()
	record.Notices.Append(p.Writer, batch.notices...)
	if !devnet.SleepFor(ctx, time.Until(batch.due)) {
		return
	}
	now := record.Now()
	for _, h := range batch.holds {
		h.answered.Store(int64(now))
	}
	var transactions []*transaction
	for answers := range slices.Chunk(batch.answers, p.Profile.AnswersPerTransaction) {
		t := newTransaction(record.KindResolution, answers[0])
		t.Transfers, transactions = answers, append(transactions, t)
	}
	requestSize := cmp.Or(p.Profile.TransactionsPerRequest, max(1, answersPerRequest/p.Profile.AnswersPerTransaction))
	for request := range slices.Chunk(transactions, requestSize) {
		p.sendLater(ctx, batch.due, p.position, request...)
	}
}

// sendLater sets the expiries of transactions, and passes them to Submitters[position] at due. It is safe for concurrent use.
func (g *Generator) sendLater(ctx context.Context, due time.Time, position int, transactions ...*transaction) {
	g.delayedSends.Go(func() {
		if !devnet.SleepFor(ctx, time.Until(due)) {
			return
		}
		for _, t := range transactions {
			t.Expiry = computeExpiry(time.Now())
		}
		g.numberTransactions(transactions)
		g.sendUntilFinal(ctx, record.NewTime(due), position, transactions, false)
	})
}
