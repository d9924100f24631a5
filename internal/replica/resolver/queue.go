package resolver

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/types"
)

// originQueue has the tasks of one origin in one class.
type originQueue struct {
	node types.NodeID
	// taskCount includes the tasks that are not queued.
	taskCount    int
	awaitedBytes int
	// retries alternate with firstAttempts while the class's retry budget lasts, so that fetches
	// which cannot succeed do not starve the others.
	retries, firstAttempts []*Task
	wasLastRequestRetry    bool
}

// classQueue serves its origins in round-robin order.
type classQueue struct {
	// origins have running tasks or awaited requests. The least recently served is first.
	origins      []*originQueue
	awaitedBytes int
	retryBudget  ratelimit.Budget
}

func (q *classQueue) ensureOrigin(node types.NodeID) *originQueue {
	index := slices.IndexFunc(q.origins, func(origin *originQueue) bool { return origin.node == node })
	if index < 0 {
		index, q.origins = len(q.origins), append(q.origins, &originQueue{node: node})
	}
	return q.origins[index]
}

func (t *Task) getQueue() *[]*Task {
	if t.isRetry {
		return &t.origin.retries
	}
	return &t.origin.firstAttempts
}

// enqueueTask makes the task's next request due, unless a response is being validated.
func (t *Task) enqueueTask() {
	if t.sourceTimer.Cancel(); t.hasEnded || t.isQueued || len(t.responses) > 0 {
		return
	}
	queue := t.getQueue()
	t.isQueued, *queue = true, append(*queue, t)
	t.resolver.dispatcher.RunSoon()
}

func (t *Task) dequeueTask() {
	if queue := t.getQueue(); t.isQueued {
		index := slices.Index(*queue, t)
		t.isQueued, *queue = false, slices.Delete(*queue, index, index+1)
	}
}

func (t *Task) leaveOrigin() {
	t.dequeueTask()
	t.origin.taskCount--
	t.resolver.classes[t.class].removeIfIdle(t.origin)
}

// removeIfIdle keeps an origin whose cancelled tasks still use the window, so that they count towards its share.
func (q *classQueue) removeIfIdle(origin *originQueue) {
	if origin.taskCount == 0 && origin.awaitedBytes == 0 {
		q.origins = slices.DeleteFunc(q.origins, func(other *originQueue) bool { return other == origin })
	}
}

// dispatchTasks sends every request that the window and the retry budgets allow.
func (r *Resolver) dispatchTasks() {
	for class := range classCount {
		for task := r.selectTask(class); task != nil; task = r.selectTask(class) {
			task.dequeueTask()
			task.sendRequest()
		}
	}
}

// selectTask returns the next task of class that may send, or nil, and moves its origin to the end.
func (r *Resolver) selectTask(class Class) *Task {
	queue, now := &r.classes[class], r.ctx.Elapsed()
	retryDelay := queue.retryBudget.GetDelay(now, r.ctx.Slot)
	for index, origin := range queue.origins {
		tasks := origin.firstAttempts
		switch {
		case len(origin.retries) == 0:
		case retryDelay > 0:
			r.dispatcher.RunBy(now + retryDelay)
		case len(tasks) == 0 || !origin.wasLastRequestRetry:
			tasks = origin.retries
		}
		if len(tasks) > 0 && r.hasCapacity(tasks[0]) {
			queue.origins = append(slices.Delete(queue.origins, index, index+1), origin)
			origin.wasLastRequestRetry = tasks[0].isRetry
			return tasks[0]
		}
	}
	return nil
}

// hasCapacity reports whether the window admits a request of t. Less urgent classes do not count.
// An origin within its equal share may exceed the window, so another's stalled sources do not delay it.
func (r *Resolver) hasCapacity(t *Task) bool {
	queue, availableBytes := &r.classes[t.class], r.window.getBytes()
	for class := range t.class {
		availableBytes -= r.classes[class].awaitedBytes
	}
	// A lagging node's blocking fetches can fail until catch-up ends them, so every class keeps a share.
	availableBytes = max(availableBytes, r.window.getBytes()/r.tuning.BackgroundDivisor)
	isWithinShare := (t.origin.awaitedBytes+t.sizeBytes)*len(queue.origins) <= availableBytes
	// Origins that came earlier have had larger shares, which can add up to twice the window.
	mayExceed := queue.awaitedBytes < 2*availableBytes || t.origin.awaitedBytes == 0
	return queue.awaitedBytes < availableBytes || (isWithinShare && mayExceed)
}

func (r *Resolver) countAwaitedBytes() (awaitedBytes int) {
	for class := range classCount {
		awaitedBytes += r.classes[class].awaitedBytes
	}
	return awaitedBytes
}

// chargeRetry takes sizeBytes from the retry budget of class, or refunds a negative amount.
func (r *Resolver) chargeRetry(class Class, sizeBytes int) {
	cost := float64(r.ctx.Slot) * float64(sizeBytes) / float64(r.tuning.RetryBytesPerSlot)
	r.classes[class].retryBudget.Charge(r.ctx.Elapsed(), time.Duration(cost))
}
