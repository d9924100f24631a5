package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testbundle"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// newKeeperFixture has the archive nodes 0 to 4. Members 5 and 6 have an ordinary validator, and member 7 no node.
func newKeeperFixture(t *testing.T) *fixture {
	stakes := []uint64{9, 8, 7, 6, 5, 4, 4}
	for index := range stakes {
		stakes[index] *= defaultStake
	}
	return newFixture(t, testnet.Config{Stakes: stakes, MemberCount: 8})
}

func (f *fixture) signPayment(memberIndex int) []byte {
	f.idCount++
	return f.SignTransfer(memberIndex, 0, fmt.Sprint("payment-", f.idCount), 1, f.NextSlot())
}

// attestAtTip returns a batch with one bundle, which the validators with indexes have attested.
func (f *fixture) attestAtTip(transactions []byte, scope ledger.Scope, indexes ...int) *ledger.Batch {
	var keys []*types.PrivateKey
	for _, index := range indexes {
		keys = append(keys, f.TransportKeys[index])
	}
	return f.attestWithKeys(f.Tip.Header.Hash(), transactions, scope, keys...)
}

func (f *fixture) attestWithKeys(
	blockHash types.Hash,
	transactions []byte,
	scope ledger.Scope,
	keys ...*types.PrivateKey,
) *ledger.Batch {
	return &ledger.Batch{
		Bytes:   transactions,
		Bundles: []ledger.Bundle{testbundle.Sign(f.GenesisHash, blockHash, transactions, scope, keys...)},
	}
}

// filterAt returns what a valid block in slot takes of batch.
func (f *fixture) filterAt(slot uint64, batch *ledger.Batch) []byte {
	execution := testnet.Must(f.Ledger.Begin(nil, slot, nil, true))
	assertError(f.t, execution.AppendParent(f.Tip.Header.Hash()), nil)
	included, _, err := execution.FilterBatch(batch)
	assertError(f.t, err, nil)
	testnet.Must(execution.Finish(&types.Votes{}))
	return included
}

func (f *fixture) assertIncluded(name string, batch *ledger.Batch, expected bool) {
	f.t.Helper()
	assertEqual(f.t, "inclusion with "+name, len(f.filterAt(f.NextSlot(), batch)) > 0, expected)
}

// isAttestable reports whether a correct keeper attests transaction at the block at height.
func (f *fixture) isAttestable(height uint64, transaction []byte) bool {
	raw, _, err := types.ParseRawTransaction(transaction)
	usedHeights, _, _ := testchain.IDIndex{
		Chain: f.Chain,
	}.FindKeptIDs(
		"",
		ledger.AppendIDs(nil, new(testnet.Must(raw, err))),
	)
	return slices.Min(usedHeights) > ledger.ComputeAttestedHeight(rules, height)
}

func (f *fixture) isAttestedAndIncluded(slot uint64, transaction []byte) bool {
	return f.isAttestable(f.Tip.Header.Height, transaction) &&
		len(f.filterAt(slot, f.NewAttestedBatch(transaction))) > 0
}

func TestTransactionNeedsAnOwnNodeOrAMajorityOfTheArchiveNodes(t *testing.T) {
	f := newKeeperFixture(t)
	const own, all = ledger.ScopeOwnMember, ledger.ScopeAllMembers
	payment := f.signPayment(5)
	f.assertIncluded("no bundle", &ledger.Batch{Bytes: payment}, false)
	f.assertIncluded("no attestation", f.attestAtTip(payment, own), false)
	f.assertIncluded("the member's node", f.attestAtTip(payment, own, 5), true)
	f.assertIncluded("another member's node", f.attestAtTip(payment, all, 6), false)
	f.assertIncluded(
		"the member's owner key",
		f.attestWithKeys(f.Tip.Header.Hash(), payment, all, f.MemberKeys[5], f.MemberKeys[4]),
		false,
	)
	f.assertIncluded(
		"an unknown key",
		f.attestWithKeys(f.Tip.Header.Hash(), f.signPayment(0), all, f.DeriveKey("unknown", 0)),
		false,
	)
	f.assertIncluded("three archive nodes", f.attestAtTip(payment, all, 0, 2, 4), true)
	f.assertIncluded("two archive nodes and another node", f.attestAtTip(payment, all, 0, 2, 6), false)
	f.assertIncluded("one archive node twice", f.attestAtTip(payment, all, 0, 2, 2), false)
	f.assertIncluded("archive nodes that searched their own members' IDs", f.attestAtTip(payment, own, 0, 2, 4), false)
	f.assertIncluded("archive nodes for a member without a node", f.attestAtTip(f.signPayment(7), all, 1, 2, 3), true)
	f.assertIncluded("an owner's operation", &ledger.Batch{Bytes: f.signOperation(5, newDeposit(5, 1))}, false)
}

func TestOperationOfATransportKeyNeedsNoKeeper(t *testing.T) {
	f := newKeeperFixture(t)
	signal := types.NewVersionSignal(5, types.MaxProtocolVersion()+1, 0)
	f.assertIncluded(
		"a version signal",
		&ledger.Batch{Bytes: f.signAs(testnet.FormatMemberName(5), f.TransportKeys[5], signal)},
		true,
	)
}

