package ed25519

import (
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"marlowe.example/marrow/internal/base/crypto/ed25519/internal/simd"
)

// entry is one signature (R, S) under the key A, with its message replaced by the digest
// h = SHA-512(R || A || message). It is valid if S is canonical, A and R decode,
// and R + [h]A - [S]B has small order, where B is the base point.
type entry struct {
	key    PublicKey
	r, s   [32]byte
	digest [sha512.Size]byte
}

func (e *entry) hasCanonicalS() bool { return scalar.ScMinimalVartime(e.s[:]) }

// maxQueuedMessageBytes bounds the copy of a message that waits for seven others to be hashed with.
// A longer one is hashed at once, because it would leave the other lanes idle.
const maxQueuedMessageBytes = 768

// entryList converts signed messages to entries.
type entryList struct {
	entries []entry
	// hasher holds the messages of the last entries, whose digests are not set yet.
	hasher simd.Hasher
}

func (list *entryList) add(key *PublicKey, signature *Signature, prefix, body []byte) {
	next := entry{key: *key, r: [32]byte(signature[:32]), s: [32]byte(signature[32:])}
	parts := [][]byte{signature[:32], key[:], prefix, body}
	queued := activeBackend == simdBackend{} && len(prefix)+len(body) <= maxQueuedMessageBytes
	if !queued || list.hasher.Len() == simd.MaxHashedMessages {
		list.hashQueued()
	}
	if queued {
		list.hasher.Add(parts...)
	} else {
		hash := sha512.New()
		for _, part := range parts {
			hash.Write(part)
		}
		hash.Sum(next.digest[:0])
	}
	list.entries = append(list.entries, next)
}

func (list *entryList) hashQueued() {
	queued := list.entries[len(list.entries)-list.hasher.Len():]
	if len(queued) == 0 {
		return
	}
	var digests [simd.MaxHashedMessages]*[sha512.Size]byte
	for index := range queued {
		digests[index] = &queued[index].digest
	}
	list.hasher.Sum(&digests)
	list.hasher.Reset()
}

func (list *entryList) len() int { return len(list.entries) }

// getEntries returns the complete entries, which stay valid until the next add.
func (list *entryList) getEntries() []entry {
	list.hashQueued()
	return list.entries
}

func (list *entryList) reset() {
	list.entries = list.entries[:0]
	list.hasher.Reset()
}
