package mempool

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
)

func TestBacklogWaitsOnlyWhileOverAThirdOfTheStakeRecovers(t *testing.T) {
	c := newCluster(nil)
	setRole := func(offset int, role peers.Role) {
		c.getIngress(offset).table.SetRole(role)
		c.RunFor(2 * c.slot)
	}
	hasPublished := func() bool { return c.getIngress(1).batches.FindLastArrival(c.getDisseminator().Peer.Node) > 0 }
	setRole(2, peers.RoleRecovering)
	setRole(3, peers.RoleRecovering)
	c.getIngress(1).checkAdd(t, c.signTransfers(0, 1), nil)
	if c.RunFor(c.slot); hasPublished() {
		t.Fatal("the transaction was disseminated while half of the stake recovers")
	}
	if setRole(2, peers.RoleActive); !hasPublished() {
		t.Fatal("the transaction was not disseminated while a quarter of the stake recovers")
	}
}

func TestRoundIntervalGrowsWithTheDisseminatorsOfASmallLoad(t *testing.T) {
	c := newCluster(nil)
	n := c.getIngress(1)
	values := &n.Context.Tuning().Batches
	// One disseminator then stands for all that a term has.
	values.WideAreaBatchBytes = values.MinPeakBytes
	n.checkAdd(t, c.signTransfers(0, 1), nil)
	c.RunFor(c.slot * 7 / 8)
	smallLoadInterval := getRoundInterval(n.Context, n.batches)
	n.Context.LastBlockBytes = 16 * values.MinPeakBytes
	largeLoadInterval := getRoundInterval(n.Context, n.batches)
	if smallLoadInterval != values.MaxRoundInterval || largeLoadInterval != values.CollectionDelay {
		t.Errorf("the intervals for a small and a large load are %v and %v, expected %v and %v",
			smallLoadInterval, largeLoadInterval, values.MaxRoundInterval, values.CollectionDelay)
	}
}
