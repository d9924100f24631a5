package table

import (
	"encoding/binary"
	"runtime"
)

const (
	// filterBitsPerKey gives about 1% false positives.
	filterBitsPerKey = 12
	filterWordBytes  = 8
)

// Filter is the content of Hashed.Filter: a Bloom filter for uniformly distributed
// keys. All bits of a key are in one word, so a probe is one memory access or one
// page. Words ascend with their keys, so a merge writes the filter sequentially.
type Filter []byte

func countFilterPages(keyCount uint64) uint64 {
	return keyCount*filterBitsPerKey/8/payloadBytes + 1
}

// locateWord returns the offset of key's word in a filter of sizeBytes.
func locateWord(key, sizeBytes uint64) uint64 {
	return scaleKey(key, sizeBytes/filterWordBytes) * filterWordBytes
}

// locateStoredWord returns the page of key's word in filter, and the offset in it.
func locateStoredWord(key uint64, filter Extent) (pageNumber uint64, offset int) {
	filterOffset := locateWord(key, filter.PageCount*payloadBytes)
	return filter.FirstPage + filterOffset/payloadBytes, int(filterOffset % payloadBytes)
}

func computeMask(key uint64) uint64 {
	return 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) | 1<<(key>>18&63) | 1<<(key>>24&63)
}

func hasKeyBits(word []byte, key uint64) bool {
	return computeMask(key)&^binary.LittleEndian.Uint64(word) == 0
}

// prefetchKeys loads the words of keys with overlapping cache misses.
func (f Filter) prefetchKeys(keys []uint64) {
	var loaded byte
	for index := 0; index < len(keys) && len(f) > 0; index++ {
		loaded |= f[locateWord(keys[index], uint64(len(f)))]
	}
	runtime.KeepAlive(loaded)
}

// mayContain returns false only if key was not added to the filter. It reads the
// stored filter unless resident holds a copy.
func (c *Cursor) mayContain(stored Extent, resident Filter, key uint64) (bool, error) {
	if len(resident) >= filterWordBytes {
		return hasKeyBits(resident[locateWord(key, uint64(len(resident))):], key), nil
	}
	pageNumber, offset := locateStoredWord(key, stored)
	c.reset(Extent{pageNumber, 1})
	err := c.advancePage()
	return len(c.payload) < payloadBytes || hasKeyBits(c.payload[offset:], key), err
}

// filterWriter fills a reserved extent with the filter of ascending keys.
type filterWriter struct {
	*Writer
	extent  Extent
	payload [payloadBytes]byte
}

func (f *filterWriter) addKeys(records []Record) {
	for _, record := range records {
		pageNumber, offset := locateStoredWord(record.Key, f.extent)
		if pageNumber != f.pageNumber {
			f.advanceTo(pageNumber)
		}
		word := f.payload[offset:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|computeMask(record.Key))
	}
}

func (f *filterWriter) advanceTo(pageNumber uint64) {
	for f.pageNumber < pageNumber {
		f.WriteBytes(f.payload[:])
		clear(f.payload[:])
	}
}

func (f *filterWriter) finishExtent() error {
	f.advanceTo(f.extent.FirstPage + f.extent.PageCount)
	f.flushBuffer()
	return f.err
}
