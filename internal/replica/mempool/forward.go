package mempool

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// In a backlog, one of every fairTurnInterval forwarded transactions is the next
	// member's, so that it delays no other member. The rest are the oldest, so that the
	// busiest member's transactions are final before its clients time out.
	fairTurnInterval = 4
	// typicalBundleHeaderBytes cover the attestations of three archive nodes.
	typicalBundleHeaderBytes = 400
)

// bundle is forwarded transactions, until a block resolves them or they are lost.
type bundle struct {
	bundleKey
	// attested has the attestations once they suffice.
	attested             ledger.Bundle
	sequence             uint64
	entries              []*entry
	sizeBytes, itemCount int
	disseminator         types.NodeID
	// key is that of the batch, if isAcknowledged.
	key            broadcast.Key
	isAcknowledged bool
	// changedAt is when the bundle was built, sent or acknowledged.
	changedAt, sentAt time.Duration
	// timeout is for how long the disseminator keeps the bundle.
	timeout          time.Duration
	missedBlockCount int
}

type forwarding struct {
	turn schedule.Turn
	// unsent is oldest first. A backlog also puts unsent[:fairCount] into byMember, and then
	// both may have entries that were sent.
	unsent      []*entry
	unsentBytes int
	byMember    fairqueue.Queue[string, *entry]
	fairCount   int
	takenCount  int

	// unchecked are the new transactions, until queueNewEntries has seen them.
	unchecked      []*entry
	uncheckedBytes int

	// refused are the entries with isRefused.
	refused []*entry

	// bundles ascend by sequence.
	bundles      []*bundle
	lastSequence uint64
	// probedSequence is the last bundle whose delay has caused probes.
	probedSequence uint64
	nextProbeAt    time.Duration
	// messageBuffer is empty outside sendBundles.
	messageBuffer []byte
	// window has the unacknowledged bundles.
	window congestionWindow
	// failureCount counts the timeouts since a block last resolved an own transaction.
	failureCount int
	// prefersSelf makes this node the disseminator of its next message, if it is usable.
	prefersSelf                          bool
	sendTimer, deliveryTimer, hedgeTimer *loop.Trigger
	isolationMonitor                     *isolationMonitor
}

// HandleTurn times the next message for the new seal.
func (p *Pool) HandleTurn(turn schedule.Turn) {
	p.turn = turn
	p.scheduleForwarding()
}

func (p *Pool) queueEntry(pending *entry) {
	p.unsent, p.unsentBytes = append(p.unsent, pending), p.unsentBytes+len(pending.transaction.Bytes)
}

// scheduleForwarding lets transactions collect, so that a disseminator gets a few messages
// per node and slot. The last is timed so that its batch reaches the leader just before
// the seal. The one before keeps the last batches, which the votes wait for, small.
func (p *Pool) scheduleForwarding() {
	if len(p.unchecked) == 0 || p.turn.Schedule == nil {
		return
	}
	p.isolationMonitor.start()
	margin, disseminator := p.tuning.ForwardMargin, p.selectDisseminator()
	pathDelay := p.peers.Timing.EstimateLatency(disseminator)
	if disseminator != p.turn.Leader {
		pathDelay += max(pathDelay, p.peers.Timing.EstimateLatency(p.turn.Leader))
	}
	untilSeal, attestationDelay := getTimeUntilSeal(p.ctx, p.peers, p.turn), p.keepers.EstimateDelay()
	remaining := untilSeal - pathDelay - margin
	p.Admissions.setDeadline(remaining-attestationDelay, untilSeal)
	delay := p.getCollectionDelay(remaining)
	// What needs no other keeper can still follow in a later message.
	if remaining >= attestationDelay {
		remaining -= attestationDelay
	}
	switch {
	case p.batches.IsAtBudget():
		delay = 2 * p.tuning.CollectionDelay // The transactions would not reach the open block.
	case remaining > 3*margin:
		delay = min(delay, remaining-margin-time.Duration(p.ctx.Random().Int64N(int64(2*margin))))
	case remaining >= 0:
		delay = remaining
	}
	p.sendTimer.RunBy(p.ctx.Elapsed() + delay)
}

