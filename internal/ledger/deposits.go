package ledger

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/types"
)

func (e *Execution) registerValidator(member *Member, operation *types.Operation) types.Outcome {
	index, outcome := e.addPendingValidator(member, operation, e.checkDeposit(member, 0, operation))
	if outcome == types.OutcomeSettled {
		e.bondDeposit(member, index, operation)
	}
	return outcome
}

// addPendingValidator registers the keys of operation, unless they are invalid or
// depositOutcome is a rejection.
func (e *Execution) addPendingValidator(member *Member, operation *types.Operation, depositOutcome types.Outcome) (types.NodeID, types.Outcome) {
	registry := e.state.registry
	switch {
	case len(member.validators) >= e.rules.MaxValidatorRegistrations || len(registry.Validators) == types.MaxValidators:
		return 0, types.OutcomeLimitExceeded
	case slices.Contains(registry.Keys, operation.ValidatorKey), slices.Contains(e.ledger.genesis.ListRetiredVoteKeys(), operation.ValidatorKey):
		return 0, types.OutcomeKeyInUse
	}
	if outcome := cmp.Or(registry.checkKeys(nil, operation.TransportKey), depositOutcome); outcome != types.OutcomeSettled {
		return 0, outcome
	}
	if !e.ledger.scheme.VerifyPossession(operation.ValidatorKey, operation.ProofOfPossession) {
		return 0, types.OutcomeInvalidKey
	}
	validator := Validator{
		Member: member.Name, Key: operation.ValidatorKey, TransportKey: operation.TransportKey, Addresses: operation.Addresses, Status: StatusPending,
	}
	if e.rules.HasHistoryRoot {
		validator.ProofOfPossession = operation.ProofOfPossession
	}
	return registry.addValidator(validator), types.OutcomeSettled
}

// activateValidator requires a pending validator, which authorization has checked.
func (e *Execution) activateValidator(member *Member, index types.NodeID) types.Outcome {
	registry := e.state.registry
	if predecessor := registry.findPredecessor(&registry.Validators[index]); predecessor != nil {
		return e.activateSuccessor(*predecessor)
	}
	if registry.concentratesStake(member, registry.Validators[index].Bonded, true, findMinDeposit(e.ledger.genesis)) {
		return types.OutcomeStakeConcentration
	}
	registry.approveRemainingStake()
	registry.editValidator(index, func(v *Validator) { v.Status = StatusActive })
	return types.OutcomeSettled
}

func (e *Execution) increaseDeposit(member *Member, operation *types.Operation) types.Outcome {
	registry := e.state.registry
	validator, outcome := registry.findBondedValidator(member, operation.Node)
	if outcome == types.OutcomeSettled {
		outcome = e.checkDeposit(member, validator.Bonded, operation)
	}
	if outcome != types.OutcomeSettled {
		return outcome
	}
	if !registry.takeStakeChangeToken(member, validator) {
		return types.OutcomeRateLimited
	}
	e.bondDeposit(member, validator.Index, operation)
	return types.OutcomeSettled
}

// findBondedValidator returns member's pending or active validator with index.
func (r *Registry) findBondedValidator(member *Member, index types.NodeID) (*Validator, types.Outcome) {
	switch validator := r.findOwnValidator(member, index); {
	case validator == nil:
		return nil, types.OutcomeUnknownNode
	case validator.Bonded == 0:
		return nil, types.OutcomeWrongStatus
	default:
		return validator, types.OutcomeSettled
	}
}

// checkDeposit checks adding operation.Amount to a deposit of bonded.
func (e *Execution) checkDeposit(member *Member, bonded uint64, operation *types.Operation) types.Outcome {
	bounds, registry, amount := &e.state.registry.Parameters, e.state.registry, operation.Amount
	memberBonded, _ := registry.sumMemberDeposits(member)
	switch index, exists := member.findBalanceIndex(operation.FromNumber); {
	case !exists:
		return types.OutcomeUnknownAccount
	case exceedsBound(bonded, amount, bounds.MaxDeposit), exceedsBound(memberBonded, amount, bounds.MaxMemberDeposit), bonded+amount < bounds.MinDeposit:
		return types.OutcomeDepositOutOfBounds
	case amount > e.view.getValue(index):
		return types.OutcomeInsufficientFunds
	case registry.concentratesStake(member, amount, bonded == 0, findMinDeposit(e.ledger.genesis)):
		return types.OutcomeStakeConcentration
	}
	return types.OutcomeSettled
}

// exceedsBound reports whether bonded+amount exceeds bound, which a proposal may have set below bonded.
func exceedsBound(bonded, amount, bound uint64) bool { return bonded > bound || amount > bound-bonded }

func (e *Execution) bondDeposit(member *Member, validator types.NodeID, operation *types.Operation) {
	index, _ := member.findBalanceIndex(operation.FromNumber)
	e.overlay.addDelta(index, -operation.Amount)
	e.state.registry.editValidator(validator, func(v *Validator) { v.Bonded += operation.Amount })
	e.recordDeposit(types.Account{Member: member.Name, Number: operation.FromNumber}, validator, operation.Amount)
}

// recordDeposit adds the posting of the operation that is executing.
func (e *Execution) recordDeposit(source types.Account, validator types.NodeID, amount uint64) {
	// The operation is the last item with an outcome, which is still preliminary.
	posting := types.Posting{Validator: validator, Account: source, Amount: amount, Reference: uint32(len(e.results.Outcomes) - 1)}
	e.results.Deposits = append(e.results.Deposits, posting)
}

