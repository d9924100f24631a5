package sim

import (
	"cmp"
	"time"

	"marlowe.example/marrow/types"
)

const (
	loadInterval = 5 * time.Millisecond
	// The backoff of package client after a refusal.
	minClientBackoff, maxClientBackoff = 250 * time.Millisecond, time.Second
	// outageBackoff is that after any other failure.
	outageBackoff = 200 * time.Millisecond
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
	// ownHost is nil if the client uses any host.
	ownHost *Host
	// request is nil unless the transaction is pending.
	request *request
	stages  stageTimes
	// finalityDelay is the part of latency that follows the end of the block's slot.
	finalityDelay time.Duration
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
			if r.config.PayeeDelay > 0 {
				r.submitHold()
				sentCount++
				continue
			}
			added, member := &sample{submittedAt: r.getFaultTime(), transferCount: 1}, r.random.IntN(len(r.MemberKeys))
			if r.config.UsesOwnNodes {
				added.ownHost = r.clientHosts[r.clientRanks.Uint64()]
				member = int(added.ownHost.Node)
			}
			submitted := parseRequest(r.signMemberTransfers(member, transferCount, r.config.UsesLargeTransactions))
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
	h, cost := cmp.Or(tracked.ownHost, drawElement(r.random, r.clientHosts...)), refusalCost
	raw, isRetry := &submitted.transaction, backoff > minClientBackoff
	switch tracked.latency = r.getFaultTime() - tracked.submittedAt; {
	case !h.IsRunning() || !h.Replica().Peers.Role().CanVote():
		r.Schedule(outageBackoff/2+r.drawDuration(outageBackoff/2), func() { r.submitWithRetries(submitted, tracked, backoff) })
		return
	case (!isRetry || h.Replica().Pool.Quota.AdmitRetry(string(raw.Member), len(raw.Bytes))) &&
		h.addTransaction(submitted):
		r.pending[h.index][submitted.id], tracked.request, cost = tracked, submitted, admissionCost
		r.samplesByID[submitted.id], tracked.stages.transaction = tracked, submitted.transaction.Bytes
		r.Schedule(clientWait, func() {
			if !tracked.isSettled && r.getFaultTime()-tracked.submittedAt < clientTimeout {
				if other := drawElement(r.random, r.clientHosts...); other.IsRunning() {
					other.submitRequest(submitted)
				}
			}
		})
	case tracked.latency >= cmp.Or(r.config.RetryTimeout, clientTimeout):
		tracked.isRefused = true
	default:
		r.Schedule(backoff/2+r.drawDuration(backoff/2), func() {
			r.submitWithRetries(submitted, tracked, min(2*backoff, maxClientBackoff))
		})
	}
	h.chargeCPU(time.Duration(tracked.transferCount * float64(cost)))
}

// resubmitLostTransactions repeats the requests that were pending at the hosts that have stopped.
func (r *peakRun) resubmitLostTransactions() {
	for _, h := range r.listHosts(func(h *Host) bool { return !h.IsRunning() }) {
		for _, tracked := range r.result.samples {
			if tracked.request != nil && r.pending[h.index][tracked.request.id] == tracked {
				delete(r.pending[h.index], tracked.request.id)
				tracked.stages = stageTimes{}
				r.submitWithRetries(tracked.request, tracked, minClientBackoff)
			}
		}
	}
}

// updatePending ends the wait of the transactions at h that are final up to tip.
func (r *peakRun) updatePending(h *Host, tip *types.Header) {
	for id, tracked := range r.pending[h.index] {
		tracked.latency = r.getFaultTime() - tracked.submittedAt
		if outcomeHeight, hasOutcome := r.history.outcomeHeights[id]; hasOutcome && outcomeHeight <= tip.Height {
			tracked.finalityDelay = h.process.Now().Sub(r.Genesis.SlotEnd(tip.Slot))
			tracked.isSettled, tracked.stages.transaction, tracked.request = true, nil, nil
			delete(r.samplesByID, id)
			delete(r.pending[h.index], id)
		}
	}
}
