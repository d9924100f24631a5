package archive

import (
	"context"
	"time"

	"marlowe.example/marrow/internal/base/backoff"
)

// WithRetries has maxOutageRetries. Their delays double from one second up to maxRetryDelay, and add up to about an hour.
const maxOutageRetries, maxRetryDelay = 120, 32 * time.Second

// WithRetries returns a view of a that waits through outages of the store, for work
// that takes too long to start again.
func (a *Archive) WithRetries() *Archive {
	retrying := *a
	retrying.retryCount = maxOutageRetries
	return &retrying
}

// sendRequest calls request with the timeout for sizeBytes, until the store answers.
func (a *Archive) sendRequest(ctx context.Context, sizeBytes int, request func(context.Context) error) error {
	for attempt := 0; ; attempt++ {
		requestContext, cancel := context.WithTimeout(ctx, baseTimeout+time.Duration(sizeBytes)*time.Second/minBytesPerSecond)
		err := request(requestContext)
		if cancel(); err == nil || isLost(err) || attempt == a.retryCount {
			return err
		}
		select {
		case <-time.After(backoff.Policy{Initial: time.Second, Max: maxRetryDelay}.GetDelay(attempt)):
		case <-ctx.Done():
			return err
		}
	}
}
