package client

import (
	"context"
	"time"
)

// SubmitAttempt is one finished request of Submit or SubmitAndWait.
type SubmitAttempt struct {
	// NodeIndex is the node's index in Config.URLs.
	NodeIndex int
	// RetryCount is the number of earlier requests for the same transactions.
	RetryCount int
	SentAt     time.Time
	// Err is nil if all of the request's transactions are finished.
	Err error
	// TransactionIndexes are the indexes, among the call's arguments, of the request's
	// transactions. Results has what is known about each so far.
	TransactionIndexes []int
	Results            []Result
}

type submitTraceKey struct{}

// WithSubmitTrace returns a context with which submissions call onAttempt, possibly
// concurrently, after each request. It is for audit logs and measurements.
func WithSubmitTrace(ctx context.Context, onAttempt func(*SubmitAttempt)) context.Context {
	return context.WithValue(ctx, submitTraceKey{}, onAttempt)
}

func traceAttempt(ctx context.Context, finished SubmitAttempt, transactions []*outgoing) {
	onAttempt, isTraced := ctx.Value(submitTraceKey{}).(func(*SubmitAttempt))
	if !isTraced {
		return
	}
	finished.TransactionIndexes, finished.Results = make([]int, len(transactions)), make([]Result, len(transactions))
	for position, transaction := range transactions {
		finished.TransactionIndexes[position], finished.Results[position] = transaction.index, transaction.describeResult()
	}
	onAttempt(&finished)
}
