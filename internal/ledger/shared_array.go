package ledger

import "slices"

const valuesPerSharedPage = 512

// sharedPage refers to the values of a page, which only the array with generation may edit.
type sharedPage struct {
	values     *[valuesPerSharedPage]uint64
	generation uint64
}

// sharedArray is a sparse array that shares its unchanged pages with the array that it was cloned from.
type sharedArray struct {
	pages      []sharedPage
	generation uint64
	// ownsPages is set once pages is no longer that of the original.
	ownsPages bool
}

// clone requires that a is not edited afterwards.
func (a *sharedArray) clone() sharedArray {
	return sharedArray{pages: a.pages, generation: a.generation + 1}
}

// locateValue returns the address of a value for reading, or nil if its page has only zeros.
func (a *sharedArray) locateValue(index uint32) *uint64 {
	if number := int(index / valuesPerSharedPage); number < len(a.pages) && a.pages[number].values != nil {
		return &a.pages[number].values[index%valuesPerSharedPage]
	}
	return nil
}

func (a *sharedArray) getValue(index uint32) uint64 {
	if value := a.locateValue(index); value != nil {
		return *value
	}
	return 0
}

func (a *sharedArray) setValue(index uint32, value uint64) {
	if !a.ownsPages {
		a.pages, a.ownsPages = slices.Clone(a.pages), true
	}
	number := int(index / valuesPerSharedPage)
	a.pages = append(a.pages, make([]sharedPage, max(number+1-len(a.pages), 0))...)
	p := &a.pages[number]
	if p.values == nil {
		*p = sharedPage{new([valuesPerSharedPage]uint64), a.generation}
	} else if p.generation != a.generation {
		*p = sharedPage{new(*p.values), a.generation}
	}
	p.values[index%valuesPerSharedPage] = value
}
