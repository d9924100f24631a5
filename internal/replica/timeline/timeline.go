// Package timeline records what a replica waits for between the end of a slot and the finality of its block.
// It performs no effect, and no rule of safety depends on it.
package timeline

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/types"
)

// windowBlockCount is the number of finalized blocks that a Recorder keeps.
const windowBlockCount = 32

// Phase is what the next block waits for.
type Phase uint8

// The phases. PhaseDisk interrupts any other.
const (
	PhaseFailedViews Phase = iota
	PhaseProposal
	PhaseData
	PhaseExecution
	PhaseApprovals
	PhaseJustifyingVotes
	PhaseFinalizingVotes
	PhaseCommit
	PhaseDisk
	PhaseCount
)

func (p Phase) String() string {
	return [PhaseCount]string{
		"failed_views", "proposal", "data", "execution", "approvals", "justifying_votes", "finalizing_votes",
		"commit", "disk",
	}[p]
}

// Durations has the time of each phase.
type Durations [PhaseCount]time.Duration

// Sum returns the time of all phases.
func (d Durations) Sum() (sum time.Duration) {
	for _, duration := range d {
		sum += duration
	}
	return sum
}

// String lists the phases that took a millisecond or more.
func (d Durations) String() string {
	var parts []string
	for phase, duration := range d {
		if duration >= time.Millisecond {
			parts = append(parts, fmt.Sprintf("%v:%d", Phase(phase), duration.Milliseconds()))
		}
	}
	return strings.Join(parts, ",")
}

// Block describes the wait for one finalization.
type Block struct {
	Durations Durations
	// FailedLeaders led a view that ended without finality.
	FailedLeaders  types.Bitmap
	LateValidators types.Bitmap
}

// Recorder is ready as the zero value. It starts with the first FinishBlock after a SetPhase.
// Each parameter now is the monotonic time.
type Recorder struct {
	// Totals covers all finished blocks, whose number is BlockCount.
	Totals     Durations
	BlockCount uint64

	finished []Block
	current  Block
	// chargedUntil is ahead of the clock until the next block is due.
	chargedUntil time.Duration
	isStarted    bool
	// lateSampleCounts has, for each validator, in how many of the block's sampleCount samples it was late.
	lateSampleCounts map[types.NodeID]int
	sampleCount      int

	view          types.View
	leader        types.NodeID
	phase         Phase
	hasFinalized  bool
	receivedView  types.View
	diskWaitCount int
}

func (r *Recorder) chargeTime(now time.Duration) {
	if !r.isStarted || now <= r.chargedUntil {
		return
	}
	phase := r.phase
	if r.diskWaitCount > 0 {
		phase = PhaseDisk
	} else if phase == PhaseData && r.receivedView == r.view {
		phase = PhaseExecution
	}
	r.current.Durations[phase] += now - r.chargedUntil
	r.chargedUntil = now
}

// SetPhase records the state of the current view. If the previous view has ended without
// finality, its time moves to PhaseFailedViews, except that of the disk.
func (r *Recorder) SetPhase(now time.Duration, view types.View, leader types.NodeID, phase Phase) {
	r.chargeTime(now)
	if view != r.view {
		if r.isStarted && !r.hasFinalized {
			durations := &r.current.Durations
			diskTime := durations[PhaseDisk]
			*durations = Durations{PhaseFailedViews: durations.Sum() - diskTime, PhaseDisk: diskTime}
			r.current.FailedLeaders.Add(r.leader)
		}
		r.hasFinalized = false
	}
	r.view, r.leader, r.phase = view, leader, phase
}

// FinishData records that all of the block of view has arrived, which turns PhaseData into PhaseExecution.
func (r *Recorder) FinishData(now time.Duration, view types.View) {
	r.chargeTime(now)
	r.receivedView = max(r.receivedView, view)
}

// BeginDiskWait records that a signature or a commit waits for an fsync. Waits may overlap.
func (r *Recorder) BeginDiskWait(now time.Duration) {
	r.chargeTime(now)
	r.diskWaitCount++
}

// EndDiskWait ends one BeginDiskWait.
func (r *Recorder) EndDiskWait(now time.Duration) {
	r.chargeTime(now)
	r.diskWaitCount--
}

// AddLateValidators marks validators as late for the last finished block. They need not be the cause of a stall after it.
func (r *Recorder) AddLateValidators(validators types.Bitmap) {
	if len(r.finished) > 0 {
		last := &r.finished[len(r.finished)-1]
		last.LateValidators = last.LateValidators.Union(validators)
	}
}

// SampleLateValidators records who answers late at this instant. A validator is late for the block if it
// is in a quarter of the samples, so that a long stall does not accumulate every single slow answer.
func (r *Recorder) SampleLateValidators(validators types.Bitmap) {
	if r.sampleCount++; r.lateSampleCounts == nil {
		r.lateSampleCounts = map[types.NodeID]int{}
	}
	for validator := range validators.All() {
		r.lateSampleCounts[validator]++
	}
}

func (r *Recorder) buildCurrentBlock() Block {
	block := r.current
	for validator, count := range r.lateSampleCounts {
		if 4*count >= r.sampleCount {
			block.LateValidators.Add(validator)
		}
	}
	return block
}

// FinishBlock records a finalization. The next block is due after nextDueDelay.
func (r *Recorder) FinishBlock(now, nextDueDelay time.Duration) {
	if r.chargeTime(now); r.isStarted {
		for phase, duration := range r.current.Durations {
			r.Totals[phase] += duration
		}
		r.BlockCount++
		r.finished = append(r.finished[max(len(r.finished)+1-windowBlockCount, 0):], r.buildCurrentBlock())
	}
	r.current, r.chargedUntil = Block{}, now+nextDueDelay
	r.lateSampleCounts, r.sampleCount = nil, 0
	r.isStarted, r.hasFinalized = r.view != 0, true
}

// GetLastDurations returns those of the last finished block.
func (r *Recorder) GetLastDurations() Durations {
	if len(r.finished) == 0 {
		return Durations{}
	}
	return r.finished[len(r.finished)-1].Durations
}

// IsHostSlow reports whether most of the last blocks have waited for this host's disk and cores for over minDelay,
// and for over a quarter of their time. A load that slows all validators also prolongs the wait for the others.
func (r *Recorder) IsHostSlow(minDelay time.Duration) bool {
	const blockCount = 5
	slowCount := 0
	for _, block := range r.finished[max(len(r.finished)-blockCount, 0):] {
		ownDelay := block.Durations[PhaseDisk] + block.Durations[PhaseExecution] + block.Durations[PhaseCommit]
		if ownDelay > minDelay && 4*ownDelay > block.Durations.Sum() {
			slowCount++
		}
	}
	return 2*slowCount > blockCount
}

// MeasureDelay returns for how long the unfinished block has been due.
func (r *Recorder) MeasureDelay(now time.Duration) time.Duration {
	r.chargeTime(now)
	return r.current.Durations.Sum()
}

// ListBlocks returns the recent blocks, which are read-only. They include the unfinished one
// if it has been due for more than minDelay.
func (r *Recorder) ListBlocks(now, minDelay time.Duration) []Block {
	if r.MeasureDelay(now) > minDelay {
		return append(slices.Clip(r.finished), r.buildCurrentBlock())
	}
	return r.finished
}
