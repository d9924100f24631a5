package ledger_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newDecryptionKeyChange(key types.PublicKey) types.Operation {
	return types.Operation{Kind: types.OperationSetDecryptionKey, DecryptionKey: key}
}

func TestDecryptionKeyIsProvenReplacedAndRemoved(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	ownerKey := f.MemberKeys[0].PublicKey()
	first, second := f.DeriveKey("decryption", 0).PublicKey(), f.DeriveKey("decryption", 1).PublicKey()
	for _, expected := range [][]types.PublicKey{{ownerKey, first}, {ownerKey, second}, {ownerKey}} {
		key := append(expected, types.PublicKey{})[1]
		f.assertOperation(0, newDecryptionKeyChange(key), settled)
		assertEqual(t, "IsOutdated", f.Ledger.GetRegistryProof().IsOutdated, true)
		f.AppendBlock()
		proof, root := f.Ledger.GetRegistryProof(), f.Tip.Header.ParentStateRoot
		assertEqual(t, "IsOutdated", proof.IsOutdated, false)
		members := testnet.Must(ledger.VerifyMembers(root, proof.Manifest, proof.Registry))
		assertEqual(t, "proven readers", members[1].ListReaders(), expected)
		assertEqual(t, "another member's readers", members[2].ListReaders(), []types.PublicKey{f.MemberKeys[1].PublicKey()})
		assertEqual(t, "restored readers", restoreCopy(t, f.Network, f.Ledger).Registry().FindMember("member-0").ListReaders(), expected)
		nodeKey := f.DeriveKey("node", 0).PublicKey()
		substituted := bytes.ReplaceAll(proof.Registry, expected[len(expected)-1][:], nodeKey[:])
		if _, err := ledger.VerifyMembers(root, proof.Manifest, substituted); err == nil {
			t.Error("a registry with a substituted key was verified")
		}
	}
}

func TestOnlyTheOwnerSetsADecryptionKeyWhichSignsNothing(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	key, paymentKey := f.DeriveKey("decryption", 0), f.DeriveKey("payment", 0)
	f.assertOperation(0, types.Operation{Kind: types.OperationChangeKeys, PaymentKeys: []types.PublicKey{paymentKey.PublicKey()}}, settled)
	f.assertOperation(0, newDecryptionKeyChange(key.PublicKey()), settled)
	replacement := newDecryptionKeyChange(f.DeriveKey("decryption", 1).PublicKey())
	replacement.ID = "replace"
	payment := f.newPayments(f.NextSlot(), 1)
	change := types.Transaction{Member: payment.Member, Expiry: payment.Expiry, Operation: &replacement}
	for _, signed := range [][]byte{f.SignTransaction(key, payment), f.SignTransaction(key, change), f.SignTransaction(paymentKey, change)} {
		f.assertInvalid(ledger.ErrUnauthorizedKey, signed)
	}
}

func TestDecryptionKeyIsNoSigningKeyOfItsMember(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	key, paymentKey := f.DeriveKey("decryption", 0).PublicKey(), f.DeriveKey("payment", 0).PublicKey()
	negateKey := func(key types.PublicKey) types.PublicKey {
		key[31] ^= 0x80
		return key
	}
	f.assertOperation(0, types.Operation{Kind: types.OperationChangeKeys, PaymentKeys: []types.PublicKey{paymentKey}}, settled)
	for _, signingKey := range []types.PublicKey{f.MemberKeys[0].PublicKey(), paymentKey, negateKey(paymentKey)} {
		f.assertOperation(0, newDecryptionKeyChange(signingKey), types.OutcomeKeyInUse)
	}
	policy := testnet.Must(types.NewThresholdKey(1, key, f.DeriveKey("holder", 0).PublicKey(), f.DeriveKey("holder", 1).PublicKey()))
	assertEqual(t, "MakeRecognizable", policy.MakeRecognizable(), true)
	for _, invalidKey := range []types.PublicKey{{1}, {2}, policy.PublicKey()} {
		f.assertOperation(0, newDecryptionKeyChange(invalidKey), types.OutcomeInvalidKey)
	}
	f.assertOperation(1, newDecryptionKeyChange(key), settled)
	f.assertOperation(0, newDecryptionKeyChange(key), settled)
	for _, change := range []types.Operation{
		{OwnerKey: key}, {PaymentKeys: []types.PublicKey{negateKey(key)}}, {OwnerKey: policy.PublicKey(), OwnerPolicy: policy},
	} {
		change.Kind = types.OperationChangeKeys
		f.assertOperation(0, change, types.OutcomeKeyInUse)
	}
}

