package peers

import "testing"

func expectHeightClaim(t *testing.T, description string, actual, expected HeightClaim) {
	t.Helper()
	if actual != expected {
		t.Errorf("claim of %s is %+v, expected %+v", description, actual, expected)
	}
}

func TestSilentValidatorKeepsItsClaimedHeight(t *testing.T) {
	t.Parallel()
	network, nodes := connectNodes(0, 1)
	nodes[0].table.SetHeight(nodes[1].Peer, 50)
	expectHeightClaim(t, "a validator that answers", nodes[0].table.GetHeightClaim(1, 1), HeightClaim{Height: 50, IsAnswering: true, IsComplete: true})
	nodes[1].Stop()
	nodes[0].table.Probe(1)
	network.RunFor(slot)
	expectHeightClaim(t, "a silent validator", nodes[0].table.GetHeightClaim(1, 1), HeightClaim{Height: 50})
}

func TestHeightClaimOfAPairNeedsBothInstances(t *testing.T) {
	t.Parallel()
	network, validator, primary, standby := connectPair()
	primary.table.SetRole(RoleActive)
	standby.table.SetRole(RoleStandby)
	network.RunFor(slot / 8)
	for _, node := range []testNode{validator, standby} {
		node.table.SetHeight(primary.Peer, 50)
		expectHeightClaim(t, "both instances", node.table.GetHeightClaim(1, 1), HeightClaim{Height: 50, IsAnswering: true, IsComplete: true})
		node.table.Remove(primary.Peer)
		expectHeightClaim(t, "only the standby", node.table.GetHeightClaim(1, 1), HeightClaim{IsAnswering: true})
	}
	primary.table.Remove(standby.Peer)
	expectHeightClaim(t, "only the primary", primary.table.GetHeightClaim(1, 1), HeightClaim{IsAnswering: true})
}

func TestHeightClaimOfARegisteredPairNeedsItsStoppedStandby(t *testing.T) {
	t.Parallel()
	_, nodes := connectNodes(0, 1)
	nodes[0].table.SetHeight(nodes[1].Peer, 50)
	expectHeightClaim(t, "only the primary", nodes[0].table.GetHeightClaim(1, 2), HeightClaim{Height: 50, IsAnswering: true})
}

func TestHeightClaimNeedsAnInstanceForEachAddress(t *testing.T) {
	t.Parallel()
	network, validator, primary, standby := connectPair()
	primary.table.SetRole(RoleActive)
	standby.table.SetRole(RoleStandby)
	network.RunFor(slot / 8)
	expectHeightClaim(t, "two of three hosts", validator.table.GetHeightClaim(1, 3), HeightClaim{IsAnswering: true})
}

func TestHeightClaimOfAPairOmitsItsSilentStandby(t *testing.T) {
	t.Parallel()
	network, validator, primary, standby := connectPair()
	primary.table.SetRole(RoleActive)
	standby.table.SetRole(RoleStandby)
	network.RunFor(stallSlots * slot)
	validator.table.ProbeSecondaryInstances()
	network.RunFor(slot)
	expectHeightClaim(t, "a pair that answers", validator.table.GetHeightClaim(1, 2), HeightClaim{IsAnswering: true, IsComplete: true})
	standby.Stop()
	validator.table.ProbeSecondaryInstances()
	network.RunFor(slot)
	expectHeightClaim(t, "a pair with a silent standby", validator.table.GetHeightClaim(1, 2), HeightClaim{IsAnswering: true})
}
