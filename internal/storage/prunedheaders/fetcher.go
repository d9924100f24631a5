// Package prunedheaders leaves old headers, votes and finality proofs to the archive nodes, and reads them from there.
// A fetched header is verified by its path to the history root of a header that the node keeps.
package prunedheaders

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
)

const (
	maxCachedHeaders = 1024
	// maxRequestsPerSlot bounds the queries that peers can cause. A fork report needs up to three headers.
	maxRequestsPerSlot = 4
)

var errNotConnected = errors.New("the node is still starting")

// Transport reaches the archive nodes.
type Transport struct {
	// Fetch passes their results of prover.ProveHeader to verify, until that accepts one.
	Fetch func(height, historyHeight uint64, verify func(reply []byte) error) error
	// OnRequest, unless nil, is called when FetchRequested has work.
	OnRequest func()
}

// Fetcher is safe for concurrent use.
type Fetcher struct {
	store   *blockstore.Store
	prover  *prover.Prover
	getSlot func() uint64
	cache   *lru.Cache[uint64, *blockstore.ProvenHeader]

	// mutex guards the remaining fields.
	mutex     sync.Mutex
	transport Transport
	// requestedHeights wait for FetchRequested. requestCount counts those of requestSlot.
	requestedHeights []uint64
	requestSlot      uint64
	requestCount     int
}

// NewFetcher takes a prover of store, and a function that returns the slot of the wall clock.
// Only the non-blocking view calls that.
func NewFetcher(store *blockstore.Store, proofs *prover.Prover, getSlot func() uint64) *Fetcher {
	cache, _ := lru.New[uint64, *blockstore.ProvenHeader](maxCachedHeaders) // Only a size below 1 fails.
	return &Fetcher{store: store, prover: proofs, getSlot: getSlot, cache: cache}
}

// Connect sets the transport. Until then every fetch fails.
func (f *Fetcher) Connect(transport Transport) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.transport = transport
}

// GetBlockingView returns a view whose reads wait for the archive nodes.
func (f *Fetcher) GetBlockingView() *blockstore.View {
	return &blockstore.View{Store: f.store, Source: f.readHeader}
}

// GetNonBlockingView returns a view for the replica's lanes. The first read of a pruned header fails and requests it,
// so that a later one succeeds, as for a header that backfill has yet to fetch.
func (f *Fetcher) GetNonBlockingView() *blockstore.View {
	return &blockstore.View{Store: f.store, Source: f.peekHeader}
}

// ProveHeader answers another node's Transport.Fetch from the disk.
func (f *Fetcher) ProveHeader(height, historyHeight uint64) (*blockstore.ProvenHeader, error) {
	return f.prover.ProveHeader(height, historyHeight)
}

// NewPathReader is that of the prover, for all heights. Its reads wait for the archive nodes.
func (f *Fetcher) NewPathReader(laterHeight uint64) *prover.PathReader {
	return f.prover.WithBlocks(f.GetBlockingView()).NewPathReader(laterHeight)
}

func (f *Fetcher) readHeader(height uint64) (*blockstore.ProvenHeader, error) {
	if proven, isCached := f.cache.Get(height); isCached {
		return proven, nil
	}
	firstHeight := f.store.FirstHeaderHeight()
	proven, err := f.fetchHeader(height, firstHeight)
	if err == nil {
		f.cache.Add(height, proven)
	} else if f.store.FirstHeaderHeight() > firstHeight {
		return f.readHeader(height) // The header that verifies the reply may have been pruned meanwhile.
	}
	return proven, err
}

// fetchHeader returns a header whose path suffices while the store's FirstHeaderHeight is at least firstHeight.
func (f *Fetcher) fetchHeader(height, firstHeight uint64) (proven *blockstore.ProvenHeader, _ error) {
	f.mutex.Lock()
	fetch := f.transport.Fetch
	f.mutex.Unlock()
	historyHeight, err := f.prover.SelectHistoryHeight(firstHeight), errNotConnected
	if fetch != nil {
		err = fetch(height, historyHeight, func(reply []byte) error {
			proven = new(blockstore.ProvenHeader)
			if err := codec.Decode(reply, proven); err != nil {
				return err
			}
			return f.prover.VerifyHeader(proven, height, historyHeight)
		})
	}
	if err != nil {
		return nil, fmt.Errorf("block %d: %w: %w", height, blockstore.ErrHeaderPruned, err)
	}
	return proven, nil
}

func (f *Fetcher) peekHeader(height uint64) (*blockstore.ProvenHeader, error) {
	if proven, isCached := f.cache.Get(height); isCached {
		return proven, nil
	}
	if notify := f.requestHeader(height); notify != nil {
		notify()
	}
	return nil, fmt.Errorf("block %d: %w", height, blockstore.ErrHeaderPruned)
}

// requestHeader returns Transport.OnRequest if it has queued height.
func (f *Fetcher) requestHeader(height uint64) (notify func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slot := f.getSlot(); slot != f.requestSlot {
		f.requestSlot, f.requestCount = slot, 0
	}
	isFull := max(f.requestCount, len(f.requestedHeights)) >= maxRequestsPerSlot
	if isFull || slices.Contains(f.requestedHeights, height) {
		return nil
	}
	f.requestedHeights, f.requestCount = append(f.requestedHeights, height), f.requestCount+1
	return f.transport.OnRequest
}

// FetchRequested fetches the headers that the non-blocking view has lacked.
func (f *Fetcher) FetchRequested() {
	f.mutex.Lock()
	heights := f.requestedHeights
	f.requestedHeights = nil
	f.mutex.Unlock()
	for _, height := range heights {
		_, _ = f.readHeader(height) // The next read requests it again.
	}
}
