package relay

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// findSite returns the landmark that node last stated on any path.
func (r *Router) findSite(node types.NodeID) peers.Landmark {
	if direct := r.table.FindPreferredRecord(node); direct != nil && direct.Landmark != peers.NoLandmark {
		return direct.Landmark
	}
	if target := r.remotes[node]; target != nil {
		return target.state.Landmark
	}
	return peers.NoLandmark
}

// isLargeSite keeps a few small validators from posing as an unreachable site.
func (r *Router) isLargeSite(site peers.Landmark) bool {
	var stakes [peers.MaxLandmarks + 1]uint64
	for _, node := range r.table.ListByStake() {
		stakes[r.findSite(node)] += r.table.GetStake(node)
	}
	totalStake := r.table.ValidatorSet().TotalStake()
	minStake := max(totalStake-stakes[peers.NoLandmark], totalStake/4) / peers.MinSiteStakeDivisor
	return site != peers.NoLandmark && stakes[site] >= minStake
}

// isSiteSuspected reports whether a cut, and not congestion, may explain an overdue probe from sentAt.
func (r *Router) isSiteSuspected(site peers.Landmark, sentAt time.Duration) bool {
	t := r.table
	return t.Sites.IsWideArea() && !t.Timing.IsCongested() && site != t.Sites.GetOwnLandmark() && r.isLargeSite(site) &&
		!r.hasHeardSite(site, sentAt+t.Timing.TypicalRoundTrip())
}

func (r *Router) probeSite(site peers.Landmark, target types.NodeID) []types.NodeID {
	t := r.table
	siteTargets := slices.DeleteFunc(slices.Clone(r.search.siteTargets[site]), func(node types.NodeID) bool {
		return !t.Probes.IsSilent(node)
	})
	others := t.ListConnectedValidators(func(other *peers.Record) bool {
		return other.Landmark == site && other.Peer.Node != target && !slices.Contains(siteTargets, other.Peer.Node)
	})
	siteTargets = append(siteTargets, r.drawByStake(others, r.tuning.SiteProbeTargetCount-len(siteTargets))...)
	for _, node := range siteTargets {
		t.Probes.SendProbe(t.FindPreferredRecord(node))
	}
	r.search.siteTargets[site] = siteTargets
	return siteTargets
}

func (r *Router) hasSiteAnswered(probe *searchProbe) bool {
	return slices.ContainsFunc(probe.siteTargets, func(node types.NodeID) bool {
		return r.table.Probes.HasAnsweredDirectly(node, probe.SentAt)
	})
}

func (r *Router) isSiteSilent() bool { return !r.hasSiteAnswered(&r.search.verdict) }

// showsSilentSite requires a longer silence under congestion, if there are few siteTargets, or if
// those of the last verdict were only late.
func (r *Router) showsSilentSite(probe *searchProbe) bool {
	wasRefuted := !r.isSiteSilent() && r.ctx.Elapsed()-r.search.verdict.SentAt < r.tuning.RouteLifetime
	isInconclusive := wasRefuted || len(probe.siteTargets) < r.tuning.SiteProbeTargetCount || r.table.Timing.IsCongested()
	mayAnswer := func(node types.NodeID) bool { return !r.table.Probes.IsLost(node) }
	if isInconclusive && (mayAnswer(probe.target) || slices.ContainsFunc(probe.siteTargets, mayAnswer)) {
		return false
	}
	return probe.isSiteLarge && !r.hasSiteAnswered(probe) && !r.hasHeardSite(probe.site, probe.SentAt)
}

// hasHeardSite reports whether more than a few small validators of site have sent a direct
// presence after since. Congestion delays messages, but only a cut stops all of them.
func (r *Router) hasHeardSite(site peers.Landmark, since time.Duration) bool {
	const minHeardStakeDivisor = 16
	var siteStake, heardStake uint64
	for _, node := range r.table.ListByStake() {
		if r.findSite(node) != site {
			continue
		}
		siteStake += r.table.GetStake(node)
		if direct := r.table.FindPreferredRecord(node); direct != nil && direct.HeardAt > since {
			heardStake += r.table.GetStake(node)
		}
	}
	return heardStake > siteStake/minHeardStakeDivisor
}

// adoptSiteRelay runs once the answers of probe.siteTargets are due.
func (r *Router) adoptSiteRelay(probe *searchProbe) {
	t, now := r.table, r.ctx.Elapsed()
	if !t.Probes.IsOverdue(t.FindPreferredRecord(probe.target)) || !r.showsSilentSite(probe) {
		return
	}
	isStart := !r.siteRelays.isInUse(now) || !r.isSiteSilent()
	r.search.verdict = *probe
	if r.siteRelays.addRelay(probe.relay, now, r.tuning); isStart {
		r.siteRelays.startedAt = now
		r.ctx.Logger.Info("relaying to a site that does not answer directly", "node", probe.target)
		t.Probes.Probe(t.ListConnectedValidators(func(other *peers.Record) bool { return other.IsProbed })...)
	}
	r.resendMessages()
}
