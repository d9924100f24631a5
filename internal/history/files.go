package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/history/table"
	"marlowe.example/marrow/internal/recordlog"
)

const tableSuffix = ".table"

func formatTableName(fileID uint64) string { return fmt.Sprintf("%016x%s", fileID, tableSuffix) }

// isDamage tells lost data from temporary errors, such as too many open files.
func isDamage(err error) bool {
	return errors.Is(err, recordlog.ErrDamaged) || errors.Is(err, os.ErrNotExist)
}

type tableFile struct {
	table.Reader
	io.Closer
}

func (x *Index) openTable(fileID uint64, options ...vfs.OpenOption) (*tableFile, error) {
	file, err := x.fs.Open(x.fs.PathJoin(x.directory, formatTableName(fileID)), options...)
	if err != nil {
		return nil, err
	}
	return &tableFile{table.Reader{File: file, FileID: fileID}, file}, nil
}

// writeTable creates a file and returns its ID. IDs are random, so that a file
// restored from a backup cannot pass for another one.
func (x *Index) writeTable(yield func() error, write func(*table.Writer) error) (uint64, error) {
	if err := yield(); err != nil {
		return 0, err
	}
	fileID := rand.Uint64()
	file, err := x.fs.Create(x.fs.PathJoin(x.directory, formatTableName(fileID)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	writer := table.NewWriter(file, fileID, yield)
	if err := cmp.Or(write(writer), writer.Close()); err != nil {
		x.removeFile(formatTableName(fileID))
		return 0, err
	}
	return fileID, nil
}

// removeFile leaves a file that it cannot remove to the next Open.
func (x *Index) removeFile(name string) {
	if err := x.fs.Remove(x.fs.PathJoin(x.directory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		x.options.Logger.Warn("cannot remove an obsolete history index file", "error", err)
	}
}

// recoverFiles loads the manifest and reconciles it with the directory and the store.
func (x *Index) recoverFiles() error {
	if err := recordlog.MakeDirectory(x.fs, x.directory); err != nil {
		return err
	}
	names, err := x.fs.List(x.directory)
	if err != nil {
		return err
	}
	unlisted := make(map[string]bool)
	for _, name := range names {
		if strings.HasSuffix(name, tableSuffix) {
			unlisted[name] = true
		}
	}
	x.manifest = x.loadManifest()
	x.dropSegments(func(s *segment) bool { return !unlisted[formatTableName(s.fileID)] })
	verifiedHeight := x.findVerifiedHeight()
	x.dropSegments(func(s *segment) bool { return s.heights.last > verifiedHeight })
	if len(x.manifest.segments) == 0 {
		x.manifest = newManifest(x.manifest.genesisHash)
	}
	if err := x.openRuns(); err != nil {
		return err
	}
	for _, s := range x.manifest.segments {
		delete(unlisted, formatTableName(s.fileID))
	}
	for _, run := range x.manifest.runs {
		delete(unlisted, formatTableName(run.fileID))
	}
	for name := range unlisted {
		x.removeFile(name)
	}
	x.dropPrunedFiles()
	return nil
}

// loadManifest returns the stored manifest, or an empty one if that is unusable.
func (x *Index) loadManifest() *manifest {
	stored, genesisHash := new(manifest), x.genesis.Hash()
	encoded, err := recordlog.ReadFile(x.fs, x.fs.PathJoin(x.directory, manifestName), manifestFormat)
	if err == nil {
		err = codec.Decode(encoded, stored)
	}
	if err == nil && stored.genesisHash != genesisHash {
		err = fmt.Errorf("manifest has genesis hash %v, expected %v", stored.genesisHash, genesisHash)
	}
	if err == nil {
		return stored
	}
	if !errors.Is(err, os.ErrNotExist) {
		x.options.Logger.Warn("history index is unusable; rebuilding it from the block store", "error", err)
	}
	return newManifest(genesisHash)
}

// findVerifiedHeight returns the last height of the highest segment whose last
// block is the store's. The hash chain then vouches for the segments below.
func (x *Index) findVerifiedHeight() uint64 {
	for _, s := range slices.Backward(slices.Clone(x.manifest.segments)) {
		if s.heights.last > x.coverage.Height {
			continue
		}
		header, err := x.source.ReadHeader(s.heights.last)
		if err != nil {
			continue
		}
		if layout, err := (filePartition{x, s}).readLayout(s.heights.last); err == nil && layout.header.Hash() == header.Hash() {
			return s.heights.last
		}
	}
	return 0
}

func (x *Index) openRuns() error {
	damaged := make(map[uint64]error)
	for index := range x.manifest.runs {
		run := &x.manifest.runs[index]
		if err := x.openRun(run); isDamage(err) {
			damaged[run.fileID] = err
		} else if err != nil {
			x.dropRuns(func(*idRun) bool { return true })
			return err
		}
	}
	for fileID, cause := range damaged {
		x.discardFile(fileID, cause)
	}
	return nil
}
