package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/base/throttle"
	"marlowe.example/marrow/types"
)

const (
	minBackoff         = 20 * time.Millisecond
	minOverloadBackoff = 250 * time.Millisecond
	maxBackoff         = time.Second
	maxStalledRepeats  = 2
	// Without overload, the backoff is at most a sixteenth of the time that the call has taken, or
	// minBackoffLimit. It then adds little to a short outage.
	outageBackoffDivisor = 16
	minBackoffLimit      = 200 * time.Millisecond
	// maxAttemptsPerBackoff keeps a long list of nodes from multiplying the attempts in an outage.
	maxAttemptsPerBackoff = 3
	// failbackInterval separates the checks of the first node while another one is preferred.
	failbackInterval = 5 * time.Second
	// falseListSuspension outlasts the scan of a long backlog, all of whose pages must come from honest nodes.
	falseListSuspension = time.Hour
	// maxSubstituteBytes of open submissions, about 3,000 transfers/s, fill a node other than the first. It needs peers
	// to attest their IDs, and one connection to another site carries only a few times that. See journal/lagging-node.md.
	maxSubstituteBytes = 768 << 10
)

// endpoint is one node.
type endpoint struct {
	index   int
	baseURL string
	probe   probeCache
	redials redialGate
	// usesHTTP2 is that of the last response.
	usesHTTP2 atomic.Bool
	reconnect reconnectState
	// isNetworkChecked is set from a status of the right network until a request fails, as when the process changes.
	isNetworkChecked atomic.Bool
	// answeredAt is the time of the node's last response, refusedAt that of its last problem overloaded, and
	// admittedAt that of the last submission that it has not refused whole. Each is nil before the first.
	answeredAt, refusedAt, admittedAt atomic.Pointer[time.Time]
	// networkRefusedAt is that of the last problem with IsNetworkWide, or nil.
	networkRefusedAt atomic.Pointer[time.Time]
	// answeredLateAt is the time of the last response that took more than half of Config.AttemptTimeout, or nil.
	answeredLateAt atomic.Pointer[time.Time]
	// failedAt is the time of the last failed attempt, or nil.
	failedAt atomic.Pointer[time.Time]
	// falseListAt is the last time at which a list of events that was first requested from the node has failed its checks, or nil.
	falseListAt atomic.Pointer[time.Time]
	// silentAt is the time at which an attempt of askOtherNodes has last failed after a long wait, or nil.
	silentAt atomic.Pointer[time.Time]
	// openBytes is the size of the submissions that wait for the node's response.
	openBytes atomic.Int64
	// ancestorHashes maps heights to the block hashes that verifyAncestor has verified with this node.
	ancestorHashes sync.Map
}

func hasHappenedWithin(event *atomic.Pointer[time.Time], duration time.Duration) bool {
	eventTime := event.Load()
	return eventTime != nil && time.Since(*eventTime) < duration
}

// attempt is one try of a call on one node.
type attempt struct {
	*endpoint
	startedAt                    time.Time
	requiresReady, isFirstOnNode bool
	// followsOverload is set if an earlier attempt of the call was refused as overloaded.
	followsOverload bool
	// followsAdmission is set if the previous attempt ended with ErrPending.
	followsAdmission bool
	// completedRatio is the share of a submission's transactions that the attempt has finished.
	completedRatio float64
	// isProbe exempts the request from being probed itself.
	isProbe bool
	// isCorroboration is set for an attempt of askOtherNodes, whose claim of a dispute only discards its answer.
	isCorroboration bool
	// hasProgressed is set by a stream that delivered an event. It resets the backoff.
	hasProgressed bool
	// disputedHeight is the DisputedHeader of the latest response, or 0.
	disputedHeight uint64
	// minHeight is a height that the node must have, besides Client.verifiedHeight.
	minHeight uint64
	// verifiedProofs has the results of verifyFinalityList in this and the call's earlier attempts, by their JSON.
	verifiedProofs map[string]*types.FinalityProof
}

