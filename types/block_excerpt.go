package types

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/multiproof"
)

// BlockExcerpt has parts of a block that its header proves without the rest.
type BlockExcerpt struct {
	// Results and LaterHash are those of Results.SplitLater.
	Results   *Results
	LaterHash Hash
	// BatchHashes has the SHA-256 of each batch of the block, unless Batches is empty.
	BatchHashes []Hash
	Batches     [][]byte
	// DetailsProof replaces Batches if the block has Rules.HasDetailsRoot. It covers the requested items.
	DetailsProof []byte
}

// Code defines the binary layout.
func (e *BlockExcerpt) Code(c *codec.Coder) {
	codec.Optional(c, &e.Results)
	codec.Slice(c, &e.BatchHashes, MaxBatchesPerBlock)
	codec.SliceFunc(c, &e.Batches, MaxBatchesPerBlock, func(batch *[]byte) { c.Bytes(batch, MaxBatchBytes) })
	c.Bytes(&e.DetailsProof, MaxBatchBytes)
	if c.HasInput() || e.LaterHash != (Hash{}) {
		e.LaterHash.Code(c)
	}
}

// CheckParts reports whether the results and the batches belong to the block with header.
func (e *BlockExcerpt) CheckParts(header *Header) error {
	if e.Results == nil || len(e.Results.Later) > 0 || e.Results.hashWithLater(e.LaterHash) != header.ResultsHash {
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

// HasDetails reports whether the settled transfers at the keys of detailsByItem, which are all requested items, have those details.
// CheckParts must have accepted e, for a block with Rules.HasDetailsRoot.
func (e *BlockExcerpt) HasDetails(detailsByItem map[uint32]Ciphertext) bool {
	var leaves []multiproof.Leaf
	hasAnyDetails := false
	for index, details := range detailsByItem {
		leaves, hasAnyDetails = append(leaves, multiproof.Leaf{Index: index, Hash: HashDetails([]byte(details))}), hasAnyDetails || details != ""
	}
	if len(leaves) == 0 || e.Results.DetailsRoot == (Hash{}) {
		return !hasAnyDetails
	}
	_, err := multiproof.Verify(e.Results.DetailsRoot, uint32(len(e.Results.Outcomes)), leaves, e.DetailsProof)
	return err == nil
}
