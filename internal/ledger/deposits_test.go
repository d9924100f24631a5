package ledger_test

import (
	"math"
	"testing"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestDepositLifeCycle(t *testing.T) {
	f := newFixture(t, testnet.Config{MemberCount: 5})
	assertStage := func(result *ledger.Result, status ledger.ValidatorStatus, era, stake, deposit uint64) {
		t.Helper()
		validator, set := result.Registry.FindValidator(4), result.Registry.Set
		assertEqual(t, "status, era, stake and deposit",
			[]any{validator.Status, set.Era(), set.SumStake(types.NewBitmap(4)), validator.Deposit()}, []any{status, era, stake, deposit})
	}
	assertStage(f.assertOperation(4, *f.NewRegistration("", 400), settled), ledger.StatusPending, 0, 0, 400)
	assertEqual(t, "keys hash", f.Tip.Header.KeysHash, append(f.Genesis.RegisteredKeys(), f.Signers[4].PublicKey()).Hash())
	assertStage(f.assertOperation(4, newDeposit(4, 100), settled), ledger.StatusPending, 0, 0, 500)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-4", f.MemberKeys[4], types.NewActivation(4, 0)))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", f.TransportKeys[4], types.NewActivation(4, 0)))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-4", f.TransportKeys[4], &types.Operation{ID: "a", Kind: types.OperationWithdraw, Node: 4}))
	assertStage(f.assertOperation(4, *types.NewActivation(4, 0), settled), ledger.StatusActive, 1, 500, 500)
	assertStage(f.assertOperation(4, newDeposit(4, 500), settled), ledger.StatusActive, 2, 1000, 1000)
	f.assertOperation(3, newWithdrawal(4, 0), types.OutcomeUnknownNode)
	f.assertOperation(4, newWithdrawal(4, 1001), types.OutcomeInsufficientFunds)
	assertStage(f.assertOperation(4, newWithdrawal(4, 300), settled), ledger.StatusActive, 3, 700, 1000)
	payoutHeight := f.Tip.Header.Height + f.Genesis.UnbondingBlocks + rules.PayoutDelayBlocks
	assertStage(f.assertOperation(4, newWithdrawal(4, 0), settled), ledger.StatusUnbonding, 4, 0, 1000)
	f.assertOperation(4, newDeposit(4, 1), types.OutcomeWrongStatus)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signOperation(4, *types.NewActivation(4, 1)))
	// A halt, however long, does not advance unbonding.
	f.AppendBlockAt(1<<32, nil)
	f.advanceTo(payoutHeight - 2)
	assertStage(f.AppendBlock().Result, ledger.StatusUnbonding, 4, 0, 1000)
	assertStage(f.AppendBlock().Result, ledger.StatusUnbonding, 4, 0, 700)
	result := f.AppendBlock().Result
	assertStage(result, ledger.StatusWithdrawn, 4, 0, 0)
	assertEqual(t, "PaidOut", result.PaidOut, types.NewBitmap(4))
	f.advanceTo(payoutHeight + 20)
	f.assertBalance(testnet.NewAccount(4, 0), testnet.DefaultBalance)
	set := f.Genesis.ValidatorSet()
	for _, proof := range f.Eras {
		set = testnet.Must(proof.Verify(f.Scheme, f.GenesisHash, set))
	}
	assertError(t, f.Tip.VerifyFinality(f.Scheme, f.GenesisHash, set), nil)
}

func TestRegistrationRefusesInvalidAndReusedKeys(t *testing.T) {
	f := newFixture(t, testnet.Config{UseRealBLS: true})
	f.slashValidators(3)
	valid, slashed := *f.NewRegistration("", 1), f.Genesis.Validators[3]
	f.assertOperation(0, newWithdrawal(0, 10), settled)
	assertEdit := func(expected types.Outcome, edit func(*types.Operation)) {
		t.Helper()
		operation := valid
		edit(&operation)
		f.assertOperation(0, operation, expected)
	}
	assertEdit(types.OutcomeKeyInUse, func(o *types.Operation) { o.ValidatorKey, o.ProofOfPossession = slashed.Key, slashed.ProofOfPossession })
	assertEdit(types.OutcomeKeyInUse, func(o *types.Operation) { o.TransportKey = slashed.TransportKey })
	assertEdit(types.OutcomeKeyInUse, func(o *types.Operation) { o.TransportKey = f.MemberKeys[0].PublicKey() })
	assertEdit(types.OutcomeInvalidKey, func(o *types.Operation) { o.TransportKey = smallOrderKey })
	assertEdit(types.OutcomeInvalidKey, func(o *types.Operation) { o.ProofOfPossession = slashed.ProofOfPossession })
	assertEdit(types.OutcomeInvalidKey, func(o *types.Operation) {
		o.ValidatorKey, o.ProofOfPossession = bls.PublicKey{0xc0}, bls.Signature{0xc0}
	})
	assertEdit(types.OutcomeInvalidKey, func(o *types.Operation) {
		// The negation of another validator's key is a rogue key: it cancels that key in an aggregate.
		const signBit = 0x20
		o.ValidatorKey, o.ProofOfPossession = slashed.Key, slashed.ProofOfPossession
		o.ValidatorKey[0] ^= signBit
		o.ProofOfPossession[0] ^= signBit
	})
	assertEdit(types.OutcomeUnknownAccount, func(o *types.Operation) { o.FromNumber = 4 })
	f.assertOperation(0, valid, settled)
}

