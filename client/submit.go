package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/format/submitjson"
	"marlowe.example/marrow/types"
)

const (
	// maxChunkBytes leaves capacity for base64 and for one largest transaction below MaxRequestBytes.
	maxChunkBytes        = 1 << 20
	maxChunkTransactions = 1024
	maxChunkTransfers    = 4096
	// maxConcurrentChunks lets 131,072 transfers share one block.
	maxConcurrentChunks = 32
	// waitSlots is how long one node may hold a submission before the next is tried.
	waitSlots = 3
	minWait   = 2 * time.Second
)

// ErrPending reports that a node accepted a transaction that is not final yet.
var ErrPending = errors.New("transaction is pending")

// ErrOutcomeUnknown reports that a node has refused a transaction that can still settle.
var ErrOutcomeUnknown = errors.New("a node can still forward the transaction until it expires")

// ErrUnprovenRefusal accompanies the *Problem of a Result.Refusal. It wraps ErrOutcomeUnknown.
var ErrUnprovenRefusal = fmt.Errorf("%w, so a new attempt must keep its IDs", ErrOutcomeUnknown)

var errPartialRepeat = fmt.Errorf("%w, and only some of its IDs have outcomes: sign the others again with the same IDs",
	ErrOutcomeUnknown)

// outgoing is a transaction and the destination of its result.
type outgoing struct {
	raw    types.RawTransaction
	result *Result
	// index is the index among the call's transactions.
	index int
	// mayBeAccepted means that a node has, or may have, forwarded the transaction.
	mayBeAccepted bool
}

// SubmitAndWait sends signed transactions and returns one result for each, once
// all are refused or final. It splits large inputs into concurrent requests.
//
// The results are valid even with an error: the outcomes that are not known then
// have the status pending or unknown. Sending the same transactions again is
// always safe. The results alias transactions, which must not change.
//
// A node's refusal has no proof, so up to two other nodes get the transaction. Without
// their receipts, it gives the status unknown, a Result.Refusal and
// an error that wraps ErrOutcomeUnknown. Sign the correction with the same IDs.
func (c *Client) SubmitAndWait(ctx context.Context, transactions ...[]byte) ([]Result, error) {
	return c.submit(ctx, transactions, true, nil)
}

// Submit is SubmitAndWait without the wait: it returns once a node has accepted
// or refused each transaction.
func (c *Client) Submit(ctx context.Context, transactions ...[]byte) ([]Result, error) {
	return c.submit(ctx, transactions, false, nil)
}

// submit sends each transaction that needs no further request to finished, unless that is nil.
func (c *Client) submit(ctx context.Context, transactions [][]byte, shouldWait bool, finished chan<- *outgoing) ([]Result, error) {
	if c.config.Genesis == nil {
		return nil, ErrNoGenesis
	}
	var wait time.Duration
	if shouldWait {
		wait = min(max(waitSlots*c.config.Genesis.SlotDuration(), minWait), MaxWait)
	}
	results := make([]Result, len(transactions))
	chunks := splitChunks(transactions, results)
	if len(chunks) == 1 {
		return results, c.submitChunk(ctx, chunks[0], wait, finished)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentChunks)
	for _, chunk := range chunks {
		group.Go(func() error { return c.submitChunk(ctx, chunk, wait, finished) })
	}
	return results, group.Wait()
}

// splitChunks groups the well-formed transactions into requests, and sets the results of the others.
func splitChunks(transactions [][]byte, results []Result) (chunks [][]*outgoing) {
	parsed := make([]outgoing, len(transactions))
	chunk := make([]*outgoing, 0, min(len(transactions), maxChunkTransactions))
	sizeBytes, transferCount := 0, 0
	for index, encoded := range transactions {
		next := &parsed[index]
		next.result, next.index = &results[index], index
		if next.raw, next.result.Error = ParseTransaction(encoded); next.result.Error != nil {
			continue
		}
		if sizeBytes >= maxChunkBytes || len(chunk) == maxChunkTransactions || transferCount+next.raw.ItemCount > maxChunkTransfers {
			chunks, chunk, sizeBytes, transferCount = append(chunks, chunk), nil, 0, 0
		}
		chunk, sizeBytes, transferCount = append(chunk, next), sizeBytes+len(encoded), transferCount+next.raw.ItemCount
	}
	if len(chunk) > 0 {
		chunks = append(chunks, chunk)
	}
	return chunks
}

