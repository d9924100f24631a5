package ingress

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/base/fairshare"
)

const (
	// maxQueuedItems bounds the transfers that wait for admission or are being admitted.
	maxQueuedItems = 1 << 17
	// defaultMaxQueueDelay is the default of Config.MaxQueueDelay.
	defaultMaxQueueDelay = time.Second
	// maxGroupItems bounds the work that delays a small submission behind large ones.
	maxGroupItems = 4096
	// A member with at most maxSmallMemberItems queued does not wait for a turn of each busy member.
	maxSmallMemberItems = 64
	// groupInterval separates the starts of groups unless they are full. A group shares one signature batch, ID check
	// and loop event. busyGroupInterval applies from minBusyWaiters waiting requests or minBusyTransfers
	// pending transfers, and gives 8,000 requests/s groups of 160.
	groupInterval     = 4 * time.Millisecond
	busyGroupInterval = 20 * time.Millisecond
	minBusyTransfers  = 1 << 14
	minBusyWaiters    = 1024
	// From MinScheduledWaiters waiting requests, further ones that wait for finality follow Config.GetAdmissionDelay.
	// An equation costs as much for each key as for two signatures, and as much for itself as for 250.
	MinScheduledWaiters = 16
	// readDuration lets a group take the requests that the API reads at the same scheduled time.
	readDuration = 3 * time.Millisecond
	// An admission that lasts maxAdmissionWait is waiting for a disk, an archive or
	// peers, so the next group's admission starts.
	maxAdmissionWait = 20 * time.Millisecond
)

var errQueueFull = apitypes.NewProblem(apitypes.CodeOverloaded, "the node's admission queue for this member is full")

// admissionQueue holds the submissions that wait for a worker, and serves their members in turn.
type admissionQueue struct {
	maxDelay    time.Duration
	mutex       sync.Mutex
	submissions fairqueue.Queue[string, *submission]
	// smallSubmissions precede the others in up to half of each group.
	smallSubmissions fairqueue.Queue[string, *submission]
	itemCounts       fairshare.Counter
	isClosed         bool
	sizeBytes        atomic.Int64
	// wakeup has an element while submissions may not be empty.
	wakeup chan struct{}
	// urgent has an element after a submission that does not wait for finality, or that fills a group.
	urgent chan struct{}
}

func newAdmissionQueue(maxDelay time.Duration) *admissionQueue {
	return &admissionQueue{maxDelay: maxDelay, wakeup: make(chan struct{}, 1), urgent: make(chan struct{}, 1)}
}

// sendSignal adds an element to a buffered channel unless it is full.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (q *admissionQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.itemCounts.GetTotal() >= maxQueuedItems
}

func (q *admissionQueue) hasCapacity(member string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.itemCounts.HasCapacity(member, maxQueuedItems)
}

// hasEqualShare reports whether member has at least an equal share of what is queued.
func (q *admissionQueue) hasEqualShare(member string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.itemCounts.IsBelowShare(member, q.itemCounts.GetTotal())
}

// push queues s. Unless it fails, s.admitted will get an element.
func (q *admissionQueue) push(s *submission) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return context.Canceled
	}
	if !q.itemCounts.HasCapacity(s.member, maxQueuedItems) {
		return errQueueFull
	}
	s.queuedAt, s.admitted = time.Now(), make(chan error, 1)
	q.sizeBytes.Add(s.sizeBytes)
	if q.itemCounts.AddAmount(s.member, s.getWeight()) <= maxSmallMemberItems && q.submissions.CountValues(s.member) == 0 {
		q.smallSubmissions.Push(s.member, s)
	} else {
		q.submissions.Push(s.member, s)
	}
	if !s.waitsForFinality || q.itemCounts.GetTotal() >= maxGroupItems {
		sendSignal(q.urgent)
	}
	sendSignal(q.wakeup)
	return nil
}

// popGroup returns the next submissions, and whether more are waiting.
func (q *admissionQueue) popGroup() (submissions group, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-q.urgent:
	default:
	}
	for itemCount, now := 0, time.Now(); itemCount < maxGroupItems && q.countSubmissions() > 0; {
		if s := q.popSubmission(itemCount < maxGroupItems/2); now.Sub(s.queuedAt) > q.maxDelay {
			q.finishLocked(s, errQueueFull)
		} else {
			submissions, itemCount = append(submissions, s), itemCount+s.getWeight()
		}
	}
	if hasMore = q.countSubmissions() > 0; hasMore {
		sendSignal(q.wakeup)
	}
	return submissions, hasMore
}

