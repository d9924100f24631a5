package table

import "encoding/binary"

// Hashed.Filter is a stored Bloom filter. All bits of a key are in one word, so a probe is
// one page. Words ascend with their keys, so a merge writes the filter sequentially.
const (
	// filterBitsPerKey gives about 1% false positives.
	filterBitsPerKey = 12
	wordsPerPage     = payloadBytes / wordBytes
)

func countFilterPages(keyCount uint64) uint64 {
	return keyCount*filterBitsPerKey/8/payloadBytes + 1
}

// locateFilterWord returns the page of key's word, and the offset in it.
func (h *Hashed) locateFilterWord(key uint64) (pageNumber uint64, offset int) {
	wordIndex := h.Prefix.scaleKey(key, h.Filter.PageCount*wordsPerPage)
	return h.Filter.FirstPage + wordIndex/wordsPerPage, int(wordIndex % wordsPerPage * wordBytes)
}

func computeMask(key uint64) uint64 {
	return 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) | 1<<(key>>18&63) | 1<<(key>>24&63)
}

// mayContain returns false only if key was not added to the filter of hashed.
func (c *Cursor) mayContain(hashed *Hashed, key uint64) (bool, error) {
	pageNumber, offset := hashed.locateFilterWord(key)
	c.reset(Extent{pageNumber, 1})
	err := c.advancePage()
	return len(c.payload) < payloadBytes || computeMask(key)&^binary.LittleEndian.Uint64(c.payload[offset:]) == 0, err
}

// filterWriter fills the reserved extent hashed.Filter with the filter of ascending keys.
type filterWriter struct {
	*Writer
	hashed  *Hashed
	payload [payloadBytes]byte
}

func (f *filterWriter) addKeys(records []Record) {
	for _, record := range records {
		pageNumber, offset := f.hashed.locateFilterWord(record.Key)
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
	f.advanceTo(f.hashed.Filter.FirstPage + f.hashed.Filter.PageCount)
	f.flushBuffer()
	return f.err
}
