package testchain

import (
	"math"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testbundle"
	"marlowe.example/marrow/types"
)

// Tip is the keeper.Chain of a Chain.
type Tip struct{ Chain *Chain }

// Registry returns that of the last block.
func (t Tip) Registry() *ledger.Registry { return t.Chain.Ledger.Registry() }

// Finality returns that of the last block.
func (t Tip) Finality() *types.Justification { return &t.Chain.Tip }

// IDIndex is the loop.IDIndex of a Chain. It reads every block for each search.
type IDIndex struct{ Chain *Chain }

// HasIDsBelow implements ledger.IDHistory.
func (IDIndex) HasIDsBelow(uint64) bool { return true }

// FindUsedHeights implements ledger.IDHistory.
func (x IDIndex) FindUsedHeights(ids []types.IDDigest) ([]uint64, error) {
	heights, tipHeight, err := x.FindKeptIDs("", ids)
	for index := range heights {
		heights[index] = min(heights[index], tipHeight+1)
	}
	return heights, err
}

// FindKeptIDs implements ledger.KeptIDs.
func (x IDIndex) FindKeptIDs(_ string, ids []types.IDDigest) (usedHeights []uint64, coveredHeight uint64, _ error) {
	firstHeights := map[types.IDDigest]uint64{}
	for _, id := range ids {
		firstHeights[id] = math.MaxUint64
	}
	for _, finalized := range slices.Backward(x.Chain.Blocks) {
		for _, id := range finalized.Result.IDs {
			if _, isSearched := firstHeights[id]; isSearched {
				firstHeights[id] = finalized.Block.Header.Height
			}
		}
	}
	for _, id := range ids {
		usedHeights = append(usedHeights, firstHeights[id])
	}
	return usedHeights, x.Chain.Tip.Header.Height, nil
}

// AttestByArchiveNodes returns the one bundle of transactions, which a majority of the
// archive nodes in registry has attested without a search. It returns nil without Rules.HasKeepers.
func AttestByArchiveNodes(
	network *testnet.Network,
	registry *ledger.Registry,
	blockHash types.Hash,
	transactions []byte,
) []ledger.Bundle {
	if !registry.NextVersion().Rules().HasKeepers {
		return nil
	}
	var keys []*types.PrivateKey
	for _, id := range registry.ListArchiveNodeIDs() {
		if _, isActing := registry.FindActingNode(id); isActing && len(keys) < registry.GetArchiveMajority() {
			keys = append(keys, network.TransportKeys[id])
		}
	}
	return []ledger.Bundle{
		testbundle.Sign(network.GenesisHash, blockHash, transactions, ledger.ScopeAllMembers, keys...),
	}
}

// NewAttestedBatch returns a batch of transactions that the next block accepts.
func (c *Chain) NewAttestedBatch(transactions []byte) *ledger.Batch {
	return &ledger.Batch{
		Bytes: transactions, CheckedHeight: c.Tip.Header.Height,
		Bundles: AttestByArchiveNodes(c.Network, c.Ledger.Registry(), c.Tip.Header.Hash(), transactions),
	}
}
