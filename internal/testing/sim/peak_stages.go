package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// stageTimes are the times from a transaction's submission until it has first reached each stage, or zero.
type stageTimes struct {
	transaction                     []byte
	forwarded, published, delivered time.Duration
}

func (r *peakRun) recordStage(tracked *sample, stage *time.Duration) {
	*stage = cmp.Or(*stage, r.getFaultTime()-tracked.submittedAt)
}

func (r *peakRun) recordForwarding(message *Message) {
	if message.Kind != wire.KindTransactions {
		return
	}
	for _, tracked := range r.pending[message.From.index] {
		if tracked.stages.forwarded == 0 && bytes.Contains(message.Payload, tracked.stages.transaction) {
			r.recordStage(tracked, &tracked.stages.forwarded)
		}
	}
}

// recordBatch takes a batch that has entered the pool of h.
func (r *peakRun) recordBatch(h *Host, batch *broadcast.SignedBatch) {
	isSigner, isLeader := h.Node == batch.Sender, h.Node == h.process.turn.Leader
	for remaining := batch.Bytes; len(remaining) > 0 && (isSigner || isLeader); {
		transaction, rest, err := types.ParseRawTransaction(remaining)
		tracked := r.samplesByID[parseRequest(testnet.Must(transaction, err).Bytes).id]
		if remaining = rest; tracked == nil {
			continue
		}
		r.recordStage(tracked, &tracked.stages.published)
		if r.recordStage(tracked, &tracked.stages.forwarded); isLeader {
			r.recordStage(tracked, &tracked.stages.delivered)
		}
	}
}

// FormatWaits divides the waits of a period. A transfer that is in no block of the slot in which it was
// submitted has missed a seal, by the rest of that slot. The slowest of those are divided further.
func (r *PeakResult) FormatWaits(from, until time.Duration) string {
	return formatWaits(r.samples, from, until)
}

// FormatAnswerWaits is FormatWaits for the transactions that accept holds.
func (r *PeakResult) FormatAnswerWaits(from, until time.Duration) string {
	return formatWaits(r.answers, from, until)
}

func formatWaits(samples []*sample, from, until time.Duration) string {
	const slowestCount = 3
	var finalityDelays, missedBy Latencies
	var missed []*sample
	for _, tracked := range samples {
		if tracked.isSettled && tracked.submittedAt >= from && tracked.submittedAt < until {
			finalityDelays = append(finalityDelays, tracked.finalityDelay)
			if tracked.measureMiss() > 0 {
				missed, missedBy = append(missed, tracked), append(missedBy, tracked.measureMiss())
			}
		}
	}
	slices.Sort(finalityDelays)
	slices.Sort(missedBy)
	var text strings.Builder
	fmt.Fprintf(&text, "finality after the slot: %v; %.1f%% missed a seal, submitted before it by: %v",
		finalityDelays, 100*float64(len(missed))/float64(len(finalityDelays)), missedBy)
	slices.SortFunc(missed, func(left, right *sample) int {
		return cmp.Compare(right.measureMiss(), left.measureMiss())
	})
	// The ranks are spread over the slowest 1%.
	step := max(len(finalityDelays)/100/slowestCount, 1)
	for rank := 0; rank < min(len(missed), step*slowestCount); rank += step {
		tracked := missed[rank]
		fmt.Fprintf(&text,
			"\n  at %v to %v, missed by %d ms: forwarded after %d, published after %d, at a leader after %d",
			tracked.submittedAt.Round(time.Millisecond), tracked.ownHost, tracked.measureMiss().Milliseconds(),
			tracked.stages.forwarded.Milliseconds(), tracked.stages.published.Milliseconds(),
			tracked.stages.delivered.Milliseconds())
	}
	return text.String()
}

func (s *sample) measureMiss() time.Duration { return s.latency - s.finalityDelay - Slot }
