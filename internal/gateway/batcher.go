package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/types"
)

const (
	maxBatchSize = types.MaxTransfersPerTransaction / (1 + types.MaxSecondaryIDs)
	// These bound a batch's turn, so that a client that does not read delays no other for long.
	baseTurnDuration     = 5 * time.Millisecond
	turnDurationPerInput = 100 * time.Microsecond
)

// batcher combines the inputs of concurrent requests, so that they share one signature, request and proof.
//
// A block finishes thousands of requests at once. The batcher resumes one batch at a time, oldest first,
// so the time to answer them adds to the shortest waits. journal/gateway-speed.md has the measurements.
type batcher[Input, Output any] struct {
	// getDelay returns how long the first input of a new batch waits for others.
	getDelay func() time.Duration
	// maxOrderDelay is how long a finished batch waits for older ones to finish.
	maxOrderDelay time.Duration
	// waitUntilReady, unless nil, keeps a batch open after its delay. It must end by itself.
	waitUntilReady func()
	// listKeys, unless nil, returns the keys of an input. No two inputs of a batch share one.
	listKeys func(Input) []string
	// process returns one output per input, also with an error, and must end by itself.
	process func([]Input) ([]Output, error)

	mutex sync.Mutex
	open  *batch[Input, Output]
	// waiting has the batches that are not resumed yet, oldest first. answering, unless nil, has its turn.
	waiting   []*batch[Input, Output]
	answering *batch[Input, Output]
}

type batch[Input, Output any] struct {
	inputs []Input
	keys   map[string]bool
	// isFinished says that outputs and err are set, and isOverdue that maxOrderDelay has passed since.
	outputs               []Output
	err                   error
	isFinished, isOverdue bool
	resumed               chan struct{}
	// answeredCount counts the inputs that have ended their turn.
	answeredCount atomic.Int64
}

// submitInput waits for the output of input. It fails at the deadline of ctx, but ignores its cancellation,
// so the limits of the requests also bound the batches.
func (b *batcher[Input, Output]) submitInput(ctx context.Context, input Input) (Output, error) {
	output, endTurn, err := b.submitWithTurn(ctx, input)
	endTurn()
	return output, err
}

// submitWithTurn is submitInput that delays the later batches, briefly, until the caller has answered and calls endTurn.
// Otherwise the frames of their answers would overtake its own.
func (b *batcher[Input, Output]) submitWithTurn(ctx context.Context, input Input) (output Output, endTurn func(), _ error) {
	current, index := b.addInput(input)
	select {
	case <-current.resumed:
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return output, func() {}, ctx.Err() // The turn of its batch ends by its timer.
		}
		<-current.resumed
	}
	return current.outputs[index], func() {
		if current.answeredCount.Add(1) == int64(len(current.inputs)) {
			b.endTurn(current)
		}
	}, current.err
}

func (b *batcher[Input, Output]) endTurn(answered *batch[Input, Output]) {
	b.updateAndResume(func() {
		if b.answering == answered {
			b.answering = nil
		}
	})
}

func (b *batcher[Input, Output]) addInput(input Input) (_ *batch[Input, Output], index int) {
	var keys []string
	if b.listKeys != nil {
		keys = b.listKeys(input)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current := b.open
	if current == nil || len(current.inputs) == maxBatchSize || slices.ContainsFunc(keys, func(key string) bool { return current.keys[key] }) {
		current = &batch[Input, Output]{keys: map[string]bool{}, resumed: make(chan struct{})}
		b.open, b.waiting = current, append(b.waiting, current)
		time.AfterFunc(b.getDelay(), func() { b.processBatch(current) })
	}
	for _, key := range keys {
		current.keys[key] = true
	}
	current.inputs = append(current.inputs, input)
	return current, len(current.inputs) - 1
}

func (b *batcher[Input, Output]) processBatch(closed *batch[Input, Output]) {
	if b.waitUntilReady != nil {
		b.waitUntilReady()
	}
	b.mutex.Lock()
	if closed.keys = nil; b.open == closed {
		b.open = nil
	}
	b.mutex.Unlock()
	closed.outputs, closed.err = b.process(closed.inputs)
	b.updateAndResume(func() { closed.isFinished = true })
	time.AfterFunc(b.maxOrderDelay, func() { b.updateAndResume(func() { closed.isOverdue = true }) })
}

// updateAndResume calls update under the mutex, and then resumes the next batch if one is due.
func (b *batcher[Input, Output]) updateAndResume(update func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if update(); b.answering != nil {
		return
	}
	index := slices.IndexFunc(b.waiting, func(candidate *batch[Input, Output]) bool { return candidate.isFinished })
	if index == 0 || (index > 0 && b.waiting[index].isOverdue) {
		next := b.waiting[index]
		b.answering, b.waiting = next, slices.Delete(b.waiting, index, index+1)
		time.AfterFunc(baseTurnDuration+time.Duration(len(next.inputs))*turnDurationPerInput, func() { b.endTurn(next) })
		close(next.resumed)
	}
}
