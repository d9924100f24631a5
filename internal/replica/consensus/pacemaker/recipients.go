package pacemaker

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// listLeaders returns the distinct leaders of LookaheadViewCount views from first.
func (p *Pacemaker) listLeaders(first types.View) []types.NodeID {
	var leaders []types.NodeID
	for offset := range types.View(p.tuning.LookaheadViewCount) {
		if leader := p.view.FindLeader(first + offset); !slices.Contains(leaders, leader) {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}

// listLeadersThrough returns the leaders from view first on, up to the healthyCount-th
// healthy one. The views of the others are expected to be skipped.
func (p *Pacemaker) listLeadersThrough(first types.View, healthyCount int) []types.NodeID {
	leaders := p.listLeaders(first)
	for index, leader := range leaders {
		if p.assessLeader(leader) != peers.Healthy {
			continue
		}
		if healthyCount--; healthyCount == 0 {
			return leaders[:index+1]
		}
	}
	return leaders
}

// ListMonitoredLeaders returns the leaders that need a probe in this slot.
func (p *Pacemaker) ListMonitoredLeaders() []types.NodeID {
	return p.listLeadersThrough(p.view.View, p.tuning.MonitoredLeaderCount)
}

func (p *Pacemaker) repeatTimeout(in Input) Actions {
	timeout := p.view.timeout
	actions := Actions{Probes: p.probeValidatorBatch(in), AdvanceBy: in.Now + p.tuning.StallDuration}
	if timeout.share == nil {
		return actions
	}
	if in.Now >= timeout.repeatAt {
		actions.Share, timeout.stopped = timeout.share, timeout.stopped.Union(p.listStopped())
		for _, node := range p.listRecipients() {
			sentAt, isRepeat := timeout.sentAt[node]
			if isRepeat && in.Now < sentAt+p.tuning.TimeoutSpacing*time.Duration(len(p.view.Set.Validators())) {
				continue
			}
			if isRepeat && p.mayBeQueued(node, sentAt, in.Now) {
				actions.Probes = append(slices.Clip(actions.Probes), node)
				continue
			}
			timeout.sentAt[node], actions.Recipients = in.Now, append(actions.Recipients, node)
		}
		policy := backoff.Policy{Initial: p.tuning.MinTimeoutRepeatDelay, Max: 4 * p.tuning.MinTimeoutRepeatDelay}
		delay := p.history.scaleLimit(policy.GetDelay(timeout.sendCount))
		timeout.repeatAt = in.Now + 2*p.detector.TypicalRoundTrip() + min(delay, p.tuning.MaxTimeoutRepeatDelay)
		timeout.sendCount++
	}
	actions.AdvanceBy = timeout.repeatAt
	return actions
}

// mayBeQueued reports whether the timeout from sentAt may still wait on the path to node. Further copies
// and their answers could then keep that link full. The answer to a later probe shows that it has arrived.
func (p *Pacemaker) mayBeQueued(node types.NodeID, sentAt, now time.Duration) bool {
	isPaced := p.view.timeout.sendCount >= p.tuning.UnpacedTimeoutCount
	return isPaced && now < sentAt+p.tuning.StallDuration && !p.detector.HasAnsweredSince(node, sentAt)
}

// listRecipients returns the next leader that can lead, then ever more of them, and then
// also all validators in turn. Recipients keep the shares, so any validator that a
// quorum reaches ends the view.
func (p *Pacemaker) listRecipients() []types.NodeID {
	sendCount, validators := p.view.timeout.sendCount, p.view.Set.Validators()
	maxCount := p.tuning.MaxTimeoutRecipients
	leaderCount := min(sendCount+1, maxCount)
	var recipients []types.NodeID
	var counts [peers.Slow + 1]int
	for _, node := range p.listLeadersThrough(p.view.View+1, leaderCount) {
		if health := p.assessLeader(node); health <= peers.Slow && counts[health] < leaderCount {
			counts[health]++
			recipients = append(recipients, node)
		}
	}
	// A leader with an open probe may have failed together with the current one.
	for _, node := range p.listLeaders(p.view.View + 1) {
		if len(recipients) >= maxCount || slices.ContainsFunc(recipients, p.isKnownAlive) {
			break
		}
		if p.assessLeader(node) == peers.Healthy && p.isKnownAlive(node) {
			recipients = append(recipients, node)
		}
	}
	for offset := 0; sendCount >= 2 && offset < maxCount; offset++ {
		position := (uint64(p.view.View) + uint64(sendCount*maxCount+offset)) % uint64(len(validators))
		if node := validators[position].Index; !slices.Contains(recipients, node) {
			recipients = append(recipients, node)
		}
	}
	return recipients
}

// isKnownAlive needs no answer to a recent probe if another site explains the failure.
func (p *Pacemaker) isKnownAlive(node types.NodeID) bool {
	silence := p.detector.GetSilence(node)
	if p.history.silentSite == peers.NoLandmark {
		return silence == 0
	}
	return !p.isAtSilentSite(node) && silence < p.getAnswerLimit()
}

// probeRoundState is the progress of probing all validators in the current view.
type probeRoundState struct {
	probedCount int
	nextBatchAt time.Duration
}

// probeValidatorBatch probes all validators if a timeout has not ended the view. A silent
// partition closes no connection, so the node would otherwise go on reporting a
// connected quorum. A round is all-to-all traffic that would delay the view change, so
// it runs in batches until the view ends. It starts early if a leader is silent, and late
// under congestion.
func (p *Pacemaker) probeValidatorBatch(in Input) []types.NodeID {
	round, stallDuration := &p.view.probeRound, in.Now-p.view.timeout.startedAt
	if stallDuration < p.tuning.ProbeRoundDelay || in.Now < round.nextBatchAt {
		return nil
	}
	isSilent := func(node types.NodeID) bool {
		return p.detector.GetSilence(node) > p.tuning.LateLimit && p.assessLeader(node) == peers.Down
	}
	if stallDuration < p.history.scaleLimit(p.tuning.StallDuration) && p.detector.IsCongested() {
		return nil
	}
	if stallDuration < p.tuning.StallDuration && !slices.ContainsFunc(p.listLeaders(p.view.View), isSilent) {
		return nil
	}
	remaining, batchSize := p.detector.ListByStake()[round.probedCount:], p.tuning.ProbeBatchSize
	// Further probes only complete the report, and all arrive together when the partition ends.
	if set := p.view.Set; round.probedCount > 0 && !set.IsQuorum(set.SumStake(p.detector.ListValidators(peers.Behind))) {
		batchSize = p.tuning.IsolatedProbeBatchSize
	}
	if len(remaining) <= batchSize {
		*round = probeRoundState{nextBatchAt: in.Now + p.tuning.ProbeRoundInterval}
		return remaining
	}
	round.probedCount, round.nextBatchAt = round.probedCount+batchSize, in.Now+p.tuning.ProbeBatchInterval
	return remaining[:batchSize]
}
