package consensus

import (
	"cmp"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/safety"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	maxPendingProofsPerPeer = 24
	// maxVerificationsPerNode covers one Status. It bounds the forged proofs that
	// are queued on LaneProofs when the first one blocks their sender.
	maxVerificationsPerNode = 4
)

// pendingMessage is a message whose proofs are on their way into the own status.
type pendingMessage struct {
	sender wire.Peer
	// content is nil if nothing remains to be done with the message afterwards.
	content any
	// isRequest marks a proof that a signature will rest on. It is verified, and its
	// block executed, even if the own proofs are higher.
	isRequest      bool
	remainingCount int

	// isAdopted says that the own status has all the proofs, or higher ones. For a
	// request, proof is then set.
	isAdopted bool
	proof     *verified.Proof
}

// pendingProof waits for its era, for its verification, and for its block.
type pendingProof struct {
	message *pendingMessage
	// Exactly one of proof and timedOut is set, and later its verified form.
	proof            *protocol.Proof
	timedOut         *protocol.TimeoutCertificate
	verifiedProof    *verified.Proof
	verifiedTimeouts *verified.Timeouts
	hash             types.Hash

	deadline, retryAt      time.Duration
	fetchCount             int
	isVerifying, isInvalid bool
}

// pendingProofs is the only way from a message into the own status (rules 6 and 8).
type pendingProofs struct {
	*core
	proofs             []*pendingProof
	resolved           []*pendingMessage
	proofCounts        map[wire.Peer]int
	verificationCounts map[types.NodeID]int
	// provenHeader is the highest block that a verified proof finalizes, whether or not it has come, or nil.
	provenHeader *types.Header
}

func newPendingProofs(shared *core) *pendingProofs {
	return &pendingProofs{core: shared, proofCounts: map[wire.Peer]int{}, verificationCounts: map[types.NodeID]int{}}
}

func (q *pendingProofs) handleStatus(sender wire.Peer, status *protocol.Status) {
	q.addStatus(sender, status, nil)
	// One view of difference is usual, since a status crosses the view change.
	if status.GetView()+1 < q.status.GetView() {
		q.sendStatus(sender)
	}
}

// addStatus adopts all of a peer's proofs. Unless content is nil, advance returns it afterwards.
func (q *pendingProofs) addStatus(sender wire.Peer, status *protocol.Status, content any) {
	q.Peers.Claims.SetHeight(sender, status.Finality.Header.Height)
	q.ObserveFinality(sender, &status.Finality.Justification)
	var parts []*pendingProof
	for _, proof := range []*protocol.Proof{&status.Finality, status.Certified, status.Permitted} {
		if proof != nil {
			parts = append(parts, &pendingProof{proof: proof})
		}
	}
	if status.TimedOut != nil {
		parts = append(parts, &pendingProof{timedOut: status.TimedOut})
	}
	q.addMessage(&pendingMessage{sender: sender, content: content}, parts...)
}

// addAnnouncement adopts proof. If it has a permit, advance returns it afterwards.
func (q *pendingProofs) addAnnouncement(sender wire.Peer, proof *protocol.Proof) {
	message := &pendingMessage{sender: sender}
	if proof.Permit != nil {
		message.content, message.isRequest = proof, !safety.IsSuperseded(proof.Permit.Link, q.status.GetHighestRound())
	}
	q.addMessage(message, &pendingProof{proof: proof})
}

func (q *pendingProofs) addMessage(message *pendingMessage, parts ...*pendingProof) {
	message.remainingCount, message.isAdopted = len(parts), true
	for _, part := range parts {
		part.message = message
		switch {
		case !q.isNeeded(part):
			q.finishProof(part, true)
		case q.ctx.IsBlocked(message.sender.Node), q.proofCounts[message.sender] == maxPendingProofsPerPeer:
			q.finishProof(part, false)
		default:
			if part.proof != nil {
				part.hash = part.proof.Header.Hash()
			}
			part.deadline = q.ctx.Elapsed() + q.ctx.Tuning().Views.ProofTimeout
			q.proofCounts[message.sender]++
			q.proofs = append(q.proofs, part)
			q.advanceVerification(part)
		}
	}
}

