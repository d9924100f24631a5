package node

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/node/p2p"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
)

// eventsPerCycle weights the priorities. A cycle takes at most this many events
// of each, so that consensus waits little and nothing starves.
var eventsPerCycle = [wire.PriorityCount]int{256, 16, 2}

// taskQueue is a set of FIFO queues with one consumer. It needs no limit of its
// own: the mesh bounds each peer's messages, and components bound their jobs.
type taskQueue struct {
	mutex  sync.Mutex
	tasks  [wire.PriorityCount][]func()
	wakeup chan struct{}
}

func newTaskQueue() *taskQueue { return &taskQueue{wakeup: make(chan struct{}, 1)} }

func (q *taskQueue) push(priority wire.Priority, task func()) {
	q.mutex.Lock()
	q.tasks[priority] = append(q.tasks[priority], task)
	q.mutex.Unlock()
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

func (q *taskQueue) takeCycle(cycle []func()) []func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for priority, tasks := range q.tasks {
		count := min(len(tasks), eventsPerCycle[priority])
		cycle = append(cycle, tasks[:count]...)
		clear(tasks[:count])
		q.tasks[priority] = tasks[count:]
	}
	return cycle
}

// runTasks returns when ctx ends, without starting another task.
func (q *taskQueue) runTasks(ctx context.Context) {
	var cycle []func()
	for ctx.Err() == nil {
		if cycle = q.takeCycle(cycle[:0]); len(cycle) == 0 {
			select {
			case <-q.wakeup:
			case <-ctx.Done():
			}
		}
		for index, task := range cycle {
			if ctx.Err() != nil {
				return
			}
			task()
			cycle[index] = nil
		}
	}
}

// eventLoop implements loop.Env with goroutines, real timers and the mesh.
type eventLoop struct {
	*p2p.Mesh
	ctx       context.Context
	cancel    context.CancelCauseFunc
	now       func() time.Time
	startedAt time.Time
	random    *rand.Rand
	events    *taskQueue
	lanes     [loop.LaneCount]*taskQueue
	// Background work yields between the elapsed times criticalFrom and criticalUntil.
	criticalFrom, criticalUntil atomic.Int64
}

func newEventLoop(ctx context.Context, now func() time.Time) *eventLoop {
	var seed [32]byte
	cryptorand.Read(seed[:])
	l := &eventLoop{now: now, startedAt: time.Now(), random: rand.New(rand.NewChaCha8(seed)), events: newTaskQueue()}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	for lane := range l.lanes {
		l.lanes[lane] = newTaskQueue()
	}
	return l
}

// run returns once the loop's context has ended and every lane has stopped.
func (l *eventLoop) run() {
	var lanes sync.WaitGroup
	for _, lane := range l.lanes {
		lanes.Go(func() { lane.runTasks(l.ctx) })
	}
	l.events.runTasks(l.ctx)
	lanes.Wait()
}

func (l *eventLoop) Now() time.Time         { return l.now().Round(0) }
func (l *eventLoop) Elapsed() time.Duration { return time.Since(l.startedAt) }
func (l *eventLoop) Random() *rand.Rand     { return l.random }
func (l *eventLoop) Fail(err error)         { l.cancel(err) }

func (l *eventLoop) After(delay time.Duration, callback func()) {
	if delay <= 0 {
		l.events.push(wire.PriorityConsensus, callback)
		return
	}
	time.AfterFunc(delay, func() { l.events.push(wire.PriorityConsensus, callback) })
}

func (l *eventLoop) Run(lane loop.Lane, work, done func()) {
	l.lanes[lane].push(wire.PriorityConsensus, func() {
		if lane >= loop.LaneSlasher {
			l.yield()
		}
		work()
		if done != nil {
			l.events.push(wire.PriorityConsensus, done)
		}
	})
}

// setCriticalWindow replaces the time during which background work yields.
func (l *eventLoop) setCriticalWindow(from, until time.Duration) {
	l.criticalFrom.Store(int64(from))
	l.criticalUntil.Store(int64(until))
}

const yieldPollInterval = 20 * time.Millisecond

// yield blocks between a seal and its finality, since Go has no goroutine
// priorities. It is safe on any goroutine.
func (l *eventLoop) yield() {
	for l.ctx.Err() == nil {
		if now := int64(l.Elapsed()); now < l.criticalFrom.Load() || now >= l.criticalUntil.Load() {
			return
		}
		time.Sleep(yieldPollInterval)
	}
}

// callOnLoop runs start on the loop, and waits for the value that it passes to
// respond. It is for other goroutines.
func callOnLoop[T any](ctx context.Context, l *eventLoop, priority wire.Priority, start func(respond func(T))) (result T, err error) {
	results := make(chan T, 1)
	l.events.push(priority, func() { start(func(value T) { results <- value }) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	case <-l.ctx.Done():
		return result, l.ctx.Err()
	}
}
