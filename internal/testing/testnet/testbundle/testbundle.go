// Package testbundle attests transactions without a search for their IDs, as a dishonest keeper would.
package testbundle

import (
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// Sign returns the bundle of all transactions, with an attestation by each of keys. It stops at a malformed one.
func Sign(
	genesisHash, blockHash types.Hash,
	transactions []byte,
	scope ledger.Scope,
	keys ...*types.PrivateKey,
) ledger.Bundle {
	bundle := ledger.Bundle{BlockHash: blockHash}
	var ids []types.IDDigest
	for rest := transactions; len(rest) > 0; bundle.TransactionCount++ {
		raw, next, err := types.ParseRawTransaction(rest)
		if err != nil {
			break
		}
		ids, rest = ledger.AppendIDs(ids, &raw), next
	}
	message := ledger.AppendAttestedMessage(nil, &genesisHash, &blockHash, new(ledger.HashIDs(ids)), scope)
	for _, key := range keys {
		attestation := ledger.Attestation{Scope: scope, Key: key.PublicKey(), Signature: key.SignMessage(message)}
		bundle.Attestations = append(bundle.Attestations, attestation)
	}
	return bundle
}
