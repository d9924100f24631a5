package consensus

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/signer"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

const (
	probedLeaderCount = 16
	// calmLeaderCount of them get periodic probes while views end without timeouts.
	calmLeaderCount = 3
	// maxTimeoutRecipients bounds each of a repeat's two groups of recipients.
	maxTimeoutRecipients = 4

	backoffGrowth = 1.5
	backoffDecay  = 0.85
	maxBackoff    = 8
	// unusedBackoffDecay applies after a view that kept the unscaled limits.
	unusedBackoffDecay = 0.5
	// maxBackoffWithFinality keeps a validator whose clock is wrong from slowing
	// the view changes that need it.
	maxBackoffWithFinality = 2
)

// timeoutState is the progress of leaving the current view (rule 7).
type timeoutState struct {
	// reason is empty until the validator times out.
	reason         string
	isTimerExpired bool
	hasUsedBackoff bool
	timedOutAt     time.Duration
	hasProbed      bool
	share          *bls.Share
	repeatCount    int
	repeatAt       time.Duration
	collector      *collector
}

func (e *Engine) scaleTimeout(limit time.Duration) time.Duration {
	return time.Duration(float64(limit) * e.backoff)
}

// adjustBackoff runs on leaving a view, which shows that a quorum is reachable.
func (e *Engine) adjustBackoff() {
	hasFinalized := e.finalizedAt > e.current.enteredAt
	wasLeaderSlow := e.current.timeout.isTimerExpired && e.Peers.GetHealth(e.current.Leader) == peers.Healthy
	if hasFinalized || e.current.Set.ExceedsThird(e.current.Set.SumStake(e.failedLeaders)) {
		e.failedLeaders = nil
	}
	switch {
	case e.failedLeaders.Has(e.current.Leader):
		// These leaders may all be faulty, so another failure says nothing about the network.
	case wasLeaderSlow && hasFinalized:
		e.backoff = max(e.backoff, min(e.backoff*backoffGrowth, maxBackoffWithFinality))
	case wasLeaderSlow || !hasFinalized && e.ctx.Elapsed()-e.finalizedAt > 2*e.ctx.Slot && !e.mustSkipView():
		e.backoff = min(e.backoff*backoffGrowth, maxBackoff)
		e.failedLeaders.Add(e.current.Leader)
	case hasFinalized && !e.current.timeout.hasUsedBackoff:
		e.backoff = max(e.backoff*unusedBackoffDecay, 1)
	case hasFinalized:
		e.backoff = max(e.backoff*backoffDecay, 1)
	}
}

// isLive excludes a node that answers probes while it syncs, since it cannot lead.
func (e *Engine) isLive(node types.NodeID) bool {
	return e.Peers.GetHealth(node) <= peers.Slow
}

