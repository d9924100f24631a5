package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// smallOrderKey is the identity point, for which anybody can sign.
var smallOrderKey = types.PublicKey{1}

func (f *fixture) signAs(member string, key *types.PrivateKey, operation *types.Operation, transfers ...types.Transfer) []byte {
	return f.SignTransaction(key, types.Transaction{Member: member, Expiry: f.ComputeExpiry(f.NextSlot()), Operation: operation, Transfers: transfers})
}

func (f *fixture) signAdmission(name string, ownerKey types.PublicKey, accountCount uint32) []byte {
	f.idCount++
	return f.signAs(types.TreasuryMember, f.CooperativeKey, &types.Operation{
		ID: fmt.Sprint(f.idCount), Kind: types.OperationAdmitMember, Name: name, OwnerKey: ownerKey, AccountCount: accountCount,
	})
}

func TestAdmitMember(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	key, account := f.DeriveKey("acme", 0), types.Account{Member: "acme", Number: 9999}
	admission := types.Operation{ID: "admit", Kind: types.OperationAdmitMember, Name: "acme", OwnerKey: key.PublicKey(), AccountCount: 1}
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signOperation(0, admission))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs(types.TreasuryMember, key, &admission))
	f.assertOutcomes(slices.Concat(
		f.signAdmission("member-0", key.PublicKey(), 1),
		f.signAdmission(types.DepositMember, key.PublicKey(), 1),
		f.signAdmission("acme", smallOrderKey, 1),
		f.signAdmission("acme", f.MemberKeys[0].PublicKey(), 1),
		f.signAdmission("acme", f.TransportKeys[0].PublicKey(), 1),
		f.signAdmission("acme", key.PublicKey(), f.Genesis.MaxOpenedAccounts+1),
	), types.OutcomeNameInUse, types.OutcomeNameInUse, types.OutcomeInvalidKey, types.OutcomeKeyInUse, types.OutcomeKeyInUse, types.OutcomeLimitExceeded)
	assertEqual(t, "revision after rejections", f.Ledger.Registry().Revision, 0)
	f.assertOutcomes(slices.Concat(
		f.SignTransfers(0, 2, types.Transfer{ID: "before", From: testnet.NewAccount(0, 0), To: account, Amount: 5}),
		f.signAdmission("acme", key.PublicKey(), 10_000),
		f.SignTransfers(0, 2, types.Transfer{ID: "after", From: testnet.NewAccount(0, 0), To: account, Amount: 5}),
		f.signAs("acme", key, nil, types.Transfer{ID: "a", From: account, To: treasury, Amount: 2}),
	), types.OutcomeUnknownAccount, settled, settled, settled)
	f.assertBalance(account, 3)
	assertEqual(t, "owner of the key", f.Ledger.Registry().FindMemberByKey(key.PublicKey()).Name, "acme")
}

func TestRotateKeys(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	ownerKey, paymentKey := f.DeriveKey("owner", 0), f.DeriveKey("payment", 0)
	newRotation := func(paymentKeys ...types.PublicKey) types.Operation {
		return types.Operation{Kind: types.OperationChangeKeys, OwnerKey: ownerKey.PublicKey(), PaymentKeys: paymentKeys}
	}
	f.assertOperation(0, newRotation(paymentKey.PublicKey(), smallOrderKey), types.OutcomeInvalidKey)
	f.assertOperation(0, newRotation(f.MemberKeys[1].PublicKey()), types.OutcomeKeyInUse)
	rotation, oldRegistry := f.signOperation(0, newRotation(paymentKey.PublicKey())), f.Ledger.Registry()
	f.assertInvalid(ledger.ErrUnauthorizedKey, rotation, f.SignTransfer(0, 1, "a", 1, 1))
	f.assertOutcomes(slices.Concat(rotation, f.signAs("member-0", paymentKey, nil, newTransfer("a", 1))), settled, settled)
	withdrawal := &types.Operation{ID: "b", Kind: types.OperationWithdraw}
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", paymentKey, withdrawal))
	f.assertOutcomes(f.signAs("member-0", ownerKey, withdrawal), settled)
	assertEqual(t, "owner of the old key", f.Ledger.Registry().FindMemberByKey(f.MemberKeys[0].PublicKey()), nil)
	assertEqual(t, "key in the old registry", oldRegistry.FindMemberByKey(f.MemberKeys[0].PublicKey()).OwnerKey, f.MemberKeys[0].PublicKey())
}

