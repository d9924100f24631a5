package node

import "marlowe.example/marrow/types"

// maxLagBlocks covers the delay with which blocks reach a healthy node.
const maxLagBlocks = 2

// isLagging reports whether the network is known to be over maxLagBlocks above ownHeight: by a finality proof of
// provenHeight, or by the claims of a third of the stake. It can only add refusals to those for an old last block.
func isLagging(ownHeight, provenHeight uint64, set *types.ValidatorSet, getClaim func(types.NodeID) uint64) bool {
	var aheadStake uint64
	for _, validator := range set.Validators() {
		if max(getClaim(validator.Index), provenHeight) > ownHeight+maxLagBlocks {
			aheadStake += validator.Stake
		}
	}
	return set.ReachesThird(aheadStake)
}
