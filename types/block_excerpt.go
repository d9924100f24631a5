package types

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
)

// BlockExcerpt has parts of a block that its header proves without the rest.
type BlockExcerpt struct {
	// Results may be nil.
	Results *Results
	// BatchHashes has the SHA-256 of each batch of the block, unless Batches is empty.
	BatchHashes []Hash
	Batches     [][]byte
}

// Code defines the binary layout.
func (e *BlockExcerpt) Code(c *codec.Coder) {
	codec.Optional(c, &e.Results)
	codec.Slice(c, &e.BatchHashes, MaxBatchesPerBlock)
	codec.SliceFunc(c, &e.Batches, MaxBatchesPerBlock, func(batch *[]byte) { c.Bytes(batch, MaxBatchBytes) })
}

// CheckParts reports whether the results and the batches belong to the block with header.
func (e *BlockExcerpt) CheckParts(header *Header) error {
	if e.Results != nil && e.Results.Hash() != header.ResultsHash {
		return fmt.Errorf("the results of block %d do not match its header", header.Height)
	}
	var transactionsHash Hash
	for _, batchHash := range e.BatchHashes {
		transactionsHash = ExtendTransactionsHashWithDigest(transactionsHash, batchHash)
	}
	for _, batch := range e.Batches {
		if transactionsHash != header.TransactionsHash || !slices.Contains(e.BatchHashes, sha256.Sum256(batch)) {
			return fmt.Errorf("a batch of block %d does not match its header", header.Height)
		}
	}
	return nil
}
