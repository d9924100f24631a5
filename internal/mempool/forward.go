package mempool

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/fairqueue"
	"marlowe.example/marrow/internal/schedule"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// Of every fairTurnInterval forwarded transactions, one is the next member's, so
// that a backlog delays no other member. The rest are the oldest, so that the
// busiest member's transactions are final before its clients time out.
const fairTurnInterval = 4

// HandleTurn forwards every pending transaction to the new leader.
func (p *Pool) HandleTurn(turn schedule.Turn) {
	p.unsent, p.overdue = fairqueue.Queue[string, *entry]{}, slices.Clone(p.entries)
	p.turn, p.isAwaitingCredit, p.isForwardingComplete = turn, false, false
	for _, pending := range p.entries {
		pending.isSent = false
		p.unsent.Push(pending.member, pending)
	}
	p.forwardUncredited()

	// The last message is timed to reach the leader just before it seals by its own
	// clock. The one before keeps the last segments, which the votes wait for, small.
	slot := p.ctx.Slot
	roundTrip, clockOffset := p.peers.GetTiming(turn.Leader)
	lastDelay := turn.SealAt - p.ctx.Elapsed() - roundTrip/2 - min(max(clockOffset, -slot/4), slot/4) - slot/64
	p.ctx.After(lastDelay-slot/50-time.Duration(p.ctx.Random().Int64N(int64(slot/32))), p.forwardUncredited)
	p.ctx.After(lastDelay, func() {
		if p.turn.View == turn.View {
			p.forwardUncredited()
			p.isForwardingComplete = lastDelay > slot/4
		}
	})
}

// scheduleForwarding lets transactions collect, so that the leader gets a few
// messages per node and slot.
func (p *Pool) scheduleForwarding() {
	if !p.isScheduled {
		p.isScheduled = true
		p.ctx.After(p.ctx.Slot/8, func() {
			p.isScheduled = false
			p.forwardUncredited()
		})
	}
}

func (p *Pool) forwardUncredited() {
	if p.unsent.Len() > 0 && !p.isAwaitingCredit && !p.isForwardingComplete {
		p.forward(min(max(uncreditedBytes/len(p.turn.Set.Validators()), minUncreditedBytes), creditBytes))
	}
}

func (p *Pool) handleCredit(peer wire.Peer, view *types.View) {
	if *view == p.turn.View && peer.Node == p.turn.Leader && p.isAwaitingCredit {
		p.forward(creditBytes)
	}
}

func (p *Pool) forward(limitBytes int) {
	var selected [][]byte
	sizeBytes := 0
	for sizeBytes < limitBytes && p.unsent.Len() > 0 {
		var pending *entry
		if len(p.overdue) > 0 && len(selected)%fairTurnInterval != 0 {
			pending, p.overdue = p.overdue[0], p.overdue[1:]
		} else {
			_, pending = p.unsent.Pop()
		}
		if pending.unresolvedCount > 0 && !pending.isSent {
			pending.isSent = true
			selected = append(selected, pending.transaction.Bytes)
			sizeBytes += len(pending.transaction.Bytes)
		}
	}
	p.isAwaitingCredit = p.unsent.Len() > 0
	payload := slices.Grow(codec.Encode(&forwarded{view: p.turn.View, checkedHeight: p.tip.Height, hasBacklog: p.isAwaitingCredit}), sizeBytes)
	for _, transaction := range selected {
		payload = append(payload, transaction...)
	}
	p.peers.SendTo(p.turn.Leader, wire.KindTransactions, payload)
}
