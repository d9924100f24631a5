package ledger_test

import (
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const objectionDelayBlocks = 4

func newKeyReplacement(key *types.PrivateKey) types.Proposal {
	return types.Proposal{Kind: types.ProposalReplaceOwnerKey, Member: "member-0", OwnerKey: key.PublicKey()}
}

// newObjectionFixture returns a chain in which all others have approved proposal 1, a new owner key for member 0.
func newObjectionFixture(t *testing.T, stakes ...uint64) (f *fixture, newKey *types.PrivateKey) {
	f = newFixture(t, testnet.Config{Stakes: stakes, Edit: func(g *types.Genesis) {
		g.OwnerKeyDelayBlocks, g.ProposalBlocks = objectionDelayBlocks, 32
	}})
	newKey = f.DeriveKey("owner", 0)
	f.assertProposal(ledger.ProposalDelayed, newKeyReplacement(newKey), 1, 2, 3)
	return f, newKey
}

var (
	firstObjection  = types.Operation{Kind: types.OperationObjectToProposal, ProposalNumber: 1}
	firstOverruling = types.Operation{Kind: types.OperationOverruleObjection, ProposalNumber: 1}
)

func TestOverrulingNeedsNewVotesOfThreeQuartersOrOfAllOtherStake(t *testing.T) {
	for requiredStake, stakes := range map[uint64][]uint64{75: {1, 50, 24, 1, 24}, 70: {30, 39, 30, 1}} {
		f, _ := newObjectionFixture(t, stakes...)
		f.assertOperation(3, firstOverruling, types.OutcomeWrongStatus)
		f.assertOperation(0, firstObjection, settled)
		f.assertOperation(1, firstOverruling, settled)
		f.assertOperation(2, firstOverruling, settled)
		f.assertOperation(0, firstObjection, settled)
		f.assertOperation(3, newProposalApproval(1), settled)
		f.assertProposalStatus(1, ledger.ProposalObjected)
		f.assertTally(1, requiredStake-1, requiredStake, 100)
		f.assertOperation(3, firstOverruling, settled)
		f.assertProposalStatus(1, ledger.ProposalOverruled)
	}
}

func TestObjectionStandsWithoutTwoThirdsOfTheStake(t *testing.T) {
	f, _ := newObjectionFixture(t, 30, 25, 25, 20)
	f.assertOperation(0, firstObjection, settled)
	f.assertOperation(3, newWithdrawal(3, 0), settled)
	f.assertOperation(1, firstOverruling, settled)
	f.assertOperation(2, firstOverruling, settled)
	f.advanceTo(2 + f.Genesis.ProposalBlocks)
	f.assertOperation(3, firstOverruling, types.OutcomeProposalClosed)
	f.assertProposalStatus(1, ledger.ProposalCanceled)
	f.assertOutcomes(f.signPayments(f.MemberKeys[0], 1), settled)
}

func TestStolenOwnerKeyCannotPreventItsReplacement(t *testing.T) {
	f, newKey := newObjectionFixture(t)
	f.assertOperation(0, firstObjection, settled)
	for memberIndex := 1; memberIndex <= 3; memberIndex++ {
		f.assertOperation(memberIndex, firstOverruling, settled)
	}
	endHeight := f.Tip.Header.Height + 2*objectionDelayBlocks

	f.assertOperation(0, firstObjection, types.OutcomeProposalClosed)
	limitation := newLimitChange(types.KeyLimit{Key: newKey.PublicKey(), MaxPerDay: 1})
	limitation.PaymentKeys = []types.PublicKey{newKey.PublicKey()}
	f.assertOperation(0, limitation, settled)
	rotatedKey := f.DeriveKey("rotated", 0)
	f.assertOperation(0, types.Operation{Kind: types.OperationChangeKeys, OwnerKey: rotatedKey.PublicKey()}, settled)

	f.advanceTo(endHeight - 1)
	f.assertProposalStatus(1, ledger.ProposalOverruled)
	f.AppendBlock()
	f.assertProposalStatus(1, ledger.ProposalEnacted)
	f.assertOutcomes(f.signPayments(newKey, 2), settled)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signPayments(rotatedKey, 1))
}
