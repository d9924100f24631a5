package types_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

func BenchmarkParse(b *testing.B) {
	transfer := types.Transfer{
		ID: "invoice-1", From: types.Account{Member: "acme"}, To: types.Account{Member: "birch"}, Amount: 1, Memo: "Rent",
	}
	for _, count := range []int{1, 1000} {
		b.Run(fmt.Sprint("size=", count), func(b *testing.B) {
			transfers := slices.Repeat([]types.Transfer{transfer}, count)
			encoded, err := (&types.Transaction{Member: "acme", Expiry: time.Unix(1, 0), Transfers: transfers}).Encode()
			var raw types.RawTransaction
			for err == nil && b.Loop() {
				_, err = raw.Parse(encoded)
			}
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/transfer")
		})
	}
}
