package ledger_test

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var proposalOperationKinds = []types.OperationKind{
	types.OperationApproveProposal, types.OperationObjectToProposal,
	types.OperationOverruleObjection, types.OperationWithdrawProposal,
}

// assertProposal creates proposal with the members' approvals in one block, and returns its number.
func (f *fixture) assertProposal(expected ledger.ProposalStatus, proposal types.Proposal, memberIndexes ...int) uint64 {
	f.t.Helper()
	f.proposalCount++
	transactions := f.SignProposal(f.NextSlot(), f.proposalCount, proposal, memberIndexes...)
	f.assertOutcomes(slices.Concat(transactions...), slices.Repeat([]types.Outcome{settled}, len(transactions))...)
	f.assertProposalStatus(f.proposalCount, expected)
	return f.proposalCount
}

func (f *fixture) assertProposalStatus(number uint64, expected ledger.ProposalStatus) {
	f.t.Helper()
	assertEqual(f.t, "status of the proposal", f.Ledger.Registry().FindProposal(number).Status, expected)
}

func (f *fixture) setParameter(name types.ParameterName, value uint64) {
	f.t.Helper()
	f.assertProposal(ledger.ProposalEnacted, newParameterChange(name, value), 0, 1, 2, 3)
}

func newParameterChange(name types.ParameterName, value uint64) types.Proposal {
	return types.Proposal{Kind: types.ProposalSetParameter, Parameter: name, Value: value}
}

func newValidatorRemoval(validators ...types.NodeID) types.Proposal {
	return types.Proposal{Kind: types.ProposalRemoveValidator, Validators: validators}
}

func newProposalCreation(proposal types.Proposal) types.Operation {
	return types.Operation{Kind: types.OperationCreateProposal, Proposal: proposal}
}

func newProposalApproval(number uint64) types.Operation {
	return types.Operation{Kind: types.OperationApproveProposal, ProposalNumber: number}
}

func TestRemovalNeedsExactlyTwoThirdsAndPaysInFull(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{1000, 999, 1, 1000}})
	number := f.assertProposal(ledger.ProposalOpen, newValidatorRemoval(3), 0, 1)
	f.assertOperation(1, newProposalApproval(number), settled)
	approval := newProposalApproval(number)
	approval.ID, approval.Proposal = "a", newValidatorRemoval(3)
	f.assertOutcomes(f.signAs(types.TreasuryMember, f.CooperativeKey, &approval), settled)
	assertEqual(t, "status with one unit less than two thirds", f.getValidator(3).Status, ledger.StatusActive)

	result := f.assertOperation(2, newProposalApproval(number), settled)
	assertEqual(t, "total stake", result.Registry.Set.TotalStake(), 2000)
	payoutHeight := result.Registry.Height + f.Genesis.UnbondingBlocks + rules.PayoutDelayBlocks
	f.assertOperation(3, newProposalApproval(number), settled)
	f.advanceTo(payoutHeight - 1)
	f.assertBalance(types.NewDepositAccount(3), 1000)
	f.AppendBlock()
	f.assertBalance(testnet.NewAccount(3, 0), testnet.DefaultBalance+1000)
}

func TestOnlyOwnerKeysCreateAndApproveProposals(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	paymentKey := f.addPaymentKey(types.KeyLimit{})
	operations := []types.Operation{newProposalCreation(newValidatorRemoval(3))}
	for _, kind := range proposalOperationKinds {
		operations = append(operations, types.Operation{Kind: kind, Proposal: newValidatorRemoval(3)})
	}
	for _, operation := range operations {
		operation.ID = "a"
		for _, key := range []*types.PrivateKey{paymentKey, f.TransportKeys[0], f.CooperativeKey} {
			f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", key, &operation))
		}
	}
}

func TestApprovalsCountWithCurrentStake(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: slices.Repeat([]uint64{10}, 6)})
	number := f.assertProposal(ledger.ProposalOpen, newValidatorRemoval(5), 0, 1, 2)
	f.slashValidators(0, 1)
	f.assertOperation(3, newProposalApproval(number), settled)
	f.assertProposalStatus(number, ledger.ProposalOpen)
	f.assertOperation(4, newWithdrawal(4, 0), settled)
	f.AppendBlock()
	f.assertProposalStatus(number, ledger.ProposalEnacted)
}

