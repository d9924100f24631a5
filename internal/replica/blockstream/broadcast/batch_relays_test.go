package broadcast

import (
	"testing"

	"marlowe.example/marrow/types"
)

func TestBusyDisseminatorRelaysNoBatchesAlsoAmongManySigners(t *testing.T) {
	_, leader, others := startValidators()
	b := leader.broadcaster.Broadcaster
	holdBatches := func(signer types.NodeID, count int) {
		for index := range count {
			message := &batchMessage{transactions: make([]byte, b.tuning.BundleBytes)}
			message.signer = signer
			b.holdBatch(Key{byte(signer), byte(index)}, &heldItem{batch: message})
		}
	}
	all, busy := b.listBatchRelays(), others[0].Peer.Node
	for _, signer := range others[:len(others)/2] {
		holdBatches(signer.Peer.Node, 1)
	}
	if relays := b.listBatchRelays(); relays.Count() != all.Count() {
		t.Errorf("%d of %d validators relay beside many equal signers, expected all", relays.Count(), all.Count())
	}
	holdBatches(busy, 2*b.tuning.BytesPerDisseminator/b.tuning.BundleBytes+1)
	if relays := b.listBatchRelays(); relays.Has(busy) || relays.Count() != all.Count()-1 {
		t.Errorf("the relays are %v, expected all but %d", relays, busy)
	}
}
