package mempool

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/types"
)

const (
	// maxBundlesPerMessage exceeds what fits in the smallest forwarding window.
	maxBundlesPerMessage = 512
	// A message ends with the bundle that reaches fullMessageBytes, and so stays within the limit of its kind.
	fullMessageBytes = 2 << 20
)

// forwardedBundle is transactions that stay together in one batch.
type forwardedBundle struct {
	sequence     uint64
	transactions []byte
}

func (b *forwardedBundle) Code(c *codec.Coder) {
	c.Uint64(&b.sequence)
	c.Bytes(&b.transactions, types.MaxBatchBytes)
}

// forwarded carries transactions from their ingress node to a disseminator.
type forwarded struct {
	// checkedHeight is the height up to which history has none of the IDs.
	checkedHeight uint64
	// After timeoutMillis the disseminator discards the bundles, and the sender forwards them to
	// another. A backlog therefore waits at ingress, and causes no second batch.
	timeoutMillis uint32
	// hasBacklog says that further transactions wait for the acknowledgment.
	hasBacklog bool
	bundles    []forwardedBundle
	// records has one element for each of bundles, or none. It is encoded only if it has any.
	records ledger.BundleList
}

func (f *forwarded) Code(c *codec.Coder) {
	c.Uint64(&f.checkedHeight)
	// hasBacklog is the timeout's lowest bit, so that all releases of version 3 have one layout.
	timeoutAndFlag := f.timeoutMillis &^ 1
	if f.hasBacklog {
		timeoutAndFlag++
	}
	c.Uint32(&timeoutAndFlag)
	f.timeoutMillis, f.hasBacklog = timeoutAndFlag&^1, timeoutAndFlag&1 == 1
	codec.Slice(c, &f.bundles, maxBundlesPerMessage)
	if c.HasInput() || len(f.records.Bundles) > 0 {
		if f.records.Code(c); len(f.records.Bundles) != len(f.bundles) {
			c.Fail(fmt.Errorf("message has %d records for %d bundles", len(f.records.Bundles), len(f.bundles)))
		}
	}
}

// acknowledgment names the batch in which a disseminator has sent a bundle.
type acknowledgment struct {
	sequence uint64
	key      broadcast.Key
}

func (a *acknowledgment) Code(c *codec.Coder) {
	c.Uint64(&a.sequence)
	a.key.Code(c)
}

type acknowledgments []acknowledgment

func (a *acknowledgments) Code(c *codec.Coder) {
	codec.Slice(c, (*[]acknowledgment)(a), maxBundlesPerMessage)
}
