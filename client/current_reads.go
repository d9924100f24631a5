package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/types"
)

// A node can lack the latest blocks for some slots before it reports that it is behind, and the caller may have learned
// of them from another node. So an answer that a later block can change needs state that is later than the request.

const (
	// ReadCurrent first repeats a read after 1/firstPollDivisor of a slot, and at least pollCostFactor times its duration.
	firstPollDivisor, pollCostFactor = 40, 10
	// A sample of a node's clock serves for 1/clockSamplesPerSlot of a slot.
	clockSamplesPerSlot = 4
	// minStallAge is the age of the latest block from which ReadCurrent may fail without a wait.
	minStallAge = 30 * time.Second
)

// ErrNoCurrentBlock reports that no block later than the request has confirmed an answer, which may thus be outdated.
var ErrNoCurrentBlock = errors.New("no current block confirms the answer")

// absenceCodes are the problems that a later block can make untrue.
var absenceCodes = []Code{CodeNotFound, CodeUnknownMember, CodeUnknownAccount}

// ReadCurrent calls read until its answer is conclusive, or rests on every block that was final when ReadCurrent was called.
// It returns the last error of read, or ErrNoCurrentBlock. An answer is conclusive if no later block can change it, or if the
// caller needs no later one. The problems not_found, unknown_member and unknown_account are inconclusive, and other errors are conclusive.
//
// An inconclusive answer takes about one slot. read must use c, and must be safe to repeat.
func (c *Client) ReadCurrent(ctx context.Context, read func() (isConclusive bool, _ error)) error {
	startedAt := time.Now()
	tryRead := func() (isConclusive bool, err error) {
		if isConclusive, err = read(); err != nil {
			isConclusive = !slices.Contains(absenceCodes, GetCode(err))
		}
		return isConclusive, err
	}
	isConclusive, firstErr := tryRead()
	if isConclusive {
		return firstErr
	} else if c.config.Genesis == nil {
		return ErrNoGenesis
	}
	newUnconfirmedError := func(cause error) error {
		if firstErr == nil {
			return fmt.Errorf("%w: %w", ErrNoCurrentBlock, cause)
		}
		// Only the text is kept, so that the code is not reported.
		return fmt.Errorf("%w (%s): %w", ErrNoCurrentBlock, firstErr.Error(), cause)
	}
	pollDelay := max(c.config.Genesis.SlotDuration()/firstPollDivisor, pollCostFactor*time.Since(startedAt))
	if err := c.checkStall(ctx); err != nil {
		return newUnconfirmedError(err)
	}
	wait := c.joinBlockWait()
	for ; ; pollDelay *= 2 {
		select {
		case <-time.After(pollDelay):
			if isConclusive, err := tryRead(); isConclusive && (err == nil || ctx.Err() == nil) {
				_ = c.leaveBlockWait(ctx, wait) // The answer needs no current block.
				return err
			}
			continue
		case <-wait.done:
		case <-ctx.Done():
		}
		if err := c.leaveBlockWait(ctx, wait); err != nil {
			return newUnconfirmedError(err)
		}
		_, err := read()
		return err
	}
}

// checkStall fails if finality has already stopped for longer than the caller would wait for it.
func (c *Client) checkStall(ctx context.Context) error {
	timeout := c.config.IdleTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	sample, err := c.sampleClock(ctx)
	if err != nil || timeout == 0 {
		return err
	}
	latest := sample.status.Finalized
	if age := sample.status.Time.Sub(latest.BlockTime); !sample.status.IsReady && age > max(timeout, minStallAge) {
		return fmt.Errorf("the latest final block, %d, is %v old", latest.Height, age.Round(time.Second))
	}
	return nil
}

// LookupCurrentOutcomes is LookupOutcomes within ReadCurrent, for which only final statuses are conclusive.
// With ErrNoCurrentBlock, it also returns the last answer.
func (c *Client) LookupCurrentOutcomes(ctx context.Context, query LookupRequest) (lookups []Lookup, _ error) {
	err := c.ReadCurrent(ctx, func() (bool, error) {
		latest, err := c.LookupOutcomes(ctx, query)
		if err == nil {
			lookups = latest
		}
		return !slices.ContainsFunc(latest, func(lookup Lookup) bool { return !lookup.Status.IsFinal() }), err
	})
	return lookups, err
}

