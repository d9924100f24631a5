package replica

import (
	"crypto/sha256"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

const (
	operationRetryBlocks = 30
	operationLifetime    = time.Minute
)

// activateIfPending asks for a registered validator's stake to count, once its
// node has caught up and can sign with the registered key.
func (r *Replica) activateIfPending(finalized *ledger.Finalized) {
	header := &finalized.Block.Header
	self, isRegistered := r.Peers.Self()
	if !isRegistered || r.Peers.Role() != peers.RoleObserver || r.config.ValidatorKey == nil || header.Height < r.nextActivationHeight {
		return
	}
	validator := finalized.Result.Registry.FindValidator(self)
	if validator == nil || validator.Status != ledger.StatusPending {
		return
	}
	if !r.Chain.CanCheckIDs(finalized.Result.Registry.NextVersion().Rules()) {
		return // Its stake would count, and approve no payment.
	}
	r.nextActivationHeight = header.Height + operationRetryBlocks
	if validator.Key != r.config.ValidatorKey.PublicKey() {
		r.Context.Logger.Error("the validator key is not the registered one, so the validator stays pending", "validator", self)
		return
	}
	r.submitOperation(finalized.Result.Registry, validator, types.NewActivation(self, header.Height))
}

// submitOperation signs operation with the transport key. registry is the finalized one.
func (r *Replica) submitOperation(registry *ledger.Registry, validator *ledger.Validator, operation *types.Operation) {
	// Every key of the member could use up an ID that it can predict.
	const suffixBytes = 8
	secret := r.config.TransportKey.SignMessage(append(types.EncodeInDomain("operation-id", &r.Context.GenesisHash), operation.ID...))
	digest := sha256.Sum256(secret[:])
	operation.ID += fmt.Sprintf(":%x", digest[:suffixBytes])
	transaction := types.Transaction{
		Member:    validator.Member,
		Expiry:    r.config.Genesis.SlotEnd(registry.Slot).Add(operationLifetime),
		Operation: operation,
	}
	signed, err := transaction.Sign(r.Context.GenesisHash, r.config.TransportKey)
	var raw types.RawTransaction
	if err == nil {
		raw, _, err = types.ParseRawTransaction(signed)
	}
	if err == nil {
		err = r.Pool.Add([]types.RawTransaction{raw}, registry.Height)[0]
	}
	if err != nil {
		r.Context.Logger.Warn("operation was not submitted", "kind", operation.Kind, "validator", validator.Index, "error", err)
	}
}
