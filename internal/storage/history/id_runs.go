package history

import (
	"encoding/binary"
	"math/bits"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// itemIndexBits holds any index below types.MaxItemsPerBlock, and leaves 40 bits for the height.
const (
	itemIndexBits = 24
	_             = uint(1<<itemIndexBits - types.MaxItemsPerBlock)
)

func (p Position) pack() uint64 { return p.Height<<itemIndexBits | uint64(p.Index) }

func unpackPosition(value uint64) Position {
	return Position{value >> itemIndexBits, uint32(value & (1<<itemIndexBits - 1))}
}

// idHasher shortens digests to the keys of ID runs. Its seeds are private to the node,
// so a member cannot choose IDs that collide or that fill one bucket.
type idHasher [2]uint64

// Code defines the binary layout.
func (h *idHasher) Code(c *codec.Coder) {
	c.Uint64(&h[0])
	c.Uint64(&h[1])
}

func (h idHasher) hashID(id *types.IDDigest) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:])^h[0], binary.LittleEndian.Uint64(id[8:])^h[1])
	return high ^ low
}

// truncateID returns the key of an ID in an archived segment. It is the same on all
// nodes, so those segments use a tree, which chosen keys cannot unbalance.
func truncateID(id *types.IDDigest) uint64 { return binary.BigEndian.Uint64(id[:]) }

func newIDMerge(merge table.Merge) contentWriter {
	return func(writer *table.Writer, merged *run) (err error) {
		merged.hashedIDs, err = writer.WriteHashed(merge)
		return err
	}
}

// flushIDs records that the family kind has the IDs of heights, which are ids.
func (x *Index) flushIDs(kind family, ids *table.Memory, heights interval.Range) (err error) {
	var written *run
	if ids.Len() > 0 {
		merge := table.Merge{Inputs: []table.Input{ids.NewInput()}, RecordCount: ids.Len()}
		if written, err = x.writeRun(heights, x.yield, newIDMerge(merge)); err != nil {
			return err
		}
	}
	x.editManifest(func() {
		if written != nil {
			x.insertRun(kind, written)
		}
		idHeights := x.manifest.getIDHeights(kind)
		*idHeights = idHeights.Add(heights)
	})
	return nil
}

// minDiskReadDuration tells a read from the disk from one from the page cache.
const minDiskReadDuration = 40 * time.Microsecond

// searchIDRuns calls visit for each record of runs that has one of keys. If the first read
// waits for the disk, it starts all others at once, so their number hardly adds to the wait.
func (x *Index) searchIDRuns(runs []*run, keys []uint64, visit func(keyIndex int, value uint64)) error {
	if len(runs) == 0 {
		return nil
	}
	searchRun := func(r *run, start, end int) error {
		visitFromStart := func(keyIndex int, value uint64) { visit(start+keyIndex, value) }
		return x.checkDamage(r.file.FindHashed(r.hashedIDs, r.filter, keys[start:end], visitFromStart), r)
	}
	startTime := time.Now()
	err := searchRun(runs[0], 0, 1)
	if time.Since(startTime) >= minDiskReadDuration {
		for _, r := range runs {
			if len(r.filter) == 0 {
				r.file.PrefetchFilter(r.hashedIDs, keys)
			}
		}
	}
	for index, start := 0, 1; index < len(runs) && err == nil; index, start = index+1, 0 {
		err = searchRun(runs[index], start, len(keys))
	}
	return err
}
