package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/testing/testnet"
)

type fakeHaltObserver struct {
	hasHaltedPeer, isQuorumVoting, hasVotingPeer bool
	hasSuspectingPeer                            bool
	haltedHeight                                 uint64
}

func (o fakeHaltObserver) GetHaltedHeight() uint64 { return o.haltedHeight }

func (o fakeHaltObserver) HasSuspectingPeer() bool { return o.hasSuspectingPeer }
func (o fakeHaltObserver) HasHaltedPeer() bool     { return o.hasHaltedPeer }
func (o fakeHaltObserver) IsQuorumVoting() bool    { return o.isQuorumVoting }

func (o fakeHaltObserver) HasMoreVotingThanHaltedStake() bool { return o.hasVotingPeer }

func loadSuspicion(fs vfs.FS) *forkSuspicion {
	suspicion := new(forkSuspicion)
	suspicion.loadHeight(fs, "/")
	return suspicion
}

func TestForkIsSuspectedFromAHaltedPeerUntilAQuorumVotes(t *testing.T) {
	suspicion := loadSuspicion(vfs.NewMem())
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
		testnet.Must(0, suspicion.updateHeight(step.table, uint64(index+1), time.Unix(1, 0), time.Unix(2, 0)))
		if height := suspicion.firstHeight.Load(); height != step.expectedHeight {
			t.Fatalf("before block %d, firstHeight is %d, expected %d", index+1, height, step.expectedHeight)
		}
	}
}

// An observer need not be connected to a quorum.
func TestLaterBlockRefutesAClaimedHalt(t *testing.T) {
	suspicion := loadSuspicion(vfs.NewMem())
	for index, expectedHeight := range []uint64{1, 1, 0, 0} {
		tipTime := time.Unix(int64(index), 0)
		testnet.Must(0, suspicion.updateHeight(fakeHaltObserver{hasHaltedPeer: true, hasVotingPeer: true}, uint64(index+1), tipTime, tipTime.Add(time.Second)))
		if height := suspicion.firstHeight.Load(); height != expectedHeight {
			t.Fatalf("before block %d, firstHeight is %d, expected %d", index+1, height, expectedHeight)
		}
	}
}

func TestSlowClockDoesNotRefuteAHaltOfAllPeers(t *testing.T) {
	suspicion := loadSuspicion(vfs.NewMem())
	testnet.Must(0, suspicion.updateHeight(fakeHaltObserver{hasHaltedPeer: true}, 5, time.Unix(60, 0), time.Unix(1, 0)))
	if height := suspicion.firstHeight.Load(); height != 5 {
		t.Errorf("firstHeight is %d, expected 5", height)
	}
}

func TestSuspectedForkSurvivesARestartUntilItIsRefuted(t *testing.T) {
	fs := vfs.NewMem()
	requireLoadedHeight := func(expectedHeight uint64) {
		t.Helper()
		if height := loadSuspicion(fs).firstHeight.Load(); height != expectedHeight {
			t.Fatalf("firstHeight after a restart is %d, expected %d", height, expectedHeight)
		}
	}
	testnet.Must(0, loadSuspicion(fs).updateHeight(fakeHaltObserver{hasHaltedPeer: true}, 5, time.Unix(1, 0), time.Unix(2, 0)))
	requireLoadedHeight(5)
	content := testnet.Must(fs.UnsafeGetFileDataBuffer(loadSuspicion(fs).path))
	content[len(content)-1] ^= 1
	requireLoadedHeight(1)
	testnet.Must(0, loadSuspicion(fs).updateHeight(fakeHaltObserver{isQuorumVoting: true}, 6, time.Unix(1, 0), time.Unix(2, 0)))
	requireLoadedHeight(0)
}

// The clock is an hour slow, so every block appears later than the claim.
func TestOnlyABlockAboveTheHaltedPeersRefutesTheirHalt(t *testing.T) {
	connected := fakeHaltObserver{hasHaltedPeer: true, hasVotingPeer: true, haltedHeight: 9}
	for name, test := range map[string]struct {
		table                      fakeHaltObserver
		elapsed                    time.Duration
		nextHeight, expectedHeight uint64
	}{
		"during the sync":                {connected, time.Second, 7, 5},
		"after the sync":                 {connected, time.Second, 10, 5},
		"after a disconnect":             {fakeHaltObserver{hasVotingPeer: true}, haltedSyncTimeout, 6, 5},
		"new block":                      {connected, time.Second, 11, 0},
		"false height after the timeout": {connected, haltedSyncTimeout, 7, 0},
	} {
		suspicion, tipTime, claimedAt := loadSuspicion(vfs.NewMem()), time.Unix(3600, 0), time.Unix(1, 0)
		testnet.Must(0, suspicion.updateHeight(connected, 5, tipTime, claimedAt))
		testnet.Must(0, suspicion.updateHeight(test.table, test.nextHeight, tipTime, claimedAt.Add(test.elapsed)))
		if height := suspicion.firstHeight.Load(); height != test.expectedHeight {
			t.Errorf("%s: firstHeight is %d, expected %d", name, height, test.expectedHeight)
		}
	}
}

// The clock is an hour slow, so every block appears later than the claim.
func TestSuspicionOfAPeerIsBounded(t *testing.T) {
	suspecting := fakeHaltObserver{hasSuspectingPeer: true}
	type step struct {
		isRestart                  bool
		table                      fakeHaltObserver
		elapsed                    time.Duration
		nextHeight, expectedHeight uint64
	}
	for name, steps := range map[string][]step{
		"sync from a voting peer":    {{false, fakeHaltObserver{hasSuspectingPeer: true, hasVotingPeer: true}, time.Second, 99, 5}},
		"voting quorum":              {{false, fakeHaltObserver{hasSuspectingPeer: true, isQuorumVoting: true}, time.Second, 5, 0}},
		"timeout without validators": {{false, suspecting, haltedSyncTimeout, 6, 5}, {false, suspecting, haltedSyncTimeout, 7, 0}, {false, suspecting, time.Minute, 8, 0}},
		"restart":                    {{true, fakeHaltObserver{}, time.Second, 9, 5}, {false, fakeHaltObserver{}, time.Second, 10, 0}},
		"later halted peer":          {{false, fakeHaltObserver{hasHaltedPeer: true}, time.Second, 6, 5}, {true, suspecting, 0, 6, 5}, {false, suspecting, time.Minute, 99, 5}},
	} {
		fs, tipTime, claimedAt := vfs.NewMem(), time.Unix(3600, 0), time.Unix(1, 0)
		suspicion := loadSuspicion(fs)
		testnet.Must(0, suspicion.updateHeight(suspecting, 5, tipTime, claimedAt))
		for index, step := range steps {
			if step.isRestart {
				suspicion = loadSuspicion(fs)
			}
			testnet.Must(0, suspicion.updateHeight(step.table, step.nextHeight, tipTime, claimedAt.Add(step.elapsed)))
			if height := suspicion.firstHeight.Load(); height != step.expectedHeight {
				t.Errorf("%s, step %d: firstHeight is %d, expected %d", name, index, height, step.expectedHeight)
			}
		}
	}
}
