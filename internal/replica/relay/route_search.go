package relay

import (
	"encoding/binary"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// searchState finds relays. When a probe is overdue, a search repeats it through a few
// validators, and probes a few others at the target's site directly. Only an answer that
// overtakes the direct one starts any relaying, so a site that is cut off from everyone, or a
// full link, causes none. If those are overdue too, the whole site needs relays.
type searchState struct {
	trigger *loop.Trigger
	// watched has the direct probes that are not due yet, oldest first.
	watched []watchedProbe
	// siteBudget paces the searches for a suspected site, and nodeBudget those for one validator.
	siteBudget, nodeBudget ratelimit.Budget
	// probes are those of the latest searches.
	probes []searchProbe
	// verdict is the probe that has last shown a site to be unreachable.
	verdict searchProbe
	// siteTargets are the validators that a search probes at each site. They stay the same while they are silent,
	// because unacknowledged data closes a connection.
	siteTargets [peers.MaxLandmarks + 1][]types.NodeID
	// everConnected are the validators that have had a connection to this process. Dials to the
	// others count as pending until dialsPendingUntil.
	everConnected     types.Bitmap
	dialsPendingUntil time.Duration
}

type watchedProbe struct {
	node          types.NodeID
	sentAt, dueAt time.Duration
}

type searchProbe struct {
	peers.Probe
	target      types.NodeID
	relay       wire.Peer
	siteTargets []types.NodeID
	site        peers.Landmark
	isSiteLarge bool
}

// HandleConnection counts only a validator's first connection, so that reconnecting delays no search.
func (r *Router) HandleConnection(node types.NodeID) {
	if r.table.GetStake(node) > 0 && !r.search.everConnected.Has(node) {
		r.search.everConnected.Add(node)
		settledAt := r.ctx.Tuning().Recovery.SettlingDelay
		r.search.dialsPendingUntil = min(r.ctx.Elapsed()+r.tuning.NodeSearchInterval, settledAt)
	}
}

// HandleDisconnection keeps what a search for the validator needs.
func (r *Router) HandleDisconnection(removed *peers.Record) {
	if node := removed.Peer.Node; r.table.GetStake(node) > 0 {
		target := r.getRemote(node)
		target.peer, target.state.Landmark = removed.Peer, removed.Landmark
		// A connection that was working usually closes because its process stops. Only a relayed answer shows otherwise.
		if !r.table.Probes.IsOverdue(removed) {
			target.state.Role = peers.RoleSyncing
		}
	}
}

func (r *Router) canRelayTo(node types.NodeID) bool {
	t := r.table
	self, isRegistered := t.Self()
	return isRegistered && !t.IsSelf(node) && t.GetStake(self) > 0 && t.GetStake(node) > 0
}

// AccompanyProbe watches a direct probe of node, and repeats it through node's relays.
func (r *Router) AccompanyProbe(node types.NodeID, direct *peers.Record) {
	t, now := r.table, r.ctx.Elapsed()
	if (direct == nil && !t.Demand.IsNeeded(node)) || !r.canRelayTo(node) {
		return
	}
	dueAt := now + t.Timing.GetTypicalSlowRoundTrip()
	r.search.watched = append(r.search.watched, watchedProbe{node: node, sentAt: now, dueAt: dueAt})
	r.search.trigger.RunBy(dueAt)

	relays := r.selectRelays(node, wire.KindPresence)
	if len(relays) == 0 {
		return
	}
	state := &r.getRemote(node).state
	if state.ConfirmedAt < now-r.ctx.Tuning().Peers.ProbeRepeatInterval && !t.Probes.HasRecentOpenProbe(state) {
		payload := t.Claims.EncodePresence(t.Probes.OpenProbe(state), 0)
		r.envelopes.Send(wire.Peer{Node: node}, wire.KindPresence, payload, relays...)
	}
}

// checkWatchedProbes starts at most one search. A suspected site gets it at once, and a single
// validator only after a long silence or without a connection.
func (r *Router) checkWatchedProbes() {
	t, search, now := r.table, &r.search, r.ctx.Elapsed()
	var atSuspectedSite, lost []types.NodeID
	suspicions := map[peers.Landmark]bool{}
	for ; len(search.watched) > 0 && search.watched[0].dueAt <= now; search.watched = search.watched[1:] {
		probe := search.watched[0]
		direct := t.FindPreferredRecord(probe.node)
		if t.GetStake(probe.node) == 0 {
			continue
		}
		isAnswered := direct != nil && (!direct.IsProbed || direct.ProbedAt > probe.sentAt)
		// The answer of a standby does not show whether relays reach its primary.
		if r.needsRouteToPrimary(probe.node) ||
			(!isAnswered && t.Probes.IsLost(probe.node) && t.Coverage.IsObserved(probe.node)) {
			lost = append(lost, probe.node)
		}
		if isAnswered || !t.Coverage.IsObserved(probe.node) {
			continue
		}
		site := r.findSite(probe.node)
		if _, isChecked := suspicions[site]; !isChecked {
			suspicions[site] = r.isSiteSuspected(site, probe.sentAt)
		}
		if suspicions[site] {
			atSuspectedSite = append(atSuspectedSite, probe.node)
		}
	}
	if len(search.watched) > 0 {
		search.trigger.RunBy(search.watched[0].dueAt)
	}
	switch {
	case len(atSuspectedSite) > 0 && search.siteBudget.GetDelay(now, r.tuning.SearchBurst) == 0:
		search.siteBudget.Charge(now, r.tuning.SiteSearchInterval)
		r.searchRelays(r.drawByStake(atSuspectedSite, 1)[0])
	case len(atSuspectedSite) == 0:
		r.searchOneNode(lost)
	}
}

// searchOneNode prefers the nodes without a recent search, so that stopped validators do not use up the budget.
func (r *Router) searchOneNode(nodes []types.NodeID) {
	now := r.ctx.Elapsed()
	// A search costs more than the handshake that congestion delays, and would delay the other handshakes.
	if now < r.search.dialsPendingUntil && r.table.Timing.IsCongested() {
		nodes = slices.DeleteFunc(nodes, func(node types.NodeID) bool { return !r.search.everConnected.Has(node) })
	}
	if len(nodes) == 0 || r.search.nodeBudget.GetDelay(now, r.tuning.SearchBurst) > 0 {
		return
	}
	hasRecentSearch := func(node types.NodeID) bool { return r.remotes[node] != nil && now < r.remotes[node].nextSearchAt }
	if due := slices.DeleteFunc(slices.Clone(nodes), hasRecentSearch); len(due) > 0 {
		nodes = due
	}
	target := r.drawByStake(nodes, 1)[0]
	r.search.nodeBudget.Charge(now, r.tuning.NodeSearchInterval)
	r.getRemote(target).nextSearchAt = now + r.tuning.RouteLifetime
	r.searchRelays(target)
}

func (r *Router) searchRelays(target types.NodeID) {
	t, now := r.table, r.ctx.Elapsed()
	site := r.findSite(target)
	probe := searchProbe{target: target, site: site, isSiteLarge: r.isLargeSite(site)}
	if probe.isSiteLarge {
		probe.siteTargets = r.probeSite(site, target)
	}
	r.search.probes = slices.DeleteFunc(r.search.probes, func(earlier searchProbe) bool {
		return now-earlier.SentAt > 2*t.Probes.GetTimeout()
	})
	for _, node := range r.drawCandidates(site, target) {
		probe.Probe, probe.relay = t.Probes.NewProbe(), t.FindPreferredRecord(node).Peer
		r.search.probes = append(r.search.probes, probe)
		r.envelopes.Send(wire.Peer{Node: target}, wire.KindPresence, t.Claims.EncodePresence(probe.Nonce, 0), probe.relay)
	}
}

// drawCandidates prefers relays at a third site, and hubs, which need no dial to reach a destination.
// The last one is from anywhere, because validators state their own sites.
func (r *Router) drawCandidates(site peers.Landmark, target types.NodeID) []types.NodeID {
	t := r.table
	candidates := t.ListConnectedValidators(func(other *peers.Record) bool {
		return other.Peer.Node != target && !t.Probes.IsOverdue(other) && !r.ctx.IsBlocked(other.Peer.Node)
	})
	atThirdSite := slices.DeleteFunc(slices.Clone(candidates), func(node types.NodeID) bool {
		landmark := t.FindPreferredRecord(node).Landmark
		return t.Sites.IsSameSite(node) ||
			landmark == site || landmark == t.Sites.GetOwnLandmark() || landmark == peers.NoLandmark
	})
	var drawn []types.NodeID
	drawUntil := func(count int, nodes []types.NodeID, allowed types.Bitmap) {
		remaining := types.NewBitmap(nodes...).Intersect(allowed).Subtract(types.NewBitmap(drawn...))
		drawn = append(drawn, r.drawByStake(slices.Collect(remaining.All()), count-len(drawn))...)
	}
	if hubs := types.NewBitmap(t.Coverage.ListHubs()...); t.Demand.IsSparse() {
		if drawUntil(r.tuning.MaxRelays-1, atThirdSite, hubs); len(atThirdSite) == 0 {
			drawUntil(r.tuning.MaxRelays/2, candidates, hubs)
		}
	}
	if len(drawn) == 0 {
		drawUntil(r.tuning.MaxRelays-1, atThirdSite, t.ValidatorSet().Indexes())
	}
	drawUntil(r.tuning.MaxRelays, candidates, t.ValidatorSet().Indexes())
	return drawn
}

// handleAnswer takes a relayed presence, which counts only if it answers an open probe.
func (r *Router) handleAnswer(relay, origin wire.Peer, answer *peers.Presence) {
	t, target := r.table, r.getRemote(origin.Node)
	if answer.Role == peers.RoleStandby && t.FindRecord(origin) != nil {
		return // A relay that reaches only the connected standby must not hide the primary.
	}
	index := slices.IndexFunc(r.search.probes, func(probe searchProbe) bool {
		return probe.Nonce == answer.Echo && probe.target == origin.Node && probe.relay == relay
	})
	if index < 0 && !target.state.CloseProbe(answer.Echo) {
		return
	}
	target.peer, target.state.Peer, target.state.IsProbed = origin, origin, false
	t.Claims.RecordPresence(&target.state, answer)
	if index >= 0 {
		probe := r.search.probes[index]
		r.search.probes = slices.Delete(r.search.probes, index, index+1)
		if answer.Role == peers.RoleActive && r.prefersStandby(origin.Node) && t.FindRecord(origin) == nil {
			target.relays.addRelay(relay, r.ctx.Elapsed(), r.tuning)
		}
		r.adoptRelay(&probe)
	}
}

// adoptRelay acts on the answer to probe.
func (r *Router) adoptRelay(probe *searchProbe) {
	t, now := r.table, r.ctx.Elapsed()
	if t.Probes.IsOverdue(t.FindPreferredRecord(probe.target)) {
		relays := &r.getRemote(probe.target).relays
		if !relays.isInUse(now) && t.FindPreferredRecord(probe.target) == nil {
			r.search.nodeBudget = ratelimit.Budget{} // The same fault may have closed further connections.
		}
		relays.addRelay(probe.relay, now, r.tuning)
		r.resendMessages()
		r.ctx.After(max(probe.SentAt+t.Timing.GetTypicalSlowRoundTrip()-now, 0), func() { r.adoptSiteRelay(probe) })
	}
}

// SearchRoutes searches relays for one of nodes, which are not connected, if the rate limit allows it.
func (r *Router) SearchRoutes(nodes []types.NodeID) {
	isExcluded := func(node types.NodeID) bool { return !r.canRelayTo(node) }
	r.searchOneNode(slices.DeleteFunc(slices.Clone(nodes), isExcluded))
}

// drawByStake returns up to count of nodes, so that many small faulty validators are rarely drawn.
func (r *Router) drawByStake(nodes []types.NodeID, count int) []types.NodeID {
	if count <= 0 {
		return nil
	}
	var seed types.Hash
	binary.BigEndian.PutUint64(seed[:], r.ctx.Random().Uint64())
	excluded := types.NewBitmap(r.table.ListByStake()...).Subtract(types.NewBitmap(nodes...))
	return schedule.DrawByStake(r.table.ValidatorSet(), seed, count, excluded)
}