func (q *pendingProofs) isNeeded(p *pendingProof) bool {
	if p.timedOut != nil {
		return p.timedOut.View >= q.status.GetView()
	}
	return p.message.isRequest || q.status.IsHigher(p.proof)
}

func (q *pendingProofs) finishProof(p *pendingProof, isAdopted bool) {
	message := p.message
	if p.proof != nil && p.verifiedProof == nil {
		for _, certificate := range p.proof.Certificates {
			q.Enforcer.ObserveUnverified(message.sender, certificate)
		}
	}
	message.isAdopted, message.proof = message.isAdopted && isAdopted, p.verifiedProof
	if message.remainingCount--; message.remainingCount == 0 && message.content != nil && q.Peers.Role() != peers.RoleHalted {
		q.resolved = append(q.resolved, message)
		q.trigger.RunSoon()
	}
}

// hasHigherProof reports whether a proof that would change the status is on its way.
func (q *pendingProofs) hasHigherProof() bool {
	return slices.ContainsFunc(q.proofs, func(p *pendingProof) bool { return p.proof != nil && q.status.IsHigher(p.proof) })
}

// advance takes the next step of each proof, the given stored ones included, and returns
// the messages whose proofs have all been adopted or given up.
func (q *pendingProofs) advance(stored []*protocol.Proof) []*pendingMessage {
	for _, proof := range stored {
		if !slices.ContainsFunc(q.proofs, func(p *pendingProof) bool { return p.proof == proof }) {
			q.addMessage(&pendingMessage{sender: q.Peers.SelfPeer()}, &pendingProof{proof: proof})
		}
	}
	proofs := q.proofs
	q.proofs = nil
	for _, p := range proofs {
		isAdopted := !p.isInvalid && q.advanceProof(p)
		if !isAdopted && !p.isInvalid && (q.ctx.Elapsed() <= p.deadline || q.isAwaitingOwnWork(p)) {
			q.proofs = append(q.proofs, p)
			continue
		}
		if q.proofCounts[p.message.sender]--; q.proofCounts[p.message.sender] == 0 {
			delete(q.proofCounts, p.message.sender)
		}
		q.finishProof(p, isAdopted)
	}
	resolved := q.resolved
	q.resolved = nil
	return resolved
}

// isAwaitingOwnWork reports whether p waits only for this process, which no timeout can speed up. No peer may
// have a copy of a timeout certificate that this process has collected.
func (q *pendingProofs) isAwaitingOwnWork(p *pendingProof) bool {
	isRunning := p.isVerifying && p.verifiedProof == nil && p.verifiedTimeouts == nil
	return isRunning || (p.timedOut != nil && q.Peers.IsOwnInstance(p.message.sender))
}

// advanceProof takes the next step of p, and reports whether it is adopted.
func (q *pendingProofs) advanceProof(p *pendingProof) bool {
	switch {
	case !q.isNeeded(p):
	case !q.advanceVerification(p):
		return false
	case p.timedOut != nil:
		q.status.AddTimeouts(p.verifiedTimeouts)
	case !q.Chain.HasExecutedBlock(p.hash):
		p.isInvalid = p.proof.Header.Height <= q.status.GetHeight()
		if !p.isInvalid && !q.Pipeline.IsReceiving(p.proof.Header.View) && q.isRetryDue(p) {
			q.fetchBlock(p)
		}
		return false
	case q.status.IsNewFinality(p.proof):
		q.Chain.Finalize(&p.verifiedProof.Content().Justification)
		return false
	default:
		q.status.AddProof(p.verifiedProof)
	}
	return true
}

