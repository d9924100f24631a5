package replica

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

func TestUnchangedAttestationIsRenewedAfterSixHours(t *testing.T) {
	c := testchain.New(testnet.New(testnet.Config{}))
	attestation := types.ArchiveAttestation{FirstHeight: 1, Store: types.StoreID{1}}
	c.AppendBlock(c.SignTransaction(c.TransportKeys[0], types.Transaction{
		Member: "member-0", Expiry: c.ComputeExpiry(1), Operation: types.NewArchiveAttestation(0, attestation, 0),
	}))
	const renewalSlot = 1 + 6*3600/2
	for _, slot := range []uint64{renewalSlot - 1, renewalSlot} {
		registry := c.AppendBlockAt(slot, nil).Result.Registry
		if isDue := isAttestationDue(registry, 0, attestation); isDue != (slot == renewalSlot) {
			t.Errorf("in slot %d the renewal is due: %t, expected it from slot %d on", slot, isDue, renewalSlot)
		}
	}
}

func TestAttestationIsPendingUntilItIsIncludedOrExpired(t *testing.T) {
	c := testchain.New(testnet.New(testnet.Config{}))
	earlier := types.ArchiveAttestation{FirstHeight: 1, LastHeight: 1, Store: types.StoreID{1}}
	later := types.ArchiveAttestation{FirstHeight: 2, LastHeight: 2, Store: types.StoreID{1}}
	expiry := c.Genesis.SlotEnd(10)
	pending := pendingAttestations{{earlier, 1, expiry}, {later, 2, expiry}}
	c.AppendBlock()
	c.AppendBlock()
	registry := c.AppendBlock(c.SignTransaction(c.TransportKeys[0], types.Transaction{
		Member: "member-0", Expiry: expiry, Operation: types.NewArchiveAttestation(0, later, 2),
	})).Result.Registry
	if pending = pending.removeResolved(registry, 0, expiry); len(pending) != 1 || pending[0].ArchiveAttestation != earlier {
		t.Fatalf("pending are %+v, expected the attestation that the later one has overtaken", pending)
	}
	if pending = pending.removeResolved(registry, 0, c.Genesis.SlotEnd(11)); len(pending) > 0 {
		t.Errorf("pending are %+v after the expiry, expected none", pending)
	}
}
