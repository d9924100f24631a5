package idtable

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"marlowe.example/marrow/internal/base/idfilter"
)

type digest [16]byte

func listDigests(count int) []digest {
	digests := make([]digest, count)
	for index := range digests {
		hash := sha256.Sum256(binary.BigEndian.AppendUint32(nil, uint32(index)))
		digests[index] = digest(hash[:])
	}
	return digests
}

func TestTableMatchesAMap(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 1)), append(listDigests(300), digest{})
	var table Table[digest, int]
	expected := map[digest]*int{}
	for step := range 50_000 {
		// The share of insertions alternates, so that the table grows and shrinks.
		if key := keys[random.IntN(len(keys))]; random.IntN(100) < []int{80, 1}[step/5000%2] {
			expected[key] = new(step)
			table.Set(key, expected[key])
		} else {
			delete(expected, key)
			table.Delete(key)
		}
		if key := keys[random.IntN(len(keys))]; table.Get(key) != expected[key] || table.Len() != len(expected) {
			t.Fatalf("step %d: the table has %d keys and the value %v, expected %d and %v",
				step, table.Len(), table.Get(key), len(expected), expected[key])
		}
		if step%100 == 0 {
			if table.Shrink(); !maps.Equal(maps.Collect(table.All()), expected) {
				t.Fatalf("step %d: the table's %d entries differ from the map's", step, table.Len())
			}
		}
	}
	if len(table.slots) > 256 {
		t.Errorf("the table has %d slots for %d keys, expected at most 256", len(table.slots), table.Len())
	}
}

func TestFindAllSkipsAKeyThatTheLoopHasDeleted(t *testing.T) {
	keys := listDigests(3 * prefetchCount)
	keys[3], keys[len(keys)-1] = keys[0], keys[0]
	var table Table[digest, int]
	expected, actual := map[int]int{}, map[int]int{}
	for index := 0; index < len(keys); index += 2 {
		table.Set(keys[index], new(index))
		expected[index] = index
	}
	table.Set(digest{}, new(-1))
	for index, value := range table.FindAll(keys) {
		actual[index] = *value
		table.Delete(keys[index])
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("FindAll yields %v, expected %v", actual, expected)
	}
}

// BenchmarkSlot adds the pending IDs of one slot, and then searches a block of 400,000 for them.
func BenchmarkSlot(b *testing.B) {
	keys, value := listDigests(400_000), new(int)
	for _, count := range []int{1000, 25_000, 400_000} {
		b.Run(fmt.Sprint("table/", count), func(b *testing.B) {
			var table Table[digest, int]
			for b.Loop() {
				for first := 0; first < count; first += 500 {
					table.Prefetch(500, func(index int) digest { return keys[len(keys)-1-first-index] })
					for _, key := range keys[len(keys)-first-500:][:500] {
						if table.Get(key) == nil {
							table.Set(key, value)
						}
					}
				}
				for index := range table.FindAll(keys) {
					table.Delete(keys[index])
				}
			}
		})
		b.Run(fmt.Sprint("map/", count), func(b *testing.B) {
			table := map[digest]*int{}
			for b.Loop() {
				for _, key := range keys[len(keys)-count:] {
					if table[key] == nil {
						table[key] = value
					}
				}
				for index := range idfilter.FindPending(table, keys) {
					delete(table, keys[index])
				}
			}
		})
	}
}

func TestFindAllFindsTheKeysOfSmallAndLargeTables(t *testing.T) {
	keys := listDigests(4096)
	for _, step := range []int{1, 7, 8, 100, 4096} {
		var table Table[digest, int]
		for index := 0; index < len(keys); index += step {
			table.Set(keys[index], &index)
		}
		for index, value := range table.FindAll(keys) {
			if table.Delete(keys[index]); *value != index {
				t.Fatalf("step %d: key %d has value %d", step, index, *value)
			}
		}
		if table.Len() != 0 {
			t.Errorf("step %d: FindAll missed %d keys", step, table.Len())
		}
	}
}