func TestReplacementOfAnOwnerKeyRemovesTheDecryptionKeyAndCannotBeBlockedByIt(t *testing.T) {
	for _, version := range []uint32{5, 6} {
		f := newFixture(t, testnet.Config{Stakes: []uint64{10, 90}, Edit: func(g *types.Genesis) { g.Version, g.OwnerKeyDelayBlocks = version, 8 }})
		nextKey := f.DeriveKey("owner", 0).PublicKey()
		proposal := types.Proposal{Kind: types.ProposalReplaceOwnerKey, Member: "member-0", OwnerKey: nextKey}
		f.assertOperation(1, types.Operation{Kind: types.OperationCreateProposal, Proposal: proposal}, settled)
		f.assertOperation(0, newDecryptionKeyChange(nextKey), settled)
		f.advanceTo(f.Tip.Header.Height + f.Ledger.Registry().Parameters.OwnerKeyDelayBlocks + 1)
		member, expectedKey := f.Ledger.Registry().FindMember("member-0"), map[uint32]types.PublicKey{5: nextKey}[version]
		assertEqual(t, "keys", []types.PublicKey{member.OwnerKey, member.DecryptionKey}, []types.PublicKey{nextKey, expectedKey})
		assertEqual(t, "readers", member.ListReaders(), []types.PublicKey{nextKey})
	}
}

func TestDecryptionKeyNeedsVersion5(t *testing.T) {
	for version := types.FirstProtocolVersion; version < 5; version++ {
		genesis := testnet.New(testnet.Config{}).Genesis
		hash := genesis.Hash()
		genesis.SetDecryptionKey("member-0", types.NewKeyFromSeed([32]byte{}).PublicKey())
		if err := genesis.Validate(); err != nil || genesis.Hash() == hash {
			t.Fatalf("a genesis with a decryption key has the error %v, or an unchanged hash", err)
		}
		if genesis.Version = uint32(version); genesis.Validate() == nil || slices.Contains(version.Rules().OperationKinds, types.OperationSetDecryptionKey) {
			t.Errorf("version %d accepts decryption keys", version)
		}
	}
}

func TestGenesisGivesOnlyValidReaders(t *testing.T) {
	newKey := func(seed byte) types.PublicKey { return types.NewKeyFromSeed([32]byte{seed}).PublicKey() }
	policy := testnet.Must(types.NewThresholdKey(2, newKey(1), newKey(2)))
	setReaders := func(genesis *types.Genesis) {
		genesis.Members[0].OwnerKey = policy.PublicKey()
		genesis.SetOwnerHolders("member-0", policy.Holders)
		genesis.SetDecryptionKey("member-0", newKey(3))
	}
	f := newFixture(t, testnet.Config{Edit: setReaders})
	assertEqual(t, "readers", f.Ledger.Registry().FindMember("member-0").ListReaders(), append(slices.Clone(policy.Holders), newKey(3)))
	for name, edit := range map[string]func(*types.Genesis){
		"other holder":          func(g *types.Genesis) { g.SetOwnerHolders("member-0", []types.PublicKey{policy.Holders[0], newKey(4)}) },
		"holder that decrypts":  func(g *types.Genesis) { g.SetDecryptionKey("member-0", newKey(1)) },
		"invalid key":           func(g *types.Genesis) { g.SetDecryptionKey("member-0", types.PublicKey{1}) },
		"zero key":              func(g *types.Genesis) { g.DecryptionKeys["member-1"] = types.PublicKey{} },
		"key of unknown member": func(g *types.Genesis) { g.SetDecryptionKey("nobody", newKey(4)) },
	} {
		genesis := *f.Genesis
		genesis.DecryptionKeys, genesis.OwnerHolders = maps.Clone(genesis.DecryptionKeys), maps.Clone(genesis.OwnerHolders)
		if edit(&genesis); genesis.Validate() == nil {
			t.Errorf("a genesis with the case %q is valid", name)
		}
	}
}

func TestAdmissionGivesADecryptionKeyFromVersion5(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	ownerKey, key := f.DeriveKey("owner", 0).PublicKey(), f.DeriveKey("decryption", 0).PublicKey()
	signAdmission := func(f *fixture, key types.PublicKey) []byte {
		return f.SignTransaction(f.CooperativeKey, types.Transaction{
			Member: types.TreasuryMember, Expiry: f.ComputeExpiry(f.NextSlot()),
			Operation: &types.Operation{ID: key.String(), Kind: types.OperationAdmitMember, Name: "birch", OwnerKey: ownerKey, AccountCount: 1, DecryptionKey: key},
		})
	}
	f.assertOutcomes(signAdmission(f, ownerKey), types.OutcomeKeyInUse)
	registry := f.assertOutcomes(signAdmission(f, key), settled).Registry
	assertEqual(t, "readers", registry.FindMember("birch").ListReaders(), []types.PublicKey{ownerKey, key})

	earlier := newFixture(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Version, genesis.MaxBlockBytes = 4, 1<<20 }})
	header := &types.Header{Slot: earlier.NextSlot()}
	header.SetVersion(4)
	for _, transaction := range [][]byte{signAdmission(earlier, key), earlier.signOperation(0, newDecryptionKeyChange(key))} {
		assertError(t, testnet.Must(earlier.Ledger.BeginReplay(nil, header, nil, true)).ApplyBatch(transaction), ledger.ErrUnsupported)
	}
}
