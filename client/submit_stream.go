package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"marlowe.example/marrow/types"
)

const (
	// streamFlushDelay is how long a transaction waits for others to share its request.
	streamFlushDelay = 10 * time.Millisecond
	// maxStreamBytes bounds the transactions of a stream that have no result yet.
	maxStreamBytes = 64 << 20
)

// SubmitStream is for a sender whose transactions arrive one at a time at a high rate.
// It combines them into requests, which cost the node a tenth as much per
// transaction, and handles each as SubmitAndWait does. It is safe for concurrent use.
type SubmitStream struct {
	client          *Client
	ctx             context.Context
	unfinishedBytes *semaphore.Weighted

	mutex sync.Mutex
	// transactions and their handlers wait for the next request.
	transactions [][]byte
	handlers     []func(Result, error)
	// flushed is closed once the handlers of the latest request and of all earlier ones have returned.
	flushed chan struct{}
}

// NewSubmitStream returns a stream whose submissions end with ctx.
func (c *Client) NewSubmitStream(ctx context.Context) (*SubmitStream, error) {
	if c.config.Genesis == nil {
		return nil, ErrNoGenesis
	}
	flushed := make(chan struct{})
	close(flushed)
	return &SubmitStream{client: c, ctx: ctx, flushed: flushed, unfinishedBytes: semaphore.NewWeighted(maxStreamBytes)}, nil
}

func getStreamWeight(transaction []byte) int64 { return int64(min(len(transaction), maxStreamBytes)) }

// Send submits a signed transaction, which must not change afterwards. It blocks while
// 64 MiB are unfinished, and fails only if the context has ended. Otherwise handle is
// called once, on another goroutine, with an error only if the result is not final.
// Transactions may settle in any order.
func (s *SubmitStream) Send(transaction []byte, handle func(Result, error)) error {
	if err := s.unfinishedBytes.Acquire(s.ctx, getStreamWeight(transaction)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.transactions) == 0 {
		earlier, flushed := s.flushed, make(chan struct{})
		s.flushed = flushed
		go func() {
			s.flushAfterDelay()
			<-earlier
			close(flushed)
		}()
	}
	s.transactions, s.handlers = append(s.transactions, transaction), append(s.handlers, handle)
	return nil
}

// Wait returns once the handlers of all earlier calls of Send have returned.
func (s *SubmitStream) Wait() {
	s.mutex.Lock()
	flushed := s.flushed
	s.mutex.Unlock()
	<-flushed
}

func (s *SubmitStream) flushAfterDelay() {
	time.Sleep(streamFlushDelay)
	s.mutex.Lock()
	transactions, handlers := s.transactions, s.handlers
	s.transactions, s.handlers = nil, nil
	s.mutex.Unlock()

	var results []Result
	var submitErr error
	finished := make(chan *outgoing, len(transactions))
	go func() {
		results, submitErr = s.client.submit(s.ctx, transactions, true, finished)
		close(finished)
	}()
	isHandled := make([]bool, len(transactions))
	handleResult := func(index int, result Result, err error) {
		isHandled[index] = true
		s.unfinishedBytes.Release(getStreamWeight(transactions[index]))
		if slices.ContainsFunc(result.Outcomes, isUnfinished) {
			handlers[index](result, cmp.Or(describeRefusal(&result), err))
		} else {
			handlers[index](result, nil)
		}
	}
	for transaction := range finished {
		handleResult(transaction.index, *transaction.result, ErrOutcomeUnknown)
	}
	for index, result := range results {
		if !isHandled[index] {
			handleResult(index, result, submitErr)
		}
	}
}

func isUnfinished(outcome Outcome) bool {
	return outcome.Status == types.StatusPending || outcome.Status == types.StatusUnknown
}
