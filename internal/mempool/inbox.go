package mempool

import (
	"errors"
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/fairqueue"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/schedule"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

const (
	// uncreditedBytes is what all validators together may forward unasked at once.
	uncreditedBytes    = 16 << 20
	minUncreditedBytes = 32 << 10
	// creditBytes is what one credit lets a node with a backlog forward.
	creditBytes = 1 << 20
	// Credits are granted while the open ones and the queued bytes of used ones are
	// below this. Unasked bytes do not count, or one flood would withhold all credits.
	creditThresholdBytes = 4 * creditBytes
	// Above maxInboxBytes, a sender is accepted only up to its share of it, plus its credit.
	maxInboxBytes = 24 << 20
)

var errForgedTransaction = errors.New("a forwarded transaction has an invalid signature")

// forwarded carries transactions from their ingress node to a view's leader.
type forwarded struct {
	view types.View
	// checkedHeight is the height up to which history has none of the IDs.
	checkedHeight uint64
	// hasBacklog says that the sender now waits for a credit.
	hasBacklog   bool
	transactions []byte
}

func (f *forwarded) Code(c *codec.Coder) {
	f.view.Code(c)
	c.Uint64(&f.checkedHeight)
	c.Bool(&f.hasBacklog)
	c.Rest(&f.transactions)
}

// viewQueue holds what was forwarded for one view that this validator leads.
type viewQueue struct {
	transactions fairqueue.Queue[types.NodeID, ledger.Candidate]
	sizeBytes    int
	senderBytes  map[types.NodeID]int
	// backlogged senders wait for a credit, and credited ones have not used theirs.
	backlogged, credited []wire.Peer
	lastCreditAt         time.Duration
	// creditedBytes and senderCreditedBytes count the queued bytes that used a credit.
	creditedBytes       int
	senderCreditedBytes map[types.NodeID]int
}

// Inbox is the leader's side of forwarding. It is fair between senders, and
// paces those with a backlog to the speed at which the block is built. Ingress
// nodes forward again in each view, so nothing is kept for a later one.
type Inbox struct {
	ctx       *loop.Context
	peers     *peers.Table
	onArrival func()
	turn      schedule.Turn
	queues    map[types.View]*viewQueue
}

// NewInbox returns an inbox that calls onArrival after each accepted message.
func NewInbox(ctx *loop.Context, table *peers.Table, onArrival func()) *Inbox {
	inbox := &Inbox{ctx: ctx, peers: table, onArrival: onArrival, queues: map[types.View]*viewQueue{}}
	ctx.HandlePayload(wire.KindTransactions, inbox.handleForwarded)
	return inbox
}

// HandleTurn drops the transactions of earlier views.
func (i *Inbox) HandleTurn(turn schedule.Turn) {
	i.turn = turn
	maps.DeleteFunc(i.queues, func(view types.View, _ *viewQueue) bool { return view < turn.View })
}

func (i *Inbox) getQueue(view types.View) *viewQueue {
	if i.queues[view] == nil {
		i.queues[view] = &viewQueue{senderBytes: map[types.NodeID]int{}, senderCreditedBytes: map[types.NodeID]int{}}
	}
	return i.queues[view]
}

func (i *Inbox) handleForwarded(sender wire.Peer, payload []byte) error {
	var message forwarded
	if err := codec.Decode(payload, &message); err != nil {
		return err
	}
	if i.ctx.IsBlocked(sender.Node) || message.view < i.turn.View || !i.turn.IsNear(message.view) || !i.peers.IsSelf(i.turn.FindLeader(message.view)) {
		return nil
	}
	queue := i.getQueue(message.view)
	allowanceBytes, previousBytes := 0, queue.sizeBytes
	if slices.Contains(queue.credited, sender) {
		queue.credited, allowanceBytes = removePeer(queue.credited, sender), creditBytes
	}
	if queue.backlogged = removePeer(queue.backlogged, sender); message.hasBacklog {
		queue.backlogged = append(queue.backlogged, sender)
	}
	shareBytes := maxInboxBytes/len(i.turn.Set.Validators()) + allowanceBytes
	for rest := message.transactions; len(rest) > 0 && (queue.sizeBytes < maxInboxBytes || queue.senderBytes[sender.Node] < shareBytes); {
		transaction, next, err := types.ParseRawTransaction(rest)
		if err != nil {
			return err
		}
		queue.transactions.Push(sender.Node, ledger.Candidate{Bytes: transaction.Bytes, CheckedHeight: message.checkedHeight, Sender: sender.Node})
		queue.sizeBytes += len(transaction.Bytes)
		queue.senderBytes[sender.Node] += len(transaction.Bytes)
		rest = next
	}
	if queue.sizeBytes > previousBytes {
		i.ctx.SetMessageCost(len(message.transactions) - (queue.sizeBytes - previousBytes))
	}
	queue.addCreditedBytes(sender.Node, min(allowanceBytes, queue.sizeBytes-previousBytes))
	i.onArrival()
	return nil
}

func (q *viewQueue) addCreditedBytes(sender types.NodeID, deltaBytes int) {
	q.creditedBytes += deltaBytes
	q.senderCreditedBytes[sender] += deltaBytes
}

func removePeer(list []wire.Peer, removed wire.Peer) []wire.Peer {
	return slices.DeleteFunc(list, func(peer wire.Peer) bool { return peer == removed })
}

// SizeBytes returns how much is available for the current view, counting one
// credit for each sender that waits for it.
func (i *Inbox) SizeBytes() int {
	queue := i.getQueue(i.turn.View)
	if len(queue.credited) > 0 {
		return queue.sizeBytes
	}
	return queue.sizeBytes + len(queue.backlogged)*creditBytes
}

// Take removes about limitBytes of the current view's transactions, and asks
// backlogged senders to replace them.
func (i *Inbox) Take(limitBytes int) []ledger.Candidate {
	if limitBytes == 0 {
		return nil
	}
	queue := i.getQueue(i.turn.View)
	var taken []ledger.Candidate
	for takenBytes := 0; takenBytes < limitBytes && queue.transactions.Len() > 0; {
		sender, transaction := queue.transactions.Pop()
		if !i.ctx.IsBlocked(sender) {
			taken = append(taken, transaction)
			takenBytes += len(transaction.Bytes)
		}
		queue.sizeBytes -= len(transaction.Bytes)
		queue.senderBytes[sender] -= len(transaction.Bytes)
		if queue.creditedBytes > 0 {
			queue.addCreditedBytes(sender, -min(len(transaction.Bytes), queue.senderCreditedBytes[sender]))
		}
	}
	if len(taken) == 0 || queue.creditedBytes == 0 && i.ctx.Elapsed()-queue.lastCreditAt >= i.ctx.Slot/8 {
		// No credited transaction is left, so the open credits are held by stalled senders.
		queue.credited = nil
	}
	for len(queue.backlogged) > 0 && queue.creditedBytes+len(queue.credited)*creditBytes < creditThresholdBytes {
		queue.lastCreditAt = i.ctx.Elapsed()
		i.peers.Send(queue.backlogged[0], wire.KindTransactionCredit, codec.Encode(&i.turn.View))
		queue.credited, queue.backlogged = append(queue.credited, queue.backlogged[0]), queue.backlogged[1:]
	}
	return taken
}

// BlockForgers ignores the senders of the candidates that BuildBatches has found
// forged. A correct node verifies what it forwards.
func (i *Inbox) BlockForgers(candidates []ledger.Candidate) {
	for _, candidate := range candidates {
		if candidate.IsForged {
			i.ctx.BlockNode(candidate.Sender, errForgedTransaction)
		}
	}
}