func (r *Registry) sumMemberDeposits(member *Member) (bonded, stake uint64) {
	for _, index := range member.validators {
		bonded += r.Validators[index].Bonded
		stake += r.Validators[index].getStake()
	}
	return bonded, stake
}

// takeStakeChangeToken reports whether member may change validator's deposit now,
// and if so counts the change.
func (r *Registry) takeStakeChangeToken(member *Member, validator *Validator) bool {
	if validator.Status != StatusActive {
		return true
	}
	rules := r.Rules()
	limitHeight := max(member.stakeLimitHeight, r.Height) + rules.StakeChangeIntervalBlocks
	if limitHeight > r.Height+rules.StakeChangeBurst*rules.StakeChangeIntervalBlocks {
		return false
	}
	r.editMember(member.Name).stakeLimitHeight = limitHeight
	return true
}

func (e *Execution) withdrawDeposit(member *Member, operation *types.Operation) types.Outcome {
	registry := e.state.registry
	validator, outcome := registry.findBondedValidator(member, operation.Node)
	if outcome != types.OutcomeSettled {
		return outcome
	}
	amount := cmp.Or(operation.Amount, validator.Bonded)
	switch isPartial := amount < validator.Bonded; {
	case amount > validator.Bonded:
		return types.OutcomeInsufficientFunds
	case registry.isLastStake(validator, amount):
		return types.OutcomeLastValidator
	case isPartial && validator.Bonded-amount < registry.Parameters.MinDeposit:
		return types.OutcomeDepositOutOfBounds
	case isPartial && len(validator.Unbonding) >= e.rules.MaxPartialWithdrawals:
		return types.OutcomeLimitExceeded
	case isPartial && !registry.takeStakeChangeToken(member, validator):
		return types.OutcomeRateLimited
	}
	registry.startUnbonding(validator.Index, amount)
	return types.OutcomeSettled
}

// startUnbonding withdraws amount. The stake leaves the set with this block.
func (r *Registry) startUnbonding(index types.NodeID, amount uint64) {
	r.editValidator(index, func(v *Validator) {
		v.PayoutHeight = r.computePayoutHeight(v)
		withdrawal := Withdrawal{Amount: amount, PayoutHeight: v.PayoutHeight}
		// Only withdrawUnapprovedStake fills the list while a bonded deposit remains.
		if last, rules := len(v.Unbonding)-1, r.Rules(); last >= rules.MaxPartialWithdrawals &&
			(!rules.KeepsPayoutHeights || v.Unbonding[last].PayoutHeight == withdrawal.PayoutHeight) {
			withdrawal.Amount, v.Unbonding = amount+v.Unbonding[last].Amount, v.Unbonding[:last]
		}
		v.Unbonding = append(slices.Clip(v.Unbonding), withdrawal)
		if v.Bonded -= amount; v.Bonded == 0 {
			v.Status = StatusUnbonding
		}
	})
}

// computeUnbondingEnd returns the end of an unbonding period that starts now.
func (r *Registry) computeUnbondingEnd() uint64 {
	return r.Height + r.Parameters.UnbondingBlocks + r.Rules().PayoutDelayBlocks
}

// computePayoutHeight is computeUnbondingEnd, except that after a proposal has
// shortened the period, it ends no earlier than validator's running ones.
func (r *Registry) computePayoutHeight(validator *Validator) uint64 {
	height := max(validator.PayoutHeight, r.computeUnbondingEnd())
	for _, index := range r.listLiableKeys(validator) {
		height = max(height, r.Validators[index].ReleaseHeight)
	}
	return height
}

// payWithdrawals pays the withdrawals and releases the replaced keys that are due. It
// returns the vote keys for which less answers afterwards. A block whose evidence
// section is full does neither, because evidence may not have fitted (rule 21).
func (e *Execution) payWithdrawals() (paidOut types.Bitmap) {
	if e.evidenceCount == types.MaxEvidencePerBlock {
		return nil
	}
	registry := e.state.registry
	isDue := func(v *Validator) bool { return len(v.Unbonding) > 0 && v.Unbonding[0].PayoutHeight <= registry.Height }
	for index := range types.NodeID(len(registry.Validators)) {
		if releaseHeight := registry.Validators[index].ReleaseHeight; releaseHeight != 0 && releaseHeight <= registry.Height {
			// Validators would refuse the block that has just penalized the key (rule 21).
			if registry.HasDeposit(index) {
				paidOut.Add(index)
			}
			registry.editValidator(index, func(v *Validator) { v.ReleaseHeight = 0 })
		}
		if !isDue(&registry.Validators[index]) {
			continue
		}
		paidOut = paidOut.Union(types.NewBitmap(registry.listLiableKeys(&registry.Validators[index])...))
		registry.editValidator(index, func(v *Validator) {
			var amount uint64
			for ; isDue(v); v.Unbonding = v.Unbonding[1:] {
				amount += v.Unbonding[0].Amount
			}
			if v.Deposit() == 0 {
				v.Status, v.ExitHeight = StatusWithdrawn, registry.Height
			}
			e.results.Payouts = append(e.results.Payouts, e.creditMember(v.Member, index, amount))
		})
	}
	return paidOut
}
