package mempool

import (
	"testing"
	"time"
)

const modelSlot, modelCapacityBytes = 2 * time.Second, 1_000_000

// coreModel is a node whose clients offer more than the cores can verify. Each block takes all that is pending.
type coreModel struct {
	limit delayLimit
	// voteDelay is the time from a seal to finality with idle cores.
	voteDelay, delay time.Duration
}

func (m *coreModel) runBlock(offeredBytes int) (admittedBytes int) {
	admittedBytes = min(offeredBytes, m.limit.getLimitBytes())
	queueDelay := max(m.delay-m.voteDelay, 0) + modelSlot*time.Duration(admittedBytes)/modelCapacityBytes - modelSlot
	previousDelay := m.delay
	m.delay = m.voteDelay + max(queueDelay, 0)
	sample := rateSample{resolvedBytes: admittedBytes, interval: modelSlot + m.delay - previousDelay}
	m.limit.addSample(delaySample{
		delay: m.delay, maxExcess: modelSlot / 8, slot: modelSlot,
		deliveredBytes: sample.computeBytesPerSlot(modelSlot), wasFull: offeredBytes > modelCapacityBytes,
	})
	return admittedBytes
}

// checkOverload lets the limit settle, and then checks 20 blocks.
func (m *coreModel) checkOverload(t *testing.T, minGoodputRatio float64) {
	t.Helper()
	const settlingBlockCount, blockCount = 20, 20
	totalBytes := 0
	for index := range settlingBlockCount + blockCount {
		if admittedBytes := m.runBlock(modelCapacityBytes * 3 / 2); index >= settlingBlockCount {
			if totalBytes += admittedBytes; m.delay > m.voteDelay+modelSlot/4 {
				t.Fatalf("block %d is final after %v, and with idle cores after %v", index, m.delay, m.voteDelay)
			}
		}
	}
	if ratio := float64(totalBytes) / blockCount / modelCapacityBytes; ratio < minGoodputRatio {
		t.Fatalf("blocks have %.2f of the capacity, expected at least %.2f", ratio, minGoodputRatio)
	}
}

func newCoreModel(voteDelay time.Duration) *coreModel {
	m := &coreModel{voteDelay: voteDelay}
	for range 10 {
		m.runBlock(modelCapacityBytes / 10)
	}
	return m
}

func TestDelayLimitKeepsBlocksTimelyAndTheCoresBusy(t *testing.T) {
	for _, voteDelay := range []time.Duration{50 * time.Millisecond, 600 * time.Millisecond} {
		m := newCoreModel(voteDelay)
		m.checkOverload(t, 0.95)
		for range overloadBlocks {
			m.runBlock(modelCapacityBytes / 10)
		}
		if m.limit.isActive() {
			t.Fatalf("the limit is %d bytes after the overload, expected none", m.limit.limitBytes)
		}
	}
}

func TestDelayOfAnotherCauseDoesNotCloseThePool(t *testing.T) {
	m := newCoreModel(50 * time.Millisecond)
	m.checkOverload(t, 0.95)
	m.voteDelay = time.Second
	m.checkOverload(t, 0.9)
}

func TestLateBlocksWithoutRefusalsSetNoLimit(t *testing.T) {
	m := newCoreModel(50 * time.Millisecond)
	m.voteDelay = time.Second
	for range 10 {
		if m.runBlock(modelCapacityBytes / 2); m.limit.isActive() {
			t.Fatalf("the limit is %d bytes, expected none", m.limit.limitBytes)
		}
	}
}
