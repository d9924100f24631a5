package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Probe is a request for a presence that has no answer yet.
type Probe struct {
	// Nonce is random, so that a peer cannot answer before it has received the probe.
	Nonce  uint64
	SentAt time.Duration
}

// Probes sends probes, takes their answers, and reports which instances are silent.
type Probes struct{ component }

// Probe asks the preferred instance of each of nodes for an answer, unless a recent probe
// is still open: another would only wait behind it.
func (p *Probes) Probe(nodes ...types.NodeID) {
	for _, node := range nodes {
		target := p.table.FindPreferredRecord(node)
		if target != nil && !p.HasRecentOpenProbe(target) && !p.isPaced(target) {
			p.SendProbe(target)
		}
		p.table.Routes.AccompanyProbe(node, target)
	}
}

// ProbeValidators probes every validator.
func (p *Probes) ProbeValidators() { p.Probe(p.table.byStake...) }

// ProbeUnmeasured probes the validators whose site is not known yet. A short round trip of the
// transport is conclusive, but a long one may have included queueing.
func (p *Probes) ProbeUnmeasured() {
	p.Probe(slices.DeleteFunc(p.listUnmeasured(p.table.byStake), p.table.Sites.IsSameSite)...)
}

func (p *Probes) listUnmeasured(nodes []types.NodeID) []types.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node types.NodeID) bool {
		preferred := p.table.FindPreferredRecord(node)
		return preferred == nil || preferred.roundTrip > 0 || preferred.IsProbed
	})
}

// HasRecentOpenProbe reports whether a probe of target from within ProbeRepeatInterval has no answer yet.
func (p *Probes) HasRecentOpenProbe(target *Record) bool {
	open := target.openProbes
	return target.IsProbed && p.ctx.Elapsed()-open[len(open)-1].SentAt < p.tuning.ProbeRepeatInterval
}

// isPaced reports whether further probes of target would only prolong a queue. While the network is congested and
// target takes longer than ProbeRepeatInterval to answer, it gets one probe per two such delays.
func (p *Probes) isPaced(target *Record) bool {
	lastProbeAt, delay := target.ConfirmedAt, target.answerDelay
	if target.IsProbed {
		lastProbeAt, delay = target.openProbes[len(target.openProbes)-1].SentAt, max(delay, (p.ctx.Elapsed()-target.ProbedAt)/4)
	}
	return delay > p.tuning.MinProbeTimeout && p.ctx.Elapsed()-lastProbeAt < min(2*delay, 2*p.ctx.Slot) && p.table.Timing.IsCongested()
}

// SendProbe probes target on its connection.
func (p *Probes) SendProbe(target *Record) {
	p.ctx.Send(target.Peer, wire.KindPresence, p.table.Claims.EncodePresence(p.OpenProbe(target), 0))
}

// NewProbe returns a probe that no Record tracks.
func (p *Probes) NewProbe() Probe {
	return Probe{Nonce: p.ctx.Random().Uint64() | 1, SentAt: p.ctx.Elapsed()}
}

// OpenProbe records a new probe of target, and returns its nonce.
func (p *Probes) OpenProbe(target *Record) uint64 {
	probe := p.NewProbe()
	if !target.IsProbed {
		target.IsProbed, target.ProbedAt = true, probe.SentAt
	}
	if len(target.openProbes) == p.tuning.MaxOpenProbes {
		target.openProbes = slices.Delete(target.openProbes, 0, 1)
	}
	target.openProbes = append(target.openProbes, probe)
	return probe.Nonce
}

// handleProbeAnswer ignores a message that answers no open probe.
func (p *Probes) handleProbeAnswer(sender *Record, answer *Presence) {
	if sender.CloseProbe(answer.Echo) {
		p.table.Timing.recordRoundTrip(sender, p.ctx.Elapsed()-sender.ConfirmedAt, time.Unix(0, int64(answer.clockNanos)))
		p.table.Pairs.refuseChallengers(sender, sender.ConfirmedAt)
	}
}

// GetTimeout returns the time after which an unanswered probe makes a validator Down.
func (p *Probes) GetTimeout() time.Duration {
	return max(p.tuning.MinProbeTimeout, time.Duration(p.tuning.ProbeTimeoutRoundTrips)*p.table.Timing.TypicalRoundTrip())
}

// HasAnsweredSince reports whether node has answered a probe from since or later, and so has
// received the consensus messages that preceded it.
func (p *Probes) HasAnsweredSince(node types.NodeID, since time.Duration) bool {
	return p.table.IsSelf(node) || p.HasAnsweredDirectly(node, since)
}

// HasAnsweredDirectly reports whether node has directly answered a probe from sentAt or later.
func (p *Probes) HasAnsweredDirectly(node types.NodeID, sentAt time.Duration) bool {
	direct := p.table.FindPreferredRecord(node)
	return direct != nil && direct.ConfirmedAt >= sentAt
}

// IsAnsweringLate reports whether the last answer of node has taken over a slot, or the next one does.
func (p *Probes) IsAnsweringLate(node types.NodeID) bool {
	preferred := p.table.FindPreferredRecord(node)
	return preferred != nil && max(preferred.answerDelay, p.GetSilence(node)) > p.ctx.Slot
}
