package peers

import "marlowe.example/marrow/types"

// stallSlots is short enough for a silent instance to be found before the last block needs a confirmation.
const stallSlots = 2

// HeightClaim is what the instances of one validator, including this process, have stated about finality.
type HeightClaim struct {
	// Height is the greatest finalized height that a connected instance has stated. It is a lower bound even if that instance is silent now.
	Height uint64
	// IsAnswering says that the validator is this process, or that its preferred instance is connected and not silent.
	IsAnswering bool
	// IsComplete says that an instance of the key has recovered, so that Height is not that of a
	// restored disk, and that no other instance is known that could have finalized a later block.
	IsComplete bool
}

// GetHeightClaim returns the claim of node. IsComplete needs an instance that answers for each of its addressCount
// registered addresses, and two if the key has a recent standby, because any of them can be the one that signs.
func (t *Table) GetHeightClaim(node types.NodeID, addressCount int) (claim HeightClaim) {
	answeringCount, requiredCount := 0, max(addressCount, 1)
	if _, hasRecentStandby := t.standbyHeights[node]; hasRecentStandby {
		requiredCount = max(requiredCount, 2)
	}
	hasRecovered := t.IsSelf(node) && t.Role().CanVote()
	if t.IsSelf(node) {
		answeringCount++
	}
	for _, other := range t.instances[node] {
		claim.Height = max(claim.Height, other.height)
		if other.heardAt != 0 && !t.isInstanceSilent(other) {
			answeringCount++
			hasRecovered = hasRecovered || other.role.CanVote()
		}
	}
	claim.IsAnswering = t.IsSelf(node) || (t.findPreferred(node) != nil && !t.IsSilent(node))
	claim.IsComplete = claim.IsAnswering && hasRecovered && answeringCount >= requiredCount
	return claim
}

// ProbeSecondaryInstances probes the instances that are not preferred, once no block has been finalized for stallSlots.
// Consensus probes only preferred ones, so GetHeightClaim would count the others until their connections close.
func (t *Table) ProbeSecondaryInstances() {
	if t.ctx.Elapsed()-t.finalizedAt <= stallSlots*t.ctx.Slot {
		return
	}
	for _, other := range t.connected {
		if node := other.peer.Node; other != t.findPreferred(node) && t.getStake(node) > 0 && !t.hasRecentOpenProbe(other) {
			t.sendProbe(other)
		}
	}
}

func (t *Table) isInstanceSilent(target *instance) bool {
	return t.isUnanswered(target, 2*t.getProbeTimeout())
}
