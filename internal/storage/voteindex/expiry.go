package voteindex

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// A node that prunes headers also drops the certified votes that those blocks record, which the archive nodes
// keep comparing. It copies all other votes to a new generation of the log and the index, in steps.

const (
	// recordsPerExpiryStep takes about 20 ms.
	recordsPerExpiryStep = 2048
	// expiryRetrySteps follow a failed copy.
	expiryRetrySteps = 256
	// maxSeparateSigners bounds the index entries that a replayed old aggregate takes.
	maxSeparateSigners = 8
	// nextVotesName is the vote log of a generation that is not complete.
	nextVotesName = "votes-next"
)

// expiry is the state of ExpireVotes.
type expiry struct {
	// height is the lowest height whose votes are indexed, or 0. Those of lower blocks have targets below round.
	height, round uint64
	// copy is nil unless the log is being copied.
	copy         *logCopy
	skippedSteps int
}

// logCopy is the next generation.
type logCopy struct {
	next     *Slasher
	recorded *recordedVotes
	// offset is that of the next record of the present log. hasDamage is set if a record before it was unreadable.
	offset    uint64
	hasDamage bool
}

// generationRecord is the first record of a vote log after generation 0. It is no valid voteRecord.
type generationRecord struct{ generation uint64 }

func (r *generationRecord) Code(c *codec.Coder) { c.Uint64(&r.generation) }

// getIndexName returns the name of a file of the index. It differs between generations, because a copy of a running
// node's directory must not pair a log with the locations of another.
func (s *Slasher) getIndexName(name string) string {
	if s.generation == 0 {
		return name
	}
	return fmt.Sprintf("%s-%d", name, s.generation)
}

// loadGeneration also removes the files of other generations.
func (s *Slasher) loadGeneration() error {
	var first generationRecord
	if payload, err := s.votes.file.ReadAt(recordlog.FirstOffset); err == nil && codec.Decode(payload, &first) == nil {
		s.generation = first.generation
	}
	return s.removeOtherGenerations()
}

func (s *Slasher) removeOtherGenerations() error {
	names, err := s.fs.List(s.directory)
	slices.Sort(names)
	for _, name := range names {
		name = strings.TrimSuffix(name, fileExtension)
		isIndex := strings.HasPrefix(name, manifestName) || strings.HasPrefix(name, pagesName)
		isCurrent := name == s.getIndexName(manifestName) || name == s.getIndexName(pagesName)
		if (isIndex && !isCurrent) || name == nextVotesName {
			if removeErr := s.fs.Remove(s.getPath(name)); !errors.Is(removeErr, os.ErrNotExist) {
				err = errors.Join(err, removeErr)
			}
		}
	}
	return err
}

// SetExpiredHeight tells that the votes of the blocks below height are left to the archive nodes.
func (s *Slasher) SetExpiredHeight(blocks BlockSource, height uint64) {
	s.expiry.height, s.expiry.round = height, 0
	if block, err := blocks.ReadBlockWithoutBody(height); err == nil {
		s.expiry.round = block.Header.SourceRound
	}
}

// isExpired reports whether the index may have dropped the certificate of the target round of link.
func (s *Slasher) isExpired(link *types.Link) bool { return link.Target.Round < s.expiry.round }

// mayBeExpiredCertificate reports whether votes are indexed like a certificate. Anybody can show the old ones
// again, which must not take an entry for each signer.
func (s *Slasher) mayBeExpiredCertificate(votes *types.Aggregate) bool {
	return s.isExpired(&votes.Link) && votes.Signers.Count() > maxSeparateSigners
}

// ExpireVotes does one step towards dropping the certified votes that the blocks below height record, and
// reports whether it is done. A lower height than before lets AddStoredBlocks index the blocks from there on again.
func (s *Slasher) ExpireVotes(blocks BlockSource, height uint64) (isDone bool, err error) {
	e := &s.expiry
	if e.copy != nil && e.copy.recorded.heights.Last+1 != height {
		s.abortCopy(nil)
	}
	if height <= max(e.height, 1) {
		s.SetExpiredHeight(blocks, height)
		return true, nil
	}
	if e.skippedSteps > 0 {
		e.skippedSteps--
		return false, nil
	}
	if e.copy == nil {
		err = s.startCopy(newRecordedVotes(blocks, interval.New(max(e.height, 1), height-1)))
	}
	if err == nil {
		isDone, err = s.copyRecords()
	}
	if err != nil {
		s.abortCopy(err)
		return false, nil
	} else if !isDone {
		return false, nil
	}
	s.SetExpiredHeight(blocks, height)
	return true, s.adoptCopy()
}

