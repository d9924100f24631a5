package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// A block's object has the object's size, a batchEntry for each batch, the batches,
// and then the block without them. One batch can so be read and verified alone.
const (
	sizeFieldBytes  = 4
	batchListOffset = sizeFieldBytes + 4
	batchEntryBytes = 4 + len(types.Hash{})
	// maxBlockObjectBytes exceeds the size of every valid block.
	maxBlockObjectBytes = 512 << 20
)

type batchEntry struct {
	sizeBytes uint32
	hash      types.Hash
}

func (e *batchEntry) Code(c *codec.Coder) {
	c.Uint32(&e.sizeBytes)
	e.hash.Code(c)
	if e.sizeBytes > types.MaxBatchBytes {
		c.Fail(fmt.Errorf("batch has %d bytes, the limit is %d", e.sizeBytes, types.MaxBatchBytes))
	}
}

// blockPrefix is the start of a block's object.
type blockPrefix struct {
	objectBytes uint32
	batches     []batchEntry
}

func (p *blockPrefix) Code(c *codec.Coder) {
	c.Uint32(&p.objectBytes)
	codec.Slice(c, &p.batches, types.MaxBatchesPerBlock)
}

func (p *blockPrefix) matchesHeader(header *types.Header) bool {
	var transactionsHash types.Hash
	for _, batch := range p.batches {
		transactionsHash = types.ExtendTransactionsHashWithDigest(transactionsHash, batch.hash)
	}
	return transactionsHash == header.TransactionsHash
}

// remainder decodes the rest of an object without copying it.
type remainder []byte

func (r *remainder) Code(c *codec.Coder) { c.Rest((*[]byte)(r)) }

// formatBlockName includes the hash, so the branches of a fork never overwrite each other.
func formatBlockName(header *types.Header) string {
	hash := header.Hash()
	return fmt.Sprintf("blocks/%06d/%03d/%012d-%x", header.Height/1e6, header.Height/1e3%1e3, header.Height, hash[:])
}

func encodeBlock(block *types.Block) []byte {
	suffix := codec.Encode(&types.Block{Header: block.Header, Votes: block.Votes, Results: block.Results})
	prefix := blockPrefix{objectBytes: uint32(batchListOffset + len(block.Batches)*batchEntryBytes + block.CountBatchBytes() + len(suffix))}
	for _, batch := range block.Batches {
		prefix.batches = append(prefix.batches, batchEntry{uint32(len(batch)), sha256.Sum256(batch)})
	}
	encoded := codec.Append(make([]byte, 0, prefix.objectBytes), &prefix)
	for _, batch := range block.Batches {
		encoded = append(encoded, batch...)
	}
	return append(encoded, suffix...)
}

// decodeBlock returns nil unless data holds the block of header.
func decodeBlock(data []byte, header *types.Header) *types.Block {
	var prefix blockPrefix
	var rest remainder
	if codec.Decode(data, &prefix, &rest) != nil || int(prefix.objectBytes) != len(data) || !prefix.matchesHeader(header) {
		return nil
	}
	var batches [][]byte
	for _, batch := range prefix.batches {
		if int(batch.sizeBytes) > len(rest) {
			return nil
		}
		batches, rest = append(batches, rest[:batch.sizeBytes]), rest[batch.sizeBytes:]
	}
	block := new(types.Block)
	if codec.Decode(rest, block) != nil {
		return nil
	}
	if block.Batches = batches; block.Header != *header || block.CheckBody() != nil {
		return nil
	}
	return block
}

// StoreBlock returns nil only after it has read an exact copy of block from the archive.
func (a *Archive) StoreBlock(ctx context.Context, block *types.Block) error {
	// A block that is damaged in memory must not replace another node's intact object.
	encoded := encodeBlock(block)
	if decodeBlock(encoded, &block.Header) == nil {
		return fmt.Errorf("body of block %d does not match its header", block.Header.Height)
	}
	return a.storeObject(ctx, formatBlockName(&block.Header), encoded)
}

func (a *Archive) readObjectSize(ctx context.Context, name string) (int, error) {
	size, err := a.readVerified(ctx, objectRange{name, 0, sizeFieldBytes}, func(data []byte) bool {
		return len(data) == sizeFieldBytes && binary.BigEndian.Uint32(data)-1 < maxBlockObjectBytes
	})
	if err != nil {
		return 0, err
	}
	return int(binary.BigEndian.Uint32(size)), nil
}

// CheckBlockExists reads only the first bytes of the block of header.
func (a *Archive) CheckBlockExists(ctx context.Context, header *types.Header) error {
	_, err := a.readObjectSize(ctx, formatBlockName(header))
	return err
}

// ReadBlock returns the block of a finalized header.
func (a *Archive) ReadBlock(ctx context.Context, header *types.Header) (block *types.Block, err error) {
	name := formatBlockName(header)
	sizeBytes, err := a.readObjectSize(ctx, name)
	if err != nil {
		return nil, err
	}
	// The further byte finds an object that is longer than its size field.
	_, err = a.readVerified(ctx, objectRange{name, 0, sizeBytes + 1}, func(data []byte) bool {
		block = decodeBlock(data, header)
		return block != nil
	})
	return block, err
}

// readBlockPrefix returns the verified prefix of a finalized block that has batchCount batches.
func (a *Archive) readBlockPrefix(ctx context.Context, header *types.Header, batchCount int) (prefix blockPrefix, prefixRange objectRange, _ error) {
	prefixRange = objectRange{formatBlockName(header), 0, batchListOffset + batchCount*batchEntryBytes}
	encoded, err := a.readCached(ctx, prefixRange, func(data []byte) bool {
		return len(data) == prefixRange.length && codec.Decode(data, &prefix) == nil && prefix.matchesHeader(header)
	})
	if err == nil {
		err = codec.Decode(encoded, &prefix)
	}
	return prefix, prefixRange, err
}

// ReadBatchHashes returns the SHA-256 of each batch of a finalized block that has batchCount batches.
func (a *Archive) ReadBatchHashes(ctx context.Context, header *types.Header, batchCount int) (hashes []types.Hash, _ error) {
	prefix, _, err := a.readBlockPrefix(ctx, header, batchCount)
	if err != nil {
		return nil, err
	}
	for _, batch := range prefix.batches {
		hashes = append(hashes, batch.hash)
	}
	return hashes, nil
}

// ReadBatch returns the batch at batchIndex of a finalized block that has batchCount batches.
func (a *Archive) ReadBatch(ctx context.Context, header *types.Header, batchCount, batchIndex int) ([]byte, error) {
	prefix, prefixRange, err := a.readBlockPrefix(ctx, header, batchCount)
	if err != nil {
		return nil, err
	}
	offset, expected := prefixRange.length, prefix.batches[batchIndex]
	for _, batch := range prefix.batches[:batchIndex] {
		offset += int(batch.sizeBytes)
	}
	batch, err := a.readVerified(ctx, objectRange{prefixRange.name, offset, int(expected.sizeBytes)}, func(data []byte) bool {
		return sha256.Sum256(data) == expected.hash
	})
	if err != nil {
		// The header does not commit to the sizes, so they may be the damaged part.
		a.cache.Remove(prefixRange)
	}
	return batch, err
}
