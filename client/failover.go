package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const (
	minBackoff         = 20 * time.Millisecond
	minOverloadBackoff = 250 * time.Millisecond
	maxBackoff         = time.Second
	// A request that is unanswered after probeInterval triggers a liveness probe
	// of its node, because a silent node and a wait for finality look alike.
	probeInterval = time.Second
	probeTimeout  = 2 * time.Second
)

var errNodeSilent = errors.New("node does not answer liveness probes")

// endpoint is one node.
type endpoint struct {
	baseURL string

	probeMutex sync.Mutex
	probeTime  time.Time
	isAlive    bool
}

// probeLiveness reports whether the node answers. Concurrent and recent callers share one request.
func (e *endpoint) probeLiveness(transport http.RoundTripper) bool {
	e.probeMutex.Lock()
	defer e.probeMutex.Unlock()
	if time.Since(e.probeTime) < probeInterval {
		return e.isAlive
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, e.baseURL+"/healthz", nil)
	if err == nil {
		var response *http.Response
		if response, err = transport.RoundTrip(request); err == nil {
			err = response.Body.Close()
		}
	}
	e.isAlive, e.probeTime = err == nil, time.Now()
	return e.isAlive
}

// attempt is one try of a call on one node.
type attempt struct {
	*endpoint
	requiresReady bool
	// hasProgressed is set by a stream that delivered an event. It resets the backoff.
	hasProgressed bool
	// disputedHeight is the DisputedHeader of the latest response, or 0.
	disputedHeight uint64
}

// permanentError ends a call without a retry.
type permanentError struct{ error }

// retry calls try on one node after another until it succeeds, fails
// permanently or ctx ends. The first pass over several nodes skips those that
// are not ready.
func (c *Client) retry(ctx context.Context, try func(*attempt) error) error {
	nodeCount, index := len(c.endpoints), int(c.preferredIndex.Load())
	var lastErr error
	var backoff time.Duration
	for failureCount, refusalCount := 0, 0; ctx.Err() == nil; index = (index + 1) % nodeCount {
		current := attempt{endpoint: c.endpoints[index], requiresReady: nodeCount > 1 && failureCount < nodeCount}
		err := try(&current)
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		problem, isProblem := errors.AsType[*Problem](err)
		if err == nil || isProblem && !problem.IsRetryable() && !isNodeRefusal(err) {
			return err
		}
		if ctx.Err() != nil {
			break
		}
		if current.hasProgressed {
			failureCount, backoff = 0, 0
		}
		failureCount, refusalCount, lastErr = failureCount+1, refusalCount+1, fmt.Errorf("%s: %w", current.baseURL, err)
		if !isNodeRefusal(err) {
			refusalCount = 0
		}
		c.preferredIndex.CompareAndSwap(int32(index), int32((index+1)%nodeCount))
		if c.config.OnRetry != nil {
			c.config.OnRetry(current.baseURL, err)
		}
		if refusalCount == nodeCount || failureCount == c.config.MaxAttempts {
			return lastErr
		}
		if isOverloaded := GetCode(err) == CodeOverloaded; isOverloaded || failureCount%nodeCount == 0 {
			backoff = waitBackoff(ctx, backoff, isOverloaded)
		}
	}
	if lastErr == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; last attempt: %w", ctx.Err(), lastErr)
}

// isNodeRefusal reports an error that this node will repeat but another may not.
func isNodeRefusal(err error) bool {
	code := GetCode(err)
	return isHandshakeError(err) || errors.Is(err, ErrInvalidResponse) || code == CodeUnauthorized || code == CodeForbiddenOrigin || code == CodePruned
}

func isHandshakeError(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	return isUntrusted || isPlaintext
}

// waitBackoff doubles previous, sleeps for a random part of it and returns it.
func waitBackoff(ctx context.Context, previous time.Duration, isOverloaded bool) time.Duration {
	backoff := min(max(2*previous, minBackoff), maxBackoff)
	if isOverloaded {
		backoff = max(backoff, minOverloadBackoff)
	}
	select {
	case <-time.After(backoff/2 + rand.N(backoff/2)):
	case <-ctx.Done():
	}
	return backoff
}