func (s *Slasher) startCopy(recorded *recordedVotes) (err error) {
	next := &Slasher{
		fs: s.fs, directory: s.directory, logger: s.logger, votes: new(Log), checkpointInterval: s.checkpointInterval,
		generation: s.generation + 1, pendingLog: s.pendingLog, expiry: expiry{round: s.expiry.round},
		// The present generation has pooled all evidence.
		pool: evidencePool{hasDeposit: func(types.NodeID) bool { return false }},
	}
	s.expiry.copy = &logCopy{next: next, recorded: recorded, offset: recordlog.FirstOffset}
	if err = s.removeOtherGenerations(); err != nil {
		return err
	}
	next.votes.file, err = recordlog.Open(s.fs, s.getPath(nextVotesName), getFormat(votesName, votesVersion), nil)
	if err != nil {
		return err
	}
	if _, err = next.votes.file.Append(codec.Encode(&generationRecord{next.generation})); err != nil {
		return err
	}
	return next.openIndex()
}

// copyRecords reports whether the copy is complete and durable.
func (s *Slasher) copyRecords() (isDone bool, _ error) {
	current, recordCount := s.expiry.copy, 0
	s.votes.mutex.Lock()
	endOffset := s.votes.file.Size()
	err := s.votes.file.Scan(current.offset, func(location recordlog.Location, payload []byte) error {
		if recordCount++; recordCount > recordsPerExpiryStep {
			return errLimitReached
		}
		current.hasDamage, current.offset = current.hasDamage || location.Offset != current.offset, location.End()
		return current.copyRecord(payload)
	})
	s.votes.mutex.Unlock()
	if errors.Is(err, errLimitReached) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// After damage, the blocks supply their votes again.
	if next := current.next; !current.hasDamage && current.offset == endOffset {
		next.blocks = s.blocks
		next.blocks.gaps = next.blocks.gaps.Add(interval.New(1, min(current.recorded.heights.Last, s.blocks.tip)))
	}
	return true, current.next.writeCheckpoint(current.next.votes.file.Size())
}

func (c *logCopy) copyRecord(payload []byte) error {
	record := new(voteRecord)
	isVote := codec.Decode(payload, record) == nil
	if !isVote || (record.hasPermit && c.recorded.hasVotes(&record.votes)) {
		return nil
	}
	location, err := c.next.votes.appendRecord(record)
	if err != nil {
		return err
	}
	return c.next.replayRecord(location, record)
}

// abortCopy leaves the present generation in use. cause is nil if the copy is only obsolete.
func (s *Slasher) abortCopy(cause error) {
	err := errors.Join(cause, s.expiry.copy.next.closeGeneration(), s.removeOtherGenerations())
	if s.expiry.copy = nil; err != nil {
		s.expiry.skippedSteps = expiryRetrySteps
		s.logger.Warn("cannot drop old votes, so they and their headers stay on the disk", "error", err)
	}
}

// adoptCopy makes the next generation the present one.
func (s *Slasher) adoptCopy() error {
	next := s.expiry.copy.next
	if err := s.fs.Rename(s.getPath(nextVotesName), s.getPath(votesName)); err != nil {
		return err
	}
	err := errors.Join(recordlog.SyncDirectory(s.fs, s.directory), s.votes.replaceFile(next.votes.file))
	err = errors.Join(err, closeFiles(s.manifest, s.index.pages.log))
	s.expiry.copy, s.generation, s.blocks = nil, next.generation, next.blocks
	s.index, s.manifest, s.checkpointCount, s.uncheckpointedCount = next.index, next.manifest, next.checkpointCount, 0
	s.index.votes = s.votes
	if err != nil {
		return err
	}
	return s.removeOtherGenerations()
}
