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
