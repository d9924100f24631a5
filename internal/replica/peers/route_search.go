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
	budget  ratelimit.Budget
	// probes are those of the latest searches.
	probes []searchProbe
	// verdict is the probe that has last shown a site to be unreachable.
	verdict searchProbe
	// witnesses stay the same while they are silent, because unacknowledged data closes a connection.
	witnesses [MaxLandmarks + 1][]types.NodeID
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

// handleDisconnection keeps what a search for the validator needs.
func (r *relayer) handleDisconnection(removed *instance) {
	if node := removed.peer.Node; r.table.getStake(node) > 0 {
		target := r.getRemote(node)
		target.peer, target.state.landmark = removed.peer, removed.landmark
		// A connection that was working closes because its process stops.
		if !r.table.isOverdue(removed) {
			target.state.role = RoleSyncing
		}
	}
}

// accompanyProbe watches a direct probe of node, and repeats it through node's relays.
func (r *relayer) accompanyProbe(node types.NodeID, direct *instance) {
	t, now := r.table, r.ctx.Elapsed()
	isKnown := direct != nil || r.remotes[node] != nil || r.siteRelays.isInUse(now)
	if !isKnown || !t.isRegistered || t.IsSelf(node) || t.getStake(t.self.Node) == 0 || t.getStake(node) == 0 ||
		r.keys.Own == nil {
		return
	}
	dueAt := now + t.getTypicalSlowRoundTrip()
	r.search.watched = append(r.search.watched, watchedProbe{node: node, sentAt: now, dueAt: dueAt})
	r.search.trigger.RunBy(dueAt)

	relays := r.selectRelays(node, wire.KindPresence)
	if len(relays) == 0 {
		return
	}
	if state := &r.getRemote(node).state; state.confirmedAt < now-t.tuning.ProbeRepeatInterval && !t.hasRecentOpenProbe(state) {
		r.sendEnvelope(wire.Peer{Node: node}, wire.KindPresence, t.encodePresence(t.openProbe(state), 0), relays...)
	}
}

func (r *relayer) checkWatchedProbes() {
	search, now := &r.search, r.ctx.Elapsed()
	// The best targets are connected, because most others have stopped, and are at a known site.
	var targets []types.NodeID
	bestRank := 0
	for ; len(search.watched) > 0 && search.watched[0].dueAt <= now; search.watched = search.watched[1:] {
		probe, rank := search.watched[0], 0
		if direct := r.table.findPreferred(probe.node); direct != nil {
			if rank = 2; !direct.isProbed || direct.probedAt > probe.sentAt {
				continue
			}
		}
		if r.findSite(probe.node) != NoLandmark {
			rank++
		}
		if rank > bestRank {
			targets, bestRank = nil, rank
		}
		if rank == bestRank {
			targets = append(targets, probe.node)
		}
	}
	if len(search.watched) > 0 {
		search.trigger.RunBy(search.watched[0].dueAt)
	}
	if len(targets) > 0 && search.budget.GetDelay(now, r.tuning.SearchBurst) == 0 {
		search.budget.Charge(now, r.tuning.SearchInterval)
		for _, target := range r.table.drawByStake(targets, 1) {
			r.searchRelays(target)
		}
	}
}

func (r *relayer) searchRelays(target types.NodeID) {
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
		r.sendEnvelope(wire.Peer{Node: target}, wire.KindPresence, t.encodePresence(probe.nonce, 0), probe.relay)
	}
}

// drawCandidates prefers relays at a third site. The last one is from anywhere, because
// validators state their own sites.
func (r *relayer) drawCandidates(site Landmark, target types.NodeID) []types.NodeID {
	t := r.table
	candidates := t.listConnectedValidators(func(other *instance) bool {
		return other.peer.Node != target && !t.isOverdue(other) && !r.ctx.IsBlocked(other.peer.Node)
	})
	atThirdSite := slices.DeleteFunc(slices.Clone(candidates), func(node types.NodeID) bool {
		landmark := t.findPreferred(node).landmark
		return t.IsNear(node) || landmark == site || landmark == t.landmark || landmark == NoLandmark
	})
	drawn := t.drawByStake(atThirdSite, r.tuning.MaxRelays-1)
	candidates = slices.DeleteFunc(candidates, func(node types.NodeID) bool { return slices.Contains(drawn, node) })
	return append(drawn, t.drawByStake(candidates, r.tuning.MaxRelays-len(drawn))...)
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
func (r *relayer) handleAnswer(relay, origin wire.Peer, answer *presence) {
	t, target := r.table, r.getRemote(origin.Node)
	index := slices.IndexFunc(r.search.probes, func(probe searchProbe) bool {
		return probe.nonce == answer.echo && probe.target == origin.Node && probe.relay == relay
	})
	if index < 0 && !target.state.closeProbe(answer.echo) {
		return
	}
	target.peer, target.state.isProbed = origin, false
	t.recordPresence(&target.state, answer)
	if index >= 0 {
		probe := r.search.probes[index]
		r.search.probes = slices.Delete(r.search.probes, index, index+1)
		r.adoptRelay(&probe)
	}
}

// adoptRelay acts on the answer to probe.
func (r *relayer) adoptRelay(probe *searchProbe) {
	t, now := r.table, r.ctx.Elapsed()
	if t.isOverdue(t.findPreferred(probe.target)) {
		r.getRemote(probe.target).relays.addRelay(probe.relay, now, r.tuning)
		r.resendMessages()
		r.ctx.After(max(probe.sentAt+t.getTypicalSlowRoundTrip()-now, 0), func() { r.adoptSiteRelay(probe) })
	}
}
