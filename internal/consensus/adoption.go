package consensus

import (
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/internal/chain"
	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

const (
	maxAdoptionsPerPeer  = 24
	adoptionTimeoutSlots = 3
	// maxVerificationsPerNode covers one Status. It bounds the forged proofs that
	// are queued on LaneProofs when the first one blocks their sender.
	maxVerificationsPerNode = 4
)

// adoption takes one proof from a peer's message into the own status. It waits
// for the proof's era, verifies the proof, and waits until its block is held.
type adoption struct {
	peer wire.Peer
	// Exactly one of proof and timedOut is set.
	proof    *Proof
	timedOut *TimeoutCertificate
	hash     types.Hash
	// isRequest marks a proof that a signature will rest on. It is verified, and its
	// block held, even if the own proofs are higher.
	isRequest bool
	// done may be nil.
	done func(isAdopted bool)

	deadline, retryAt       time.Duration
	fetchCount              int
	isVerifying, isVerified bool
	isInvalid               bool
}

// adopt starts a, and finishes it at once if it holds nothing new.
func (e *Engine) adopt(a *adoption) {
	if !a.isRequest && !e.isWorthAdopting(a) {
		e.finishAdoption(a, true)
		return
	}
	if e.ctx.IsBlocked(a.peer.Node) || e.adoptionCounts[a.peer] == maxAdoptionsPerPeer {
		e.finishAdoption(a, false)
		return
	}
	if a.proof != nil {
		a.hash = a.proof.Header.Hash()
	}
	a.deadline = e.ctx.Elapsed() + adoptionTimeoutSlots*e.ctx.Slot
	e.adoptionCounts[a.peer]++
	e.adoptions = append(e.adoptions, a)
	// A new adoption is unverified, so this only starts its verification or a sync.
	e.advanceAdoption(a)
}

// adoptStatus adopts all of a peer's proofs (rule 8). done may be nil.
func (e *Engine) adoptStatus(peer wire.Peer, status *Status, done func(isAdopted bool)) {
	e.Peers.SetHeight(peer, status.Finality.Header.Height)
	e.ObserveFinality(peer, &status.Finality.Justification)
	parts := []*adoption{{proof: &status.Finality}}
	for _, proof := range []*Proof{status.Certified, status.Permitted} {
		if proof != nil {
			parts = append(parts, &adoption{proof: proof})
		}
	}
	if status.TimedOut != nil {
		parts = append(parts, &adoption{timedOut: status.TimedOut})
	}
	remainingCount, areAllAdopted := len(parts), true
	finishPart := func(isAdopted bool) {
		areAllAdopted = areAllAdopted && isAdopted
		if remainingCount--; remainingCount == 0 && done != nil {
			done(areAllAdopted)
		}
	}
	for _, part := range parts {
		part.peer, part.done = peer, finishPart
		e.adopt(part)
	}
}

func (e *Engine) handlePrologue(sender wire.Peer, prologue *chain.Prologue) {
	// The leader signed the prologue, so it answers for the proof, not the relay.
	leader := e.current.FindLeader(prologue.View)
	origin, isConnected := e.Peers.FindPreferred(leader)
	if sender.Node == leader {
		origin = sender
	} else if !isConnected {
		return
	}
	e.adopt(&adoption{peer: origin, proof: &Proof{Justification: prologue.Parent}})
	if prologue.View == e.current.View && prologue.Slot > max(prologue.Parent.Header.Slot+1, e.ctx.Genesis.LastEndedSlot(e.ctx.Now().Add(2*e.ctx.Slot))) {
		e.timeOut("the leader's slot is far ahead of the local clock")
	}
}

func (e *Engine) isWorthAdopting(a *adoption) bool {
	if a.timedOut != nil {
		return a.timedOut.View >= e.current.View
	}
	return e.isHigher(a.proof)
}

func (e *Engine) finishAdoption(a *adoption, isAdopted bool) {
	if a.proof != nil && !a.isVerified {
		for _, certificate := range a.proof.Certificates {
			e.Enforcer.ObserveUnverified(a.peer, certificate)
		}
	}
	if a.done != nil {
		a.done(isAdopted)
	}
}

func (e *Engine) advanceAdoptions() {
	// Callbacks may append adoptions, so finished ones are removed afterwards.
	for index := 0; index < len(e.adoptions); index++ {
		a := e.adoptions[index]
		isAdopted := !a.isInvalid && e.advanceAdoption(a)
		if isAdopted || a.isInvalid || e.ctx.Elapsed() > a.deadline {
			e.adoptions[index] = nil
			if e.adoptionCounts[a.peer]--; e.adoptionCounts[a.peer] == 0 {
				delete(e.adoptionCounts, a.peer)
			}
			e.finishAdoption(a, isAdopted)
		}
	}
	e.adoptions = slices.DeleteFunc(e.adoptions, func(a *adoption) bool { return a == nil })
}

// advanceAdoption takes the next step of a, and reports whether it is adopted.
func (e *Engine) advanceAdoption(a *adoption) bool {
	if !a.isRequest && !e.isWorthAdopting(a) {
		return true
	}
	if !e.advanceVerification(a) {
		return false
	}
	switch {
	case a.timedOut != nil:
		e.status.TimedOut = a.timedOut
	case !e.Chain.IsHeld(a.hash):
		a.isInvalid = a.proof.Header.Height <= e.status.Finality.Header.Height
		if !a.isInvalid && !e.Pipeline.IsReceiving(a.proof.Header.View) && e.isRetryDue(a) {
			e.fetchBlock(a)
		}
		return false
	case e.isNewFinality(a.proof):
		e.Chain.Finalize(&a.proof.Justification)
		return false
	default:
		e.recordProof(a.proof)
	}
	e.refreshStatus()
	return true
}

// advanceVerification reports whether a is verified under the current era.
func (e *Engine) advanceVerification(a *adoption) bool {
	set := e.current.Set
	switch era := a.getEra(); {
	case era < set.Era():
		a.isInvalid = true
		return false
	case era > set.Era():
		if a.proof != nil && e.isRetryDue(a) {
			e.RequestSync(a.peer, max(a.getFinalizedHeight(), e.status.Finality.Header.Height+1))
		}
	case a.isVerifying:
	case e.ctx.IsBlocked(a.peer.Node):
		a.isInvalid = true
	case e.verificationCounts[a.peer.Node] < maxVerificationsPerNode:
		a.isVerifying = true
		e.verificationCounts[a.peer.Node]++
		scheme, genesisHash := e.ctx.Scheme, e.ctx.GenesisHash
		e.ctx.RunChecked(loop.LaneProofs, func() error { return a.verify(scheme, genesisHash, set) }, func(err error) {
			e.verificationCounts[a.peer.Node]--
			a.isVerified, a.isInvalid = err == nil, err != nil
			if err != nil {
				e.blockSender(a.peer.Node, err)
			} else if a.proof != nil {
				for _, certificate := range a.proof.Certificates {
					e.Enforcer.ObserveVerified(certificate)
				}
			}
			e.scheduleUpdate()
		})
	}
	return a.isVerified
}

func (a *adoption) getEra() uint64 {
	if a.timedOut != nil {
		return a.timedOut.View.Era()
	}
	return a.proof.Header.Era()
}

// getFinalizedHeight returns the height that the proof claims is final, or zero.
func (a *adoption) getFinalizedHeight() uint64 {
	if a.proof.IsFinal() {
		return a.proof.Header.Height
	}
	return 0
}

func (a *adoption) verify(scheme bls.Scheme, genesisHash types.Hash, set *types.ValidatorSet) error {
	checks, err := a.buildChecks(genesisHash, set)
	if err == nil && !scheme.Verify(checks...) {
		return types.ErrInvalidSignature
	}
	return err
}

func (a *adoption) buildChecks(genesisHash types.Hash, set *types.ValidatorSet) ([]bls.Check, error) {
	if a.timedOut != nil {
		check, err := set.BuildQuorumCheck(&a.timedOut.Multisignature, a.timedOut.View.TimeoutMessage(genesisHash))
		return []bls.Check{check}, err
	}
	checks, err := a.proof.BuildChecks(genesisHash, set)
	if permit := a.proof.Permit; permit != nil {
		check, quorumErr := set.BuildQuorumCheck(&permit.Multisignature, permit.Link.ApprovalMessage(genesisHash))
		checks, err = append(checks, check), errors.Join(err, quorumErr, a.proof.CheckNextLink(permit.Link))
	}
	if err == nil && len(checks) == 0 {
		return nil, errors.New("proof has neither a certificate nor a permit")
	}
	return checks, err
}

func (e *Engine) isRetryDue(a *adoption) bool {
	if e.ctx.Elapsed() < a.retryAt {
		return false
	}
	a.retryAt = e.ctx.Elapsed() + e.ctx.Slot/4
	return true
}

func (e *Engine) fetchBlock(a *adoption) {
	if height := a.getFinalizedHeight(); height > 0 {
		e.RequestSync(a.peer, height)
		return
	}
	// A node that is behind syncs first, since it could not execute the block yet.
	if height := e.Peers.GetHeight(a.peer); height > e.status.Finality.Header.Height {
		e.RequestSync(a.peer, height)
		return
	}
	// Every signer holds the block. Asking one first spares the leader's link. Later
	// choices are random, because all adoptions of a block share one retry timer, which
	// a peer that withholds the block could otherwise always be the one to trigger.
	source, quorum := a.peer, a.proof.Permit
	if quorum == nil {
		quorum = &a.proof.Certificates[len(a.proof.Certificates)-1]
	}
	if a.fetchCount++; a.fetchCount == 1 || e.ctx.Random().IntN(2) == 0 {
		signers := slices.Collect(quorum.Signers.All())
		if signer, isConnected := e.Peers.FindPreferred(signers[e.ctx.Random().IntN(len(signers))]); isConnected {
			source = signer
		}
	}
	e.Chain.Fetch(source, a.hash, e.RequestSync)
}
