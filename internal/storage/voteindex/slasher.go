// Package voteindex detects and proves conflicting votes (rules 15 to 20), and
// analyzes forks (claim 3). It indexes only votes that its caller has verified.
package voteindex

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// The files of a slasher. The manifest and the pages are derived from the votes.
const (
	votesName    = "votes"
	pendingName  = "pending"
	manifestName = "index-manifest"
	pagesName    = "index-pages"

	fileExtension = ".log"

	votesVersion   = 1
	pendingVersion = 1
	indexVersion   = 2
)

// Origin tells what is known about the link of an aggregate.
type Origin uint8

const (
	// Unsolicited votes are stray votes, unless the index knows their link's permit.
	Unsolicited Origin = iota
	// Permitted votes are for a link that has a permit or a certificate.
	Permitted
	// Recorded votes are in a block, so they need no forwarding
	// and no quota.
	Recorded
	// disputed votes are in pooled evidence, conflict with a Claim, or are a peer's copy. They need no quota, but a
	// queued duplicate must still wait for a block.
	disputed
)

// Slasher is one node's vote log, vote index, evidence pool and stray votes. It
// is not safe for concurrent use.
type Slasher struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger

	votes  *Log
	index  *voteIndex
	blocks blockCoverage
	// generation counts the times that ExpireVotes has replaced the vote log.
	generation uint64
	expiry     expiry

	manifest                                *recordlog.Log
	checkpointCount                         uint64
	uncheckpointedCount, checkpointInterval int
	// loadedLogOffset is the logOffset of the last checkpoint that openIndex has read.
	loadedLogOffset uint64

	pendingLog *recordlog.Log
	pool       evidencePool
	strays     strayVotes
	// pending is the result of CommitPending, or nil after a change.
	pending            *Pending
	hasUnsyncedPending bool
}

// Open opens or creates the slasher in directory. It skips damaged records and
// rebuilds an index that is damaged or has another version. hasDeposit is as for
// SetDeposits.
func Open(fs vfs.FS, directory string, scheme bls.Scheme, logger *slog.Logger, hasDeposit func(types.NodeID) bool) (*Slasher, error) {
	s := &Slasher{
		fs: fs, directory: directory, logger: logger, votes: new(Log), checkpointInterval: defaultCheckpointInterval,
		pool: evidencePool{scheme: scheme, hasDeposit: hasDeposit}, strays: newStrayVotes(),
	}
	if err := s.openFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("open slasher in %s: %w", directory, err), s.Close())
	}
	return s, nil
}

func (s *Slasher) openFiles() (err error) {
	if err = recordlog.MakeDirectory(s.fs, s.directory); err != nil {
		return err
	}
	if s.votes.file, err = s.openFile(votesName, votesVersion); err != nil {
		return err
	}
	if err = errors.Join(s.loadGeneration(), s.openPending()); err != nil {
		return err
	}
	if err = s.openIndex(); errors.Is(err, recordlog.ErrDamaged) || errors.Is(err, recordlog.ErrFormatMismatch) {
		return s.rebuildIndex(err)
	} else if err != nil {
		return err
	}
	// Between intact records, CheckFiles could not tell an interrupted write from lost votes.
	return s.votes.file.DiscardTornTail(s.loadedLogOffset)
}

func (s *Slasher) getPath(name string) string { return s.fs.PathJoin(s.directory, name+fileExtension) }

func (s *Slasher) openFile(name string, version uint32) (*recordlog.Log, error) {
	return recordlog.Open(s.fs, s.getPath(name), getFormat(name, version), nil)
}

func (s *Slasher) openIndexFile(name string) (*recordlog.Log, error) {
	return recordlog.Open(s.fs, s.getPath(s.getIndexName(name)), getFormat(name, indexVersion), nil)
}

func getFormat(name string, version uint32) recordlog.Format {
	return recordlog.Format{Name: "slasher-" + name, Version: version, IsReplaceable: name == manifestName || name == pagesName}
}

// Votes returns the vote log.
func (s *Slasher) Votes() *Log { return s.votes }

// AddVotes checks and stores verified votes, and pools the evidence of any
// offense. An error other than ErrQuotaExceeded is a storage failure.
func (s *Slasher) AddVotes(votes types.Aggregate, origin Origin) error {
	return s.retryAfterRebuild(func() error { return s.addVotesOnce(&votes, origin, "") })
}

// AddClientVotes is AddVotes for Unsolicited votes, under the quotas of client. Unless client is
// empty, it indexes them also with ErrQuotaExceeded: an offender can fill any quota. The index
// does not tell whether a vote was refused or recorded, so a client's repeat is queued or refused like a new vote.
func (s *Slasher) AddClientVotes(votes types.Aggregate, client string) error {
	return s.retryAfterRebuild(func() error { return s.addVotesOnce(&votes, Unsolicited, client) })
}

