package pacemaker

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

const (
	// lookaheadViewCount views have leaders that may be probed or sent a timeout.
	lookaheadViewCount = 16
	// monitoredLeaderCount healthy leaders among those are probed once per slot.
	monitoredLeaderCount = 3
	// maxRecipientCount bounds each group of a timeout's recipients.
	maxRecipientCount = 4

	// surveyBatchSize validators are probed per half slot, by descending stake.
	surveyBatchSize = 96
	// surveyIntervalSlots spaces out the surveys of one view.
	surveyIntervalSlots = 16
)

// listLeaders returns the distinct leaders of lookaheadViewCount views from first.
func (p *Pacemaker) listLeaders(first types.View) []types.NodeID {
	var leaders []types.NodeID
	for offset := range types.View(lookaheadViewCount) {
		if leader := p.view.FindLeader(first + offset); !slices.Contains(leaders, leader) {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}

// listLeadersThrough returns the leaders from view first on, up to the healthyCount-th
// healthy one. The views of the others are expected to be skipped.
func (p *Pacemaker) listLeadersThrough(now time.Duration, first types.View, healthyCount int) []types.NodeID {
	leaders := p.listLeaders(first)
	for index, leader := range leaders {
		if p.assessLeader(now, leader) != peers.Healthy {
			continue
		}
		if healthyCount--; healthyCount == 0 {
			return leaders[:index+1]
		}
	}
	return leaders
}

// ListMonitoredLeaders returns the leaders that need a probe in this slot.
func (p *Pacemaker) ListMonitoredLeaders(now time.Duration) []types.NodeID {
	return p.listLeadersThrough(now, p.view.View, monitoredLeaderCount)
}

func (p *Pacemaker) repeatTimeout(in Input) Actions {
	timeout := p.view.timeout
	actions := Actions{Probes: p.probeValidatorBatch(in), AdvanceBy: in.Now + p.slot}
	if timeout.share == nil {
		return actions
	}
	if in.Now >= timeout.repeatAt {
		actions.Share, actions.Recipients = timeout.share, p.listRecipients(in.Now)
		actions.NeedsRelay = p.assessLeader(in.Now, p.view.Leader) == peers.Down
		timeout.repeatAt = in.Now + 2*p.detector.TypicalRoundTrip() + min(p.history.scaleLimit(p.slot/16<<min(timeout.sendCount, 2)), p.slot/4)
		timeout.sendCount++
	}
	actions.AdvanceBy = timeout.repeatAt
	return actions
}

// listRecipients returns the next leader that can lead, then ever more of them, and then
// also all validators in turn. Recipients keep the shares, so any validator that a
// quorum reaches ends the view.
func (p *Pacemaker) listRecipients(now time.Duration) []types.NodeID {
	sendCount, validators := p.view.timeout.sendCount, p.view.Set.Validators()
	var recipients []types.NodeID
	var counts [peers.Slow + 1]int
	for _, node := range p.listLeadersThrough(now, p.view.View+1, min(sendCount+1, maxRecipientCount)) {
		if health := p.assessLeader(now, node); health <= peers.Slow && counts[health] < min(sendCount+1, maxRecipientCount) {
			counts[health]++
			recipients = append(recipients, node)
		}
	}
	for offset := 0; sendCount >= 2 && offset < maxRecipientCount; offset++ {
		position := (uint64(p.view.View) + uint64(sendCount*maxRecipientCount+offset)) % uint64(len(validators))
		if node := validators[position].Index; !slices.Contains(recipients, node) {
			recipients = append(recipients, node)
		}
	}
	return recipients
}

// surveyState is the progress of probing all validators in the current view.
type surveyState struct {
	probedCount int
	nextBatchAt time.Duration
}

// probeValidatorBatch probes all validators if a timeout has not ended the view. A silent
// partition closes no connection, so the node would otherwise go on reporting a
// connected quorum. A survey is all-to-all traffic that would delay the view change, so
// it runs in batches until the view ends, and starts early only if a leader is silent.
func (p *Pacemaker) probeValidatorBatch(in Input) []types.NodeID {
	survey, stallDuration := &p.view.survey, in.Now-p.view.timeout.startedAt
	if stallDuration < p.slot*2/5 || in.Now < survey.nextBatchAt || !in.IsActive {
		return nil
	}
	isSilent := func(node types.NodeID) bool {
		return p.detector.GetSilence(node) > p.slot/2 && p.assessLeader(in.Now, node) == peers.Down
	}
	if stallDuration < stallSlots*p.slot && !slices.ContainsFunc(p.listLeaders(p.view.View), isSilent) {
		return nil
	}
	remaining := p.detector.ListByStake()[survey.probedCount:]
	if len(remaining) <= surveyBatchSize {
		*survey = surveyState{nextBatchAt: in.Now + surveyIntervalSlots*p.slot}
		return remaining
	}
	*survey = surveyState{probedCount: survey.probedCount + surveyBatchSize, nextBatchAt: in.Now + p.slot/2}
	return remaining[:surveyBatchSize]
}
