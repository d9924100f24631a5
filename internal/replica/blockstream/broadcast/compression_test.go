package broadcast

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testbundle"
	"marlowe.example/marrow/types"
)

func newTestRegistry(revision byte) *ledger.Registry {
	return &ledger.Registry{Revision: uint64(revision), Members: []ledger.Member{
		{Name: "acme", OwnerKey: types.PublicKey{revision}},
		{Name: testnet.FormatMemberName(0), OwnerKey: testKeys.Genesis.Members[0].OwnerKey},
	}}
}

var testKeys = testnet.New(testnet.Config{})

func signTestTransfer() []byte { return testKeys.SignTransfer(0, 0, "id", 1, 1) }

func TestValidatorWithAnotherDictionaryFetchesTheUncompressedBatch(t *testing.T) {
	network, _, others := startValidators()
	sender, victim, compressedCount := others[0], others[1], 0
	victim.broadcaster.dictionaries = dictionaries{}
	victim.broadcaster.HandleRegistry(newTestRegistry(1))
	network.Filter = func(message *looptest.Message) bool {
		if message.Kind == wire.KindCompressedBatch {
			compressedCount++
		}
		return true
	}
	sender.Context.LastBlockBytes = types.MaxBatchBytes
	transactions := bytes.Repeat(signTestTransfer(), 100)
	key := sender.broadcaster.PublishBatch(0, []*ledger.Batch{{Bytes: transactions}}, ShapeDirect).Key
	checkBatchArrives(t, network, key, others[1:], 500*time.Millisecond)
	if compressedCount != len(others) || !bytes.Equal(victim.batches[0].Bytes, transactions) || len(victim.DispatchErrors) > 0 {
		t.Errorf("%d of %d copies were compressed, and the validator has the errors %v", compressedCount, len(others), victim.DispatchErrors)
	}
}

func TestNodesOneBlockApartShareADictionary(t *testing.T) {
	var behind, ahead dictionaries
	ahead.addRegistry(newTestRegistry(0))
	for revision := range byte(6) {
		behind.addRegistry(newTestRegistry(revision))
		ahead.addRegistry(newTestRegistry(revision + 1))
		for sender, receiver := range map[*dictionaries]*dictionaries{&behind: &ahead, &ahead: &behind} {
			current := sender.getCurrent()
			message := &batchMessage{transactions: current.AppendFrame(slices.Clone(current.ID[:]), signTestTransfer())}
			if err := receiver.decompressContent(message, false); err != nil {
				t.Fatalf("revision %d: %v", revision, err)
			}
		}
	}
}

func TestOversizedPaddedAndTruncatedFramesAreInvalid(t *testing.T) {
	var known dictionaries
	known.addRegistry(newTestRegistry(0))
	current := known.getCurrent()
	half := current.AppendFrame(nil, make([]byte, types.MaxBatchBytes/2+1))
	for name, frames := range map[string][]byte{
		"oversized":  current.AppendFrame(nil, make([]byte, types.MaxBatchBytes+1)),
		"two frames": slices.Concat(half, half),
		"padded":     current.AppendFrame(nil, []byte{1}),
		"truncated":  half[:len(half)-1],
	} {
		if message := (&batchMessage{transactions: slices.Concat(current.ID[:], frames)}); known.decompressContent(message, false) == nil {
			t.Errorf("%s: got %d bytes, expected an error", name, len(message.transactions))
		}
	}
}

func TestBundlesArriveInEveryForm(t *testing.T) {
	transactions := bytes.Repeat(signTestTransfer(), 50)
	nodeKey, unknownKey := testKeys.TransportKeys[1], testKeys.DeriveKey("unknown", 0)
	var parts []*ledger.Batch
	for _, bundle := range []ledger.Bundle{
		testbundle.Sign(testKeys.GenesisHash, types.Hash{1}, transactions, ledger.ScopeOwnMember, nodeKey),
		{TransactionCount: 50},
		testbundle.Sign(testKeys.GenesisHash, types.Hash{1}, transactions, ledger.ScopeAllMembers, nodeKey, unknownKey),
		testbundle.Sign(testKeys.GenesisHash, types.Hash{2}, transactions, ledger.ScopeOwnMember, unknownKey),
	} {
		parts = append(parts, &ledger.Batch{Bytes: transactions, Bundles: []ledger.Bundle{bundle}})
	}
	for _, lastBlockBytes := range []int{0, types.MaxBatchBytes} {
		network, _, others := startValidators()
		// Only others[1] lacks the dictionary with the nodes' keys.
		for _, node := range slices.Concat(others[:1], others[2:]) {
			node.broadcaster.dictionaries = dictionaries{}
			node.broadcaster.HandleRegistry(testnet.Must(ledger.New(testKeys.Genesis, testKeys.Scheme)).Registry())
		}
		others[0].Context.LastBlockBytes = lastBlockBytes
		checkBatchArrives(t, network, others[0].broadcaster.PublishBatch(0, parts, ShapeDirect).Key, others[1:], 500*time.Millisecond)
		for _, node := range others[1:] {
			if received := node.batches[0]; !reflect.DeepEqual(received.Bundles, ledger.ConcatenateBundles(parts)) || len(node.DispatchErrors) > 0 {
				t.Fatalf("validator %v has the bundles %v and the errors %v", node.Peer, received.Bundles, node.DispatchErrors)
			}
		}
	}
}

func TestCompressedAttestationTakes70Bytes(t *testing.T) {
	var known dictionaries
	known.addRegistry(testnet.Must(ledger.New(testKeys.Genesis, testKeys.Scheme)).Registry())
	bundle := testbundle.Sign(testKeys.GenesisHash, types.Hash{1}, signTestTransfer(), ledger.ScopeOwnMember, testKeys.TransportKeys[1])
	measureBytes := func(bundleCount int) int {
		message := &batchMessage{transactions: bytes.Repeat(signTestTransfer(), 100), bundles: slices.Repeat([]ledger.Bundle{bundle}, bundleCount)}
		return len(known.getCurrent().compressContent(nil, message))
	}
	if sizeBytes := measureBytes(2) - measureBytes(1); sizeBytes != 70 {
		t.Errorf("a further bundle takes %d bytes, expected 70", sizeBytes)
	}
}

func TestRelayCannotChangeTheBundles(t *testing.T) {
	message := &batchMessage{transactions: signTestTransfer(), bundles: []ledger.Bundle{{TransactionCount: 1}}}
	_, original := message.describeBatch(testKeys.GenesisHash)
	message.bundles = []ledger.Bundle{{TransactionCount: 2}}
	if _, changed := message.describeBatch(testKeys.GenesisHash); bytes.Equal(original, changed) {
		t.Error("the batch's signature does not cover its bundles")
	}
}
