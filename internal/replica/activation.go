package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/assert"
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
	if finalized.Result.Registry.NextVersion().Rules().HasIncarnations && !r.Consensus.IsRegistered() &&
		validator.Key == r.config.ValidatorKey.PublicKey() {
		return // Its stake would count as lost until its registration.
	}
	r.nextActivationHeight = header.Height + operationRetryBlocks
	if validator.Key != r.config.ValidatorKey.PublicKey() {
		r.Context.Logger.Error("the validator key is not the registered one, so the validator stays pending", "validator", self)
		return
	}
	activation := types.NewActivation(self, header.Height)
	r.submitOperation(finalized.Result.Registry, activation)
}

// signOperation appends a suffix to operation.ID, and signs it with the transport key. registry is the finalized one.
func (r *Replica) signOperation(registry *ledger.Registry, operation *types.Operation) []byte {
	// Every key of the member could use up an ID that it can predict. Each process of the key has its own IDs.
	const suffixBytes = 8
	prefix := binary.BigEndian.AppendUint64(types.EncodeInDomain("operation-id", &r.Context.GenesisHash), r.config.InstanceID)
	secret := r.config.TransportKey.SignMessage(append(prefix, operation.ID...))
	digest := sha256.Sum256(secret[:])
	operation.ID += fmt.Sprintf(":%x", digest[:suffixBytes])
	transaction := types.Transaction{
		Member:    registry.FindNodeMember(operation.Node),
		Expiry:    r.config.Genesis.SlotEnd(registry.Slot).Add(operationLifetime),
		Operation: operation,
	}
	signed, err := transaction.Sign(r.Context.GenesisHash, r.config.TransportKey)
	assert.That(err == nil, "the own operation %s is invalid: %v", operation.Kind, err)
	return signed
}

// submitOperation passes the result of signOperation to the mempool.
func (r *Replica) submitOperation(registry *ledger.Registry, operation *types.Operation) {
	raw, _, err := types.ParseRawTransaction(r.signOperation(registry, operation))
	if err == nil {
		err = r.Pool.Add([]types.RawTransaction{raw}, registry.Height)[0]
	}
	if err != nil {
		r.Context.Logger.Warn("operation was not submitted", "kind", operation.Kind, "node", operation.Node, "error", err)
	}
}
