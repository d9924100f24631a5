package ledger_test

import (
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testbundle"
	"marlowe.example/marrow/types"
)

// BenchmarkAttestations reports what every validator spends on the signatures of 640 members' transfers.
func BenchmarkAttestations(b *testing.B) {
	const memberCount, transferCount = 640, 24_000
	network := testnet.New(testnet.Config{MemberCount: memberCount})
	for _, shape := range []struct{ transactionsPerBundle, transfersPerTransaction int }{{4, 1}, {60, 1}, {4, 50}} {
		var plain, attested []*ledger.Batch
		for index := range transferCount / shape.transactionsPerBundle / shape.transfersPerTransaction {
			member, batch := index%memberCount, new(ledger.Batch)
			for position := range shape.transactionsPerBundle {
				transfers := make([]types.Transfer, shape.transfersPerTransaction)
				for number := range transfers {
					transfers[number] = newTransfer(fmt.Sprintf("%012d%012d%012d", index, position, number), 1)
					transfers[number].From = testnet.NewAccount(member, 0)
				}
				batch.Bytes = append(batch.Bytes, network.SignTransfers(member, 1, transfers...)...)
			}
			key := network.DeriveKey("keeper", member)
			bundle := testbundle.Sign(network.GenesisHash, types.Hash{1}, batch.Bytes, ledger.ScopeOwnMember, key)
			plain = append(plain, batch)
			attested = append(attested, &ledger.Batch{Bytes: batch.Bytes, Bundles: []ledger.Bundle{bundle}})
		}
		name := fmt.Sprintf("transactions=%d/transfers=%d", shape.transactionsPerBundle, shape.transfersPerTransaction)
		b.Run(name+"/plain", func(b *testing.B) { measureVerification(b, network, plain, transferCount) })
		b.Run(name+"/attested", func(b *testing.B) { measureVerification(b, network, attested, transferCount) })
	}
}

func measureVerification(b *testing.B, network *testnet.Network, parts []*ledger.Batch, transferCount int) {
	var transactions []byte
	for _, part := range parts {
		transactions = append(transactions, part.Bytes...)
	}
	verifier, bundles := ledger.NewBatchVerifier(network.GenesisHash), ledger.ConcatenateBundles(parts)
	for b.Loop() {
		batch := &ledger.Batch{Bytes: transactions, Bundles: bundles}
		verifier.Add(batch)
		if verifier.Conclude(); !batch.IsVerified() {
			b.Fatal("the batch is not verified")
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transferCount), "ns/transfer")
}