// advanceVerification reports whether p is verified under the current era.
func (q *pendingProofs) advanceVerification(p *pendingProof) bool {
	sender := p.message.sender
	switch era := p.getEra(); {
	case era < q.turn.Set.Era():
		p.isInvalid = true
		return false
	case era > q.turn.Set.Era():
		if p.proof != nil && q.isRetryDue(p) {
			q.RequestSync(sender, max(p.getFinalizedHeight(), q.status.GetHeight()+1))
		}
	case p.isVerifying:
	case q.ctx.IsBlocked(sender.Node):
		p.isInvalid = true
	case q.verificationCounts[sender.Node] < maxVerificationsPerNode:
		q.startVerification(p)
	}
	return p.verifiedProof != nil || p.verifiedTimeouts != nil
}

func (q *pendingProofs) startVerification(p *pendingProof) {
	sender, verifier := p.message.sender.Node, q.newVerifier()
	p.isVerifying = true
	q.verificationCounts[sender]++
	var proof *verified.Proof
	var timeouts *verified.Timeouts
	q.ctx.RunChecked(loop.LaneProofs, func() (err error) {
		if p.timedOut != nil {
			timeouts, err = verifier.VerifyTimeouts(p.timedOut)
		} else {
			proof, err = verifier.VerifyProof(p.proof)
		}
		return err
	}, func(err error) {
		q.verificationCounts[sender]--
		p.verifiedProof, p.verifiedTimeouts, p.isInvalid = proof, timeouts, err != nil
		if err != nil {
			q.blockSender(sender, err)
		} else if proof != nil {
			q.recordFinality(p.proof)
			for _, certificate := range proof.Content().Certificates {
				q.Enforcer.ObserveVerified(certificate)
			}
		}
		q.trigger.RunSoon()
	})
}

// recordFinality takes a verified proof.
func (q *pendingProofs) recordFinality(proof *protocol.Proof) {
	if proof.IsFinal() && (q.provenHeader == nil || proof.Header.Height > q.provenHeader.Height) {
		q.provenHeader = &proof.Header
	}
}

func (p *pendingProof) getEra() uint64 {
	if p.timedOut != nil {
		return p.timedOut.View.Era()
	}
	return p.proof.Header.Era()
}

// getFinalizedHeight returns the height that the proof claims is final, or zero.
func (p *pendingProof) getFinalizedHeight() uint64 {
	if p.proof.IsFinal() {
		return p.proof.Header.Height
	}
	return 0
}

func (q *pendingProofs) isRetryDue(p *pendingProof) bool {
	if q.ctx.Elapsed() < p.retryAt {
		return false
	}
	p.retryAt = q.ctx.Elapsed() + q.ctx.Tuning().Views.ProofRetryDelay
	return true
}

func (q *pendingProofs) fetchBlock(p *pendingProof) {
	// A node that is behind syncs first, since it could not execute the block yet.
	source := p.message.sender
	if height := cmp.Or(p.getFinalizedHeight(), q.Peers.Claims.GetHeight(source)); height > q.status.GetHeight() {
		q.RequestSync(source, height)
		return
	}
	p.fetchCount++
	q.FetchBlock(p.hash, func() []wire.Peer { return q.listBlockSources(p) })
}

// listBlockSources returns the peers that should have the block of p. Asking a signer first
// spares the leader's link. Later the sender is one of only two sources half of the time, because
// most signers by count may be faulty.
func (q *pendingProofs) listBlockSources(p *pendingProof) (sources []wire.Peer) {
	var signers types.Bitmap
	if permit := p.proof.Permit; permit != nil {
		signers = permit.ListSigners()
	} else {
		signers = p.proof.Certificates[len(p.proof.Certificates)-1].Signers
	}
	for node := range signers.All() {
		if signer, isConnected := q.Peers.FindPreferred(node); isConnected {
			sources = append(sources, signer)
		}
	}
	if len(sources) > 0 && p.fetchCount == 1 {
		return sources
	}
	if random := q.ctx.Random(); len(sources) > 0 && random.IntN(2) == 0 {
		sources = []wire.Peer{sources[random.IntN(len(sources))]}
	}
	return append(sources, p.message.sender)
}