func TestOpenAccountsHasAQuotaPerMember(t *testing.T) {
	f := newFixture(t, testnet.Config{Balance: 7, Edit: func(g *types.Genesis) { g.MaxOpenedAccounts = 3 }})
	for memberIndex := range 2 {
		for _, step := range []struct {
			count    uint32
			expected types.Outcome
		}{{2, settled}, {math.MaxUint32, types.OutcomeLimitExceeded}, {1, settled}, {1, types.OutcomeLimitExceeded}} {
			f.assertOperation(memberIndex, types.Operation{Kind: types.OperationOpenAccounts, AccountCount: step.count}, step.expected)
		}
	}
	f.assertOutcomes(f.SignTransfers(2, 1, types.Transfer{ID: "a", From: testnet.NewAccount(2, 0), To: testnet.NewAccount(0, 6), Amount: 5}), settled)
	for name, expected := range map[string][]uint64{"member-0": {7, 0, 0, 5}, "member-1": {7, 0, 0, 0}, types.TreasuryMember: {}} {
		balances, _, err := f.Ledger.BalanceRange(name, 3, math.MaxUint32)
		assertError(t, err, nil)
		assertEqual(t, "balances of "+name, balances, expected)
	}
}

func TestObservers(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	newObserver := func(index int) types.Operation {
		return types.Operation{Kind: types.OperationRegisterObserver, TransportKey: f.DeriveKey("observer", index).PublicKey()}
	}
	newRemoval := func(index int) types.Operation {
		return types.Operation{Kind: types.OperationRemoveObserver, Node: types.FirstObserverID + types.NodeID(index)}
	}
	for index := range rules.MaxObserversPerMember {
		f.assertOperation(0, newObserver(index), settled)
	}
	f.assertOperation(0, newObserver(100), types.OutcomeLimitExceeded)
	for _, id := range []types.NodeID{0, types.FirstObserverID} {
		update := types.Operation{Kind: types.OperationUpdateAddresses, Node: id, Addresses: []string{"a.example:1", "[::1]:2"}}
		f.assertOperation(1, update, types.OutcomeUnknownNode)
		result := f.assertOperation(0, update, settled)
		node, _ := result.Registry.FindNode(id)
		assertEqual(t, "addresses and EndsEra", []any{node.Addresses, result.EndsEra}, []any{update.Addresses, false})
	}
	f.assertOperation(1, newRemoval(0), types.OutcomeUnknownNode)
	for index := range rules.MaxObserverRegistrations - rules.MaxObserversPerMember {
		f.assertOperation(0, newRemoval(index), settled)
		f.assertOperation(0, newObserver(index+rules.MaxObserversPerMember), settled)
	}
	f.assertOperation(0, newRemoval(rules.MaxObserverRegistrations-1), settled)
	f.assertOperation(0, newObserver(100), types.OutcomeLimitExceeded)
	f.assertOperation(1, newObserver(0), types.OutcomeKeyInUse)
	registry := f.assertOperation(1, newObserver(100), settled).Registry
	_, isListed := registry.FindNodeByKey(newObserver(0).TransportKey)
	assertEqual(t, "listing of a removed observer", isListed, false)
	node, _ := registry.FindNodeByKey(newObserver(100).TransportKey)
	assertEqual(t, "ID of the last observer", node.ID, types.FirstObserverID+types.NodeID(rules.MaxObserverRegistrations))
}

func TestOperationsAreBoundedPerBlock(t *testing.T) {
	f := newFixture(t, testnet.Config{MemberCount: 17})
	for _, limit := range []struct {
		total, perMember int
		operation        types.Operation
	}{
		{rules.MaxOperationsPerBlock, rules.MaxMemberOperationsPerBlock, types.Operation{Kind: types.OperationOpenAccounts, AccountCount: 1}},
		{rules.MaxRegistrationsPerBlock, rules.MaxMemberRegistrationsPerBlock, *f.NewRegistration("", 1)},
	} {
		var transactions [][]byte
		for index := range limit.total + 1 {
			transactions = append(transactions, f.signOperation(index/limit.perMember, limit.operation))
		}
		f.assertInvalid(ledger.ErrOperationLimit, transactions...)
		f.assertInvalid(ledger.ErrOperationLimit, append(transactions[:limit.perMember+1], f.signOperation(0, limit.operation))...)
	}
}
