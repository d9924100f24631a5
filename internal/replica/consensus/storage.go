package consensus

import (
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// maxLostProofs covers the proofs of two starts from damaged disks.
const maxLostProofs = 6

// hungDiskDelay describes hardware, and so does not depend on the slot.
const hungDiskDelay = 4 * time.Second

// storedProofs is what the signer keeps with its watermarks.
type storedProofs struct {
	protocol.Status
	lost []*protocol.Proof
}

// Code omits an empty list of lost proofs.
func (s *storedProofs) Code(c *codec.Coder) {
	s.Status.Code(c)
	if len(s.lost) > 0 || c.HasInput() {
		codec.SliceFunc(c, &s.lost, maxLostProofs, func(proof **protocol.Proof) { codec.Optional(c, proof) })
	}
}

type deferredQuery struct {
	sender wire.Peer
	nonce  protocol.Nonce
}

// storage makes the status durable before a signature or a query's reply rests on it.
type storage struct {
	*core
	// lostProofs were in the stored status, but a damaged disk has lost their blocks.
	lostProofs []*protocol.Proof
	// isCurrent says that the stored state is known to be current (rule 12).
	isCurrent bool
	// isCurrentObserver says that the key has signed nothing in a later era than the tip's, in which it does not vote.
	isCurrentObserver bool
	// digestCheck is nil unless the process has started with a matching digest, is in its first query, and is unconfirmed.
	digestCheck *digestCheck
	// maxDigestView, unless nil, is the last view whose proofs the digest may cover.
	maxDigestView *types.View
	// isRolledBack says that the disk is known to have lost state before the start.
	isRolledBack bool
	// isLatestConfirmed holds from ConfirmLatestBlock until the end of that recovery.
	isLatestConfirmed bool
	// hasActivatedSet holds from HandleOwnActivation until the end of the following recovery.
	hasActivatedSet bool
	// latestQueries has the last query of each node that answerQuery has accepted.
	latestQueries map[types.NodeID]deferredQuery
	// deferredQueries has the latest query of each peer that waits for the block at getStoredHeight.
	deferredQueries []deferredQuery

	// waiting groups the callers of afterStore into one fsync.
	waiting   []func(stored *protocol.Status)
	isStoring bool
	// unansweredQueries has the latest query of each peer whose reply waits for the disk.
	unansweredQueries map[wire.Peer]protocol.Nonce

	// requestTimes has the start of each unfinished request, oldest first.
	requestTimes []time.Duration
	lastDuration time.Duration
}

// recordRollback makes later starts know of the rollback, which a sync of the lost blocks would hide.
func (s *storage) recordRollback() error {
	s.isRolledBack = true
	return s.Signer.RecordRollback()
}

// restoreStatus loads the stored proofs with their blocks.
func (s *storage) restoreStatus(record signer.Stored) error {
	s.isRolledBack = record.IsDamaged || record.IsOutdated
	if checkpoint := s.GetCheckpointHeader(); checkpoint != nil && checkpoint.Height > s.status.GetHeight() {
		s.isRolledBack = true
	}
	if s.DurableHeight > s.status.GetHeight() {
		if err := s.recordRollback(); err != nil {
			return err
		}
	}
	if len(record.Proofs) == 0 {
		s.isCurrent = record.IsCurrent && !s.isRolledBack
		return nil
	}
	var stored storedProofs
	if err := codec.Decode(record.Proofs, &stored); err != nil {
		return fmt.Errorf("decode the stored proofs: %w", err)
	}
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
			return err
		}
	}
	s.isCurrent = record.IsCurrent && !s.isRolledBack
	s.lostProofs = s.lostProofs[max(len(s.lostProofs)-maxLostProofs, 0):]
	if stored.TimedOut != nil {
		if checked, err := s.newVerifier().VerifyTimeouts(stored.TimedOut); err == nil {
			s.status.AddTimeouts(checked)
		}
	}
	if entered := s.status.Content(); s.isCurrent {
		if entered.Finality.LastLink().View() > stored.GetView() {
			entered = &stored.Status // The tip was finalized without this disk's signatures.
		}
		s.digestCheck = &digestCheck{initialView: entered.GetView()}
	}
	return nil
}

// listRecoverableProofs returns the lost proofs whose blocks are back. Each may be the only
// reachable copy, and the vote watermark can forbid the votes that would rebuild it.
func (s *storage) listRecoverableProofs() []*protocol.Proof {
	s.lostProofs = slices.DeleteFunc(s.lostProofs, func(proof *protocol.Proof) bool { return !s.status.IsHigher(proof) })
	return slices.DeleteFunc(slices.Clone(s.lostProofs), func(proof *protocol.Proof) bool { return !s.Chain.HasExecutedBlock(proof.Header.Hash()) })
}

// getStoredHeight returns the highest missing block that the checkpoint or a lost proof shows to be final, or zero.
// A lost permit or certificate(J) does not count, because all copies of its block may be gone.
func (s *storage) getStoredHeight() uint64 {
	height := s.findMissingHeight(s.GetCheckpointHeader())
	for _, proof := range s.lostProofs {
		if proof.IsFinal() {
			height = max(height, s.findMissingHeight(&proof.Header))
		}
	}
	return height
}

