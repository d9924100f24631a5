package gateway

import (
	"slices"
	"sync"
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
}

type batch[Input, Output any] struct {
	inputs []Input
	keys   map[string]bool
	// outputs and err are set before done is closed.
	outputs []Output
	err     error
	done    chan struct{}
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
		current = &batch[Input, Output]{keys: map[string]bool{}, done: make(chan struct{})}
		b.open = current
		time.AfterFunc(b.delay, func() { b.processBatch(current) })
	}
	index := len(current.inputs)
	current.inputs = append(current.inputs, input)
	for _, key := range keys {
		current.keys[key] = true
	}
	b.mutex.Unlock()
	<-current.done
	return current.outputs[index], current.err
}

func (b *batcher[Input, Output]) processBatch(closed *batch[Input, Output]) {
	b.mutex.Lock()
	if closed.keys = nil; b.open == closed {
		b.open = nil
	}
	b.mutex.Unlock()
	closed.outputs, closed.err = b.process(closed.inputs)
	close(closed.done)
}
