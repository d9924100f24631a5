package history

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

const tableSuffix = ".table"

// family is a kind of run.
type family int

const (
	// familySegments has the layouts and postings of the retained blocks. Its runs do not overlap.
	familySegments family = iota
	// familyIDs has the IDs of all members.
	familyIDs
	// familyMemberIDs has the own member's IDs once more, and never expires.
	familyMemberIDs
	// familyMemberEntries has the own member's entries in pruned blocks. Its runs do not overlap.
	familyMemberEntries
	// familyIDLists has the idList of each pruned block, unless the archive replaces it. Its runs do not overlap.
	familyIDLists
	// familyArchived has segments, with sorted IDs, in the archive. Its runs do not overlap.
	familyArchived
	familyCount
)

// isHashed reports whether the family has ID runs rather than segments.
func (f family) isHashed() bool { return f == familyIDs || f == familyMemberIDs }

// run describes an immutable table.
type run struct {
	// heights includes the heights of all its records.
	heights interval.Range
	// A local run is a file of pageCount pages and their parity. Another is a blob.
	fileID, pageCount uint64
	hasParity         bool
	blob              archive.Blob

	// The content of a segment. lastHash is the hash of its last block.
	lastHash                     types.Hash
	layouts, postings, sortedIDs table.Tree
	// hashedIDs is the content of an ID run: hashed IDs with packed item positions.
	hashedIDs table.Hashed
	level     idLevel
	// firstKey is the lowest key that no merge has moved to another run. catalog.mutex guards it.
	firstKey uint64

	// file is nil for an archived run.
	file *table.File
	// filter is set for levelResident, and for some shards. Each other ID run with a key's prefix costs a lookup one read.
	filter *table.ResidentFilter
	// catalog.mutex guards the flags. isSuspect means that a read of the blob met damage.
	isMerging, isSuspect bool
	// mediaError is the last media error of a run that the node cannot rebuild. catalog.mutex guards it.
	mediaError *table.ReadError
}

// Code defines the binary layout.
func (r *run) Code(c *codec.Coder) {
	r.codeSegment(c)
	r.hashedIDs.Code(c)
	c.Uint8((*uint8)(&r.level))
	c.Uint64(&r.firstKey)
}

func (r *run) codeSegment(c *codec.Coder) {
	r.heights.Code(c)
	c.Uint64(&r.fileID)
	c.Uint64(&r.pageCount)
	c.Bool(&r.hasParity)
	for _, value := range []codec.Value{&r.blob, &r.lastHash, &r.layouts, &r.postings, &r.sortedIDs} {
		value.Code(c)
	}
}

// retain keeps a listed run readable until release, even if it is dropped. It requires mutex.
func (r *run) retain() *run {
	if r.file != nil {
		r.file.Retain()
	}
	return r
}

func releaseRuns(runs ...*run) {
	for _, released := range runs {
		if released.file != nil {
			released.file.Release()
		}
	}
}

func listHeights(runs []*run) (heights interval.Set) {
	for _, listed := range runs {
		heights = heights.Add(listed.heights)
	}
	return heights
}

// runFiles creates, opens and removes the files of runs.
type runFiles struct{ *environment }

func formatTableName(fileID uint64) string { return fmt.Sprintf("%016x%s", fileID, tableSuffix) }

func (x *runFiles) joinPath(name string) string { return x.fs.PathJoin(x.directory, name) }

func (r *run) getFileOptions(fs vfs.FS, directory string, isSequential bool) table.FileOptions {
	path := fs.PathJoin(directory, formatTableName(r.fileID))
	options := table.FileOptions{FS: fs, Path: path, FileID: r.fileID, IsSequential: isSequential}
	if r.hasParity {
		options.PageCount = r.pageCount
	}
	return options
}

func (x *runFiles) openFile(r *run, isSequential bool) (*table.File, error) {
	options := r.getFileOptions(x.fs, x.directory, isSequential)
	options.OnRepair = func(pageNumber uint64, writeErr error) {
		x.options.Logger.Warn("reconstructed a damaged page of the history index", "path", options.Path, "page", pageNumber, "write_error", writeErr)
	}
	return table.OpenFile(options)
}

// openRun sets the file and the filter of a local run.
func (x *runFiles) openRun(r *run) error {
	file, err := x.openFile(r, false)
	if err != nil {
		return err
	}
	if r.hashedIDs.RecordCount > 0 && r.level == levelResident {
		r.filter, err = file.BuildResidentFilter(&r.hashedIDs, table.PreciseBitsPerKey, func() error { return nil })
		if err != nil {
			file.Release()
			return err
		}
	}
	r.file = file
	return nil
}

// newReader returns a reader of r for one goroutine. ctx applies to an archived run.
func (x *runFiles) newReader(ctx context.Context, r *run) table.Reader {
	if r.file != nil {
		return r.file.Reader
	}
	return table.Reader{File: x.options.Archive.NewBlobReader(ctx, r.blob)}
}

// contentWriter writes a table, and describes its content in the run.
type contentWriter func(*table.Writer, *run) error

// writeRun creates and opens a local run. File IDs are random, so that a file
// restored from a backup cannot pass for another one.
func (x *runFiles) writeRun(heights interval.Range, yield func() error, write contentWriter) (_ *run, err error) {
	if err := yield(); err != nil {
		return nil, err
	}
	r := &run{heights: heights, fileID: x.drawRandom(), hasParity: true}
	name := formatTableName(r.fileID)
	r.pageCount, err = table.WriteFile(x.fs, x.joinPath(name), r.fileID, yield, func(writer *table.Writer) error { return write(writer, r) })
	if err == nil {
		if err = x.openRun(r); err != nil {
			x.removeFile(name)
		}
	}
	return r, err
}

// uploadRun is writeRun for an archived run.
func (x *runFiles) uploadRun(heights interval.Range, yield func() error, write contentWriter) (_ *run, err error) {
	r, blob := &run{heights: heights}, x.getMergeArchive().NewBlobWriter(x.lifetime)
	writer := table.NewWriter(blob, 0, yield)
	if err = write(writer, r); err == nil {
		r.pageCount, err = writer.Flush()
	}
	if err == nil {
		r.blob, err = blob.Finish()
	}
	return r, err
}

// removeUnlisted closes and removes runs that the manifest never listed.
func (x *runFiles) removeUnlisted(runs ...*run) {
	releaseRuns(runs...)
	for _, unlisted := range runs {
		x.removeFile(formatTableName(unlisted.fileID))
	}
}

// removeFile leaves a file that it cannot remove to the next Open.
func (x *runFiles) removeFile(name string) {
	if err := x.fs.Remove(x.joinPath(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		x.options.Logger.Warn("cannot remove an obsolete history index file", "error", err)
	}
}
