package voteindex

import (
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// MaxForwardedVotes bounds Pending.StrayVotes. It exceeds a block's capacity,
// because halves already meet in the index of the leader that receives both.
const MaxForwardedVotes = 256

// Pending is an immutable view of what waits for a block. All of it is durable.
type Pending struct {
	// Evidence is ordered by arrival.
	Evidence []types.Evidence
	// Offenders are the keys with a deposit that Evidence convicts.
	Offenders types.Bitmap
	// StrayVotes are the oldest of each validator, in round-robin order.
	StrayVotes []types.Aggregate
}

type pendingKind uint8

const (
	evidencePooled pendingKind = iota
	strayQueued
	strayRecorded
	strayPermitted
)

// pendingRecord is one change to the evidence pool or the stray votes. The log
// of these records stays empty while all validators follow the protocol.
type pendingRecord struct {
	kind        pendingKind
	evidence    types.Evidence
	votes       types.Aggregate
	chargedKeys types.Bitmap
	// client is not stored.
	client string
}

func (r *pendingRecord) Code(c *codec.Coder) {
	c.Uint8((*uint8)(&r.kind))
	if r.kind == evidencePooled {
		r.evidence.Code(c)
		return
	}
	r.votes.Code(c)
	r.chargedKeys.Code(c)
}

func (s *Slasher) openPending() (err error) {
	if s.pendingLog, err = s.openFile(pendingName, pendingVersion); err != nil {
		return err
	}
	return scanValues(s.pendingLog, 0, func(_ recordlog.Location, record *pendingRecord) error {
		s.applyPending(record)
		return nil
	})
}

func (s *Slasher) appendPending(record *pendingRecord) error {
	s.applyPending(record)
	_, err := s.pendingLog.Append(codec.Encode(record))
	return err
}

func (s *Slasher) applyPending(record *pendingRecord) {
	s.pending, s.hasUnsyncedPending = nil, true
	switch record.kind {
	case evidencePooled:
		s.pool.addRecord(record.evidence)
	case strayQueued:
		s.strays.enqueueVotes(&record.votes, record.chargedKeys, record.client)
	case strayRecorded, strayPermitted:
		for owner := range s.strays.queuesByLink[record.votes.Link].All() {
			s.strays.removeVotes(owner, func(queued *types.Aggregate) bool {
				return queued.Link == record.votes.Link && (record.kind == strayPermitted || IsSubset(queued.Signers, record.votes.Signers))
			})
		}
	}
}

func (s *Slasher) poolEvidence(evidence types.Evidence) error {
	if len(s.pool.filterUnconvicted(evidence.Offenders())) == 0 {
		return nil
	}
	return s.appendPending(&pendingRecord{kind: evidencePooled, evidence: evidence})
}

// SetDeposits gives the keys that have a deposit in the finalized state. It
// drops the evidence and the queued stray votes that can convict nobody new.
func (s *Slasher) SetDeposits(hasDeposit func(types.NodeID) bool) {
	s.pool.setDeposits(hasDeposit)
	for owner := range s.strays.queues {
		if !s.pool.isUnconvicted(owner) {
			s.strays.removeVotes(owner, func(queued *types.Aggregate) bool { return len(s.pool.filterUnconvicted(queued.Signers)) == 0 })
		}
	}
	s.pending = nil
}

// CommitPending makes new evidence and stray votes durable, and returns what
// waits for a block. Without any it does no I/O.
func (s *Slasher) CommitPending() (*Pending, error) {
	if s.hasUnsyncedPending {
		if err := s.Sync(); err != nil {
			return nil, err
		}
		s.hasUnsyncedPending = false
	}
	if s.pending == nil {
		s.pending = &Pending{
			Evidence:   slices.Clone(s.pool.records),
			Offenders:  s.pool.offenders,
			StrayVotes: s.ListStrayVotes(MaxForwardedVotes),
		}
	}
	return s.pending, nil
}
