package cli

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"marlowe.example/marrow/internal/cli/payfile"
	"marlowe.example/marrow/types"
)

// "tx submit" has no key, and "tx sign" cannot know which lease IDs will be unused. So the latter signs one lease under several IDs.

const (
	signedLeasePageCount = 4
	// signedLeasesPerPage random IDs are all in the used half of a page with a probability below 2^-12.
	signedLeasesPerPage = 12
)

// errNoSignedLease reports that no lease of an offline signature can become final.
var errNoSignedLease = errors.New("the signed leases have expired, need protocol version 3, or have no unused ID in the current page")

// leaseSignatures is the part of a transactionDocument from which decodeTransactions restores the leases and their releases.
type leaseSignatures struct {
	Memo string `json:"memo"`
	// Signatures is a sequence of leaseCandidate.
	Signatures []byte `json:"signatures"`
}

// leaseCandidate has the signatures of the lease whose ID ends with Number, and of its release.
type leaseCandidate struct {
	Number     uint8
	Signatures [2]types.Signature
}

// signedLeases has the signed transactions of the leases and releases of one window, by ID.
type signedLeases struct {
	window           int64
	transactionsByID map[string]*types.Transaction
}

// computeSignedLeaseWindow returns the window in which, or directly after which, each block that can include payment lies.
func computeSignedLeaseWindow(payment *types.Transaction) int64 {
	return computeLeaseWindow(payment.Expiry) - 1
}

// buildTransactionScope returns the scope of a lease for transfers, which have their details.
func buildTransactionScope(transfers []types.Transfer, aliases payfile.AliasesByID) leaseScope {
	run := paymentRun{File: payfile.NewSignedFile(transfers, aliases, 0)}
	run.remainingIndexes = run.listAllIndexes()
	return run.buildLeaseScope()
}

// buildTransactions returns the lease and the release of c, which expire with payment.
func (c *leaseCandidate) buildTransactions(genesisHash types.Hash, payment *types.Transaction, memo string) [2]*types.Transaction {
	id := formatLeaseID(genesisHash, computeSignedLeaseWindow(payment), int(c.Number))
	transactions := [2]*types.Transaction{newLeaseTransaction(payment.Member, id, memo), newLeaseTransaction(payment.Member, id+releaseSuffix, "")}
	var scope leaseScope
	for _, transfer := range payment.Transfers {
		scope.pendingIDs = append(scope.pendingIDs, transfer.ID)
	}
	transactions[0].Transfers[0].Details = scope.formatDetails()
	for index, transaction := range transactions {
		transaction.Key, transaction.Expiry, transaction.Signature = payment.Key, payment.Expiry, c.Signatures[index]
	}
	return transactions
}

// signLeases signs the leases of payment, which key has signed without approvals.
func signLeases(genesisHash types.Hash, key *types.PrivateKey, payment *types.Transaction, aliases payfile.AliasesByID) (*leaseSignatures, error) {
	scope := buildTransactionScope(payment.Transfers, aliases)
	memo := scope.formatMemo()
	var candidates []leaseCandidate
	for page := range signedLeasePageCount {
		for _, offset := range rand.Perm(leasesPerPage)[:signedLeasesPerPage] {
			candidate := leaseCandidate{Number: uint8(page*leasesPerPage + offset)}
			for index, transaction := range candidate.buildTransactions(genesisHash, payment, memo) {
				if _, err := transaction.Sign(genesisHash, key); err != nil {
					return nil, err
				}
				candidate.Signatures[index] = transaction.Signature
			}
			candidates = append(candidates, candidate)
		}
	}
	encoded, err := binary.Append(nil, binary.BigEndian, candidates)
	return &leaseSignatures{Memo: memo, Signatures: encoded}, err
}

// decodeTransactions returns nil if s is nil. It does not verify the signatures.
func (s *leaseSignatures) decodeTransactions(genesisHash types.Hash, payment *types.Transaction) (*signedLeases, error) {
	if s == nil {
		return nil, nil
	}
	leases := &signedLeases{computeSignedLeaseWindow(payment), map[string]*types.Transaction{}}
	for rest := s.Signatures; len(rest) > 0; {
		var candidate leaseCandidate
		byteCount, err := binary.Decode(rest, binary.BigEndian, &candidate)
		if err != nil {
			return nil, fmt.Errorf("lease.signatures has %d bytes, expected a multiple of %d: sign the transaction again", len(s.Signatures), binary.Size(candidate))
		}
		for _, transaction := range candidate.buildTransactions(genesisHash, payment, s.Memo) {
			leases.transactionsByID[transaction.Transfers[0].ID] = transaction
		}
		rest = rest[byteCount:]
	}
	return leases, nil
}

// selectLease returns a random lease with one of unusedIDs, or nil.
func (s *signedLeases) selectLease(unusedIDs []string) *types.Transaction {
	for _, index := range rand.Perm(len(unusedIDs)) {
		if transaction := s.transactionsByID[unusedIDs[index]]; transaction != nil {
			return transaction
		}
	}
	return nil
}
