package ledger

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/types"
)

// checkKeys accepts valid keys that are unused or belong to member, which may be nil.
func (r *Registry) checkKeys(member *Member, keys ...types.PublicKey) types.Outcome {
	for _, key := range keys {
		isOwn := member != nil && slices.Contains(joinKeys(member.OwnerKey, member.PaymentKeys), key)
		if _, isUsed := r.keyOwners[key]; !isOwn && (isUsed || r.isReservedForOther(member, key)) {
			return types.OutcomeKeyInUse
		}
		if ed25519.ValidateKey(key) != nil {
			return types.OutcomeInvalidKey
		}
	}
	// Registering a proposed owner key would let any member defeat the proposal.
	for index := range r.Proposals {
		proposal := &r.Proposals[index]
		if proposal.IsUndecided() && slices.Contains(keys, proposal.OwnerKey) && (member == nil || member.Name != proposal.Member) {
			return types.OutcomeKeyInUse
		}
	}
	return types.OutcomeSettled
}

// isReservedForOther reports whether key is a former key of a member other than member, which may be nil. A registration
// needs no private key, and a program that still has that key would take the new holder for its own member.
func (r *Registry) isReservedForOther(member *Member, key types.PublicKey) bool {
	if !r.Rules().ReservesRemovedKeys || (member != nil && slices.Contains(member.removedKeys, key)) {
		return false
	}
	for index := range r.Members {
		if slices.Contains(r.Members[index].removedKeys, key) {
			return true
		}
	}
	return false
}

// addReservedKeys returns spendingKeys, which are former keys of member, and its latest other former keys after a
// change to currentKeys, oldest first.
func addReservedKeys(member *Member, currentKeys, spendingKeys []types.PublicKey, rules *types.Rules) (keys []types.PublicKey) {
	freeCount := getMaxSpendingKeys(rules) - len(spendingKeys)
	for _, key := range slices.Backward(slices.Concat(member.removedKeys, joinKeys(member.OwnerKey, member.PaymentKeys))) {
		switch {
		case slices.Contains(keys, key):
		case slices.Contains(spendingKeys, key):
			keys = append(keys, key)
		case freeCount > 0 && !slices.Contains(currentKeys, key):
			keys, freeCount = append(keys, key), freeCount-1
		}
	}
	slices.Reverse(keys)
	return keys
}

func (r *Registry) replaceAllKeys(member *Member, operation *types.Operation) types.Outcome {
	outcome := r.checkKeys(member, joinKeys(operation.OwnerKey, operation.PaymentKeys)...)
	if outcome == types.OutcomeSettled {
		r.setMemberKeys(member.Name, operation.OwnerKey, operation.PaymentKeys)
	}
	return outcome
}

func (e *Execution) changeKeys(member *Member, operation *types.Operation) types.Outcome {
	hasNewOwnerKey := cmp.Or(operation.OwnerKey, member.OwnerKey) != member.OwnerKey
	applyChange, outcome := e.planKeyChange(member, operation)
	if outcome != types.OutcomeSettled {
		return outcome
	}
	if member.authorizesDecryptionKey(operation) {
		return types.OutcomeKeyInUse
	}
	if hasNewOwnerKey && !e.canChangeOwnerKey(member) {
		return types.OutcomeRateLimited
	}
	if applyChange(); hasNewOwnerKey {
		// The proposals would undo this change, and the key that made it is not lost.
		for _, proposal := range e.state.registry.listOwnerKeyProposals(member.Name) {
			e.state.registry.objectToProposal(member, proposal)
		}
	}
	return outcome
}

// planKeyChange touches only the keys and limits that operation names, so that it
// cannot undo a change that its signer had not seen.
func (e *Execution) planKeyChange(member *Member, operation *types.Operation) (applyChange func(), _ types.Outcome) {
	r := e.state.registry
	isPaymentKey := func(key types.PublicKey) bool { return slices.Contains(member.PaymentKeys, key) }
	isRemoved := func(key types.PublicKey) bool { return slices.Contains(operation.RemovedKeys, key) }
	ownerKey := cmp.Or(operation.OwnerKey, member.OwnerKey)
	paymentKeys := slices.Concat(slices.DeleteFunc(slices.Clone(member.PaymentKeys), isRemoved), operation.PaymentKeys)
	limits := listChangedLimits(member.KeyLimits, operation.KeyLimits, paymentKeys)
	retainedKeys, discardedKeys := r.listRemovedKeys(member, paymentKeys, e.blockTime)
	switch {
	case slices.ContainsFunc(operation.PaymentKeys, isPaymentKey), findKeyLimit(limits, &ownerKey) != nil:
		return nil, types.OutcomeKeyInUse
	case slices.ContainsFunc(operation.RemovedKeys, func(key types.PublicKey) bool { return !isPaymentKey(key) }),
		slices.ContainsFunc(operation.KeyLimits, func(limit types.KeyLimit) bool { return !slices.Contains(paymentKeys, limit.Key) }):
		return nil, types.OutcomeUnknownKey
	case !isValidPolicy(operation.OwnerPolicy, ownerKey):
		return nil, types.OutcomeInvalidKey
	case operation.OwnerPolicy != nil && ownerKey != member.OwnerKey && member.formerOwnerKeys.wasReplaced(ownerKey, e.blockTime):
		// A threshold key signs only approvals, and checkApprovals would refuse most new ones too.
		return nil, types.OutcomeKeyInUse
	case len(paymentKeys) > types.MaxPaymentKeys,
		// Only additions are limited, so that a revocation always succeeds.
		len(operation.PaymentKeys) > 0 && len(retainedKeys) > e.rules.MaxRemovedKeys:
		return nil, types.OutcomeLimitExceeded
	}
	if e.rules.ReservesRemovedKeys {
		retainedKeys = addReservedKeys(member, joinKeys(ownerKey, paymentKeys), retainedKeys, e.rules)
	}
	return func() {
		if ownerKey != member.OwnerKey {
			e.endApprovals(r.editMember(member.Name))
		}
		r.setMemberKeys(member.Name, ownerKey, paymentKeys)
		r.editRestrictions(member.Name, func(restrictions *types.Restrictions) { restrictions.KeyLimits = limits })
		r.editMember(member.Name).removedKeys = retainedKeys
		r.editMember(member.Name).recordReaderFields(operation, e.rules)
		for _, key := range discardedKeys {
			delete(r.editSpending(), key)
		}
	}, r.checkKeys(member, joinKeys(ownerKey, operation.PaymentKeys)...)
}

// listChangedLimits returns the limits that paymentKeys have after changes.
func listChangedLimits(limits, changes []types.KeyLimit, paymentKeys []types.PublicKey) (changed []types.KeyLimit) {
	for _, key := range paymentKeys {
		limit := types.KeyLimit{Key: key}
		for _, source := range [][]types.KeyLimit{limits, changes} {
			if change := findKeyLimit(source, &key); change != nil {
				limit.ApplyChange(change)
			}
		}
		if !limit.IsEmpty() && findKeyLimit(changed, &key) == nil {
			changed = append(changed, limit)
		}
	}
	return changed
}

func findKeyLimit(limits []types.KeyLimit, key *types.PublicKey) *types.KeyLimit {
	for index := range limits {
		if limits[index].Key == *key {
			return &limits[index]
		}
	}
	return nil
}