// AddCopiedVotes is AddVotes for votes that a peer has accepted from a client. It indexes them whatever
// the quotas, and does not queue them.
func (s *Slasher) AddCopiedVotes(votes types.Aggregate) error { return s.AddVotes(votes, disputed) }

// AddDisputedVotes is AddVotes for verified votes that conflict with a Claim.
func (s *Slasher) AddDisputedVotes(votes types.Aggregate) error { return s.AddVotes(votes, disputed) }

// HasUnqueuedSigner reports whether a signer of votes is in no queued aggregate, and in none with a permit.
func (s *Slasher) HasUnqueuedSigner(votes *types.Aggregate) (hasSigner bool, err error) {
	err = s.retryAfterRebuild(func() error {
		signers, err := s.listUnqueuedSigners(votes)
		hasSigner = len(signers) > 0
		return err
	})
	return hasSigner, err
}

// retryAfterRebuild calls useIndex again after a rebuild if it finds the index damaged.
func (s *Slasher) retryAfterRebuild(useIndex func() error) error {
	err := useIndex()
	if errors.Is(err, recordlog.ErrDamaged) {
		if err = s.rebuildIndex(err); err == nil {
			err = useIndex()
		}
	}
	return err
}

// addVotesOnce indexes votes also with ErrQuotaExceeded unless client is empty.
func (s *Slasher) addVotesOnce(votes *types.Aggregate, origin Origin, client string) error {
	found, err := s.index.inspectVotes(votes)
	if err != nil {
		return err
	}
	if err := s.retireStrayVotes(votes, origin); err != nil {
		return err
	}
	isNew := len(found.newSigners) > 0 || (origin == Permitted && !found.isRoundCertified)
	found.isRoundCertified = found.isRoundCertified || (origin != Permitted && s.isExpired(&votes.Link))
	var quotaErr error
	// Peers show late votes for certified links in every view, but a client's may exist nowhere else.
	if origin == Unsolicited && (client != "" || (isNew && !found.isLinkCertified)) {
		switch isAdmitted, err := s.admitStrayVotes(found, client); {
		case client != "" && errors.Is(err, ErrQuotaExceeded):
			quotaErr = err
		case !isAdmitted:
			return err
		}
	}
	if !isNew {
		return quotaErr
	}
	location, err := s.votes.appendRecord(&voteRecord{hasPermit: origin == Permitted, votes: *votes})
	if err != nil {
		return err
	}
	return cmp.Or(s.indexVotes(found, origin == Permitted, location), quotaErr)
}

// indexVotes applies one record of the vote log, new or replayed.
func (s *Slasher) indexVotes(found *finding, hasPermit bool, location recordlog.Location) error {
	if err := s.poolAllEvidence(found); err != nil {
		return err
	}
	if err := s.index.insertVotes(found, hasPermit || s.mayBeExpiredCertificate(found.votes), location); err != nil {
		return err
	}
	if s.uncheckpointedCount++; s.uncheckpointedCount >= s.checkpointInterval {
		return s.writeCheckpoint(location.End())
	}
	return nil
}

func (s *Slasher) poolAllEvidence(found *finding) error {
	for _, evidence := range found.evidence {
		if err := s.poolEvidence(evidence); err != nil {
			return err
		}
	}
	return nil
}

// AddEvidence pools a verified record, if it names a new offender, and indexes
// its halves.
func (s *Slasher) AddEvidence(evidence types.Evidence) error {
	if len(s.pool.filterUnconvicted(evidence.Offenders())) == 0 {
		return nil
	}
	if err := s.poolEvidence(evidence); err != nil {
		return err
	}
	if err := s.AddVotes(evidence.First, disputed); err != nil {
		return err
	}
	return s.AddVotes(evidence.Second, disputed)
}

// Sync makes everything that was added durable.
func (s *Slasher) Sync() error { return errors.Join(s.votes.syncFile(), s.pendingLog.Sync()) }

// Close closes the files without a Sync.
func (s *Slasher) Close() (err error) {
	if s.expiry.copy != nil {
		err = s.expiry.copy.next.closeGeneration()
	}
	return errors.Join(err, s.closeGeneration(), closeFiles(s.pendingLog))
}

func (s *Slasher) closeGeneration() error {
	s.votes.mutex.Lock()
	defer s.votes.mutex.Unlock()
	files := []*recordlog.Log{s.votes.file, s.manifest}
	if s.index != nil {
		files = append(files, s.index.pages.log)
	}
	return closeFiles(files...)
}

func closeFiles(files ...*recordlog.Log) (err error) {
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
