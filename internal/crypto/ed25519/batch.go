package ed25519

import voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// Batch verifies many signatures together and identifies the invalid ones.
// It is not safe for concurrent use.
type Batch struct {
	verifier voi.BatchVerifier
	message  []byte
	count    int
}

// NewBatch returns an empty Batch.
func NewBatch() *Batch { return &Batch{} }

// Add appends the signature of the message prefix||body. It retains none of its arguments.
func (batch *Batch) Add(key *PublicKey, signature *Signature, prefix, body []byte) {
	batch.message = append(append(batch.message[:0], prefix...), body...)
	keyCopy, signatureCopy := *key, *signature
	batch.verifier.AddWithOptions(keyCopy[:], batch.message, signatureCopy[:], zip215Options)
	batch.count++
}

// Len returns the number of signatures added since the last Reset.
func (batch *Batch) Len() int { return batch.count }

// Reset empties the batch and keeps its buffers.
func (batch *Batch) Reset() {
	batch.verifier.Reset()
	batch.count = 0
}

// FindInvalid returns the indexes of the invalid signatures in ascending order, or nil if there are none.
func (batch *Batch) FindInvalid() []int {
	var invalid []int
	_, results := batch.verifier.Verify(nil)
	for index, valid := range results {
		if !valid {
			invalid = append(invalid, index)
		}
	}
	return invalid
}