// hasFewUnchecked reports whether an attestation would add much to the new transactions.
func (p *Pool) hasFewUnchecked() bool { return p.uncheckedBytes < p.tuning.BundleBytes/2 }

// hasManyUnchecked reports whether the new transactions should go now, so that the next turn fits the window.
// Each turn searches all pending batches for copies, so the number of turns per block is bounded.
func (p *Pool) hasManyUnchecked() bool {
	const maxTurnsPerBlock = 64
	minBytes := max(p.tuning.MaxForwardedBytes/2, p.ctx.LastBlockBytes/maxTurnsPerBlock)
	return p.turn.Schedule != nil && p.uncheckedBytes >= minBytes
}

// getCollectionDelay gives a few transactions half of the time that remains until the last message of
// the slot, since each message costs every validator an attestation. The other half is for a retry.
// With several sites they get a third, because a cut of the site would strand them.
func (p *Pool) getCollectionDelay(remaining time.Duration) time.Duration {
	if !p.hasFewUnchecked() || !p.turn.GetNextRules().HasKeepers {
		return p.tuning.CollectionDelay
	}
	if remaining < 0 && remaining > -p.ctx.Slot/4 {
		remaining += p.ctx.Slot // The next view has yet to start.
	}
	if p.peers.Sites.IsWideArea() {
		remaining = min(remaining, p.ctx.Slot) * 2 / 3
	}
	return max(min(remaining, p.ctx.Slot)/2, p.tuning.CollectionDelay)
}

// isFirstFailover reports whether added is the first transaction in a while that needs another keeper. Its
// member's site may have failed, so finding keepers that answer can take several attempts.
func (p *Pool) isFirstFailover(added *Transaction) bool {
	if p.turn.Schedule == nil || !p.turn.GetNextRules().HasKeepers {
		return false
	}
	isFirst := p.peers.Sites.IsWideArea() && p.keepers.EstimateDelay() == 0 && !p.batches.IsAtBudget()
	return isFirst && p.turn.Registry().NeedsKeeper(&added.RawTransaction) &&
		!p.keepers.CanAttestLocally(added.MemberName)
}

// takeUnsent returns the next transaction to forward, or nil.
func (p *Pool) takeUnsent() *entry {
	for len(p.unsent) > 0 {
		var next *entry
		endsTurn := true
		if p.takenCount%fairTurnInterval == 0 && p.byMember.Len() > 0 {
			_, next = p.byMember.Pop()
			// The member with the oldest transaction has all other turns.
			endsTurn = next.transaction.MemberName != p.unsent[0].transaction.MemberName || p.byMember.CountKeys() == 1
		} else {
			next, p.unsent, p.fairCount = p.unsent[0], p.unsent[1:], max(p.fairCount-1, 0)
			p.unsentBytes -= len(next.transaction.Bytes)
		}
		if next.isUnresolved() && !next.isSent {
			next.isSent = true
			if endsTurn {
				p.takenCount++
			}
			return next
		}
	}
	p.unsent, p.byMember = nil, fairqueue.Queue[string, *entry]{}
	return nil
}

func (p *Pool) forwardTransactions() {
	// After a common restart, the backlog would delay the queries that the first block waits for.
	isStalled := p.ctx.Now().Sub(p.ctx.Genesis.SlotEnd(p.tip.Slot)) > p.ctx.Tuning().Admission.MaxTipAge
	if isStalled && p.peers.Claims.IsNetworkRecovering() {
		p.sendTimer.RunBy(p.ctx.Elapsed() + p.tuning.CollectionDelay/2)
		return
	}
	p.queueNewEntries()
	p.forwardUnsent()
}

// getForwardableBytes always admits one bundle in total, so that a light load never waits for the window.
func (p *Pool) getForwardableBytes() int {
	bundleBytes, inFlightBytes := p.tuning.BundleBytes, p.window.inFlightBytes
	unsentBytes, timelyBytes := p.countUnsentBundleBytes()
	freeBytes := p.window.getFreeBytes(p.tuning.MinForwardedBytes/len(p.turn.Set.Validators()), bundleBytes)
	maxBytes := min(getMaxForwardedBytes(p.ctx, p.turn), p.batches.EstimateFullBlockBytes()/4)
	return min(max(freeBytes, bundleBytes-inFlightBytes)-timelyBytes, maxBytes-inFlightBytes-unsentBytes)
}

