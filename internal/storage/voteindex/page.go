package voteindex

import (
	"bytes"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// maxPageEntries trades memory per link against the cost of reading one page.
// See journal/vote-index.md.
const maxPageEntries = 16

// page summarizes consecutive entries of a sequence. Only summaries stay in
// memory.
type page struct {
	// owner identifies the sequence, and number the page within it.
	owner       types.NodeID
	number      uint32
	first, last rounds
	// signers is the union over the entries.
	signers  types.Bitmap
	location recordlog.Location
	// dirty holds the entries if they changed since the last checkpoint.
	dirty *entryList
}

func (p *page) Code(c *codec.Coder) {
	p.owner.Code(c)
	c.Uint32(&p.number)
	for _, round := range [...]*uint64{&p.first.source, &p.first.target, &p.last.source, &p.last.target} {
		c.Uint64(round)
	}
	// Decoded signers alias the input. loadCheckpoint copies each distinct set.
	c.Bytes((*[]byte)(&p.signers), types.MaxValidators/8)
	p.location.Code(c)
}

// pageFile stores pages copy-on-write.
type pageFile struct {
	log        *recordlog.Log
	dirtyPages []*page
	// One vote's lookups nearly always read the same page. cachedPayload is nil or
	// aliases readBuffer.
	cachedLocation            recordlog.Location
	cachedPayload, readBuffer []byte
	candidates                entryList
}

// readCandidates returns at least the entries of p that neither precede nor follow
// vote. They are valid until the next call, because allocating and decoding a
// whole page costs more than reading it.
func (f *pageFile) readCandidates(p *page, vote rounds) (_ entryList, err error) {
	if p.dirty != nil {
		return *p.dirty, nil
	}
	if f.cachedPayload == nil || p.location != f.cachedLocation {
		if f.cachedPayload, err = f.log.ReadWithBuffer(p.location, &f.readBuffer); err != nil {
			return nil, err
		}
		f.cachedLocation = p.location
	}
	f.candidates, err = appendEntries(f.candidates[:0], f.cachedPayload, &vote)
	return f.candidates, err
}

// readMutableEntries returns entries that the caller may pass to setEntries.
func (f *pageFile) readMutableEntries(p *page) (entryList, error) {
	if p.dirty != nil {
		return *p.dirty, nil
	}
	payload, err := f.log.Read(p.location)
	if err != nil {
		return nil, err
	}
	return appendEntries(make(entryList, 0, maxPageEntries+1), payload, nil)
}

// setEntries replaces the page's entries. The caller updates its signers.
func (f *pageFile) setEntries(p *page, entries entryList) {
	if p.dirty == nil {
		p.dirty = new(entryList)
		f.dirtyPages = append(f.dirtyPages, p)
	}
	*p.dirty, p.first, p.last = entries, getRounds(&entries[0].link), getRounds(&entries[len(entries)-1].link)
}

// flushPages makes the dirty pages durable, frees their entries and returns them.
func (f *pageFile) flushPages() ([]*page, error) {
	pages := f.dirtyPages
	var buffer []byte
	for index, p := range pages {
		buffer = p.dirty.appendPage(buffer[:0])
		location, err := f.log.Append(buffer)
		if err != nil {
			return nil, err
		}
		p.location, p.dirty = location, nil
		p.shareSigners(pages[max(index-1, 0)])
	}
	f.dirtyPages = nil
	return pages, f.log.Sync()
}

// shareSigners saves a bitmap: neighbours nearly always have the same union.
func (p *page) shareSigners(other *page) {
	if bytes.Equal(p.signers, other.signers) {
		p.signers = other.signers
	}
}

func readValue(log *recordlog.Log, location recordlog.Location, value codec.Value) error {
	payload, err := log.Read(location)
	if err != nil {
		return err
	}
	return decodeStored(payload, value)
}

func decodeStored(payload []byte, value codec.Value) error {
	if err := codec.Decode(payload, value); err != nil {
		return fmt.Errorf("%w: decode %T: %w", recordlog.ErrDamaged, value, err)
	}
	return nil
}
