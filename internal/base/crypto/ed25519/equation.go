package ed25519

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"marlowe.example/marrow/internal/base/cacheline"
)

const (
	// maxPendingKeys bounds an equation's memory and the work left for finish.
	// It is twice the largest expected number of active keys.
	maxPendingKeys = 2048
	// termsPerChunk is the number of terms that are passed to the backend in one call.
	termsPerChunk = 64
)

// negatedBasePoint is the encoding of -B.
var negatedBasePoint = func() PublicKey {
	encoding := PublicKey(*curve.ED25519_BASEPOINT_COMPRESSED)
	encoding[31] ^= 0x80
	return encoding
}()

// combinedEquation checks that the sum of [z](R + [h]A - [S]B) over all entries has small order, with an
// independent random 127-bit coefficient z for each entry. If an entry is invalid, the check passes with
// probability at most 2^-127. Entries with the same key A share one term.
type combinedEquation struct {
	sum    pointSum
	random rand.ChaCha8
	// malformed is set by a non-canonical S or an encoding that is not a point.
	malformed bool

	baseScalar  scalarSum
	pendingKeys []keyTerm
	keyIndexes  map[PublicKey]int
	// indexHints is a direct-mapped cache of keyIndexes. A hint may be stale or belong to another key.
	indexHints [4 * maxPendingKeys]uint16

	encodings, scalars [termsPerChunk][32]byte
}

type keyTerm struct {
	key    PublicKey
	scalar wideScalarSum
}

var equationPool = sync.Pool{New: func() any { return &combinedEquation{keyIndexes: map[PublicKey]int{}} }}

func newCombinedEquation() *combinedEquation {
	equation := equationPool.Get().(*combinedEquation)
	var seed [32]byte
	mustSucceed(cryptorand.Read(seed[:]))
	equation.random.Seed(seed)
	equation.sum = activeBackend.newPointSum()
	equation.malformed = false
	equation.baseScalar = scalarSum{}
	return equation
}

func (equation *combinedEquation) addEntries(entries []entry) {
	for chunk := range slices.Chunk(entries, termsPerChunk) {
		if len(equation.pendingKeys)+len(chunk) > maxPendingKeys {
			equation.flushKeys()
		}
		equation.malformed = equation.malformed || !equation.addChunk(chunk)
	}
}

// addChunk returns false if an entry is malformed.
func (equation *combinedEquation) addChunk(chunk []entry) bool {
	equation.prefetchKeyTerms(chunk)
	for index := range chunk {
		e := &chunk[index]
		if !e.hasCanonicalS() {
			return false
		}
		// With a 128th bit, the coefficient would need a 17th signed 8-bit digit.
		coefficient := [2]uint64{equation.random.Uint64(), equation.random.Uint64() >> 1}
		equation.baseScalar.addProduct(&coefficient, &e.s)
		equation.getKeyScalar(&e.key).addProduct(&coefficient, &e.digest)
		equation.encodings[index], equation.scalars[index] = e.r, [32]byte{}
		encodeWords(equation.scalars[index][:], coefficient[:])
	}
	return equation.sum.addPoints(equation.encodings[:len(chunk)], equation.scalars[:len(chunk)])
}

func (equation *combinedEquation) locateHint(key *PublicKey) *uint16 {
	return &equation.indexHints[int(binary.LittleEndian.Uint16(key[:]))%len(equation.indexHints)]
}

func (equation *combinedEquation) prefetchKeyTerms(chunk []entry) {
	addresses := make(cacheline.Addresses, 0, 3*termsPerChunk)
	for index := range chunk {
		if hint := int(*equation.locateHint(&chunk[index].key)); hint < len(equation.pendingKeys) {
			term := &equation.pendingKeys[hint]
			addresses = cacheline.Append(cacheline.Append(addresses, term), &term.scalar.low[4])
			addresses = cacheline.Append(addresses, &term.scalar.high[6])
		}
	}
	addresses.Prefetch()
}

// getKeyScalar returns the scalar of the pending term of key, which it creates if there is none.
func (equation *combinedEquation) getKeyScalar(key *PublicKey) *wideScalarSum {
	hint := equation.locateHint(key)
	if int(*hint) < len(equation.pendingKeys) && equation.pendingKeys[*hint].key == *key {
		return &equation.pendingKeys[*hint].scalar
	}
	index, found := equation.keyIndexes[*key]
	if !found {
		index = len(equation.pendingKeys)
		equation.keyIndexes[*key] = index
		equation.pendingKeys = append(equation.pendingKeys, keyTerm{key: *key})
		equation.sum.prepareKey(*key)
	}
	*hint = uint16(index)
	return &equation.pendingKeys[index].scalar
}

// flushKeys moves the pending key terms into the sum.
func (equation *combinedEquation) flushKeys() {
	for chunk := range slices.Chunk(equation.pendingKeys, termsPerChunk) {
		encodings, scalars := equation.encodings[:len(chunk)], equation.scalars[:len(chunk)]
		for index := range chunk {
			encodings[index], scalars[index] = chunk[index].key, chunk[index].scalar.reduce()
		}
		equation.malformed = equation.malformed || !equation.sum.addKeys(encodings, scalars)
	}
	equation.pendingKeys = equation.pendingKeys[:0]
	clear(equation.keyIndexes)
}

// finish reports whether all entries are valid. The equation must not be used afterwards.
func (equation *combinedEquation) finish() bool {
	equation.pendingKeys = append(equation.pendingKeys, keyTerm{negatedBasePoint, wideScalarSum{low: equation.baseScalar}})
	equation.flushKeys()
	// The sum is finished even after a malformed entry, because that returns its memory to the pool.
	valid := equation.sum.finish() && !equation.malformed
	equation.sum = nil
	equationPool.Put(equation)
	return valid
}
