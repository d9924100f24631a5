package history

import (
	"errors"
	"os"
	"slices"

	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/history/table"
)

// yieldsPerNestedMerge makes a merge look for other due merges after every 16 MiB.
const yieldsPerNestedMerge = 64

// merger plans and performs the merges of runs.
type merger struct{ *catalog }

// newMergeStep returns a task step that performs one due merge in families. A merge can
// take days, so it runs the merges that become due meanwhile from its yield function.
func (x *merger) newMergeStep(families ...family) func() (bool, error) {
	pace, yieldCount := x.newPacedYield(), 0
	var runStep func() (bool, error)
	yield := func() error {
		yieldCount++
		for isDue := yieldCount%yieldsPerNestedMerge == 0; isDue; {
			isDue, _ = x.runLoggedStep(task{failureMessage: "cannot merge history index tables", runStep: runStep})
		}
		return pace()
	}
	runStep = func() (bool, error) {
		for _, kind := range families {
			if plan := x.reserveMerge(kind); plan != nil {
				return true, errors.Join(x.mergeRuns(kind, plan, yield), x.commitManifest())
			}
		}
		return false, nil
	}
	return runStep
}

func (x *merger) reserveMerge(kind family) *mergePlan {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	plan := x.planMerge(kind)
	if plan != nil {
		for _, input := range plan.inputs {
			input.isMerging = true
		}
	}
	return plan
}

// consumeKeys removes the plan's keys from r if that is an input, and reports whether r has none left.
// It requires catalog.mutex.
func (p *mergePlan) consumeKeys(r *run) (isEmpty bool) {
	if !slices.Contains(p.inputs, r) {
		return false
	}
	lastKey := p.prefix.Keys().Last
	if lastKey < r.getLastKey() {
		r.firstKey = lastKey + 1
	}
	return lastKey >= r.getLastKey()
}

// mergeRuns performs a reserved merge.
func (x *merger) mergeRuns(kind family, plan *mergePlan, yield func() error) error {
	inputs := plan.inputs
	merged, err := x.writeMerged(kind, plan, yield)
	if err == nil && merged.isShard() && x.hasFilterCapacity(kind, plan, merged) {
		// Without a filter the shard is only slower, and a later read reports any damage.
		merged.filter, _ = merged.file.BuildResidentFilter(&merged.hashedIDs, table.CompactBitsPerKey, yield)
	}
	isListed := false
	x.editManifest(func() {
		isListed = err == nil
		for _, input := range inputs {
			// An input can be pruned or discarded during the merge.
			input.isMerging, isListed = false, isListed && slices.Contains(x.manifest.runs[kind], input)
		}
		if isListed {
			x.dropRuns(kind, plan.consumeKeys)
			x.insertRun(kind, merged)
		}
	})
	if err == nil && !isListed {
		x.removeUnlisted(merged)
	}
	return x.checkDamage(err, inputs...)
}

// hasFilterCapacity reports whether the shard merged, which plan has written, may have a filter in memory. Upper runs come
// first, because they save as many reads for less memory. A restart builds no such filter. See journal/attestation-cost.md.
func (x *merger) hasFilterCapacity(kind family, plan *mergePlan, merged *run) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	maxIDCount := x.options.limits.filteredShardIDs
	if kind == familyMemberIDs {
		maxIDCount /= 4
	}
	preferred := filterRuns(x.manifest.runs[kind], func(r *run) bool {
		return r.isShard() && !slices.Contains(plan.inputs, r) && (r.filter != nil || r.level < merged.level)
	})
	return countIDs(preferred)+merged.hashedIDs.RecordCount <= maxIDCount
}

// writeMerged returns a new run of the family kind with the content of the plan's inputs.
func (x *merger) writeMerged(kind family, plan *mergePlan, yield func() error) (*run, error) {
	inputs := plan.inputs
	heights, readers := inputs[0].heights, make([]table.Reader, len(inputs))
	for index, input := range inputs {
		if heights = heights.Extend(input.heights); input.file == nil {
			blob := x.getMergeArchive().NewBlobReader(x.lifetime, input.blob)
			blob.IsSequential, readers[index].File = true, blob
			continue
		}
		// The run's own descriptor has no readahead.
		file, err := x.openFile(input, true)
		if errors.Is(err, os.ErrNotExist) {
			x.discardRun(input, err)
		}
		if err != nil {
			return nil, err
		}
		defer file.Release()
		readers[index] = file.Reader
	}
	switch kind {
	case familySegments, familyMemberEntries, familyIDLists:
		return x.writeRun(heights, yield, newSegmentMerge(inputs, readers))
	case familyArchived:
		return x.uploadRun(heights, yield, newSegmentMerge(inputs, readers))
	}
	merge := table.Merge{
		Prefix: plan.prefix, RecordCount: estimateIDs(plan.prefix, inputs...), Values: inputs[0].hashedIDs.Values,
		HasFilter: x.needsStoredFilter(kind, plan.level),
	}
	for index, input := range inputs {
		merge.Inputs = append(merge.Inputs, readers[index].NewHashedInput(&input.hashedIDs, plan.prefix.FirstKey))
		merge.Values = merge.Values.Extend(input.hashedIDs.Values)
	}
	return x.writeRun(heights, yield, newIDMerge(merge, plan.level))
}

// needsStoredFilter holds only while validators look up the IDs of every block.
func (x *environment) needsStoredFilter(kind family, level idLevel) bool {
	return kind == familyIDs && level >= levelUpper && x.ledger.Registry().Rules().ChecksForgottenIDs
}

// getMergeArchive retries failed requests, unless the index is deterministic and so must not sleep.
func (x *environment) getMergeArchive() *archive.Archive {
	if x.options.Random != nil {
		return x.options.Archive
	}
	return x.options.Archive.WithRetries()
}
