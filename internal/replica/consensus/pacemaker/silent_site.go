package pacemaker

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// siteCheck asks other validators at the site of a leader whose next message is overdue. A busy leader and a
// failed one look alike, but their sites do not. So this verdict can come much earlier than the limit on silence.
type siteCheck struct {
	// dueAt is zero until the targets are probed.
	dueAt   time.Duration
	targets []types.NodeID
}

// checkLeaderSite adds the check's probes and timer to actions, and sets history.silentSite.
func (p *Pacemaker) checkLeaderSite(now time.Duration, actions *Actions) {
	view, check, roundTrip := &p.view, &p.view.siteCheck, p.detector.TypicalRoundTrip()
	if view.hasProposal || !p.detector.IsWideArea() || !p.hasEarlyTimeoutBudget() {
		return
	}
	// The proposal is due at the seal, and all transfers of the slot would wait for the replacement.
	startsAt := min(p.getProbeTime(), max(view.progressAt, view.SealAt)+roundTrip/2+p.tuning.SiteCheckMargin)
	if check.dueAt == 0 && now < startsAt {
		actions.AdvanceBy = min(actions.AdvanceBy, startsAt)
		return
	}
	if check.dueAt == 0 {
		check.targets, check.dueAt = p.detector.SampleSite(view.Leader, p.tuning.SiteCheckCount), now+p.getAnswerLimit()
		actions.Probes = append(actions.Probes, check.targets...)
	}
	if now < check.dueAt {
		actions.AdvanceBy = min(actions.AdvanceBy, check.dueAt)
		return
	}
	hasAnswered := func(node types.NodeID) bool { return p.detector.GetSilence(node) == 0 }
	if len(check.targets) > 0 && !slices.ContainsFunc(check.targets, hasAnswered) {
		p.history.silentSite, _ = p.detector.GetLandmark(view.Leader)
	}
}

// getAnswerLimit is when the answer to a probe is overdue.
func (p *Pacemaker) getAnswerLimit() time.Duration {
	return p.detector.TypicalRoundTrip() + p.tuning.SiteCheckMargin
}

// isAtSilentSite holds until a leader of that site is heard again, or a block is final.
func (p *Pacemaker) isAtSilentSite(node types.NodeID) bool {
	site, _ := p.detector.GetLandmark(node)
	return site != peers.NoLandmark && site == p.history.silentSite
}
