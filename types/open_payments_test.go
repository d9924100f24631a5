package types_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var (
	extendedExpiry = time.Date(2026, 1, 1, 0, 5, 0, 0, time.UTC)
	closedAccount  = types.ReasonCode{'A', 'C', '0', '4'}
)

// buildExtendedTransaction has one item of each extended kind, and plain transfers between them.
func buildExtendedTransaction() *types.Transaction {
	plain := types.Transfer{ID: "plain", From: types.Account{Member: "acme", Number: 1}, To: types.Account{Member: "birch", Number: 2}, Amount: 5}
	hold, queued, last := plain, plain, plain
	hold.ID, hold.Kind, hold.Deadline, hold.Details = "hold", types.ItemHold, types.NewDeadline(extendedExpiry), "secret"
	queued.ID, queued.Kind, queued.Terms = "queued", types.ItemQueued, types.Terms{Deadline: hold.Deadline + 1, Priority: 7}
	hold.SecondaryIDs, queued.SecondaryIDs = types.SecondaryIDs{"uetr-1", "uetr-2"}, types.SecondaryIDs{"uetr-3"}
	last.ID, last.SecondaryIDs = "last", types.SecondaryIDs{"uetr-4"}
	incoming := types.Transfer{ID: "in", From: plain.To, To: plain.From}
	return &types.Transaction{Member: "acme", Expiry: extendedExpiry, Transfers: []types.Transfer{
		hold, plain, queued, types.NewAccept("acme", "birch", "in", 1), types.NewReject("acme", "birch", "in", closedAccount, 1),
		types.NewCancel("acme", "queued", 1), types.NewRecall(plain, closedAccount, 1),
		types.NewRecallRefusal(incoming, types.ReasonCode{'N', 'O'}, 1), last,
	}}
}

func TestExtendedKindsSurviveEncoding(t *testing.T) {
	transaction := buildExtendedTransaction()
	encoded := testnet.Must(transaction.Encode())
	if decoded := testnet.Must(types.DecodeTransaction(encoded)); !reflect.DeepEqual(decoded, transaction) {
		t.Fatalf("decoded transaction is %+v, expected %+v", decoded, transaction)
	}
	var raw types.RawTransaction
	if testnet.Must(raw.ParseValidated(encoded)); raw.ExtendedCount != 7 || raw.ResolutionCount != 3 || raw.SecondaryIDCount != 4 {
		t.Errorf("counts are %d, %d and %d, expected 7, 3 and 4", raw.ExtendedCount, raw.ResolutionCount, raw.SecondaryIDCount)
	}
	for length := range encoded {
		if _, err := types.DecodeTransaction(encoded[:length]); err == nil {
			t.Fatalf("the first %d bytes decode", length)
		}
	}
	// The parser accepts exactly what the encoder can write.
	for offset := range encoded {
		for _, mask := range []byte{1, 2, 4, 0x80} {
			changed := bytes.Clone(encoded)
			changed[offset] ^= mask
			if decoded, err := types.DecodeTransaction(changed); err == nil {
				if again, err := decoded.Encode(); err != nil || !bytes.Equal(again, changed) {
					t.Fatalf("with byte %d changed by %#x, the transaction decodes, but its encoding differs: %v", offset, mask, err)
				}
			}
		}
	}
}

