package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// A blob is a byte string of any size, stored in parts. A part's object has the hash
// of each of its chunks and then the chunks, and is named by the hash of that list. If
// there are several parts, their hashes form a further blob. So one hash authenticates
// a read at any offset, at a cost that is logarithmic in the size.
const (
	chunkBytes = 16 << 10
	partBytes  = 8 << 20
	hashBytes  = sha256.Size
	// readaheadChunks is the size of a sequential reader's requests.
	readaheadChunks = 64
)

// Blob identifies and authenticates a blob.
type Blob struct {
	SizeBytes uint64
	Root      types.Hash
}

// Code defines the binary layout.
func (b *Blob) Code(c *codec.Coder) {
	c.Uint64(&b.SizeBytes)
	b.Root.Code(c)
}

// CountParts returns the number of objects that hold the blob's content.
func (b *Blob) CountParts() uint64 { return (b.SizeBytes + partBytes - 1) / partBytes }

func formatPartName(hash types.Hash) string { return fmt.Sprintf("index/%x/%x", hash[:1], hash[:]) }

func hashChunks(data []byte) (hashes []byte) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		hash := sha256.Sum256(chunk)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// BlobWriter stores a blob, with one part in memory.
type BlobWriter struct {
	archive          *Archive
	ctx              context.Context
	part, partHashes []byte
	sizeBytes        uint64
}

// NewBlobWriter starts a blob. ctx applies to all its requests.
func (a *Archive) NewBlobWriter(ctx context.Context) *BlobWriter {
	return &BlobWriter{archive: a, ctx: ctx}
}

// WriteAt appends data. offset must be the size so far.
func (w *BlobWriter) WriteAt(data []byte, offset int64) (int, error) {
	if uint64(offset) != w.sizeBytes {
		return 0, fmt.Errorf("write at offset %d of a blob, expected offset %d", offset, w.sizeBytes)
	}
	for rest := data; len(rest) > 0; {
		if len(w.part) == partBytes {
			if err := w.storePart(); err != nil {
				return 0, err
			}
		}
		count := min(len(rest), partBytes-len(w.part))
		w.part, rest = append(w.part, rest[:count]...), rest[count:]
	}
	w.sizeBytes += uint64(len(data))
	return len(data), nil
}

func (w *BlobWriter) storePart() error {
	chunkHashes := hashChunks(w.part)
	hash, object := sha256.Sum256(chunkHashes), append(chunkHashes, w.part...)
	w.part, w.partHashes = w.part[:0], append(w.partHashes, hash[:]...)
	return w.archive.storeObject(w.ctx, formatPartName(hash), object)
}

// Finish returns the blob once all of it has been read back from the archive.
func (w *BlobWriter) Finish() (Blob, error) {
	if err := w.storePart(); err != nil || len(w.partHashes) == hashBytes {
		return Blob{w.sizeBytes, types.Hash(w.partHashes)}, err
	}
	listWriter := w.archive.NewBlobWriter(w.ctx)
	if _, err := listWriter.WriteAt(w.partHashes, 0); err != nil {
		return Blob{}, err
	}
	list, err := listWriter.Finish()
	return Blob{w.sizeBytes, list.Root}, err
}

// BlobReader reads verified ranges of a blob. It is not safe for concurrent use.
type BlobReader struct {
	// IsSequential makes the reader request large ranges and bypass the cache.
	IsSequential bool

	skipsCache bool
	archive    *Archive
	ctx        context.Context
	blob       Blob
	// window holds the bytes from windowOffset on.
	window       []byte
	windowOffset uint64
}

// NewBlobReader returns a reader for blob. ctx applies to all its requests.
func (a *Archive) NewBlobReader(ctx context.Context, blob Blob) *BlobReader {
	return &BlobReader{archive: a, ctx: ctx, blob: blob}
}

// ReadAt implements io.ReaderAt.
func (r *BlobReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		next := uint64(offset) + uint64(count)
		if next >= r.blob.SizeBytes {
			return count, io.EOF
		}
		if next < r.windowOffset || next >= r.windowOffset+uint64(len(r.window)) {
			r.windowOffset = next - next%chunkBytes
			if r.window, err = r.readChunks(r.windowOffset); err != nil {
				return count, err
			}
		}
		count += copy(buffer[count:], r.window[next-r.windowOffset:])
	}
	return count, nil
}

func (r *BlobReader) readPartHash(partIndex uint64) (hash types.Hash, err error) {
	partCount := r.blob.CountParts()
	if partCount == 1 {
		return r.blob.Root, nil
	}
	listReader := r.archive.NewBlobReader(r.ctx, Blob{partCount * hashBytes, r.blob.Root})
	listReader.skipsCache = r.skipsCache
	_, err = listReader.ReadAt(hash[:], int64(partIndex*hashBytes))
	return hash, err
}

// readChunks returns the chunk that starts at offset, and possibly later ones.
func (r *BlobReader) readChunks(offset uint64) ([]byte, error) {
	partHash, err := r.readPartHash(offset / partBytes)
	if err != nil {
		return nil, err
	}
	start, end := int(offset%partBytes), int(min(partBytes, r.blob.SizeBytes-(offset-offset%partBytes)))
	name, listBytes := formatPartName(partHash), (end+chunkBytes-1)/chunkBytes*hashBytes
	read, length := r.archive.readCached, chunkBytes
	if r.IsSequential {
		read, length = r.archive.readVerified, readaheadChunks*chunkBytes
	} else if r.skipsCache {
		read = r.archive.readVerified
	}
	chunkHashes, err := read(r.ctx, objectRange{name, 0, listBytes}, func(data []byte) bool { return sha256.Sum256(data) == partHash })
	if err != nil {
		return nil, err
	}
	length = min(length, end-start)
	return read(r.ctx, objectRange{name, listBytes + start, length}, func(data []byte) bool {
		return len(data) == length && bytes.HasPrefix(chunkHashes[start/chunkBytes*hashBytes:], hashChunks(data))
	})
}

// CheckBlob reads all of blob from the bucket, and returns the first error.
func (a *Archive) CheckBlob(ctx context.Context, blob Blob) error {
	reader := a.NewBlobReader(ctx, blob)
	reader.IsSequential, reader.skipsCache = true, true
	_, err := io.Copy(io.Discard, io.NewSectionReader(reader, 0, int64(blob.SizeBytes)))
	return err
}

// CheckBlobPart reads one chunk of the part at partIndex from the bucket. Any sample selects a chunk.
func (a *Archive) CheckBlobPart(ctx context.Context, blob Blob, partIndex, sample uint64) error {
	reader, start := a.NewBlobReader(ctx, blob), partIndex*partBytes
	reader.skipsCache = true
	_, err := reader.ReadAt(make([]byte, 1), int64(start+sample%min(partBytes, blob.SizeBytes-start)))
	return err
}