// listLeaders returns the distinct leaders of probedLeaderCount views from first.
func (e *Engine) listLeaders(first types.View) []types.NodeID {
	var leaders []types.NodeID
	for offset := range types.View(probedLeaderCount) {
		if leader := e.current.FindLeader(first + offset); !slices.Contains(leaders, leader) {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}

func (e *Engine) probeLeaders() { e.Peers.Probe(e.listLeaders(e.current.View)...) }

// probeNextLeaders looks far ahead only after a recent timeout: each probe wakes
// two processes, and a leader that stalls triggers probeLeaders anyway.
func (e *Engine) probeNextLeaders() {
	leaders := e.listLeaders(e.current.View)
	if e.current.View >= e.calmView {
		leaders = leaders[:min(len(leaders), calmLeaderCount)]
	}
	e.Peers.Probe(leaders...)
}

func (e *Engine) recordProgress(view types.View) {
	if view == e.current.View {
		e.current.progressAt = e.ctx.Elapsed()
	}
}

func (e *Engine) handleStreamFailure(view types.View, err error) {
	if view == e.current.View {
		e.timeOut("the leader's block was not accepted: " + err.Error())
	}
}

func (e *Engine) advanceTimeout() {
	current, now := e.current, e.ctx.Elapsed()
	state := &current.timeout
	if !e.Peers.Role().CanVote() {
		return
	}
	idleTime := now - current.progressAt
	state.hasUsedBackoff = state.hasUsedBackoff || idleTime > e.ctx.Slot/4 || now > current.SealAt+e.ctx.Slot/2
	// A leader that misses one segment may have failed together with its successors.
	if !state.hasProbed && idleTime > e.scaleTimeout(e.ctx.Slot*3/20) {
		state.hasProbed = true
		e.probeLeaders()
	}
	switch {
	case state.reason != "":
		e.surveyValidators()
		if state.share != nil && now >= state.repeatAt {
			e.sendTimeout()
		}
	case e.mustSkipView():
		e.timeOut("the view is skipped")
	case idleTime > e.scaleTimeout(e.ctx.Slot/4):
		state.isTimerExpired = true
		e.timeOut("the leader makes no progress")
	case now > current.SealAt+e.scaleTimeout(e.ctx.Slot/2):
		state.isTimerExpired = true
		e.timeOut("the leader has not finalized in time")
	case !e.isLive(current.Leader):
		e.timeOut("the leader is silent")
	}
}

// timeOut gives up on the current view. The validator still signs in it.
func (e *Engine) timeOut(reason string) {
	current := e.current
	if current.timeout.reason != "" || !e.Peers.Role().CanVote() {
		return
	}
	current.timeout.reason, current.timeout.timedOutAt = reason, e.ctx.Elapsed()
	e.timeoutCount++
	e.calmView = current.View + probedLeaderCount
	e.ctx.Logger.Debug("timed out", "view", current.View, "leader", current.Leader, "reason", reason)
	e.storeAndSign(signer.Request{Timeout: current.View}, func(response signer.Response, _ *Status) {
		current.timeout.share = response.Timeout
		e.update()
	})
}

// sendTimeout sends to the next live leader, then to ever more of them, and
// then also to all validators in turn. Recipients keep the shares, so any
// validator that a quorum reaches ends the view.
func (e *Engine) sendTimeout() {
	current := e.current
	state := &current.timeout
	payload := codec.Encode(&Timeout{Share: *state.share, Status: e.status})
	recipients := slices.DeleteFunc(e.listLeaders(current.View+1), func(node types.NodeID) bool { return !e.isLive(node) })
	recipients = recipients[:min(len(recipients), state.repeatCount+1, maxTimeoutRecipients)]
	if validators := current.Set.Validators(); state.repeatCount >= 2 {
		for offset := range maxTimeoutRecipients {
			position := (uint64(current.View) + uint64(state.repeatCount*maxTimeoutRecipients+offset)) % uint64(len(validators))
			if node := validators[position].Index; !slices.Contains(recipients, node) {
				recipients = append(recipients, node)
			}
		}
	}
	for _, node := range recipients {
		e.Peers.SendTo(node, wire.KindTimeout, payload)
	}
	// A leader that will not propose saves everyone the wait.
	if state.repeatCount == 0 && e.Peers.IsSelf(current.Leader) && current.View <= e.recovery.lastSkippedView {
		e.Peers.Broadcast(wire.KindTimeout, payload)
	}
	// A leader that answers is only slow, and relays would add to its load.
	if !e.isLive(current.Leader) {
		e.subscribe(true)
	}
	state.repeatAt = e.ctx.Elapsed() + e.Peers.TypicalRoundTrip() + e.ctx.Slot/16<<min(state.repeatCount, 2)
	state.repeatCount++
}

func (e *Engine) handleTimeout(sender wire.Peer, timeout *Timeout) {
	e.admit(sender, 0, func() {
		view := timeout.Status.GetView()
		e.adoptStatus(sender, &timeout.Status, func(bool) { e.countTimeout(sender.Node, view, &timeout.Share) })
		e.countTimeout(sender.Node, view, &timeout.Share)
		if view < e.current.View {
			e.sendStatus(sender)
		}
	})
}

func (e *Engine) countTimeout(node types.NodeID, view types.View, share *bls.Share) {
	current := e.current
	if view != current.View || !e.Peers.Role().CanVote() || e.ctx.IsBlocked(node) {
		return
	}
	if node == current.Leader && e.proposals[view] == nil && !e.Pipeline.IsReceiving(view) {
		e.timeOut("the leader has timed out")
	}
	if current.timeout.collector == nil {
		current.timeout.collector = e.newCollector(view.TimeoutMessage(e.ctx.GenesisHash), func(signature types.Multisignature) {
			if e.current == current {
				e.status.TimedOut = &TimeoutCertificate{View: view, Multisignature: signature}
				e.Peers.Broadcast(wire.KindStatus, codec.Encode(&e.status))
				e.update()
			}
		})
	}
	e.addShare(current.timeout.collector, node, share)
}
