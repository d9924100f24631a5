package client

import (
	"sync"
	"time"
)

const (
	// While a node claims that the network is overloaded, one of overloadedAttemptsPerFailover attempts goes to another.
	overloadedAttemptsPerFailover = 8
	// A claim that no other node has repeated for maxUnconfirmedDuration is ignored once others have served maxClaimRefutations such calls.
	maxUnconfirmedDuration, maxClaimRefutations = 4 * time.Second, 8
	// overloadClaimExpiry exceeds failbackInterval, so that a false claim stays ignored after a failback.
	overloadClaimExpiry = time.Minute
)

// overloadClaim is the latest sequence of problems with IsNetworkWide that have all come from one node. The flag has no proof,
// and a count per call cannot bound it, because newer calls take all retries. It is safe for concurrent use.
type overloadClaim struct {
	mutex                                    sync.Mutex
	nodeIndex, refusalCount, refutationCount int
	startedAt, updatedAt                     time.Time
}

// recordClaim records a problem with IsNetworkWide from the node at nodeIndex.
func (o *overloadClaim) recordClaim(nodeIndex int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if nodeIndex != o.nodeIndex || time.Since(o.updatedAt) > overloadClaimExpiry {
		o.nodeIndex, o.refusalCount, o.refutationCount, o.startedAt = nodeIndex, 0, 0, time.Now()
	}
	o.updatedAt = time.Now()
}

// recordSuccess records that the node at nodeIndex has served a call that a claim had delayed.
func (o *overloadClaim) recordSuccess(nodeIndex int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if nodeIndex != o.nodeIndex {
		o.refutationCount++
	}
}

// countRefusal counts a refusal by a node that has a recent claim. isCredible says that the claim may keep the
// call at its node, and needsConfirmation that this call should ask another node nevertheless.
func (o *overloadClaim) countRefusal() (isCredible, needsConfirmation bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.startedAt) < maxUnconfirmedDuration {
		return true, false
	}
	o.refusalCount++
	return o.refutationCount < maxClaimRefutations, o.refusalCount%overloadedAttemptsPerFailover == 0
}
