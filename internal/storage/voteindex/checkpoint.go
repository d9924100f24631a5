package voteindex

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// defaultCheckpointInterval bounds the logged aggregates that a start replays,
// and with them the pages that are held in memory.
const defaultCheckpointInterval = 4096

// checkpoint is one record of the manifest: the page summaries that changed
// since the checkpoint before it.
type checkpoint struct {
	number uint64
	// logOffset is the size of the vote log that the pages cover.
	logOffset uint64
	blocks    blockCoverage
	pages     []page
}

func (p *checkpoint) Code(c *codec.Coder) {
	c.Uint64(&p.number)
	c.Uint64(&p.logOffset)
	p.blocks.Code(c)
	codec.ReuseSlice(c, &p.pages, math.MaxInt32, func(summary *page) { summary.Code(c) })
}

// writeCheckpoint makes the votes and the pages durable before the manifest
// names them.
func (s *Slasher) writeCheckpoint(logOffset uint64) error {
	if err := s.Sync(); err != nil {
		return err
	}
	pages, err := s.index.pages.flushPages()
	if err != nil {
		return err
	}
	record := checkpoint{number: s.checkpointCount, logOffset: logOffset, blocks: s.blocks}
	for _, flushed := range pages {
		record.pages = append(record.pages, *flushed)
	}
	s.checkpointCount, s.uncheckpointedCount = s.checkpointCount+1, 0
	if _, err := s.manifest.Append(codec.Encode(&record)); err != nil {
		return err
	}
	return s.manifest.Sync()
}

// openIndex loads the manifest and indexes the votes logged after it.
func (s *Slasher) openIndex() (err error) {
	pages := new(pageFile)
	s.index = &voteIndex{
		votes: s.votes, pages: pages,
		certified: &sequence{file: pages, owner: certifiedOwner}, byValidator: map[types.NodeID]*sequence{},
	}
	s.blocks, s.checkpointCount, s.uncheckpointedCount = blockCoverage{}, 0, 0
	// Both files are opened in any case, so that rebuildIndex finds both to remove.
	var pagesErr error
	s.manifest, err = s.openIndexFile(manifestName)
	pages.log, pagesErr = s.openIndexFile(pagesName)
	if err = errors.Join(err, pagesErr); err != nil {
		return err
	}
	s.loadedLogOffset = 0
	// Most summaries are superseded, so all checkpoints share one decoding buffer.
	record := new(checkpoint)
	err = s.manifest.Scan(0, func(_ recordlog.Location, payload []byte) error {
		if err := decodeStored(payload, record); err != nil {
			return err
		}
		s.loadedLogOffset = record.logOffset
		return s.loadCheckpoint(record)
	})
	if err != nil {
		return err
	}
	s.index.certified.sortPages()
	for _, links := range s.index.byValidator {
		links.sortPages()
	}
	return scanValues(s.votes.file, s.loadedLogOffset, s.replayRecord)
}

// replayRecord indexes a record that is already in the vote log.
func (s *Slasher) replayRecord(location recordlog.Location, record *voteRecord) error {
	found, err := s.index.inspectVotes(&record.votes)
	if err != nil {
		return err
	}
	return s.indexVotes(found, record.hasPermit, location)
}

// loadCheckpoint leaves each sequence's pages ordered by number.
func (s *Slasher) loadCheckpoint(record *checkpoint) error {
	if record.number != s.checkpointCount || record.logOffset > s.votes.file.Size() {
		return fmt.Errorf("%w: checkpoint %d lacks its predecessor or its votes", recordlog.ErrDamaged, record.number)
	}
	s.checkpointCount, s.blocks = s.checkpointCount+1, record.blocks
	var signers types.Bitmap
	for index := range record.pages {
		loaded := &record.pages[index]
		links := s.index.ensureSequence(min(loaded.owner, certifiedOwner))
		if loaded.owner > certifiedOwner || uint64(loaded.number) > uint64(len(links.pages)) || loaded.signers.Validate() != nil {
			return fmt.Errorf("%w: page %d of sequence %d is invalid", recordlog.ErrDamaged, loaded.number, loaded.owner)
		}
		if !bytes.Equal(signers, loaded.signers) {
			signers = bytes.Clone(loaded.signers)
		}
		loaded.signers = signers
		if int(loaded.number) == len(links.pages) {
			links.pages = append(links.pages, new(page))
		}
		*links.pages[loaded.number] = *loaded
	}
	return nil
}

// rebuildIndex derives the index again from the intact records of the vote log.
// It also resets the block coverage, so that the chain restores damaged votes.
func (s *Slasher) rebuildIndex(cause error) error {
	s.logger.Warn("rebuilding the vote index", "cause", cause)
	err := closeFiles(s.manifest, s.index.pages.log)
	for _, name := range []string{manifestName, pagesName} {
		err = errors.Join(err, s.fs.Remove(s.getPath(s.getIndexName(name))))
	}
	if err != nil {
		return err
	}
	return s.openIndex()
}
