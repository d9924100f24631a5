package replica

// givenCheckpointTimeoutSlots outlasts the backoff of the fork investigations of a peer.
const givenCheckpointTimeoutSlots = 24

// checkCheckpoint fails if a stored block contradicts the trusted checkpoint, unless the
// node has halted on a fork, or can still verify the one that its own checkpoint implies.
func (r *Replica) checkCheckpoint() error {
	r.Trust.OnConflict = r.handleCheckpointConflict
	conflict := r.Trust.GetConflict()
	if conflict == nil || r.Forks.IsHalted() {
		return nil
	}
	if !r.Trust.IsCheckpointOwn() || r.isBehindCheckpoint() {
		return conflict
	}
	r.suspendUntilForkReport()
	return nil
}

// handleCheckpointConflict halts the node. A checkpoint has no finality proof, so the report needs a peer that knows its
// branch. One that an operator has given can be of a network that no peer knows, so it ends the process after a timeout.
func (r *Replica) handleCheckpointConflict() {
	if r.Forks.IsHalted() {
		return
	}
	r.suspendUntilForkReport()
	r.halt()
	if !r.Trust.IsCheckpointOwn() {
		r.Context.After(givenCheckpointTimeoutSlots*r.Context.Slot, func() {
			if !r.Forks.HasVerifiedHalt() {
				r.Context.Fail(r.Trust.GetConflict())
			}
		})
	}
}

func (r *Replica) suspendUntilForkReport() {
	r.Context.Logger.Error("the node halts, and asks its peers for the proof of a fork", "error", r.Trust.GetConflict().Error())
	r.Forks.Suspend()
}
