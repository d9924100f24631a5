// Package signer holds the BLS key and its watermarks (rule 1). A signature
// exists only after the record that accounts for it has been fsynced.
package signer

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// Config names a signer's key and files.
type Config struct {
	GenesisHash types.Hash
	// Key is nil for an observer, which only stores proofs.
	Key    bls.Signer
	FS     vfs.FS
	Path   string
	Stores Stores
	// Seed must be random per process.
	Seed [32]byte
	// Digest is used until the signer has an incarnation.
	Digest Digest
	// Headers has each block before its finalizing vote is requested.
	Headers Headers
}

// Stored is what a signer found on its disk.
type Stored struct {
	// Proofs are those of the last Request.
	Proofs []byte
	// IsCurrent reports that the record matches the digest (rule 12).
	IsCurrent bool
	// IsOutdated reports that the digest was that of another record, as after a restore, or that the
	// record was damaged. It holds for every start until the signer has been active.
	IsOutdated bool
	// IsDamaged reports that a record existed and could not be read.
	IsDamaged bool
}

// Signer is safe for concurrent use. After a storage error it signs nothing.
type Signer struct {
	config    Config
	file      *blockstore.StateFile
	publicKey bls.PublicKey

	mutex  sync.Mutex
	record record
	saved  []byte
	// savedFenced is the fencedRecord whose digest this process has last stored.
	savedFenced []byte
	random      *rand.ChaCha8
	// storeErr is the first failure of a store since the last attempt to return to the best one.
	storeErr  error
	stores    storeList
	isActive  bool
	hasDigest bool
	// isRolledBack says that the rollback marker exists.
	isRolledBack bool
	err          error
}

// Open reads the watermarks. It records a rollback if the digest does not match them, and otherwise keeps it up to date.
func Open(config Config) (*Signer, Stored, error) {
	file, saved, err := blockstore.OpenStateFile(config.FS, config.Path)
	stored := Stored{IsDamaged: errors.Is(err, blockstore.ErrDamaged)}
	if err != nil && !stored.IsDamaged {
		return nil, stored, err
	}
	s := &Signer{config: config, file: file, saved: saved, hasDigest: true, random: rand.NewChaCha8(config.Seed)}
	if config.Key != nil {
		s.publicKey = config.Key.PublicKey()
	}
	if saved != nil {
		if s.record, err = decodeRecord(saved, config.Headers); err != nil {
			return nil, stored, errors.Join(fmt.Errorf("decode %s: %w", config.Path, err), file.Close())
		}
		stored.Proofs = s.record.proofs
	}
	stored.IsCurrent, err = s.resumeRecord(stored.IsDamaged)
	if stored.IsOutdated = s.isRolledBack; err != nil {
		return nil, stored, errors.Join(err, file.Close())
	}
	return s, stored, nil
}

// Close releases the watermark file.
func (s *Signer) Close() error { return s.file.Close() }

// Request asks for any of three signatures. A zero link or view asks for none.
type Request struct {
	// Proofs are stored with the watermarks.
	Proofs        []byte
	ApprovalFloor uint64
	Vote          types.Link
	Approval      types.Link
	Timeout       types.View
	// WithholdsApproval stores Approval without a signature, for the other host of a pair (rule 14).
	WithholdsApproval bool
	// EndsRecovery means that ApprovalFloor is the result of rule 13, and replaces
	// the stored floor even if it is lower.
	EndsRecovery bool
	// Fence is nil under rules without incarnations, and for a key that is no validator's.
	Fence *Fence
}

// Response has nil for each signature that was not requested, or that a
// watermark forbids.
type Response struct {
	Vote, Approval, Timeout *bls.Share
	// IsApproved says that the watermark has the requested approval, also under Request.WithholdsApproval.
	IsApproved bool
	// IsCandidate says in which domain Approval is signed.
	IsCandidate bool
	State       State
	// Refusal, unless nil, says why the incarnation of Fence.Confirmed is not confirmed.
	Refusal error
}

// Sign stores the request's effect on the watermarks, and then signs.
func (s *Signer) Sign(request Request) (Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.proofs = request.Proofs
	if request.EndsRecovery {
		s.record.replaceApprovalFloor(request.ApprovalFloor)
	}
	s.record.approvalFloor = max(s.record.approvalFloor, request.ApprovalFloor)
	own, former := &s.record.incarnation, s.record.incarnation.Identity
	fence, refusal := s.prepareConfirmation(request.Fence)
	if fence != nil && s.err == nil {
		s.err = s.applyFence(fence)
	}
	mayApprove := func() bool { return fence == nil || own.MayApprove(fence) }
	canVote := s.record.advanceVote(s.config.Headers, request.Vote)
	canApprove := mayApprove() && request.Approval.Source.Round >= s.record.approvalFloor &&
		advanceWatermark(&s.record.approved, request.Approval)
	if s.err == nil {
		s.err = s.saveRecord()
	}
	if s.err == nil && fence != nil && !fence.Confirmed.IsZero() && fence.Confirmed != own.ID {
		refusal = s.withdrawConfirmation(former)
	}
	if s.err == nil && fence != nil && fence.Entry == own.ID {
		s.err = s.recordRegistration()
	}
	isRegistered := fence != nil && own.IsRegistered(fence.Entry)
	if s.err == nil && isRegistered {
		s.err = s.clearRollback()
	}
	if s.err != nil {
		return Response{}, fmt.Errorf("store watermarks: %w", s.err)
	}
	// A failed swap has replaced the incarnation.
	canApprove = canApprove && mayApprove()
	isCandidate, buildApproval := fence != nil && !isRegistered, request.Approval.ApprovalMessage
	if fence != nil {
		buildApproval = func(genesisHash types.Hash) []byte {
			return fence.Terms.BuildApprovalMessage(genesisHash, request.Approval, isCandidate)
		}
	}
	signIf := func(isAllowed bool, buildMessage func(types.Hash) []byte) *bls.Share {
		if !isAllowed {
			return nil
		}
		return new(s.config.Key.Sign(buildMessage(s.config.GenesisHash)))
	}
	return Response{
		Vote:     signIf(canVote, request.Vote.VoteMessage),
		Approval: signIf(canApprove && !request.WithholdsApproval, buildApproval),
		Timeout:  signIf(request.Timeout != 0, request.Timeout.TimeoutMessage),

		IsApproved: canApprove, IsCandidate: isCandidate, State: s.buildState(), Refusal: refusal,
	}, nil
}

// advanceWatermark applies rule 1, and reports whether link may be signed.
func advanceWatermark(watermark *types.Link, link types.Link) bool {
	if link.Validate() != nil {
		return false
	}
	if link.Target.Round > watermark.Target.Round && link.Source.Round >= watermark.Source.Round {
		*watermark = link
	}
	return link == *watermark
}

func (s *Signer) saveRecord() error {
	if s.record.incarnation.ID.IsZero() {
		return s.saveVersion4Record()
	}
	return s.saveFencedRecord()
}

func (s *Signer) writeRecord() error {
	encoded := codec.Encode(&s.record)
	if bytes.Equal(encoded, s.saved) {
		return nil
	}
	if err := s.file.Save(encoded); err != nil {
		return err
	}
	s.saved = encoded
	return nil
}

// HasKey reports whether the signer signs for key.
func (s *Signer) HasKey(key bls.PublicKey) bool { return s.config.Key != nil && s.publicKey == key }
