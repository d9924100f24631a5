package peers

import (
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// IsUnanswered reports whether a probe of target has had no answer for longer than limit.
func (p *Probes) IsUnanswered(target *Record, limit time.Duration) bool {
	return target.IsProbed && p.ctx.Elapsed()-target.ProbedAt > limit
}

// IsOverdue reports whether a connection is missing, or has left a probe unanswered for too long.
func (p *Probes) IsOverdue(direct *Record) bool {
	return direct == nil || p.IsUnanswered(direct, p.table.Timing.getSlowRoundTrip(direct))
}

func (p *Probes) isInstanceSilent(target *Record) bool {
	return p.IsUnanswered(target, 2*p.GetTimeout())
}

// IsSilent reports whether node is connected, but its answer to a probe is long overdue.
func (p *Probes) IsSilent(node types.NodeID) bool {
	preferred := p.table.FindPreferredRecord(node)
	return preferred != nil && p.isInstanceSilent(preferred)
}

// IsLost reports whether node is disconnected or silent.
func (p *Probes) IsLost(node types.NodeID) bool {
	return p.table.FindPreferredRecord(node) == nil || p.IsSilent(node)
}

// IsAnswering reports whether node is this process, or its preferred instance is connected and not silent.
func (p *Probes) IsAnswering(node types.NodeID) bool {
	return p.table.IsSelf(node) || (p.table.FindPreferredRecord(node) != nil && !p.IsSilent(node))
}

// ListSilent returns the connected instances whose answer to a probe is long overdue.
func (p *Probes) ListSilent() (silent []wire.Peer) {
	for _, candidate := range p.table.connected {
		if candidate.IsProbed && p.isInstanceSilent(candidate) {
			silent = append(silent, candidate.Peer)
		}
	}
	return silent
}

// GetSilence returns for how long a connected validator that votes has left a probe
// unanswered, and zero for any other.
func (p *Probes) GetSilence(node types.NodeID) time.Duration {
	if preferred := p.table.FindPreferredRecord(node); preferred != nil && preferred.Role.CanVote() && preferred.IsProbed {
		return p.ctx.Elapsed() - preferred.ProbedAt
	}
	return 0
}
