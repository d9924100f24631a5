package voteindex

import (
	"testing"

	"marlowe.example/marrow/internal/testing/knownissue"
)

func TestPruningNodeConvictsAVoteAgainstAPrunedCertificate(t *testing.T) {
	const title = "An offense against a very old certificate needs an archive node."
	knownissue.ExpectFailure(t, title, `offenders are \[\]`, func(t *testing.T) {
		f, blocks := newExpiryFixture(t)
		f.mustExpireVotes(blocks, expiredHeight)
		f.mustAddVotes(Recorded, newLink(1, 2, 1), 0)
		f.requireOffenders(0)
	})
}
