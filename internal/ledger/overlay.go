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
	deltas deltaList
	// deltaOffsets maps a hashed balance index to the offset of its difference.
	deltaOffsets hashTable
	// ids has one digest per item, and idPositions maps each to an index in ids. The digest of an unused
	// secondary ID is zero, which no slot of idPositions then matches.
	ids         []types.IDDigest
	idPositions hashTable
}

// newOverlay returns an overlay that holds the expected counts without growing.
func newOverlay(height uint64, expectedItems, expectedDeltas int) *overlay {
	return &overlay{
		height:       height,
		deltas:       make(deltaList, 0, expectedDeltas*deltaBytes),
		deltaOffsets: newHashTable(2 * expectedDeltas),
		ids:          make([]types.IDDigest, 0, expectedItems),
		idPositions:  newHashTable(2 * expectedItems),
	}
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

func (o *overlay) addDelta(index uint32, delta uint64) {
	o.deltaOffsets.reserveSlot()
	key := hashBalanceIndex(index)
	if slot := o.deltaOffsets.findSlot(key, nil); *slot == 0 {
		o.deltaOffsets.setSlot(slot, key, uint32(len(o.deltas)+4))
		o.deltas = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(o.deltas, index), delta)
	} else {
		field := o.deltas[uint32(*slot):]
		binary.BigEndian.PutUint64(field, binary.BigEndian.Uint64(field)+delta)
	}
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