// requireHeight makes the attempt's further requests need height, which an earlier answer has named.
// Behind a load balancer, they can reach a node that has not finalized it yet.
func (a *attempt) requireHeight(height uint64) { a.minHeight = max(a.minHeight, height) }

type singleInheritedAnswerKey struct{}

// WithSingleInheritedAnswer returns a context whose calls end with the first Problem that has IsInherited, instead of that of a majority
// of the nodes. It suits a caller that a false such answer harms no more than a false status unknown, which one node can give too.
func WithSingleInheritedAnswer(ctx context.Context) context.Context {
	return context.WithValue(ctx, singleInheritedAnswerKey{}, true)
}

// firstNodeKey is the key of a context's value: the index at which its calls start.
type firstNodeKey struct{}

// permanentError ends a call without a retry.
type permanentError struct{ error }

// retry is retryWithThrottle for a call that is not a submission.
func (c *nodePool) retry(ctx context.Context, try func(*attempt) error) error {
	return c.retryWithThrottle(ctx, c.readThrottle, 1, try)
}

// retryWithThrottle calls try on one node after another until it succeeds, fails
// permanently or ctx ends. The first pass over several nodes skips those that
// are not ready. cost is what a retry after the problem overloaded counts in retries.
func (c *nodePool) retryWithThrottle(
	ctx context.Context, retries *throttle.Throttle, cost float64, try func(*attempt) error,
) error {
	nodeCount := len(c.endpoints)
	index, isSelected := ctx.Value(firstNodeKey{}).(int)
	if !isSelected {
		index = c.avoidFullSubstitute(c.selectFirstNode())
	}
	startedAt := time.Now()
	var lastErr error
	var retryDelay time.Duration
	var verifiedProofs map[string]*types.FinalityProof
	reportsInheritedByNode := map[int]bool{}
	var inheritedErr error
	var wasRefused, wasAdmitted, hasMetClaim bool
	for failureCount, refusalCount := 0, 0; ctx.Err() == nil; {
		current := attempt{endpoint: c.endpoints[index], verifiedProofs: verifiedProofs}
		current.requiresReady = nodeCount > 1 && failureCount < nodeCount && !hasHappenedWithin(&c.outage.endedAt, readinessGracePeriod)
		current.isFirstOnNode, current.followsOverload, current.followsAdmission = failureCount < nodeCount, wasRefused, wasAdmitted
		current.startedAt = time.Now()
		err := try(&current)
		verifiedProofs = current.verifiedProofs
		if err == nil {
			if retries.RecordSuccess(); retryDelay > 0 {
				c.recordService(ctx, current.index)
			}
			if hasMetClaim {
				c.overloadClaim.recordSuccess(current.index)
			}
			return nil
		}
		// Once a call has met an overload, its other failures are likely to have the same cause.
		if wasAdmitted = errors.Is(err, ErrPending) || current.hasProgressed; wasRefused && !wasAdmitted {
			retries.RecordRefusal(current.getRefusedCost(cost), current.startedAt)
		}
		if isNetworkWide(err) {
			retries.RecordService()
			hasMetClaim = true
		}
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		problem, isProblem := errors.AsType[*Problem](err)
		if isProblem && !problem.IsRetryable() && !isNodeRefusal(err) {
			return err
		}
		if ctx.Err() != nil {
			break
		}
		if current.hasProgressed {
			failureCount, retryDelay, startedAt = 0, 0, time.Now()
		}
		failureCount, refusalCount, lastErr = failureCount+1, refusalCount+1, fmt.Errorf("%s: %w", current.baseURL, err)
		if !isNodeRefusal(err) {
			refusalCount = 0
		}
		current.failedAt.Store(new(time.Now()))
		if c.isReconnectDue(current.endpoint) {
			go c.reconnectIfUnready(current.endpoint)
		}
		index = c.selectNextNode(current.endpoint, failureCount, err)
		if c.config.OnRetry != nil {
			c.config.OnRetry(current.baseURL, err)
		}
		if isProblem && problem.Code == CodePruned && problem.IsInherited {
			reportsInheritedByNode[current.index], inheritedErr = true, lastErr
		}
		// An unreachable node cannot have the receipt of an inherited ID. That answer has no proof, so it needs a majority.
		hasMajority := failureCount >= nodeCount && 2*len(reportsInheritedByNode) > nodeCount
		if hasMajority || (inheritedErr != nil && ctx.Value(singleInheritedAnswerKey{}) != nil) {
			return inheritedErr
		}
		if refusalCount == nodeCount || failureCount == c.config.MaxAttempts {
			return lastErr
		}
		wasRefused = (wasRefused || GetCode(err) == CodeOverloaded) && !wasAdmitted
		if wasRefused {
			retryDelay = computeBackoff(retryDelay, time.Since(startedAt), true)
			waitBackoff(ctx, retryDelay)
			priorityTime := startedAt
			if isNetworkWide(err) && index != current.index && index != int(c.preferredIndex.Load()) {
				priorityTime = time.Now() // The check of a claim must not wait behind the retries that the claim causes.
			}
			retries.Wait(ctx, cost, priorityTime)
		} else if failureCount%min(nodeCount, maxAttemptsPerBackoff) == 0 {
			retryDelay = computeBackoff(retryDelay, time.Since(startedAt), false)
			if c.waitForRetry(ctx, retryDelay, startedAt) {
				index, refusalCount = int(c.preferredIndex.Load()), 0
			}
		}
		if index != current.index && refusalCount == 0 {
			index = c.avoidFullSubstitute(index)
		}
	}
	if lastErr == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; last attempt: %w", ctx.Err(), lastErr)
}

