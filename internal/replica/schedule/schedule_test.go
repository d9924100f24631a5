package schedule

import (
	"math"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// newRegistry returns a registry at height whose last block records the votes of voters.
func newRegistry(stakes []uint64, height uint64, voters ...types.NodeID) *ledger.Registry {
	registry := &ledger.Registry{
		Height: height, Set: testnet.New(testnet.Config{Stakes: stakes}).Genesis.ValidatorSet(),
		Participation: make([]ledger.Participation, len(stakes)),
	}
	for _, voter := range voters {
		registry.Participation[voter].LastVoteHeight = height
	}
	return registry
}

func TestTurnsFollowTheStakeOfValidatorsThatVote(t *testing.T) {
	const viewCount = 10_000
	stakes := []uint64{50, 20, 30}
	for name, test := range map[string]struct {
		registry *ledger.Registry
		expected []float64
	}{
		"briefly_absent":      {newRegistry(stakes, absenceBlockCount-1, 0, 1), []float64{0.5, 0.2, 0.3}},
		"absent":              {newRegistry(stakes, absenceBlockCount, 0, 1), []float64{5.0 / 7, 2.0 / 7, 0}},
		"returned":            {newRegistry(stakes, 100, 0, 1, 2), []float64{0.5, 0.2, 0.3}},
		"over_a_third_absent": {newRegistry(stakes, 100, 0), []float64{0.5, 0.2, 0.3}},
	} {
		leaders, shares := New(types.Hash{}, test.registry), make([]float64, len(stakes))
		for view := range types.View(viewCount) {
			shares[leaders.FindLeader(view)] += 1.0 / viewCount
		}
		for index, share := range shares {
			if math.Abs(share-test.expected[index]) > test.expected[index]/20 {
				t.Errorf("%s: shares of turns are %.3f, expected %.3f", name, shares, test.expected)
			}
		}
	}
}

func TestDifferentTipsDisagreeOnlyAboutTheTurnsOfAbsentValidators(t *testing.T) {
	stakes := []uint64{50, 20, 30}
	earlier, later := New(types.Hash{}, newRegistry(stakes, 1)), New(types.Hash{}, newRegistry(stakes, 100, 0, 1))
	for view := range types.View(1000) {
		if leader := earlier.FindLeader(view); leader != 2 && later.FindLeader(view) != leader {
			t.Fatalf("view %d has leaders %d and %d", view, leader, later.FindLeader(view))
		}
	}
}

// The censor drops validator 2's votes from its own certificates and its own blocks.
func TestCensoringVotesGainsNoTurns(t *testing.T) {
	const blockCount, censor = 50_000, 0
	registry := newRegistry([]uint64{33, 34, 33}, 0)
	fair := New(types.Hash{}, registry)
	gainedCount, wasCensor := 0, false
	for view := range types.View(blockCount) {
		isCensor := New(types.Hash{}, registry).FindLeader(view) == censor
		if isCensor && fair.FindLeader(view) != censor {
			gainedCount++
		}
		registry.Height++
		for index := range registry.Participation {
			if isOmitted := index == 2 && (isCensor || wasCensor); !isOmitted {
				registry.Participation[index].LastVoteHeight = registry.Height
			}
		}
		wasCensor = isCensor
	}
	if t.Logf("the censor gained %d of %d turns", gainedCount, blockCount); gainedCount > blockCount/1000 {
		t.Errorf("expected at most %d", blockCount/1000)
	}
}

func TestPossibleLeadersIncludeTheLeaderWhoeverOfTheSilentIsAbsent(t *testing.T) {
	stakes, silent := []uint64{40, 30, 20, 10}, types.NewBitmap(2, 3)
	before := New(types.Hash{}, newRegistry(stakes, 100, 0, 1, 2, 3))
	for _, voters := range [][]types.NodeID{{0, 1}, {0, 1, 2}, {0, 1, 3}, {0, 1, 2, 3}} {
		after := New(types.Hash{}, newRegistry(stakes, 100, voters...))
		for view := range types.View(200) {
			possible := types.NewBitmap(before.ListPossibleLeaders(view, silent)...)
			if leader := after.FindLeader(view); !possible.Has(leader) || possible.Subtract(silent).Count() != 1 {
				t.Fatalf("with the voters %v, view %d has leader %d, and the possible ones are %08b", voters, view, leader, possible)
			}
		}
	}
}
