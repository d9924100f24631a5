// Package itemproof is the layout of the proof that many items, in many blocks, are in the history of one later
// block. A verifier checks one finality proof for all of them.
package itemproof

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/types"
)

const (
	// MaxItems bounds the items of one proof.
	MaxItems      = 256
	maxPathLength = types.MaxHistoryDepth
)

// Item is a leaf of a block's outcome tree.
type Item struct {
	Index uint32
	Leaf  types.Hash
	Path  [][32]byte
}

// Block has the items of one block.
type Block struct {
	Header types.Header
	// HistoryPath is empty if Header is that of the later block.
	HistoryPath types.HistoryPath
	Items       []Item
}

// Proof has blocks in the order of their heights.
type Proof []Block

// codePath omits the upper part that path shares with previous.
func codePath[Node ~[32]byte](c *codec.Coder, path *[]Node, previous []Node) {
	own, sharedCount := *path, uint8(0)
	for rest := previous; min(len(own), len(rest)) > 0 && own[len(own)-1] == rest[len(rest)-1]; sharedCount++ {
		own, rest = own[:len(own)-1], rest[:len(rest)-1]
	}
	c.Uint8(&sharedCount)
	codec.SliceFunc(c, &own, maxPathLength, func(node *Node) { c.Fixed((*node)[:]) })
	if int(sharedCount) > min(len(previous), maxPathLength-len(own)) {
		c.Fail(fmt.Errorf("path shares %d nodes with one of %d", sharedCount, len(previous)))
	} else if c.IsDecoding() {
		*path = slices.Concat(own, previous[len(previous)-int(sharedCount):])
	}
}

// Code defines the binary layout.
func (p *Proof) Code(c *codec.Coder) {
	var previousHistoryPath []types.Hash
	remainingCount := MaxItems
	codec.SliceFunc(c, (*[]Block)(p), MaxItems, func(block *Block) {
		block.Header.Code(c)
		codePath(c, (*[]types.Hash)(&block.HistoryPath), previousHistoryPath)
		var previousPath [][32]byte
		codec.SliceFunc(c, &block.Items, remainingCount, func(item *Item) {
			c.Uint32(&item.Index)
			item.Leaf.Code(c)
			codePath(c, &item.Path, previousPath)
			previousPath = item.Path
		})
		previousHistoryPath, remainingCount = block.HistoryPath, remainingCount-len(block.Items)
	})
}

// Verify checks that p has exactly itemCount items, at the positions that getPosition returns, and that later
// is or commits to each of their blocks.
func (p Proof) Verify(later *types.Header, itemCount int, getPosition func(int) (height uint64, index uint32)) error {
	count := 0
	for blockIndex := range p {
		header := &p[blockIndex].Header
		if err := later.CheckAncestor(header, p[blockIndex].HistoryPath); err != nil {
			return err
		}
		for _, item := range p[blockIndex].Items {
			if count == itemCount {
				return fmt.Errorf("proof has more than %d items", itemCount)
			}
			if height, index := getPosition(count); header.Height != height || item.Index != index {
				return fmt.Errorf("proof has item %d:%d, expected %d:%d", header.Height, item.Index, height, index)
			}
			if !merkle.VerifyPath(header.OutcomeRoot, item.Leaf, int(item.Index), int(header.OutcomeCount), item.Path) {
				return fmt.Errorf("item %d does not match the outcome root of block %d", item.Index, header.Height)
			}
			count++
		}
	}
	if count < itemCount {
		return errors.New("proof lacks requested items")
	}
	return nil
}
