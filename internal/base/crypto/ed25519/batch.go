package ed25519

import (
	"slices"
	"sync"
)

// splitFactor is the number of parts into which a range with an invalid signature is split. A large value
// keeps the recursion shallow, which bounds the cost of a batch in which every signature is invalid.
const splitFactor = 16

// Batch verifies many signatures together and identifies the invalid ones.
// It is not safe for concurrent use.
type Batch struct {
	list entryList
}

// NewBatch returns an empty Batch.
func NewBatch() *Batch { return &Batch{} }

// Add appends the signature of the message prefix||body. It retains none of its arguments.
func (batch *Batch) Add(key *PublicKey, signature *Signature, prefix, body []byte) {
	batch.list.add(key, signature, prefix, body)
}

// Len returns the number of signatures added since the last Reset.
func (batch *Batch) Len() int { return batch.list.len() }

// Reset empties the batch and keeps its buffers.
func (batch *Batch) Reset() { batch.list.reset() }

// FindInvalid returns the indexes of the invalid signatures in ascending order, or nil if there are none.
func (batch *Batch) FindInvalid() []int { return searchInvalid(nil, batch.list.getEntries(), 0) }

// Verify reports whether all signatures are valid. Unlike FindInvalid, it costs no more if some are not.
func (batch *Batch) Verify() bool {
	if batch.Len() < activeBackend.getMinCombinedEntries() {
		return batch.FindInvalid() == nil
	}
	return verifyCombined(batch.list.getEntries())
}

func verifyCombined(entries []entry) bool {
	equation := newCombinedEquation()
	equation.addEntries(entries)
	return equation.finish()
}

var batchPool = sync.Pool{New: func() any { return NewBatch() }}

// AcquireBatch returns an empty Batch that reuses the buffers of a released one.
func AcquireBatch() *Batch { return batchPool.Get().(*Batch) }

// Release ends the use of the batch.
func (batch *Batch) Release() {
	batch.Reset()
	batchPool.Put(batch)
}

// VerifyCached is Verify for a key that signs many messages: it caches the key's precomputed multiples.
func VerifyCached(key PublicKey, message []byte, signature Signature) bool {
	batch := AcquireBatch()
	defer batch.Release()
	batch.Add(&key, &signature, nil, message)
	return batch.FindInvalid() == nil
}

// searchInvalid appends firstIndex+i to invalid for each invalid entries[i].
func searchInvalid(invalid []int, entries []entry, firstIndex int) []int {
	if len(entries) < activeBackend.getMinCombinedEntries() {
		return activeBackend.appendInvalid(invalid, entries, firstIndex)
	}
	if verifyCombined(entries) {
		return invalid
	}
	for part := range slices.Chunk(entries, (len(entries)+splitFactor-1)/splitFactor) {
		invalid = searchInvalid(invalid, part, firstIndex)
		firstIndex += len(part)
	}
	return invalid
}
