package types_test

import (
	"bytes"
	"encoding/json"
	"iter"
	"reflect"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// changeEachValue yields every different T that results from changing one byte of
// its JSON encoding.
func changeEachValue[T any](t *testing.T, encoded []byte) iter.Seq[*T] {
	decodeValue := func(data []byte) (*T, error) {
		decoder, value := json.NewDecoder(bytes.NewReader(data)), new(T)
		decoder.DisallowUnknownFields()
		return value, decoder.Decode(value)
	}
	return func(yield func(*T) bool) {
		original, changeCount := testnet.Must(decodeValue(encoded)), 0
		for offset := range encoded {
			data := bytes.Clone(encoded)
			data[offset]++
			if changed, err := decodeValue(data); err == nil && !reflect.DeepEqual(changed, original) {
				if changeCount++; !yield(changed) {
					return
				}
			}
		}
		if changeCount == 0 {
			t.Fatalf("no change of %s decodes", encoded)
		}
	}
}

// buildSampleReceipts returns receipts for every kind of item and most outcomes.
// The one at index 1 is a duplicate.
func buildSampleReceipts(network *testnet.Network) (*types.Header, []*types.Receipt) {
	block := &types.Block{Header: types.Header{Version: types.MaxProtocolVersion(), Height: 3, Slot: 5}}
	for _, transaction := range listSampleTransactions(network) {
		block.Batches = append(block.Batches, network.SignTransaction(network.MemberKeys[0], transaction))
		for _, item := range types.BatchItems(block.Batches[len(block.Batches)-1]) {
			outcome := min(types.Outcome(len(block.Results.Outcomes)), types.OutcomeDuplicatePayment)
			if item.Kind == types.ItemSecondaryID {
				outcome = types.OutcomeSecondaryIDUsed
			}
			block.Results.Outcomes = append(block.Results.Outcomes, outcome)
		}
	}
	tree := types.BuildOutcomeTree(block)
	block.Header.OutcomeRoot, block.Header.OutcomeCount = tree.Root(), uint32(tree.Len())
	var receipts []*types.Receipt
	for item := range block.Items() {
		receipts = append(receipts, types.NewReceipt(network.Genesis, &block.Header, &item, tree.Path(item.Index)))
	}
	return &block.Header, receipts
}

func TestReceiptWithAnyFieldChangedFails(t *testing.T) {
	network := testnet.New(testnet.Config{})
	header, receipts := buildSampleReceipts(network)
	for index, receipt := range receipts {
		if err := receipt.CheckInclusion(network.Genesis, header); (err != nil) != (index == int(types.OutcomeDuplicate)) {
			t.Fatalf("receipt %d with reason %q has error %v", index, receipt.Reason, err)
		}
		for changed := range changeEachValue[types.Receipt](t, testnet.Must(json.Marshal(receipt))) {
			if changed.CheckInclusion(network.Genesis, header) == nil {
				t.Fatalf("%+v is accepted instead of %+v", changed, receipt)
			}
		}
	}
	receipts[0].Amount = "12.5"
	assertErrorContains(t, receipts[0].CheckInclusion(network.Genesis, header), "canonical form")
	receipts[4].Amount = "1.00"
	assertErrorContains(t, receipts[4].CheckInclusion(network.Genesis, header), "no transfer fields")
	receipts[5].Operation.Amount = 1
	assertErrorContains(t, receipts[5].CheckInclusion(network.Genesis, header), "does not use")
}

func FuzzReceiptInclusion(f *testing.F) {
	network := testnet.New(testnet.Config{})
	header, receipts := buildSampleReceipts(network)
	for _, receipt := range receipts {
		f.Add(testnet.Must(json.Marshal(receipt)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var receipt types.Receipt
		if json.Unmarshal(data, &receipt) != nil || receipt.CheckInclusion(network.Genesis, header) != nil {
			return
		}
		receipt.Finality, receipt.Eras, receipt.BlockTime = nil, nil, receipt.BlockTime.UTC()
		if expected := testnet.Must(json.Marshal(receipts[receipt.Index])); !bytes.Equal(testnet.Must(json.Marshal(receipt)), expected) {
			t.Fatalf("%s is accepted instead of %s", data, expected)
		}
	})
}
