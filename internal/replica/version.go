package replica

import (
	"cmp"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// signalVersion tells the ledger which protocol version this process supports, if
// it lists another one. Of a failover pair, only the instance that votes does so.
func (r *Replica) signalVersion(finalized *ledger.Finalized) {
	self, _ := r.Peers.Self()
	registry, version := finalized.Result.Registry, cmp.Or(r.config.MaxVersion, types.MaxProtocolVersion())
	if r.Peers.Role() != peers.RoleActive || registry.Height < r.nextSignalHeight {
		return
	}
	// A signal counts for the lower versions too. In version 4, a validator without the old IDs approves no payment.
	hasIDs := r.Chain.CanCheckIDs(min(registry.Version+1, version).Rules())
	if validator := registry.FindValidator(self); registry.CanSignalVersion(validator, version) && hasIDs {
		r.nextSignalHeight = registry.Height + operationRetryBlocks
		r.submitOperation(registry, types.NewVersionSignal(self, version, registry.Height))
	}
}

// stopIfOutdated ends the process when the next block needs a newer release. It can
// execute no such block, and so votes for none. The delay lets it send the proof of
// the last block, which it may have collected.
func (r *Replica) stopIfOutdated() {
	if err := r.Chain.Registry().NextVersion().CheckSupport(); err != nil {
		r.Context.After(r.Context.Slot/8, func() { r.Context.Fail(err) })
	}
}
