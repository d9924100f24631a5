package history

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/types"
)

// blockQueries answers for one block at a time, wherever that is stored.
type blockQueries struct {
	*partitionReader
	*blockFetcher
	// Both of the above lead to these.
	*indexer
	*catalog
	// detailsTrees is keyed by height.
	detailsTrees *lru.Cache[uint64, func() (*types.DetailsTree, error)]
}

func newBlockQueries(x *indexer, blocks *blockFetcher) *blockQueries {
	detailsTrees, _ := lru.New[uint64, func() (*types.DetailsTree, error)](maxCachedDetailsTrees) // Only a size below 1 fails.
	return &blockQueries{&partitionReader{indexer: x, blocks: blocks}, blocks, x, x.catalog, detailsTrees}
}

// readStoredBlock returns the block at height from memory or from the store. It is read-only.
func (x *blockQueries) readStoredBlock(height uint64) (*types.Block, error) {
	if recent := x.published.findRecent(height); recent != nil {
		return recent.Block, nil
	}
	return x.source.ReadBlock(height)
}

// ReadBlock returns the finalized block at height, from wherever it is. It is read-only.
func (x *blockQueries) ReadBlock(height uint64) (*types.Block, error) {
	if recent := x.published.findRecent(height); recent != nil {
		return recent.Block, nil
	}
	return x.blockFetcher.ReadBlock(height)
}