// submitChunk sends the unfinished transactions again until none is left.
func (c *Client) submitChunk(ctx context.Context, unfinished []*outgoing, wait time.Duration, finished chan<- *outgoing) error {
	var refusalErr error
	var completed, refused []*outgoing
	var refusingIndex int
	send := func(current *attempt, sent []*outgoing) error {
		response, err := c.sendTransactions(ctx, current, sent, wait)
		if err != nil {
			if !isBeforeAdmission(err) {
				for _, transaction := range sent {
					transaction.mayBeAccepted = true
				}
			}
			return err
		}
		unfinished = nil
		current.admittedAt.Store(new(time.Now()))
		for index, transaction := range sent {
			if cause := transaction.recordResult(response.Results[index], c.genesisHash, wait > 0); cause != nil {
				unfinished, err = append(unfinished, transaction), cmp.Or(err, cause)
				continue
			}
			if refusal := transaction.result.Refusal; refusal != nil && transaction.hasOutdatedFormat(refusal) {
				c.hasItemKinds.Store(true)
			} else if refusal != nil && wait > 0 && len(c.endpoints) > 1 {
				refused, refusingIndex = append(refused, transaction), current.index
				continue
			}
			if refusalErr == nil {
				refusalErr = describeRefusal(transaction.result)
			}
			completed = append(completed, transaction)
		}
		current.completedRatio = float64(len(sent)-len(unfinished)) / float64(len(sent))
		return err
	}
	retryCount, load := 0, describeLoad(unfinished)
	load.isRepeatedCall = c.locateRefusal(unfinished[0], false).IsPresent()
	first, retries := unfinished[0], c.getSubmitThrottle(throttleKey{retriesIndex, load.member})
	err := c.retryWithThrottle(ctx, retries, load.cost, func(current *attempt) error {
		sent := unfinished
		completed = nil
		err := c.throttleNewRequest(current, load, func() error { return send(current, sent) })
		traceAttempt(ctx, SubmitAttempt{NodeIndex: current.index, RetryCount: retryCount, SentAt: current.startedAt, Err: err}, sent)
		retryCount++
		for index := 0; finished != nil && index < len(completed); index++ {
			finished <- completed[index]
		}
		return err
	})
	if len(refused) > 0 {
		c.resubmitRefused(ctx, refusingIndex, refused, wait)
	}
	for _, transaction := range refused {
		if refusalErr = cmp.Or(refusalErr, describeRefusal(transaction.result)); finished != nil {
			finished <- transaction
		}
	}
	isOverloaded := GetCode(err) == CodeOverloaded
	if isOverloaded {
		first = unfinished[0]
	}
	c.locateRefusal(first, isOverloaded).SetPresent(isOverloaded)
	for _, transaction := range unfinished {
		*transaction.result = transaction.describeResult()
	}
	return cmp.Or(err, refusalErr)
}

// describeResult returns the result so far, with the status unknown if no node has answered.
func (o *outgoing) describeResult() Result {
	result := *o.result
	if result.Error == nil && result.Outcomes == nil {
		for _, item := range o.raw.PrimaryItems() {
			result.Outcomes = append(result.Outcomes, Outcome{ID: string(item.ID), Status: types.StatusUnknown})
		}
	}
	return result
}

// isBeforeAdmission reports whether a request that failed with err delivered no
// transaction. A node can return not_ready or overloaded after it has forwarded some.
func isBeforeAdmission(err error) bool {
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	return (isNetworkError && networkError.Op == "dial") || isHandshakeError(err) ||
		slices.Contains([]Code{CodeUnauthorized, CodeForbiddenOrigin, CodeRecovering, CodeHalted}, GetCode(err))
}