func TestProposalExpires(t *testing.T) {
	f := newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.ProposalBlocks = 32 }})
	first := f.assertProposal(ledger.ProposalOpen, newValidatorRemoval(3), 0, 1)
	second := f.assertProposal(ledger.ProposalOpen, newValidatorRemoval(3), 0, 1)
	f.advanceTo(33)
	f.assertProposalStatus(first, ledger.ProposalExpired)
	f.assertOutcomes(slices.Concat(f.signOperation(2, newProposalApproval(first)), f.signOperation(2, newProposalApproval(second)), f.signOperation(2, newProposalApproval(3))),
		types.OutcomeProposalClosed, settled, types.OutcomeUnknownProposal)
	f.assertProposalStatus(second, ledger.ProposalEnacted)
}

func TestImpossibleProposalIsRejectedOrFails(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	for expected, proposals := range map[types.Outcome][]types.Proposal{
		types.OutcomeUnknownNode:   {newValidatorRemoval(0, 4)},
		types.OutcomeLastValidator: {newValidatorRemoval(0, 1, 2, 3, 3)},
		types.OutcomeUnknownMember: {{Kind: types.ProposalSuspend, Member: "nobody"}},
		types.OutcomeKeyInUse:      {{Kind: types.ProposalReplaceOwnerKey, Member: "member-0", OwnerKey: f.MemberKeys[1].PublicKey()}},
		types.OutcomeInvalidKey: {
			{Kind: types.ProposalReplaceOwnerKey, Member: "member-0", OwnerKey: smallOrderKey}, {Kind: types.ProposalReplaceOwnerKey, Member: "member-0"},
		},
		types.OutcomeInvalidParameter: {
			newParameterChange("decimals", 3), newParameterChange("max_block_bytes", 1), newParameterChange("reward_interval_blocks", 0),
			newParameterChange("unbonding_blocks", f.Genesis.UnbondingBlocks-1), newParameterChange("owner_key_delay_blocks", 1),
		},
	} {
		for _, proposal := range proposals {
			f.assertOperation(0, newProposalCreation(proposal), expected)
		}
	}
	number := f.assertProposal(ledger.ProposalOpen, newValidatorRemoval(0, 1, 2), 0)
	f.assertOperation(3, newWithdrawal(3, 0), settled)
	record := f.assertOperation(1, newProposalApproval(number), settled).Registry.FindProposal(number)
	assertEqual(t, "status and failure", []any{record.Status, record.Failure}, []any{ledger.ProposalFailed, types.OutcomeLastValidator})
}

func TestProposalsInTheStateAreBounded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnet.Config{MemberCount: 6})
	for index := range rules.MaxOpenProposals {
		f.assertProposal(ledger.ProposalOpen, newValidatorRemoval(3), 4+index%2)
	}
	f.assertOperation(5, newProposalCreation(newValidatorRemoval(3)), types.OutcomeLimitExceeded)
	for range rules.MaxClosedProposals + 2 {
		f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalResume, Member: "member-0"}, 0, 1, 2)
	}
	assertEqual(t, "proposal count", len(f.Ledger.Registry().Proposals), rules.MaxOpenProposals+rules.MaxClosedProposals)
	f.assertProposalStatus(1, ledger.ProposalOpen)
}

func TestSuspendedMemberCannotPayAndIsStillPenalized(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	paymentKey := f.addPaymentKey(types.KeyLimit{})
	f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalSuspend, Member: "member-0"}, 1, 2, 3)
	f.assertOutcomes(slices.Concat(
		f.SignTransfer(0, 1, "a", 1, 1), f.signAs("member-0", paymentKey, nil, newTransfer("b", 1)),
		f.signOperation(0, newDeposit(0, 1)), f.SignTransfer(1, 0, "received", 7, 1),
	), types.OutcomeMemberSuspended, types.OutcomeMemberSuspended, types.OutcomeMemberSuspended, settled)
	f.slashValidators(0)
	f.assertBalance(treasury, f.Genesis.TreasuryBalance+defaultStake)
	f.assertBalance(testnet.NewAccount(0, 0), testnet.DefaultBalance+7)
	restoreCopy(t, f.Network, f.Ledger)
	f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalResume, Member: "member-0"}, 1, 2)
	f.assertOutcomes(f.SignTransfer(0, 1, "c", 1, 1), settled)

	f.assertProposal(ledger.ProposalEnacted, types.Proposal{Kind: types.ProposalSuspend, Member: types.TreasuryMember}, 1, 2)
	f.assertOutcomes(f.signAdmission("acme", f.DeriveKey("acme", 0).PublicKey(), 1), types.OutcomeMemberSuspended)
}

