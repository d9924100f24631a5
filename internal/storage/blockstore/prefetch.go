package blockstore

import "slices"

// maxPrefetchBytes of a record take about as long as one random read. A large batch starts with its directory.
const maxPrefetchBytes = 128 << 10

// BatchID names one batch of a finalized block.
type BatchID struct {
	Height uint64
	Index  int
}

// PrefetchBatches asks the kernel to load, concurrently, what ReadItems needs for batches. Those of one block must be
// adjacent. It waits only for the blocks' records, and ignores errors, which the later reads report.
func (s *Store) PrefetchBatches(batches []BatchID) {
	files, indexFiles := fileReader{layout: &s.layout}, fileReader{layout: &s.layout}
	defer files.closeFile()
	defer indexFiles.closeFile()
	batches = slices.DeleteFunc(slices.Clone(batches), func(batch BatchID) bool { return batch.Height <= s.PrunedHeight() })
	blockRefs := map[uint64]recordRef{}
	for _, batch := range batches {
		if _, exists := blockRefs[batch.Height]; !exists {
			entry, _, _ := s.findIndexEntry(&indexFiles, newHeightKey(batch.Height))
			blockRefs[batch.Height] = entry.block
			files.prefetchRecord(entry.block)
		}
	}
	var record blockRecord
	for index, batch := range batches {
		if index == 0 || batch.Height != batches[index-1].Height {
			if ref := blockRefs[batch.Height]; !ref.isSet() || files.readBlockRecord(ref, &record) != nil {
				return
			}
			files.prefetchRecord(record.dictionary)
		}
		if uint(batch.Index) < uint(len(record.batches)) {
			files.prefetchRecord(record.batches[batch.Index].recordRef)
		}
	}
}

func (r *fileReader) prefetchRecord(ref recordRef) {
	if ref.isSet() && r.openFile(ref.file) == nil {
		_ = r.file.Prefetch(int64(ref.location.Offset), int64(min(ref.location.End()-ref.location.Offset, maxPrefetchBytes))) // It is only a hint.
	}
}
