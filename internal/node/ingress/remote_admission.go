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
	queue   *isolatedQueue
	endTime time.Time
}

// isolatedQueue has the groups of one member that wait for permit. The mutex of the remoteAdmitter guards waiting.
type isolatedQueue struct {
	permit  *limiter.Limiter
	waiting []*group
}

// admitGroup finishes each of submissions, unless a concurrent call has taken it.
func (a *remoteAdmitter) admitGroup(ctx context.Context, submissions group) {
	var separate sync.WaitGroup
	defer separate.Wait()
	var shared []group
	for _, own := range submissions.splitByMember() {
		if queue := a.findQueue(own[0].member); queue == nil {
			shared = append(shared, own)
		} else {
			separate.Go(func() { a.admitIsolated(ctx, queue, own) })
		}
	}
	a.admitParts(shared, maxSplitDepth)
}

// admitIsolated merges the groups that have waited during a lookup, because they can arrive faster than one per round trip.
func (a *remoteAdmitter) admitIsolated(ctx context.Context, queue *isolatedQueue, own group) {
	a.mutex.Lock()
	queue.waiting = append(queue.waiting, &own)
	a.mutex.Unlock()
	if err := queue.permit.Acquire(ctx); err != nil {
		if refused := a.takeGroups(queue, &own, 0); len(refused) > 0 {
			a.finish(refused, err)
		}
		return
	}
	defer queue.permit.Release()
	a.admitParts([]group{a.takeGroups(queue, &own, maxIDsPerPeerLookup)}, 0)
}

// takeGroups removes own from queue, and the groups behind it while the total weight is at most maxWeight.
// It returns nil if an earlier call has taken own.
func (a *remoteAdmitter) takeGroups(queue *isolatedQueue, own *group, maxWeight int) (taken group) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	start := slices.Index(queue.waiting, own)
	if start < 0 {
		return nil
	}
	end, weight := start, 0
	for _, next := range queue.waiting[start:] {
		if weight += next.sumWeights(); end > start && weight > maxWeight {
			break
		}
		taken, end = append(taken, *next...), end+1
	}
	queue.waiting = slices.Delete(queue.waiting, start, end)
	return taken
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

// findQueue returns nil unless member is isolated.
func (a *remoteAdmitter) findQueue(member string) *isolatedQueue {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Now().After(a.isolated[member].endTime) {
		delete(a.isolated, member)
	}
	return a.isolated[member].queue
}

func (a *remoteAdmitter) isolateMembers(oldIDCounts map[string]int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for member, count := range oldIDCounts {
		if count < minIsolatedOldIDs {
			continue
		}
		queue := a.isolated[member].queue
		if queue == nil {
			queue = &isolatedQueue{permit: limiter.New("searches for a member's old IDs", 1, maxIsolatedGroups, maxIsolatedWait)}
		}
		a.isolated[member] = isolation{queue, time.Now().Add(isolationDuration)}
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
