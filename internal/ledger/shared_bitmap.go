package ledger

import "slices"

const bitsPerBitmapPage = 1 << 15

type bitmapPage struct {
	words [bitsPerBitmapPage / 64]uint64
	// generation is that of the bitmap that may edit the page.
	generation uint64
}

// sharedBitmap is a sparse set of indexes that shares its unchanged pages with the bitmap that it was cloned from.
type sharedBitmap struct {
	pages      []*bitmapPage
	generation uint64
}

// clone requires that b is not edited afterwards.
func (b *sharedBitmap) clone() sharedBitmap {
	return sharedBitmap{pages: slices.Clone(b.pages), generation: b.generation + 1}
}

func (b *sharedBitmap) hasBit(index uint32) bool {
	number := int(index / bitsPerBitmapPage)
	return number < len(b.pages) && b.pages[number] != nil && b.pages[number].words[index%bitsPerBitmapPage/64]>>(index%64)&1 != 0
}

func (b *sharedBitmap) setBit(index uint32, isSet bool) {
	if b.hasBit(index) == isSet {
		return
	}
	number := int(index / bitsPerBitmapPage)
	b.pages = append(b.pages, make([]*bitmapPage, max(number+1-len(b.pages), 0))...)
	if shared := b.pages[number]; shared == nil {
		b.pages[number] = &bitmapPage{generation: b.generation}
	} else if shared.generation != b.generation {
		b.pages[number] = &bitmapPage{words: shared.words, generation: b.generation}
	}
	b.pages[number].words[index%bitsPerBitmapPage/64] ^= 1 << (index % 64)
}
