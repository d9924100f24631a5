package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// openProbe is a probe that has no answer yet.
type openProbe struct {
	// nonce is random, so that a peer cannot answer before it has received the probe.
	nonce  uint64
	sentAt time.Duration
}

// Probe asks the preferred instance of each of nodes for an answer, unless a recent probe
// is still open: another would only wait behind it.
func (t *Table) Probe(nodes ...types.NodeID) {
	for _, node := range nodes {
		target := t.findPreferred(node)
		if target != nil && !t.hasRecentOpenProbe(target) {
			t.sendProbe(target)
		}
		t.router.accompanyProbe(node, target)
	}
}

// ProbeValidators probes every validator.
func (t *Table) ProbeValidators() { t.Probe(t.byStake...) }

func (t *Table) hasRecentOpenProbe(target *instance) bool {
	open := target.openProbes
	return target.isProbed && t.ctx.Elapsed()-open[len(open)-1].sentAt < t.tuning.ProbeRepeatInterval
}

func (t *Table) sendProbe(target *instance) {
	t.ctx.Send(target.peer, wire.KindPresence, t.encodePresence(t.openProbe(target), 0))
}

func (t *Table) newProbe() openProbe {
	return openProbe{nonce: t.ctx.Random().Uint64() | 1, sentAt: t.ctx.Elapsed()}
}

// openProbe records a new probe of target, and returns its nonce.
func (t *Table) openProbe(target *instance) uint64 {
	probe := t.newProbe()
	if !target.isProbed {
		target.isProbed, target.probedAt = true, probe.sentAt
	}
	if len(target.openProbes) == t.tuning.MaxOpenProbes {
		target.openProbes = slices.Delete(target.openProbes, 0, 1)
	}
	target.openProbes = append(target.openProbes, probe)
	return probe.nonce
}

// closeProbe ends the probe with nonce and all earlier ones, and reports whether it was open.
func (i *instance) closeProbe(nonce uint64) bool {
	index := slices.IndexFunc(i.openProbes, func(probe openProbe) bool { return probe.nonce == nonce })
	if index >= 0 {
		i.isProbed, i.confirmedAt = false, i.openProbes[index].sentAt
		i.openProbes = slices.Delete(i.openProbes, 0, index+1)
	}
	return index >= 0
}

// handleProbeAnswer ignores a message that answers no open probe.
func (t *Table) handleProbeAnswer(sender *instance, answer *presence) {
	if sender.closeProbe(answer.echo) {
		t.recordRoundTrip(sender, t.ctx.Elapsed()-sender.confirmedAt, time.Unix(0, int64(answer.clockNanos)))
		t.refuseChallengers(sender, sender.confirmedAt)
	}
}

// HasAnsweredSince reports whether node has answered a probe from since or later, and so has
// received the consensus messages that preceded it.
func (t *Table) HasAnsweredSince(node types.NodeID, since time.Duration) bool {
	return t.IsSelf(node) || t.hasAnswered(node, since)
}

// IsAnsweringLate reports whether the last answer of node has taken over a slot, or the next one does.
func (t *Table) IsAnsweringLate(node types.NodeID) bool {
	preferred := t.findPreferred(node)
	return preferred != nil && max(preferred.answerDelay, t.GetSilence(node)) > t.ctx.Slot
}
