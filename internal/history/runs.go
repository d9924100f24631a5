package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/history/table"
	"marlowe.example/marrow/types"
)

const (
	// itemIndexBits holds any index below types.MaxItemsPerBlock.
	itemIndexBits = 24
	// runSizeRatio is the least ratio between the sizes of two large runs. A
	// higher one makes lookups cheaper and merges more expensive.
	runSizeRatio = 2
	// A merge sleeps mergePauseRatio times as long as it has worked, whenever it
	// has worked for mergeBurstDuration.
	mergeBurstDuration = 2 * time.Millisecond
	mergePauseRatio    = 2
	// mergeRetrySlots is the delay after a failed merge.
	mergeRetrySlots = 15
)

func (p Position) pack() uint64 { return p.Height<<itemIndexBits | uint64(p.Index) }

func unpackPosition(value uint64) Position {
	return Position{value >> itemIndexBits, uint32(value & (1<<itemIndexBits - 1))}
}

// idHasher shortens digests to table keys. Its seeds are private to the node, so
// a member cannot choose IDs that collide or that fill one bucket.
type idHasher [2]uint64

func (h idHasher) hashID(id *types.IDDigest) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:])^h[0], binary.LittleEndian.Uint64(id[8:])^h[1])
	return high ^ low
}

// idRun describes a file that maps hashed IDs to packed item positions. Small
// runs have their filters in memory. Each large run costs a lookup one read.
type idRun struct {
	fileID uint64
	// heights includes the heights of all records.
	heights heightRange
	records table.Hashed

	file   *tableFile
	filter table.Filter
}

// Code defines the binary layout.
func (r *idRun) Code(c *codec.Coder) {
	c.Uint64(&r.fileID)
	r.heights.Code(c)
	r.records.Code(c)
}

func (x *Index) openRun(run *idRun) (err error) {
	if run.file, err = x.openTable(run.fileID, vfs.RandomReadsOption); err == nil && run.records.RecordCount < x.options.limits.smallRunIDs {
		run.filter, err = run.file.ReadBytes(run.records.Filter)
	}
	return err
}

// writeRun creates and opens a run.
func (x *Index) writeRun(merge table.Merge, heights heightRange, yield func() error) (run idRun, err error) {
	run.heights = heights
	run.fileID, err = x.writeTable(yield, func(writer *table.Writer) (err error) {
		run.records, err = writer.WriteHashed(merge)
		return err
	})
	if err == nil {
		if err = x.openRun(&run); err != nil {
			x.removeFile(formatTableName(run.fileID))
		}
	}
	return run, err
}

// selectMergeInputs returns the runs to merge next, or nil.
func selectMergeInputs(runs []idRun, limits *limits) []idRun {
	var inputs, large []idRun
	var recordCount uint64
	for _, run := range runs {
		if len(run.filter) == 0 {
			large = append(large, run)
		} else {
			inputs, recordCount = append(inputs, run), recordCount+run.records.RecordCount
		}
	}
	if recordCount < limits.smallRunIDs {
		if len(inputs) < limits.smallRuns {
			return nil
		}
		return inputs
	}
	slices.SortFunc(large, func(a, b idRun) int { return cmp.Compare(a.records.RecordCount, b.records.RecordCount) })
	for _, run := range large {
		if run.records.RecordCount < runSizeRatio*recordCount {
			inputs, recordCount = append(inputs, run), recordCount+run.records.RecordCount
		}
	}
	return inputs
}

func (x *Index) runMerger() {
	for {
		signal, retry := x.mergeSignal, (<-chan time.Time)(nil)
		if err := errors.Join(x.mergeRuns(), x.commitManifest()); err != nil && x.lifetime.Err() == nil {
			x.options.Logger.Error("cannot merge history index files", "error", err)
			signal, retry = nil, time.After(mergeRetrySlots*x.genesis.SlotDuration())
		}
		select {
		case <-signal:
		case <-retry:
		case <-x.lifetime.Done():
			return
		}
	}
}

// mergeRuns performs one merge, if one is due.
func (x *Index) mergeRuns() error {
	x.mutex.RLock()
	inputs, firstKeptHeight := selectMergeInputs(x.manifest.runs, &x.options.limits), x.coverage.PrunedHeight+1
	if len(x.manifest.segments) > 0 {
		// A partly pruned segment keeps its IDs: a restored store can have its blocks.
		firstKeptHeight = min(firstKeptHeight, x.manifest.segments[0].heights.first)
	}
	x.mutex.RUnlock()
	if len(inputs) == 0 {
		return nil
	}
	var merge table.Merge
	if firstKeptHeight > 1 {
		merge.MinValue = Position{Height: firstKeptHeight}.pack()
	}
	heights := inputs[0].heights
	for _, run := range inputs {
		// The run's own file is closed if the run is dropped, and has no readahead.
		file, err := x.openTable(run.fileID)
		if err != nil {
			return x.checkDamage(run.fileID, err)
		}
		defer file.Close()
		merge.Inputs = append(merge.Inputs, runInput{x, run.fileID, file.NewCursor(run.records.Extent)})
		merge.RecordCount, heights = merge.RecordCount+run.records.RecordCount, heights.extend(run.heights)
	}
	merged, err := x.writeRun(merge, heights, x.newPacedYield())
	if err != nil {
		return err
	}
	x.mutex.Lock()
	x.dropRuns(func(run *idRun) bool {
		return slices.ContainsFunc(inputs, func(input idRun) bool { return input.fileID == run.fileID })
	})
	x.manifest.runs, x.isManifestDirty = append(x.manifest.runs, merged), true
	x.mutex.Unlock()
	return nil
}

// newPacedYield returns a yield function that limits a merge's share of one core.
func (x *Index) newPacedYield() func() error {
	burstStart := time.Now()
	return func() error {
		if time.Since(burstStart) >= mergeBurstDuration {
			time.Sleep(mergePauseRatio * mergeBurstDuration)
			burstStart = time.Now()
		}
		return x.yield()
	}
}

// runInput is a merge input that drops its run if that is damaged.
type runInput struct {
	index  *Index
	fileID uint64
	cursor *table.Cursor
}

func (r runInput) AppendThrough(records []table.Record, maxKey uint64) ([]table.Record, error) {
	records, err := r.cursor.AppendThrough(records, maxKey)
	return records, r.index.checkDamage(r.fileID, err)
}
