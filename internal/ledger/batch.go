package ledger

import (
	"crypto/sha256"
	"sync/atomic"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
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
	fingerprints atomic.Pointer[[]Fingerprint]
	// usedHeight is the lowest height at which one of the IDs may have an outcome, by the own history.
	usedHeight atomic.Uint64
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
	if fingerprints := b.fingerprints.Load(); fingerprints != nil {
		return *fingerprints
	}
	return nil
}

// IsVerified reports whether this process has found all signatures valid, approvals and attestations included.
func (b *Batch) IsVerified() bool { return b.isVerified.Load() }

// MarkVerified is for a batch of transactions that this process has verified before.
func (b *Batch) MarkVerified() { b.isVerified.Store(true) }

// BatchVerifier checks the signatures of many batches with one equation. It reads no
// state, so it can run ahead of execution. It is not safe for concurrent use.
type BatchVerifier struct {
	genesisHash   types.Hash
	signingPrefix []byte
	signatures    *ed25519.Stream
	added         []*Batch
	isMalformed   bool
	// ids and message are reused buffers.
	ids     []types.IDDigest
	message []byte
}

// NewBatchVerifier returns a verifier for the network with genesisHash.
func NewBatchVerifier(genesisHash types.Hash) *BatchVerifier {
	return &BatchVerifier{genesisHash: genesisHash, signingPrefix: types.BuildSigningPrefix(genesisHash), signatures: ed25519.NewStream()}
}

// Add does most of the work for batches. Their verdict comes from Conclude.
func (v *BatchVerifier) Add(batches ...*Batch) {
	v.added = append(v.added, batches...)
	v.addSignatures(batches)
}

func (v *BatchVerifier) addSignatures(batches []*Batch) {
	for _, batch := range batches {
		v.addBatch(batch)
	}
	v.signatures.Flush()
}

func (v *BatchVerifier) addBatch(batch *Batch) {
	cacheline.PrefetchSlice(batch.Bytes)
	const typicalTransactionBytes = 144
	fingerprints := make([]Fingerprint, 0, min(len(batch.Bytes)/typicalTransactionBytes, 1024))
	var raw types.RawTransaction
	bundles, bundleStart := batch.Bundles, 0
	v.ids = v.ids[:0]
	for rest := batch.Bytes; len(rest) > 0 && !v.isMalformed; {
		next, err := raw.Parse(rest)
		if rest, v.isMalformed = next, err != nil; err != nil {
			break
		}
		v.signatures.Add(raw.Key, raw.Signature(), v.signingPrefix, raw.Body())
		v.isMalformed = raw.HasApprovals() && raw.CheckApprovals(v.genesisHash, v.addApproval) != nil
		if fingerprints = append(fingerprints, GetFingerprint(&raw)); len(bundles) == 0 {
			continue
		}
		if v.ids = AppendIDs(v.ids, &raw); len(fingerprints)-bundleStart == int(bundles[0].TransactionCount) {
			v.addAttestations(&bundles[0])
			bundles, bundleStart, v.ids = bundles[1:], len(fingerprints), v.ids[:0]
		}
	}
	// A wrong count in one sender's bundle would shift the bundles of the next ones.
	isDivided := len(batch.Bundles) == 0 || (len(bundles) == 0 && bundleStart == len(fingerprints))
	v.isMalformed = v.isMalformed || !isDivided
	batch.fingerprints.Store(&fingerprints)
}

// addAttestations takes the IDs of bundle from v.ids.
func (v *BatchVerifier) addAttestations(bundle *Bundle) {
	idsHash := HashIDs(v.ids)
	for index := range bundle.Attestations {
		attestation := &bundle.Attestations[index]
		v.message = AppendAttestedMessage(v.message[:0], &v.genesisHash, &bundle.BlockHash, &idsHash, attestation.Scope)
		v.signatures.Add(&attestation.Key, &attestation.Signature, nil, v.message)
	}
}

func (v *BatchVerifier) addApproval(holder types.PublicKey, message []byte, signature types.Signature) bool {
	v.signatures.Add(&holder, &signature, nil, message)
	return true
}

// Conclude marks the added batches as verified, except all of a sender with an invalid
// signature or a malformed transaction. Locating each defect would let one node
// multiply the work of every validator.
func (v *BatchVerifier) Conclude() {
	added := v.added
	if v.added = nil; v.concludeEquation(added) {
		return
	}
	bySender := map[types.NodeID][]*Batch{}
	for _, batch := range added {
		bySender[batch.Sender] = append(bySender[batch.Sender], batch)
	}
	for _, batches := range bySender {
		v.addSignatures(batches)
		v.concludeEquation(batches)
	}
}

func (v *BatchVerifier) concludeEquation(batches []*Batch) bool {
	isValid := v.signatures.Verify() && !v.isMalformed
	v.signatures, v.isMalformed = ed25519.NewStream(), false
	if isValid {
		for _, batch := range batches {
			batch.MarkVerified()
		}
	}
	return isValid
}
