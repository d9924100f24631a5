// Package report derives throughput, latency and a chart from recorded histories.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const summaryVersion = 2

// Filter selects payments. The zero value selects all.
type Filter struct {
	// From and Until bound the scheduled send time, relative to the start.
	From, Until time.Duration
	// Nodes and ExceptNodes select by the node of the first attempt.
	Nodes, ExceptNodes []int
}

// Summary is the mergeable digest of the payments in one or more shards.
type Summary struct {
	Version int `json:"version"`
	// Start and End bound the scheduled send times.
	Start        record.Time `json:"start_us"`
	End          record.Time `json:"end_us"`
	ShardIndexes []int       `json:"shard_indexes"`
	ShardCount   int         `json:"shard_count"`
	Counts
	// MaxUnfinishedCount transfers may end without a receipt.
	MaxUnfinishedCount uint64      `json:"max_unfinished_count,omitzero"`
	FirstReceipt       record.Time `json:"first_receipt_us"`
	LastReceipt        record.Time `json:"last_receipt_us"`
	// Latency runs from the scheduled send time to the verified final receipt, and Lag to the actual send.
	Latency Histogram `json:"latency_ms"`
	Lag     Histogram `json:"lag_ms"`
	Seconds Seconds   `json:"seconds"`
	Stages  Stages    `json:"stages_ms,omitempty"`
	// Refusal runs from a first attempt to its refusal as overload.
	Refusal Histogram `json:"refusal_ms"`
	// ArrivedCount receipts arrived from Start to End, whenever their transfers were scheduled.
	ArrivedCount uint64 `json:"arrived_count"`
	// BlockHashes let a merge detect shards that saw different blocks at one height.
	BlockHashes map[uint64]types.Hash `json:"block_hashes"`
	Problems    []string              `json:"problems"`
}

// Counts are numbers of transfers.
type Counts struct {
	ScheduledCount uint64 `json:"scheduled_count"`
	SettledCount   uint64 `json:"settled_count"`
	RejectedCount  uint64 `json:"rejected_count"`
	TimedOutCount  uint64 `json:"timed_out_count,omitempty"`
	// RetriedCount transfers needed more than one request.
	RetriedCount uint64 `json:"retried_count"`
	// RefusedCount transfers were refused as overload at their first attempt.
	RefusedCount uint64 `json:"refused_count"`
	// UnsentCount transfers were due while the generator was at its limit of open requests.
	UnsentCount uint64 `json:"unsent_count"`
}

// Figures are the results of a load run.
type Figures struct {
	SettledPerSecond float64      `json:"settled_per_second"`
	RefusedPerSecond float64      `json:"refused_per_second"`
	GoodputPerSecond float64      `json:"goodput_per_second"`
	RefusalP99       Milliseconds `json:"refusal_p99_ms,omitzero"`
	P50              Milliseconds `json:"p50_ms"`
	P99              Milliseconds `json:"p99_ms"`
	Max              Milliseconds `json:"max_ms"`
	// WorstP99 is the highest p99 of any 10 s, which start WorstFrom seconds into the run.
	WorstP99  Milliseconds `json:"worst_10s_p99_ms"`
	WorstFrom int          `json:"worst_10s_from_s"`
	LagP99    Milliseconds `json:"lag_p99_ms"`
	LagMax    Milliseconds `json:"lag_max_ms"`
	Counts
	UnfinishedCount uint64 `json:"unfinished_count"`
}

func newSummary() *Summary {
	return &Summary{
		Version: summaryVersion, Latency: Histogram{}, Lag: Histogram{}, Refusal: Histogram{}, Seconds: Seconds{},
		Stages: Stages{}, BlockHashes: map[uint64]types.Hash{},
	}
}

// ParseSummary decodes the JSON form of a summary.
func ParseSummary(data []byte) (*Summary, error) {
	s := &Summary{Stages: Stages{}}
	if err := strictjson.Decode(data, s); err != nil {
		return nil, err
	}
	lacksHistogram := s.Latency == nil || s.Lag == nil || s.Refusal == nil
	if s.Version != summaryVersion || lacksHistogram || s.Seconds == nil || s.BlockHashes == nil || s.End <= s.Start {
		return nil, fmt.Errorf("not a complete load summary of version %d", summaryVersion)
	}
	return s, nil
}

