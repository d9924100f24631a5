package ledger_test

import (
	"errors"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestEarlierVersionsAreOnlyReplayedAndNeverFollowALaterOne(t *testing.T) {
	network := testnet.New(testnet.Config{Stakes: []uint64{10, 10, 10, 10, 10}, Edit: func(g *types.Genesis) { g.Version = 1 }})
	state := testnet.Must(ledger.New(network.Genesis, network.Scheme))
	// Version 1 allows exactly a third of the stake.
	deposit := network.SignOperation(0, 1, &types.Operation{ID: "a", Kind: types.OperationDeposit, Amount: 10})
	assertResult := func(execution *ledger.Execution, version types.ProtocolVersion, outcome types.Outcome) *ledger.Execution {
		t.Helper()
		assertError(t, execution.ApplyBatch(deposit), nil)
		result := testnet.Must(execution.Finish(new(types.Votes)))
		assertEqual(t, "version and outcome", []any{result.Registry.Version, result.Results.Outcomes[0]}, []any{version, outcome})
		return execution
	}
	replayed := assertResult(testnet.Must(state.BeginReplay(nil, &types.Header{Slot: 1}, nil, true)), 1, settled)
	assertResult(testnet.Must(state.Begin(replayed, 2, nil, true)), 3, duplicate)
	replay := func(parent *ledger.Execution, slot uint64, version types.ProtocolVersion) *ledger.Execution {
		header := &types.Header{Slot: slot}
		header.SetVersion(version)
		return testnet.Must(state.BeginReplay(parent, header, nil, true))
	}
	second := assertResult(replay(replayed, 2, 2), 2, duplicate)
	assertResult(replay(second, 3, 2), 2, duplicate)
	assertResult(replay(second, 3, 1), 3, duplicate)
	assertResult(testnet.Must(state.Begin(second, 3, nil, true)), 3, duplicate)
	upgraded := assertResult(testnet.Must(state.Begin(nil, 1, nil, true)), 3, types.OutcomeStakeConcentration)
	assertResult(replay(upgraded, 2, 1), 3, duplicate)
	assertResult(replay(upgraded, 2, 2), 3, duplicate)
}

func TestVersionChangesAtAnEraBoundaryWithFiveSixthsOfTheStake(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{300, 199, 1, 100}})
	current := f.Ledger.Registry().Version
	next := types.MaxProtocolVersion() + 1
	signSignal := func(validator types.NodeID, version types.ProtocolVersion) []byte {
		return f.signAs(testnet.FormatMemberName(int(validator)), f.TransportKeys[validator], types.NewVersionSignal(validator, version, f.Tip.Header.Height))
	}
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", f.TransportKeys[1], types.NewVersionSignal(0, next, 0)))
	f.assertInvalid(ledger.ErrUnauthorizedKey, signSignal(0, current))
	f.assertOutcomes(signSignal(3, next), settled)
	f.assertInvalid(ledger.ErrUnauthorizedKey, signSignal(3, current))
	f.advanceTo(rules.SignalIntervalBlocks)
	f.assertOutcomes(signSignal(3, current), settled)
	f.assertOutcomes(signSignal(0, next+1), settled)
	result := f.assertOutcomes(signSignal(1, next), settled)
	assertEqual(t, "EndsEra and next version below five sixths", []any{result.EndsEra, result.Registry.NextVersion()}, []any{false, current})
	result = f.assertOutcomes(signSignal(2, next), settled)
	assertEqual(t, "EndsEra, version and next version", []any{result.EndsEra, f.Tip.Header.Version, result.Registry.NextVersion()}, []any{true, current, next})
	testnet.Must(f.Eras[0].Verify(f.Scheme, f.GenesisHash, f.Genesis.ValidatorSet()))

	_, err := restoreCopy(t, f.Network, f.Ledger).Begin(nil, f.NextSlot(), nil, true)
	unsupported, _ := errors.AsType[*types.UnsupportedVersionError](err)
	assertEqual(t, "error of the next block", unsupported, &types.UnsupportedVersionError{Version: next})
}
