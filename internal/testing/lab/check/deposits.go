package check

import (
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	// payoutDelayBlocks separates the evidence deadline from the payout (rule 23).
	payoutDelayBlocks = 12
	// A block with maxEvidencePerBlock records pays nothing out (rule 21).
	maxEvidencePerBlock = 128
)

// deposit is the replayed state of one validator.
type deposit struct {
	member  string
	balance uint64
	// penaltyHeight is 0 unless the validator is slashed.
	penaltyHeight, penaltyAmount uint64
	// unbonding maps payout heights to amounts.
	unbonding map[uint64]uint64
	// withdrawalHeights are the blocks of the run that reduced the validator's stake.
	withdrawalHeights []uint64
	// isPending marks a validator that was never in a set, so that no era proof shows its withdrawals.
	isPending bool
}

func (r *replay) getDeposit(validator types.NodeID) *deposit {
	if r.deposits[validator] == nil {
		r.deposits[validator] = &deposit{unbonding: map[uint64]uint64{}, isPending: true}
	}
	return r.deposits[validator]
}

func (r *replay) openDeposits() {
	r.deposits = map[types.NodeID]*deposit{}
	for _, validator := range r.shard.Closing.Validators.Validators {
		r.getDeposit(validator.Index).member = validator.Member
	}
	for _, validator := range r.shard.Opening.Validators.Validators {
		d := r.getDeposit(validator.Index)
		d.member, d.balance, d.isPending = validator.Member, r.parseAmount(validator.Deposit), validator.Status == "pending"
		for _, withdrawal := range validator.Withdrawals {
			d.unbonding[withdrawal.PayoutHeight] += r.parseAmount(withdrawal.Amount)
		}
	}
	for _, penalty := range r.shard.Opening.Penalties.Penalties {
		d := r.getDeposit(penalty.Validator)
		d.penaltyHeight, d.penaltyAmount = penalty.Height, r.parseAmount(penalty.Amount)
	}
}

func (r *replay) checkPenalty(block *client.Block, entry *record.Entry) {
	validator := types.NodeID(entry.From.Number)
	d := r.getDeposit(validator)
	if !r.provesOffense(validator, block.Votes.Evidence...) {
		r.honestKeys.addViolation("false penalty: block %d slashes validator %d without valid evidence", entry.Height, validator)
	}
	if d.penaltyHeight != 0 {
		r.penalties.addViolation("repeated penalty: validator %d was slashed at heights %d and %d", validator, d.penaltyHeight, entry.Height)
		return
	}
	if entry.Amount != d.balance {
		r.penalties.addViolation("the penalty of validator %d is %d, expected the whole deposit of %d", validator, entry.Amount, d.balance)
	}
	d.penaltyHeight, d.penaltyAmount = entry.Height, entry.Amount
	clear(d.unbonding)
}

// applySetChange starts the unbonding of the stake that leaves the set after header.
// added has the block's deposits.
func (r *replay) applySetChange(header *types.Header, added map[types.NodeID]uint64) {
	next := r.findSet(getEra(header)+1, header.NextSetHash)
	if next == nil {
		r.agreement.addViolation("block %d ends era %d, but no era proof leads to its next set", header.Height, getEra(header))
		return
	}
	for validator, member := range r.sets[getEra(header)][0].members {
		d, before, after := r.getDeposit(validator), member.Stake+added[validator], next.members[validator].Stake
		if after > before {
			r.reads.addViolation("block %d raises the stake of validator %d to %d, but its deposits give %d", header.Height, validator, after, before)
		} else if after < before && d.penaltyHeight == 0 {
			d.unbonding[header.Height+r.genesis.UnbondingBlocks+payoutDelayBlocks] += before - after
			d.withdrawalHeights = append(d.withdrawalHeights, header.Height)
		}
	}
	for validator := range next.members {
		r.getDeposit(validator).isPending = false
	}
}

// checkPayouts requires that block pays exactly what is due.
func (r *replay) checkPayouts(block *client.Block, paid map[types.NodeID]uint64) {
	for validator, d := range r.deposits {
		var due uint64
		for height, amount := range d.unbonding {
			if height <= block.Height && len(block.Votes.Evidence) < maxEvidencePerBlock {
				due += amount
				delete(d.unbonding, height)
			}
		}
		switch amount := paid[validator]; {
		case amount > due && d.isPending:
			r.payouts.addCount("unchecked_pending_payout_count", 1)
		case amount > due:
			r.payouts.addViolation("early payout: block %d pays %d to validator %d, but %d is due", block.Height, amount, validator, due)
		case amount < due:
			r.payouts.addViolation("missing payout: block %d pays %d to validator %d, but %d is due", block.Height, amount, validator, due)
		case due > 0:
			r.payouts.markExercised(true)
			r.payouts.recordMaximum("payout_count", float64(len(r.shard.payoutEntries)))
		}
	}
}

// compareDeposits compares the replayed deposits and penalties with those that a node lists.
func (r *replay) compareDeposits() {
	closing := r.shard.Closing
	// If every validator is slashed, the last set keeps voting.
	hasActiveValidator := slices.ContainsFunc(closing.Validators.Validators, func(v client.Validator) bool { return v.Status == "active" })
	listedCounts := map[types.NodeID]int{}
	for _, penalty := range closing.Penalties.Penalties {
		listedCounts[penalty.Validator]++
		if d := r.getDeposit(penalty.Validator); d.penaltyHeight != penalty.Height || d.penaltyAmount != r.parseAmount(penalty.Amount) {
			r.penalties.addViolation("the listed penalty of validator %d at height %d matches no first penalty entry", penalty.Validator, penalty.Height)
		}
		r.checkExportedEvidence(penalty.Validator)
	}
	for _, validator := range closing.Validators.Validators {
		d := r.getDeposit(validator.Index)
		if r.parseAmount(validator.Deposit) != d.balance {
			r.reads.addViolation("validator %d has deposit %s, but the entries give %d minor units", validator.Index, validator.Deposit, d.balance)
		}
		isSlashed, hasStake := d.penaltyHeight != 0, hasActiveValidator && r.parseAmount(validator.Stake) != 0
		if isSlashed != (validator.Status == "slashed") || (isSlashed && (hasStake || listedCounts[validator.Index] != 1)) {
			r.penalties.addViolation("validator %d has status %s, stake %s and %d listed penalties, but its penalty height is %d",
				validator.Index, validator.Status, validator.Stake, listedCounts[validator.Index], d.penaltyHeight)
		}
	}
	for _, attempt := range r.shard.operations {
		isWithdrawal := attempt.Operation.Kind == types.OperationWithdraw && attempt.Outcome.Status == types.StatusSettled
		if d := r.getDeposit(attempt.Operation.Node); isWithdrawal && !d.isPending && !slices.Contains(d.withdrawalHeights, attempt.Outcome.Height) {
			r.payouts.addViolation("the withdrawal of validator %d settled at height %d, but its stake did not decrease", attempt.Operation.Node, attempt.Outcome.Height)
		}
	}
}

func (r *replay) checkExportedEvidence(validator types.NodeID) {
	for index := range r.shard.exportedEvidence {
		exported := &r.shard.exportedEvidence[index]
		if exported.GenesisHash == r.genesisHash && slices.Contains(exported.Offenders, validator) && r.provesOffense(validator, exported.Evidence) &&
			exported.Conflict == classifyConflict(exported.Evidence.First.Link, exported.Evidence.Second.Link) {
			return
		}
	}
	r.penalties.addViolation("no exported record proves the offense of validator %d", validator)
}
