package blockbody

import (
	"crypto/sha256"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/compression"
	"marlowe.example/marrow/types"
)

// pieceRequest asks for the batches of one block at a prefix of indexes.
type pieceRequest struct {
	blockHash types.Hash
	height    uint64
	indexes   []uint16
	// dictionaryID names the requester's dictionary. A server with another one does not compress.
	dictionaryID compression.DictionaryID
}

func (r *pieceRequest) Code(c *codec.Coder) {
	r.blockHash.Code(c)
	c.Uint64(&r.height)
	codec.SliceFunc(c, &r.indexes, maxBatchesPerPiece, c.Uint16)
	c.Fixed(r.dictionaryID[:])
}

// maxBatchesPerPiece bounds the reads of one request.
const maxBatchesPerPiece = 64

// piece is some batches of a block.
type piece struct {
	batchSizes   []uint32
	isCompressed bool
	// content is the concatenated batches.
	content []byte
}

func (p *piece) Code(c *codec.Coder) {
	codec.SliceFunc(c, &p.batchSizes, maxBatchesPerPiece, c.Uint32)
	c.Bool(&p.isCompressed)
	c.Rest(&p.content)
}

// buildPiece returns the batches up to the first that findBatch lacks, or nil without any. Only a
// single batch may exceed maxBytes.
func buildPiece(indexes []uint16, maxBytes int, findBatch func(index int) ([]byte, bool)) *piece {
	built := new(piece)
	for position, index := range indexes {
		batch, isFound := findBatch(int(index))
		if !isFound || (position > 0 && len(built.content)+len(batch) > maxBytes) {
			break
		}
		built.batchSizes, built.content = append(built.batchSizes, uint32(len(batch))), append(built.content, batch...)
	}
	if len(built.batchSizes) == 0 {
		return nil
	}
	return built
}

// extractBatches returns the batches, which must match a prefix of hashes.
func (p *piece) extractBatches(dictionary *compression.Dictionary, hashes []types.Hash) (batches [][]byte, err error) {
	if len(p.batchSizes) == 0 || len(p.batchSizes) > len(hashes) {
		return nil, fmt.Errorf("piece has %d batches, expected 1 to %d", len(p.batchSizes), len(hashes))
	}
	content := p.content
	if p.isCompressed {
		if content, err = dictionary.DecompressFrame(content); err != nil {
			return nil, err
		}
	}
	for index, size := range p.batchSizes {
		if uint64(size) > uint64(len(content)) || sha256.Sum256(content[:size]) != hashes[index] {
			return nil, fmt.Errorf("batch %d of the piece does not have the hash %v", index, hashes[index])
		}
		batches, content = append(batches, content[:size:size]), content[size:]
	}
	if len(content) > 0 {
		return nil, fmt.Errorf("piece has %d bytes after its last batch", len(content))
	}
	return batches, nil
}
