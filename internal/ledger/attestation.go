package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// MaxAttestationsPerBundle is a majority of the longest list of archive nodes.
const MaxAttestationsPerBundle = types.MaxArchiveNodes/2 + 1

// Scope says whose IDs a keeper has searched without a gap.
type Scope uint8

// The scopes. Their values are part of the peer protocol.
const (
	// ScopeOwnMember is the member that has registered the keeper.
	ScopeOwnMember Scope = iota
	// ScopeAllMembers is required for a part in the majority of the archive nodes.
	ScopeAllMembers
)

// Attestation is a keeper's statement that no ID of a Bundle was used on a predecessor network, or up
// to the ComputeAttestedHeight of the bundle's block.
type Attestation struct {
	Scope Scope
	// Key is the keeper's transport key.
	Key       types.PublicKey
	Signature types.Signature
}

// Bundle is consecutive transactions of a Batch, with the attestations of all their IDs.
type Bundle struct {
	TransactionCount uint16
	// BlockHash names a finalized block. It binds Attestations to one branch, and ends their validity.
	BlockHash    types.Hash
	Attestations []Attestation
}

// HashIDs returns the hash that an Attestation signs for the digests of a bundle's items, in their order.
func HashIDs(ids []types.IDDigest) types.Hash { return sha256.Sum256(viewIDBytes(ids)) }

// AppendIDs appends the digests of all items of raw.
func AppendIDs(ids []types.IDDigest, raw *types.RawTransaction) []types.IDDigest {
	for _, item := range raw.Items() {
		ids = append(ids, item.Digest())
	}
	return ids
}

var attestationDomain = types.EncodeInDomain("id-attestation")

// AppendAttestedMessage appends the message that an Attestation signs.
func AppendAttestedMessage(output []byte, genesisHash, blockHash, idsHash *types.Hash, scope Scope) []byte {
	output = append(append(output, attestationDomain...), genesisHash[:]...)
	return append(append(append(output, blockHash[:]...), idsHash[:]...), byte(scope))
}

// The uncompressed sizes of a Bundle without its attestations, and of an Attestation.
const (
	bundleBytes      = 3 + len(types.Hash{})
	attestationBytes = 1 + len(types.PublicKey{}) + len(types.Signature{})
)

// CountBytes returns the size of the transactions, and at least that of the encoded Bundles.
func (b *Batch) CountBytes() int {
	sizeBytes := len(b.Bytes) + len(b.Bundles)*bundleBytes
	for index := range b.Bundles {
		sizeBytes += len(b.Bundles[index].Attestations) * attestationBytes
	}
	return sizeBytes
}

// BundleList is the binary layout of Bundles. A bundle omits the BlockHash of the previous one.
type BundleList struct {
	Bundles []Bundle
	// CodeKey, unless nil, replaces the layout of a key, which is its bytes.
	CodeKey func(c *codec.Coder, key *types.PublicKey)
}

// maxBundlesPerBatch exceeds what a disseminator publishes at once.
const maxBundlesPerBatch = 1024

// hasBlockHashFlag is the highest bit of the byte with a bundle's number of attestations.
const hasBlockHashFlag = 0x80

// Code implements codec.Value.
func (l *BundleList) Code(c *codec.Coder) {
	var blockHash types.Hash
	codec.SliceFunc(c, &l.Bundles, maxBundlesPerBatch, func(bundle *Bundle) {
		c.Uint16(&bundle.TransactionCount)
		countAndFlag := uint8(len(bundle.Attestations))
		if !c.IsDecoding() && countAndFlag > 0 && bundle.BlockHash != blockHash {
			countAndFlag, blockHash = countAndFlag|hasBlockHashFlag, bundle.BlockHash
		}
		if c.Uint8(&countAndFlag); countAndFlag&hasBlockHashFlag != 0 {
			blockHash.Code(c)
		}
		if count := countAndFlag &^ hasBlockHashFlag; count > MaxAttestationsPerBundle {
			c.Fail(fmt.Errorf("bundle has %d attestations, the limit is %d", count, MaxAttestationsPerBundle))
		} else if c.IsDecoding() && count > 0 {
			bundle.BlockHash, bundle.Attestations = blockHash, make([]Attestation, count)
		}
		for index := range bundle.Attestations {
			l.codeAttestation(c, &bundle.Attestations[index])
		}
	})
}

func (l *BundleList) codeAttestation(c *codec.Coder, attestation *Attestation) {
	c.Uint8((*uint8)(&attestation.Scope))
	if l.CodeKey != nil {
		l.CodeKey(c, &attestation.Key)
	} else {
		c.Fixed(attestation.Key[:])
	}
	c.Fixed(attestation.Signature[:])
}

// ConcatenateBundles returns the Bundles of the concatenation of well-formed parts, or nil if no part has any.
func ConcatenateBundles(parts []*Batch) (bundles []Bundle) {
	if !slices.ContainsFunc(parts, func(part *Batch) bool { return len(part.Bundles) > 0 }) {
		return nil
	}
	for _, part := range parts {
		if bundles = append(bundles, part.Bundles...); len(part.Bundles) == 0 {
			bundles = append(bundles, Bundle{TransactionCount: uint16(part.countTransactions())})
		}
	}
	return bundles
}

func (b *Batch) countTransactions() (count int) {
	var raw types.RawTransaction
	var err error
	for rest := b.Bytes; len(rest) > 0 && err == nil; count++ {
		rest, err = raw.Parse(rest)
	}
	return count
}
