package node

import (
	"reflect"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestWaitNamesTheFewestValidatorsThatEndIt(t *testing.T) {
	const percent = 100_00
	stakes := []uint64{30 * percent, 25 * percent, 20 * percent, 15 * percent, 6 * percent, 4 * percent}
	set := testnet.New(testnet.Config{Stakes: stakes}).Genesis.ValidatorSet()
	report := fencing.Report{Wait: &fencing.Wait{
		Candidates: []types.NodeID{0, 1, 2, 3}, HalfPairs: []types.NodeID{3}, Absent: []types.NodeID{4, 5},
		MissingRegisteredStake: 55 * percent, CanMassRestart: true, NeedsFirstConfirmation: true, MissingMassRestartStake: 20 * percent,
	}}
	expected := &apitypes.FencingWait{
		Majority:               apitypes.Remedy{MissingStakeRatio: 0.55, Indexes: []types.NodeID{0, 1}, AlternativeCount: 2},
		MassRestart:            &apitypes.Remedy{MissingStakeRatio: 0.2, Indexes: []types.NodeID{3, 4}, AlternativeCount: 1},
		NeedsFirstConfirmation: true,
	}
	if actual := describeFencingWait(set, &report); !reflect.DeepEqual(actual, expected) {
		t.Errorf("wait is %+v with %+v, expected %+v", actual, actual.MassRestart, expected)
	}
	report.Wait.CanMassRestart, expected.MassRestart, expected.NeedsFirstConfirmation = false, nil, false
	if actual := describeFencingWait(set, &report); !reflect.DeepEqual(actual, expected) {
		t.Errorf("wait without mass restarts is %+v, expected %+v", actual, expected)
	}
}
