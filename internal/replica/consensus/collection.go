package consensus

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/collector"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// collection runs the collector's jobs, and announces the proofs that they give.
type collection struct {
	*core
	tallies collector.Collector
	pending *pendingProofs
	// proposedAt is when the last view's collection began, and approvalDuration how long its permit(J) took.
	proposedAt, approvalDuration time.Duration
	// The proof that opens announcedView is on its way to all validators until announcedUntil.
	announcedView  types.View
	announcedUntil time.Duration
}

func (c *collection) enterView() { c.runJobs(c.tallies.DropViews(c.turn.IsInViewWindow)) }

// listCollectors returns the instances that get the signatures of proposal's view without
// asking. A leader that is the only collector asks for each.
func (c *collection) listCollectors(proposal *protocol.Proposal) (collectors []wire.Peer) {
	if len(proposal.Collectors) == 0 {
		return nil
	}
	c.Peers.Demand.Request(proposal.Collectors...)
	for _, node := range append([]types.NodeID{proposal.Leader}, proposal.Collectors...) {
		peer, isReachable := c.Peers.Routes.FindReachable(node)
		if c.Peers.IsSelf(node) {
			peer, isReachable = c.Peers.SelfPeer(), true
		}
		if isReachable && c.turn.Set.Find(node) != nil && !slices.Contains(collectors, peer) {
			collectors = append(collectors, peer)
		}
	}
	return collectors
}

// collectIfNamed starts collecting if another leader's proposal names this validator. The
// caller has verified its certificates, which the announcements repeat.
func (c *collection) collectIfNamed(proposal *protocol.Proposal) {
	if !c.Peers.IsSelf(proposal.Leader) && slices.ContainsFunc(proposal.Collectors, c.Peers.IsSelf) {
		c.collectView(proposal)
	}
}

func (c *collection) collectView(proposal *protocol.Proposal) {
	c.proposedAt = c.ctx.Elapsed()
	c.tallies.CollectView(proposal, c.turn.Registry().GetPermitThresholds())
}

// isAnnouncingView reports whether a stale timeout has only crossed the own proof of the current view.
func (c *collection) isAnnouncingView() bool {
	return c.announcedView == c.turn.View && c.ctx.Elapsed() < c.announcedUntil
}

// collectVotes asks for the votes for an earlier view's permit(J).
func (c *collection) collectVotes(permitted *protocol.Proof) {
	c.runJobs(c.tallies.CollectVotes(permitted, c.turn.View, c.turn.Set))
	c.announcePermit(permitted)
	c.pending.addAnnouncement(c.Peers.SelfPeer(), permitted)
}

// requestMissingVotes sends permitted to the validators that its open tally has no vote from.
func (c *collection) requestMissingVotes(permitted *protocol.Proof) {
	subject, payload := protocol.Subject{Vote: permitted.Permit.Link}, codec.Encode(permitted)
	for _, node := range c.Peers.ListByStake() {
		switch {
		case !c.tallies.NeedsShare(subject, node):
		case c.Peers.IsSelf(node):
			c.pending.addAnnouncement(c.Peers.SelfPeer(), permitted)
		default:
			c.Peers.SendTo(node, wire.KindAnnouncement, payload)
		}
	}
}

// observeVote passes the slasher a vote that no tally will pass it (rule 15).
func (c *collection) observeVote(sender wire.Peer, shares *protocol.Shares) {
	if shares.Vote == nil || c.tallies.IsPermitted(shares.Vote.Link) {
		return
	}
	if vote, isValid := shares.CompressVote(c.ctx.Scheme); isValid {
		c.Enforcer.ObserveUnverified(sender, vote)
	}
}

// addShares takes shares that came from their validator.
func (c *collection) addShares(shares *protocol.Shares) {
	for subject, share := range shares.All {
		c.runJobs(c.tallies.AddShare(subject, shares.Validator, share))
	}
}

func (c *collection) addTimeout(node types.NodeID, share *bls.Share) {
	c.runJobs(c.tallies.AddTimeout(c.turn.View, c.turn.Set, node, share))
}

func (c *collection) runJobs(jobs []*collector.Job) {
	scheme, genesisHash := c.ctx.Scheme, c.ctx.GenesisHash
	for _, job := range jobs {
		c.ctx.Run(loop.LaneProofs, func() { job.Run(scheme, genesisHash) }, func() { c.finishJob(job) })
	}
}

func (c *collection) finishJob(job *collector.Job) {
	result := c.tallies.Finish(job)
	c.runJobs(result.Jobs)
	for _, node := range result.Forgers {
		c.blockSender(node, types.ErrInvalidSignature)
	}
	if result.Votes != nil {
		c.Enforcer.ObserveVerified(*result.Votes)
	}
	if len(result.FinalVotes) > 0 {
		c.sendLateVotes(result.FinalVotes)
	}
	for _, proof := range result.Proofs {
		c.announceProof(proof)
	}
	if result.TimedOut != nil && result.TimedOut.View == c.turn.View {
		status := *c.status.Content()
		status.TimedOut = result.TimedOut
		c.pending.addMessage(&pendingMessage{sender: c.Peers.SelfPeer()}, &pendingProof{timedOut: result.TimedOut})
		c.Peers.Broadcast(wire.KindStatus, codec.Encode(&status))
		c.announcedView, c.announcedUntil = c.turn.View+1, c.ctx.Elapsed()+2*c.Peers.Timing.TypicalRoundTrip()
	}
}

