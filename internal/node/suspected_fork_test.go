package node

import (
	"testing"
	"time"
)

type fakeHaltObserver struct{ hasHaltedPeer, isQuorumVoting bool }

func (o fakeHaltObserver) HasHaltedPeer() bool  { return o.hasHaltedPeer }
func (o fakeHaltObserver) IsQuorumVoting() bool { return o.isQuorumVoting }

func TestForkIsSuspectedFromAHaltedPeerUntilAQuorumVotes(t *testing.T) {
	var suspicion forkSuspicion
	for index, step := range []struct {
		table          fakeHaltObserver
		expectedHeight uint64
	}{
		{fakeHaltObserver{}, 0},
		{fakeHaltObserver{hasHaltedPeer: true, isQuorumVoting: true}, 0},
		{fakeHaltObserver{hasHaltedPeer: true}, 3},
		{fakeHaltObserver{hasHaltedPeer: true}, 3},
		{fakeHaltObserver{}, 3},
		{fakeHaltObserver{hasHaltedPeer: true, isQuorumVoting: true}, 0},
	} {
		suspicion.updateHeight(step.table, uint64(index+1), time.Unix(1, 0), time.Unix(2, 0))
		if height := suspicion.firstHeight.Load(); height != step.expectedHeight {
			t.Fatalf("before block %d, firstHeight is %d, expected %d", index+1, height, step.expectedHeight)
		}
	}
}

// An observer need not be connected to a quorum.
func TestLaterBlockRefutesAClaimedHalt(t *testing.T) {
	var suspicion forkSuspicion
	for index, expectedHeight := range []uint64{1, 1, 0, 0} {
		tipTime := time.Unix(int64(index), 0)
		suspicion.updateHeight(fakeHaltObserver{hasHaltedPeer: true}, uint64(index+1), tipTime, tipTime.Add(time.Second))
		if height := suspicion.firstHeight.Load(); height != expectedHeight {
			t.Fatalf("before block %d, firstHeight is %d, expected %d", index+1, height, expectedHeight)
		}
	}
}
