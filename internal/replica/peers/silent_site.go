package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// findSite returns the landmark that node last stated on any path.
func (r *router) findSite(node types.NodeID) Landmark {
	if direct := r.table.findPreferred(node); direct != nil && direct.landmark != NoLandmark {
		return direct.landmark
	}
	if target := r.remotes[node]; target != nil {
		return target.state.landmark
	}
	return NoLandmark
}

// isLargeSite keeps a few small validators from posing as an unreachable site.
func (r *router) isLargeSite(site Landmark) bool {
	var stakes [MaxLandmarks + 1]uint64
	for _, node := range r.table.byStake {
		stakes[r.findSite(node)] += r.table.getStake(node)
	}
	totalStake := r.table.set.TotalStake()
	return site != NoLandmark && stakes[site] >= max(totalStake-stakes[NoLandmark], totalStake/4)/minSiteStakeDivisor
}

// isSiteSuspected reports whether a cut, and not congestion, may explain an overdue probe from sentAt.
func (r *router) isSiteSuspected(site Landmark, sentAt time.Duration) bool {
	t := r.table
	return t.IsWideArea() && !t.IsCongested() && site != t.landmark && r.isLargeSite(site) &&
		!r.hasHeardSite(site, sentAt+t.TypicalRoundTrip())
}

func (r *router) probeWitnesses(site Landmark, target types.NodeID) []types.NodeID {
	t := r.table
	witnesses := slices.DeleteFunc(slices.Clone(r.search.witnesses[site]), func(node types.NodeID) bool {
		return !t.IsSilent(node)
	})
	others := t.listConnectedValidators(func(other *instance) bool {
		return other.landmark == site && other.peer.Node != target && !slices.Contains(witnesses, other.peer.Node)
	})
	witnesses = append(witnesses, t.drawByStake(others, r.tuning.WitnessCount-len(witnesses))...)
	for _, node := range witnesses {
		t.sendProbe(t.findPreferred(node))
	}
	r.search.witnesses[site] = witnesses
	return witnesses
}

func (r *router) hasWitnessAnswered(probe *searchProbe) bool {
	return slices.ContainsFunc(probe.witnesses, func(node types.NodeID) bool {
		return r.table.hasAnswered(node, probe.sentAt)
	})
}

func (r *router) isSiteSilent() bool { return !r.hasWitnessAnswered(&r.search.verdict) }

// showsSilentSite requires a longer silence under congestion, if there are few witnesses, or if
// those of the last verdict were only late.
func (r *router) showsSilentSite(probe *searchProbe) bool {
	wasRefuted := !r.isSiteSilent() && r.ctx.Elapsed()-r.search.verdict.sentAt < r.tuning.RouteLifetime
	isDoubtful := wasRefuted || len(probe.witnesses) < r.tuning.WitnessCount || r.table.IsCongested()
	mayAnswer := func(node types.NodeID) bool { return !r.table.isLost(node) }
	if isDoubtful && (mayAnswer(probe.target) || slices.ContainsFunc(probe.witnesses, mayAnswer)) {
		return false
	}
	return probe.isSiteLarge && !r.hasWitnessAnswered(probe) && !r.hasHeardSite(probe.site, probe.sentAt)
}

// hasHeardSite reports whether more than a few small validators of site have sent a direct
// presence after since. Congestion delays messages, but only a cut stops all of them.
func (r *router) hasHeardSite(site Landmark, since time.Duration) bool {
	const minHeardStakeDivisor = 16
	var siteStake, heardStake uint64
	for _, node := range r.table.byStake {
		if r.findSite(node) != site {
			continue
		}
		siteStake += r.table.getStake(node)
		if direct := r.table.findPreferred(node); direct != nil && direct.heardAt > since {
			heardStake += r.table.getStake(node)
		}
	}
	return heardStake > siteStake/minHeardStakeDivisor
}

// adoptSiteRelay runs once the answers of the witnesses of probe are due.
func (r *router) adoptSiteRelay(probe *searchProbe) {
	t, now := r.table, r.ctx.Elapsed()
	if !t.isOverdue(t.findPreferred(probe.target)) || !r.showsSilentSite(probe) {
		return
	}
	isStart := !r.siteRelays.isInUse(now) || !r.isSiteSilent()
	r.search.verdict = *probe
	if r.siteRelays.addRelay(probe.relay, now, r.tuning); isStart {
		r.siteRelays.startedAt = now
		r.ctx.Logger.Info("relaying to a site that does not answer directly", "node", probe.target)
		t.Probe(t.listConnectedValidators(func(other *instance) bool { return other.isProbed })...)
	}
	r.resendMessages()
}