// answerDeferredQueries replies once the node holds the block at getStoredHeight. An earlier reply would
// let other validators complete their queries without a block that this node knows to be final.
func (s *storage) answerDeferredQueries() {
	if len(s.deferredQueries) == 0 || s.getStoredHeight() > 0 {
		return
	}
	for _, query := range s.deferredQueries {
		s.sendQueryReply(query.sender, query.nonce)
	}
	s.deferredQueries = nil
}

func (s *storage) setCurrent(isCurrent bool) {
	s.isCurrent = isCurrent
	s.ctx.RunOrFail(loop.LaneDisk, func() error { return s.Signer.SetActive(isCurrent) }, nil)
}

// isSlow reports whether the disk keeps the validator from voting in time.
func (s *storage) isSlow() bool {
	limit := s.ctx.Tuning().Views.SlowDiskDelay
	return s.lastDuration > limit || (len(s.requestTimes) > 0 && s.ctx.Elapsed()-s.requestTimes[0] > limit)
}

// isHung reports whether a request has waited for hungDiskDelay.
func (s *storage) isHung() bool {
	return len(s.requestTimes) > 0 && s.ctx.Elapsed()-s.requestTimes[0] > hungDiskDelay
}

// storeAndSign fsyncs the executed blocks, then the proofs and watermarks, and only then
// signs (rule 1). done, unless nil, gets the proofs that were stored. LaneDisk is FIFO,
// so signatures and query replies leave in the order in which they were decided.
func (s *storage) storeAndSign(request signer.Request, done func(response signer.Response, stored *protocol.Status)) {
	stored := &storedProofs{Status: *s.status.Content(), lost: slices.Clone(s.lostProofs)}
	s.requestTimes = append(s.requestTimes, s.ctx.Elapsed())
	endsDigest := s.maxDigestView != nil && stored.GetView() > *s.maxDigestView
	if request.Fence == nil {
		request.Fence = s.buildFence()
	}
	var response signer.Response
	s.ctx.RunDiskWait(func() (err error) {
		if endsDigest {
			if err := s.Signer.SetActive(false); err != nil {
				return err
			}
		}
		if err := s.SyncBlocks(); err != nil {
			return err
		}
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

// afterStore calls done with proofs that are durable and at least as high as
// the present ones.
func (s *storage) afterStore(done func(stored *protocol.Status)) {
	s.waiting = append(s.waiting, done)
	s.storeForWaiting()
}

func (s *storage) storeForWaiting() {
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

// answerQuery replies unless the query proves a later view than the own status (rule
// 13.3), and reports whether it does.
func (s *storage) answerQuery(sender wire.Peer, query *protocol.Query) bool {
	if query.Status != nil && query.Status.GetView() > s.status.GetView() {
		return false
	}
	s.deferredQueries = slices.DeleteFunc(s.deferredQueries, func(earlier deferredQuery) bool { return earlier.sender.Node == sender.Node })
	s.latestQueries[sender.Node] = deferredQuery{sender, query.Nonce}
	s.deferredQueries = append(s.deferredQueries, s.latestQueries[sender.Node])
	s.answerDeferredQueries()
	return true
}

func (s *storage) buildReplyFlags(recipient types.NodeID) protocol.ReplyFlags {
	isOriginal := !s.IsDataCopied || (s.HasLaunchMarker && s.status.GetHeight() == 0) || s.hasActivatedSet
	pairs := s.listKnownPairs()
	return protocol.ReplyFlags{
		HasOriginalDisk: !s.isCurrent && !s.isRolledBack && isOriginal, IsLatestConfirmed: s.isLatestConfirmed,
		IsInPairedThird: pairs.Has(recipient) && s.turn.Set.ReachesThird(s.turn.Set.SumStake(pairs)),
	}
}

// sendQueryReply answers with proofs that were read after the query arrived. One reply per
// instance waits for the disk, and a query that comes meanwhile is answered next.
func (s *storage) sendQueryReply(sender wire.Peer, nonce protocol.Nonce) {
	_, isWaiting := s.unansweredQueries[sender]
	if s.unansweredQueries[sender] = nonce; isWaiting {
		return
	}
	// The flags must hold for the stored proofs, so they are read before them too.
	wasActive, wasCurrent := s.Peers.Role() == peers.RoleActive, s.isCurrent || s.isCurrentObserver
	s.afterStore(func(stored *protocol.Status) {
		var flags protocol.ReplyFlags
		if nonce.AcceptsFlags() || s.Chain.Finality().Header.Rules().HasReplyFlags {
			flags = s.buildReplyFlags(sender.Node)
		}
		s.Peers.Send(sender, wire.KindQueryReply, codec.Encode(&protocol.QueryReply{
			Nonce: nonce, Status: *stored, ReplyFlags: flags,
			IsActive: wasActive && s.Peers.Role() == peers.RoleActive, IsCurrent: wasCurrent && (s.isCurrent || s.isCurrentObserver),
		}))
		latest := s.unansweredQueries[sender]
		if delete(s.unansweredQueries, sender); latest != nonce {
			s.sendQueryReply(sender, latest)
		}
	})
}
