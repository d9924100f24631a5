package consensus

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/peers"
)

const (
	// surveyIntervalSlots spaces out the surveys of one view.
	surveyIntervalSlots = 16
	// surveyBatchSize validators are probed per half slot, by descending stake.
	surveyBatchSize = 96
)

// surveyState is the progress of probing all validators in the current view.
type surveyState struct {
	probedCount int
	nextBatchAt time.Duration
}

// surveyValidators probes all validators if a timeout has not ended the view. A silent
// partition closes no connection, so the node would otherwise go on reporting a
// connected quorum. A survey is all-to-all traffic that would delay the view change, so
// it runs in batches until the view ends, and starts early only if a leader is silent.
func (e *Engine) surveyValidators() {
	survey, now := &e.current.survey, e.ctx.Elapsed()
	stallDuration := now - e.current.timeout.timedOutAt
	if stallDuration < e.ctx.Slot*2/5 || now < survey.nextBatchAt || e.Peers.Role() != peers.RoleActive {
		return
	}
	if stallDuration < 2*e.ctx.Slot && !slices.ContainsFunc(e.listLeaders(e.current.View), e.Peers.IsSilent) {
		return
	}
	remaining := e.Peers.ListByStake()[survey.probedCount:]
	e.Peers.Probe(remaining[:min(len(remaining), surveyBatchSize)]...)
	*survey = surveyState{probedCount: survey.probedCount + surveyBatchSize, nextBatchAt: now + e.ctx.Slot/2}
	if len(remaining) <= surveyBatchSize {
		*survey = surveyState{nextBatchAt: now + surveyIntervalSlots*e.ctx.Slot}
	}
}
