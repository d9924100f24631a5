package table

import "runtime"

// overflowSlots is spare capacity for probes that pass the last bucket.
const overflowSlots = 64

// Memory is a pointer-free multimap for uniformly distributed keys and nonzero
// values. It is an ordered hash table with linear probing, so its slots are
// always in key order and a flush needs no sort. The zero value is empty.
type Memory struct {
	slots       []Record
	bucketCount uint64
	recordCount uint64
}

// Len returns the record count.
func (m *Memory) Len() uint64 { return m.recordCount }

// Reserve makes room for count more records.
func (m *Memory) Reserve(count uint64) {
	required := m.recordCount + count
	if 4*required <= 3*m.bucketCount {
		return
	}
	previous := m.slots
	bucketCount := max(2*m.bucketCount, required*3/2+1)
	*m = Memory{slots: make([]Record, bucketCount, bucketCount+overflowSlots), bucketCount: bucketCount}
	// Writing first saves the second fault of a new page that a probe has read.
	clear(m.slots)
	for _, record := range previous {
		if record.Value != 0 {
			m.insertRecord(record)
		}
	}
}

// loadBucket serves as a prefetch: in a loop with no branch that depends on the
// result, the cache misses overlap.
func (m *Memory) loadBucket(key uint64) uint64 { return m.slots[scaleKey(key, m.bucketCount)].Value }

// Insert adds records. It is fastest with a few dozen per call.
func (m *Memory) Insert(records []Record) {
	m.Reserve(uint64(len(records)))
	var loaded uint64
	for _, record := range records {
		loaded |= m.loadBucket(record.Key)
	}
	runtime.KeepAlive(loaded)
	for _, record := range records {
		m.insertRecord(record)
	}
}

func (m *Memory) insertRecord(record Record) {
	m.recordCount++
	slots := m.slots[scaleKey(record.Key, m.bucketCount):]
	for index, occupant := range slots {
		if occupant.Value == 0 {
			slots[index] = record
			return
		}
		if occupant.Key > record.Key {
			slots[index], record = record, occupant
		}
	}
	m.slots = append(m.slots, record)
}

// Find calls visit for each record that has one of keys.
func (m *Memory) Find(keys []uint64, visit func(keyIndex int, value uint64)) {
	if m.recordCount == 0 {
		return
	}
	var loaded uint64
	for _, key := range keys {
		loaded |= m.loadBucket(key)
	}
	runtime.KeepAlive(loaded)
	for keyIndex, key := range keys {
		for _, record := range m.slots[scaleKey(key, m.bucketCount):] {
			if record.Value == 0 || record.Key > key {
				break
			}
			if record.Key == key {
				visit(keyIndex, record.Value)
			}
		}
	}
}

// NewInput returns the records in key order. The table must not change afterwards.
func (m *Memory) NewInput() Input { return &memoryInput{m.slots} }

type memoryInput struct{ slots []Record }

func (m *memoryInput) AppendThrough(records []Record, maxKey uint64) ([]Record, error) {
	slots := m.slots
	for ; len(slots) > 0 && slots[0].Key <= maxKey; slots = slots[1:] {
		if slots[0].Value != 0 {
			records = append(records, slots[0])
		}
	}
	m.slots = slots
	return records, nil
}
