// Package tuning holds the replica's delays and limits. They affect speed and the use of
// resources, but never safety, and nodes need not agree on them. Values on which nodes
// must agree are in types.Rules, or beside the messages that they bound.
package tuning

import "time"

// Values are the tuning values of one replica. Simulations reduce them to reach the limits.
type Values struct {
	Peers     Peers
	Topology  Topology
	Views     Views
	Fencing   Fencing
	Recovery  Recovery
	Batches   Batches
	Admission Admission
	Fetch     Fetch
}

// NewDefaults returns the values for a network whose slots last for slot.
func NewDefaults(slot time.Duration) *Values {
	return &Values{
		Peers:     newPeers(slot),
		Topology:  newTopology(slot),
		Views:     newViews(slot),
		Fencing:   newFencing(slot),
		Recovery:  newRecovery(slot),
		Batches:   newBatches(slot),
		Admission: newAdmission(slot),
		Fetch:     newFetch(slot),
	}
}
