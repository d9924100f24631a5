package history

import (
	"crypto/sha256"
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

// heightQuery asks for the block at height, its results or its summary.
type heightQuery struct {
	kind   queryKind
	height uint64
}

func (q *heightQuery) Code(c *codec.Coder)        { c.Uint64(&q.height) }
func (q *heightQuery) getKind() queryKind         { return q.kind }
func (q *heightQuery) getHeights() interval.Range { return interval.New(q.height, q.height) }

func (q *heightQuery) answer(x *Index) (codec.Value, error) {
	switch q.kind {
	case querySummary:
		summary, err := x.ReadSummary(q.height)
		return &summary, err
	case queryResults:
		excerpt, err := x.ReadExcerpt(q.height, nil, 0)
		if err != nil {
			return nil, err
		}
		return (*resultsExcerpt)(excerpt), nil
	}
	return x.ReadOwnBlock(q.height)
}

// resultsExcerpt is the answer to queryResults. Its Results is not nil.
type resultsExcerpt types.BlockExcerpt

func (e *resultsExcerpt) Code(c *codec.Coder) {
	if e.Results.Code(c); c.HasInput() || e.LaterHash != (types.Hash{}) {
		e.LaterHash.Code(c)
	}
}

// Code defines the binary layout, on which archive nodes of all releases must agree. In place of SettledCount, it has
// the number of transfers and operations whose first outcome is settled.
func (s *Summary) Code(c *codec.Coder) {
	codeCounts := func(counts ...*int) {
		for _, count := range counts {
			value := uint32(*count)
			c.Uint32(&value)
			*count = int(value)
		}
	}
	s.Header.Code(c)
	settledItemCount := s.TransferCount + s.OperationCount - s.RejectedCount - s.DuplicateCount - s.OpenedCount
	codeCounts(&s.TransactionCount, &s.TransactionBytes, &s.TransferCount, &s.OperationCount, &s.SecondaryIDCount,
		&settledItemCount, &s.RejectedCount, &s.DuplicateCount, &s.EntryCount, &s.PenaltyCount)
	if c.HasInput() || s.OpenedCount+s.ClosedCount > 0 {
		codeCounts(&s.OpenedCount, &s.ClosedCount)
	}
}

// decodeBlock returns the block of header.
func decodeBlock(encoded []byte, header *types.Header) (*types.Block, error) {
	block := new(types.Block)
	if err := codec.Decode(encoded, block); err != nil {
		return nil, err
	}
	if block.Header != *header {
		return nil, errors.New("its block has another header")
	}
	return block, block.CheckBody()
}

// blockFetcher reads blocks, or their parts, that the node may have only through the archive nodes.
type blockFetcher struct {
	*ownArchive
	remote remoteState
}

// fetchVerified passes the own header at q's height, and the replies of archive nodes, to verify.
func (x *blockFetcher) fetchVerified(q *heightQuery, verify func(reply []byte, header *types.Header) error) error {
	header, err := x.allHeaders.ReadHeader(q.height)
	if err != nil {
		return x.explainFailure(q.height, err)
	}
	return wrapRemoteError(q, x.options.Network.FetchVerified(x.lifetime, encodeQuery(q), func(reply []byte) error {
		return verify(reply, header)
	}))
}

// ReadBlock returns the finalized block at height, from the store, the own archive or an archive node.
func (x *blockFetcher) ReadBlock(height uint64) (*types.Block, error) {
	// The same request often reads the batches of the last block next.
	block := x.remote.lastBlock.Load()
	if block != nil && block.Header.Height == height {
		return block, nil
	}
	block, err := x.ReadOwnBlock(height)
	if err == nil || height > x.source.PrunedHeight() || !x.getRole().Archived.Contains(height) {
		return block, err
	}
	if err := x.fetchVerified(&heightQuery{queryBlock, height}, func(reply []byte, header *types.Header) error {
		block, err = decodeBlock(reply, header)
		return err
	}); err != nil {
		return nil, err
	}
	x.remote.lastBlock.Store(block)
	return block, nil
}

func (x *blockFetcher) fetchRemoteBatch(height uint64, batchIndex int) ([]byte, error) {
	block, err := x.ReadBlock(height)
	if err != nil {
		return nil, err
	}
	return block.Batches[batchIndex], nil
}

func (x *blockFetcher) fetchRemoteBatchHashes(height uint64) (hashes []types.Hash, _ error) {
	block, err := x.ReadBlock(height)
	if err != nil {
		return nil, err
	}
	for _, batch := range block.Batches {
		hashes = append(hashes, sha256.Sum256(batch))
	}
	return hashes, nil
}

func (x *blockFetcher) fetchRemoteSummary(height uint64) (summary Summary, _ error) {
	if err := x.fetchAgreed(&heightQuery{querySummary, height}, &summary); err != nil || summary.EntryCount == 0 {
		return summary, err
	}
	excerpt, err := x.fetchRemoteExcerpt(height, nil)
	if err == nil {
		summary.SettledCount = countSettledPayments(summary.EntryCount, excerpt.Results)
	}
	return summary, err
}

// fetchRemoteExcerpt returns nil if the excerpt needs more of the block than its results.
func (x *blockFetcher) fetchRemoteExcerpt(height uint64, entryIndexes []uint32) (excerpt *types.BlockExcerpt, _ error) {
	err := x.fetchVerified(&heightQuery{queryResults, height}, func(reply []byte, header *types.Header) error {
		results := new(types.Results)
		candidate := &types.BlockExcerpt{Results: results}
		if err := codec.Decode(reply, (*resultsExcerpt)(candidate)); err != nil {
			return err
		} else if err := candidate.CheckParts(header); err != nil {
			return err
		}
		isItem := func(index uint32) bool { return index-results.GetEntryIndex(0) < uint32(len(results.Outcomes)) }
		hasNoDetails := header.Rules().HasDetailsRoot && results.DetailsRoot == types.Hash{}
		if hasNoDetails || !slices.ContainsFunc(entryIndexes, isItem) {
			excerpt = candidate
		}
		return nil
	})
	return excerpt, err
}
