package fencing

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/testing/knownissue"
)

func TestRegisteredProcessWithoutPeersHasNotCaughtUp(t *testing.T) {
	const title = "A restarted validator can be `active` before it has caught up."
	knownissue.ExpectFailure(t, title, "without any peer", func(t *testing.T) {
		values := tuning.Fencing{ClaimTimeout: time.Second}
		var catchUp CatchUp
		catchUp.Advance(CatchUpInput{
			Now: values.ClaimTimeout, IsRegistered: true, Height: 55, ReadClaims: func() (bool, uint64) { return false, 0 },
		}, &values)
		if catchUp.IsDone {
			t.Error("the process has caught up without any peer")
		}
	})
}
