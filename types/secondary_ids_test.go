package types_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// encodeItems returns an unsigned transaction of member "a" with items, which start with their kinds.
func encodeItems(format byte, items ...[]byte) []byte {
	envelope := slices.Concat([]byte{format}, make([]byte, 32), []byte("\x01a"), make([]byte, 8))
	return slices.Concat(
		binary.BigEndian.AppendUint16(envelope, uint16(len(items))),
		bytes.Join(items, nil),
		make([]byte, 64),
	)
}

func TestParserChecksTheKindsAndOrderOfItems(t *testing.T) {
	transfer := (&types.Transfer{ID: "t", To: types.Account{Member: "b"}, Amount: 1}).AppendItem([]byte{1})
	x, y, z := []byte("\x04\x01x"), []byte("\x04\x01y"), []byte("\x04\x01z")
	operation := types.NewActivation(0, 0).AppendItem([]byte{3})
	largest := slices.Repeat([][]byte{transfer, x, y, z}, types.MaxTransfersPerTransaction)
	if raw, _, err := types.ParseRawTransaction(
		encodeItems(4, largest...),
	); err != nil ||
		raw.CountPrimaryItems() != len(largest)/4 {
		t.Errorf("the largest transaction has %d transfers and the error %v", raw.CountPrimaryItems(), err)
	}
	long := &types.Transfer{ID: strings.Repeat("t", 64), To: types.Account{Member: strings.Repeat("b", 32)}, Amount: 1}
	long.Memo = strings.Repeat("😀", types.MaxMemoCharacters)
	for expected, encoded := range map[string][]byte{
		"item 0: a secondary ID must follow": encodeItems(4, x, transfer),
		"item 4: a secondary ID must follow": encodeItems(4, transfer, x, y, z, []byte("\x04\x01w")),
		`"x" repeats`:                        encodeItems(4, transfer, x, x),
		`"t" repeats`:                        encodeItems(5, transfer, []byte("\x04\x01t")),
		"ID has 0 bytes":                     encodeItems(4, transfer, []byte("\x04\x00")),
		"kind is 3":                          encodeItems(4, operation),
		"kind is 12":                         encodeItems(4, transfer, []byte("\x0c\x01x")),
		"format is 6":                        encodeItems(6, transfer),
		"transfer count is 1025":             encodeItems(4, slices.Repeat([][]byte{transfer}, 1025)...),
		"item count is 4097":                 encodeItems(4, append(largest, transfer)...),
		"transaction length":                 encodeItems(4, slices.Repeat([][]byte{long.AppendItem([]byte{1}), x, y}, 1024)...),
	} {
		_, _, err := types.ParseRawTransaction(encoded)
		assertErrorContains(t, err, expected)
	}
}

func TestReceiptOfASecondaryIDCoversItsTransfer(t *testing.T) {
	chain := testchain.New(testnet.New(testnet.Config{}))
	transaction := newSampleTransaction(chain.Network)
	transaction.Transfers[0].SecondaryIDs, transaction.Transfers[1].SecondaryIDs = types.SecondaryIDs{
		"x",
	}, types.SecondaryIDs{
		"y",
	}
	header := &chain.AppendBlock(chain.SignTransaction(chain.MemberKeys[0], transaction)).Block.Header
	if err := chain.BuildReceipt(1, 1).CheckInclusion(chain.Genesis, header); err != nil {
		t.Fatal(err)
	}
	for name, edit := range map[string]func(*types.Receipt){
		"no secondary ID":    func(r *types.Receipt) { r.SecondaryID = "" },
		"other secondary ID": func(r *types.Receipt) { r.SecondaryID = "y" },
		"other transfer ID":  func(r *types.Receipt) { r.ID = "invoice-2" },
		"other amount":       func(r *types.Receipt) { r.Amount = "12.51" },
		"rejection":          func(r *types.Receipt) { r.Status, r.Reason = types.StatusRejected, "duplicate_payment" },
		"reason":             func(r *types.Receipt) { r.Reason = "secondary_id_used" },
		"unused ID":          func(r *types.Receipt) { *r = *chain.BuildReceipt(1, 3) },
		"transfer's own leaf": func(r *types.Receipt) {
			*r = *chain.BuildReceipt(1, 0)
			r.SecondaryID = "x"
		},
	} {
		receipt := chain.BuildReceipt(1, 1)
		if edit(receipt); receipt.CheckInclusion(chain.Genesis, header) == nil {
			t.Errorf("%s: the receipt is valid", name)
		}
	}
}

func TestResultsKeepTheirLayout(t *testing.T) {
	for _, hasField := range []bool{false, true} {
		results := types.Results{
			Outcomes:            []types.Outcome{0},
			DetailsRoot:         types.Hash{7},
			HasDetailsRootField: hasField,
		}
		encoded, decoded := codec.Encode(&results), types.Results{HasDetailsRootField: !hasField}
		if err := codec.Decode(
			encoded,
			&decoded,
		); err != nil || decoded.Hash() != results.Hash() || len(decoded.Deposits) > 0 ||
			decoded.DetailsRoot != results.DetailsRoot ||
			hasField != (len(encoded) == 1+32+5+4*4) {
			t.Errorf("%x decodes as %+v with error %v, expected %+v", encoded, decoded, err, results)
		}
	}
}
