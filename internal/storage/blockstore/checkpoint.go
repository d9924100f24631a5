package blockstore

import (
	"errors"
	"maps"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

const (
	// A checkpoint is due after this much journal data, or this many index entries.
	checkpointIntervalBytes   = 64 << 20
	checkpointIntervalEntries = 512
	// maxPendingGroups bounds pendingEntries, in groups. Finalize writes a
	// checkpoint itself if no background task has done so by then.
	maxPendingGroups = 8
)

// checkpoint is the state from which Open replays the journal.
type checkpoint struct {
	genesisHash types.Hash
	tip         types.Justification
	// The state reflects all records before this position.
	journalGroup, journalOffset uint64
	// candidates are the stored blocks above the tip, by ascending height.
	candidates []candidate
	// The missing sets tell backfill where to look. Reads do not consult them.
	missingHeights, missingEras rangeSet
	// prunedHeight is the highest height whose body is not served.
	prunedHeight uint64
	// firstUnprunedGroup is the group that Prune processes next.
	firstUnprunedGroup uint64
	// historyBase has the blocks whose headers are pruned. It is encoded only if it has any.
	historyBase types.HistoryFrontier
}

func (p *checkpoint) Code(c *codec.Coder) {
	p.genesisHash.Code(c)
	p.tip.Code(c)
	c.Uint64(&p.journalGroup)
	c.Uint64(&p.journalOffset)
	codec.Slice(c, &p.candidates, math.MaxInt32)
	codec.Slice(c, (*[]Range)(&p.missingHeights), maxRanges)
	codec.Slice(c, (*[]Range)(&p.missingEras), maxRanges)
	c.Uint64(&p.prunedHeight)
	c.Uint64(&p.firstUnprunedGroup)
	if p.historyBase.BlockCount > 0 || (c.IsDecoding() && c.HasInput()) {
		p.historyBase.Code(c)
	}
}

// IsCheckpointDue reports whether a background task should call WriteCheckpoint.
func (s *Store) IsCheckpointDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.journalOffset >= s.checkpointOffset+checkpointIntervalBytes ||
		len(s.pendingEntries) >= checkpointIntervalEntries ||
		(s.hasPendingRepairs && len(s.state.missingHeights) == 0)
}

// WriteCheckpoint makes the index durable, which bounds the part of the journal
// that Open reads. It does not block the voting path.
func (s *Store) WriteCheckpoint() error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	return s.runWrite(s.writeCheckpoint)
}

// writeCheckpoint syncs the journal, then the index, then the checkpoint, so
// that none of them refers to data that a power loss can remove.
func (s *Store) writeCheckpoint() error {
	s.mutex.Lock()
	state, entries := s.state, maps.Clone(s.pendingEntries)
	state.candidates = slices.Clone(state.candidates)
	s.checkpointOffset, s.hasPendingRepairs = state.journalOffset, false
	s.mutex.Unlock()

	if err := s.syncFile(fileID{kind: fileJournal, group: state.journalGroup}); err != nil {
		return err
	}
	if len(entries) > 0 {
		if err := errors.Join(s.writeIndexEntries(entries), recordlog.SyncDirectory(s.fs, s.joinPath(blocksDirectory))); err != nil {
			return err
		}
	}
	if err := recordlog.WriteFile(s.fs, s.joinPath(blocksDirectory, checkpointName), state.selectFormat(), codec.Encode(&state)); err != nil {
		return err
	}
	s.runLocked(func() {
		maps.DeleteFunc(s.pendingEntries, func(key indexKey, entry indexEntry) bool { return entries[key] == entry })
	})
	return nil
}
