package peers

import (
	"encoding/binary"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// searchState finds relays. When a probe is overdue, a search repeats it through a few
// validators, and probes a few witnesses at the target's site directly. Only an answer that
// overtakes the direct one starts any relaying, so a site that is cut off from everyone, or a
// full link, causes none. If the witnesses are overdue too, the whole site needs relays.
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
	// witnesses stay the same while they are silent, because unacknowledged data closes a connection.
	witnesses [MaxLandmarks + 1][]types.NodeID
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
	openProbe
	target      types.NodeID
	relay       wire.Peer
	witnesses   []types.NodeID
	site        Landmark
	isSiteLarge bool
}

// isOverdue reports whether a connection is missing, or has left a probe unanswered for too long.
func (t *Table) isOverdue(direct *instance) bool {
	return direct == nil || t.isUnanswered(direct, t.getSlowRoundTrip(direct))
}

// isLost reports whether node is disconnected or silent.
func (t *Table) isLost(node types.NodeID) bool {
	return t.findPreferred(node) == nil || t.IsSilent(node)
}

func (t *Table) getTypicalSlowRoundTrip() time.Duration { return t.getSlowRoundTrip(&instance{}) }

// hasAnswered reports whether node has directly answered a probe from sentAt or later.
func (t *Table) hasAnswered(node types.NodeID, sentAt time.Duration) bool {
	direct := t.findPreferred(node)
	return direct != nil && direct.confirmedAt >= sentAt
}

// handleConnection counts only a validator's first connection, so that reconnecting delays no search.
func (r *router) handleConnection(node types.NodeID) {
	if r.table.getStake(node) > 0 && !r.search.everConnected.Has(node) {
		r.search.everConnected.Add(node)
		settledAt := r.ctx.Tuning().Recovery.SettlingDelay
		r.search.dialsPendingUntil = min(r.ctx.Elapsed()+r.tuning.NodeSearchInterval, settledAt)
	}
}

// handleDisconnection keeps what a search for the validator needs.
func (r *router) handleDisconnection(removed *instance) {
	if node := removed.peer.Node; r.table.getStake(node) > 0 {
		target := r.getRemote(node)
		target.peer, target.state.landmark = removed.peer, removed.landmark
		// A connection that was working usually closes because its process stops. Only a relayed answer shows otherwise.
		if !r.table.isOverdue(removed) {
			target.state.role = RoleSyncing
		}
	}
}

func (r *router) canRelayTo(node types.NodeID) bool {
	t := r.table
	return t.isRegistered && !t.IsSelf(node) && t.getStake(t.self.Node) > 0 && t.getStake(node) > 0
}

// accompanyProbe watches a direct probe of node, and repeats it through node's relays.
func (r *router) accompanyProbe(node types.NodeID, direct *instance) {
	t, now := r.table, r.ctx.Elapsed()
	if (direct == nil && !t.Demand.IsNeeded(node)) || !r.canRelayTo(node) {
		return
	}
	dueAt := now + t.getTypicalSlowRoundTrip()
	r.search.watched = append(r.search.watched, watchedProbe{node: node, sentAt: now, dueAt: dueAt})
	r.search.trigger.RunBy(dueAt)

	relays := r.selectRelays(node, wire.KindPresence)
	if len(relays) == 0 {
		return
	}
	state := &r.getRemote(node).state
	if state.confirmedAt < now-t.tuning.ProbeRepeatInterval && !t.hasRecentOpenProbe(state) {
		r.envelopes.Send(wire.Peer{Node: node}, wire.KindPresence, t.encodePresence(t.openProbe(state), 0), relays...)
	}
}