func TestDepositBounds(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{10, 100, 100, 100, 100}, Balance: 95, Edit: func(g *types.Genesis) {
		g.MinDeposit, g.MaxDeposit, g.MaxMemberDeposit = 10, 100, 120
	}})
	f.assertOperation(0, *f.NewRegistration("", 9), types.OutcomeDepositOutOfBounds)
	f.assertOperation(0, newDeposit(0, 91), types.OutcomeDepositOutOfBounds)
	f.assertOperation(0, newDeposit(0, math.MaxUint64), types.OutcomeDepositOutOfBounds)
	f.assertOperation(0, newDeposit(0, 90), settled)
	f.assertOperation(0, *f.NewRegistration("", 21), types.OutcomeDepositOutOfBounds)
	f.assertOperation(0, *f.NewRegistration("", 20), types.OutcomeInsufficientFunds)
	f.assertOperation(0, newWithdrawal(0, 91), types.OutcomeDepositOutOfBounds)
	f.assertOperation(0, newWithdrawal(0, 90), settled)
}

func TestNoDepositGainsThePowerToHaltOrFinalize(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{100, 100}, MemberCount: 3})
	first, second := *f.NewRegistration("", 100), *f.NewRegistration("", 1)
	f.assertOperation(2, first, types.OutcomeStakeConcentration)
	f.assertOperation(0, newDeposit(0, 100), types.OutcomeStakeConcentration)
	first.Amount = 99
	f.assertOperation(2, first, settled)
	f.assertOperation(2, second, settled)
	f.assertOperation(2, *types.NewActivation(2, 0), settled)
	f.assertOperation(2, *types.NewActivation(3, 0), types.OutcomeStakeConcentration)
	f.assertOperation(2, newWithdrawal(2, 1), settled)
	f.assertOperation(0, newDeposit(0, 50), settled)
	f.assertOperation(2, *types.NewActivation(3, 1), settled)
}

func TestLastValidatorCannotWithdraw(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{10, 10, 10}})
	result := f.AppendBlockAt(1, []types.Evidence{f.SignDoubleVote(2, 2)},
		f.signOperation(0, newWithdrawal(0, 0)), f.signOperation(1, newWithdrawal(1, 10)), f.signOperation(1, newWithdrawal(1, 9))).Result
	assertEqual(t, "outcomes", result.Results.Outcomes, []types.Outcome{settled, types.OutcomeLastValidator, settled})
	assertEqual(t, "total stake", result.Registry.Set.TotalStake(), 1)
}

func TestOneMemberCannotExhaustIndexesOrEndErasForever(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnet.Config{})
	for range rules.MaxValidatorRegistrations - 1 {
		f.assertOperation(0, *f.NewRegistration("", 1), settled)
	}
	f.assertOperation(0, *f.NewRegistration("", 1), types.OutcomeLimitExceeded)
	firstChangeHeight := f.Tip.Header.Height + 1
	for range rules.MaxPartialWithdrawals {
		f.assertOperation(0, newWithdrawal(0, 1), settled)
	}
	f.assertOperation(0, newWithdrawal(0, 1), types.OutcomeLimitExceeded)
	for range int(rules.StakeChangeBurst) - rules.MaxPartialWithdrawals {
		f.assertOperation(0, newDeposit(0, 1), settled)
	}
	f.assertOperation(1, newDeposit(1, 1), settled)
	f.advanceTo(firstChangeHeight + rules.StakeChangeIntervalBlocks - 2)
	f.assertOperation(0, newDeposit(0, 1), types.OutcomeRateLimited)
	f.assertOperation(0, newDeposit(0, 1), settled)
	f.assertOperation(0, newWithdrawal(0, 1), types.OutcomeRateLimited)
	f.assertOperation(0, newWithdrawal(0, 0), settled)
}
