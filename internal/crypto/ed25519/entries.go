package ed25519

import (
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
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

// entryList converts signed messages to entries.
type entryList struct {
	entries []entry
}

func (list *entryList) add(key *PublicKey, signature *Signature, prefix, body []byte) {
	list.entries = append(list.entries, entry{key: *key, r: [32]byte(signature[:32]), s: [32]byte(signature[32:])})
	hash := sha512.New()
	for _, part := range [][]byte{signature[:32], key[:], prefix, body} {
		hash.Write(part)
	}
	hash.Sum(list.entries[len(list.entries)-1].digest[:0])
}

func (list *entryList) len() int { return len(list.entries) }

// getEntries returns the entries, which stay valid until the next add.
func (list *entryList) getEntries() []entry { return list.entries }

func (list *entryList) reset() { list.entries = list.entries[:0] }
