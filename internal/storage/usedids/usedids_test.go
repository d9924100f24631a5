package usedids

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// generateBlocks yields blocks that use the IDs from first to end, which is exclusive. Every fourth is a secondary ID.
func generateBlocks(first, end int) iter.Seq2[*types.Block, error] {
	return func(yield func(*types.Block, error) bool) {
		account := types.Account{Member: "acme"}
		for id := first; id < end; id++ {
			transfer := types.Transfer{ID: fmt.Sprint(id), From: account, To: account, Amount: 1}
			// An unused secondary ID must not change the export.
			transfer.SecondaryIDs[0] = "unused"
			results := types.Results{Outcomes: []types.Outcome{types.OutcomeInsufficientFunds, types.OutcomeSecondaryIDUnused}}
			if id%4 == 0 && id+1 < end {
				id++
				transfer.SecondaryIDs[0], results.Outcomes = fmt.Sprint(id), []types.Outcome{types.OutcomeSettled, types.OutcomeSecondaryIDUsed}
			}
			transaction := types.Transaction{Member: account.Member, Expiry: time.Unix(1, 0), Transfers: []types.Transfer{transfer}}
			yield(&types.Block{Batches: [][]byte{testnet.Must(transaction.Encode())}, Results: results}, nil)
		}
	}
}

func TestExportDependsOnlyOnTheIDsAndFindsExactlyThose(t *testing.T) {
	const idCount, goldenHash = 2000, "816fc4b98e904e1efb8a5c8ff37a5979d92e75ec9563906e26d81750d1b49834"
	fs := vfs.NewMem()
	inherited := testnet.Must(Open(fs, "first", testnet.Must(Export(t.Context(), fs, "first", generateBlocks(0, 900), nil, Changes{}))))
	hash := testnet.Must(exporter{t.Context(), fs, 300}.exportIDs("second", generateBlocks(800, idCount), inherited, Changes{}))
	if direct := testnet.Must(Export(t.Context(), fs, "direct", generateBlocks(0, idCount), nil, Changes{})); hash != direct || hash.String() != goldenHash {
		t.Fatalf("exports have hashes %v and %v, expected %s", hash, direct, goldenHash)
	}
	var ids []types.IDDigest
	var expected []int
	for id := range idCount {
		ids, expected = append(ids, types.NewIDDigest("acme", fmt.Sprint(id)), types.NewIDDigest("bolt", fmt.Sprint(id))), append(expected, 2*id)
	}
	if used := testnet.Must(testnet.Must(Open(fs, "second", hash)).FindUsed(ids)); !slices.Equal(used, expected) {
		t.Fatalf("%d IDs are used, expected the %d of acme", len(used), idCount)
	}
	if _, err := Open(fs, "first", hash); err == nil {
		t.Fatal("Open accepted a file with another hash")
	}
	empty := testnet.Must(Open(fs, "empty", testnet.Must(Export(t.Context(), fs, "empty", generateBlocks(0, 0), nil, Changes{}))))
	if used, names := testnet.Must(empty.FindUsed(ids)), testnet.Must(fs.List("")); len(used) != 0 || len(names) != 4 {
		t.Fatalf("the empty set has %d IDs and the files are %v, expected no ID and no temporary file", len(used), names)
	}
}
