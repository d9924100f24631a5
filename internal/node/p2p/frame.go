package p2p

import (
	"encoding/binary"
	"fmt"

	"marlowe.example/marrow/internal/replica/wire"
)

// A frame is a header (type, kind, uint32 count of the message's remaining bytes) and the next
// min(remaining, maxChunkBytes) bytes of the message. Frames of different priorities interleave.
const (
	frameHeaderBytes = 6
	// maxChunkBytes fits a 64 KiB segment with its metadata.
	maxChunkBytes = 72 << 10
	kindCount     = 256
)

type frameType uint8

const (
	frameHeartbeat frameType = iota
	frameStart
	frameContinuation
)

// frameHeader is a decoded header. The zero value is a heartbeat.
type frameHeader struct {
	frameType      frameType
	kind           wire.Kind
	remainingBytes int
}

func (h frameHeader) appendTo(destination []byte) []byte {
	return binary.BigEndian.AppendUint32(append(destination, byte(h.frameType), byte(h.kind)), uint32(h.remainingBytes))
}

func decodeFrameHeader(encoded [frameHeaderBytes]byte) (frameHeader, error) {
	if encoded == [frameHeaderBytes]byte{} {
		return frameHeader{}, nil
	}
	remainingBytes := binary.BigEndian.Uint32(encoded[2:])
	header := frameHeader{frameType(encoded[0]), wire.Kind(encoded[1]), int(remainingBytes)}
	if header.frameType != frameStart && header.frameType != frameContinuation {
		return header, fmt.Errorf("invalid frame type in header %x", encoded)
	}
	return header, validateMessage(header.kind, int64(remainingBytes))
}

func validateMessage(kind wire.Kind, sizeBytes int64) error {
	if !kind.IsValid() {
		return fmt.Errorf("unknown message kind %d", uint8(kind))
	}
	if sizeBytes > int64(kind.MaxBytes()) {
		return fmt.Errorf("oversized message of kind %v: %d bytes, limit %d", kind, sizeBytes, kind.MaxBytes())
	}
	return nil
}
