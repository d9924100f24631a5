package ledger

import (
	"crypto/sha256"
	"sync/atomic"

	"marlowe.example/marrow/types"
)

// Batch is concatenated transactions that a leader can order into a block. Its fields
// are immutable, and its methods are safe on any goroutine.
type Batch struct {
	Bytes []byte
	// Bundles divide all transactions, unless it is empty. Only Rules.HasKeepers reads it.
	Bundles []Bundle
	// CheckedHeight is the height up to which ingress found none of its IDs. Rules.HasKeepers ignores it.
	CheckedHeight uint64
	// Sender is the node that is responsible for the signatures.
	Sender types.NodeID

	hash         atomic.Pointer[types.Hash]
	attestedHash atomic.Pointer[types.Hash]
	isVerified   atomic.Bool
	summary      atomic.Pointer[batchSummary]
	// usedHeight is the lowest height at which one of the IDs may have an outcome, by the own history.
	usedHeight atomic.Uint64
}

func sumBatchBytes(batches []*Batch) (sizeBytes int) {
	for _, batch := range batches {
		sizeBytes += len(batch.Bytes)
	}
	return sizeBytes
}

// batchSummary is what a BatchVerifier has computed of a batch whose transactions are well formed.
type batchSummary struct {
	fingerprints []Fingerprint
	// ids has the digest of each item.
	ids []types.IDDigest
}

// Hash returns the SHA-256 digest of Bytes, which it computes once.
func (b *Batch) Hash() types.Hash {
	if b.hash.Load() == nil {
		b.hash.Store(new(types.Hash(sha256.Sum256(b.Bytes))))
	}
	return *b.hash.Load()
}

// HashWithBundles returns a digest of Bytes and Bundles, which it computes once.
func (b *Batch) HashWithBundles() types.Hash {
	if b.attestedHash.Load() == nil {
		b.attestedHash.Store(new(types.HashInDomain("attested-batch", new(b.Hash()), &BundleList{Bundles: b.Bundles})))
	}
	return *b.attestedHash.Load()
}

// FindHashIn returns the hash by which consumed, a set of Result.BatchHashes, has the batch.
func (b *Batch) FindHashIn(consumed map[types.Hash]bool) (hash types.Hash, isConsumed bool) {
	if hash = b.Hash(); !consumed[hash] {
		hash = b.HashWithBundles()
	}
	return hash, consumed[hash]
}

// Fingerprint identifies a signed transaction without hashing. Only a valid signature makes it unique.
type Fingerprint = types.IDDigest

// GetFingerprint returns a part of raw's signature.
func GetFingerprint(raw *types.RawTransaction) Fingerprint { return Fingerprint(raw.Signature()[:]) }

// ListFingerprints returns those of the transactions, or nil before a BatchVerifier has read them.
func (b *Batch) ListFingerprints() []Fingerprint {
	if summary := b.summary.Load(); summary != nil {
		return summary.fingerprints
	}
	return nil
}

// IsVerified reports whether this process has found all signatures valid, approvals and attestations included.
func (b *Batch) IsVerified() bool { return b.isVerified.Load() }

// MarkVerified is for a batch of transactions that this process has verified before.
func (b *Batch) MarkVerified() { b.isVerified.Store(true) }
