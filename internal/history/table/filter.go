package table

import (
	"encoding/binary"
	"runtime"
)

// filterBitsPerKey gives about 1% false positives.
const filterBitsPerKey = 12

// Filter is a Bloom filter for uniformly distributed keys. All bits of a key are
// in one 64-bit word, so a probe is one memory access. An empty Filter excludes
// nothing.
type Filter []byte

// NewFilter returns a filter with room for keyCount keys.
func NewFilter(keyCount uint64) Filter { return make(Filter, (keyCount*filterBitsPerKey/64+1)*8) }

func (f Filter) locateKey(key uint64) (word []byte, mask uint64) {
	mask = 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) | 1<<(key>>18&63) | 1<<(key>>24&63)
	return f[(key>>32)*uint64(len(f)/8)>>32*8:], mask
}

// MayContain returns false only if key was not added.
func (f Filter) MayContain(key uint64) bool {
	if len(f) == 0 {
		return true
	}
	word, mask := f.locateKey(key)
	return binary.LittleEndian.Uint64(word)&mask == mask
}

// prefetchKeys loads the words of keys with overlapping cache misses.
func (f Filter) prefetchKeys(keys []uint64) {
	var loaded byte
	for index := 0; index < len(keys) && len(f) > 0; index++ {
		word, _ := f.locateKey(keys[index])
		loaded |= word[0]
	}
	runtime.KeepAlive(loaded)
}

func (f Filter) addKeys(records []Record) {
	if len(f) == 0 {
		return
	}
	for _, record := range records {
		word, mask := f.locateKey(record.Key)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
}
