package broadcast

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// A validly signed batch that BatchHandler refuses costs its sender this fraction of its
// size, because a faulty disseminator can make correct relays send such batches.
const refusedBatchCostDivisor = 16

// Batch is a ledger.Batch that its Sender has signed.
type Batch struct {
	*ledger.Batch
	Key Key
	// Height is the Sender's finalized height.
	Height uint64
}

// BatchHandler decides which batches are kept and relayed.
type BatchHandler interface {
	// IsCurrent reports, before any check of content, whether a batch can be of use.
	IsCurrent(sender types.NodeID, height uint64) bool
	// Admit reports whether it keeps batch, and then calls Forget once it does not.
	// isOrdered says that a leader has named the batch.
	Admit(batch Batch, isOrdered bool) bool
}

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

type batchMessage struct {
	signature ed25519.Signature
	batchHeader
	transactions []byte
}

func (m *batchMessage) Code(c *codec.Coder) {
	c.Fixed(m.signature[:])
	m.batchHeader.Code(c)
	c.Rest(&m.transactions)
}

// describeBatch hashes the transactions, for the signature and for the block's header.
func (m *batchMessage) describeBatch(genesisHash types.Hash) (batch Batch, signedMessage []byte) {
	content := &ledger.Batch{Bytes: m.transactions, CheckedHeight: m.checkedHeight, Sender: m.signer}
	digest := types.HashInDomain("batch-content", &m.batchHeader, new(content.Hash()))
	return Batch{Batch: content, Key: Key(digest[:]), Height: m.height}, types.EncodeInDomain("batch", &genesisHash, &digest)
}

// listBatchRelays also uses the probes of the current and the previous leader, since
// only leaders probe every validator.
func (b *Broadcaster) listBatchRelays() types.Bitmap {
	relays := b.listHealthy()
	minCount := relays.Count() / 3
	for _, view := range []types.View{b.turn.View, b.turn.View - 1} {
		if s := b.streams[view]; s != nil && relays.Intersect(s.relays).Count() > minCount {
			relays = relays.Intersect(s.relays)
		}
	}
	return relays
}

// PublishBatch signs and sends the concatenation of parts, which are not empty. height
// is the own finalized height. The caller calls Forget when it has no use for the batch.
func (b *Broadcaster) PublishBatch(height uint64, parts []*ledger.Batch, shape Shape) Batch {
	self, _ := b.peers.Self()
	path := route{signer: self, leader: b.turn.Leader, shape: shape, relays: b.listBatchRelays(), sites: b.sites}
	header := batchHeader{route: path, era: b.turn.Set.Era(), height: height, checkedHeight: parts[0].CheckedHeight}
	message, sizeBytes := &batchMessage{batchHeader: header}, 0
	for _, part := range parts {
		message.checkedHeight, sizeBytes = min(message.checkedHeight, part.CheckedHeight), sizeBytes+len(part.Bytes)
	}
	encoded := slices.Grow(codec.Encode(message), sizeBytes)
	for _, part := range parts {
		encoded = append(encoded, part.Bytes...)
	}
	message.transactions = encoded[len(encoded)-sizeBytes:]
	batch, signedMessage := message.describeBatch(b.ctx.GenesisHash)
	signature := b.key.SignMessage(signedMessage)
	copy(encoded, signature[:])
	b.holdItem(batch.Key, &heldItem{kind: wire.KindBatch, encoded: encoded})
	b.relayItem(batch.Key, &path)
	return batch
}

func (b *Broadcaster) handleBatch(sender wire.Peer, encoded []byte) error {
	var message batchMessage
	if err := codec.Decode(encoded, &message); err != nil {
		return err
	}
	if len(message.transactions) > types.MaxBatchBytes {
		return errors.New("batch exceeds the limit of the block format")
	}
	b.ctx.SetMessageCost(len(encoded) + droppedItemCostBytes)
	isCurrent := b.Batches.IsCurrent(message.signer, message.height)
	if (!isCurrent && len(b.repair.missing) == 0) || message.isOversized(b.turn.Set) {
		return nil
	}
	batch, signedMessage := message.describeBatch(b.ctx.GenesisHash)
	if held := b.held[batch.Key]; held != nil {
		if held.recordCopy(sender.Node) {
			b.ctx.ExemptMessage()
		}
		return nil
	}
	missing := b.repair.missing[batch.Key]
	isOrdered := missing != nil && missing.isOrdered
	switch {
	case !isCurrent && !isOrdered:
		return nil
	case b.turn.VerifySignature(message.signer, signedMessage, message.signature):
	case message.era != b.turn.Set.Era():
		return nil // The signer may have another key there.
	default:
		return errors.New("batch has an invalid signature")
	}
	wasRequested := b.endRepair(batch.Key, sender)
	if !b.Batches.Admit(batch, isOrdered) {
		b.ctx.SetMessageCost(len(encoded)/refusedBatchCostDivisor + droppedItemCostBytes)
		return nil
	}
	b.ctx.ExemptMessage()
	b.holdItem(batch.Key, &heldItem{kind: wire.KindBatch, encoded: encoded, senders: []types.NodeID{sender.Node}})
	// The children of a validator that had to pull an ordered batch are pulling it too.
	if !wasRequested || !isOrdered {
		b.relayItem(batch.Key, &message.route)
	}
	return nil
}
