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
		if target := t.findPreferred(node); target != nil && !t.hasRecentOpenProbe(target) {
			t.sendProbe(target)
		}
	}
}

// ProbeValidators probes every validator.
func (t *Table) ProbeValidators() { t.Probe(t.byStake...) }

func (t *Table) hasRecentOpenProbe(target *instance) bool {
	open := target.openProbes
	return target.isProbed && t.ctx.Elapsed()-open[len(open)-1].sentAt < t.tuning.ProbeRepeatInterval
}

func (t *Table) sendProbe(target *instance) {
	probe := openProbe{nonce: t.ctx.Random().Uint64() | 1, sentAt: t.ctx.Elapsed()}
	if !target.isProbed {
		target.isProbed, target.probedAt = true, probe.sentAt
	}
	if len(target.openProbes) == t.tuning.MaxOpenProbes {
		target.openProbes = slices.Delete(target.openProbes, 0, 1)
	}
	target.openProbes = append(target.openProbes, probe)
	t.ctx.Send(target.peer, wire.KindPresence, t.encodePresence(probe.nonce, 0))
}

// handleProbeAnswer ignores a message that answers no open probe.
func (t *Table) handleProbeAnswer(sender *instance, answer *presence) {
	index := slices.IndexFunc(sender.openProbes, func(probe openProbe) bool { return probe.nonce == answer.echo })
	if index < 0 {
		return
	}
	sentAt := sender.openProbes[index].sentAt
	sender.isProbed, sender.openProbes = false, slices.Delete(sender.openProbes, 0, index+1)
	t.recordRoundTrip(sender, t.ctx.Elapsed()-sentAt, time.Unix(0, int64(answer.clockNanos)))
	t.refuseChallengers(sender, sentAt)
}
