package ledger_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newIncarnation(number byte) types.Incarnation {
	return types.Incarnation{ID: types.IncarnationID{0xff, number}}
}

// signIncarnation returns a registration that was requested at height. Its expiry has long passed.
func (f *fixture) signIncarnation(validator types.NodeID, incarnation types.Incarnation, height uint64) []byte {
	operation := types.NewIncarnationRegistration(validator, incarnation, height)
	operation.ID += ":" + incarnation.ID.String()
	return f.SignTransaction(f.TransportKeys[validator], types.Transaction{
		Member: f.getValidator(validator).Member, Expiry: f.Genesis.Time.Add(-time.Hour), Operation: operation,
	})
}

func (f *fixture) registerIncarnation(validator types.NodeID, incarnation types.Incarnation) *ledger.Result {
	f.t.Helper()
	return f.assertOutcomes(f.signIncarnation(validator, incarnation, f.Tip.Header.Height), settled)
}

func TestOnlyANewIncarnationOfAMemberOfTheSetEndsTheEra(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	incarnation := newIncarnation(1)
	result := f.registerIncarnation(0, incarnation)
	assertEqual(t, "EndsEra and turnover", []any{result.EndsEra, result.Registry.Turnover}, []any{true, uint64(0)})
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signIncarnation(0, incarnation, f.Tip.Header.Height))

	incarnation.IsPersistent = true
	result = f.registerIncarnation(0, incarnation)
	assertEqual(t, "EndsEra and persistent stake", []any{result.EndsEra, result.Registry.SumPersistentStake()}, []any{false, uint64(defaultStake)})

	f.assertOperation(1, *f.NewRegistration("register", defaultStake/10), settled)
	assertEqual(t, "EndsEra for a pending validator", f.registerIncarnation(4, newIncarnation(2)).EndsEra, false)
	assertEqual(t, "its incarnation", f.getValidator(4).Incarnation.Incarnation, newIncarnation(2))
}

func TestRegistrationNeedsTheTransportKeyOfABondedValidator(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	for _, key := range []*types.PrivateKey{f.TransportKeys[1], f.MemberKeys[0]} {
		f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", key, types.NewIncarnationRegistration(0, newIncarnation(1), 0)))
	}
	f.assertOperation(3, newWithdrawal(3, 0), settled)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signIncarnation(3, newIncarnation(1), f.Tip.Header.Height))
}

func TestRequestEndsWithAChangeOfTheEntryOrAfterItsBlocks(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	displaced, timely, late := f.signIncarnation(0, newIncarnation(1), 0), f.signIncarnation(1, newIncarnation(1), 0), f.signIncarnation(2, newIncarnation(1), 0)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signIncarnation(0, newIncarnation(1), 2))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signIncarnation(0, newIncarnation(2), 0), displaced)
	f.registerIncarnation(0, newIncarnation(2))
	f.assertInvalid(ledger.ErrUnauthorizedKey, displaced)
	f.advanceTo(rules.IncarnationRequestBlocks - 1)
	f.assertOutcomes(timely, settled)
	f.assertInvalid(ledger.ErrUnauthorizedKey, late)
}

func TestValidatorsWithoutTokensShareOneBlockPerInterval(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	sign := func(validator types.NodeID, number byte) []byte {
		return f.signIncarnation(validator, newIncarnation(number), f.Tip.Header.Height)
	}
	for number := range byte(rules.IncarnationBurst) {
		f.assertOutcomes(slices.Concat(sign(0, number), sign(1, number)), settled, settled)
	}
	f.registerIncarnation(0, newIncarnation(100))
	sharedHeight := f.Tip.Header.Height
	f.registerIncarnation(2, newIncarnation(0))
	for f.Tip.Header.Height+1 < sharedHeight+rules.SharedIncarnationIntervalBlocks {
		f.assertInvalid(ledger.ErrOperationLimit, sign(0, 101))
		f.assertInvalid(ledger.ErrOperationLimit, sign(1, 101))
		f.AppendBlock()
	}
	f.assertOutcomes(slices.Concat(sign(0, 101), sign(1, 101)), settled, settled)

	// Those registrations have not postponed the next token.
	f.advanceTo(rules.IncarnationIntervalBlocks - 2)
	f.registerIncarnation(1, newIncarnation(102))
	f.assertInvalid(ledger.ErrOperationLimit, sign(0, 102))
	f.AppendBlock()
	f.registerIncarnation(0, newIncarnation(102))
	f.assertInvalid(ledger.ErrOperationLimit, sign(0, 103))
}

func TestOneBlockRegistersMoreValidatorsThanItsLimitOfOperations(t *testing.T) {
	count := rules.MaxOperationsPerBlock + 1
	f := newFixture(t, testnet.Config{Stakes: slices.Repeat([]uint64{defaultStake}, count)})
	var batch []byte
	for validator := range types.NodeID(count) {
		batch = append(batch, f.signIncarnation(validator, newIncarnation(1), 0)...)
	}
	batch = append(batch, f.signOperation(0, types.Operation{Kind: types.OperationOpenAccounts, AccountCount: 1})...)
	f.assertOutcomes(batch, slices.Repeat([]types.Outcome{settled}, count+1)...)
}

func TestLeadersRegistrationsCarryNothingElse(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	valid, expired := f.signIncarnation(0, newIncarnation(1), 0), f.signIncarnation(1, newIncarnation(1), 2)
	execution := f.beginBlock()
	assertEqual(t, "included registrations", testnet.Must(execution.FilterRegistrations(slices.Concat(expired, valid))), valid)
	assertEqual(t, "outcomes", testnet.Must(execution.Finish(new(types.Votes))).Results.Outcomes, []types.Outcome{settled})

	// A transfer would evade its keepers.
	if _, err := f.beginBlock().FilterRegistrations(f.SignTransfer(0, 1, "transfer", 1, f.NextSlot())); err == nil {
		t.Error("a transfer was accepted among the registrations")
	}
	forged := bytes.Clone(valid)
	forged[len(forged)-2] ^= 1
	execution = f.beginBlock()
	testnet.Must(execution.FilterRegistrations(forged))
	_, err := execution.Finish(new(types.Votes))
	assertError(t, err, ledger.ErrInvalidSignature)
}

func TestChangeOfTheMassRestartShareEndsTheEra(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	assertEqual(t, "default", f.Ledger.Registry().GetPermitThresholds().MassRestartPercent, types.DefaultMassRestartPercent)
	newProposal := func(percent uint64) types.Proposal {
		return types.Proposal{Kind: types.ProposalSetParameter, Parameter: types.ParameterMassRestart, Value: percent}
	}
	for _, percent := range []uint64{types.MinMassRestartPercent - 1, 101} {
		f.assertOperation(0, types.Operation{Kind: types.OperationCreateProposal, Proposal: newProposal(percent)}, types.OutcomeInvalidParameter)
	}
	result := f.AppendBlock(f.SignProposal(f.NextSlot(), 1, newProposal(0), 0, 1, 2)...).Result
	assertEqual(t, "EndsEra and the share", []any{result.EndsEra, result.Registry.GetPermitThresholds().MassRestartPercent}, []any{true, uint64(0)})

	earlier := newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.Version = 4 }})
	earlier.assertOperation(0, types.Operation{Kind: types.OperationCreateProposal, Proposal: newProposal(100)}, types.OutcomeInvalidParameter)
	earlier.assertInvalid(ledger.ErrUnsupported, earlier.signIncarnation(0, newIncarnation(1), earlier.Tip.Header.Height))
}
