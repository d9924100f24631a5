package consensus

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/safety"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

// maxLostProofs covers the proofs of two starts from damaged disks.
const maxLostProofs = 6

// hungDiskDelay describes hardware, and so does not depend on the slot.
const hungDiskDelay = 4 * time.Second

// storedProofs is what the signer keeps with its watermarks.
type storedProofs struct {
	protocol.Status
	// lost ends with nil while the disk has a pairRecord. 6412435f skips that entry, and would refuse a further field.
	lost []*protocol.Proof
}

// Code omits an empty list of lost proofs.
func (s *storedProofs) Code(c *codec.Coder) {
	s.Status.Code(c)
	if len(s.lost) > 0 || c.HasInput() {
		codec.SliceFunc(c, &s.lost, maxLostProofs+1, func(proof **protocol.Proof) { codec.Optional(c, proof) })
	}
}

// durableState makes the status durable before a signature rests on it.
type durableState struct {
	*core
	// lostProofs were in the stored status, but a damaged disk has lost their blocks.
	lostProofs []*protocol.Proof
	// isRolledBack says that the disk is known to have lost state, and that the process has not been active since.
	isRolledBack bool
	// pairRecord is immutable, or nil. The file of the watermarks says whether there is one, so no disk can lose it and keep those.
	pairRecord *pairRecord
	// hadPairRecord is what that file said at the start.
	hadPairRecord bool

	// waiting groups the callers of afterStore into one fsync.
	waiting   []func(stored *protocol.Status)
	isStoring bool

	// requestTimes has the start of each unfinished request, oldest first.
	requestTimes []time.Duration
	lastDuration time.Duration
	// view is the current one, and highestRound that of the status on entering it. LaneDisk reads both.
	view, highestRound atomic.Uint64
}

// recordRollback makes later starts know of the rollback, which a sync of the lost blocks would hide.
func (s *durableState) recordRollback() error {
	s.isRolledBack = true
	return s.Signer.RecordRollback()
}

// restoreStatus loads the stored proofs with their blocks. It returns the last view in which this disk may have signed, or nil.
func (s *durableState) restoreStatus(record signer.Stored) (lastSignedView *types.View, _ error) {
	s.isRolledBack = record.IsDamaged || record.IsOutdated
	if checkpoint := s.GetCheckpointHeader(); checkpoint != nil && checkpoint.Height > s.status.GetHeight() {
		s.isRolledBack = true
	}
	if s.DurableHeight > s.status.GetHeight() {
		if err := s.recordRollback(); err != nil {
			return nil, err
		}
	}
	if len(record.Proofs) == 0 {
		return nil, nil
	}
	var stored storedProofs
	if err := codec.Decode(record.Proofs, &stored); err != nil {
		return nil, fmt.Errorf("decode the stored proofs: %w", err)
	}
	s.hadPairRecord = slices.Contains(stored.lost, nil)
	hasLostBlocks := stored.Finality.Header.Height > s.status.GetHeight()
	for _, proof := range append(stored.lost, &stored.Finality, stored.Certified, stored.Permitted) {
		if proof == nil || !s.status.IsHigher(proof) {
			continue
		}
		// Finality above the tip, or a proof of a later era, means that blocks were lost.
		checked, err := s.newVerifier().VerifyProof(proof)
		if err != nil || s.status.IsNewFinality(proof) || !s.Chain.LoadStored(proof.Header.Hash()) {
			s.isRolledBack, s.lostProofs = true, append(s.lostProofs, proof)
			// stored.lost can have a proof from HandleLaterFinality, whose block this disk never held.
			hasLostBlocks = hasLostBlocks || !slices.Contains(stored.lost, proof)
			continue
		}
		s.status.AddProof(checked)
	}
	if hasLostBlocks {
		if err := s.recordRollback(); err != nil {
			return nil, err
		}
	}
	s.lostProofs = s.lostProofs[max(len(s.lostProofs)-maxLostProofs, 0):]
	if stored.TimedOut != nil {
		if checked, err := s.newVerifier().VerifyTimeouts(stored.TimedOut); err == nil {
			s.status.AddTimeouts(checked)
		}
	}
	entered := s.status.Content()
	if entered.Finality.LastLink().View() > stored.GetView() {
		entered = &stored.Status // The tip was finalized without this disk's signatures.
	}
	return new(entered.GetView()), nil
}

