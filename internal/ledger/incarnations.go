package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// IncarnationEntry is a validator's registered incarnation (rule 12). Its ID is constant within an era of which
// the validator is a member, and zero until the first registration.
type IncarnationEntry struct {
	types.Incarnation
	// Height is that of the block that has registered it.
	Height uint64
	// limitHeight is the height at which the validator's whole burst of registrations is available again.
	limitHeight uint64
}

// codeIncarnations is the layout of what Rules.HasIncarnations adds to the registry section.
func (r *registryRecord) codeIncarnations(c *codec.Coder) {
	c.Uint64(&r.Parameters.MassRestartPercent)
	for index := range r.Validators {
		entry := &r.Validators[index].Incarnation
		entry.Code(c)
		codeIntegers(c, &entry.Height, &entry.limitHeight)
	}
}

// GetPermitThresholds returns those of the era of Set.
func (r *Registry) GetPermitThresholds() types.PermitThresholds {
	thresholds := types.PermitThresholds{Set: r.Set, MassRestartPercent: r.Parameters.MassRestartPercent}
	if r.NextVersion().Rules().HasIncarnations && !r.Rules().HasIncarnations {
		thresholds.MassRestartPercent = types.DefaultMassRestartPercent
	}
	return thresholds
}

// SumPersistentStake returns the stake in Set whose registered incarnation has a persistent digest store.
func (r *Registry) SumPersistentStake() (stake uint64) {
	for _, validator := range r.Set.Validators() {
		if r.Validators[validator.Index].Incarnation.IsPersistent {
			stake += validator.Stake
		}
	}
	return stake
}

// CanRegisterIncarnation reports whether a block at Height may include operation. A registration expires
// by height and not by time, because it must work after any halt, and with a wrong clock.
func (r *Registry) CanRegisterIncarnation(operation *types.Operation) bool {
	validator, rules := r.FindValidator(operation.Node), r.NextVersion().Rules()
	if validator == nil || (validator.Status != StatusActive && validator.Status != StatusPending) {
		return false
	}
	entry := &validator.Incarnation
	hasSeenEntry := entry.Height <= operation.Height
	isRecent := operation.Height <= r.Height && r.Height-operation.Height <= rules.IncarnationRequestBlocks
	hasToken := entry.limitHeight <= r.Height+(rules.IncarnationBurst-1)*rules.IncarnationIntervalBlocks
	return hasSeenEntry && isRecent && hasToken && operation.Incarnation != entry.Incarnation
}

// registerIncarnation ends the era if the process that may approve in it changes.
func (e *Execution) registerIncarnation(operation *types.Operation) types.Outcome {
	registry := e.state.registry
	registry.editValidator(operation.Node, func(v *Validator) {
		e.endsEra = e.endsEra || (v.Incarnation.ID != operation.Incarnation.ID && registry.Set.Find(v.Index) != nil)
		limitHeight := max(v.Incarnation.limitHeight, registry.Height) + e.rules.IncarnationIntervalBlocks
		v.Incarnation = IncarnationEntry{Incarnation: operation.Incarnation, Height: registry.Height, limitHeight: limitHeight}
	})
	return types.OutcomeSettled
}

// IsIncarnationRegistration reports whether raw is a register_incarnation operation.
func IsIncarnationRegistration(raw *types.RawTransaction) bool {
	return raw.IsOperation && decodeOperation(raw).Kind == types.OperationRegisterIncarnation
}

// FilterRegistrations is like FilterBatch for the registrations of incarnations that a leader has collected
// itself. Their IDs need no lookup, because execution remembers them for longer than they are valid.
// Finish checks the signatures.
func (e *Execution) FilterRegistrations(batch []byte) (included []byte, err error) {
	e.ledger.flush()
	defer e.ledger.scratch.releaseInput()
	err = e.runStep(func() error {
		if !e.rules.HasIncarnations || e.signatures == nil {
			return errors.New("the block cannot have a leader's registrations")
		}
		transactions, err := e.ledger.scratch.parseBatch(batch, nil)
		if err != nil {
			return err
		}
		for index := range transactions {
			raw := &transactions[index]
			if !IsIncarnationRegistration(raw) || raw.HasApprovals() {
				return fmt.Errorf("transaction %d of the leader's registrations is no %s", index, types.OperationRegisterIncarnation)
			}
			e.signatures.Add(raw.Key, raw.Signature(), e.ledger.signingPrefix, raw.Body())
		}
		e.signatures.Flush()
		if included, _, _ = e.executeAdmissible(&Batch{Bytes: batch}, transactions); len(included) > 0 {
			e.recordBatch(sha256.Sum256(included))
		}
		return nil
	})
	return included, err
}
