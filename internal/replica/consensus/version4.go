package consensus

import (
	"time"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/recovery"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// This file connects package recovery, and is deleted with it.

// openVersion4 sets e.version4 unless the tip has rules with incarnations.
func (e *Engine) openVersion4(isCurrent bool, lastSignedView *types.View) (err error) {
	loop.Handle(e.ctx, wire.KindQuery, func(sender wire.Peer, query *protocol.Query) {
		if e.version4 != nil {
			e.version4.HandleQuery(sender, query)
		} else {
			e.sendStatus(sender) // The sender lacks the blocks of the upgrade.
		}
	})
	loop.Handle(e.ctx, wire.KindQueryReply, func(sender wire.Peer, reply *protocol.QueryReply) {
		if e.version4 != nil {
			e.version4.HandleReply(sender, reply)
		}
	})
	loop.Handle(e.ctx, wire.KindDuplicate, func(sender wire.Peer, nonce *protocol.Nonce) {
		if e.version4 != nil {
			e.version4.HandleDuplicate(sender, nonce)
		}
	})
	if !e.isFenced() {
		e.version4, err = recovery.Open(recovery.Dependencies{
			Context: e.ctx, Engine: version4Engine{e}, Peers: e.Peers, Chain: e.Chain, Signer: e.Signer, Status: e.status,
			FS: e.FS, StandbysPath: e.StandbysPath,
		}, isCurrent, lastSignedView)
	}
	return err
}

// advanceVersion4Tip runs for each new tip. The registry of incarnations starts empty, so at the upgrade
// a process that version 4 trusts counts as confirmed until it is registered.
func (e *Engine) advanceVersion4Tip() {
	switch {
	case e.version4 == nil:
	case !e.isFenced():
		e.version4.HandleTip(e.tip)
	default:
		if e.version4.IsTrustedAtUpgrade() {
			e.incarnation.changeIdentity(func(fence *signer.Fence) { fence.ConfirmedEntries = []types.IncarnationID{{}} })
		}
		e.incarnation.catchUp.IsDone, e.version4 = !e.Peers.IsSyncing(), nil
	}
}

// version4Engine implements recovery.Engine.
type version4Engine struct{ *Engine }

func (e version4Engine) GetTurn() schedule.Turn { return e.turn }

func (e version4Engine) IsValidator() bool { return e.isValidator() }

func (e version4Engine) GetMissingHeights() (stored, proven uint64) {
	return e.durable.getStoredHeight(), e.getProvenHeight()
}

func (e version4Engine) HasProposal(view types.View) bool { return e.voter.FindProposal(view) != nil }

func (e version4Engine) IsDiskHung() bool { return e.durable.isHung() }

func (e version4Engine) SetRole(role peers.Role) { e.setRole(role) }

func (e version4Engine) Store(request signer.Request) { e.durable.storeAndSign(request, nil) }

func (e version4Engine) AfterStore(done func(*protocol.Status)) { e.durable.afterStore(done) }

func (e version4Engine) AdvanceBy(deadline time.Duration) { e.trigger.RunBy(deadline) }

// adoptionCallback is a pendingMessage's content that takes its isAdopted.
type adoptionCallback func(isAdopted bool)

func (e version4Engine) AdoptStatus(sender wire.Peer, status *protocol.Status, done func(isAdopted bool)) {
	var content any
	if done != nil {
		content = adoptionCallback(done)
	}
	e.pending.addStatus(sender, status, content)
}