// selectFirstNode returns the index at which a call starts. After a failover, it checks
// in the background whether the first node is usable again.
func (c *nodePool) selectFirstNode() int {
	index := c.preferredIndex.Load()
	if index != 0 && c.config.Genesis != nil {
		checkedAt := c.failbackCheckedAt.Load()
		if time.Since(*checkedAt) > failbackInterval && c.failbackCheckedAt.CompareAndSwap(checkedAt, new(time.Now())) {
			go c.tryFailback()
		}
	}
	return int(index)
}

// selectListNode returns the node to ask for a list of events. An omission shows only on a later page, so no attempt fails over.
// Instead, the lists avoid that node for falseListSuspension, and go to the one whose last failure is the oldest.
func (c *nodePool) selectListNode() *endpoint {
	if first := c.endpoints[c.selectFirstNode()]; !hasHappenedWithin(&first.falseListAt, falseListSuspension) {
		return first
	}
	getFailureTime := func(node *endpoint) time.Time {
		never := new(time.Time)
		return slices.MaxFunc([]time.Time{*cmp.Or(node.falseListAt.Load(), never), *cmp.Or(node.failedAt.Load(), never)}, time.Time.Compare)
	}
	return slices.MinFunc(c.endpoints, func(left, right *endpoint) int { return getFailureTime(left).Compare(getFailureTime(right)) })
}

// avoidFullSubstitute replaces index by one of the next nodes if its node is not the first, and has maxSubstituteBytes open.
func (c *nodePool) avoidFullSubstitute(index int) int {
	if index == 0 || c.endpoints[index].openBytes.Load() < maxSubstituteBytes {
		return index
	}
	// The first node may be lagging, unless an outage was the reason to leave it.
	if hasHappenedWithin(&c.outage.endedAt, readinessGracePeriod) && !hasHappenedWithin(&c.endpoints[0].failedAt, outagePollInterval) {
		return 0
	}
	for offset := 1; offset < min(len(c.endpoints), maxCandidateNodes); offset++ {
		other := c.endpoints[(index+offset)%len(c.endpoints)]
		if other.index != 0 && other.openBytes.Load() < maxSubstituteBytes && !hasHappenedWithin(&other.failedAt, maxBackoff*2) {
			return other.index
		}
	}
	return index
}

