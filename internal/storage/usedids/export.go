package usedids

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// defaultIDsPerRun bounds the memory of an export to about 100 MB.
const defaultIDsPerRun = 4 << 20

// Changes are the differences between the IDs of an export and those of its blocks.
type Changes struct {
	Added   []types.IDDigest
	Omitted map[types.IDDigest]bool
}

// Export writes to path the IDs of all items of blocks with changes, and those of inherited, which
// may be nil, and returns the file's SHA-256. It takes 15 bytes of disk per ID, and
// as much again for a temporary file.
func Export(
	ctx context.Context, fs vfs.FS, path string, blocks iter.Seq2[*types.Block, error], inherited *Set,
	changes Changes,
) (types.Hash, error) {
	return exporter{ctx, fs, defaultIDsPerRun}.exportIDs(path, blocks, inherited, changes)
}

type exporter struct {
	ctx       context.Context
	fs        vfs.FS
	idsPerRun int
}

func (e exporter) exportIDs(
	path string, blocks iter.Seq2[*types.Block, error], inherited *Set, changes Changes,
) (_ types.Hash, err error) {
	runsPath := path + ".runs" + recordlog.TemporarySuffix
	runsFile, err := e.fs.Create(runsPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return types.Hash{}, err
	}
	defer func() { err = errors.Join(err, runsFile.Close(), e.fs.Remove(runsPath)) }()
	runs, err := e.writeRuns(runsFile, blocks, changes)
	if err != nil {
		return types.Hash{}, err
	}
	if inherited != nil {
		runs = append(runs, inherited)
	}
	merged := trailer{version: formatVersion}
	_, err = table.WriteFile(e.fs, path, tableID, e.ctx.Err, func(writer *table.Writer) (err error) {
		merged.tree, err = mergeRuns(writer, runs)
		return err
	})
	if err != nil {
		return types.Hash{}, err
	}
	return e.appendTrailer(path, &merged)
}

// appendSorted sorts rows, and appends each distinct one to tree.
func appendSorted(tree *table.TreeWriter, rows []table.Row) {
	slices.SortFunc(rows, func(left, right table.Row) int {
		return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.Position, right.Position))
	})
	for _, row := range slices.Compact(rows) {
		tree.Append(row)
	}
}

// writeRuns stores the IDs of blocks in file, as sets of about idsPerRun, and changes.Added with the last set.
func (e exporter) writeRuns(
	file vfs.File, blocks iter.Seq2[*types.Block, error], changes Changes,
) (runs []*Set, _ error) {
	writer := table.NewWriter(file, tableID, e.ctx.Err)
	var rows []table.Row
	writeRun := func() {
		tree := writer.NewTreeWriter()
		appendSorted(tree, rows)
		runs, rows = append(runs, &Set{file, tree.Finish()}), rows[:0]
	}
	for block, err := range blocks {
		if err = cmp.Or(err, e.ctx.Err()); err != nil {
			return nil, err
		}
		for item := range block.Items() {
			digest := item.Digest()
			if item.Outcome == types.OutcomeSecondaryIDUnused || changes.Omitted[digest] {
				continue
			}
			if rows = append(rows, newRow(digest)); len(rows) >= e.idsPerRun {
				writeRun()
			}
		}
	}
	for _, digest := range changes.Added {
		rows = append(rows, newRow(digest))
	}
	writeRun()
	_, err := writer.Flush()
	return runs, err
}

// mergeRuns sorts one narrow range of keys at a time, which also removes repeats.
func mergeRuns(writer *table.Writer, runs []*Set) (table.Tree, error) {
	const rangeBits = 48
	var cursors, remaining []*table.TreeCursor
	for _, run := range runs {
		cursor := run.newCursor()
		if cursors = append(cursors, cursor); cursor.Seek(0, 0) {
			remaining = append(remaining, cursor)
		}
	}
	tree := writer.NewTreeWriter()
	var rows []table.Row
	for prefix := uint64(0); len(remaining) > 0; prefix, rows = prefix+1, rows[:0] {
		remaining = slices.DeleteFunc(remaining, func(cursor *table.TreeCursor) (isExhausted bool) {
			for ; !isExhausted && cursor.Row().Key>>rangeBits == prefix; isExhausted = !cursor.Step(table.Forward) {
				rows = append(rows, cursor.Row())
			}
			return isExhausted
		})
		appendSorted(tree, rows)
	}
	for _, cursor := range cursors {
		if err := cursor.Err(); err != nil {
			return table.Tree{}, err
		}
	}
	return tree.Finish(), nil
}

func (e exporter) appendTrailer(path string, merged *trailer) (hash types.Hash, err error) {
	file, err := e.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return hash, err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(codec.Encode(merged), info.Size())
	}
	if err == nil {
		hash, _, err = hashFile(file)
	}
	return hash, errors.Join(err, file.Sync(), file.Close(), recordlog.SyncDirectory(e.fs, e.fs.PathDir(path)))
}
