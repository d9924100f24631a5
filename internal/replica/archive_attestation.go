package replica

import (
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// renewalsPerLifetime leaves an archive node most of an attestation's lifetime for an outage.
const renewalsPerLifetime = 4

// AttestedStore is the node's copy of the blocks. Its methods must not block.
type AttestedStore interface {
	// GetAttestation returns false if the node cannot attest.
	GetAttestation() (types.ArchiveAttestation, bool)
	// SetPendingHeights gets the heights of the attestations that a block may yet include.
	SetPendingHeights(interval.Set)
}

// pendingAttestation was signed at the finalized height, and no block has included it.
type pendingAttestation struct {
	types.ArchiveAttestation
	height uint64
	expiry time.Time
}

type pendingAttestations []pendingAttestation

// removeResolved returns those that remain after the block of registry, which ends at blockTime.
func (p pendingAttestations) removeResolved(registry *ledger.Registry, self types.NodeID, blockTime time.Time) pendingAttestations {
	if record := registry.FindArchiveRecord(self); record != nil && record.Height == registry.Height {
		// Of several equal ones, those that expire last remain.
		if index := slices.IndexFunc(p, func(pending pendingAttestation) bool {
			return pending.ArchiveAttestation == record.ArchiveAttestation && pending.height < record.Height
		}); index >= 0 {
			p = slices.Delete(p, index, index+1)
		}
	}
	return slices.DeleteFunc(p, func(pending pendingAttestation) bool { return blockTime.After(pending.expiry) })
}

func (p pendingAttestations) listHeights() (heights interval.Set) {
	for _, pending := range p {
		heights = heights.Add(interval.New(pending.FirstHeight, pending.LastHeight))
	}
	return heights
}

// AttestArchive keeps the ledger's record of an archive node equal to the attestation of store.
// The node's configuration declares failureDomain, or leaves it empty.
func (r *Replica) AttestArchive(store AttestedStore, failureDomain string) {
	var nextHeight uint64
	var pending pendingAttestations
	if r.Store.Tip().Header.Height > 0 {
		// The previous process may have submitted any attestation.
		allHeights := types.ArchiveAttestation{FirstHeight: 1, LastHeight: math.MaxUint64}
		pending = append(pending, pendingAttestation{ArchiveAttestation: allHeights, expiry: r.Context.Now().Add(operationLifetime)})
		store.SetPendingHeights(pending.listHeights())
	}
	r.Chain.Subscribe(func(finalized *ledger.Finalized) {
		registry := finalized.Result.Registry
		self, isRegistered := r.Peers.Self()
		blockTime := r.config.Genesis.SlotEnd(registry.Slot)
		pending = pending.removeResolved(registry, self, blockTime)
		defer func() { store.SetPendingHeights(pending.listHeights()) }()
		mayAttest := isRegistered && registry.CanAttestArchive(self) && r.speaksForNode(registry)
		if !mayAttest || registry.Height < nextHeight {
			return
		}
		attestation, canAttest := store.GetAttestation()
		if attestation.FailureDomain = failureDomain; canAttest && isAttestationDue(registry, self, attestation) {
			nextHeight = registry.Height + registry.Rules().SignalIntervalBlocks
			pending = append(pending, pendingAttestation{attestation, registry.Height, blockTime.Add(operationLifetime)})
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