// announceProof is steps 2 to 4. A proof is passed on only with its block (rule 6).
func (c *collection) announceProof(proof *protocol.Proof) {
	if proof.IsFinal() {
		c.ctx.After(c.ctx.Tuning().Views.DeferralDelay+c.ctx.Tuning().Views.LateVoteWindow, func() {
			c.runJobs(c.tallies.CloseView(proof.LastLink()))
			// A collector serves its own site first, because the others have collectors of their own.
			c.Peers.Probes.ProbeUnmeasured()
		})
	}
	if !c.Chain.HasExecutedBlock(proof.Header.Hash()) || proof.Header.Era() != c.turn.View.Era() {
		return
	}
	c.pending.addAnnouncement(c.Peers.SelfPeer(), proof)
	if proof.Permit != nil {
		if !proof.Permit.Link.IsFinalizing() {
			c.approvalDuration = c.ctx.Elapsed() - c.proposedAt
		}
		c.announcePermit(proof)
	} else if proof.IsFinal() {
		c.Peers.SendNearFirst(c.Peers.ListByStake(), wire.KindAnnouncement, codec.Encode(proof))
	}
}

// announcePermit asks the largest validators, with four fifths of the stake, for their
// votes at once. The others are most of the messages and are rarely needed for the quorum,
// so they are asked later, and normally cast late votes. A failure since the last probes
// shows in missing approvals, which further validators then make up for.
func (c *collection) announcePermit(permitted *protocol.Proof) {
	link, payload := permitted.Permit.Link, codec.Encode(permitted)
	set, byStake, askedCount := c.turn.Set, c.Peers.ListByStake(), 0
	requestUpTo := func(count int) {
		if count > askedCount {
			c.Peers.SendNearFirst(byStake[askedCount:count], wire.KindAnnouncement, payload)
			askedCount = count
		}
	}
	switch {
	case permitted.Header.EndsEra, permitted.Permit.Terms.Kind != types.PermitOrdinary:
		// After the end of an era, nobody votes on its links. The other kinds of permit may need any validator.
		requestUpTo(len(byStake))
	case link.IsFinalizing():
		requestUpTo(c.countPromptVoters(set, byStake, c.tallies.ListApprovers(link)))
	default:
		requestUpTo(c.countPromptVoters(set, byStake, c.Peers.Detector.ListValidators(peers.Healthy)))
		c.ctx.After(c.ctx.Tuning().Views.ApprovalGracePeriod, func() {
			requestUpTo(c.countPromptVoters(set, byStake, c.tallies.ListApprovers(link)))
		})
	}
	deadline := c.ctx.Elapsed() + min(2*c.approvalDuration, c.ctx.Tuning().Views.MaxDeferralDelay)
	c.deferRequests(link.View(), deadline, func() {
		if c.needsLateVotes(permitted) {
			requestUpTo(len(byStake))
		}
	})
}

// needsLateVotes reports whether further votes for permitted serve a quorum or a reward. One vote earns
// the reward, and the next block gets it from the leader. Each request costs a pairing and an fsync.
func (c *collection) needsLateVotes(permitted *protocol.Proof) bool {
	link := permitted.Permit.Link
	if !link.IsFinalizing() {
		return !c.tallies.HasQuorum(link) || !c.tallies.IsPermitted(types.NewFinalizingLink(link.Target))
	}
	return !c.tallies.HasQuorum(link) || c.Peers.IsSelf(c.turn.FindLeader(link.View()))
}

// deferRequests calls sendRequests after DeferralDelay. Under congestion they would delay the
// quorum's votes, so it then waits until view has ended or deadline has passed.
func (c *collection) deferRequests(view types.View, deadline time.Duration, sendRequests func()) {
	c.ctx.After(c.ctx.Tuning().Views.DeferralDelay, func() {
		if c.turn.View == view && c.ctx.Elapsed() < deadline && c.Peers.Timing.IsCongested() {
			c.deferRequests(view, deadline, sendRequests)
		} else {
			sendRequests()
		}
	})
}

// countPromptVoters returns how many of byStake it takes for those in expected to hold
// four fifths of the stake.
func (c *collection) countPromptVoters(set *types.ValidatorSet, byStake []types.NodeID, expected types.Bitmap) int {
	var stake uint64
	for rank, node := range byStake {
		if rank >= c.ctx.Tuning().Views.MinPromptVoters && stake > set.TotalStake()/5*4 {
			return rank
		}
		if expected.Has(node) {
			stake += set.Find(node).Stake
		}
	}
	return len(byStake)
}

// sendLateVotes passes all votes of a view that this validator has led to the current
// leader, so that the chain records them and their signers are rewarded (rule 9).
func (c *collection) sendLateVotes(votes protocol.LateVotes) {
	switch view := votes[0].Link.View(); {
	case view.Era() == c.turn.View.Era() && !c.Peers.IsSelf(c.turn.FindLeader(view)):
	case c.Peers.IsSelf(c.turn.Leader):
		c.Pipeline.OfferLateVotes(c.turn.Leader, votes)
	default:
		c.Peers.SendTo(c.turn.Leader, wire.KindLateVotes, codec.Encode(&votes))
	}
}
