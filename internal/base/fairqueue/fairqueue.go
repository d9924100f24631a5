// Package fairqueue is a queue that serves its keys in round-robin order, so
// that one key with a long backlog delays the others by one element each.
package fairqueue

type keyQueue[K comparable, V any] struct {
	key    K
	values []V
	next   *keyQueue[K, V]
}

// Queue is FIFO per key. The zero value is empty. Callers enforce the limits.
type Queue[K comparable, V any] struct {
	queues map[K]*keyQueue[K, V]
	// last is in a ring of the keys with values. last.next is served first.
	last   *keyQueue[K, V]
	length int
}

// Len returns the number of values.
func (q *Queue[K, V]) Len() int { return q.length }

// CountKeys returns the number of keys with values.
func (q *Queue[K, V]) CountKeys() int { return len(q.queues) }

// CountValues returns the number of values of key.
func (q *Queue[K, V]) CountValues(key K) int {
	if queue := q.queues[key]; queue != nil {
		return len(queue.values)
	}
	return 0
}

// Push appends value to the values of key.
func (q *Queue[K, V]) Push(key K, value V) {
	queue := q.queues[key]
	if queue == nil {
		queue = &keyQueue[K, V]{key: key}
		if q.last == nil {
			q.queues, q.last = map[K]*keyQueue[K, V]{}, queue
			queue.next = queue
		}
		queue.next, q.last.next = q.last.next, queue
		q.queues[key], q.last = queue, queue
	}
	queue.values = append(queue.values, value)
	q.length++
}

// AdvanceTo skips the turns of keys until isSelected holds for the next one, and reports whether it does.
func (q *Queue[K, V]) AdvanceTo(isSelected func(K) bool) bool {
	for range len(q.queues) {
		if isSelected(q.last.next.key) {
			return true
		}
		q.last = q.last.next
	}
	return false
}

// Pop removes the oldest value of the next key. The queue must not be empty.
func (q *Queue[K, V]) Pop() (K, V) {
	queue := q.last.next
	value := queue.values[0]
	clear(queue.values[:1])
	queue.values = queue.values[1:]
	q.length--
	switch {
	case q.length == 0:
		*q = Queue[K, V]{}
	case len(queue.values) == 0:
		q.last.next = queue.next
		delete(q.queues, queue.key)
	default:
		q.last = queue
	}
	return queue.key, value
}
