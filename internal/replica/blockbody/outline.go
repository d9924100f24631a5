package blockbody

import (
	"crypto/sha256"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// Outline is a block as peers send it. Unless BatchHashes is empty, they replace its Batches.
type Outline struct {
	*types.Block
	BatchHashes []types.Hash
}

// NewOutline returns the outline of block, which keeps batches of up to maxInlineBytes in total.
func NewOutline(block *types.Block, maxInlineBytes int) Outline {
	if block.CountBatchBytes() <= maxInlineBytes {
		return Outline{Block: block}
	}
	outline := Outline{Block: &types.Block{Header: block.Header, Votes: block.Votes, Results: block.Results}}
	for _, batch := range block.Batches {
		outline.BatchHashes = append(outline.BatchHashes, sha256.Sum256(batch))
	}
	return outline
}

// OmitLaterOutcomes returns o for a peer that will execute the block, and so computes its results. It omits them if they have
// later outcomes: those are about as large as the batches, and would all travel over one connection.
func (o Outline) OmitLaterOutcomes() Outline {
	if len(o.Results.Later) > 0 {
		o.Block = &types.Block{Header: o.Header, Votes: o.Votes, Batches: o.Batches}
	}
	return o
}

// CheckForExecution is CheckBody that also accepts the result of OmitLaterOutcomes. The caller must not use the results.
func (o *Outline) CheckForExecution() error {
	if o.Results.CountLeaves() > 0 || o.Header.OutcomeCount == 0 || !o.Header.Rules().HasOpenPayments {
		return o.CheckBody()
	}
	withoutResults := Outline{Block: new(*o.Block), BatchHashes: o.BatchHashes}
	withoutResults.Header.ResultsHash = o.Results.Hash()
	return withoutResults.CheckBody()
}

// Code defines the binary layout.
func (o *Outline) Code(c *codec.Coder) {
	if c.IsDecoding() {
		o.Block = new(types.Block)
	}
	o.Block.Code(c)
	codec.Slice(c, &o.BatchHashes, types.MaxBatchesPerBlock)
}

// CheckBody reports whether the votes, the results and the batches or their hashes match the header.
func (o *Outline) CheckBody() error {
	if len(o.BatchHashes) == 0 {
		return o.Block.CheckBody()
	}
	var actual types.Hash
	for _, hash := range o.BatchHashes {
		actual = types.ExtendTransactionsHashWithDigest(actual, hash)
	}
	if actual != o.Header.TransactionsHash {
		return fmt.Errorf("batch hashes give the transactions hash %v, expected %v", actual, o.Header.TransactionsHash)
	}
	withoutBatches := *o.Block
	withoutBatches.Header.TransactionsHash = types.Hash{}
	return withoutBatches.CheckBody()
}

// EstimateBytes returns about the encoded size, without encoding.
func (o *Outline) EstimateBytes() int {
	const headerBytes, aggregateBytes, postingBytes = 300, 400, 32
	votes := &o.Votes
	aggregateCount := len(votes.Certificates) + 2*len(votes.Evidence) + len(votes.StrayVotes) + len(votes.LateVotes)
	resultBytes := len(o.Results.Outcomes) + postingBytes*len(o.Results.Rewards) + types.MaxLaterOutcomeBytes*len(o.Results.Later)
	batchBytes := sha256.Size*len(o.BatchHashes) + o.CountBatchBytes()
	return headerBytes + aggregateBytes*aggregateCount + resultBytes + batchBytes
}

// EstimateBatchBytes returns about the compressed size of the batches of a block with itemCount
// items. Unlike a size that a peer states, the header proves that count.
func EstimateBatchBytes(itemCount uint32) int {
	const compressedTransferBytes = 100
	return compressedTransferBytes * int(itemCount)
}
