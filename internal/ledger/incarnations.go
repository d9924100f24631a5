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
	codeIntegers(c, &r.Parameters.MassRestartPercent, &r.sharedRegistrationHeight)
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

// CanRegisterIncarnation reports whether operation is valid at Height, apart from the rate limit. It expires
// by height and not by time, because it must work after any halt, and with a wrong clock.
func (r *Registry) CanRegisterIncarnation(operation *types.Operation) bool {
	validator, rules := r.FindValidator(operation.Node), r.NextVersion().Rules()
	if validator == nil || (validator.Status != StatusActive && validator.Status != StatusPending) {
		return false
	}
	entry := &validator.Incarnation
	hasSeenEntry := entry.Height <= operation.Height
	isRecent := operation.Height <= r.Height && r.Height-operation.Height <= rules.IncarnationRequestBlocks
	return hasSeenEntry && isRecent && operation.Incarnation != entry.Incarnation
}

func (e *IncarnationEntry) hasToken(height uint64, rules *types.Rules) bool {
	return e.limitHeight <= height+(rules.IncarnationBurst-1)*rules.IncarnationIntervalBlocks
}

// GetRegistrationHeight returns a height from which the rate limit admits a registration of validator. Validators
// without a token share one block per Rules.SharedIncarnationIntervalBlocks, which bounds the eras that they end.
func (r *Registry) GetRegistrationHeight(validator types.NodeID) uint64 {
	rules := r.NextVersion().Rules()
	if r.Validators[validator].Incarnation.hasToken(r.Height, rules) {
		return 0
	}
	return r.sharedRegistrationHeight + rules.SharedIncarnationIntervalBlocks
}

// exceedsRegistrationRate takes a registration that is otherwise valid in the block at Height.
func (r *Registry) exceedsRegistrationRate(operation *types.Operation) bool {
	return r.Height != r.sharedRegistrationHeight && r.Height < r.GetRegistrationHeight(operation.Node)
}

// registerIncarnation ends the era if the process that may approve in it changes.
func (e *Execution) registerIncarnation(operation *types.Operation) types.Outcome {
	registry := e.state.registry
	registry.editValidator(operation.Node, func(v *Validator) {
		e.endsEra = e.endsEra || (v.Incarnation.ID != operation.Incarnation.ID && registry.Set.Find(v.Index) != nil)
		entry := &v.Incarnation
		if entry.Incarnation, entry.Height = operation.Incarnation, registry.Height; entry.hasToken(entry.Height, e.rules) {
			entry.limitHeight = max(entry.limitHeight, entry.Height) + e.rules.IncarnationIntervalBlocks
		} else {
			registry.sharedRegistrationHeight = entry.Height
		}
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
	err = e.runStep(func() error {
		if !e.rules.HasIncarnations || e.signatures == nil {
			return errors.New("the block cannot have a leader's registrations")
		}
		prepared := new(e.describeAncestry()).prepareBatch(&Batch{Bytes: batch})
		defer prepared.release()
		if prepared.err != nil {
			return prepared.err
		}
		for index := range prepared.transactions {
			raw := &prepared.transactions[index]
			if !IsIncarnationRegistration(raw) || raw.HasApprovals() {
				return fmt.Errorf("transaction %d of the leader's registrations is no %s", index, types.OperationRegisterIncarnation)
			}
			e.signatures.Add(raw.Key, raw.Signature(), e.ledger.signingPrefix, raw.Body())
		}
		e.signatures.Flush()
		if included, _, _ = e.executeAdmissible(prepared); len(included) > 0 {
			e.recordBatch(sha256.Sum256(included))
		}
		return nil
	})
	return included, err
}
