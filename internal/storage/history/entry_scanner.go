package history

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

const (
	maxPendingEntries      = 128
	maxPendingDetailsBytes = 64 << 10
	maxQueuedChunks        = 256
	// minColdChunkDuration tells a chunk from the disk from one from the page cache.
	minColdChunkDuration = 3 * minDiskReadDuration
)

func (x *entryQueries) newLocalScan(query scanQuery) iter.Seq2[types.Entry, error] {
	return func(yield func(types.Entry, error) bool) {
		scanner := entryScanner{scanQuery: query, reader: x.newEntryReader(query.Selection), yield: yield}
		defer scanner.reader.releaseBuffers()
		heights := query.heights.Intersect(interval.New(1, x.includeHeight(query.heights.Last).Height))
		var err error
		switch {
		case query.selectsPenalties:
			err = x.visitPostings(penaltyKey, heights, query.direction, scanner.visitPosting)
		case query.Accounts.Member == "":
			err = visitNumbers(heights, query.direction, scanner.visitBlock)
		default:
			err = x.visitPostings(x.getMembers().findSelectorKey(query.Accounts), heights, query.direction, scanner.visitPosting)
		}
		if err = cmp.Or(scanner.readQueuedChunks(), err); !errors.Is(err, errScanStopped) && scanner.yieldPending() == nil && err != nil {
			yield(types.Entry{}, err)
		}
	}
}

// visitNumbers passes each of numbers to visit in direction, until that fails.
func visitNumbers(numbers interval.Range, direction table.Direction, visit func(uint64) error) (err error) {
	for number := getStart(numbers, direction); numbers.Contains(number) && err == nil; number += uint64(direction) {
		err = visit(number)
	}
	return err
}

type entryScanner struct {
	scanQuery
	reader entryReader
	yield  func(types.Entry, error) bool
	// queuedChunks wait, so that their reads of the disk can overlap. Their limit follows readChunkCount.
	queuedChunks   []uint64
	readChunkCount int
	// pending entries wait, so that the reads of several chunks share open files. Their limit
	// follows yieldedCount, so a consumer that stops early has caused few further reads.
	pending                           []types.Entry
	pendingDetailsBytes, yieldedCount int
}

// yieldPending closes the reader's files, and passes the pending entries to the consumer.
func (s *entryScanner) yieldPending() error {
	s.reader.body.CloseFiles()
	for index := range s.pending {
		if !s.yield(s.pending[index], nil) {
			return errScanStopped
		}
	}
	clear(s.pending)
	s.pending, s.pendingDetailsBytes, s.yieldedCount = s.pending[:0], 0, s.yieldedCount+len(s.pending)
	return nil
}

func (s *entryScanner) visitBlock(height uint64) error {
	if err := s.reader.seekBlock(height); err != nil {
		return err
	}
	return visitNumbers(interval.New(packChunk(height, 0), packChunk(height, s.reader.layout.countChunks()-1)), s.direction, s.visitChunk)
}

func (s *entryScanner) visitPosting(posting table.Row) error {
	if !s.Accounts.IsWildcard {
		return s.queueChunk(posting.Position)
	}
	return visitNumbers(interval.New(0, chunksPerBitmap-1), s.direction, func(bit uint64) error {
		if posting.Value>>bit&1 == 0 {
			return nil
		}
		return s.queueChunk(posting.Position + bit)
	})
}

func (s *entryScanner) queueChunk(position uint64) error {
	if s.queuedChunks = append(s.queuedChunks, position); len(s.queuedChunks) <= min(s.readChunkCount, maxQueuedChunks) {
		return nil
	}
	return s.readQueuedChunks()
}

// readQueuedChunks empties the queue, also after an error. If its first chunk has waited for the disk, it prefetches the others.
func (s *entryScanner) readQueuedChunks() error {
	chunks := s.queuedChunks
	s.queuedChunks, s.readChunkCount = chunks[:0], s.readChunkCount+len(chunks)
	for index, position := range chunks {
		startTime := time.Now()
		if err := s.readChunk(position); err != nil {
			return err
		}
		if index == 0 && len(chunks) > 1 && time.Since(startTime) >= minColdChunkDuration {
			s.prefetchChunks(chunks[1:])
		}
		if err := s.yieldIfDue(); err != nil {
			return err
		}
	}
	return nil
}

func (s *entryScanner) prefetchChunks(positions []uint64) {
	batches := make([]blockstore.BatchID, len(positions))
	for index, position := range positions {
		height, chunk := unpackChunk(position)
		if batches[index] = (blockstore.BatchID{Height: height, Index: chunk - 1}); index > 0 && height == batches[index-1].Height {
			continue
		}
		if _, segment := s.reader.index.findPartition(height); segment != nil {
			segment.prefetchBlock(height)
			releaseRuns(segment)
		}
	}
	s.reader.index.source.PrefetchBatches(batches)
}

func (s *entryScanner) visitChunk(position uint64) error {
	if err := s.readChunk(position); err != nil {
		return err
	}
	return s.yieldIfDue()
}

// readChunk adds the entries of the chunk at position to the pending ones.
func (s *entryScanner) readChunk(position uint64) error {
	height, chunk := unpackChunk(position)
	if err := s.reader.seekBlock(height); err != nil {
		return err
	}
	if height == s.bound.Height && (chunk-s.reader.layout.findChunk(s.bound.Index))*int(s.direction) < 0 {
		return nil
	}
	entries, err := s.reader.readChunk(height, chunk)
	payments := s.reader.payments
	if s.direction == table.Backward {
		slices.Reverse(entries)
		slices.Reverse(payments)
	}
	for len(entries) > 0 && (Position{entries[0].Height, entries[0].Index}.Compare(s.bound) < 0) != (s.direction == table.Backward) {
		entries, payments = entries[1:], payments[min(1, len(payments)):]
	}
	if len(payments) > 0 {
		return s.addLaterEntries(entries, payments)
	}
	for index := range entries {
		s.addPending(&entries[index])
	}
	return err
}

func (s *entryScanner) addPending(entry *types.Entry) {
	s.pending, s.pendingDetailsBytes = append(s.pending, *entry), s.pendingDetailsBytes+len(entry.Details)
}

// addLaterEntries completes each of entries from the opening of its payment. It yields
// within the chunk, because the details of a page of later outcomes can have 8 MiB.
func (s *entryScanner) addLaterEntries(entries []types.Entry, payments []*types.OpenPayment) error {
	for opening, err := range s.reader.queries.ScanOpenings(payments) {
		if err != nil {
			return err
		}
		entry := entries[0]
		entry.CopyItemFields(&opening)
		s.addPending(&entry)
		if entries = entries[1:]; s.pendingDetailsBytes > maxPendingDetailsBytes {
			if err := s.yieldPending(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *entryScanner) yieldIfDue() error {
	// Whole batches and later outcomes can come from an archive, whose reads are slow.
	isLocalRead := s.reader.wholeBatch == nil && s.reader.laterPage == nil
	if isLocalRead && len(s.pending) <= min(s.yieldedCount, maxPendingEntries) && s.pendingDetailsBytes <= maxPendingDetailsBytes {
		return nil
	}
	return s.yieldPending()
}
