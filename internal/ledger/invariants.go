package ledger

import (
	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// assertInvariants stops the process before it can vote for a block that has created or
// destroyed money, or whose validator set differs from the deposits.
func (e *Execution) assertInvariants() {
	// The sums are modulo 2^64, like the deltas.
	var supplyChange, reservedChange uint64
	for position := range e.overlay.deltas.countRecords() {
		if index, delta := e.overlay.deltas.getRecord(position); index < stateproof.FirstRecordIndex {
			supplyChange += delta
		} else if index >= stateproof.FirstReservedIndex && index < stateproof.FirstCountIndex {
			reservedChange += delta
		}
	}
	supplyChange += reservedChange
	heldChange := e.reservedAmount
	for position := range e.results.Later {
		if later := &e.results.Later[position]; later.Kind == types.ItemHold {
			heldChange -= later.Amount
		}
	}
	assert.That(reservedChange == heldChange, "block %d changes the reserved amounts by %d minor units, and the open holds by %d",
		e.state.height, int64(reservedChange), int64(heldChange))
	if registry := e.state.registry; registry.Revision == registry.Height {
		supplyChange += registry.sumDeposits() - e.base.registry.sumDeposits()
		registry.assertStakes()
		err := registry.Parameters.Validate()
		assert.That(err == nil, "block %d has set invalid parameters: %v", registry.Height, err)
	}
	assert.That(supplyChange == 0, "block %d changes the supply by %d minor units", e.state.height, int64(supplyChange))
}

func (r *Registry) sumDeposits() (sum uint64) {
	for index := range r.Validators {
		sum += r.Validators[index].Deposit()
	}
	return sum
}

func (r *Registry) assertStakes() {
	var stake uint64
	for index := range r.Validators {
		stake += r.Validators[index].getStake()
	}
	assert.That(stake == r.activeStake && (stake == 0 || stake == r.Set.TotalStake()),
		"after block %d, the active deposits sum to %d, activeStake is %d, and the set has %d",
		r.Height, stake, r.activeStake, r.Set.TotalStake())
}
