package ed25519

import "marlowe.example/marrow/internal/crypto/ed25519/internal/avx512"

// avx512Backend requires avx512.Supported.
type avx512Backend struct{ portableBackend }

func (avx512Backend) getMinCombinedEntries() int { return 8 }

func (avx512Backend) newPointSum() pointSum { return avx512Sum{avx512.NewSum()} }

// avx512Sum treats keys like other points, because decoding one costs little more than a cache lookup.
type avx512Sum struct{ *avx512.Sum }

func (sum avx512Sum) addPoints(encodings, scalars [][32]byte) bool {
	return sum.Add(encodings, scalars)
}

func (sum avx512Sum) addKeys(encodings, scalars [][32]byte) bool { return sum.Add(encodings, scalars) }

func (avx512Sum) prepareKey(PublicKey) {}

func (sum avx512Sum) finish() bool { return sum.Finish() }
