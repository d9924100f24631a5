package ledger_test

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// rotateOwnerKey replaces the threshold key by count single keys in turn, and returns the last one.
func (f *thresholdFixture) rotateOwnerKey(count int) (current *types.PrivateKey) {
	f.t.Helper()
	for index := range count {
		next := f.DeriveKey("temporary", index)
		f.changeOwnerKey(current, next.PublicKey(), nil, settled)
		current = next
	}
	return current
}

func TestNewOwnerKeySignsApprovalsAfterManyKeyChanges(t *testing.T) {
	f := newThresholdFixture(t)
	current := f.rotateOwnerKey(100)
	f.key = &types.ThresholdKey{Threshold: f.key.Threshold + 1, Holders: f.key.Holders}
	f.changeOwnerKey(current, f.key.PublicKey(), f.key, settled)
	f.assertOutcomes(f.signApproved(f.approvePayment(time.Hour, 0, 1, 2)), settled)
}

func TestOwnerKeyChangesBeyondTheBurstAreRateLimitedButProposalsAreNot(t *testing.T) {
	f := addThresholdKey(newFixture(t, testnet.Config{Edit: func(g *types.Genesis) { g.OwnerKeyDelayBlocks = 4 }}))
	// The fixture has made one change.
	current, next := f.rotateOwnerKey(rules.OwnerKeyChangeBurst-1), f.DeriveKey("next", 0)
	f.changeOwnerKey(current, next.PublicKey(), nil, types.OutcomeRateLimited)
	paymentKeyChange := &types.Operation{ID: "add", Kind: types.OperationChangeKeys, PaymentKeys: []types.PublicKey{f.DeriveKey("added", 0).PublicKey()}}
	f.assertOutcomes(f.signAs("member-0", current, paymentKeyChange), settled)
	f.AppendBlockAt(f.NextSlot()+f.Genesis.CountSlots(rules.OwnerKeyChangeInterval), nil)
	f.changeOwnerKey(current, next.PublicKey(), nil, settled)
	f.changeOwnerKey(next, f.DeriveKey("next", 1).PublicKey(), nil, types.OutcomeRateLimited)

	recovered := f.DeriveKey("recovered", 0)
	replacement := types.Proposal{Kind: types.ProposalReplaceOwnerKey, Member: "member-0", OwnerKey: recovered.PublicKey()}
	number := f.assertProposal(ledger.ProposalDelayed, replacement, 1, 2, 3)
	// The default delay passes in a few blocks.
	f.AppendBlockAt(f.NextSlot()+f.Genesis.CountSlots(types.DefaultOwnerKeyDelay), nil)
	f.advanceTo(f.Tip.Header.Height + f.Ledger.Registry().Parameters.OwnerKeyDelayBlocks + 1)
	f.assertProposalStatus(number, ledger.ProposalEnacted)

	f.AppendBlockAt(f.NextSlot()+f.Genesis.CountSlots(types.MaxApprovalLifetime+types.MaxTransactionLifetime), nil)
	f.changeOwnerKey(recovered, f.DeriveKey("next", 2).PublicKey(), nil, settled)
	f.changeOwnerKey(f.DeriveKey("next", 2), f.DeriveKey("next", 3).PublicKey(), nil, settled)
}

func TestOwnerKeyChangesCannotOverflowTheFormerKeys(t *testing.T) {
	maxCount := rules.OwnerKeyChangeBurst + int((types.MaxApprovalLifetime+rules.MaxTransactionLifetime)/rules.OwnerKeyChangeInterval) + 1
	if 2*maxCount > rules.MaxFormerOwnerKeys {
		t.Errorf("change_keys can leave %d former keys, expected at most half of MaxFormerOwnerKeys = %d", maxCount, rules.MaxFormerOwnerKeys)
	}
}
