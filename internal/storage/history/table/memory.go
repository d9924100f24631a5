package table

import (
	"bytes"
	"iter"
	"slices"

	"marlowe.example/marrow/internal/base/cacheline"
)

// With 4,096 buckets, the ends that inserts write to stay in the CPU cache, and a
// lookup among half a million records scans 128 tags.
const (
	memoryBucketBits  = 12
	memoryBucketCount = 1 << memoryBucketBits
)

// Memory is a multimap for uniformly distributed keys. It favors inserts, which every
// node makes for every ID, over lookups: a bucket is an unsorted list of the records
// with one key prefix. The zero value is empty.
type Memory struct {
	buckets     *[memoryBucketCount]memoryBucket
	recordCount uint64
}

type memoryBucket struct {
	records []Record
	// tags has the byte of each record's key that follows the bucket's prefix.
	tags []byte
}

func selectTag(key uint64) byte { return byte(key >> (64 - memoryBucketBits - 8)) }

func selectBucket(key uint64) uint64 { return key >> (64 - memoryBucketBits) }

// Len returns the record count.
func (m *Memory) Len() uint64 { return m.recordCount }

// Reserve sizes an empty table for count records.
func (m *Memory) Reserve(count uint64) {
	capacity := (count + count/8) / memoryBucketCount
	records, tags := make([]Record, capacity*memoryBucketCount), make([]byte, capacity*memoryBucketCount)
	m.buckets = new([memoryBucketCount]memoryBucket)
	for index := range m.buckets {
		m.buckets[index] = memoryBucket{records[:0:capacity], tags[:0:capacity]}
		records, tags = records[capacity:], tags[capacity:]
	}
}

// Insert adds records.
func (m *Memory) Insert(records []Record) {
	if m.buckets == nil {
		m.Reserve(0)
	}
	for _, record := range records {
		bucket := &m.buckets[selectBucket(record.Key)]
		bucket.records = append(bucket.records, record)
		bucket.tags = append(bucket.tags, selectTag(record.Key))
	}
	m.recordCount += uint64(len(records))
}

// Find calls visit for each record that has one of keys.
func (m *Memory) Find(keys []uint64, visit func(keyIndex int, value uint64)) {
	if m.recordCount == 0 {
		return
	}
	for keyIndex, key := range keys {
		if keyIndex%keysPerPrefetch == 0 {
			m.prefetchTags(keys[keyIndex:min(keyIndex+keysPerPrefetch, len(keys))])
		}
		bucket := &m.buckets[selectBucket(key)]
		for index := 0; ; index++ {
			distance := bytes.IndexByte(bucket.tags[index:], selectTag(key))
			if distance < 0 {
				break
			}
			if index += distance; bucket.records[index].Key == key {
				visit(keyIndex, bucket.records[index].Value)
			}
		}
	}
}

// prefetchTags loads the buckets of keys, and then both ends of their tags.
func (m *Memory) prefetchTags(keys []uint64) {
	addresses := make(cacheline.Addresses, 0, 2*keysPerPrefetch)
	for _, key := range keys {
		addresses = cacheline.Append(addresses, &m.buckets[selectBucket(key)].tags)
	}
	addresses = addresses.Prefetch()
	for _, key := range keys {
		if tags := m.buckets[selectBucket(key)].tags; len(tags) > 0 {
			addresses = cacheline.Append(cacheline.Append(addresses, &tags[0]), &tags[len(tags)-1])
		}
	}
	addresses.Prefetch()
}

// All yields the records in any order.
func (m *Memory) All() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for index := 0; index < memoryBucketCount && m.recordCount > 0; index++ {
			for _, record := range m.buckets[index].records {
				if !yield(record) {
					return
				}
			}
		}
	}
}

// NewMerge returns the description of an extent with the records. The table must not change afterwards.
func (m *Memory) NewMerge() Merge {
	values := noValues
	for record := range m.All() {
		values = values.addValue(record.Value)
	}
	return Merge{Inputs: []Input{&memoryInput{Memory: m}}, RecordCount: m.recordCount, Values: values}
}

type memoryInput struct {
	*Memory
	nextKey uint64
}

func (m *memoryInput) AppendThrough(records []Record, maxKey uint64) ([]Record, error) {
	if m.recordCount == 0 {
		return records, nil
	}
	for _, bucket := range m.buckets[selectBucket(m.nextKey) : selectBucket(maxKey)+1] {
		records = slices.Grow(records, len(bucket.records))
		for _, record := range bucket.records {
			if record.Key >= m.nextKey && record.Key <= maxKey {
				records = append(records, record)
			}
		}
	}
	m.nextKey = maxKey + 1
	return records, nil
}
