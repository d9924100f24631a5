package ledger

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// suspendedKinds are the operations that a suspended member cannot make, besides transfers.
var suspendedKinds = []types.OperationKind{types.OperationAdmitMember, types.OperationRegisterValidator, types.OperationDeposit}

// executeOperation applies an authorized operation. Every handler makes all its
// checks before its first change, so that a rejection changes nothing.
func (e *Execution) executeOperation(member *Member, operation *types.Operation) types.Outcome {
	registry, accountQuota := e.state.registry, e.ledger.genesis.MaxOpenedAccounts
	if member.IsSuspended && slices.Contains(suspendedKinds, operation.Kind) {
		return types.OutcomeMemberSuspended
	}
	switch operation.Kind {
	case types.OperationAdmitMember:
		return registry.admitMember(operation, accountQuota)
	case types.OperationSetKeys:
		return registry.replaceAllKeys(member, operation)
	case types.OperationChangeKeys:
		return e.changeKeys(member, operation)
	case types.OperationSetDecryptionKey:
		return registry.setDecryptionKey(member, operation.DecryptionKey)
	case types.OperationOpenAccounts:
		return registry.openAccounts(member, operation.AccountCount, accountQuota)
	case types.OperationRegisterObserver:
		return registry.registerObserver(member, operation)
	case types.OperationRemoveObserver:
		return registry.removeObserver(member, operation.Node)
	case types.OperationUpdateAddresses:
		return registry.updateAddresses(member, operation)
	case types.OperationRegisterValidator:
		return e.registerValidator(member, operation)
	case types.OperationActivate:
		return e.activateValidator(member, operation.Node)
	case types.OperationDeposit:
		return e.increaseDeposit(member, operation)
	case types.OperationWithdraw:
		return e.withdrawDeposit(member, operation)
	case types.OperationReplaceVoteKey:
		return e.replaceVoteKey(member, operation)
	case types.OperationReplaceTransportKey:
		return e.replaceTransportKey(member, operation)
	case types.OperationSignalVersion:
		return registry.recordVersionSignal(operation)
	case types.OperationRegisterIncarnation:
		return e.registerIncarnation(operation)
	case types.OperationAttestArchive:
		return e.recordArchiveAttestation(operation)
	case types.OperationCreateProposal:
		return e.createProposal(member, operation)
	case types.OperationApproveProposal:
		return registry.applyToProposal(registry.approveProposal, member, operation)
	case types.OperationObjectToProposal:
		return registry.applyToProposal(registry.objectToProposal, member, operation)
	case types.OperationOverruleObjection:
		return registry.applyToProposal(registry.overruleObjection, member, operation)
	case types.OperationWithdrawProposal:
		return registry.applyToProposal(registry.withdrawProposal, member, operation)
	default:
		panic(fmt.Sprintf("ledger: parsed operation kind %q has no handler", operation.Kind))
	}
}

func (r *Registry) admitMember(operation *types.Operation, accountQuota uint32) types.Outcome {
	if r.FindMember(operation.Name) != nil || operation.Name == types.DepositMember {
		return types.OutcomeNameInUse
	}
	if len(r.Members) == types.MaxMembers || operation.AccountCount > accountQuota {
		return types.OutcomeLimitExceeded
	}
	if outcome := r.checkKeys(nil, joinKeys(operation.OwnerKey, operation.PaymentKeys)...); outcome != types.OutcomeSettled {
		return outcome
	}
	member := Member{
		Name: operation.Name, OwnerKey: operation.OwnerKey, PaymentKeys: operation.PaymentKeys, DecryptionKey: operation.DecryptionKey,
		Restrictions: types.Restrictions{IsSponsored: r.Rules().HasGovernance},
	}
	if outcome := member.checkDecryptionKey(operation.DecryptionKey); outcome != types.OutcomeSettled {
		return outcome
	}
	r.addMember(member)
	return r.openAccounts(r.FindMember(operation.Name), operation.AccountCount, accountQuota)
}

func (r *Registry) openAccounts(member *Member, count, accountQuota uint32) types.Outcome {
	openedCount := member.AccountCount - member.genesisAccounts
	if count > accountQuota-openedCount {
		return types.OutcomeLimitExceeded
	}
	member = r.editMember(member.Name)
	if openedCount == 0 {
		// Reserving the whole quota keeps the member's indexes contiguous. A page
		// takes memory only once it is written.
		member.openedIndex = r.balanceCount
		r.balanceCount += accountQuota
	}
	member.AccountCount += count
	return types.OutcomeSettled
}

func (r *Registry) registerObserver(member *Member, operation *types.Operation) types.Outcome {
	if len(member.observers) >= r.Rules().MaxObserverRegistrations || len(r.listObservers(member)) >= r.Rules().MaxObserversPerMember {
		return types.OutcomeLimitExceeded
	}
	outcome := r.checkKeys(nil, operation.TransportKey)
	if outcome == types.OutcomeSettled {
		r.addObserver(Observer{Member: member.Name, Node: Node{TransportKey: operation.TransportKey, Addresses: operation.Addresses}})
	}
	return outcome
}

// listObservers returns the IDs of member's observers that are not removed.
func (r *Registry) listObservers(member *Member) []types.NodeID {
	return slices.DeleteFunc(slices.Clone(member.observers), func(id types.NodeID) bool {
		return r.Observers[id-types.FirstObserverID].IsRemoved
	})
}

func (r *Registry) removeObserver(member *Member, id types.NodeID) types.Outcome {
	if !slices.Contains(r.listObservers(member), id) {
		return types.OutcomeUnknownNode
	}
	observer := r.editObserver(id)
	observer.IsRemoved, observer.Addresses = true, nil
	return types.OutcomeSettled
}

func (r *Registry) updateAddresses(member *Member, operation *types.Operation) types.Outcome {
	switch validator := r.findOwnValidator(member, operation.Node); {
	case slices.Contains(r.listObservers(member), operation.Node):
		r.editObserver(operation.Node).Addresses = operation.Addresses
	case validator == nil:
		return types.OutcomeUnknownNode
	case validator.ExitHeight != 0:
		return types.OutcomeWrongStatus
	default:
		r.editValidator(operation.Node, func(v *Validator) { v.Addresses = operation.Addresses })
	}
	return types.OutcomeSettled
}

// findOwnValidator returns the validator with index if it belongs to member.
func (r *Registry) findOwnValidator(member *Member, index types.NodeID) *Validator {
	if validator := r.FindValidator(index); validator != nil && validator.Member == member.Name {
		return validator
	}
	return nil
}