// Summarize digests the history in directory. It also returns the figures for
// each second of scheduled send times, keyed by the seconds since the start.
func Summarize(directory string, filter Filter) (*Summary, map[int]Figures, error) {
	manifest, err := record.ReadManifest(directory)
	if err != nil {
		return nil, nil, err
	}
	total, bySecond := newSummary(), map[int]*Summary{}
	total.ShardIndexes, total.ShardCount, total.Problems = []int{manifest.Shard.Index}, manifest.Shard.Count, manifest.Problems
	duration := manifest.End.Sub(manifest.Start)
	total.Start, total.End = manifest.Start.Add(filter.From), manifest.Start.Add(min(duration, cmp.Or(filter.Until, duration)))
	if filter.From < 0 || total.End <= total.Start {
		return nil, nil, fmt.Errorf("the window from %v until %v is empty in a run of %v", filter.From, filter.Until, duration)
	}
	// selectSecond counts the receipts that have arrived. It returns the summary for scheduled, or nil if filter excludes it.
	selectSecond := func(firstNode int, scheduled, answered record.Time, receiptCount uint64) *Summary {
		if (len(filter.Nodes) > 0 && !slices.Contains(filter.Nodes, firstNode)) || slices.Contains(filter.ExceptNodes, firstNode) {
			return nil
		}
		if answered >= total.Start && answered < total.End {
			total.ArrivedCount += receiptCount
		}
		second := int(scheduled.Sub(manifest.Start) / time.Second)
		if scheduled < total.Start || scheduled >= total.End {
			return nil
		} else if bySecond[second] == nil {
			bySecond[second] = newSummary()
		}
		return bySecond[second]
	}
	for request, err := range record.Requests.Read(directory) {
		if err != nil {
			return nil, nil, err
		}
		if second := selectSecond(request.FirstNode, request.Scheduled, request.Answered, countReceipts(request)); second != nil {
			total.addRequest(request)
			second.addRequest(request)
		}
	}
	for receipt, err := range record.FinalReceipts.Read(directory) {
		if err != nil {
			return nil, nil, err
		} else if receipt.Kind != record.KindPayment {
			continue
		}
		if second := selectSecond(receipt.FirstNode, receipt.Scheduled, receipt.Received, 1); second != nil {
			total.addFinalReceipt(receipt)
			total.Stages.addHold(receipt)
			second.addFinalReceipt(receipt)
		}
	}
	switch {
	case manifest.ExpectsFork || manifest.MaxAttempts > 0:
		total.MaxUnfinishedCount = total.ScheduledCount
	case manifest.ExpectsOverload:
		total.MaxUnfinishedCount = total.RefusedCount + total.UnsentCount
	}
	timeline := map[int]Figures{}
	for second, summary := range bySecond {
		timeline[second], total.Seconds[second] = summary.ComputeFigures(), newSecond(summary)
	}
	return total, timeline, nil
}

// countReceipts counts the final ones of payments.
func countReceipts(request *record.Request) (count uint64) {
	for _, answer := range request.Answers {
		for _, run := range answer.Outcomes {
			if answer.Kind == record.KindPayment && apitypes.HasReceipt(run.Status) && answer.IsFinal() {
				count += uint64(run.RepeatCount) + 1
			}
		}
	}
	return count
}

func (s *Summary) addRequest(request *record.Request) {
	var transferCount, openCount uint64
	for _, answer := range request.Answers {
		if answer.Kind != record.KindPayment {
			continue
		}
		transferCount += uint64(answer.TransferCount)
		if !answer.IsFinal() {
			openCount += uint64(answer.TransferCount)
			continue
		}
		for _, run := range answer.Outcomes {
			s.addStatus(run.Status, uint64(run.RepeatCount)+1)
		}
	}
	switch request.Attempt {
	case 0:
		s.ScheduledCount += transferCount
		s.Lag.addSamples(request.Sent.Sub(request.Scheduled), transferCount)
		if request.ErrorCode == client.CodeOverloaded {
			s.RefusedCount += openCount
			// A response with any receipt has waited for its block.
			if openCount == transferCount {
				s.Refusal.addSamples(request.Answered.Sub(request.Sent), openCount)
			}
		} else if request.IsUnsent {
			s.UnsentCount += openCount
		}
	case 1:
		s.RetriedCount += transferCount
	}
	if receiptCount := countReceipts(request); receiptCount > 0 {
		s.Latency.addSamples(request.Answered.Sub(request.Scheduled), receiptCount)
		s.extendReceiptSpan(request.Answered, request.Answered)
	}
	for height, hash := range request.BlockHashes {
		s.BlockHashes[height] = hash
	}
}