func TestExtendedKindsAreValidated(t *testing.T) {
	const hold, plain, accept, reject = 0, 1, 3, 4
	for expected, change := range map[string]func(*types.Transaction){
		"all-or-nothing":        func(x *types.Transaction) { x.IsAtomic = true },
		"protocol version 5":    func(x *types.Transaction) { x.UsesLegacyFormat = true },
		"deadline in Unix":      func(x *types.Transaction) { x.Transfers[hold].Deadline = 0 },
		"more than 23h":         func(x *types.Transaction) { x.Expiry = x.Expiry.Add(-types.MaxOpenDuration) },
		"the kind hold lacks":   func(x *types.Transaction) { x.Transfers[hold].Priority = 1 },
		"kind transfer lacks":   func(x *types.Transaction) { x.Transfers[plain].Deadline = 1 },
		"kind is 3":             func(x *types.Transaction) { x.Transfers[plain].Kind = types.ItemOperation },
		"amount is 1":           func(x *types.Transaction) { x.Transfers[accept].Amount = 1 },
		"account numbers":       func(x *types.Transaction) { x.Transfers[accept].To.Number = 1 },
		"payment of the accept": func(x *types.Transaction) { x.Transfers[accept].Memo = "" },
		"secondary IDs":         func(x *types.Transaction) { x.Transfers[accept].SecondaryIDs[0] = "x" },
		"reason code is":        func(x *types.Transaction) { x.Transfers[reject].ReasonCode[1] = 0 },
	} {
		transaction := buildExtendedTransaction()
		change(transaction)
		if err := transaction.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}

// buildExtendedBlock opens a hold and a queued payment, and has every later outcome that they can get.
func buildExtendedBlock() (block *types.Block, firstItems []types.RawItem) {
	block = &types.Block{Header: types.Header{Version: types.MaxProtocolVersion(), Height: 3, Slot: 5}}
	transaction := buildExtendedTransaction()
	transaction.Key[0] = 1
	block.Batches, block.Results.HasDetailsRootField = [][]byte{testnet.Must(transaction.Encode())}, true
	var outcome types.Outcome
	for index, item := range types.BatchItems(block.Batches[0]) {
		if item.Kind == types.ItemSecondaryID {
			block.Results.Outcomes = append(block.Results.Outcomes, outcome.GetSecondaryOutcome())
			continue
		}
		if outcome = types.OutcomeSettled; item.Kind.HasDeadline() {
			outcome = item.Kind.GetOpenOutcome()
			payment := types.OpenPayment{
				Digest: item.Digest(), FirstHeight: 3, FirstIndex: uint32(index), FirstLeaf: item.HashOutcome(block.Header.Rules(), outcome),
				Kind: item.Kind, From: item.Transfer().From, To: item.Transfer().To, Amount: item.Amount,
			}
			resolved := types.LaterOutcome{OpenPayment: payment, Outcome: types.OutcomeCanceled}
			if item.Kind == types.ItemHold {
				resolved.Outcome, resolved.ReasonCode = types.OutcomeRejectedByPayee, closedAccount
			}
			block.Results.Later = append(block.Results.Later,
				resolved, types.LaterOutcome{OpenPayment: payment}, types.LaterOutcome{OpenPayment: payment, Outcome: types.OutcomeTimedOut})
			firstItems = append(firstItems, item, item, item)
		}
		block.Results.Outcomes = append(block.Results.Outcomes, outcome)
	}
	return block, firstItems
}

func TestReceiptsOfExtendedKindsCoverEveryField(t *testing.T) {
	block, firstItems := buildExtendedBlock()
	genesis, header, tree := &types.Genesis{Time: extendedExpiry, SlotMilliseconds: 2000, Decimals: 2}, &block.Header, types.BuildOutcomeTree(block)
	header.OutcomeRoot, header.OutcomeCount = tree.Root(), uint32(block.Results.CountLeaves())
	var receipts []*types.Receipt
	for item := range block.Items() {
		receipts = append(receipts, types.NewReceipt(genesis, header, &item, tree.Path(item.Index)))
	}
	for position := range block.Results.Later {
		index := len(block.Results.Outcomes) + position
		receipts = append(receipts, types.NewLaterReceipt(genesis, header, index, &block.Results.Later[position], &firstItems[position], tree.Path(index)))
	}
	var statuses []string
	for _, receipt := range receipts {
		statuses = append(statuses, string(receipt.Status))
		var decoded types.Receipt
		encoded := testnet.Must(json.Marshal(receipt))
		if err := json.Unmarshal(encoded, &decoded); err != nil || decoded.CheckInclusion(genesis, header) != nil {
			t.Fatalf("receipt %s does not verify: %v, %v", encoded, err, decoded.CheckInclusion(genesis, header))
		}
		for changed := range changeEachValue[types.Receipt](t, encoded) {
			if changed.CheckInclusion(genesis, header) == nil {
				t.Fatalf("receipt %s verifies as %+v", encoded, changed)
			}
		}
		forged := decoded
		if forged.Status, forged.Reason = types.StatusSettled, ""; receipt.Status != types.StatusSettled && forged.CheckInclusion(genesis, header) == nil {
			t.Errorf("receipt %s verifies as settled", encoded)
		}
	}
	const expected = "reserved reserved reserved settled queued queued settled settled settled settled settled settled settled " +
		"rejected settled timed_out canceled settled timed_out"
	if actual := strings.Join(statuses, " "); actual != expected {
		t.Errorf("statuses are %q, expected %q", actual, expected)
	}
}

func TestOnlySettledPaymentsHaveEntries(t *testing.T) {
	block, _ := buildExtendedBlock()
	block.Results.Rewards = []types.Posting{{Amount: 1}}
	var indexes []uint32
	for entry := range block.Entries() {
		indexes = append(indexes, entry.Index)
	}
	if expected := []uint32{3, 11, 14, 17, 19}; !slices.Equal(indexes, expected) {
		t.Errorf("entry indexes are %v, expected %v", indexes, expected)
	}
	var decoded types.Results
	if err := codec.Decode(codec.Encode(&block.Results), &decoded); err != nil || decoded.Hash() != block.Results.Hash() || len(decoded.Later) != 6 {
		t.Errorf("decoded results are %+v with error %v", decoded, err)
	}
}
