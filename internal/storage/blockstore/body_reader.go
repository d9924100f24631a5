package blockstore

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/types"
)

// BodyCache has what the reads of one block's batches share, and their buffers.
// The zero value is empty.
type BodyCache struct {
	// record is valid if isLoaded is set.
	record     blockRecord
	isLoaded   bool
	dictionary packedbatch.Dictionary
	// directory is that of the batch at directoryRef, if that is set.
	directory    packedbatch.Directory
	directoryRef recordRef
	items        packedbatch.ItemReader

	dictionaryBuffer, batchBuffer []byte

	// KeepsFilesOpen saves the system calls that open files for each ReadItems. It requires a call of CloseFiles or Release.
	KeepsFilesOpen    bool
	files, indexFiles fileReader
}

var bodyCachePool = sync.Pool{New: func() any { return new(BodyCache) }}

// AcquireBodyCache returns an empty cache that may have the buffers of a released one.
func AcquireBodyCache() *BodyCache { return bodyCachePool.Get().(*BodyCache) }

// CloseFiles closes the files that c keeps open. c may be nil, and stays usable.
func (c *BodyCache) CloseFiles() {
	if c != nil {
		c.files.closeFile()
		c.indexFiles.closeFile()
	}
}

// Release ends the use of c, which may be nil.
func (c *BodyCache) Release() {
	if c.CloseFiles(); c != nil {
		c.record, c.isLoaded, c.KeepsFilesOpen, c.files, c.indexFiles = blockRecord{}, false, false, fileReader{}, fileReader{}
		bodyCachePool.Put(c)
	}
}

// load reads the block record at ref, and the dictionary.
func (c *BodyCache) load(files *fileReader, ref recordRef) error {
	c.isLoaded, c.directoryRef = false, recordRef{}
	if err := files.readBlockRecord(ref, &c.record); err != nil {
		return err
	} else if !c.record.results.isSet() {
		return ErrNotFound
	}
	if c.record.dictionary.isSet() {
		encoded, err := files.readPayload(c.record.dictionary, recordDictionary, &c.dictionaryBuffer)
		if err == nil {
			err = wrapNotFound(c.dictionary.Load(encoded))
		}
		if err != nil {
			return err
		}
	}
	c.isLoaded = true
	return nil
}

func (c *BodyCache) getBatchRef(batchIndex int) (*batchRef, error) {
	if batchIndex < 0 || batchIndex >= len(c.record.batches) {
		return nil, fmt.Errorf("batch index %d is out of range for %d batches", batchIndex, len(c.record.batches))
	}
	return &c.record.batches[batchIndex], nil
}

func (c *BodyCache) readBatchAt(files *fileReader, batchIndex int) ([]byte, error) {
	ref, err := c.getBatchRef(batchIndex)
	if err != nil {
		return nil, err
	}
	return c.readBatch(files, ref)
}

// readBatch returns new memory.
func (c *BodyCache) readBatch(files *fileReader, ref *batchRef) ([]byte, error) {
	if !ref.isPacked() {
		return files.readPayload(ref.recordRef, recordBatch, new([]byte))
	}
	c.directoryRef = recordRef{}
	packed, err := files.readPayload(ref.recordRef, recordPackedBatch, &c.batchBuffer)
	if err != nil {
		return nil, err
	}
	directoryBytes := min(int(ref.directoryBytes), len(packed))
	if err := c.directory.Load(packed[:directoryBytes], &c.dictionary); err != nil {
		return nil, wrapNotFound(err)
	}
	batch, err := c.directory.Unpack(packed[directoryBytes:])
	return batch, wrapNotFound(err)
}

func (c *BodyCache) readItems(
	files *fileReader, items []types.BlockItem, batchIndex int, filter *packedbatch.Filter,
) ([]types.BlockItem, error) {
	ref, err := c.getBatchRef(batchIndex)
	if err != nil {
		return nil, err
	} else if !ref.isPacked() {
		batch, err := c.readBatch(files, ref)
		return filter.SelectItems(items, batch), err
	}
	if err = files.openFile(ref.file); err == nil && c.directoryRef != ref.recordRef {
		err = c.loadDirectory(files.file, ref)
	}
	if err != nil {
		return nil, err
	}
	payload := io.NewSectionReader(files.file, ref.locateDirectory()+int64(ref.directoryBytes), int64(ref.location.Length))
	items, err = c.items.ReadItems(items, &c.directory, payload, filter)
	return items, wrapNotFound(err)
}

func (c *BodyCache) loadDirectory(file io.ReaderAt, ref *batchRef) error {
	const paddingBytes = 8
	directoryBytes := int(ref.directoryBytes)
	c.directoryRef, c.batchBuffer = recordRef{}, slices.Grow(c.batchBuffer[:0], directoryBytes+paddingBytes)[:directoryBytes]
	if count, err := file.ReadAt(c.batchBuffer, ref.locateDirectory()); count < directoryBytes {
		return wrapNotFound(err)
	} else if packedbatch.ComputeChecksum(c.batchBuffer) != ref.directoryChecksum {
		return wrapNotFound(fmt.Errorf("directory of the batch at offset %d fails its checksum: %w", ref.location.Offset, ErrDamaged))
	} else if err := c.directory.Load(c.batchBuffer, &c.dictionary); err != nil {
		return wrapNotFound(err)
	}
	c.directoryRef = ref.recordRef
	return nil
}

// seekBody loads cache with the block at height through the cache's files, unless it has that block. It marks nothing as missing.
func (s *Store) seekBody(height uint64, cache *BodyCache) error {
	if height <= s.PrunedHeight() {
		return ErrPruned
	}
	if cache.files.layout, cache.indexFiles.layout = &s.layout, &s.layout; cache.isLoaded && cache.record.header.Height == height {
		return nil
	}
	entry, _, err := s.findIndexEntry(&cache.indexFiles, newHeightKey(height))
	if err != nil {
		return err
	}
	return cache.load(&cache.files, entry.block)
}

// ReadItems appends the items that filter selects in one batch of the finalized block at height, with
// their indexes in the batch. Of a packed batch it reads only the directory and those items.
func (s *Store) ReadItems(
	items []types.BlockItem, height uint64, batchIndex int, filter *packedbatch.Filter, cache *BodyCache,
) (extended []types.BlockItem, err error) {
	if err = s.seekBody(height, cache); err == nil {
		extended, err = cache.readItems(&cache.files, items, batchIndex, filter)
	}
	if err != nil || !cache.KeepsFilesOpen {
		cache.CloseFiles()
	}
	if err == nil {
		return extended, nil
	}
	// A repair may have moved the block, or replaced an open file.
	return readBody(s, height, cache, func(files *fileReader) ([]types.BlockItem, error) {
		return cache.readItems(files, items, batchIndex, filter)
	})
}

// readBlock returns the block that c has loaded.
func (c *BodyCache) readBlock(files *fileReader) (*types.Block, error) {
	block := &types.Block{Header: c.record.header, Votes: c.record.votes}
	for index := range c.record.batches {
		batch, err := c.readBatch(files, &c.record.batches[index])
		if err != nil {
			return nil, err
		}
		block.Batches = append(block.Batches, batch)
	}
	return block, files.readRecord(c.record.results, recordResults, &block.Results)
}
