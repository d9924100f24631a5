package voteindex

import (
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/types"
)

func TestStartOfAnArchiveNodeLoadsABoundedPartOfItsVoteIndex(t *testing.T) {
	const title = "An archive node's start and memory grow with the network's age."
	knownissue.ExpectFailure(t, title, `the start has loaded \d+ summaries`, func(t *testing.T) {
		const linkCount = 2048
		f := newFixture(t, 64)
		countSummariesAfter := func(firstRound, endRound uint64) int {
			for round := firstRound; round < endRound; round++ {
				requireNoError(t, f.AddVotes(newUnsignedVotes(newChainedLink(round), types.NewBitmap(0, 1, 2)), Permitted))
			}
			requireNoError(t, f.Sync())
			f.reopenFiles()
			return len(f.index.certified.pages)
		}
		if early, late := countSummariesAfter(0, linkCount), countSummariesAfter(linkCount, 4*linkCount); late > 2*early {
			t.Errorf("the start has loaded %d summaries, and %d for a quarter of the history", late, early)
		}
	})
}