func TestChangedParametersApplyFromTheNextBlock(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	f.setParameter("max_deposit_minor_units", defaultStake-1)
	f.assertOperation(0, newDeposit(0, 1), types.OutcomeDepositOutOfBounds)
	f.setParameter("block_reward_minor_units", 400)
	f.AppendBlock()
	f.setParameter("reward_interval_blocks", 1000)
	f.assertBalance(testnet.NewAccount(0, 0), testnet.DefaultBalance+200)
	f.setParameter("max_block_transfers", 256)
	fullBlock := f.signPayments(f.MemberKeys[0], slices.Repeat([]uint64{1}, 256)...)
	f.assertInvalid(ledger.ErrBlockFull, fullBlock, f.SignTransfer(0, 1, "b", 1, 1))
}

func TestNoProposalShortensARunningUnbondingPeriod(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	f.setParameter("unbonding_blocks", 50)
	f.assertOperation(0, newWithdrawal(0, 1), settled)
	f.replaceVoteKey(1, 1)
	payoutHeight, releaseHeight := f.getValidator(0).PayoutHeight, f.getValidator(1).ReleaseHeight
	assertEqual(t, "payout height", payoutHeight, 2+50+rules.PayoutDelayBlocks)
	f.setParameter("unbonding_blocks", f.Genesis.UnbondingBlocks)
	f.assertProposal(ledger.ProposalEnacted, newValidatorRemoval(0, 1), 1, 2, 3)
	f.advanceTo(payoutHeight - 1)
	f.assertBalance(types.NewDepositAccount(0), defaultStake)
	f.advanceTo(releaseHeight - 1)
	f.assertBalance(types.NewDepositAccount(4), defaultStake)
	f.AppendBlock()
	f.assertBalance(types.NewDepositAccount(4), 0)
}

func TestOwnerKeyIsReplacedOnlyAfterADelayWithoutObjection(t *testing.T) {
	f := newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.OwnerKeyDelayBlocks = 4 }})
	newKey := f.DeriveKey("owner", 0)
	proposal := types.Proposal{Kind: types.ProposalReplaceOwnerKey, Member: "member-0", OwnerKey: newKey.PublicKey()}
	objection := types.Operation{Kind: types.OperationObjectToProposal, ProposalNumber: f.assertProposal(ledger.ProposalDelayed, proposal, 1, 2, 3)}
	f.assertOperation(1, objection, types.OutcomeUnknownProposal)
	f.advanceTo(4)
	f.assertOperation(0, objection, settled)
	f.assertProposalStatus(objection.ProposalNumber, ledger.ProposalObjected)

	// The proposal would undo the member's own later change.
	number := f.assertProposal(ledger.ProposalDelayed, proposal, 1, 2, 3)
	f.assertOperation(0, types.Operation{Kind: types.OperationChangeKeys, OwnerKey: f.DeriveKey("lost", 0).PublicKey()}, settled)
	f.assertProposalStatus(number, ledger.ProposalObjected)

	number = f.assertProposal(ledger.ProposalDelayed, proposal, 1, 2, 3)
	f.assertOperation(1, types.Operation{Kind: types.OperationChangeKeys, PaymentKeys: []types.PublicKey{newKey.PublicKey()}}, types.OutcomeKeyInUse)
	f.advanceTo(f.Tip.Header.Height + 2)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", newKey, nil, newTransfer("a", 1)))
	f.AppendBlock()
	f.assertProposalStatus(number, ledger.ProposalEnacted)
	f.assertProposalStatus(objection.ProposalNumber, ledger.ProposalCanceled)
	f.assertOutcomes(f.signAs("member-0", newKey, nil, newTransfer("a", 1)), settled)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", f.DeriveKey("lost", 0), nil, newTransfer("b", 1)))
}

