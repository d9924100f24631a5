package client

import (
	"context"
	"fmt"

	"marlowe.example/marrow/types"
)

// ancestorPageBlocks is the largest page of /v1/blocks, and the distance between the keys of endpoint.ancestorHashes.
const ancestorPageBlocks = 256

// findVersion1Descendant returns the header of era's checkpoint if it has no history root and header
// is in an earlier era, and otherwise nil.
func (c *finalityVerifier) findVersion1Descendant(era uint64, header *types.Header) *types.Header {
	checkpoint, err := c.config.Verifier.ExportCheckpoint(era)
	if err != nil || checkpoint.Header == nil || checkpoint.Header.Rules().HasHistoryRoot || header.Era() >= era || header.Height > checkpoint.Header.Height {
		return nil
	}
	return checkpoint.Header
}

// verifyAncestor checks that the parent hashes lead from the trusted descendant to header.
func (c *finalityVerifier) verifyAncestor(ctx context.Context, current *attempt, descendant, header *types.Header) error {
	height, hash := descendant.Height, descendant.Hash()
	for cachedHeight := (header.Height + ancestorPageBlocks - 1) / ancestorPageBlocks * ancestorPageBlocks; cachedHeight < height; cachedHeight += ancestorPageBlocks {
		if cachedHash, isCached := current.ancestorHashes.Load(cachedHeight); isCached {
			height, hash = cachedHeight, cachedHash.(types.Hash)
		}
	}
	for height > header.Height {
		blockCount := min(height-header.Height, ancestorPageBlocks)
		page, err := fetchJSON[BlockList](ctx, c.nodePool, current, request{path: fmt.Sprintf("/v1/blocks?cursor=%d&limit=%d", height+1, blockCount)})
		if err != nil {
			return err
		}
		if len(page.Blocks) == 0 || uint64(len(page.Blocks)) > blockCount {
			return fmt.Errorf("%w: the page has %d blocks, expected 1 to %d", ErrInvalidResponse, len(page.Blocks), blockCount)
		}
		for index := range page.Blocks {
			child := &page.Blocks[index].Header
			if child.Hash() != hash {
				return newAncestorError(child, hash)
			}
			if height, hash = height-1, child.ParentHash; height%ancestorPageBlocks == 0 {
				current.ancestorHashes.Store(height, hash)
			}
		}
	}
	if header.Hash() != hash {
		return newAncestorError(header, hash)
	}
	return nil
}

func newAncestorError(header *types.Header, expected types.Hash) error {
	return fmt.Errorf("%w: block %d has the hash %v, expected %v of the checkpoint's ancestor", ErrInvalidResponse, header.Height, header.Hash(), expected)
}
