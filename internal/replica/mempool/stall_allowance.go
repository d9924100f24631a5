package mempool

const (
	// stallAllowanceBlocks lets a member with a quarter of all traffic submit through eight missed slots at one node.
	stallAllowanceBlocks = 2
	// drainBlocks after the first block of a stall or a restart end the allowance.
	drainBlocks = 6
)

// stallAllowance is a floor for the limit on pending bytes, from a stall or a restart until the backlog has had time to
// drain. That backlog says nothing about capacity, and a refusal would make clients throttle. See journal/restart-of-all.md.
type stallAllowance struct {
	// limitBytes is 0 if the node was overloaded before the stall.
	limitBytes int
	// drainBlockCount is the number of blocks until the allowance ends. Meanwhile neither field rises, so that an overload
	// which starts in a stall cannot renew the allowance with its own late blocks.
	drainBlockCount int
}

func (a *stallAllowance) getLimitBytes(isStalled bool) int {
	if isStalled || a.drainBlockCount > 0 {
		return a.limitBytes
	}
	return 0
}

// recordBlock runs after each block, and for the tip at a start.
func (a *stallAllowance) recordBlock(endsStall bool, peakBlockBytes int, isOverloaded bool) {
	switch {
	case a.drainBlockCount > 0:
		if a.drainBlockCount--; a.drainBlockCount > 0 {
			return
		}
	case endsStall && a.limitBytes > 0:
		a.drainBlockCount = drainBlocks
		return
	}
	if a.limitBytes = 0; !isOverloaded {
		a.limitBytes = stallAllowanceBlocks * peakBlockBytes
	}
}
