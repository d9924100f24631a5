package history

import (
	"encoding/binary"
	"math/bits"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// itemIndexBits holds any index below types.MaxLeavesPerBlock, and leaves 40 bits for the height.
const (
	itemIndexBits = table.LowValueBits
	_             = uint(1<<itemIndexBits - types.MaxLeavesPerBlock)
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

func newIDMerge(merge table.Merge, level idLevel) contentWriter {
	return func(writer *table.Writer, merged *run) (err error) {
		merged.level, merged.firstKey = level, merge.Prefix.FirstKey
		merged.hashedIDs, err = writer.WriteHashed(merge)
		return err
	}
}

// flushIDs records that ids are the IDs of all members in heights.
func (x *indexer) flushIDs(ids *table.Memory, heights interval.Range) error {
	return x.flushIDRun(familyIDs, ids, heights, func() bool { return true })
}

// flushIDRun changes nothing unless isCurrent, which is called under mutex, holds after the write.
func (x *indexer) flushIDRun(kind family, ids *table.Memory, heights interval.Range, isCurrent func() bool) error {
	var written []*run
	if ids.Len() > 0 {
		flushed, err := x.writeRun(heights, x.yield, newIDMerge(ids.NewMerge(), levelResident))
		if err != nil {
			return err
		}
		written = []*run{flushed}
	}
	x.editManifest(func() {
		if !isCurrent() {
			return
		}
		for _, flushed := range written {
			x.insertRun(kind, flushed)
		}
		idHeights := x.manifest.getIDHeights(kind)
		*idHeights, written = idHeights.Add(heights), nil
	})
	x.removeUnlisted(written...)
	return nil
}
