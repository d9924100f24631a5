package blockstore

import (
	"errors"
	"fmt"
	"maps"
	"os"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

const (
	// pinnedDirectory has one file for each pruned header that stays on the disk.
	pinnedDirectory = "pinned-headers"
	pinnedExtension = "header"
)

// ErrHeaderPruned reports a height below FirstHeaderHeight. It matches ErrNotFound.
var ErrHeaderPruned = fmt.Errorf("%w: its header is pruned, and only the archive nodes have it", ErrNotFound)

// ProvenHeader is a block without its body, with its finality proof and its path in the history tree.
type ProvenHeader struct {
	Votes    types.Votes
	Finality types.FinalityProof
	// HistoryPath leads to the HistoryRoot of the block at HistoryHeight.
	HistoryHeight uint64
	HistoryPath   types.HistoryPath
}

// Code defines the binary layout.
func (p *ProvenHeader) Code(c *codec.Coder) {
	p.Votes.Code(c)
	p.Finality.Code(c)
	c.Uint64(&p.HistoryHeight)
	p.HistoryPath.Code(c)
}

// GetHeader returns the read-only header.
func (p *ProvenHeader) GetHeader() *types.Header { return p.Finality.ProvenHeader() }

func (p *ProvenHeader) buildBlock() *types.Block {
	return &types.Block{Header: *p.GetHeader(), Votes: p.Votes}
}

// GetHistoryBase returns the read-only frontier of the blocks below FirstHeaderHeight. It is empty unless
// headers are pruned.
func (s *Store) GetHistoryBase() types.HistoryFrontier {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.historyBase
}

// FirstHeaderHeight returns the lowest height whose header is not pruned.
func (s *Store) FirstHeaderHeight() uint64 { return max(s.GetHistoryBase().BlockCount, 1) }

func (p *checkpoint) isHeaderPruned(key indexKey) bool {
	return key.kind == fileBlockIndex && key.number > 0 && key.number < p.historyBase.BlockCount
}

func (p *checkpoint) setHistoryBase(base types.HistoryFrontier) {
	p.historyBase, p.missingHeights = base, p.missingHeights.removeRange(1, base.BlockCount-1)
}

// clearHistoryBase makes the pruned headers missing.
func (p *checkpoint) clearHistoryBase() {
	if blockCount := p.historyBase.BlockCount; blockCount > 0 {
		p.missingHeights = p.missingHeights.addRange(1, min(blockCount-1, p.tip.Header.Height))
		p.historyBase = types.HistoryFrontier{}
	}
}

// limitHistoryBase is called after prunedHeight or the tip has decreased.
func (p *checkpoint) limitHistoryBase() {
	if p.historyBase.BlockCount > min(p.prunedHeight+1, p.tip.Header.Height) {
		p.clearHistoryBase()
	}
}

// PruneHeaders removes the headers, votes and finality proofs of the blocks of base, except the pinned ones.
// base.BlockCount starts a group, and the bodies below it are pruned. Era proofs stay.
func (s *Store) PruneHeaders(base types.HistoryFrontier) error {
	// An interrupted Prune has yet to copy the era proofs out of the journals.
	if err := s.Prune(s.PrunedHeight()); err != nil {
		return err
	}
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	firstHeight, maxHeight := base.BlockCount, min(s.PrunedHeight()+1, s.Tip().Header.Height)
	if firstHeight%s.groupSize != 0 || firstHeight < s.FirstHeaderHeight() || firstHeight > maxHeight {
		return fmt.Errorf("base has %d blocks, expected a multiple of %d from %d to %d",
			firstHeight, s.groupSize, s.FirstHeaderHeight(), maxHeight)
	}
	return s.runWrite(func() error {
		if err := recordlog.MakeDirectory(s.fs, s.joinPath(pinnedDirectory)); err != nil {
			return err
		}
		s.runLocked(func() {
			s.state.setHistoryBase(base)
			maps.DeleteFunc(s.pendingEntries, func(key indexKey, _ indexEntry) bool {
				return s.state.isHeaderPruned(key)
			})
		})
		// The base is durable first, so a removed header never reads as missing.
		if err := s.writeCheckpoint(); err != nil {
			return err
		}
		return s.removeHeaderFiles(firstHeight / s.groupSize)
	})
}

// removeHeaderFiles also removes the files that an interrupted call has left below endGroup.
func (l *layout) removeHeaderFiles(endGroup uint64) error {
	for _, kind := range []fileKind{fileBlockIndex, fileHeaders} {
		groups, err := l.listFileNumbers(blocksDirectory, fileExtensions[kind])
		for index := 0; index < len(groups) && groups[index] < endGroup && err == nil; index++ {
			err = l.removeIfExists(l.getPath(fileID{kind: kind, group: groups[index]}))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// UnpruneHeaders undoes PruneHeaders. Backfill then fetches the headers.
func (s *Store) UnpruneHeaders() error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	s.runLocked(s.state.clearHistoryBase)
	return s.runWrite(s.writeCheckpoint)
}

func (l *layout) hasPinnedDirectory() bool {
	_, err := l.fs.Stat(l.joinPath(pinnedDirectory))
	return !errors.Is(err, os.ErrNotExist)
}

func getPinnedName(height uint64) string {
	return pinnedDirectory + "/" + formatFileName(height, pinnedExtension)
}

// PinHeader durably stores a verified header, so that it stays readable after PruneHeaders.
func (s *Store) PinHeader(proven *ProvenHeader) error {
	if err := errors.Join(s.Err(), recordlog.MakeDirectory(s.fs, s.joinPath(pinnedDirectory))); err != nil {
		return err
	}
	path := s.joinPath(getPinnedName(proven.GetHeader().Height))
	return recordlog.WriteFile(s.fs, path, pinnedHeaderFormat, codec.Encode(&s.genesisHash, proven))
}

// ReadProvenHeader returns the pinned header at height, or else ErrHeaderPruned.
func (s *Store) ReadProvenHeader(height uint64) (*ProvenHeader, error) {
	var genesisHash types.Hash
	proven := new(ProvenHeader)
	encoded, err := recordlog.ReadFile(s.fs, s.joinPath(getPinnedName(height)), pinnedHeaderFormat)
	if err != nil || codec.Decode(encoded, &genesisHash, proven) != nil ||
		genesisHash != s.genesisHash || proven.GetHeader().Height != height {
		return nil, fmt.Errorf("block %d: %w", height, ErrHeaderPruned)
	}
	return proven, nil
}

// ListDamagedPins returns the pruned heights whose pinned headers exist, and are unreadable.
func (s *Store) ListDamagedPins() (damaged interval.Set, _ error) {
	if !s.hasPinnedDirectory() {
		return nil, nil
	}
	heights, err := s.listFileNumbers(pinnedDirectory, pinnedExtension)
	for _, height := range heights {
		if _, err := s.ReadProvenHeader(height); err != nil && height < s.FirstHeaderHeight() {
			damaged = damaged.Add(interval.New(height, height))
		}
	}
	return damaged, err
}
