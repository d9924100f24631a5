package ed25519

import "marlowe.example/marrow/internal/base/crypto/ed25519/internal/simd"

// backend is an implementation of the curve arithmetic. All backends give the same verdicts.
type backend interface {
	// newPointSum returns an empty sum.
	newPointSum() pointSum
	// appendInvalid verifies each entry individually and appends firstIndex+i for each invalid entries[i].
	appendInvalid(invalid []int, entries []entry, firstIndex int) []int
	// getMinCombinedEntries returns the entry count from which a combinedEquation is faster than appendInvalid.
	// It is at least 2.
	getMinCombinedEntries() int
}

// pointSum is an incremental multi-scalar multiplication. Scalars are little-endian and canonical.
type pointSum interface {
	// addPoints adds [scalars[i]]encodings[i] for each i. It returns false if an encoding is not a point.
	addPoints(encodings, scalars [][32]byte) bool
	// addKeys is addPoints for encodings that recur and may be cached.
	addKeys(encodings, scalars [][32]byte) bool
	// prepareKey announces that key will be passed to addKeys, which may be on the latency-critical path.
	prepareKey(key PublicKey)
	// finish reports whether the sum has small order. The sum must not be used afterwards.
	finish() bool
}

// activeBackend is a variable so that tests can run on each backend.
var activeBackend = selectBackend()

func selectBackend() backend {
	if simd.Supported {
		return simdBackend{}
	}
	return portableBackend{}
}