// countSubmissions requires mutex.
func (q *admissionQueue) countSubmissions() int {
	return q.submissions.Len() + q.smallSubmissions.Len()
}

// popSubmission requires mutex, and a submission.
func (q *admissionQueue) popSubmission(prefersSmall bool) (s *submission) {
	if q.submissions.Len() == 0 || (prefersSmall && q.smallSubmissions.Len() > 0) {
		_, s = q.smallSubmissions.Pop()
	} else {
		_, s = q.submissions.Pop()
	}
	return s
}

// finishGroup returns popped submissions to their requests, with the result of their admission.
func (q *admissionQueue) finishGroup(submissions group, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, s := range submissions {
		q.finishLocked(s, err)
	}
}

func (q *admissionQueue) finishLocked(s *submission, err error) {
	q.itemCounts.AddAmount(s.member, -s.getWeight())
	q.sizeBytes.Add(-s.sizeBytes)
	s.admitted <- err
}

// close fails the queued submissions and all later ones.
func (q *admissionQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isClosed = true; q.countSubmissions() > 0; {
		q.finishLocked(q.popSubmission(true), context.Canceled)
	}
}

// runWorkers admits groups until ctx ends. Up to workerCount have their signatures checked at once, while as many
// earlier ones wait for their ID checks and the loop.
func (in *Ingress) runWorkers(ctx context.Context, workerCount int) {
	var workers sync.WaitGroup
	defer workers.Wait()
	screening, admitting := make(chan struct{}, workerCount), make(chan struct{}, workerCount)
	remote := &remoteAdmitter{isolated: map[string]isolation{}, finish: in.queue.finishGroup, admit: func(submissions group) (map[string]int, error) {
		err := in.admitSubmissions(ctx, submissions)
		return submissions.countOldIDs(in.config.History.PeekCoverage().MissingIDHeight), err
	}}
	remoteGroups := &groupMerger{selectInterval: in.selectLookupInterval, workers: &workers, admit: func(submissions group) {
		remote.admitGroup(ctx, submissions)
	}}
	for {
		select {
		case <-in.queue.wakeup:
		case <-ctx.Done():
			return
		}
		screening <- struct{}{}
		submissions, hasMore := in.queue.popGroup()
		workers.Go(func() {
			in.screenTransactions(submissions)
			admitting <- struct{}{}
			<-screening
			release := sync.OnceFunc(func() { <-admitting })
			defer release()
			defer time.AfterFunc(maxAdmissionWait, release).Stop()
			in.admitGroup(ctx, submissions, remoteGroups)
		})
		if !hasMore {
			in.waitForNextGroup()
		}
	}
}

// GetAdmissionDelay returns for how long a submission that waits for finality can be left unread.
func (in *Ingress) GetAdmissionDelay() time.Duration {
	if in.config.GetAdmissionDelay == nil {
		return 0
	}
	return in.config.GetAdmissionDelay()
}

func (in *Ingress) waitForNextGroup() {
	start, waitingCount := time.Now(), in.waitingCount.Load()
	isBusy := waitingCount >= minBusyWaiters || in.CountPending() >= minBusyTransfers
	if delay := in.GetAdmissionDelay(); delay > 0 && (isBusy || waitingCount >= MinScheduledWaiters) {
		select {
		case <-time.After(delay + readDuration):
			return
		case <-in.queue.urgent:
		}
	}
	if isBusy {
		time.Sleep(busyGroupInterval - time.Since(start))
	} else {
		time.Sleep(groupInterval - time.Since(start))
	}
}

// admitGroup admits submissions together, unless one of them could then fail or delay the others.
func (in *Ingress) admitGroup(ctx context.Context, submissions group, remoteGroups *groupMerger) {
	var separate sync.WaitGroup
	defer separate.Wait()
	admitSeparately := func(part group) {
		separate.Go(func() { in.queue.finishGroup(part, in.admitSubmissions(ctx, part)) })
	}
	local, remote := submissions.splitByLocalIDs(in.config.History.PeekCoverage())
	if len(remote) > 0 {
		remoteGroups.addGroup(remote)
	}
	local, archived := local.splitByArchivedIDs(in.config.History)
	for _, s := range archived {
		admitSeparately(group{s})
	}
	if len(local) == 0 {
		return
	}
	if err := in.admitSubmissions(ctx, local); err == nil || len(local) == 1 {
		in.queue.finishGroup(local, err)
		return
	}
	for _, s := range local {
		admitSeparately(group{s})
	}
}
