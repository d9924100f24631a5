package gateway

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/types"
)

// journal/gateway.md has the measurements behind these.
const (
	paymentBatchDelay = 5 * time.Millisecond
	lookupBatchDelay  = 2 * time.Millisecond
	maxBatchSize      = types.MaxTransfersPerTransaction / (1 + types.MaxSecondaryIDs)
)

// batcher combines the inputs of concurrent requests, so that they share one signature, request and proof.
type batcher[Input, Output any] struct {
	// delay is how long the first input of a batch waits for others.
	delay time.Duration
	// listKeys, unless nil, returns the keys of an input. No two inputs of a batch share one.
	listKeys func(Input) []string
	// process returns one output per input, also with an error, and must end by itself.
	process func([]Input) ([]Output, error)

	mutex sync.Mutex
	open  *batch[Input, Output]
	// finished has the batches that wait for their turn to answer, oldest first. isAnswering says that one has it.
	finished    []*batch[Input, Output]
	isAnswering bool
	batchCount  uint64
}

type batch[Input, Output any] struct {
	number uint64
	inputs []Input
	keys   map[string]bool
	// outputs and err are set before done is closed.
	outputs []Output
	err     error
	done    chan struct{}
	// resumedCount counts the inputs whose goroutines have run since done was closed.
	resumedCount atomic.Int64
}

// submitInput waits for the output of input. It ignores the end of its request, whose limits thus also bound the batches.
func (b *batcher[Input, Output]) submitInput(input Input) (Output, error) {
	var keys []string
	if b.listKeys != nil {
		keys = b.listKeys(input)
	}
	b.mutex.Lock()
	current := b.open
	if current == nil || len(current.inputs) == maxBatchSize || slices.ContainsFunc(keys, func(key string) bool { return current.keys[key] }) {
		b.batchCount++
		current = &batch[Input, Output]{number: b.batchCount, keys: map[string]bool{}, done: make(chan struct{})}
		b.open = current
		time.AfterFunc(b.delay, func() { b.processBatch(current) })
	}
	index := len(current.inputs)
	current.inputs = append(current.inputs, input)
	for _, key := range keys {
		current.keys[key] = true
	}
	b.mutex.Unlock()
	if <-current.done; current.resumedCount.Add(1) == int64(len(current.inputs)) {
		b.mutex.Lock()
		b.answerOldest()
		b.mutex.Unlock()
	}
	return current.outputs[index], current.err
}

func (b *batcher[Input, Output]) processBatch(closed *batch[Input, Output]) {
	b.mutex.Lock()
	if closed.keys = nil; b.open == closed {
		b.open = nil
	}
	b.mutex.Unlock()
	closed.outputs, closed.err = b.process(closed.inputs)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(b.finished, closed, func(left, right *batch[Input, Output]) int { return cmp.Compare(left.number, right.number) })
	if b.finished = slices.Insert(b.finished, index, closed); !b.isAnswering {
		b.answerOldest()
	}
}

// answerOldest resumes the requests of one finished batch. A block finishes thousands of requests at once, and in
// this order the time to answer them adds to the shortest waits. It requires the mutex.
func (b *batcher[Input, Output]) answerOldest() {
	if b.isAnswering = len(b.finished) > 0; b.isAnswering {
		close(b.finished[0].done)
		b.finished = slices.Delete(b.finished, 0, 1)
	}
}
