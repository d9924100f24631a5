package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// Latencies are sorted times from a transfer's submission until its node has finalized it.
type Latencies []time.Duration

// FindQuantile returns the latency that ratio of the transfers do not exceed.
func (l Latencies) FindQuantile(ratio float64) time.Duration {
	if len(l) == 0 {
		return 0
	}
	return l[int(ratio*float64(len(l)-1))].Round(time.Millisecond)
}

func (l Latencies) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, max %v", l.FindQuantile(0.5), l.FindQuantile(0.99), l.FindQuantile(1))
}

// PeakWindow describes the transfers that were submitted in one period.
type PeakWindow struct {
	// Latencies include the waits of refused and unfinished transfers.
	Latencies
	SettledPerSecond, RefusedPerSecond, UnfinishedPerSecond float64
}

func (w PeakWindow) String() string {
	return fmt.Sprintf("%v; per second %.0f settled, %.0f refused, %.0f unfinished",
		w.Latencies, w.SettledPerSecond, w.RefusedPerSecond, w.UnfinishedPerSecond)
}

type traffic struct{ messageCount, sizeBytes int }

// PeakResult describes a run from the start of its load.
type PeakResult struct {
	// MaxFinalityGap is the longest time in which no host finalized a new height.
	MaxFinalityGap time.Duration
	// CatchUpTime lasts from the fault's end until each host has been within a block of the
	// highest height. It is valid if HasCaughtUp.
	CatchUpTime time.Duration
	HasCaughtUp bool
	// DropRatio is the part of the packets that found a link's queue full.
	DropRatio  float64
	Violations []Violation

	// answers are the transactions that accept holds.
	samples, answers            []*sample
	trafficByKind               map[wire.Kind]traffic
	transactionBytes, hostCount int
}

// SummarizeWindow describes the transfers of a period, whose times are relative to the fault's start.
func (r *PeakResult) SummarizeWindow(from, until time.Duration) (window PeakWindow) {
	for _, tracked := range r.samples {
		if tracked.submittedAt < from || tracked.submittedAt >= until {
			continue
		}
		window.Latencies = append(window.Latencies, tracked.latency)
		switch rate := tracked.transferCount / (until - from).Seconds(); {
		case tracked.isSettled:
			window.SettledPerSecond += rate
		case tracked.isRefused:
			window.RefusedPerSecond += rate
		default:
			window.UnfinishedPerSecond += rate
		}
	}
	slices.Sort(window.Latencies)
	return window
}

// FindWorstInterval returns the highest p99 of any 10 s in a period, and the start of those 10 s.
func (r *PeakResult) FindWorstInterval(from, until time.Duration) (p99, startsAt time.Duration) {
	const interval = 10 * time.Second
	for first := from; first == from || first+interval <= until; first += time.Second {
		if quantile := r.SummarizeWindow(first, min(first+interval, until)).FindQuantile(0.99); quantile > p99 {
			p99, startsAt = quantile, first
		}
	}
	return p99, startsAt
}

// MeasureGoodput returns the transfers per second that settled in a period, whenever they were submitted.
func (r *PeakResult) MeasureGoodput(from, until time.Duration) (settledPerSecond float64) {
	for _, tracked := range r.samples {
		if settledAt := tracked.submittedAt + tracked.latency; tracked.isSettled && settledAt >= from && settledAt < until {
			settledPerSecond += tracked.transferCount / (until - from).Seconds()
		}
	}
	return settledPerSecond
}

// FormatTraffic returns one line for each kind of message, the largest first. A copy is the size
// of all offered transactions times the number of hosts.
func (r *PeakResult) FormatTraffic() string {
	var table strings.Builder
	for _, kind := range slices.SortedFunc(maps.Keys(r.trafficByKind), func(left, right wire.Kind) int {
		return cmp.Or(r.trafficByKind[right].sizeBytes-r.trafficByKind[left].sizeBytes, cmp.Compare(left, right))
	}) {
		sent := r.trafficByKind[kind]
		fmt.Fprintf(&table, "%-20v %8d messages %9.1f MB %6.3f copies\n", kind, sent.messageCount,
			float64(sent.sizeBytes)/1e6, float64(sent.sizeBytes)/float64(r.transactionBytes*r.hostCount))
	}
	return table.String()
}
