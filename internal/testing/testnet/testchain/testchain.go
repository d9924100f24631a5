// Package testchain builds valid finalized blocks without consensus, for tests of
// the components that consume them. Its functions panic on invalid arguments.
package testchain

import (
	"cmp"
	"fmt"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Chain is a ledger with the finalized blocks that produced it.
type Chain struct {
	*testnet.Network
	Ledger *ledger.Ledger
	// Blocks[i] is at height i+1.
	Blocks []*ledger.Finalized
	// Eras[i] ends era i.
	Eras []types.EraProof
	// Tip is the finality of the last block, or the genesis header.
	Tip types.Justification
	// Version, unless 0, makes new blocks those of the earlier release with that protocol version.
	Version types.ProtocolVersion
	// SignBlock, unless nil, replaces SignFinality. The next block records lateVotes.
	SignBlock func(*types.Header, *types.ValidatorSet) (finality types.Justification, lateVotes []types.Aggregate)

	lateVotes []types.Aggregate
}

// New returns the chain of network at height 0.
func New(network *testnet.Network) *Chain {
	return &Chain{Network: network, Ledger: testnet.Must(ledger.New(network.Genesis, network.Scheme)), Tip: types.Justification{Header: network.Genesis.Header()}}
}

// NextSlot returns the slot of the block that AppendBlock adds.
func (c *Chain) NextSlot() uint64 { return c.Tip.Header.Slot + 1 }

// AppendBlock finalizes a block in the next slot. One signed transaction is a
// valid batch, and so is a concatenation of several.
func (c *Chain) AppendBlock(batches ...[]byte) *ledger.Finalized {
	return c.AppendBlockAt(c.NextSlot(), nil, batches...)
}

// AppendBlockAt executes, commits and finalizes a block with the votes of all
// validators. It does not verify transaction signatures.
func (c *Chain) AppendBlockAt(slot uint64, evidence []types.Evidence, batches ...[]byte) *ledger.Finalized {
	set := c.Ledger.Registry().Set
	block := &types.Block{Votes: types.Votes{Certificates: c.Tip.Certificates, Evidence: evidence, LateVotes: c.lateVotes}, Batches: batches}
	block.Header.ParentHash, block.Header.Version = c.Tip.Header.Hash(), c.Version
	execution, result, err := ExecuteBlock(c.Ledger, nil, slot, block, false)
	if err == nil {
		err = c.Ledger.Commit(execution)
	}
	if err != nil {
		panic(fmt.Sprintf("testchain: block in slot %d: %v", slot, err))
	}
	block.Header = types.Header{
		View:        max(c.Tip.Header.View, types.FirstView(set.Era())) + 1,
		ParentHash:  c.Tip.Header.Hash(),
		SourceRound: max(c.Tip.LastLink().Target.Round, set.Era()*types.RoundsPerEra),
		VotesHash:   block.Votes.Hash(),
	}
	result.FillHeader(&block.Header)
	block.Results = result.Results
	if c.SignBlock != nil {
		c.Tip, c.lateVotes = c.SignBlock(&block.Header, set)
	} else {
		c.Tip = c.SignFinality(&block.Header, set)
	}
	if result.EndsEra {
		c.Eras = append(c.Eras, types.EraProof{Finality: c.Tip, Changes: set.ListChanges(result.Registry.Set)})
	}
	finalized := &ledger.Finalized{Block: block, Hash: block.Header.Hash(), Result: result, Proof: &types.FinalityProof{Justification: c.Tip}}
	c.Blocks = append(c.Blocks, finalized)
	c.SetFormatVersion(result.Registry.NextVersion())
	return finalized
}

// ExecuteBlock executes the votes and batches of block in slot, as a validator does.
func ExecuteBlock(l *ledger.Ledger, parent *ledger.Execution, slot uint64, block *types.Block, checkSignatures bool) (*ledger.Execution, *ledger.Result, error) {
	header := &types.Header{Slot: slot, Version: cmp.Or(block.Header.Version, types.MinLiveProtocolVersion)}
	execution, err := l.BeginReplay(parent, header, block.Votes.Evidence, checkSignatures)
	if err == nil {
		err = execution.AppendParent(block.Header.ParentHash)
	}
	if err != nil {
		return nil, nil, err
	}
	if err := execution.ApplyBatches(block.Batches); err != nil {
		return nil, nil, err
	}
	result, err := execution.Finish(&block.Votes)
	return execution, result, err
}

// BuildReceipt returns the complete receipt of the item at itemIndex in the block
// at height.
func (c *Chain) BuildReceipt(height uint64, itemIndex int) *types.Receipt {
	finalized := c.Blocks[height-1]
	for item := range finalized.Block.Items() {
		if item.Index == itemIndex {
			receipt := types.NewReceipt(c.Genesis, &finalized.Block.Header, &item, finalized.Result.Outcomes.Path(itemIndex))
			receipt.Finality, receipt.Eras = finalized.Proof, c.Eras[:finalized.Block.Header.Era()]
			return receipt
		}
	}
	panic(fmt.Sprintf("testchain: block %d has no item %d", height, itemIndex))
}