func TestOnlyARegistrationWithoutAnyStakeNeedsNoKeeper(t *testing.T) {
	f := newKeeperFixture(t)
	signRegistration := func() *ledger.Batch {
		return &ledger.Batch{Bytes: f.signOperation(7, *f.NewRegistration("", defaultStake))}
	}
	f.slashValidators(0, 1, 2, 3, 4, 5)
	f.assertIncluded("a registration beside one validator", signRegistration(), false)
	f.slashValidators(6)
	f.assertIncluded("a registration without stake", signRegistration(), true)
	f.assertIncluded("another operation without stake", &ledger.Batch{Bytes: f.signOperation(5, newDeposit(5, 1))}, false)
}

func TestNodeThatHasLeftAttestsNothing(t *testing.T) {
	f := newKeeperFixture(t)
	observerKey, newKey := f.DeriveKey("observer", 0), f.DeriveKey("transport", 100)
	addresses := []string{"127.0.0.1:1"}
	f.assertOperation(
		7,
		types.Operation{
			Kind:         types.OperationRegisterObserver,
			TransportKey: observerKey.PublicKey(),
			Addresses:    addresses,
		},
		settled,
	)
	attestBy := func(memberIndex int, key *types.PrivateKey) *ledger.Batch {
		return f.attestWithKeys(f.Tip.Header.Hash(), f.signPayment(memberIndex), ledger.ScopeOwnMember, key)
	}
	f.assertIncluded("an observer", attestBy(7, observerKey), true)
	f.assertOperation(7, types.Operation{Kind: types.OperationRemoveObserver, Node: types.FirstObserverID}, settled)
	f.assertIncluded("a removed observer", attestBy(7, observerKey), false)

	f.assertOperation(
		5,
		types.Operation{Kind: types.OperationReplaceTransportKey, Node: 5, TransportKey: newKey.PublicKey()},
		settled,
	)
	f.assertIncluded("a replaced key", attestBy(5, f.TransportKeys[5]), false)
	f.assertIncluded("its replacement", attestBy(5, newKey), true)

	f.slashValidators(4)
	f.assertIncluded("a slashed validator", attestBy(4, f.TransportKeys[4]), false)
	f.assertIncluded("a slashed archive node", f.attestAtTip(f.signPayment(7), ledger.ScopeAllMembers, 0, 1, 4), false)
}

func TestAttestationCountsOnlyAfterItsBlockAndForItsLifetime(t *testing.T) {
	f := newKeeperFixture(t)
	f.AppendBlock()
	attestedHash := f.Tip.Header.Hash()
	attestAt := func(hash types.Hash) *ledger.Batch {
		return f.attestWithKeys(hash, f.signPayment(5), ledger.ScopeOwnMember, f.TransportKeys[5])
	}
	branch := testchain.New(f.Network)
	f.assertIncluded("a block of another branch", attestAt(branch.AppendBlockAt(7, nil).Hash), false)
	f.AppendBlockAt(1_000_000, nil)
	f.advanceTo(rules.AttestationLifetimeBlocks)
	f.Ledger = restoreCopy(t, f.Network, f.Ledger)
	f.assertIncluded("the oldest ancestor, after a halt and a snapshot", attestAt(attestedHash), true)
	f.AppendBlock()
	f.assertIncluded("an expired attestation", attestAt(attestedHash), false)
}

func TestBundleWithoutAKeeperDelaysNoOtherTransaction(t *testing.T) {
	f := newKeeperFixture(t)
	first, foreign, second, third := f.signPayment(5), f.signPayment(6), f.signPayment(5), f.signPayment(6)
	parts := []*ledger.Batch{
		{Bytes: f.signPayment(7)},
		f.attestAtTip(slices.Concat(first, foreign, second), ledger.ScopeOwnMember, 5),
		f.attestWithKeys(types.Hash{1}, f.signPayment(6), ledger.ScopeOwnMember, f.TransportKeys[6]),
		f.attestAtTip(third, ledger.ScopeOwnMember, 6),
		{Bytes: f.signPayment(6)},
	}
	batch, list := new(ledger.Batch), new(ledger.BundleList)
	for _, part := range parts {
		batch.Bytes = append(batch.Bytes, part.Bytes...)
	}
	assertError(t, codec.Decode(codec.Encode(&ledger.BundleList{Bundles: ledger.ConcatenateBundles(parts)}), list), nil)
	batch.Bundles = list.Bundles
	assertEqual(t, "included transactions", f.filterAt(f.NextSlot(), batch), slices.Concat(first, second, third))
}

