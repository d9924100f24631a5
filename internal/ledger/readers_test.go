package ledger_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func (f *fixture) signWithDetails(details ...types.Ciphertext) []byte {
	transfers := []types.Transfer{newTransfer("first", 1), newTransfer("second", 2)}
	for index := range details {
		transfers[index].Details = details[index]
	}
	return f.SignTransfers(0, f.NextSlot(), transfers...)
}

func newHandover(number int) types.Ciphertext {
	return types.Ciphertext(bytes.Repeat([]byte{byte(number)}, types.KeyHandoverBytes))
}

func TestDetailsNeedVersion3AndDoNotChangeTheItem(t *testing.T) {
	f := newVersion2Fixture(t, 10, 10, 10, 10)
	change := types.Operation{Kind: types.OperationChangeKeys, OwnerKey: f.DeriveKey("owner", 0).PublicKey()}
	change.KeyHandover = newHandover(1)
	for _, transaction := range [][]byte{f.signWithDetails("a"), f.signOperation(0, change)} {
		header := &types.Header{Slot: f.NextSlot()}
		header.SetVersion(2)
		replay := testnet.Must(f.Ledger.BeginReplay(nil, header, nil, true))
		assertError(t, replay.ApplyBatch(transaction), ledger.ErrUnsupported)
	}
	f.upgradeVersion()
	f.assertOutcomes(f.signWithDetails("", "a"), settled, settled)
	entries := slices.Collect(f.Blocks[len(f.Blocks)-1].Block.Entries())
	assertEqual(t, "details", []types.Ciphertext{entries[0].Details, entries[1].Details}, []types.Ciphertext{"", "a"})
	assertError(t, f.BuildReceipt(f.Tip.Header.Height, 1).CheckInclusion(f.Genesis, &f.Tip.Header), nil)
	f.assertOutcomes(f.signWithDetails("b"), duplicate, duplicate)
}

func TestTransactionWithDetailsHasOneBoundedEncoding(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	signed := f.signWithDetails("", "a")
	assertEqual(t, "encoding", testnet.Must(testnet.Must(types.DecodeTransaction(signed)).Encode()), signed)
	prefix := signed[:len(signed)-len(types.Signature{})-len("\x00\x01a")]
	invalid := [][]byte{
		slices.Concat(prefix, make([]byte, 2+len(types.Signature{}))),
		slices.Concat(prefix, []byte{0xff, 0xff}, make([]byte, 0xffff+len(types.Signature{}))),
	}
	for length := range signed {
		invalid = append(invalid, signed[:length])
	}
	for _, data := range invalid {
		if _, _, err := types.ParseRawTransaction(data); err == nil {
			t.Errorf("a malformed transaction of %d bytes was parsed", len(data))
		}
	}
	oversized := f.newPayments(1, slices.Repeat([]uint64{1}, types.MaxTransactionBytes/types.MaxDetailsBytes+1)...)
	for index := range oversized.Transfers {
		oversized.Transfers[index].Details = types.Ciphertext(strings.Repeat("a", types.MaxDetailsBytes))
	}
	if _, err := oversized.Encode(); err == nil {
		t.Error("a transaction above MaxTransactionBytes was encoded")
	}
}

func TestRegistryProofHasReadersAndLatestHandovers(t *testing.T) {
	f := newFixture(t, testnet.Config{})
	change := types.Operation{Kind: types.OperationChangeKeys, OwnerKey: f.MemberKeys[0].PublicKey()}
	var handovers []types.Ciphertext
	for number := range rules.MaxKeyHandovers + 1 {
		change.KeyHandover, handovers = newHandover(number), append(handovers, newHandover(number))
		f.assertOperation(0, change, settled)
	}
	holders := []types.PublicKey{f.DeriveKey("holder", 0).PublicKey(), f.DeriveKey("holder", 1).PublicKey()}
	change.KeyHandover, change.OwnerPolicy = "", testnet.Must(types.NewThresholdKey(2, holders...))
	f.assertOperation(0, change, types.OutcomeInvalidKey)
	change.OwnerKey = change.OwnerPolicy.PublicKey()
	f.assertOperation(0, change, settled)
	assertEqual(t, "IsOutdated", f.Ledger.GetRegistryProof().IsOutdated, true)
	f.AppendBlock()

	proof := f.Ledger.GetRegistryProof()
	manifest, registry := proof.Manifest, proof.Registry
	assertEqual(t, "height", proof.Height, f.Tip.Header.Height)
	root := f.Tip.Header.ParentStateRoot
	restored := restoreCopy(t, f.Network, f.Ledger).Registry().FindMember("member-0")
	for _, member := range []*ledger.Member{&testnet.Must(ledger.VerifyMembers(root, manifest, registry))[1], restored} {
		assertEqual(t, "readers", member.ListReaders(), change.OwnerPolicy.Holders)
		assertEqual(t, "handovers", member.KeyHandovers, handovers[1:])
	}
	nodeKey := f.TransportKeys[0].PublicKey()
	_, registryErr := ledger.VerifyMembers(root, manifest, bytes.ReplaceAll(registry, holders[0][:], nodeKey[:]))
	if _, rootErr := ledger.VerifyMembers(types.Hash{1}, manifest, registry); registryErr == nil || rootErr == nil {
		t.Errorf("a replaced key gives the error %v and another root %v, expected two errors", registryErr, rootErr)
	}
}

func TestApprovalsPublishHoldersAndAProposalReplacesThem(t *testing.T) {
	f := newFixture(t, testnet.Config{Stakes: []uint64{10, 90}, Edit: func(g *types.Genesis) { g.OwnerKeyDelayBlocks = 4 }})
	holder, nextKey := f.DeriveKey("holder", 0), f.DeriveKey("owner", 0).PublicKey()
	policy := testnet.Must(types.NewThresholdKey(1, holder.PublicKey()))
	f.assertOperation(0, types.Operation{Kind: types.OperationChangeKeys, OwnerKey: policy.PublicKey()}, settled)
	payment := f.newPayments(f.NextSlot(), 1)
	payment.Approvals = &types.Approvals{ThresholdKey: *policy, Deadline: payment.Expiry}
	assertError(t, payment.Approve(f.GenesisHash, holder), nil)
	registry := f.assertOutcomes(f.SignTransaction(holder, payment), settled).Registry
	assertEqual(t, "readers", registry.FindMember("member-0").ListReaders(), policy.Holders)
	proposal := types.Proposal{Kind: types.ProposalReplaceOwnerKey, Member: "member-0", OwnerKey: nextKey}
	f.assertOperation(1, types.Operation{Kind: types.OperationCreateProposal, Proposal: proposal}, settled)
	f.advanceTo(f.Tip.Header.Height + registry.Parameters.OwnerKeyDelayBlocks + 1)
	assertEqual(t, "readers", f.Ledger.Registry().FindMember("member-0").ListReaders(), []types.PublicKey{nextKey})
}
