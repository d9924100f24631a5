package history

import (
	"errors"
	"iter"
	"math"

	"marlowe.example/marrow/types"
)

var errScanStopped = errors.New("the consumer stopped the scan")

// ScanEntries yields, in order, the entries from the entry position from through
// lastHeight, or through the finalized height if that is lower. It yields those
// of account, or all if account is nil. It ends after an error, and never skips
// a missing block. While the consumer runs, it holds one batch and no lock.
func (x *Index) ScanEntries(account *types.Account, from Position, lastHeight uint64) iter.Seq2[types.Entry, error] {
	return x.newScan(account, from, lastHeight, func(scanner *entryScanner, heights heightRange) error {
		if account == nil {
			return scanner.visitBlocks(heights)
		}
		return scanner.visitPostings(x.manifest.members.findAccountKey(*account), heights)
	})
}

// ScanPenalties is ScanEntries for the penalties through the finalized height.
func (x *Index) ScanPenalties(from Position) iter.Seq2[types.Entry, error] {
	return x.newScan(nil, from, math.MaxUint64, func(scanner *entryScanner, heights heightRange) error {
		return scanner.visitPostings(penaltyKey, heights)
	})
}

func (x *Index) newScan(account *types.Account, from Position, lastHeight uint64, scan func(*entryScanner, heightRange) error) iter.Seq2[types.Entry, error] {
	return func(yield func(types.Entry, error) bool) {
		scanner := entryScanner{blockReader{index: x}, account, from, func(entry types.Entry) bool { return yield(entry, nil) }}
		heights := heightRange{max(from.Height, 1), min(lastHeight, x.includeHeight(lastHeight).Height)}
		if err := scan(&scanner, heights); err != nil && !errors.Is(err, errScanStopped) {
			yield(types.Entry{}, err)
		}
	}
}

// entryScanner passes the entries of account (all if nil) at or after from to visit.
type entryScanner struct {
	blockReader
	account *types.Account
	from    Position
	visit   func(types.Entry) bool
}

func (s *entryScanner) visitBlocks(heights heightRange) error {
	for height := heights.first; height <= heights.last; height++ {
		for chunk := 0; chunk == 0 || chunk < s.layout.countChunks(); chunk++ {
			if err := s.visitChunk(height, chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *entryScanner) visitPostings(accountKey uint64, heights heightRange) error {
	for next, err := range s.index.scanPostings(accountKey, heights) {
		if err == nil {
			err = s.visitChunk(next.height, next.chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *entryScanner) visitChunk(height uint64, chunk int) error {
	if err := s.seekBlock(height); err != nil {
		return err
	}
	// A slow consumer must not keep a whole block in memory.
	s.recent = nil
	switch {
	case height == s.from.Height && chunk < s.layout.findChunk(s.from.Index):
		return nil
	case chunk > 0 && chunk < s.layout.countChunks()-1:
		return s.visitBatch(chunk - 1)
	}
	for _, entry := range s.layout.results.ListProtocolEntries(height, s.layout.countItems()) {
		if (entry.Kind == types.EntryPenalty) == (chunk == 0) && !s.visitEntry(&entry) {
			return errScanStopped
		}
	}
	return nil
}

func (s *entryScanner) visitBatch(batchIndex int) error {
	height := s.layout.header.Height
	s.recent = s.index.published.findRecent(height)
	err := s.loadBatch(batchIndex)
	if s.recent = nil; err != nil {
		return err
	}
	for index := range s.items {
		if s.account != nil && !mayInvolve(&s.items[index], s.account) {
			continue
		}
		item, err := s.readItem(Position{height, uint32(s.firstItem + index)})
		if err != nil {
			return err
		}
		if entry, hasEntry := s.layout.results.BuildItemEntry(height, &item); hasEntry && !s.visitEntry(&entry) {
			return errScanStopped
		}
	}
	return nil
}

// mayInvolve excludes other accounts' transfers before their entries are allocated.
func mayInvolve(item *types.RawItem, account *types.Account) bool {
	return item.IsOperation ||
		item.FromNumber == account.Number && string(item.Member) == account.Member ||
		item.ToNumber == account.Number && string(item.ToMember) == account.Member
}

// visitEntry reports whether the scan continues.
func (s *entryScanner) visitEntry(entry *types.Entry) bool {
	isMatch := s.account == nil || entry.From == *s.account || entry.To == *s.account
	return !isMatch || (Position{entry.Height, entry.Index}).Compare(s.from) < 0 || s.visit(*entry)
}
