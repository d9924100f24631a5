package blockstore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

const (
	// defaultGroupSize is the number of heights, or eras, that share a file.
	defaultGroupSize = 1024

	blocksDirectory    = "blocks"
	snapshotsDirectory = "snapshots"
	checkpointName     = "checkpoint"
	// formerCheckpointName is the checkpoint from before a start that has lowered the tip.
	formerCheckpointName = "former-checkpoint"
	// minHeightName exists only after a start without an intact checkpoint.
	minHeightName = "min-height"
)

// fileKind is the content of a file in blocksDirectory. Zero means no file.
type fileKind uint8

const (
	// fileJournal holds what the voting path wrote while the height after the tip
	// was in the file's group.
	fileJournal fileKind = iota + 1
	// fileHistory holds backfilled and repaired blocks.
	fileHistory
	// fileHeaders holds blocks without their bodies.
	fileHeaders
	fileEras
	fileBlockIndex
	fileEraIndex
	fileKindCount
)

var fileExtensions = [fileKindCount]string{
	fileJournal: "journal", fileHistory: "history", fileHeaders: "headers",
	fileEras: "eras", fileBlockIndex: "index", fileEraIndex: "era-index",
}

type fileID struct {
	kind  fileKind
	group uint64
}

func (f *fileID) Code(c *codec.Coder) {
	c.Uint8((*uint8)(&f.kind))
	c.Uint64(&f.group)
	if f.kind >= fileKindCount {
		c.Fail(fmt.Errorf("file kind %d is unknown", f.kind))
	}
}

// layout names a store's files.
type layout struct {
	fs          vfs.FS
	directory   string
	genesisHash types.Hash
	groupSize   uint64
}

func newLayout(fs vfs.FS, directory string, genesis *types.Genesis) layout {
	return layout{fs: fs, directory: directory, genesisHash: genesis.Hash(), groupSize: defaultGroupSize}
}

func (l *layout) joinPath(names ...string) string {
	return l.fs.PathJoin(append([]string{l.directory}, names...)...)
}

// getFile returns the file of kind for number, which is a height or an era.
func (l *layout) getFile(kind fileKind, number uint64) fileID {
	return fileID{kind: kind, group: number / l.groupSize}
}

func (l *layout) getPath(file fileID) string {
	return l.joinPath(blocksDirectory, formatFileName(file.group, fileExtensions[file.kind]))
}

func (l *layout) openLog(file fileID) (*recordWriter, error) {
	log, err := recordlog.Open(l.fs, l.getPath(file), l.getLogFormat(), nil)
	if err != nil {
		return nil, err
	}
	return &recordWriter{Log: log, file: file}, nil
}

func formatFileName(number uint64, extension string) string {
	return fmt.Sprintf("%012d.%s", number, extension)
}

// listFileNumbers returns, ascending, the numbers of the files with extension.
func (l *layout) listFileNumbers(directory, extension string) ([]uint64, error) {
	names, err := l.fs.List(l.joinPath(directory))
	var numbers []uint64
	for _, name := range names {
		number, parseErr := strconv.ParseUint(strings.TrimSuffix(name, "."+extension), 10, 64)
		if parseErr == nil && name == formatFileName(number, extension) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *layout) removeIfExists(path string) error {
	if err := l.fs.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// syncFile uses its own descriptor, so it needs no lock on the file's writer.
func (l *layout) syncFile(id fileID) error {
	file, err := l.fs.Open(l.getPath(id))
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}
