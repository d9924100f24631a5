package mempool

import (
	"math"
	"time"
)

// In an overload, each block frees a slot's worth of every node's quota, and waiting clients
// refill it at once. Forwarding is then paced, because that burst would overflow the queues
// of all links together, and delay votes and segments as much as batches.

// getPaceBytes returns how much may be forwarded per slot, or zero for no limit.
func (q *Quota) getPaceBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.overloadBlockCount == 0 {
		return 0
	}
	return max(q.limitBytes*3/4, q.floorBytes)
}

// getPacedBytes returns how much the pace lets the node forward now.
func (p *Pool) getPacedBytes() int {
	switch paceBytes := p.Quota.getPaceBytes(); {
	case paceBytes == 0:
		return math.MaxInt
	case p.pace.GetDelay(p.ctx.Elapsed(), 0) > 0:
		return 0
	default:
		return 1 + paceBytes/int(p.ctx.Slot/p.tuning.CollectionDelay)
	}
}

func (p *Pool) chargePace(sizeBytes int) {
	if paceBytes := p.Quota.getPaceBytes(); paceBytes > 0 {
		p.pace.Charge(p.ctx.Elapsed(), p.ctx.Slot*time.Duration(sizeBytes)/time.Duration(paceBytes))
		p.pace.LimitDebt(p.ctx.Elapsed(), p.ctx.Slot)
	}
}