func TestBatchWithAnInvalidAttestationIsForged(t *testing.T) {
	f := newKeeperFixture(t)
	other := f.attestAtTip(f.signPayment(5), ledger.ScopeOwnMember, 5)
	for name, edit := range map[string]func(*ledger.Batch, *ledger.Bundle){
		"nothing":    func(*ledger.Batch, *ledger.Bundle) {},
		"signature":  func(_ *ledger.Batch, b *ledger.Bundle) { b.Attestations[0].Signature[40]++ },
		"scope":      func(_ *ledger.Batch, b *ledger.Bundle) { b.Attestations[0].Scope = ledger.ScopeAllMembers },
		"block":      func(_ *ledger.Batch, b *ledger.Bundle) { b.BlockHash[0]++ },
		"other IDs":  func(batch *ledger.Batch, _ *ledger.Bundle) { batch.Bytes = slices.Concat(other.Bytes, other.Bytes) },
		"high count": func(_ *ledger.Batch, b *ledger.Bundle) { b.TransactionCount++ },
		"uncounted transaction": func(batch *ledger.Batch, _ *ledger.Bundle) {
			batch.Bytes = slices.Concat(batch.Bytes, other.Bytes)
		},
		"network": func(batch *ledger.Batch, b *ledger.Bundle) {
			*b = testbundle.Sign(types.Hash{1}, b.BlockHash, batch.Bytes, ledger.ScopeOwnMember, f.TransportKeys[5])
		},
	} {
		batch := f.attestAtTip(slices.Concat(f.signPayment(5), f.signPayment(5)), ledger.ScopeOwnMember, 5)
		edit(batch, &batch.Bundles[0])
		execution := f.beginBlock()
		_, _, err := execution.FilterBatch(batch)
		assertError(t, err, nil)
		_, err = execution.Finish(&types.Votes{})
		assertEqual(t, "validity of a block with a changed "+name, err == nil, name == "nothing")
		verifier := ledger.NewBatchVerifier(f.GenesisHash)
		verifier.Add(batch)
		verifier.Conclude()
		assertEqual(t, "verdict on a changed "+name, batch.IsVerified(), name == "nothing")
	}
}

func TestCopyWithoutAttestationsDoesNotConsumeTheOriginal(t *testing.T) {
	f := newKeeperFixture(t)
	original := f.attestAtTip(f.signPayment(5), ledger.ScopeOwnMember, 5)
	stripped, execution := &ledger.Batch{Bytes: original.Bytes}, f.beginBlock()
	_, _, err := execution.FilterBatch(stripped)
	assertError(t, err, nil)
	consumed := map[types.Hash]bool{testnet.Must(execution.Finish(&types.Votes{})).BatchHashes[0]: true}
	for batch, expected := range map[*ledger.Batch]bool{stripped: true, original: false} {
		_, isConsumed := batch.FindHashIn(consumed)
		assertEqual(t, "consumption", isConsumed, expected)
	}
}

// A leader keeps each attestation for up to its lifetime and beyond, and halts make execution forget IDs early.
func TestNoAttestedTransactionGivesAnIDASecondOutcome(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, random := newKeeperFixture(t), rand.New(rand.NewPCG(seed, 3))
		f.advanceTo(rules.AttestationLifetimeBlocks + 1)
		firstHeights, refusedCount, boundaryCount := map[string]uint64{}, 0, 0
		for range 400 {
			height, slot := f.Tip.Header.Height+1, f.NextSlot()+random.Uint64N(1+200*seed)
			// Each block has a new ID, and tries that of a block near the edge of the window.
			id := fmt.Sprint("new-", height-min(height, rules.MinIDRetentionBlocks-2+random.Uint64N(5)))
			repeat := f.SignTransfers(
				5,
				slot,
				types.Transfer{ID: id, From: testnet.NewAccount(5, 0), To: treasury, Amount: 1},
			)
			attested := f.Blocks[height-1-(rules.AttestationLifetimeBlocks-1+random.Uint64N(3))]
			transactions := f.SignTransfer(5, 0, fmt.Sprint("new-", height), 1, slot)
			if !f.isAttestable(attested.Block.Header.Height, repeat) {
				refusedCount++
			} else {
				// The new ID keeps FilterBatch from skipping a duplicate.
				second := types.Transfer{
					ID:     fmt.Sprint("second-", height),
					From:   testnet.NewAccount(5, 0),
					To:     treasury,
					Amount: 1,
				}
				repeat = f.SignTransfers(
					5,
					slot,
					types.Transfer{ID: id, From: second.From, To: treasury, Amount: 1},
					second,
				)
				transactions = append(
					transactions,
					f.filterAt(
						slot,
						f.attestWithKeys(attested.Hash, repeat, ledger.ScopeOwnMember, f.TransportKeys[5]),
					)...)
			}
			for item := range f.AppendBlockAt(slot, nil, transactions).Block.Items() {
				firstHeight, isUsed := firstHeights[string(item.ID)]
				assertEqual(
					t,
					fmt.Sprintf("duplicate of %s at height %d", item.ID, height),
					item.Outcome == duplicate,
					isUsed,
				)
				if !isUsed {
					firstHeights[string(item.ID)] = height
				} else if height-firstHeight == rules.MinIDRetentionBlocks {
					boundaryCount++
				}
			}
		}
		if refusedCount == 0 || boundaryCount == 0 {
			t.Errorf(
				"seed %d has %d refusals and %d duplicates of the oldest remembered block",
				seed,
				refusedCount,
				boundaryCount,
			)
		}
	}
}
