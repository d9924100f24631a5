package ledger

import (
	"encoding/binary"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// deltaBytes is the size of one record of a deltaList.
const deltaBytes = stateproof.DeltaBytes

// deltaList is a block's net change to each balance and entry count that it touched, in order of
// first use: an index, then a difference modulo 2^64.
type deltaList []byte

func (d deltaList) countRecords() int { return len(d) / deltaBytes }

func (d deltaList) getRecord(position int) (index uint32, delta uint64) {
	record := d[position*deltaBytes:][:deltaBytes]
	return binary.BigEndian.Uint32(record), binary.BigEndian.Uint64(record[4:])
}

// overlay holds one block's changes to balances and IDs until they are flushed.
type overlay struct {
	height uint64
	// hasCountRecords is set if the record of each balance is followed by that of its entry count.
	hasCountRecords bool
	// isAdopted is set once the block's state has a copy of deltas.
	isAdopted bool
	deltas    deltaList
	// deltaOffsets maps a hashed balance index to the offset of its difference.
	deltaOffsets hashTable
	// ids has one digest per item, and idPositions maps each to an index in ids. The digest of an unused
	// secondary ID is zero, which no slot of idPositions then matches.
	ids         []types.IDDigest
	idPositions hashTable
}

// newOverlay returns an overlay that holds the expected counts without growing. It takes the buffers of spare,
// unless that is nil.
func newOverlay(height uint64, rules *types.Rules, expectedItems, expectedDeltas int, spare *overlay) *overlay {
	o := &overlay{height: height, hasCountRecords: rules.HasSectionParts, ids: make([]types.IDDigest, 0, expectedItems)}
	if spare == nil {
		spare = new(overlay)
	}
	slotsPerDelta := 2
	if o.hasCountRecords {
		slotsPerDelta = 1
	}
	o.deltas = reuseBuffer(spare.deltas, expectedDeltas*deltaBytes)[:0]
	o.deltaOffsets = reuseHashTable(spare.deltaOffsets, slotsPerDelta*expectedDeltas)
	o.idPositions = reuseHashTable(spare.idPositions, 2*expectedItems)
	return o
}

// reuseBuffer returns length elements with unspecified content, in buffer unless its capacity is too small or large.
func reuseBuffer[T any](buffer []T, length int) []T {
	if length <= cap(buffer) && cap(buffer) <= 4*length {
		return buffer[:length]
	}
	return make([]T, length, length+length/8)
}

func (o *overlay) getDelta(index uint32) uint64 {
	if offset, exists := o.deltaOffsets.findValue(hashBalanceIndex(index), nil); exists {
		return binary.BigEndian.Uint64(o.deltas[offset:])
	}
	return 0
}

// appendDeltaAddress appends the address of the difference that the first probed slot refers to, which
// is usually that of index. Unlike getDelta, it has no unpredictable branch.
func (o *overlay) appendDeltaAddress(addresses cacheline.Addresses, index uint32) cacheline.Addresses {
	if len(o.deltas) == 0 {
		return addresses
	}
	return cacheline.Append(addresses, &o.deltas[uint32(o.deltaOffsets.slots[o.deltaOffsets.getFirstSlot(hashBalanceIndex(index))])])
}

func (o *overlay) addDelta(index uint32, delta uint64) { o.addAtOffset(o.locateDelta(index), delta) }

// locateDelta returns the offset of the difference of index. It appends its record unless the block has one.
func (o *overlay) locateDelta(index uint32) (offset uint32) {
	o.deltaOffsets.reserveSlot()
	key := hashBalanceIndex(index)
	slot := o.deltaOffsets.findSlot(key, nil)
	if *slot == 0 {
		o.deltaOffsets.setSlot(slot, key, uint32(len(o.deltas)+4))
		o.appendRecord(index)
		if countIndex, exists := stateproof.FindCountIndex(index); exists && o.hasCountRecords {
			o.appendRecord(countIndex)
		}
	}
	return uint32(*slot)
}

func (o *overlay) appendRecord(index uint32) {
	o.deltas = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(o.deltas, index), 0)
}

func (o *overlay) addAtOffset(offset uint32, delta uint64) {
	field := o.deltas[offset:]
	binary.BigEndian.PutUint64(field, binary.BigEndian.Uint64(field)+delta)
}

func (o *overlay) findIDSlot(item *preparedItem) *uint64 {
	return o.idPositions.findSlot(item.idKey, func(position uint32) bool { return o.ids[position] == item.digest })
}

func (o *overlay) hasID(item *preparedItem) bool { return *o.findIDSlot(item) != 0 }

// setID records the digest of the block's item at index, and reports whether the block had it.
func (o *overlay) setID(index int, item *preparedItem) (isRepeated bool) {
	o.idPositions.reserveSlot()
	slot := o.findIDSlot(item)
	isRepeated = *slot != 0
	o.idPositions.setSlot(slot, item.idKey, uint32(index))
	o.ids[index] = item.digest
	return isRepeated
}
