package ingress

import (
	"context"
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/internal/node/limiter"
)

const (
	// A member that repeats minIsolatedOldIDs in one group is admitted by itself for isolationDuration.
	minIsolatedOldIDs = 32
	isolationDuration = time.Minute
	// These bound the groups of an isolated member that wait for their turn.
	maxIsolatedGroups = 256
	maxIsolatedWait   = 10 * time.Second
)

// remoteAdmitter admits merged groups so that one member's IDs neither fail nor delay the others.
// Peers prove each old ID, a few hundred per round trip, and serve a node's lookups one at a time.
type remoteAdmitter struct {
	// admit also returns the number of old IDs by member.
	admit  func(group) (map[string]int, error)
	finish func(group, error)

	mutex    sync.Mutex
	isolated map[string]isolation
}

// isolation lets one group of a member at a time ask the peers.
type isolation struct {
	permit  *limiter.Limiter
	endTime time.Time
}

// admitGroup returns once it has finished each of submissions.
func (a *remoteAdmitter) admitGroup(ctx context.Context, submissions group) {
	var separate sync.WaitGroup
	defer separate.Wait()
	var shared []group
	for _, own := range submissions.splitByMember() {
		permit := a.findPermit(own[0].member)
		if permit == nil {
			shared = append(shared, own)
			continue
		}
		separate.Go(func() {
			if err := permit.Acquire(ctx); err != nil {
				a.finish(own, err)
				return
			}
			defer permit.Release()
			a.admitParts([]group{own}, 0)
		})
	}
	a.admitParts(shared, maxSplitDepth)
}

// maxSplitDepth bounds the lookups that a failed group causes. When the peers are unreachable, every part fails.
const maxSplitDepth = 4

// admitParts admits the parts together. After an error it admits each half by itself, up to depth times.
func (a *remoteAdmitter) admitParts(parts []group, depth int) {
	submissions := slices.Concat(parts...)
	if len(submissions) == 0 {
		return
	}
	oldIDCounts, err := a.admit(submissions)
	if a.isolateMembers(oldIDCounts); err == nil || len(parts) == 1 || depth == 0 {
		a.finish(submissions, err)
		return
	}
	var firstHalf sync.WaitGroup
	firstHalf.Go(func() { a.admitParts(parts[:len(parts)/2], depth-1) })
	a.admitParts(parts[len(parts)/2:], depth-1)
	firstHalf.Wait()
}

// findPermit returns nil unless member is isolated.
func (a *remoteAdmitter) findPermit(member string) *limiter.Limiter {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Now().After(a.isolated[member].endTime) {
		delete(a.isolated, member)
	}
	return a.isolated[member].permit
}

func (a *remoteAdmitter) isolateMembers(oldIDCounts map[string]int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for member, count := range oldIDCounts {
		if count < minIsolatedOldIDs {
			continue
		}
		permit := a.isolated[member].permit
		if permit == nil {
			permit = limiter.New("searches for a member's old IDs", 1, maxIsolatedGroups, maxIsolatedWait)
		}
		a.isolated[member] = isolation{permit, time.Now().Add(isolationDuration)}
	}
}

// splitByMember keeps the order of the members, and of each one's submissions.
func (g group) splitByMember() (parts []group) {
	indexByMember := map[string]int{}
	for _, s := range g {
		index, exists := indexByMember[s.member]
		if !exists {
			index, indexByMember[s.member], parts = len(parts), len(parts), append(parts, nil)
		}
		parts[index] = append(parts[index], s)
	}
	return parts
}

// countOldIDs returns, by the member of their submission, the items with an outcome up to lastHeight.
func (g group) countOldIDs(lastHeight uint64) map[string]int {
	counts := map[string]int{}
	for _, s := range g {
		for index := range s.items {
			if stored := s.items[index].stored; stored != nil && stored.Position.Height <= lastHeight {
				counts[s.member]++
			}
		}
	}
	return counts
}
