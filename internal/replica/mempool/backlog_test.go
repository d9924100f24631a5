package mempool

import (
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestFloodDoesNotStarveABacklog(t *testing.T) {
	c := newCluster(nil)
	flood := c.buildFlood()
	for range 32 {
		c.deliverBundle(c.getIngress(2), flood)
	}
	n := c.getIngress(1)
	testnet.Must(0, c.addBacklog(n, 0, 3*maxForwardedBytes/2))
	c.finalizeView()
	checkEmpty(t, n.pool)
}
