package ed25519

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/crypto/ed25519/internal/avx512"
)

// maxKeyTables bounds the cache of key tables to about 16 MB.
const maxKeyTables = 1536

var keyTables = mustSucceed(lru.New[PublicKey, *avx512.Table](maxKeyTables))

// avx512Backend requires avx512.Supported.
type avx512Backend struct{}

func (avx512Backend) getMinCombinedEntries() int { return 144 }

func (avx512Backend) newPointSum() pointSum { return avx512Sum{avx512.NewSum()} }

func (avx512Backend) appendInvalid(invalid []int, entries []entry, firstIndex int) []int {
	for group := range slices.Chunk(entries, avx512.GroupSize) {
		var equations [avx512.GroupSize]avx512.Equation
		tables := getKeyTables(group)
		for index := range group {
			// The zero Equation is false.
			if e := &group[index]; e.hasCanonicalS() {
				equations[index] = avx512.Equation{Key: tables[index], R: e.r, H: reduceWide(&e.digest), S: e.s}
			}
		}
		failed := avx512.FindFalse(equations[:len(group)])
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
func getKeyTables(group []entry) (tables [avx512.GroupSize]*avx512.Table) {
	missingKeys := make([][32]byte, 0, avx512.GroupSize)
	for index := range group {
		key := group[index].key
		if tables[index], _ = keyTables.Get(key); tables[index] == nil && !slices.Contains(missingKeys, [32]byte(key)) {
			missingKeys = append(missingKeys, key)
		}
	}
	if len(missingKeys) == 0 {
		return tables
	}
	built := avx512.NewTables(missingKeys)
	for index := range group {
		if key := group[index].key; tables[index] == nil {
			if tables[index] = built[slices.Index(missingKeys, [32]byte(key))]; tables[index] != nil {
				keyTables.Add(key, tables[index])
			}
		}
	}
	return tables
}

// avx512Sum treats keys like other points, because decoding one costs little more than a cache lookup.
type avx512Sum struct{ *avx512.Sum }

func (sum avx512Sum) addPoints(encodings, scalars [][32]byte) bool {
	return sum.Add(encodings, scalars)
}

func (sum avx512Sum) addKeys(encodings, scalars [][32]byte) bool { return sum.Add(encodings, scalars) }

func (avx512Sum) prepareKey(PublicKey) {}

func (sum avx512Sum) finish() bool { return sum.Finish() }
