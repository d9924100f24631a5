package ledger

import (
	"slices"

	"marlowe.example/marrow/types"
)

// The vote key of an index never changes, because votes and evidence name indexes. A
// new vote key is therefore a new validator, the successor, to which the deposit moves.

// FindDepositHolder returns the validator that holds, or last held, the deposit behind
// the vote key with index: that validator, unless a replacement involves it. It
// returns nil for an unknown index.
func (r *Registry) FindDepositHolder(index types.NodeID) *Validator {
	validator := r.FindValidator(index)
	if predecessor := r.findPredecessor(validator); predecessor != nil {
		return predecessor
	}
	for validator != nil && (validator.Status == StatusReplaced || validator.ReleaseHeight != 0) {
		validator = &r.Validators[validator.Successor]
	}
	return validator
}

// FindLastHolder is FindDepositHolder, except that it also follows a canceled key after its release.
func (r *Registry) FindLastHolder(index types.NodeID) *Validator {
	holder := r.FindDepositHolder(index)
	// Only a canceled key is withdrawn without a payout.
	if holder != nil && holder.Status == StatusWithdrawn && holder.PayoutHeight == 0 {
		return r.FindDepositHolder(holder.Successor)
	}
	return holder
}

// findPredecessor returns the validator that a pending one will replace, or nil.
func (r *Registry) findPredecessor(pending *Validator) *Validator {
	if pending == nil || pending.Status != StatusPending || pending.Bonded > 0 {
		return nil
	}
	indexes := r.FindMember(pending.Member).validators
	position := slices.IndexFunc(indexes, func(index types.NodeID) bool { return r.Validators[index].Successor == pending.Index })
	return &r.Validators[indexes[position]]
}

// listLiableKeys returns the indexes of the vote keys for which holder's deposit answers.
func (r *Registry) listLiableKeys(holder *Validator) []types.NodeID {
	return slices.DeleteFunc(slices.Clone(r.FindMember(holder.Member).validators), func(index types.NodeID) bool {
		return !r.HasDeposit(index) || r.FindDepositHolder(index).Index != holder.Index
	})
}

// replaceVoteKey registers a successor without a deposit. It cancels an earlier one
// that is still pending.
func (e *Execution) replaceVoteKey(member *Member, operation *types.Operation) types.Outcome {
	registry := e.state.registry
	validator, outcome := registry.findBondedValidator(member, operation.Node)
	if outcome != types.OutcomeSettled {
		return outcome
	}
	if validator.Status != StatusActive {
		return types.OutcomeWrongStatus
	}
	if len(operation.Addresses) == 0 {
		operation.Addresses = validator.Addresses
	}
	successor, outcome := e.addPendingValidator(member, operation, types.OutcomeSettled)
	if outcome == types.OutcomeSettled {
		registry.cancelSuccessor(operation.Node)
		registry.editValidator(operation.Node, func(v *Validator) { v.Successor = successor })
	}
	return outcome
}

// cancelSuccessor ends the pending replacement of the validator with index, if any.
// The deposit answers for the canceled key for an unbonding period, like for a replaced one.
func (r *Registry) cancelSuccessor(index types.NodeID) {
	if successor := r.Validators[index].Successor; successor != 0 && r.Validators[successor].Status == StatusPending {
		r.editValidator(successor, func(v *Validator) {
			v.Status, v.ExitHeight = StatusWithdrawn, r.Height
			v.Successor, v.ReleaseHeight = index, r.computeUnbondingEnd()
		})
		r.editValidator(index, func(v *Validator) { v.Successor = 0 })
	}
}

// cancelObsoleteSuccessors ends the replacements of validators that are no longer active.
func (r *Registry) cancelObsoleteSuccessors() {
	for index := range types.NodeID(len(r.Validators)) {
		if r.Validators[index].Status != StatusActive {
			r.cancelSuccessor(index)
		}
	}
}

// activateSuccessor moves the whole deposit of predecessor, unbonding parts included.
func (e *Execution) activateSuccessor(predecessor Validator) types.Outcome {
	if predecessor.Status != StatusActive {
		return types.OutcomeWrongStatus
	}
	registry := e.state.registry
	releaseHeight := registry.computePayoutHeight(&predecessor)
	registry.editValidator(predecessor.Successor, func(v *Validator) {
		v.Status, v.Bonded, v.Unbonding, v.PayoutHeight = StatusActive, predecessor.Bonded, predecessor.Unbonding, predecessor.PayoutHeight
	})
	registry.editValidator(predecessor.Index, func(v *Validator) {
		v.Status, v.Bonded, v.Unbonding, v.PayoutHeight = StatusReplaced, 0, nil, 0
		v.ExitHeight, v.ReleaseHeight = registry.Height, releaseHeight
	})
	registry.replaceArchiveNode(predecessor.Index, predecessor.Successor)
	e.recordDeposit(types.NewDepositAccount(predecessor.Index), predecessor.Successor, predecessor.Deposit())
	return types.OutcomeSettled
}

// replaceTransportKey ends the era of an active validator, because an era's leaders
// sign with the transport keys from its start.
func (e *Execution) replaceTransportKey(member *Member, operation *types.Operation) types.Outcome {
	registry := e.state.registry
	validator, outcome := registry.findBondedValidator(member, operation.Node)
	if outcome == types.OutcomeSettled {
		outcome = registry.checkKeys(nil, operation.TransportKey)
	}
	if outcome != types.OutcomeSettled {
		return outcome
	}
	if !registry.takeStakeChangeToken(member, validator) {
		return types.OutcomeRateLimited
	}
	e.endsEra = e.endsEra || validator.Status == StatusActive
	registry.editValidator(operation.Node, func(v *Validator) {
		delete(registry.keyOwners, v.TransportKey)
		v.TransportKey, registry.keyOwners[operation.TransportKey] = operation.TransportKey, keyOwner{isNode: true, index: uint32(v.Index)}
	})
	return types.OutcomeSettled
}
