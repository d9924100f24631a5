package sim

import "time"

const (
	loadInterval = 5 * time.Millisecond
	// The backoff of package client after a refusal.
	minClientBackoff, maxClientBackoff = 250 * time.Millisecond, time.Second
	// After clientWait without an outcome, a client sends its transaction to another host too.
	clientWait = 3 * Slot
	// clientTimeout is how long a client retries, and how long the run waits for outcomes after the load.
	clientTimeout = 8 * Slot
)

// sample is one transaction of the load.
type sample struct {
	// submittedAt is relative to the fault's start. latency ends with finality at the host that
	// accepted the transaction, with the last refusal, or with the run.
	submittedAt, latency time.Duration
	// transferCount is the number of transfers that the transaction stands for.
	transferCount        float64
	isSettled, isRefused bool
}

func (r *peakRun) runLoad(duration time.Duration) {
	sentCount, burstCount, transferCount := 0.0, 0.0, 1
	if r.config.UsesLargeTransactions {
		transferCount = 2
	}
	for elapsed := loadInterval; elapsed <= duration; elapsed += loadInterval {
		if r.RunFor(loadInterval); r.getFaultTime() >= 0 && r.getFaultTime() < r.config.FaultDuration {
			burstCount += loadInterval.Seconds() * float64(r.config.BurstTransfersPerSecond)
		}
		for sentCount+1 <= burstCount+elapsed.Seconds()*float64(r.config.TransfersPerSecond) {
			submitted := parseRequest(r.signRandomTransfers(transferCount, r.config.UsesLargeTransactions))
			added := &sample{submittedAt: r.getFaultTime(), transferCount: 1}
			if r.config.UsesLargeTransactions {
				added.transferCount = float64(len(submitted.transaction.Bytes)) / typicalTransferBytes
			}
			sentCount, r.result.samples = sentCount+added.transferCount, append(r.result.samples, added)
			r.result.transactionBytes += len(submitted.transaction.Bytes)
			r.submitWithRetries(submitted, added, minClientBackoff)
		}
	}
}

func (r *peakRun) submitWithRetries(submitted *request, tracked *sample, backoff time.Duration) {
	h, cost := drawElement(r.random, r.clientHosts...), refusalCost
	switch tracked.latency = r.getFaultTime() - tracked.submittedAt; {
	case h.addTransaction(submitted):
		r.pending[h.index][submitted.id], cost = tracked, admissionCost
		r.Schedule(clientWait, func() {
			if !tracked.isSettled && r.getFaultTime()-tracked.submittedAt < clientTimeout {
				drawElement(r.random, r.clientHosts...).addTransaction(submitted)
			}
		})
	case tracked.latency >= clientTimeout:
		tracked.isRefused = true
	default:
		r.Schedule(backoff/2+r.drawDuration(backoff/2), func() {
			r.submitWithRetries(submitted, tracked, min(2*backoff, maxClientBackoff))
		})
	}
	h.chargeCPU(time.Duration(tracked.transferCount * float64(cost)))
}

// updatePending ends the wait of the transactions at h that are final up to height.
func (r *peakRun) updatePending(h *Host, height uint64) {
	for id, tracked := range r.pending[h.index] {
		tracked.latency = r.getFaultTime() - tracked.submittedAt
		if outcomeHeight, hasOutcome := r.history.outcomeHeights[id]; hasOutcome && outcomeHeight <= height {
			tracked.isSettled = true
			delete(r.pending[h.index], id)
		}
	}
}
