package enforcer

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// A restore right after an answer would lose a vote or a record that only this node has. So a client
// gets its answer once a peer has received a copy. The next leader needs one anyway, and other peers get
// one only if it is slow. See journal/evidence-lost-in-a-restore.md.
const (
	replicationFanOut       = 2
	replicationTimeoutSlots = 2
)

var errUnreplicated = errors.New("the node has stored the input and keeps sending it, but no other node has acknowledged a copy")

// replicator copies one group of requests at a time, so that a burst costs few messages.
type replicator struct {
	unreplicated  []*request
	isReplicating bool
}

// replication is the copying of one group of requests.
type replication struct {
	*Enforcer
	requests []*request
	// verdicts are those that wait for the acknowledgement.
	verdicts  []*Verdict
	votes     strayMessage
	offenders types.Bitmap
	// accused are the keys whose nodes have a reason to drop the copy.
	accused types.Bitmap

	recipients        []wire.Peer
	waitingCount      int
	hasHedged, isDone bool
}

// replicateRequest answers r.
func (e *Enforcer) replicateRequest(r *request) {
	if !(&replication{Enforcer: e}).addRequest(r) {
		r.done(r.verdicts)
	} else if e.unreplicated = append(e.unreplicated, r); !e.isReplicating {
		e.startReplication()
	}
}

// startReplication takes the waiting requests whose votes fit into one message.
func (e *Enforcer) startReplication() {
	c := &replication{Enforcer: e}
	e.isReplicating = true
	for len(e.unreplicated) > 0 && (len(c.votes) == 0 || len(c.votes)+len(e.unreplicated[0].votes) <= voteindex.MaxForwardedVotes) {
		r := e.unreplicated[0]
		if e.unreplicated = e.unreplicated[1:]; !c.addRequest(r) {
			r.done(r.verdicts)
		}
	}
	if e.isReplicating = len(c.requests) > 0; !e.isReplicating {
		return
	}
	if !e.isDetached() {
		c.sendToLeader()
	}
	if c.waitingCount == 0 {
		c.sendToSample()
	} else {
		e.ctx.After(e.ctx.Slot/2, c.sendToSample)
	}
}

// addRequest reports whether r needs a copy, and then adds it.
func (c *replication) addRequest(r *request) (needsCopy bool) {
	for index, submitted := range slices.Concat(r.votes, r.evidence) {
		if r.verdicts[index].Err == nil && c.addSubmission(submitted) {
			needsCopy, c.verdicts, c.accused = true, append(c.verdicts, &r.verdicts[index]), c.accused.Union(submitted.listAccused())
		}
	}
	if needsCopy {
		c.requests = append(c.requests, r)
	}
	return needsCopy
}

// addSubmission reports whether an accepted submission needs a copy.
func (c *replication) addSubmission(submitted *submission) bool {
	offenders := voteindex.FilterSigners(submitted.listAccused().Intersect(c.pending.Offenders), func(key types.NodeID) bool {
		return !c.holdings[key].isReplicated
	})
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

// sendToLeader prefers the next leader.
func (c *replication) sendToLeader() {
	connected := c.peers.ListConnected()
	for _, leader := range slices.Backward(c.leaders) {
		if index := slices.IndexFunc(connected, func(peer wire.Peer) bool { return peer.Node == leader }); index >= 0 && !c.accused.Has(leader) {
			c.sendCopies(connected[index : index+1])
			return
		}
	}
}

// sendToSample prefers peers that are not accused.
func (c *replication) sendToSample() {
	if c.isDone || c.hasHedged {
		return
	}
	c.hasHedged = true
	var impartial, accused []wire.Peer
	for _, peer := range c.peers.SampleLive(gossipFanOut) {
		switch {
		case slices.Contains(c.recipients, peer):
		case c.accused.Has(peer.Node):
			accused = append(accused, peer)
		default:
			impartial = append(impartial, peer)
		}
	}
	if len(impartial) == 0 {
		impartial = accused
	}
	if c.sendCopies(impartial[:min(len(impartial), replicationFanOut)]); c.waitingCount == 0 {
		c.finishReplication(false)
	}
}

// sendCopies ends with a copy request. No kind has a later priority, so its response shows that the
// peer has stored the evidence too. The votes are also forwarded, so that a leader proposes them.
func (c *replication) sendCopies(recipients []wire.Peer) {
	var signers types.Bitmap
	for index := range c.votes {
		signers = signers.Union(c.votes[index].Signers)
	}
	for _, record := range c.pending.Evidence {
		if voteindex.HasOverlap(record.Offenders(), c.offenders) {
			signers = signers.Union(record.First.Signers).Union(record.Second.Signers)
		}
	}
	signers = signers.Union(c.offenders)
	for _, peer := range recipients {
		for remaining := c.offenders.Intersect(c.pending.Offenders); len(remaining) > 0; {
			payload, convicted := c.encodeRecords(remaining)
			if len(convicted) == 0 {
				break
			}
			c.ctx.Send(peer, wire.KindEvidence, payload)
			remaining = remaining.Subtract(convicted)
		}
		if len(c.votes) > 0 {
			c.ctx.Send(peer, wire.KindStrayVotes, codec.Encode(&c.votes))
		}
		c.recipients, c.waitingCount = append(c.recipients, peer), c.waitingCount+1
		c.sendCopyRequests(peer, signers, c.votes, func(err error) {
			if c.waitingCount--; !c.isDone && (err == nil || c.waitingCount == 0) {
				c.finishReplication(err == nil)
			}
		})
	}
}

func (c *replication) finishReplication(isAcknowledged bool) {
	c.isDone = true
	self, isRegistered := c.peers.Self()
	switch set := c.registry.Set; {
	case isAcknowledged:
		for key := range c.offenders.Intersect(c.pending.Offenders).All() {
			c.holdings[key].isReplicated = true
		}
	case isRegistered && set.IsQuorum(set.SumStake(types.NewBitmap(self))):
		// A node that finalizes alone needs no peer, and may have none.
	default:
		for _, verdict := range c.verdicts {
			*verdict = Verdict{Status: StatusUnreplicated, Err: errUnreplicated}
		}
	}
	for _, r := range c.requests {
		r.done(r.verdicts)
	}
	c.startReplication()
}
