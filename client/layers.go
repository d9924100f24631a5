package client

import (
	"context"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/recentset"
	"marlowe.example/marrow/internal/base/throttle"
	"marlowe.example/marrow/types"
)

// A Client embeds three layers. Each can call only the one that it embeds itself.

// nodePool sends requests, and chooses the node for each attempt.
type nodePool struct {
	config Config
	// networkHash is the genesis hash that every node must name.
	networkHash atomic.Pointer[types.Hash]
	endpoints   []*endpoint
	// preferredIndex is the index of the endpoint that calls try first.
	preferredIndex    atomic.Int32
	failbackCheckedAt atomic.Pointer[time.Time]
	outage            outageMonitor
	overloadClaim     overloadClaim
	// Reads succeed while submissions are refused, so they have their own throttle.
	readThrottle    *throttle.Throttle
	submitThrottles *lru.Cache[throttleKey, *throttle.Throttle]
	refusedCalls    atomic.Pointer[recentset.Set]
	// verifiedHeight is the highest height with a verified finality proof. No
	// node below it answers this client, so a failover never undoes a transfer.
	verifiedHeight atomic.Uint64
	// fetchProvenHeader is finalityVerifier.fetchFinalHeader, with which a probe checks a node's claimed height.
	fetchProvenHeader func(ctx context.Context, current *attempt, height uint64) (*types.Header, error)
}

// finalityVerifier proves that blocks are final, and caches the proofs.
type finalityVerifier struct {
	*nodePool
	// finalityProofs is keyed by the proofs' JSON.
	finalityProofs *lru.Cache[string, *sharedResult[types.FinalityProof]]
	// finalHeaders is keyed by height.
	finalHeaders *lru.Cache[uint64, *sharedResult[types.Header]]
	// scannedBlocks is keyed by block hash, and holds the longest scan.
	scannedBlocks       *lru.Cache[types.Hash, *sharedResult[scannedBlock]]
	checkpointSemaphore chan struct{}
}

// entryVerifier proves that entries and looked-up outcomes are in finalized blocks.
type entryVerifier struct {
	finalityVerifier
	// hasItemProofs is set if the last call of locateByItemProofs got all its proofs.
	hasItemProofs atomic.Bool
}
