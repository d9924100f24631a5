package broadcast

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/klauspost/reedsolomon"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

const (
	targetShardBytes = 8 << 10
	minDataShards    = 4
	maxDataShards    = 32
)

// shardShape reaches 1,057 validators in three hops, with one copy from the leader.
var shardShape = Shape{RootCount: 1, FanOut: maxFanOut}

// shard is one of the 2k parts of an encoded segment, of which any k restore it.
type shard struct {
	// manifest is a signed segment whose payload is a manifestPayload.
	manifest []byte
	index    uint8
	data     []byte
}

func (s *shard) Code(c *codec.Coder) {
	c.Bytes(&s.manifest, wire.KindShard.MaxBytes())
	c.Uint8(&s.index)
	c.Rest(&s.data)
}

type manifestPayload struct {
	sizeBytes   uint32
	shardHashes []types.Hash
}

func (m *manifestPayload) Code(c *codec.Coder) {
	c.Uint32(&m.sizeBytes)
	codec.Slice(c, &m.shardHashes, 2*maxDataShards)
}

// shardSet collects the shards of one segment.
type shardSet struct {
	manifest      []byte
	shards        [][]byte
	received      types.Bitmap
	receivedCount int
}

func (b *Broadcaster) getEncoder(dataCount int) (encoder reedsolomon.Encoder, err error) {
	if b.encoders[dataCount] == nil {
		b.encoders[dataCount], err = reedsolomon.New(dataCount, dataCount, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	}
	return b.encoders[dataCount], err
}

func (b *Broadcaster) publishShards(published segment, encoded []byte) error {
	encoder, err := b.getEncoder(min(max(len(encoded)/targetShardBytes, minDataShards), maxDataShards))
	if err != nil {
		return err
	}
	shards, err := encoder.Split(slices.Clip(encoded))
	if err = errors.Join(err, encoder.Encode(shards)); err != nil {
		return err
	}
	payload := &manifestPayload{sizeBytes: uint32(len(encoded))}
	for _, data := range shards {
		payload.shardHashes = append(payload.shardHashes, sha256.Sum256(data))
	}
	published.shape, published.payload = shardShape, codec.Encode(payload)
	manifest := b.signSegment(&published)
	for index, data := range shards {
		b.forwardShard(published, uint8(index), codec.Encode(&shard{manifest: manifest, index: uint8(index), data: data}))
	}
	return nil
}

// forwardShard gives each shard its own tree.
func (b *Broadcaster) forwardShard(manifest segment, index uint8, encoded []byte) {
	manifest.index = manifest.index<<8 | uint32(index)
	b.forward(&manifest, wire.KindShard, encoded)
}

func (b *Broadcaster) handleShard(sender wire.Peer, encoded []byte) error {
	var received shard
	var manifest segment
	var payload manifestPayload
	if err := errors.Join(codec.Decode(encoded, &received), codec.Decode(received.manifest, &manifest), codec.Decode(manifest.payload, &payload)); err != nil {
		return err
	}
	if !b.isReceivable(manifest.view) || manifest.index >= maxSegmentsPerStream {
		return nil
	}
	s, dataCount := b.getStream(manifest.view), len(payload.shardHashes)/2
	set := s.shardSets[manifest.index]
	if set == nil {
		if !b.turn.VerifyLeaderSignature(s.view, buildSignedMessage(b.ctx.GenesisHash, received.manifest), manifest.signature) {
			return errors.New("shard manifest is not signed by the leader of its view")
		}
		set = &shardSet{manifest: received.manifest, shards: make([][]byte, 2*dataCount)}
		s.shardSets[manifest.index] = set
	}
	if !bytes.Equal(set.manifest, received.manifest) || set.received.Has(types.NodeID(received.index)) || s.shardBytes > 2*maxStreamBytes {
		return nil
	}
	if int(received.index) >= 2*dataCount || sha256.Sum256(received.data) != payload.shardHashes[received.index] {
		return errors.New("shard does not match its manifest")
	}
	b.forwardShard(manifest, received.index, encoded)
	s.shardBytes += len(encoded)
	set.received.Add(types.NodeID(received.index))
	if set.receivedCount++; set.receivedCount > dataCount {
		return nil
	}
	if set.shards[received.index] = received.data; set.receivedCount < dataCount {
		return nil
	}
	// A segment that fails here is the leader's fault, not the sender's.
	if encoder, err := b.getEncoder(dataCount); err == nil && encoder.ReconstructData(set.shards) == nil {
		restored := slices.Concat(set.shards[:dataCount]...)
		_ = b.handleSegment(sender, restored[:min(len(restored), int(payload.sizeBytes))])
	}
	set.shards = nil
	return nil
}