// forwardUnsent sends as much as the window allows.
func (p *Pool) forwardUnsent() {
	limitBytes := p.getForwardableBytes()
	for ; p.unsentBytes > limitBytes && p.fairCount < len(p.unsent); p.fairCount++ {
		p.byMember.Push(p.unsent[p.fairCount].transaction.MemberName, p.unsent[p.fairCount])
	}
	var taken []*entry
	for limitBytes > 0 {
		next := p.takeUnsent()
		if next == nil {
			break
		}
		taken, limitBytes = append(taken, next), limitBytes-len(next.transaction.Bytes)
	}
	if len(taken) > 0 {
		p.attestBundles(p.buildBundles(taken))
	}
	if len(p.unsent) > 0 && len(p.unsentBundles) > 0 {
		p.sendTimer.RunBy(p.ctx.Elapsed() + p.keepers.GetHedgeDelay()) // A late bundle leaves the window.
	}
	p.Quota.setBlocked(len(p.unsent) > 0)
}

func (p *Pool) sendBundles(bundles []*bundle) {
	disseminator, hasBacklog := p.selectDisseminator(), len(p.unsent) > 0
	timeout := p.computeTimeout(hasBacklog)
	p.prefersSelf = false
	message := &forwarded{checkedHeight: p.tip.Height, timeoutMillis: uint32(timeout.Milliseconds()), hasBacklog: hasBacklog}
	message.records.Bundles = listBundleRecords(bundles)
	for _, sent := range bundles {
		p.lastSequence++
		sent.sequence, sent.disseminator, sent.changedAt, sent.timeout = p.lastSequence, disseminator, p.ctx.Elapsed(), timeout
		sent.sentAt = sent.changedAt
		start := len(p.messageBuffer)
		for _, pending := range sent.entries {
			p.messageBuffer = append(p.messageBuffer, pending.transaction.Bytes...)
		}
		message.bundles = append(message.bundles, forwardedBundle{sequence: sent.sequence, transactions: p.messageBuffer[start:]})
		p.window.inFlightBytes += sent.sizeBytes
	}
	p.bundles = append(p.bundles, bundles...)
	payload := codec.Append(make([]byte, 0, len(p.messageBuffer)+len(bundles)*typicalBundleHeaderBytes), message)
	p.messageBuffer = p.messageBuffer[:0]
	if other, isConnected := p.peers.FindPreferred(disseminator); isConnected && p.peers.IsSelf(disseminator) && p.peers.Role() == peers.RoleStandby {
		p.ctx.Send(other, wire.KindTransactions, payload) // SendTo would deliver message to this process.
	} else {
		p.peers.SendTo(disseminator, wire.KindTransactions, payload)
	}
	p.deliveryTimer.RunBy(p.ctx.Elapsed() + p.getAcknowledgmentDelay())
	p.hedgeTimer.RunBy(p.ctx.Elapsed() + p.tuning.HedgeDelay/2)
}

func (p *Pool) handleAcknowledgments(sender wire.Peer, received *acknowledgments) {
	for _, next := range *received {
		index, isFound := slices.BinarySearchFunc(p.bundles, next.sequence, func(sent *bundle, sequence uint64) int { return cmp.Compare(sent.sequence, sequence) })
		if !isFound || p.bundles[index].isAcknowledged || p.bundles[index].disseminator != sender.Node {
			continue
		}
		sent := p.bundles[index]
		delay := max(p.ctx.Elapsed()-sent.changedAt-getRoundInterval(p.ctx, p.batches), 0)
		if p.window.recordDelivery(sent.sizeBytes, delay); delay < p.window.getTargetDelay()/4 {
			p.Quota.setBlocked(false) // The window is still growing, and the path has no queue.
		}
		sent.key, sent.isAcknowledged, sent.changedAt = next.key, true, p.ctx.Elapsed()
		p.ctx.ExemptMessage()
	}
	if len(p.unsent) > 0 {
		p.forwardUnsent()
	}
}
