package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/types"
)

const (
	// A watcher keeps the final outcomes of recentFinalBlocks, because a first receipt can arrive after the final one.
	recentFinalBlocks = 8
	// Once per reviewSlots, a watcher without waiters ends, and another looks up its overdue payments.
	reviewSlots = 3
)

var (
	errWatcherIdle     = errors.New("no payment awaits its final receipt")
	errStreamSuspected = errors.New("the stream may have omitted a final outcome")
)

// finalWatchers has the watcher of each payer.
type finalWatchers struct {
	// mutex also guards the watchers' fields.
	mutex    sync.Mutex
	byMember map[string]*finalWatcher
}

// finalWatcher follows the final outcomes of one payer's open payments, and passes them to their waiters.
type finalWatcher struct {
	client *Client
	mutex  *sync.Mutex
	member string
	stop   context.CancelCauseFunc
	// hasUnchecked signals an addition to unchecked.
	hasUnchecked chan struct{}

	// waiters and recent are keyed by the payment's first leaf.
	waiters map[types.Hash][]*finalWaiter
	recent  map[types.Hash]*provenFinal
	// recentOrder has the values of recent by ascending height.
	recentOrder []*provenFinal
	// recent has all final outcomes from firstHeight through height. firstHeight is 0 until the stream starts.
	firstHeight, height uint64
	// unchecked are the waiters whose payments may have ended before firstHeight.
	unchecked []*finalWaiter
	// wasUsed is set by each new waiter, and cleared by each review.
	wasUsed bool
}

func (f *finalWatchers) addWaiters(c *Client, waiters []*finalWaiter) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, waiter := range waiters {
		if waiter.watcher = f.byMember[waiter.first.Member]; waiter.watcher == nil {
			waiter.watcher = f.startWatcher(c, waiter.first)
		}
		waiter.watcher.addWaiter(waiter)
	}
}

func (f *finalWatchers) removeWaiters(waiters []*finalWaiter) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, waiter := range waiters {
		byLeaf := waiter.watcher.waiters
		others := slices.DeleteFunc(byLeaf[waiter.firstLeaf], func(other *finalWaiter) bool { return other == waiter })
		if delete(byLeaf, waiter.firstLeaf); len(others) > 0 {
			byLeaf[waiter.firstLeaf] = others
		}
	}
}

// startWatcher requires mutex.
func (f *finalWatchers) startWatcher(c *Client, first *types.Receipt) *finalWatcher {
	ctx, stop := context.WithCancelCause(context.Background())
	w := &finalWatcher{
		client: c, mutex: &f.mutex, member: first.Member, stop: stop, hasUnchecked: make(chan struct{}, 1),
		waiters: map[types.Hash][]*finalWaiter{}, recent: map[types.Hash]*provenFinal{},
	}
	if f.byMember == nil {
		f.byMember = map[string]*finalWatcher{}
	}
	f.byMember[w.member] = w
	go func() { stop(w.followOutcomes(ctx, max(first.Height, 1)-1)) }()
	go func() {
		stop(w.runChecks(ctx))
		f.retireWatcher(w, context.Cause(ctx))
	}()
	return w
}

// retireWatcher moves the waiters of w to a new watcher, or passes cause to them if that is a failure.
func (f *finalWatchers) retireWatcher(w *finalWatcher, cause error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.byMember, w.member)
	var successor *finalWatcher
	for firstLeaf, waiters := range w.waiters {
		if !errors.Is(cause, errWatcherIdle) && !errors.Is(cause, errStreamSuspected) {
			w.deliverResult(firstLeaf, finalResult{err: cause})
			continue
		}
		for _, waiter := range waiters {
			if successor == nil {
				successor = f.startWatcher(w.client, waiter.first)
			}
			waiter.watcher = successor
			successor.addWaiter(waiter)
		}
	}
	clear(w.waiters)
}

func (f *finalWatchers) stopAll() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.byMember {
		w.stop(errClientClosed)
	}
}

// addWaiter requires mutex.
func (w *finalWatcher) addWaiter(waiter *finalWaiter) {
	w.waiters[waiter.firstLeaf], w.wasUsed = append(w.waiters[waiter.firstLeaf], waiter), true
	if proven := w.recent[waiter.firstLeaf]; proven != nil {
		w.deliverResult(waiter.firstLeaf, finalResult{proven: proven})
	} else {
		w.checkIfUncovered(waiter)
	}
}

// checkIfUncovered requires mutex.
func (w *finalWatcher) checkIfUncovered(waiter *finalWaiter) {
	if waiter.first.Height >= w.firstHeight {
		return
	}
	w.unchecked = append(w.unchecked, waiter)
	select {
	case w.hasUnchecked <- struct{}{}:
	default:
	}
}

// deliverResult ends the waits for the payment with firstLeaf. It requires mutex.
func (w *finalWatcher) deliverResult(firstLeaf types.Hash, result finalResult) {
	for position, waiter := range w.waiters[firstLeaf] {
		if result.index = waiter.index; result.receipt != nil && position > 0 {
			result.receipt = new(*result.receipt) // Its receiver may attach steps.
		}
		waiter.results <- result
	}
	delete(w.waiters, firstLeaf)
}

