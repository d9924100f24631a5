package table

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

// A file is a table followed by parity: for each stripe of stripePages pages,
// parityPages pages, of which page n is the XOR of the stripe's pages whose number
// is n modulo parityPages. Any 7 KiB of damage in a stripe is therefore repaired
// with 32 reads, whatever the size of the file, for 3% more space.
const (
	stripePages = 512
	parityPages = 16
	// writebackBytes bounds the dirty pages of a file, so that its final fsync does
	// not delay an fsync on the voting path.
	writebackBytes = 2 << 20
	// PageBytes is the size of a page.
	PageBytes = pageBytes
	// MaxFilePages keeps a file at half of ext4's limit of 16 TiB.
	MaxFilePages = 8 << 40 / pageBytes
)

// pacedFile starts writeback as it is written.
type pacedFile struct {
	vfs.File
	dirtyBytes, sizeBytes uint64
}

func (f *pacedFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.dirtyBytes, f.sizeBytes = f.dirtyBytes+uint64(count), max(f.sizeBytes, uint64(offset)+uint64(count))
	if err == nil && f.dirtyBytes >= writebackBytes {
		f.dirtyBytes, err = 0, recordlog.StartFileWriteback(f.File, f.sizeBytes, recordlog.WritebackPaced)
	}
	return count, err
}

// WriteFile stores the table that write produces, and returns its page count without
// the parity. It syncs the file, but not the directory. A failure leaves no file.
func WriteFile(fs vfs.FS, path string, fileID uint64, yield func() error, write func(*Writer) error) (pageCount uint64, err error) {
	created, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	file := &pacedFile{File: created}
	writer := NewWriter(file, fileID, yield)
	if err = write(writer); err == nil {
		pageCount, err = writer.Flush()
	}
	if err == nil {
		err = appendParity(file, fileID, pageCount, yield)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = cmp.Or(err, file.Close()); err != nil {
		return 0, errors.Join(err, fs.Remove(path))
	}
	return pageCount, nil
}

// locateParity returns the parity page that covers pageNumber in a table of pageCount pages.
func locateParity(pageNumber, pageCount uint64) uint64 {
	return pageCount + pageNumber/stripePages*parityPages + pageNumber%parityPages
}

func appendParity(file *pacedFile, fileID, pageCount uint64, yield func() error) error {
	buffer := make([]byte, min(pageCount, stripePages)*pageBytes)
	for firstPage := uint64(0); firstPage < pageCount; firstPage += stripePages {
		stripe := buffer[:min(pageCount-firstPage, stripePages)*pageBytes]
		if err := cmp.Or(yield(), Reader{File: file}.readPages(stripe, firstPage)); err != nil {
			return err
		}
		parity := stripe[:min(len(stripe), parityPages*pageBytes)]
		for pages := range slices.Chunk(stripe[len(parity):], len(parity)) {
			subtle.XORBytes(parity, parity, pages)
		}
		for index := range uint64(len(parity) / pageBytes) {
			writeIdentity(parity[index*pageBytes:], fileID, locateParity(firstPage+index, pageCount))
		}
		if _, err := file.WriteAt(parity, int64(locateParity(firstPage, pageCount))*pageBytes); err != nil {
			return err
		}
	}
	return nil
}

// FileOptions describe a file that WriteFile stored.
type FileOptions struct {
	FS     vfs.FS
	Path   string
	FileID uint64
	// PageCount is the result of WriteFile. With zero, no page is repaired.
	PageCount uint64
	// IsSequential enables the kernel's readahead.
	IsSequential bool
	// OnRepair is called for each reconstructed page, with the result of rewriting it. If it is nil,
	// the file is never written.
	OnRepair func(pageNumber uint64, writeErr error)
}

// File is an open table file with a reference count.
type File struct {
	Reader
	options        FileOptions
	descriptor     vfs.File
	referenceCount atomic.Int64
}

// OpenFile returns a file with one reference.
func OpenFile(options FileOptions) (*File, error) {
	access := vfs.RandomReadsOption
	if options.IsSequential {
		access = vfs.SequentialReadsOption
	}
	descriptor, err := options.FS.Open(options.Path, access)
	if err != nil {
		return nil, err
	}
	f := &File{Reader: Reader{File: descriptor, FileID: options.FileID}, options: options, descriptor: descriptor}
	if options.PageCount > 0 {
		f.repair = f.repairPage
	}
	f.Retain()
	return f, nil
}

// Retain adds a reference. Another one must be held during the call.
func (f *File) Retain() { f.referenceCount.Add(1) }

// Release removes a reference, and closes the file after the last.
func (f *File) Release() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.descriptor.Close() // The descriptor is read-only.
	}
}

// repairPage reconstructs page from its parity, and rewrites it. It needs no fsync:
// a lost write is repaired again.
func (f *File) repairPage(page []byte, pageNumber uint64) error {
	clear(page)
	stripeStart, operand := pageNumber-pageNumber%stripePages, make([]byte, pageBytes)
	stripeEnd := min(stripeStart+stripePages, f.options.PageCount)
	for sibling := stripeStart + pageNumber%parityPages; sibling < stripeEnd; sibling += parityPages {
		operandNumber := sibling
		if sibling == pageNumber {
			operandNumber = locateParity(pageNumber, f.options.PageCount)
		}
		// Each operand is verified: a CRC is linear, so the XOR of wrong pages can have a valid one.
		if err := f.readPages(operand, operandNumber); err != nil || !f.isIntact(operand, operandNumber) {
			return cmp.Or[error](err, &ReadError{f.FileID, pageNumber, recordlog.ErrDamaged})
		}
		subtle.XORBytes(page, page, operand)
	}
	writeIdentity(page, f.FileID, pageNumber)
	if f.options.OnRepair != nil {
		f.options.OnRepair(pageNumber, f.rewritePage(slices.Clone(page), pageNumber))
	}
	return nil
}

func (f *File) rewritePage(page []byte, pageNumber uint64) error {
	// OpenReadWrite would create a file that a merge has removed since.
	if _, err := f.options.FS.Stat(f.options.Path); err != nil {
		return err
	}
	file, err := f.options.FS.OpenReadWrite(f.options.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(page, int64(pageNumber)*pageBytes)
	return errors.Join(err, file.Close())
}

// PrefetchHashed starts the first read of FindHashed.
func (f *File) PrefetchHashed(hashed *Hashed, key uint64, usesFilter bool) {
	pages := Extent{hashed.locateBucket(key).FirstPage, firstReadPages}
	if usesFilter && hashed.Filter.PageCount > 0 {
		pages.FirstPage, _ = hashed.locateFilterWord(key)
		pages.PageCount = 1
	}
	f.PrefetchPages(pages)
}

// PrefetchPages asks the kernel to load pages, and does not wait for them.
func (f *File) PrefetchPages(pages Extent) {
	_ = f.descriptor.Prefetch(int64(pages.FirstPage)*pageBytes, int64(pages.PageCount)*pageBytes) // It is only a hint.
}
