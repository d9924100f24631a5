package broadcast

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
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
			if _, err := receiver.decompressTransactions(current.AppendFrame(slices.Clone(current.ID[:]), signTestTransfer())); err != nil {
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
		if transactions, err := known.decompressTransactions(slices.Concat(current.ID[:], frames)); err == nil {
			t.Errorf("%s: got %d bytes, expected an error", name, len(transactions))
		}
	}
}
