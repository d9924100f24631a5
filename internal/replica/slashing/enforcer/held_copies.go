package enforcer

import (
	"maps"
	"slices"

	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// maxHeldCopiesPerNode bounds what one peer can make a node propose. Further copies are only indexed.
const maxHeldCopiesPerNode = 4 * voteindex.MaxForwardedVotes

// heldCopies has the votes that each peer has copied to this node, until a block records them. Their sender may
// have been restored, so the node proposes them when it leads. It sends them to no peer, because a quorum has them.
type heldCopies map[types.NodeID][]*loggedCheck

// enqueueCopy verifies and indexes a record of the checkLog, and reports whether it has accepted it so far.
func (e *Enforcer) enqueueCopy(copied *loggedCheck) (isAccepted bool) {
	isAccepted = true
	e.enqueueSubmissions(&e.copiedVotes, copied.sender, []*submission{{
		votes: &copied.votes, copied: copied, done: func(verdict Verdict) {
			isAccepted = verdict.Err == nil
			if !slices.Contains(e.heldCopies[copied.sender.node], copied) {
				e.endVoteCheck(copied)
			}
		},
	}})
	return isAccepted
}

// holdCopy takes a verified copy that is not known to wait for a block.
func (e *Enforcer) holdCopy(copied *loggedCheck) {
	held := e.heldCopies[copied.sender.node]
	isRepeat := slices.ContainsFunc(held, func(other *loggedCheck) bool {
		return other.votes.Signature == copied.votes.Signature
	})
	if !isRepeat && len(held) < maxHeldCopiesPerNode {
		e.heldCopies[copied.sender.node] = append(held, copied)
	}
}

// removeRecordedCopies runs for each finalized block.
func (e *Enforcer) removeRecordedCopies() {
	for node, held := range e.heldCopies {
		e.heldCopies[node] = slices.DeleteFunc(held, func(copied *loggedCheck) bool {
			isObsolete := !e.needsComparison(e.registry, &copied.votes)
			if isObsolete {
				e.endVoteCheck(copied)
			}
			return isObsolete
		})
	}
	maps.DeleteFunc(e.heldCopies, func(_ types.NodeID, held []*loggedCheck) bool { return len(held) == 0 })
}

// appendOldest adds as many copies to the list of each sender as one block can record.
func (h heldCopies) appendOldest(bySender map[types.NodeID][]types.Aggregate) {
	for node, held := range h {
		votes := slices.Clip(bySender[node])
		for _, copied := range held[:min(len(held), types.MaxStrayVotesPerBlock)] {
			votes = append(votes, copied.votes)
		}
		bySender[node] = votes
	}
}
