package consensus

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

// ErrRolledBack reports a confirmation of a disk that is known not to be intact.
var ErrRolledBack = errors.New("the node has lacked blocks or signatures that it had stored earlier, so its disk is not intact")

// Confirmation has the options of an operator's statement that the disk has everything that the key
// has signed, and that no other host of the key can resume (rule 14).
type Confirmation struct {
	// AcceptsRollback is required if the process knows of a rollback.
	AcceptsRollback bool
	// ErasedStores must have each ID of a signer.UnreachableStoresError.
	ErasedStores []string
}

// ConfirmIntactDisk calls done with nil once the confirmation is durable, or with the reason why it has no effect.
// A process that halts meanwhile does not call it.
func (e *Engine) ConfirmIntactDisk(confirmation Confirmation, done func(error)) {
	err := e.checkConfirmable()
	if err == nil && e.isRolledBack() && !confirmation.AcceptsRollback {
		err = ErrRolledBack
	}
	if err != nil {
		done(err)
		return
	}
	isRolledBack := e.isRolledBack()
	finish := func(refusal error) {
		if refusal == nil {
			e.incarnation.pair.recordConfirmation()
			e.ctx.Logger.Warn("the operator has confirmed the disk", "height", e.status.GetHeight(),
				"rolled_back", isRolledBack, "erased_stores", confirmation.ErasedStores)
		}
		e.trigger.RunSoon()
		done(refusal)
	}
	if !e.isFenced() {
		e.version4.Confirm()
		finish(nil)
		return
	}
	fence := e.buildFence()
	fence.Confirmed, fence.ConfirmedEntries = e.signerState.ID, e.listConfirmableEntries()
	fence.ErasedStores = confirmation.ErasedStores
	e.incarnation.changeCount++
	e.durable.storeAndSign(signer.Request{Fence: fence}, func(response signer.Response, _ *protocol.Status) {
		e.incarnation.changeCount--
		finish(response.Refusal)
	})
}

func (e *Engine) isRolledBack() bool { return e.durable.isRolledBack || e.signerState.IsRolledBack }

func (e *Engine) checkConfirmable() error {
	switch role := e.Peers.Role(); {
	case (role == peers.RoleActive && !e.incarnation.lacksPartner()) || role == peers.RoleObserver || role == peers.RoleHalted:
		return fmt.Errorf("the node's state is %s, expected recovering", role)
	case !e.isValidator():
		return errors.New("the node's keys do not vote")
	case e.isFenced() && role == peers.RoleStandby:
		return errors.New("another instance of the node's key is connected, and signs")
	case e.signerState.StoreErr != nil:
		// The store may have the digest of an earlier incarnation, which a restore would resume beside this one.
		return fmt.Errorf("the node's digest store must answer, or be removed from its configuration: %w", e.signerState.StoreErr)
	case e.isFenced() && (role == peers.RoleSyncing || e.signerState.ID.IsZero()):
		return errors.New("the node has not caught up with a quorum")
	}
	return nil
}

// listConfirmableEntries returns the own key's entries after the tip, and after each block that has a certificate
// or a permit. Such a block may register a process that has ended, and its finalization must not end the confirmation.
func (e *Engine) listConfirmableEntries() []types.IncarnationID {
	self := e.Peers.SelfPeer().Node
	entries := []types.IncarnationID{e.getEntry(self)}
	for _, proof := range []*protocol.Proof{e.status.Content().Certified, e.status.Content().Permitted} {
		if proof == nil {
			continue
		}
		if _, result := e.Chain.FindUnfinalized(proof.Header.Hash()); result != nil {
			entries = append(entries, result.Registry.Validators[self].Incarnation.ID)
		}
	}
	return slices.Compact(entries)
}
