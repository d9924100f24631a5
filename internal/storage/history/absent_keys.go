package history

import "sync"

// absentKeyBits gives 4 MiB, which holds most keys of half a second at 200,000 transfers/s.
const absentKeyBits = 18

// absentKey says that no ID with key was used through height.
type absentKey struct{ key, height uint64 }

// absentKeys remembers recent searches without a match. A node searches each ID twice within a slot, as the
// ingress node and as the keeper, and the second search then reads only the runs with newer heights.
// It is safe for concurrent use.
type absentKeys struct {
	mutex sync.Mutex
	// entries is a direct-mapped cache, or nil until the first addKeys.
	entries []absentKey
}

// ForgetAbsentIDs makes the next search of each ID read all runs, so that a measurement can repeat a first search.
func (x *idSearcher) ForgetAbsentIDs() {
	x.absent.mutex.Lock()
	defer x.absent.mutex.Unlock()
	clear(x.absent.entries)
}

// findHeights returns, for each of keys, a height through which it is known to be unused, or 0. scope is 0 for
// a search of all members' IDs, and otherwise the key of the member to which the search is limited.
func (a *absentKeys) findHeights(keys []uint64, scope uint64) []uint64 {
	heights := make([]uint64, len(keys))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := 0; index < len(keys) && a.entries != nil; index++ {
		// A search of all members answers for each.
		entry := a.entries[keys[index]>>(64-absentKeyBits)]
		if entry.key == keys[index] || entry.key == keys[index]^scope {
			heights[index] = entry.height
		}
	}
	return heights
}

// addKeys records a search that has missed no use through height, and has found only candidates.
func (a *absentKeys) addKeys(keys []uint64, scope, height uint64, candidates []candidate) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.entries == nil {
		a.entries = make([]absentKey, 1<<absentKeyBits)
	}
	for _, key := range keys {
		a.entries[key>>(64-absentKeyBits)] = absentKey{key ^ scope, height}
	}
	for _, found := range candidates {
		a.entries[keys[found.idIndex]>>(64-absentKeyBits)] = absentKey{}
	}
}
