package ledger

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/types"
)

const (
	// PayoutDelayBlocks separates the evidence deadline from the payout: three
	// epochs' worth (rule 23).
	PayoutDelayBlocks = 12
	// MaxValidatorRegistrations is one member's share of the validator indexes,
	// which are never reused.
	MaxValidatorRegistrations = types.MaxValidators / types.MaxMembers
	// MaxPartialWithdrawals bounds one validator's partial withdrawals in progress.
	MaxPartialWithdrawals = 16

	// StakeChangeBurst and StakeChangeIntervalBlocks are a token bucket on one
	// member's additions to and partial withdrawals from active validators. Each
	// ends an era, which costs a view and lengthens every later receipt.
	StakeChangeBurst          = 32
	StakeChangeIntervalBlocks = 7200
)

func (e *Execution) registerValidator(member *Member, operation *types.Operation) types.Outcome {
	registry := e.state.registry
	switch {
	case len(member.validators) >= MaxValidatorRegistrations || len(registry.Validators) == types.MaxValidators:
		return types.OutcomeLimitExceeded
	case slices.Contains(registry.Keys, operation.ValidatorKey):
		return types.OutcomeKeyInUse
	}
	if outcome := cmp.Or(registry.checkKeys(nil, operation.TransportKey), e.checkDeposit(member, 0, operation)); outcome != types.OutcomeSettled {
		return outcome
	}
	if !e.ledger.scheme.VerifyPossession(operation.ValidatorKey, operation.ProofOfPossession) {
		return types.OutcomeInvalidKey
	}
	index := registry.addValidator(Validator{
		Member: member.Name, Key: operation.ValidatorKey, TransportKey: operation.TransportKey, Addresses: operation.Addresses, Status: StatusPending,
	})
	if registry.Rules().HasHistoryRoot {
		registry.Validators[index].ProofOfPossession = operation.ProofOfPossession
	}
	e.bondDeposit(member, index, operation)
	return types.OutcomeSettled
}

// activateValidator requires a pending validator, which authorization has checked.
func (r *Registry) activateValidator(member *Member, index types.NodeID) types.Outcome {
	if r.concentratesStake(member, r.Validators[index].Bonded) {
		return types.OutcomeStakeConcentration
	}
	r.editValidator(index, func(v *Validator) { v.Status = StatusActive })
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
	genesis, registry, amount := e.ledger.genesis, e.state.registry, operation.Amount
	memberBonded, _ := registry.sumMemberDeposits(member)
	switch index, exists := member.findBalanceIndex(operation.FromNumber); {
	case !exists:
		return types.OutcomeUnknownAccount
	case amount > genesis.MaxDeposit-bonded || amount > genesis.MaxMemberDeposit-memberBonded || bonded+amount < genesis.MinDeposit:
		return types.OutcomeDepositOutOfBounds
	case amount > e.getBalance(index):
		return types.OutcomeInsufficientFunds
	case registry.concentratesStake(member, amount):
		return types.OutcomeStakeConcentration
	}
	return types.OutcomeSettled
}

func (e *Execution) bondDeposit(member *Member, validator types.NodeID, operation *types.Operation) {
	index, _ := member.findBalanceIndex(operation.FromNumber)
	e.overlay.addDelta(index, -operation.Amount)
	e.state.registry.editValidator(validator, func(v *Validator) { v.Bonded += operation.Amount })
	e.results.Deposits = append(e.results.Deposits, types.Posting{
		Validator: validator, Account: types.Account{Member: member.Name, Number: operation.FromNumber},
		Amount: operation.Amount, Reference: uint32(len(e.results.Outcomes)),
	})
}

func (r *Registry) sumMemberDeposits(member *Member) (bonded, stake uint64) {
	for _, index := range member.validators {
		bonded += r.Validators[index].Bonded
		stake += r.Validators[index].getStake()
	}
	return bonded, stake
}

// concentratesStake reports whether addedStake gives member a power that it lacks:
// to halt the network alone (over a third), or to finalize alone (a quorum).
func (r *Registry) concentratesStake(member *Member, addedStake uint64) bool {
	_, stake := r.sumMemberDeposits(member)
	before, beforeErr := types.NewValidatorSet(0, []types.Validator{{Stake: r.activeStake}})
	after, afterErr := types.NewValidatorSet(0, []types.Validator{{Stake: r.activeStake + addedStake}})
	if beforeErr != nil || afterErr != nil {
		// Penalties have left no stake, so any validator with a deposit may replace the set.
		return false
	}
	return after.ExceedsThird(stake+addedStake) && !before.ExceedsThird(stake) || after.IsQuorum(stake+addedStake) && !before.IsQuorum(stake)
}

// takeStakeChangeToken reports whether member may change validator's deposit now,
// and if so counts the change.
func (r *Registry) takeStakeChangeToken(member *Member, validator *Validator) bool {
	if validator.Status != StatusActive {
		return true
	}
	limitHeight := max(member.stakeLimitHeight, r.Height) + StakeChangeIntervalBlocks
	if limitHeight > r.Height+StakeChangeBurst*StakeChangeIntervalBlocks {
		return false
	}
	r.editMember(member.Name).stakeLimitHeight = limitHeight
	return true
}

func (e *Execution) withdrawDeposit(member *Member, operation *types.Operation) types.Outcome {
	genesis, registry := e.ledger.genesis, e.state.registry
	validator, outcome := registry.findBondedValidator(member, operation.Node)
	if outcome != types.OutcomeSettled {
		return outcome
	}
	amount := cmp.Or(operation.Amount, validator.Bonded)
	switch isPartial := amount < validator.Bonded; {
	case amount > validator.Bonded:
		return types.OutcomeInsufficientFunds
	case validator.Status == StatusActive && amount == registry.activeStake:
		return types.OutcomeLastValidator
	case isPartial && validator.Bonded-amount < genesis.MinDeposit:
		return types.OutcomeDepositOutOfBounds
	case isPartial && len(validator.Unbonding) == MaxPartialWithdrawals:
		return types.OutcomeLimitExceeded
	case isPartial && !registry.takeStakeChangeToken(member, validator):
		return types.OutcomeRateLimited
	}
	// The stake leaves the set with this block, so unbonding starts here.
	registry.editValidator(validator.Index, func(v *Validator) {
		v.PayoutHeight = registry.Height + genesis.UnbondingBlocks + PayoutDelayBlocks
		v.Unbonding = append(slices.Clip(v.Unbonding), Withdrawal{Amount: amount, PayoutHeight: v.PayoutHeight})
		if v.Bonded -= amount; v.Bonded == 0 {
			v.Status = StatusUnbonding
		}
	})
	return types.OutcomeSettled
}

// payWithdrawals pays the withdrawals that are due, and returns their validators.
// A block whose evidence section is full pays none, because evidence against them
// may not have fitted (rule 21).
func (e *Execution) payWithdrawals() (paidOut types.Bitmap) {
	if e.evidenceCount == types.MaxEvidencePerBlock {
		return nil
	}
	registry := e.state.registry
	isDue := func(v *Validator) bool { return len(v.Unbonding) > 0 && v.Unbonding[0].PayoutHeight <= registry.Height }
	for index := range types.NodeID(len(registry.Validators)) {
		if !isDue(&registry.Validators[index]) {
			continue
		}
		paidOut.Add(index)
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