// checkWatchedProbes starts at most one search. A suspected site gets it at once, and a single
// validator only after a long silence or without a connection.
func (r *router) checkWatchedProbes() {
	t, search, now := r.table, &r.search, r.ctx.Elapsed()
	var atSuspectedSite, lost []types.NodeID
	suspicions := map[Landmark]bool{}
	for ; len(search.watched) > 0 && search.watched[0].dueAt <= now; search.watched = search.watched[1:] {
		probe := search.watched[0]
		direct := t.findPreferred(probe.node)
		if t.getStake(probe.node) == 0 {
			continue
		}
		isAnswered := direct != nil && (!direct.isProbed || direct.probedAt > probe.sentAt)
		// The answer of a standby does not show whether relays reach its primary.
		if t.needsRouteToPrimary(probe.node) || (!isAnswered && t.isLost(probe.node) && t.IsObserved(probe.node)) {
			lost = append(lost, probe.node)
		}
		if isAnswered || !t.IsObserved(probe.node) {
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
		r.searchRelays(t.drawByStake(atSuspectedSite, 1)[0])
	case len(atSuspectedSite) == 0:
		r.searchOneNode(lost)
	}
}

// SearchRoutes searches relays for one of nodes, which are not connected, if the rate limit allows it.
func (t *Table) SearchRoutes(nodes []types.NodeID) {
	isExcluded := func(node types.NodeID) bool { return !t.router.canRelayTo(node) }
	t.router.searchOneNode(slices.DeleteFunc(slices.Clone(nodes), isExcluded))
}

// searchOneNode prefers the nodes without a recent search, so that stopped validators do not use up the budget.
func (r *router) searchOneNode(nodes []types.NodeID) {
	now := r.ctx.Elapsed()
	// A search costs more than the handshake that congestion delays, and would delay the other handshakes.
	if now < r.search.dialsPendingUntil && r.table.IsCongested() {
		nodes = slices.DeleteFunc(nodes, func(node types.NodeID) bool { return !r.search.everConnected.Has(node) })
	}
	if len(nodes) == 0 || r.search.nodeBudget.GetDelay(now, r.tuning.SearchBurst) > 0 {
		return
	}
	hasRecentSearch := func(node types.NodeID) bool { return r.remotes[node] != nil && now < r.remotes[node].nextSearchAt }
	if due := slices.DeleteFunc(slices.Clone(nodes), hasRecentSearch); len(due) > 0 {
		nodes = due
	}
	target := r.table.drawByStake(nodes, 1)[0]
	r.search.nodeBudget.Charge(now, r.tuning.NodeSearchInterval)
	r.getRemote(target).nextSearchAt = now + r.tuning.RouteLifetime
	r.searchRelays(target)
}

func (r *router) searchRelays(target types.NodeID) {
	t, now := r.table, r.ctx.Elapsed()
	site := r.findSite(target)
	probe := searchProbe{target: target, site: site, isSiteLarge: r.isLargeSite(site)}
	if probe.isSiteLarge {
		probe.witnesses = r.probeWitnesses(site, target)
	}
	r.search.probes = slices.DeleteFunc(r.search.probes, func(earlier searchProbe) bool {
		return now-earlier.sentAt > 2*t.getProbeTimeout()
	})
	for _, node := range r.drawCandidates(site, target) {
		probe.openProbe, probe.relay = t.newProbe(), t.findPreferred(node).peer
		r.search.probes = append(r.search.probes, probe)
		r.envelopes.Send(wire.Peer{Node: target}, wire.KindPresence, t.encodePresence(probe.nonce, 0), probe.relay)
	}
}

// drawCandidates prefers relays at a third site, and hubs, which need no dial to reach a destination.
// The last one is from anywhere, because validators state their own sites.
func (r *router) drawCandidates(site Landmark, target types.NodeID) []types.NodeID {
	t := r.table
	candidates := t.listConnectedValidators(func(other *instance) bool {
		return other.peer.Node != target && !t.isOverdue(other) && !r.ctx.IsBlocked(other.peer.Node)
	})
	atThirdSite := slices.DeleteFunc(slices.Clone(candidates), func(node types.NodeID) bool {
		landmark := t.findPreferred(node).landmark
		return t.IsSameSite(node) || landmark == site || landmark == t.landmark || landmark == NoLandmark
	})
	var drawn []types.NodeID
	drawUntil := func(count int, nodes []types.NodeID, allowed types.Bitmap) {
		remaining := types.NewBitmap(nodes...).Intersect(allowed).Subtract(types.NewBitmap(drawn...))
		drawn = append(drawn, t.drawByStake(slices.Collect(remaining.All()), count-len(drawn))...)
	}
	if hubs := types.NewBitmap(t.ListHubs()...); t.Demand.IsSparse() {
		if drawUntil(r.tuning.MaxRelays-1, atThirdSite, hubs); len(atThirdSite) == 0 {
			drawUntil(r.tuning.MaxRelays/2, candidates, hubs)
		}
	}
	if len(drawn) == 0 {
		drawUntil(r.tuning.MaxRelays-1, atThirdSite, t.set.Indexes())
	}
	drawUntil(r.tuning.MaxRelays, candidates, t.set.Indexes())
	return drawn
}

func (t *Table) listConnectedValidators(isListed func(*instance) bool) (nodes []types.NodeID) {
	for _, node := range t.byStake {
		if preferred := t.findPreferred(node); preferred != nil && !t.IsSelf(node) && isListed(preferred) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// drawByStake returns up to count of nodes, so that many small faulty validators are rarely drawn.
func (t *Table) drawByStake(nodes []types.NodeID, count int) []types.NodeID {
	if count <= 0 {
		return nil
	}
	var seed types.Hash
	binary.BigEndian.PutUint64(seed[:], t.ctx.Random().Uint64())
	return schedule.DrawByStake(t.set, seed, count, types.NewBitmap(t.byStake...).Subtract(types.NewBitmap(nodes...)))
}

// handleAnswer takes a relayed presence, which counts only if it answers an open probe.
func (r *router) handleAnswer(relay, origin wire.Peer, answer *presence) {
	t, target := r.table, r.getRemote(origin.Node)
	if answer.role == RoleStandby && t.find(origin) != nil {
		return // A relay that reaches only the connected standby must not hide the primary.
	}
	index := slices.IndexFunc(r.search.probes, func(probe searchProbe) bool {
		return probe.nonce == answer.echo && probe.target == origin.Node && probe.relay == relay
	})
	if index < 0 && !target.state.closeProbe(answer.echo) {
		return
	}
	target.peer, target.state.peer, target.state.isProbed = origin, origin, false
	t.recordPresence(&target.state, answer)
	if index >= 0 {
		probe := r.search.probes[index]
		r.search.probes = slices.Delete(r.search.probes, index, index+1)
		if answer.role == RoleActive && t.prefersStandby(origin.Node) && t.find(origin) == nil {
			target.relays.addRelay(relay, r.ctx.Elapsed(), r.tuning)
		}
		r.adoptRelay(&probe)
	}
}

// adoptRelay acts on the answer to probe.
func (r *router) adoptRelay(probe *searchProbe) {
	t, now := r.table, r.ctx.Elapsed()
	if t.isOverdue(t.findPreferred(probe.target)) {
		relays := &r.getRemote(probe.target).relays
		if !relays.isInUse(now) && t.findPreferred(probe.target) == nil {
			r.search.nodeBudget = ratelimit.Budget{} // The same fault may have closed further connections.
		}
		relays.addRelay(probe.relay, now, r.tuning)
		r.resendMessages()
		r.ctx.After(max(probe.sentAt+t.getTypicalSlowRoundTrip()-now, 0), func() { r.adoptSiteRelay(probe) })
	}
}
