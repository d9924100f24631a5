package enforcer

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// An answer must survive every restore that finality survives. So a client gets it once a quorum has
// fsynced a copy, or a finalized block has the vote or the penalty. See journal/answers-need-a-quorum.md.
const (
	replicationTimeoutSlots = 2
	// A burst is a group of requests that would cost over maxImmediateCopies. It can reach all nodes
	// at once, so it first waits burstDelaySlots for blocks, which need no further message.
	// So do requests that would cost a handshake with every validator.
	maxImmediateCopies = 1024
	burstDelaySlots    = 3
)

var errUnreplicated = errors.New(
	"the node has stored the input and keeps sending it, but two thirds of the stake have not acknowledged a copy")

// replicator copies one group of requests at a time, so that a burst costs few messages.
type replicator struct {
	unreplicated []*request
	// current is nil while no group is being copied.
	current *replication
	// isReplicating holds from the arrival of a request until none waits.
	isReplicating bool
}

// replication is the copying of one group of requests.
type replication struct {
	*Enforcer
	requests []*request
	// verdicts are those that wait for the acknowledgements.
	verdicts  []*Verdict
	votes     []types.Aggregate
	offenders types.Bitmap
	// holders have the group on their disks.
	holders      types.Bitmap
	waitingCount int
}

// replicateRequest answers r.
func (e *Enforcer) replicateRequest(r *request) {
	if e.answerIfReplicated(r) {
		return
	}
	if e.unreplicated = append(e.unreplicated, r); e.isReplicating {
		return
	}
	e.isReplicating = true
	e.ctx.After(e.ctx.Slot/maxForwardsPerSlot, func() {
		isBurst := len(e.unreplicated) > 1 && len(e.unreplicated)*len(e.peers.ListConnected()) > maxImmediateCopies
		needsDials := e.peers.IsSparse() && !e.isQuorum(e.listConnectedNodes())
		if (isBurst || needsDials) && e.hasRecentBlock() {
			e.ctx.After(burstDelaySlots*e.ctx.Slot, e.startReplication)
		} else {
			e.startReplication()
		}
	})
}

// answerIfReplicated reports whether r needs no copy, and then answers it.
func (e *Enforcer) answerIfReplicated(r *request) bool {
	needsCopy := (&replication{Enforcer: e}).addRequest(r)
	if !needsCopy {
		e.finishReplication(r)
	}
	return !needsCopy
}

// finishReplication answers r, whose verdicts need no further copy.
func (e *Enforcer) finishReplication(r *request) {
	e.answerRequest(r, e.ctx.Elapsed()+convictionTimeoutSlots*e.ctx.Slot)
}

// answerFinalizedRequests runs after the slasher has applied a finalized block.
func (e *Enforcer) answerFinalizedRequests() {
	e.unreplicated = slices.DeleteFunc(e.unreplicated, e.answerIfReplicated)
	if e.current != nil {
		e.current.requests = slices.DeleteFunc(e.current.requests, e.answerIfReplicated)
	}
}

// startReplication takes the waiting requests whose votes fit into one message.
func (e *Enforcer) startReplication() {
	if len(e.unreplicated) > 0 && e.peers.RequestAll() {
		e.ctx.After(e.ctx.Slot/maxForwardsPerSlot, e.startReplication)
		return
	}
	c := &replication{Enforcer: e}
	for len(e.unreplicated) > 0 && (len(c.votes) == 0 || len(c.votes)+len(e.unreplicated[0].votes) <= voteindex.MaxForwardedVotes) {
		r := e.unreplicated[0]
		if e.unreplicated = e.unreplicated[1:]; !c.addRequest(r) {
			e.finishReplication(r)
		}
	}
	if e.isReplicating = len(c.requests) > 0; !e.isReplicating {
		return
	}
	e.current = c
	if self, isRegistered := e.peers.Self(); isRegistered {
		c.holders.Add(self)
	}
	if e.isQuorum(e.listConnectedNodes()) {
		c.sendCopies(e.peers.ListConnected())
	}
	c.finishIfDecided()
}

