package consensus

import (
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/signer"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// recoveryState is the progress through rules 13 and 14. The role names the
// step: RoleSyncing and RoleStandby are 13.1, and RoleRecovering 13.2 and 13.3.
type recoveryState struct {
	query *query
	// lastSkippedView is w+1, the last view in which the key may have signed.
	lastSkippedView types.View
	approvalFloor   uint64
	// isCurrent says that the state is known to be current (rule 12).
	isCurrent bool
	// answeredInstances has the instance of each validator that last replied.
	answeredInstances map[types.NodeID]uint64
	// unanswered has the latest query of each peer whose reply waits for the disk.
	unanswered map[wire.Peer]Nonce
}

// isValidator reports whether the own keys vote in the current era.
func (e *Engine) isValidator() bool {
	self, isRegistered := e.Peers.Self()
	validator := e.current.Set.Find(self)
	return isRegistered && validator != nil && e.Signer.HasKey(validator.Key)
}

func (e *Engine) setRole(role peers.Role) {
	e.recovery.query = nil
	if role == e.Peers.Role() {
		return
	}
	if role.String() != e.Peers.Role().String() {
		e.ctx.Logger.Info("state changed", "state", role.String(), "height", e.status.Finality.Header.Height)
	}
	if role != peers.RoleRecovering {
		isActive := role == peers.RoleActive
		e.recovery.isCurrent = isActive
		if isActive {
			// The digest may vouch only for a record that has the query's proofs.
			e.storeAndSign(signer.Request{EndsRecovery: true}, func(signer.Response, *Status) {})
		}
		e.ctx.RunOrFail(loop.LaneDisk, func() error { return e.Signer.SetActive(isActive) }, nil)
	}
	e.Peers.SetRole(role)
	e.OnRole()
	e.isUpdateRequired = true
}

func (e *Engine) advanceRecovery() {
	role, q := e.Peers.Role(), e.recovery.query
	switch {
	case role == peers.RoleObserver:
		if e.isValidator() {
			e.setRole(peers.RoleSyncing)
		}
	case role != peers.RoleSyncing && !e.isValidator():
		e.setRole(peers.RoleObserver)
	case q == nil:
		if role != peers.RoleActive && (role != peers.RoleRecovering || e.current.View > e.recovery.lastSkippedView) {
			e.startQuery(role == peers.RoleRecovering)
		}
	case role != peers.RoleStandby && q.set.ExceedsThird(q.set.SumStake(q.duplicates)):
		e.setRole(peers.RoleStandby)
		e.subscribe(false)
	case role == peers.RoleActive:
		// The query only checks a `duplicate`.
		if e.sendQuery(q); e.ctx.Elapsed()-q.startedAt > e.ctx.Slot {
			e.recovery.query = nil
		}
	default:
		e.advanceQuery(q)
	}
}

func (e *Engine) advanceQuery(q *query) {
	age := e.ctx.Elapsed() - q.startedAt
	switch {
	case q.set.Era() != e.current.Set.Era():
		// A sync passes many eras, and each restart is a message to every validator.
		if age > e.ctx.Slot/8 {
			e.startQuery(q.isSecond)
		}
	case e.isQueryComplete(q, q.counted):
		e.completeQuery(q)
	case e.Peers.Role() == peers.RoleStandby && len(q.duplicates) > 0 && age >= e.ctx.Slot:
		e.startQuery(false)
	case len(q.uncounted) > 0 && age >= q.minDuration && e.isQueryComplete(q, q.counted.Union(q.uncounted)):
		e.startQuery(true)
		e.recovery.query.minDuration = q.minDuration + e.ctx.Slot/8
	default:
		e.sendQuery(q)
	}
}

func (e *Engine) completeQuery(q *query) {
	switch {
	case !e.isValidator():
		e.setRole(peers.RoleObserver)
	case !q.isSecond:
		e.recovery.lastSkippedView = e.current.View + 1
		e.setRole(peers.RoleRecovering)
	default:
		// The highest round is 2p, or 2p+1 if view p has a certificate(F) (rule 13.4).
		e.recovery.approvalFloor = e.getHighestRound()
		e.setRole(peers.RoleActive)
	}
}

func (e *Engine) handleDuplicate(sender wire.Peer, nonce *Nonce) {
	switch q := e.recovery.query; {
	case e.current.Set.Find(sender.Node) == nil:
	case q == nil && e.Peers.Role() == peers.RoleActive:
		e.startQuery(false)
	case q != nil && q.nonce == *nonce:
		q.duplicates.Add(sender.Node)
	}
	e.scheduleUpdate()
}