func TestOperationOnAProposalAppliesOnlyToTheSignedContent(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	newStake := func(member string, value uint64, reason string) types.Proposal {
		return types.Proposal{Kind: types.ProposalApproveStake, Member: member, Value: value, Reason: reason}
	}
	for _, test := range []struct{ created, signed types.Proposal }{
		{
			types.Proposal{Kind: types.ProposalSuspend, Member: "member-0"},
			types.Proposal{Kind: types.ProposalResume, Member: "member-0"},
		},
		{newStake("member-0", 1, "a"), newStake("member-1", 1, "a")},
		{newStake("member-0", 1, "a"), newStake("member-0", 2, "a")},
		{newStake("member-0", 1, "a"), newStake("member-0", 1, "")},
		{newValidatorRemoval(1, 2), newValidatorRemoval(1)},
		{newParameterChange("max_block_transfers", 999), newParameterChange("max_block_signatures", 999)},
		{newKeyReplacement(f.DeriveKey("owner", 0)), newKeyReplacement(f.DeriveKey("owner", 1))},
	} {
		number := f.assertProposal(ledger.ProposalOpen, test.created, 1, 2)
		for _, kind := range proposalOperationKinds {
			numberOnly := &types.Operation{ID: "number-only", Kind: kind, ProposalNumber: number}
			f.assertInvalid(ledger.ErrUnsupported, f.SignOperation(0, f.NextSlot(), numberOnly))
			other := types.Operation{Kind: kind, ProposalNumber: number, Proposal: test.signed}
			f.assertOperation(0, other, types.OutcomeProposalMismatch)
		}
		f.assertProposalStatus(number, ledger.ProposalOpen)
	}
}

func TestOnlyTheCreatorWithdrawsAProposalBeforeItPasses(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	withdrawal := types.Operation{Kind: types.OperationWithdrawProposal}
	withdrawal.ProposalNumber = f.assertProposal(ledger.ProposalOpen, newValidatorRemoval(3), 0, 1)
	f.assertOperation(1, withdrawal, types.OutcomeUnknownProposal)
	f.assertOperation(0, withdrawal, settled)
	f.assertOperation(2, newProposalApproval(withdrawal.ProposalNumber), types.OutcomeProposalClosed)
	f.assertProposalStatus(withdrawal.ProposalNumber, ledger.ProposalWithdrawn)

	replacement := newKeyReplacement(f.DeriveKey("owner", 0))
	withdrawal.ProposalNumber = f.assertProposal(ledger.ProposalDelayed, replacement, 1, 2, 3)
	f.assertOperation(1, withdrawal, types.OutcomeProposalClosed)
	withdrawal.ProposalNumber = f.assertProposal(ledger.ProposalOpen, replacement, 0)
	f.assertOperation(0, withdrawal, types.OutcomeUnknownProposal)
}

func (f *fixture) assertTally(number, stake, requiredStake, totalStake uint64) {
	f.t.Helper()
	registry := restoreCopy(f.t, f.Network, f.Ledger).Registry()
	expected := ledger.Tally{Stake: stake, RequiredStake: requiredStake, TotalStake: totalStake}
	assertEqual(f.t, "tally", registry.TallyProposal(registry.FindProposal(number)), expected)
}

func TestDecidedProposalKeepsTheStakeAtItsDecision(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{10, 10, 10, 10}})
	number := f.assertProposal(ledger.ProposalOpen, newValidatorRemoval(0), 0, 1)
	f.assertTally(number, 20, 27, 40)
	f.assertOperation(2, newProposalApproval(number), settled)
	f.assertOperation(3, newProposalApproval(number), settled)
	f.assertTally(number, 30, 27, 40)
}

func TestProposalOfVersion2ContinuesAfterTheUpgrade(t *testing.T) {
	f := newVersion2Fixture(t)
	resumption := types.Proposal{Kind: types.ProposalResume, Member: "member-0"}
	assertEqual(t, "first status", f.submitProposal(resumption, 0, 1, 2), ledger.ProposalEnacted)
	assertEqual(t, "second status", f.submitProposal(newValidatorRemoval(3), 0, 1), ledger.ProposalOpen)
	resumption.Reason = "a field of version 3"
	for _, operation := range []types.Operation{
		newProposalCreation(resumption),
		{Kind: types.OperationApproveProposal, ProposalNumber: 2, Proposal: newValidatorRemoval(3)},
		{Kind: types.OperationWithdrawProposal, ProposalNumber: 2},
	} {
		replay := testnet.Must(f.Ledger.BeginReplay(nil, &types.Header{Version: 2, Slot: f.NextSlot()}, nil, true))
		assertError(t, replay.ApplyBatch(f.signOperation(0, operation)), ledger.ErrUnsupported)
	}
	f.upgradeVersion()
	f.assertOperation(2, newProposalApproval(2), settled)
	f.assertProposalStatus(2, ledger.ProposalEnacted)
}