// recordStart notes that the stream continues after the block at height.
func (w *finalWatcher) recordStart(height uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.firstHeight != 0 && height <= w.height && height+1 >= w.firstHeight {
		return
	}
	w.firstHeight, w.height, w.unchecked = height+1, height, nil
	for _, waiters := range w.waiters {
		w.checkIfUncovered(waiters[0])
	}
}

// recordProgress notes that the stream has had all final outcomes through the block at height.
func (w *finalWatcher) recordProgress(height uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.height = max(w.height, height)
	w.firstHeight = max(w.firstHeight, w.height-min(w.height, recentFinalBlocks))
	for len(w.recentOrder) > 0 && w.recentOrder[0].getHeight() < w.firstHeight {
		delete(w.recent, w.recentOrder[0].later.FirstLeaf)
		w.recentOrder[0], w.recentOrder = nil, w.recentOrder[1:]
	}
}

func (w *finalWatcher) recordOutcomes(outcomes []provenFinal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range outcomes {
		if proven := &outcomes[index]; w.recent[proven.later.FirstLeaf] == nil {
			w.recent[proven.later.FirstLeaf], w.recentOrder = proven, append(w.recentOrder, proven)
			w.deliverResult(proven.later.FirstLeaf, finalResult{proven: proven})
		}
	}
}

// runChecks makes the lookups that the stream cannot replace, until ctx ends or the watcher must.
func (w *finalWatcher) runChecks(ctx context.Context) (err error) {
	interval := max(reviewSlots*w.client.config.Genesis.SlotDuration(), minWait)
	reviews := time.NewTicker(interval)
	defer reviews.Stop()
	for reviewCount := 0; err == nil; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.hasUnchecked:
			err = w.lookUpUnchecked(ctx)
		case <-reviews.C:
			reviewCount++
			err = w.reviewWaiters(ctx, interval, reviewCount)
		}
	}
	return err
}

func (w *finalWatcher) lookUpUnchecked(ctx context.Context) error {
	w.mutex.Lock()
	unchecked, minHeight := w.unchecked, w.firstHeight-1
	w.unchecked = nil
	w.mutex.Unlock()
	for waiters := range slices.Chunk(unchecked, MaxIDsPerLookup) {
		// No node reaches minHeight if the stream's progress was false.
		ctx, cancel := context.WithTimeoutCause(ctx, 2*w.client.config.AttemptTimeout, errStreamSuspected)
		err := w.client.retry(ctx, func(current *attempt) error {
			current.minHeight = minHeight
			_, err := w.lookUpWaiters(ctx, current, waiters)
			return err
		})
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// lookUpWaiters delivers the final receipts that one node has for waiters, and reports whether there were any.
func (w *finalWatcher) lookUpWaiters(ctx context.Context, current *attempt, waiters []*finalWaiter) (hasFinal bool, _ error) {
	query := LookupRequest{Member: w.member}
	for _, waiter := range waiters {
		query.IDs = append(query.IDs, waiter.first.ID)
	}
	lookups, err := w.client.fetchLookups(ctx, current, query)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, lookup := range lookups {
		if lookup.Receipt == nil {
			err = NewProblem(CodeNotReady, "the node has no receipt of payment %q", lookup.ID)
		} else if lookup.Receipt.FirstHeight == waiters[index].first.Height {
			hasFinal = hasFinal || w.waiters[waiters[index].firstLeaf] != nil
			w.deliverResult(waiters[index].firstLeaf, finalResult{receipt: lookup.Receipt})
		}
	}
	return hasFinal, err
}

// reviewWaiters asks another node for some payments whose deadlines passed more than interval ago. No proof shows
// that a payment is still open, so the stream's node could otherwise delay their receipts without end.
func (w *finalWatcher) reviewWaiters(ctx context.Context, interval time.Duration, reviewCount int) error {
	overdue, isIdle := w.listOverdue(types.NewDeadline(time.Now().Add(-interval)))
	if isIdle {
		return errWatcherIdle
	} else if len(overdue) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, interval)
	defer cancel()
	c := w.client
	node := c.endpoints[(int(c.preferredIndex.Load())+reviewCount)%len(c.endpoints)]
	// After an error, the next review asks the next node.
	if hasFinal, _ := w.lookUpWaiters(ctx, &attempt{endpoint: node}, overdue); !hasFinal {
		return nil
	}
	c.failbackCheckedAt.Store(new(time.Now()))
	c.preferredIndex.Store(int32(node.index))
	return errStreamSuspected
}

// listOverdue returns the waiters for one lookup of payments with deadlines before limit.
func (w *finalWatcher) listOverdue(limit types.Deadline) (overdue []*finalWaiter, isIdle bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, waiters := range w.waiters {
		if waiters[0].first.Deadline < limit && len(overdue) < MaxIDsPerLookup {
			overdue = append(overdue, waiters[0])
		}
	}
	isIdle, w.wasUsed = len(w.waiters) == 0 && !w.wasUsed, false
	return overdue, isIdle
}
