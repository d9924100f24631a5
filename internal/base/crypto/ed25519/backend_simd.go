package ed25519

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/crypto/ed25519/internal/simd"
)

// maxKeyTables bounds the cache of key tables to about 16 MB.
const maxKeyTables = 1536

// minAVX2GroupEntries is the size of the last group from which the AVX2 kernels are faster than the library.
const minAVX2GroupEntries = 5

var keyTables = mustSucceed(lru.New[PublicKey, *simd.Table](maxKeyTables))

// simdBackend requires simd.Supported.
type simdBackend struct{}

func (simdBackend) getMinCombinedEntries() int { return 144 }

func (simdBackend) newPointSum() pointSum { return simdSum{simd.NewSum()} }

func (simdBackend) appendInvalid(invalid []int, entries []entry, firstIndex int) []int {
	for group := range slices.Chunk(entries, simd.GroupSize) {
		if !simd.UsesIFMA && len(group) < minAVX2GroupEntries {
			return portableBackend{}.appendInvalid(invalid, group, firstIndex)
		}
		var equations [simd.GroupSize]simd.Equation
		tables := getKeyTables(group)
		for index := range group {
			// The zero Equation is false.
			if e := &group[index]; e.hasCanonicalS() {
				equations[index] = simd.Equation{Key: tables[index], R: e.r, H: reduceWide(&e.digest), S: e.s}
			}
		}
		failed := simd.FindFalse(equations[:len(group)])
		for index := range group {
			if failed>>index&1 == 1 {
				invalid = append(invalid, firstIndex+index)
			}
		}
		firstIndex += len(group)
	}
	return invalid
}

// getKeyTables returns the table of each entry's key through the cache, or nil if the key is not a point.
// A miss costs about as much as the library's single verification, and less in a group,
// so the cache needs no admission policy.
func getKeyTables(group []entry) (tables [simd.GroupSize]*simd.Table) {
	missingKeys := make([][32]byte, 0, simd.GroupSize)
	for index := range group {
		key := group[index].key
		if tables[index], _ = keyTables.Get(key); tables[index] == nil && !slices.Contains(missingKeys, [32]byte(key)) {
			missingKeys = append(missingKeys, key)
		}
	}
	if len(missingKeys) == 0 {
		return tables
	}
	built := simd.NewTables(missingKeys)
	for index := range group {
		if key := group[index].key; tables[index] == nil {
			if tables[index] = built[slices.Index(missingKeys, [32]byte(key))]; tables[index] != nil {
				keyTables.Add(key, tables[index])
			}
		}
	}
	return tables
}

// simdSum treats keys like other points, because decoding one costs little more than a cache lookup.
type simdSum struct{ *simd.Sum }

func (sum simdSum) addPoints(encodings, scalars [][32]byte) bool {
	return sum.Add(encodings, scalars)
}

func (sum simdSum) addKeys(encodings, scalars [][32]byte) bool { return sum.Add(encodings, scalars) }

func (simdSum) prepareKey(PublicKey) {}

func (sum simdSum) finish() bool { return sum.Finish() }