// ConfirmOpenReceipts calls handle for each of one member's open payments that had ended at requestTime, with its index in
// receipts and its final receipt. It may also report later ends. Receipts for which IsBlockCurrent holds cost no lookup and no wait.
func (c *Client) ConfirmOpenReceipts(
	ctx context.Context, receipts []*types.Receipt, requestTime time.Time, handle func(index int, final *types.Receipt),
) error {
	var indexes []int
	for index, receipt := range receipts {
		if receipt.Status.IsOpen() && !c.IsBlockCurrent(ctx, receipt.BlockTime, requestTime) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	query := LookupRequest{Member: receipts[0].Member}
	for _, index := range indexes {
		query.IDs = append(query.IDs, receipts[index].ID)
	}
	lookups, err := c.LookupCurrentOutcomes(ctx, query)
	for position, lookup := range lookups {
		if lookup.Status.IsFinal() {
			handle(indexes[position], lookup.Receipt)
		}
	}
	return err
}

// IsBlockCurrent reports whether the state after the block with blockTime includes every block that was final at requestTime,
// a result of time.Now. That is so for the block of a new payment, whose receipt thus needs no ReadCurrent.
// It uses a node's clock, so the local one may be wrong. It returns false if no node answers.
func (c *Client) IsBlockCurrent(ctx context.Context, blockTime, requestTime time.Time) bool {
	if c.config.Genesis == nil {
		return false
	}
	sample, err := c.sampleClock(ctx)
	// The next block is proposed a slot after blockTime. Half of that allows for the difference between clocks.
	return err == nil && blockTime.Add(c.config.Genesis.SlotDuration()/2).After(sample.status.Time.Add(requestTime.Sub(sample.requestedAt)))
}

// clockSample relates a node's clock to the local one.
type clockSample struct {
	status *Status
	// The node has read its clock between these times. The earlier one can only make a block seem older.
	requestedAt, receivedAt time.Time
}

// sampleClock makes one request for concurrent and recent calls.
func (c *Client) sampleClock(ctx context.Context) (*clockSample, error) {
	shared, minTime := &c.currentReads, time.Now().Add(-c.config.Genesis.SlotDuration()/clockSamplesPerSlot)
	hasSample := func() bool {
		sample := shared.clock.Load()
		return sample != nil && sample.receivedAt.After(minTime)
	}
	if hasSample() {
		return shared.clock.Load(), nil
	}
	err := runExclusively(ctx, shared.clockSemaphore, func() error {
		if hasSample() {
			return nil
		}
		requestedAt := time.Now()
		status, err := c.GetStatus(ctx)
		if err == nil {
			shared.clock.Store(&clockSample{status, requestedAt, time.Now()})
		}
		return err
	})
	return shared.clock.Load(), err
}

// currentReads is what concurrent calls of ReadCurrent and IsBlockCurrent share.
type currentReads struct {
	clock          atomic.Pointer[clockSample]
	clockSemaphore chan struct{}

	mutex sync.Mutex
	// nextWait is nil, or has not started. So its block is later than each call that joins it.
	nextWait      *blockWait
	lastStartTime time.Time
}

// blockWait is one WaitForCurrentBlock, which runs while a call has joined it.
type blockWait struct {
	callCount int
	cancel    context.CancelFunc
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// joinBlockWait starts at most blockPollsPerSlot waits per slot.
func (c *Client) joinBlockWait() *blockWait {
	shared := &c.currentReads
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.nextWait == nil || shared.nextWait.callCount == 0 {
		ctx, cancel := context.WithCancel(context.Background())
		wait := &blockWait{cancel: cancel, done: make(chan struct{})}
		shared.nextWait = wait
		delay := time.Until(shared.lastStartTime.Add(c.config.Genesis.SlotDuration() / blockPollsPerSlot))
		go func() {
			defer close(wait.done)
			sleepFor(ctx, delay)
			shared.mutex.Lock()
			if shared.nextWait == wait {
				shared.nextWait, shared.lastStartTime = nil, time.Now()
			}
			shared.mutex.Unlock()
			wait.err = c.WaitForCurrentBlock(ctx)
		}()
	}
	shared.nextWait.callCount++
	return shared.nextWait
}

// leaveBlockWait returns the result of wait, or the error of ctx if wait has not ended.
func (c *Client) leaveBlockWait(ctx context.Context, wait *blockWait) error {
	c.currentReads.mutex.Lock()
	defer c.currentReads.mutex.Unlock()
	if wait.callCount--; wait.callCount == 0 {
		defer wait.cancel()
	}
	select {
	case <-wait.done:
		return wait.err
	default:
		return cmp.Or(ctx.Err(), context.Canceled)
	}
}