// listConnectedNodes returns the connected validators, and the own.
func (e *Enforcer) listConnectedNodes() (nodes types.Bitmap) {
	if self, isRegistered := e.peers.Self(); isRegistered && self < types.FirstObserverID {
		nodes.Add(self)
	}
	for _, peer := range e.peers.ListConnected() {
		if peer.Node < types.FirstObserverID {
			nodes.Add(peer.Node)
		}
	}
	return nodes
}

func (e *Enforcer) isQuorum(nodes types.Bitmap) bool {
	return e.registry.Set.IsQuorum(e.registry.Set.SumStake(nodes))
}

// addRequest reports whether r needs a copy, and then adds it.
func (c *replication) addRequest(r *request) (needsCopy bool) {
	for index, submitted := range slices.Concat(r.votes, r.evidence) {
		if r.verdicts[index].Err == nil && c.addSubmission(submitted) {
			needsCopy, c.verdicts = true, append(c.verdicts, &r.verdicts[index])
		}
	}
	if needsCopy {
		c.requests = append(c.requests, r)
	}
	return needsCopy
}

// addSubmission reports whether an accepted submission needs a copy.
func (c *replication) addSubmission(submitted *submission) bool {
	offenders := voteindex.FilterSigners(
		submitted.listClaimedOffenders().Intersect(c.pending.Offenders),
		func(key types.NodeID) bool {
			return !c.holdings[key].isReplicated
		},
	)
	c.offenders = c.offenders.Union(offenders)
	if submitted.isVerified && submitted.votes != nil && c.needsRecording(c.registry, submitted.votes) {
		// A request of the API fits into one message.
		if len(c.votes) < voteindex.MaxForwardedVotes {
			c.votes = append(c.votes, *submitted.votes)
		}
		return true
	}
	return len(offenders) > 0
}

// sendCopies ends with a copy request. No kind has a later priority, so its response shows that the
// peer has stored the evidence too.
func (c *replication) sendCopies(recipients []wire.Peer) {
	signers := c.offenders
	for index := range c.votes {
		signers = signers.Union(c.votes[index].Signers)
	}
	for _, record := range c.pending.Evidence {
		if voteindex.HasOverlap(record.Offenders(), c.offenders) {
			signers = signers.Union(record.First.Signers).Union(record.Second.Signers)
		}
	}
	var payloads [][]byte
	for remaining := c.offenders; len(remaining) > 0; {
		payload, convicted := c.encodeRecords(remaining)
		if len(convicted) == 0 {
			break
		}
		payloads, remaining = append(payloads, payload), remaining.Subtract(convicted)
	}
	c.waitingCount = len(recipients)
	for _, peer := range recipients {
		for _, payload := range payloads {
			c.ctx.Send(peer, wire.KindEvidence, payload)
		}
		c.sendCopyRequests(peer, signers, c.votes, computeInitialVoteCount(len(recipients)), func(err error) {
			if c.waitingCount--; err == nil {
				c.holders.Add(peer.Node)
			}
			c.finishIfDecided()
		})
	}
}

// finishIfDecided answers the group once a quorum holds it, or no response is outstanding, and starts the next.
func (c *replication) finishIfDecided() {
	if c.current != c {
		return
	}
	switch {
	case c.isQuorum(c.holders):
		for key := range c.offenders.Intersect(c.pending.Offenders).All() {
			c.holdings[key].isReplicated = true
		}
	case c.waitingCount > 0:
		return
	default:
		c.refuseUnreplicated()
	}
	c.current = nil
	for _, r := range c.requests {
		c.finishReplication(r)
	}
	c.startReplication()
}

// refuseUnreplicated spares what blocks have recorded since the start of the group.
func (c *replication) refuseUnreplicated() {
	remaining := &replication{Enforcer: c.Enforcer}
	for _, r := range c.requests {
		remaining.addRequest(r)
	}
	for _, verdict := range remaining.verdicts {
		*verdict = Verdict{Status: StatusUnreplicated, Err: errUnreplicated}
	}
}
