package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestDocumentedVectorsVerify(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/test-vectors.md")
	if err != nil {
		t.Fatal(err)
	}
	documents := regexp.MustCompile("(?s)```json(.*?)```").FindAllStringSubmatch(string(page), 2)
	var genesis types.Genesis
	var receipt types.Receipt
	if err := errors.Join(json.Unmarshal([]byte(documents[0][1]), &genesis), json.Unmarshal([]byte(documents[1][1]), &receipt)); err != nil {
		t.Fatal(err)
	}
	v := newVerifier(&genesis)
	if err := v.addEra(&receipt.Eras[0]); err != nil {
		t.Fatal(err)
	}
	if _, err := v.verifyFinality(receipt.Finality); err != nil {
		t.Error(err)
	}
	invoice := &record.Transfer{ID: receipt.ID, From: receipt.From, To: receipt.To, Amount: 1250, Memo: receipt.Memo}
	leaf, secondary := hashLeaf(invoice, receipt.Key, codeSettled), hashSecondaryLeaf("order-7", invoice, receipt.Key, codeSettled)
	overdraft := &record.Transfer{ID: "invoice-2", From: testnet.NewAccount(0, 1), To: testnet.NewAccount(1, 0), Amount: math.MaxUint64}
	rejected := hashLeaf(overdraft, receipt.Key, codeInsufficientFunds)
	refund := hashLeaf(&record.Transfer{ID: "refund-1", From: types.Account{Member: "member-1"}, To: receipt.From, Amount: 1}, genesis.Members[1].OwnerKey, codeSettled)
	if !strings.Contains(string(page), fmt.Sprintf("invoice_1_leaf = %x", leaf[:])) || computeRoot([]types.Hash{leaf, secondary, rejected, refund}) != receipt.Finality.Header.OutcomeRoot {
		t.Error("the leaf or the outcome root differs from the documented one")
	}
}

func TestThresholdsMatchExactArithmetic(t *testing.T) {
	multiply := func(value uint64, factor int64) *big.Int {
		return new(big.Int).Mul(new(big.Int).SetUint64(value), big.NewInt(factor))
	}
	testnet.SeedPropertyTests()
	rapid.Check(t, func(t *rapid.T) {
		total := rapid.Uint64Min(1).Draw(t, "total")
		stake := total/3*rapid.Uint64Range(1, 2).Draw(t, "thirds") + rapid.Uint64Max(3).Draw(t, "offset") - 1
		if isQuorum(stake, total) != (multiply(stake, 3).Cmp(multiply(total, 2)) >= 0) || isAtLeastOneThird(stake, total) != (multiply(stake, 3).Cmp(multiply(total, 1)) >= 0) {
			t.Fatalf("a threshold is wrong for stake %d of %d", stake, total)
		}
	})
}

func TestSortedConflictSearchMatchesPairwise(t *testing.T) {
	testnet.SeedPropertyTests()
	rapid.Check(t, func(t *rapid.T) {
		isDrawn := map[types.Link]bool{}
		for range rapid.IntRange(0, 8).Draw(t, "count") {
			link := newLink(rapid.Uint64Max(12).Draw(t, "source"), rapid.Uint64Max(20).Draw(t, "target"))
			link.Target.Hash[0] = rapid.ByteMax(1).Draw(t, "hash")
			isDrawn[link] = true
		}
		links := slices.SortedFunc(maps.Keys(isDrawn), compareTargets)
		isConflicting := findConflictingLinks(links)
		for _, link := range links {
			expected := slices.ContainsFunc(links, func(other types.Link) bool { return classifyConflict(link, other) != types.NoConflict })
			if isConflicting[link] != expected {
				t.Fatalf("conflict of %v is %t, expected %t", link, !expected, expected)
			}
		}
	})
}