// listRecoverableProofs returns the lost proofs whose blocks are back, or can be fetched from their signers. Each may be the only
// reachable copy, and the vote watermark can forbid the votes that would rebuild it.
func (s *durableState) listRecoverableProofs() []*protocol.Proof {
	s.lostProofs = slices.DeleteFunc(s.lostProofs, func(proof *protocol.Proof) bool { return !s.status.IsHigher(proof) })
	return slices.DeleteFunc(slices.Clone(s.lostProofs), func(proof *protocol.Proof) bool {
		return !s.Chain.HasExecutedBlock(proof.Header.Hash()) && (proof.IsFinal() || !s.Peers.Role().CanVote())
	})
}

// getStoredHeight returns the highest missing block that the checkpoint or a lost proof shows to be final, or zero.
// A lost permit or certificate(J) does not count, because all copies of its block may be gone.
func (s *durableState) getStoredHeight() uint64 {
	height := s.findMissingHeight(s.GetCheckpointHeader())
	for _, proof := range s.lostProofs {
		if proof.IsFinal() {
			height = max(height, s.findMissingHeight(&proof.Header))
		}
	}
	return height
}

// isSlow reports whether the disk keeps the validator from voting in time.
func (s *durableState) isSlow() bool { return s.getSlowDelay() > 0 }

// getSlowDelay returns the duration of the last or the current request if that exceeds SlowDiskDelay, and otherwise zero.
func (s *durableState) getSlowDelay() time.Duration {
	delay := s.lastDuration
	if len(s.requestTimes) > 0 {
		delay = max(delay, s.ctx.Elapsed()-s.requestTimes[0])
	}
	if delay <= s.ctx.Tuning().Views.SlowDiskDelay {
		return 0
	}
	return delay
}

// isHung reports whether a request has waited for hungDiskDelay.
func (s *durableState) isHung() bool {
	return len(s.requestTimes) > 0 && s.ctx.Elapsed()-s.requestTimes[0] > hungDiskDelay
}

// storeAndSign fsyncs the executed blocks, then the proofs and watermarks, and only then
// signs (rule 1). done, unless nil, gets the proofs that were stored. LaneDisk is FIFO,
// so signatures leave in the order in which they were decided.
func (s *durableState) storeAndSign(request signer.Request, done func(response signer.Response, stored *protocol.Status)) {
	stored := &storedProofs{Status: *s.status.Content(), lost: slices.Clone(s.lostProofs)}
	if s.pairRecord != nil {
		stored.lost = append(stored.lost, nil)
	}
	s.requestTimes = append(s.requestTimes, s.ctx.Elapsed())
	if request.Fence == nil {
		request.Fence = s.buildFence()
	}
	var response signer.Response
	s.ctx.RunDiskWait(func() (err error) {
		if err := s.SyncBlocks(); err != nil {
			return err
		}
		s.dropOutdatedLinks(&request)
		request.Proofs = codec.Encode(stored)
		response, err = s.Signer.Sign(request)
		return err
	}, func() {
		s.lastDuration, s.requestTimes = s.ctx.Elapsed()-s.requestTimes[0], s.requestTimes[1:]
		if s.signerState = response.State; request.Fence != nil {
			s.trigger.RunSoon()
		}
		if done != nil && s.Peers.Role() != peers.RoleHalted {
			done(response, &stored.Status)
		}
	})
}

// enterView lets LaneDisk drop the queued requests that the voter would no longer make.
func (s *durableState) enterView() {
	s.view.Store(uint64(s.turn.View))
	s.highestRound.Store(s.status.GetHighestRound())
}

// dropOutdatedLinks saves a swap. Behind a slow digest store, such swaps would delay the signatures of every later view.
func (s *durableState) dropOutdatedLinks(request *signer.Request) {
	if safety.IsSuperseded(request.Vote, s.highestRound.Load()) {
		request.Vote = types.Link{}
	}
	if request.Vote == (types.Link{}) && uint64(request.Approval.View()) < s.view.Load() {
		request.Approval = types.Link{}
	}
}

// afterStore calls done with proofs that are durable and at least as high as
// the present ones.
func (s *durableState) afterStore(done func(stored *protocol.Status)) {
	s.waiting = append(s.waiting, done)
	s.storeForWaiting()
}

func (s *durableState) storeForWaiting() {
	waiting := s.waiting
	if s.isStoring || len(waiting) == 0 {
		return
	}
	s.waiting, s.isStoring = nil, true
	s.storeAndSign(signer.Request{}, func(_ signer.Response, stored *protocol.Status) {
		s.isStoring = false
		for _, done := range waiting {
			done(stored)
		}
		s.storeForWaiting()
	})
}
