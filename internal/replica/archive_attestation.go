package replica

import (
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// renewalsPerLifetime leaves an archive node most of an attestation's lifetime for an outage.
const renewalsPerLifetime = 4

// AttestArchive keeps the ledger's record of an archive node equal to the result of getAttestation,
// which must not block. The node's configuration declares failureDomain, or leaves it empty.
func (r *Replica) AttestArchive(getAttestation func() (types.ArchiveAttestation, bool), failureDomain string) {
	var nextHeight uint64
	r.Chain.Subscribe(func(finalized *ledger.Finalized) {
		registry := finalized.Result.Registry
		self, isRegistered := r.Peers.Self()
		mayAttest := isRegistered && registry.CanAttestArchive(self) && r.speaksForNode(registry)
		if !mayAttest || registry.Height < nextHeight {
			return
		}
		attestation, canAttest := getAttestation()
		if attestation.FailureDomain = failureDomain; canAttest && isAttestationDue(registry, self, attestation) {
			nextHeight = registry.Height + registry.Rules().SignalIntervalBlocks
			r.submitOperation(registry, types.NewArchiveAttestation(self, attestation, registry.Height))
		}
	})
}

// speaksForNode is false during a replay, and for an instance that is, or may yet become, the standby of a pair.
func (r *Replica) speaksForNode(registry *ledger.Registry) bool {
	isCurrent := r.Context.Now().Sub(r.config.Genesis.SlotEnd(registry.Slot)) < operationLifetime/2
	role := r.Peers.Role()
	return isCurrent && (role == peers.RoleActive || role == peers.RoleObserver)
}

func isAttestationDue(registry *ledger.Registry, self types.NodeID, attestation types.ArchiveAttestation) bool {
	record := registry.FindArchiveRecord(self)
	if record == nil {
		// A new list takes effect only once its nodes have attested, even if that is no block.
		return attestation.FirstHeight <= attestation.LastHeight || len(registry.NextArchiveNodes) > 0
	}
	renewalSlot := record.Slot + (record.ExpirySlot-record.Slot)/renewalsPerLifetime
	return record.ArchiveAttestation != attestation || registry.Slot >= renewalSlot
}