func (c *nodePool) tryFailback() {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if c.hasProvenHeight(ctx, c.endpoints[0], c.verifiedHeight.Load()) {
		c.preferredIndex.Store(0)
	}
}

// selectNextNode returns the index to try after failed has returned err.
func (c *nodePool) selectNextNode(failed *endpoint, failureCount int, err error) int {
	// The stall is the node's claim, so it postpones a failover only maxStalledRepeats times.
	if errors.Is(err, ErrPending) && failed.probe.isNetworkStalled.Load() && failureCount%(maxStalledRepeats+1) != 0 {
		return failed.index
	}
	nextIndex := (failed.index + 1) % len(c.endpoints)
	if behind, isBehind := errors.AsType[*behindError](err); isBehind {
		nextIndex = behind.aheadIndex
	}
	retryIndex, isOverloaded := nextIndex, GetCode(err) == CodeOverloaded
	if isNetworkWide(err) {
		failed.networkRefusedAt.Store(new(time.Now()))
		c.overloadClaim.recordClaim(failed.index)
	}
	var isClaimCredible, needsConfirmation bool
	if (isOverloaded || errors.Is(err, ErrPending)) && hasHappenedWithin(&failed.networkRefusedAt, failbackInterval) {
		isClaimCredible, needsConfirmation = c.overloadClaim.countRefusal()
	}
	if isClaimCredible {
		switch {
		case needsConfirmation || failureCount%overloadedAttemptsPerFailover == 0 || (!isOverloaded && failureCount%(maxStalledRepeats+1) == 0):
			return (nextIndex + rand.IntN(min(max(len(c.endpoints)-1, 1), maxCandidateNodes))) % len(c.endpoints)
		case isOverloaded:
			return int(c.preferredIndex.Load())
		}
		return failed.index
	}
	if isOverloaded {
		// The refused requests spread over the next nodes that their calls have not tried.
		candidateCount := min(max(len(c.endpoints)-failureCount, 1), maxCandidateNodes)
		retryIndex = (nextIndex + rand.IntN(candidateCount)) % len(c.endpoints)
		failed.refusedAt.Store(new(time.Now()))
	}
	// Moving all new requests from an overloaded node that still takes some would overload the next one.
	if (isOverloaded || errors.Is(err, ErrPending)) && hasHappenedWithin(&failed.refusedAt, failbackInterval) &&
		hasHappenedWithin(&failed.admittedAt, failbackInterval) {
		return retryIndex
	}
	if c.preferredIndex.CompareAndSwap(int32(failed.index), int32(nextIndex)) && failed.index == 0 {
		c.failbackCheckedAt.Store(new(time.Now()))
	}
	return retryIndex
}

func isNetworkWide(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.IsNetworkWide
}

// isNodeRefusal reports an error that this node will repeat but another may not.
func isNodeRefusal(err error) bool {
	return isHandshakeError(err) || errors.Is(err, ErrInvalidResponse) ||
		slices.Contains([]Code{CodeUnauthorized, CodeForbiddenOrigin, CodePruned, CodeClientTooOld}, GetCode(err))
}

func isHandshakeError(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	return isUntrusted || isPlaintext
}

// computeBackoff doubles previous, within the limits for a call that has failed for elapsed.
func computeBackoff(previous, elapsed time.Duration, isOverloaded bool) time.Duration {
	if isOverloaded {
		return backoff.Policy{Initial: minOverloadBackoff, Max: maxBackoff}.GetNextDelay(previous)
	}
	maxDelay := min(max(elapsed/outageBackoffDivisor, minBackoffLimit), maxBackoff)
	return backoff.Policy{Initial: minBackoff, Max: maxDelay}.GetNextDelay(previous)
}

// waitBackoff sleeps for a random part of delay.
func waitBackoff(ctx context.Context, delay time.Duration) { sleepFor(ctx, backoff.ApplyJitter(delay)) }

// sleepFor returns early if ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) {
	if duration <= 0 {
		return // Concurrent timers of 0 crash the race detector under synctest (Go issue 78156).
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
