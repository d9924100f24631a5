package cli

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// "tx submit" has no key, and "tx sign" cannot know which lease IDs will be unused. So the latter signs one lease under each ID of
// several random paths. Another key of the member cannot predict those IDs, so it cannot use them first.

var (
	// errNoSignedLease reports that the network accepts no lease of an offline signature.
	errNoSignedLease = errors.New("the signed leases have expired, or need protocol version 3")
	errLeaseIDsUsed  = errors.New("the ID of each lease in the file is used, so nothing is sent: sign it again with the same IDs")
)

// leaseSignatures is the part of a transactionDocument from which decodeTransactions restores the leases and their releases.
type leaseSignatures struct {
	Memo string `json:"memo"`
	// Signatures is a sequence of leaseCandidate. A payment with approvals has one per holder instead.
	Signatures         []byte            `json:"signatures,omitempty"`
	SignaturesByHolder map[string][]byte `json:"approvals,omitempty"`
}

// leaseCandidate has the signatures of the lease whose ID ends with Number, and of its release.
type leaseCandidate struct {
	Number     uint64
	Signatures [2]types.Signature
}

// signedLeases has the signed transactions of the leases and releases of one window, by ID.
type signedLeases struct {
	payment          *types.Transaction
	transactionsByID map[string]*types.Transaction
	// leaves are the ends of the signed paths.
	leaves []uint64
}

// computeSignedLeaseWindow returns the window in which, or directly after which, each block that can include payment lies.
// For a payment with approvals, it returns the window of their deadline.
func computeSignedLeaseWindow(payment *types.Transaction) int64 {
	if payment.Approvals != nil {
		return computeApprovalWindow(payment.Approvals.Deadline)
	}
	return computeLeaseWindow(payment.Expiry) - 1
}

// buildTransactionScope returns the scope of a lease for transfers, which have their details.
func buildTransactionScope(transfers []types.Transfer, aliases payfile.AliasesByID) leaseScope {
	run := paymentRun{File: payfile.NewSignedFile(transfers, aliases, 0)}
	run.remainingIndexes = run.listAllIndexes()
	return run.buildLeaseScope()
}

// buildTransactions returns the lease and the release of c, which expire with payment. They have no holder's approval.
func (c *leaseCandidate) buildTransactions(genesisHash types.Hash, payment *types.Transaction, memo string) [2]*types.Transaction {
	id := formatLeaseIDs(genesisHash, computeSignedLeaseWindow(payment), c.Number)[0]
	transactions := [2]*types.Transaction{newLeaseTransaction(payment.Member, id, memo), newLeaseTransaction(payment.Member, id+releaseSuffix, "")}
	var scope leaseScope
	for _, transfer := range payment.Transfers {
		scope.pendingIDs = append(scope.pendingIDs, transfer.ID)
	}
	transactions[0].Transfers[0].Details = scope.formatDetails()
	for index, transaction := range transactions {
		if transaction.Expiry = payment.Expiry; payment.Approvals == nil {
			transaction.Key, transaction.Signature = payment.Key, c.Signatures[index]
		} else {
			transaction.Approvals = new(*payment.Approvals)
			transaction.Approvals.Signatures = nil
		}
	}
	return transactions
}

// newLeaseSignatures returns the unsigned leases of payment.
func newLeaseSignatures(payment *types.Transaction, aliases payfile.AliasesByID) *leaseSignatures {
	scope := buildTransactionScope(payment.Transfers, aliases)
	return &leaseSignatures{Memo: scope.formatMemo(), SignaturesByHolder: map[string][]byte{}}
}

// mergeLeaseSignatures returns the leases of the first document, with the approvals of its copies. It returns nil if that has none.
func mergeLeaseSignatures(documents []*transactionDocument) *leaseSignatures {
	first := documents[0].Lease
	if first == nil {
		return nil
	}
	merged := &leaseSignatures{first.Memo, first.Signatures, map[string][]byte{}}
	for _, document := range documents {
		if document.Lease != nil && document.Lease.Memo == first.Memo {
			maps.Copy(merged.SignaturesByHolder, document.Lease.SignaturesByHolder)
		}
	}
	return merged
}

