package broadcast

import (
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// minChargedBytes makes each limit on bytes bound the number of batches too.
const minChargedBytes = 4 << 10

// SignedBatch is a ledger.Batch that its Sender has signed.
type SignedBatch struct {
	*ledger.Batch
	Key Key
	// Height is the Sender's finalized height.
	Height uint64
}

// GetChargedBytes returns what the batch counts toward its Sender's limits.
func (b *SignedBatch) GetChargedBytes() int { return max(b.CountBytes(), minChargedBytes) }

// hasBundlesFlag is the highest bit of a batch's shape. Under Rules.HasKeepers it says that a
// ledger.BundleList precedes the transactions.
const hasBundlesFlag Shape = 0x80

type batchHeader struct {
	route
	era, height, checkedHeight uint64
}

func (h *batchHeader) Code(c *codec.Coder) {
	h.route.Code(c)
	c.Uint64(&h.era)
	c.Uint64(&h.height)
	c.Uint64(&h.checkedHeight)
}

// batchMessage is the payload of wire.KindBatch and wire.KindCompressedBatch. The key and
// the signature are those of the uncompressed form.
type batchMessage struct {
	signature ed25519.Signature
	batchHeader
	transactions []byte
	// bundles are set once transactions has nothing else. Code omits them.
	bundles []ledger.Bundle
}

func (m *batchMessage) Code(c *codec.Coder) {
	c.Fixed(m.signature[:])
	m.batchHeader.Code(c)
	c.Rest(&m.transactions)
}

// encodeUncompressed returns the payload of wire.KindBatch.
func (m *batchMessage) encodeUncompressed() []byte {
	if len(m.bundles) == 0 {
		return codec.Encode(m)
	}
	header := &batchMessage{signature: m.signature, batchHeader: m.batchHeader}
	return codec.Encode(header, &ledger.BundleList{Bundles: m.bundles}, new(resolver.Encoded(m.transactions)))
}

// describeBatch hashes the transactions, for the signature and for the block's header.
func (m *batchMessage) describeBatch(genesisHash types.Hash) (batch SignedBatch, signedMessage []byte) {
	content := &ledger.Batch{
		Bytes: m.transactions, Bundles: m.bundles, CheckedHeight: m.checkedHeight, Sender: m.signer,
	}
	contentHash := content.Hash()
	if len(m.bundles) > 0 {
		contentHash = content.HashWithBundles()
	}
	digest := types.HashInDomain("batch-content", &m.batchHeader, &contentHash)
	return SignedBatch{Batch: content, Key: Key(digest[:]), Height: m.height}, types.EncodeInDomain("batch", &genesisHash, &digest)
}

// listBatchRelays also uses the probes of the current and the previous leader, since only
// leaders probe every validator. Busy disseminators need their links for their own batches.
func (b *Broadcaster) listBatchRelays() types.Bitmap {
	relays := b.listHealthy()
	minCount := relays.Count() / 3
	for _, stated := range b.leaderRelays {
		if relays.Intersect(stated).Count() > minCount {
			relays = relays.Intersect(stated)
		}
	}
	all, busiest := b.listSigners()
	for _, signers := range []types.Bitmap{all, busiest} {
		if others := relays.Subtract(signers); 5*others.Count() > 4*relays.Count() {
			return others
		}
	}
	return relays
}

// listSigners returns those of the recent large batches, and those of them that have sent over three times their
// mean, and more than a disseminator's usual part of two blocks.
func (b *Broadcaster) listSigners() (all, busiest types.Bitmap) {
	totalBytes := 0
	for _, view := range b.signedBytes {
		for signer, sizeBytes := range view {
			all.Add(signer)
			totalBytes += sizeBytes
		}
	}
	for signer := range all.All() {
		sizeBytes := b.signedBytes[0][signer] + b.signedBytes[1][signer]
		if sizeBytes*all.Count() > 3*totalBytes && sizeBytes > 2*b.tuning.BytesPerDisseminator {
			busiest.Add(signer)
		}
	}
	return all, busiest
}

func (b *Broadcaster) holdBatch(key Key, held *heldItem) {
	if b.held[key] = held; len(held.batch.transactions) >= b.tuning.BundleBytes {
		b.signedBytes[0][held.batch.signer] += len(held.batch.transactions)
	}
}

// PublishBatch signs and sends the concatenation of parts, which are not empty. height
// is the own finalized height. The caller calls Forget when it has no use for the batch.
func (b *Broadcaster) PublishBatch(height uint64, parts []*ledger.Batch, shape Shape) SignedBatch {
	self, _ := b.peers.Self()
	path := route{signer: self, leader: b.turn.Leader, shape: shape, relays: b.listBatchRelays(), sites: b.sites}
	header := batchHeader{route: path, era: b.turn.Set.Era(), height: height, checkedHeight: parts[0].CheckedHeight}
	message, contents := &batchMessage{batchHeader: header}, make([][]byte, len(parts))
	for index, part := range parts {
		message.checkedHeight, contents[index] = min(message.checkedHeight, part.CheckedHeight), part.Bytes
	}
	message.transactions, message.bundles = slices.Concat(contents...), ledger.ConcatenateBundles(parts)
	if len(message.bundles) > 0 {
		message.shape |= hasBundlesFlag
	}
	batch, signedMessage := message.describeBatch(b.ctx.GenesisHash)
	message.signature = b.key.SignMessage(signedMessage)
	published := b.encodeBatch(*message)
	b.holdBatch(batch.Key, &heldItem{item: published, batch: message})
	b.relayItem(batch.Key, published, &path)
	return batch
}

// encodeBatch returns the smaller of the two forms.
func (b *Broadcaster) encodeBatch(message batchMessage) item {
	sizeBytes := len(message.transactions)
	// At one site, small blocks cost more to decompress than to send.
	isWorthwhile := b.peers.Sites.IsWideArea() || b.ctx.LastBlockBytes >= b.tuning.MinPeakBytes
	if current := b.dictionaries.getCurrent(); current != nil && isWorthwhile && sizeBytes >= b.tuning.MinCompressedBytes {
		if compressed := current.compressContent(b.dictionaries.buffer, &message); compressed != nil {
			message.transactions, b.dictionaries.buffer = compressed, compressed
			return item{wire.KindCompressedBatch, codec.Encode(&message)}
		}
	}
	return item{wire.KindBatch, message.encodeUncompressed()}
}