// markPartialRepeatsUnknown replaces each partial_repeat error by the status unknown,
// since the node may have forwarded that transfer.
func markPartialRepeatsUnknown(outcomes []Outcome) {
	for index := range outcomes {
		if outcome := &outcomes[index]; outcome.NeedsNewTransaction() {
			*outcome = Outcome{ID: outcome.ID, Status: types.StatusUnknown, IsPartialRepeat: true}
		}
	}
}

// describeRefusal returns an error if a refusal leaves an outcome of result unknown.
func describeRefusal(result *Result) error {
	switch {
	case result.Refusal != nil:
		return fmt.Errorf("%w; %w", result.Refusal, ErrUnprovenRefusal)
	case slices.ContainsFunc(result.Outcomes, func(outcome Outcome) bool { return outcome.IsPartialRepeat }):
		return errPartialRepeat
	default:
		return nil
	}
}

func (c *Client) sendTransactions(ctx context.Context, current *attempt, transactions []*outgoing, wait time.Duration) (*SubmitResponse, error) {
	submission := SubmitRequest{Transactions: make([][]byte, len(transactions)), WaitMilliseconds: uint32(wait.Milliseconds())}
	var sizeBytes int64
	for index, transaction := range transactions {
		submission.Transactions[index], sizeBytes = transaction.raw.Bytes, sizeBytes+int64(len(transaction.raw.Bytes))
	}
	current.openBytes.Add(sizeBytes)
	defer current.openBytes.Add(-sizeBytes)
	post := request{path: "/v1/transactions", body: submitjson.EncodeRequest(&submission), wait: wait}
	body, err := c.fetchBytes(ctx, current, post)
	if err != nil {
		return nil, err
	}
	response := new(SubmitResponse)
	if err := submitjson.DecodeResponse(body, response, decodeResponse); err != nil {
		return nil, err
	}
	return response, c.verifyResponse(ctx, current, transactions, response)
}

// hasDistantExpiry reports whether the local clock confirms a refusal for the expiry, and no node has
// accepted the transaction. Retries could then end with neither an outcome nor the expiry.
func (o *outgoing) hasDistantExpiry(refusal *Problem) bool {
	return refusal.Code == CodeExpiryTooFar && o.result.Outcomes == nil && time.Until(o.raw.Expiry) > types.MaxTransactionLifetime
}

// hasOutdatedFormat reports whether refusal says that the network has left the transaction's format, which is for good.
func (o *outgoing) hasOutdatedFormat(refusal *Problem) bool {
	return refusal.Code == CodeWrongFormat && !o.raw.HasItemKinds
}

// recordResult stores a verified result, and returns the cause if the
// transaction must be sent again.
func (o *outgoing) recordResult(result Result, genesisHash types.Hash, shouldWait bool) error {
	if result.Error != nil && (result.Error.IsRetryable() || isNodeRefusal(result.Error)) {
		return result.Error
	}
	// A refusal can depend on the node's state, clock or genesis. Only an outcome, the
	// expiry or an invalid signature rules out that the transaction settles. Anybody can sign approvals again.
	if result.Error != nil && (o.raw.HasApprovals() || o.raw.VerifySignature(genesisHash)) {
		if o.mayBeAccepted && !o.hasDistantExpiry(result.Error) && !o.hasOutdatedFormat(result.Error) {
			return fmt.Errorf("%w, but its repeat was refused: %s", ErrOutcomeUnknown, result.Error.Detail)
		}
		*o.result = Result{Refusal: result.Error}
		*o.result = o.describeResult()
		return nil
	}
	markPartialRepeatsUnknown(result.Outcomes)
	wasAccepted := slices.ContainsFunc(result.Outcomes, func(outcome Outcome) bool { return outcome.Status == types.StatusPending })
	*o.result, o.mayBeAccepted = result, o.mayBeAccepted || wasAccepted
	if shouldWait && wasAccepted {
		return ErrPending
	}
	return nil
}