// signLeases adds the signatures of key, which has signed or approved payment. It does nothing if s is nil.
func (s *leaseSignatures) signLeases(genesisHash types.Hash, key *types.PrivateKey, payment *types.Transaction) (err error) {
	if s == nil {
		return nil
	}
	random := rand.NewChaCha8(sha256.Sum256([]byte(s.Memo))) // All holders must select the same IDs.
	var candidates []leaseCandidate
	for _, leaf := range generateLeaseLeaves(computeSignedLeaseWindow(payment), random.Uint64) {
		for _, number := range listLeasePath(leaf) {
			candidate := leaseCandidate{Number: number}
			for index, transaction := range candidate.buildTransactions(genesisHash, payment, s.Memo) {
				if candidate.Signatures[index], err = computeLeaseSignature(genesisHash, key, transaction); err != nil {
					return err
				}
			}
			candidates = append(candidates, candidate)
		}
	}
	encoded, err := binary.Append(nil, binary.BigEndian, candidates)
	if payment.Approvals == nil {
		s.Signatures = encoded
	} else {
		s.SignaturesByHolder[key.PublicKey().String()] = encoded
	}
	return err
}

// computeLeaseSignature returns the signature or the approval of key for a result of buildTransactions.
func computeLeaseSignature(genesisHash types.Hash, key *types.PrivateKey, transaction *types.Transaction) (types.Signature, error) {
	if transaction.Approvals == nil {
		_, err := transaction.Sign(genesisHash, key)
		return transaction.Signature, err
	}
	if err := transaction.Approve(genesisHash, key); err != nil {
		return types.Signature{}, err
	}
	return transaction.Approvals.Signatures[0].Signature, nil
}

// decodeTransactions returns nil if s is nil, or lacks the approvals of enough holders. It does not verify the signatures.
func (s *leaseSignatures) decodeTransactions(genesisHash types.Hash, payment *types.Transaction) (*signedLeases, error) {
	if s == nil {
		return nil, nil
	}
	leases := &signedLeases{payment: payment, transactionsByID: map[string]*types.Transaction{}}
	if payment.Approvals == nil {
		return leases, leases.addSignatures(genesisHash, s.Memo, payment.Key, s.Signatures)
	}
	for _, holder := range payment.Approvals.Holders {
		if err := leases.addSignatures(genesisHash, s.Memo, holder, s.SignaturesByHolder[holder.String()]); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(leases.transactionsByID, func(_ string, transaction *types.Transaction) bool {
		return len(transaction.Approvals.Signatures) < int(transaction.Approvals.Threshold)
	})
	if len(leases.transactionsByID) == 0 {
		return nil, nil
	}
	return leases, nil
}

// addSignatures decodes the sequence of leaseCandidate that signer has signed or approved.
func (s *signedLeases) addSignatures(genesisHash types.Hash, memo string, signer types.PublicKey, encoded []byte) error {
	for rest := encoded; len(rest) > 0; {
		var candidate leaseCandidate
		byteCount, err := binary.Decode(rest, binary.BigEndian, &candidate)
		if err != nil {
			return fmt.Errorf("the signatures in lease have %d bytes, expected a multiple of %d: sign the transaction again", len(encoded), binary.Size(candidate))
		}
		for index, transaction := range candidate.buildTransactions(genesisHash, s.payment, memo) {
			id := transaction.Transfers[0].ID
			if s.transactionsByID[id] == nil {
				s.transactionsByID[id] = transaction
			}
			if approvals := s.transactionsByID[id].Approvals; approvals != nil {
				approvals.AddSignature(types.HolderSignature{Holder: signer, Signature: candidate.Signatures[index]})
			}
		}
		if candidate.Number >= firstLeaseLeaf && !slices.Contains(s.leaves, candidate.Number) {
			s.leaves = append(s.leaves, candidate.Number)
		}
		rest = rest[byteCount:]
	}
	return nil
}
