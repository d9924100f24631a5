// Package compression compresses transactions for the peer network.
package compression

import (
	"crypto/sha256"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// maxSignerCount bounds the cost of a rebuild. It holds eight keys of each of 1,000 members.
const maxSignerCount = 2 * types.MaxMembers

const keyBytes = len(types.PublicKey{})

// DictionaryID is a prefix of the SHA-256 of a dictionary's content.
type DictionaryID [16]byte

// Dictionary has the members' keys and names, which are over a quarter of a transfer. It is safe
// for concurrent use.
type Dictionary struct {
	ID DictionaryID
	// content has the signers: each is a key and its member's length-prefixed name, as in a transaction.
	content []byte
	// Signer i spans offsets[i] to offsets[i+1].
	offsets []uint32
	// nameIndexes has the index of each member's first signer.
	signerIndexes, nameIndexes map[string]uint64
}

// NewDictionary returns the dictionary for the transactions of members.
func NewDictionary(members []ledger.Member) *Dictionary {
	d := &Dictionary{offsets: []uint32{0}, signerIndexes: map[string]uint64{}, nameIndexes: map[string]uint64{}}
	// Each member's first keys are included before any member's later ones.
	for rank := range types.MaxPaymentKeys + 1 {
		for index := range members {
			switch member := &members[index]; {
			case len(d.offsets) > maxSignerCount:
			case rank < len(member.PaymentKeys):
				d.addSigner(&member.PaymentKeys[rank], member.Name)
			case rank == len(member.PaymentKeys):
				d.addSigner(&member.OwnerKey, member.Name)
			}
		}
	}
	digest := sha256.Sum256(d.content)
	d.ID = DictionaryID(digest[:])
	return d
}

func (d *Dictionary) addSigner(key *types.PublicKey, name string) {
	index, start := uint64(len(d.offsets)-1), len(d.content)
	d.content = append(append(append(d.content, key[:]...), byte(len(name))), name...)
	d.offsets = append(d.offsets, uint32(len(d.content)))
	signer := string(d.content[start:])
	d.signerIndexes[signer] = index
	if _, exists := d.nameIndexes[signer[keyBytes+1:]]; !exists {
		d.nameIndexes[signer[keyBytes+1:]] = index
	}
}

// Cache rebuilds a dictionary only when the registry changes. The zero value is empty.
type Cache struct {
	dictionary *Dictionary
	revision   uint64
}

// GetDictionary returns the dictionary of registry's members.
func (c *Cache) GetDictionary(registry *ledger.Registry) *Dictionary {
	if c.dictionary == nil || registry.Revision != c.revision {
		c.dictionary, c.revision = NewDictionary(registry.Members), registry.Revision
	}
	return c.dictionary
}
