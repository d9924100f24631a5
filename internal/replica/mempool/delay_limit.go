package mempool

import (
	"math"
	"time"
)

const (
	// An overload lasts for overloadBlocks after a refusal, because clients then send less.
	overloadBlocks = 6
	// The limit starts after minLateBlocks consecutive late blocks of an overload, and ends with it.
	minLateBlocks = 2
	// A delay that does not fall for maxLateBlocks has another cause than this node's load.
	maxLateBlocks = 5
	// One block sets the limit to at least minLimitRatio of the delivered bytes.
	minLimitRatio = 3.0 / 4
)

// delayLimit bounds the pending bytes of an overloaded node so that blocks are final on time. If cores are the
// bottleneck, each block takes the whole backlog however late that makes it, so no backlog shows the overload.
// See journal/overload-delay.md.
type delayLimit struct {
	// baseDelay estimates the time from a seal to finality without overload. lastDelay is that time for the last block.
	baseDelay, lastDelay time.Duration
	// limitBytes is 0 outside an overload.
	limitBytes int
	// capacityBytes is the most that was delivered per slot since the last timely block, so that reductions do not multiply.
	capacityBytes int
	// lateBlockCount counts the consecutive late blocks of an overload.
	lateBlockCount int
	// overloadBlockCount is the number of blocks until the overload ends, or 0.
	overloadBlockCount int
}

// delaySample describes one block.
type delaySample struct {
	// delay is the time from its seal to its finality, of which maxExcess beyond baseDelay is timely.
	delay, maxExcess, slot time.Duration
	// deliveredBytes is per slot. The block leaves pendingBytes, of which overdueBytes were admitted long before its seal.
	deliveredBytes, pendingBytes, overdueBytes int
	// wasFull says that the node has refused a transaction since the previous block.
	wasFull bool
}

func (l *delayLimit) isActive() bool { return l.limitBytes > 0 }

func (l *delayLimit) getLimitBytes() int {
	if !l.isActive() {
		return math.MaxInt
	}
	return l.limitBytes
}

// addSample runs after each block whose delay has no other known cause than load.
func (l *delayLimit) addSample(sample delaySample) (isLate bool) {
	if l.overloadBlockCount = max(l.overloadBlockCount-1, 0); sample.wasFull {
		l.overloadBlockCount = overloadBlocks
	}
	l.updateBaseDelay(sample)
	slack := l.baseDelay + sample.maxExcess - sample.delay
	if isLate = slack < 0; isLate && l.overloadBlockCount > 0 {
		l.lateBlockCount, l.capacityBytes = l.lateBlockCount+1, max(l.capacityBytes, sample.deliveredBytes)
		slack -= sample.maxExcess / 2
	} else {
		l.lateBlockCount, l.capacityBytes = 0, sample.deliveredBytes
	}
	if sample.delay < l.lastDelay-sample.maxExcess/2 {
		l.lateBlockCount = min(l.lateBlockCount, minLateBlocks)
	}
	if l.lastDelay = sample.delay; l.lateBlockCount == maxLateBlocks {
		l.baseDelay, l.lateBlockCount, slack = sample.delay, 0, 0
	}
	// If the cores were busy throughout, this ratio gives the next block no slack. Besides that block, a backlog
	// on full links is pending, and what arrives during baseDelay.
	ratio := max(1+float64(slack)/float64(sample.slot), minLimitRatio)
	arrivingBytes := int(float64(sample.deliveredBytes) * float64(l.baseDelay) / float64(sample.slot))
	carriedBytes := min(sample.pendingBytes, sample.overdueBytes+arrivingBytes, sample.deliveredBytes/2)
	limitBytes := int(ratio*float64(l.capacityBytes)) + carriedBytes + 1
	switch {
	case l.overloadBlockCount == 0 || (!l.isActive() && l.lateBlockCount < minLateBlocks):
		l.limitBytes = 0
	case isLate && sample.wasFull:
		l.limitBytes = limitBytes
	case isLate:
		// What was delivered shows the demand, and not the capacity.
		l.limitBytes = max(int(ratio*float64(l.limitBytes)), limitBytes)
	default:
		l.limitBytes = max(l.limitBytes, limitBytes)
	}
	return isLate
}

// updateBaseDelay follows a longer delay slowly. An overload hides a shorter one, so the estimate then decays.
func (l *delayLimit) updateBaseDelay(sample delaySample) {
	switch difference := sample.delay - l.baseDelay; {
	case l.baseDelay == 0:
		l.baseDelay = min(sample.delay, sample.slot/4)
	case difference < 0:
		l.baseDelay += difference / 4
	case l.overloadBlockCount == 0:
		l.baseDelay += min(difference, sample.maxExcess) / 8
	default:
		l.baseDelay -= l.baseDelay / 32
	}
}