func (s *Summary) addFinalReceipt(receipt *record.FinalReceipt) {
	s.addStatus(receipt.Outcome.Status, 1)
	s.Latency.addSamples(receipt.Received.Sub(receipt.Scheduled), 1)
	s.extendReceiptSpan(receipt.Received, receipt.Received)
	s.BlockHashes[receipt.Outcome.Height] = receipt.BlockHash
}

func (c *Counts) addStatus(status types.Status, count uint64) {
	switch status {
	case types.StatusSettled:
		c.SettledCount += count
	case types.StatusRejected:
		c.RejectedCount += count
	case types.StatusTimedOut:
		c.TimedOutCount += count
	}
}

func (s *Summary) extendReceiptSpan(first, last record.Time) {
	s.FirstReceipt, s.LastReceipt = min(cmp.Or(s.FirstReceipt, first), cmp.Or(first, s.FirstReceipt)), max(s.LastReceipt, last)
}

// Merge adds other shards of the same run and window to s.
func (s *Summary) Merge(other *Summary) error {
	if s.Start != other.Start || s.End != other.End || s.ShardCount != other.ShardCount {
		return errors.New("summaries differ in their start, window or shard count")
	}
	for _, index := range other.ShardIndexes {
		if slices.Contains(s.ShardIndexes, index) {
			return fmt.Errorf("shard %d occurs twice", index)
		}
	}
	s.ShardIndexes, s.Problems = append(s.ShardIndexes, other.ShardIndexes...), append(s.Problems, other.Problems...)
	s.ScheduledCount += other.ScheduledCount
	s.SettledCount += other.SettledCount
	s.RejectedCount += other.RejectedCount
	s.TimedOutCount += other.TimedOutCount
	s.RetriedCount += other.RetriedCount
	s.RefusedCount += other.RefusedCount
	s.UnsentCount += other.UnsentCount
	s.MaxUnfinishedCount += other.MaxUnfinishedCount
	s.Latency.addHistogram(other.Latency)
	s.Lag.addHistogram(other.Lag)
	s.Refusal.addHistogram(other.Refusal)
	s.ArrivedCount += other.ArrivedCount
	s.Seconds.addSeconds(other.Seconds)
	for name, histogram := range other.Stages {
		s.Stages.getHistogram(name).addHistogram(histogram)
	}
	s.extendReceiptSpan(other.FirstReceipt, other.LastReceipt)
	for height, hash := range other.BlockHashes {
		if known, isKnown := s.BlockHashes[height]; isKnown && known != hash {
			s.Problems = append(s.Problems, fmt.Sprintf("receipts prove the different blocks %v and %v at height %d", known, hash, height))
		}
		s.BlockHashes[height] = hash
	}
	return nil
}

// ComputeFigures counts a transfer without a receipt as infinitely late.
func (s *Summary) ComputeFigures() Figures {
	// A network that falls behind delivers its receipts over a longer period than the load lasts.
	period := max(time.Millisecond, s.End.Sub(s.Start), s.LastReceipt.Sub(s.FirstReceipt))
	worstP99, worstFrom := s.Seconds.findWorstInterval()
	return Figures{
		WorstP99:         worstP99,
		WorstFrom:        worstFrom,
		SettledPerSecond: float64(s.SettledCount) / period.Seconds(),
		RefusedPerSecond: float64(s.RefusedCount) / max(time.Millisecond, s.End.Sub(s.Start)).Seconds(),
		GoodputPerSecond: float64(s.ArrivedCount) / max(time.Millisecond, s.End.Sub(s.Start)).Seconds(),
		RefusalP99:       s.Refusal.findQuantile(990, s.Refusal.countSamples()),
		P50:              s.Latency.findQuantile(500, s.ScheduledCount),
		P99:              s.Latency.findQuantile(990, s.ScheduledCount),
		Max:              s.Latency.findQuantile(1000, s.ScheduledCount),
		LagP99:           s.Lag.findQuantile(990, s.ScheduledCount),
		LagMax:           s.Lag.findQuantile(1000, s.ScheduledCount),
		Counts:           s.Counts,
		UnfinishedCount:  s.ScheduledCount - s.SettledCount - s.RejectedCount - s.TimedOutCount,
	}
}
