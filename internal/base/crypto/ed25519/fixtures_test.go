package ed25519

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

type signedMessage struct {
	key       PublicKey
	signature Signature
	message   []byte
}

func deriveKey(index int) *PrivateKey {
	return NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, index)))
}

// signMessages returns count valid signatures of distinct messages of 130 to 160 bytes.
func signMessages(count int, selectKey func(index int) int) []signedMessage {
	keys := map[int]*PrivateKey{}
	messages := make([]signedMessage, count)
	for index := range messages {
		keyIndex := selectKey(index)
		if keys[keyIndex] == nil {
			keys[keyIndex] = deriveKey(keyIndex)
		}
		message := fmt.Appendf(nil, "%*d", 130+index%31, index)
		messages[index] = signedMessage{keys[keyIndex].PublicKey(), keys[keyIndex].SignMessage(message), message}
	}
	return messages
}

func (signed *signedMessage) getArguments() (key *PublicKey, signature *Signature, prefix, body []byte) {
	prefixLength := len(signed.message) / 3
	return &signed.key, &signed.signature, signed.message[:prefixLength], signed.message[prefixLength:]
}

func fillBatch(batch *Batch, messages []signedMessage) {
	batch.Reset()
	for index := range messages {
		batch.Add(messages[index].getArguments())
	}
}

func fillStream(messages []signedMessage, segmentLength int) *Stream {
	stream := NewStream()
	for segment := range slices.Chunk(messages, segmentLength) {
		for index := range segment {
			stream.Add(segment[index].getArguments())
		}
		stream.Flush()
	}
	return stream
}
