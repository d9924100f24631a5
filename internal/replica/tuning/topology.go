package tuning

import "time"

// Topology tunes the connections of a network without a full mesh.
type Topology struct {
	// Degree is the mean number of a node's neighbors. Unlike other values, all nodes must have the same.
	Degree int
	// Every node is connected to the HubCount largest validators.
	HubCount int
	// LeaseDuration is how long a requested connection is redialed. A connection that neither end needs
	// closes after IdleLifetime.
	LeaseDuration, IdleLifetime time.Duration
	// Every node dials the leaders of UrgentViewCount views from the current one, and of the next era's first views.
	// It dials a later leader up to SpreadViewCount views earlier, by its own ID, to spread the handshakes.
	UrgentViewCount, SpreadViewCount int
	// After WideningDelay without a new block, a node dials the other validators by descending stake,
	// one per WideningInterval. It does so more slowly while its host is busy.
	WideningDelay, WideningInterval time.Duration
	// A validator that is not observed is healthy if one of the last RecentVoteBlocks blocks has its vote.
	RecentVoteBlocks uint64
}

func newTopology(slot time.Duration) Topology {
	return Topology{
		Degree:           48,
		HubCount:         8,
		LeaseDuration:    4 * slot,
		IdleLifetime:     64 * slot,
		UrgentViewCount:  4,
		SpreadViewCount:  6,
		WideningDelay:    3 * slot,
		WideningInterval: slot / 32,
		RecentVoteBlocks: 4,
	}
}
