// Package batchsha computes the SHA-256 digests of many independent messages,
// sixteen at a time on processors with AVX-512, and with crypto/sha256 elsewhere.
package batchsha

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	// LaneCount is the number of messages hashed in the time of the longest.
	LaneCount = 16
	// minVectorMessages is the count below which crypto/sha256 is faster.
	minVectorMessages = 5
	// minPaddingBytes is the size of the 0x80 marker and the 64-bit length.
	minPaddingBytes = 9
)

var padding = [minPaddingBytes + sha256.BlockSize]byte{0x80}

// span locates a message, and the end of its padding, in the buffer.
type span struct{ start, end, paddedEnd uint32 }

// Hasher queues messages of less than 4 GiB in total. The zero value is empty.
type Hasher struct {
	buffer   []byte
	messages []span
}

// Len returns the number of queued messages.
func (h *Hasher) Len() int { return len(h.messages) }

// Add queues the message that appendMessage appends to its argument.
func (h *Hasher) Add(appendMessage func([]byte) []byte) {
	start := len(h.buffer)
	buffer := slices.Grow(appendMessage(h.buffer), len(padding))
	end := len(buffer)
	paddedEnd := (end + minPaddingBytes + sha256.BlockSize - 1) &^ (sha256.BlockSize - 1)
	*(*[len(padding)]byte)(buffer[end : end+len(padding)]) = padding
	binary.BigEndian.PutUint64(buffer[paddedEnd-8:paddedEnd], 8*uint64(end-start))
	h.buffer, h.messages = buffer[:paddedEnd], append(h.messages, span{uint32(start), uint32(end), uint32(paddedEnd)})
}

// AppendDigests appends the digest of each queued message, and empties the queue.
func (h *Hasher) AppendDigests(digests [][32]byte) [][32]byte {
	for group := range slices.Chunk(h.messages, LaneCount) {
		if hasKernel && len(group) >= minVectorMessages {
			digests = h.appendLaneDigests(digests, group)
			continue
		}
		for _, message := range group {
			digests = append(digests, sha256.Sum256(h.buffer[message.start:message.end]))
		}
	}
	h.buffer, h.messages = h.buffer[:0], h.messages[:0]
	return digests
}

func (h *Hasher) appendLaneDigests(digests [][32]byte, group []span) [][32]byte {
	// An unused lane hashes the buffer's first block, and its digest is dropped.
	var firstBlocks, lastBlocks [LaneCount]uint32
	for lane, message := range group {
		firstBlocks[lane], lastBlocks[lane] = message.start, message.paddedEnd-sha256.BlockSize
	}
	var laneDigests [LaneCount][32]byte
	hashLanes(&laneDigests, &h.buffer[0], &firstBlocks, &lastBlocks)
	return append(digests, laneDigests[:len(group)]...)
}
