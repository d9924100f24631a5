package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/base/backoff"
)

const (
	// pollsPerSlot is how often an incomplete index asks the store for missing blocks.
	pollsPerSlot = 8
	// The delay after a failed step doubles from one slot up to maxRetrySlots.
	maxRetrySlots = 32
	// A merge sleeps mergePauseRatio times as long as it has worked, whenever it
	// has worked for mergeBurstDuration.
	mergeBurstDuration = 2 * time.Millisecond
	mergePauseRatio    = 2
)

// task is background work with a goroutine of its own, so that neither a long merge
// nor a slow archive delays the other tasks.
type task struct {
	failureMessage string
	runStep        func() (hasProgress bool, err error)
	signal         chan struct{}
	// archiveFailure is nil for a task that does not use the archive.
	archiveFailure *lastFailure
}

// scheduler has the background tasks.
type scheduler struct {
	*environment
	tasks []task
}

// lastFailure holds the result of the last attempt. It is safe for concurrent use.
type lastFailure struct{ result atomic.Pointer[error] }

func (f *lastFailure) set(err error) { f.result.Store(&err) }

func (f *lastFailure) get() error { return *cmp.Or(f.result.Load(), new(error)) }

func (x *Index) listTasks() (tasks []task) {
	addTask := func(failureMessage string, usesArchive bool, runStep func() (bool, error)) {
		added := task{failureMessage: failureMessage, runStep: runStep, signal: make(chan struct{}, 1)}
		if usesArchive {
			added.archiveFailure = new(lastFailure)
		}
		tasks = append(tasks, added)
	}
	hasArchive := x.options.Archive != nil
	addTask("cannot write the history index", false, x.advanceIndex)
	mergeFiles := x.newMergeStep(familyIDs, familySegments, familyMemberIDs, familyMemberEntries, familyIDLists)
	addTask("cannot merge history index files", false, mergeFiles)
	addTask("cannot read a history index file", false, (&tableScrubber{catalog: x.catalog}).runStep)
	if x.options.Retention > 0 {
		pruneNextGroup := (&archiver{Index: x}).pruneNextGroup
		addTask("cannot archive or prune old blocks, so they stay on the disk", hasArchive, pruneNextGroup)
	}
	if x.options.RestoreBody != nil {
		addTask("cannot restore a block from an archive", false, x.restoreMissingBody)
	}
	if hasArchive {
		addTask("cannot scrub the archive", true, newScrubber(x).runStep)
		addTask("cannot write to the archive", true, x.newWriteProbeStep())
		addTask("cannot complete the archive", true, (&archiver{Index: x}).completeArchive)
		addTask("cannot merge the archive's index", true, x.newMergeStep(familyArchived))
		addTask("cannot check the archive's index", true, x.checkSuspectSegments)
	}
	x.addNetworkTasks(addTask)
	return tasks
}

func (x *scheduler) wakeTasks() {
	for _, background := range x.tasks {
		select {
		case background.signal <- struct{}{}:
		default:
		}
	}
}

func (x *Index) runTask(background task) {
	slot := x.genesis.SlotDuration()
	policy := backoff.Policy{Initial: slot, Max: maxRetrySlots * slot}
	for retryDelay := slot; x.lifetime.Err() == nil; {
		signal, timer := background.signal, (<-chan time.Time)(nil)
		switch hasProgress, err := x.runLoggedStep(background); {
		case err != nil:
			signal, timer, retryDelay = nil, time.After(retryDelay), policy.GetNextDelay(retryDelay)
		case hasProgress:
			retryDelay = slot
			continue
		case x.IsComplete():
			retryDelay = slot
		default:
			timer, retryDelay = time.After(slot/pollsPerSlot), slot
		}
		select {
		case <-signal:
		case <-timer:
		case <-x.lifetime.Done():
		}
	}
}

func (x *scheduler) runLoggedStep(background task) (hasProgress bool, err error) {
	if hasProgress, err = background.runStep(); err != nil && x.lifetime.Err() == nil && !errors.Is(err, errNoSource) {
		x.options.Logger.Error(background.failureMessage, "error", err)
	}
	if background.archiveFailure != nil {
		background.archiveFailure.set(err)
	}
	return hasProgress && err == nil, err
}

// RunTasks runs one step of each background task of an index with Options.Random,
// and reports whether any made progress.
func (x *scheduler) RunTasks() (hasProgress bool) {
	for _, background := range x.tasks {
		hasAdvanced, _ := x.runLoggedStep(background)
		hasProgress = hasProgress || hasAdvanced
	}
	return hasProgress
}

// yield pauses background work as Options.Yield requires, and fails after Close.
func (x *environment) yield() error {
	if x.options.Yield != nil && x.lifetime.Err() == nil {
		x.options.Yield()
	}
	return context.Cause(x.lifetime)
}

// skipYield is the yield function of work that a caller waits for.
func skipYield() error { return nil }

// newPacedYield returns a yield function that limits a task's share of one core.
func (x *environment) newPacedYield() func() error {
	burstStart := time.Now()
	return func() error {
		if x.options.Random == nil && time.Since(burstStart) >= mergeBurstDuration {
			time.Sleep(mergePauseRatio * mergeBurstDuration)
			burstStart = time.Now()
		}
		return x.yield()
	}
}

// IsIdle reports whether the index is complete, and no flush or merge is due or running.
func (x *Index) IsIdle() bool {
	isComplete := x.Coverage().IsComplete()
	x.commitMutex.Lock()
	defer x.commitMutex.Unlock()
	if !isComplete || x.sealNextMemtable() != nil {
		return false
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for kind := range familyCount {
		if x.planMerge(kind) != nil || slices.ContainsFunc(x.manifest.runs[kind], isMerging) {
			return false
		}
	}
	return !x.isManifestDirty
}
