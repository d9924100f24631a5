package mempool

// The pool's limit follows what blocks take from it, because a longer queue only
// lengthens the wait and costs CPU time. See journal/overload.md.
const (
	maxLimitBytes = 32 << 20
	minLimitBytes = 256 << 10
	// maxPoolBytes also binds the members below their share of the limit.
	maxPoolBytes = 2 * maxLimitBytes
	// After haltSlots without finality the limit is minLimitBytes, so that memory
	// stays flat during a halt, and clients learn of it.
	haltSlots = 10
)

// hasCapacity admits, above the limit, only the members below their share of it.
func (p *Pool) hasCapacity(member string) bool {
	limitBytes := p.limitBytes
	if age := p.ctx.Elapsed() - p.finalizedAt; age > haltSlots*p.ctx.Slot {
		limitBytes = minLimitBytes
	} else if age > p.ctx.Slot*5/4 {
		// Admissions may be taking the CPU time that the late block needs.
		limitBytes = min(limitBytes, max(2*p.averageResolvedBytes, minLimitBytes))
	}
	shareBytes := limitBytes / (len(p.memberBytes) + 1)
	return p.sizeBytes < limitBytes || p.sizeBytes < maxPoolBytes && p.memberBytes[member] < shareBytes
}

// adjustLimit runs after each block, which took resolvedBytes from the pool.
func (p *Pool) adjustLimit(resolvedBytes int) {
	p.averageResolvedBytes += (resolvedBytes - p.averageResolvedBytes) / 3
	targetBytes := p.averageResolvedBytes * 9 / 8
	switch {
	case p.hasSkippedTransfer():
		// One unusually small block must not close the pool.
		p.limitBytes = max(targetBytes, min(p.limitBytes, p.sizeBytes)/2)
	case !p.wasFull || p.sizeBytes < resolvedBytes/8:
		p.limitBytes *= 2
	default:
		p.limitBytes = max(p.limitBytes, targetBytes)
	}
	p.limitBytes, p.wasFull = min(max(p.limitBytes, minLimitBytes), maxLimitBytes), false
}

// hasSkippedTransfer reports whether a transfer was pending for the whole view of
// the last block. Operations are rate-limited, so they show no saturation.
func (p *Pool) hasSkippedTransfer() bool {
	for _, oldest := range p.entries {
		if !oldest.transaction.IsOperation {
			return oldest.addedInView < p.tip.View
		}
	}
	return false
}
