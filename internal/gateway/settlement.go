package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// journal/gateway-speed.md has the measurements behind these. A divisor applies to the slot.
const (
	lookupBatchDelay  = 2 * time.Millisecond
	minPaymentDelay   = 5 * time.Millisecond
	earlyDelayDivisor = 40
	orderDelayDivisor = 20
)

// getPaymentDelay makes batches large while the seal of the next block is too far away for their delay to matter.
func (g *Gateway) getPaymentDelay() time.Duration {
	slot := g.config.Genesis.SlotDuration()
	if phase := time.Since(g.config.Genesis.Time) % slot; phase > slot/20 && phase < slot*3/4 {
		return max(minPaymentDelay, slot/earlyDelayDivisor)
	}
	return minPaymentDelay
}

// paymentName is the payer of a payment, and its ID or a secondary ID.
type paymentName struct{ payer, id string }

func (n paymentName) validate() error {
	return markInvalid(errors.Join(types.ValidateMemberName(n.payer), types.ValidateID(n.id)))
}

func listIDs(file *payment.File) []string {
	return append(file.Transfers[0].SecondaryIDs.List(), file.Transfers[0].ID)
}

// settleBatch pays files of one transfer each.
func (g *Gateway) settleBatch(files []*payment.File) ([]run.Result, error) {
	ctx, cancel := g.limitDuration(g.lifetime)
	defer cancel()
	transfers, legacyPayments := make([]types.Transfer, len(files)), make(payment.LegacyPayments, len(files))
	for index, file := range files {
		transfers[index], legacyPayments[file.Transfers[0].ID] = file.Transfers[0], file.GetLegacyPayment(0)
	}
	g.metrics.batchSize.Observe(float64(len(files)))
	results, indexes := make([]run.Result, len(files)), make([]int, len(files))
	for index := range indexes {
		indexes[index] = index
	}
	err := g.signer.sendInParts(transfers, indexes, func(part []int) error {
		// A part of consecutive indexes is consecutive.
		start, end := part[0], part[0]+len(part)
		r := run.Run{Config: g.runConfig, File: payment.NewSignedFile(transfers[start:end], legacyPayments)}
		err := r.SettleBatch(ctx, g.signer.bindContext(ctx))
		copy(results[start:end], r.Results)
		return err
	})
	g.collections.recordActivity()
	return results, err
}

// answerTurn is a request's part of its batch's turn to answer.
type answerTurn struct{ end func() }

// newAnswerTurn returns nil for a request that may wait further.
func newAnswerTurn(options answerOptions) *answerTurn {
	if options.waitsForFinal {
		return nil
	}
	return new(answerTurn)
}

// sendAnswer sends what w has, and ends the turn. t may be nil.
func (t *answerTurn) sendAnswer(w http.ResponseWriter) {
	if t != nil && t.end != nil {
		api.FlushAnswer(w)
		t.end()
	}
}

// settleFile returns one result per transfer of file. One without an outcome is unknown, with the cause.
// An error is a refusal, after which this call has sent nothing.
func (g *Gateway) settleFile(ctx context.Context, file *payment.File, turn *answerTurn) (results []run.Result, refusal error) {
	var err error
	current, startedAt, r := g.registry.Load(), time.Now(), run.Run{Config: g.runConfig, File: file}
	if len(file.Transfers) == 1 && len(file.Refusals) == 0 && (file.Details == nil || g.hasRecentReaders(current, startedAt)) && current.prepareTransfers(file, []int{0}) == nil {
		r.Results = make([]run.Result, 1)
		var endTurn func()
		if r.Results[0], endTurn, err = g.payments.submitWithTurn(ctx, file); turn == nil {
			endTurn()
		} else {
			turn.end = endTurn
		}
		err = cmp.Or(err, g.recognizeResentPayments(ctx, &r))
	} else if refusal, err = g.checkAndSend(ctx, &r, startedAt); refusal != nil {
		return nil, refusal
	}
	err = cmp.Or(err, r.ExplainRejectedResends(ctx))
	results = r.Results
	for index := range results {
		result := &results[index]
		if file.Message == nil || result.Status != types.StatusSettled {
			result.BuildReceipt() // A status report of a settled payment needs none.
		}
		// An expiry is final only for this gateway's signature.
		if !result.Status.HasReceipt() && result.Status != run.StatusRefused && result.Reason == "" {
			*result = newUnknownResult(err)
		}
	}
	g.confirmOpenResults(ctx, results, startedAt)
	return results, nil
}

// checkAndSend looks the payments up first, so a repeat gets its outcome even if it could not be sent now.
func (g *Gateway) checkAndSend(ctx context.Context, r *run.Run, requestTime time.Time) (refusal, err error) {
	r.ResolveConflicts = func() error { return g.recognizeResentPayments(ctx, r) }
	err = r.CheckFile(ctx)
	if withholdRefusedPayments(r); err != nil || len(r.RemainingIndexes) == 0 {
		return nil, err
	}
	if refusal, err = g.prepareRemaining(ctx, r, requestTime); refusal != nil && isDivisible(r.File) {
		refuseUnpreparedPayments(r, g.registry.Load())
	} else if refusal != nil || err != nil {
		return refusal, err
	}
	err = g.signer.sendInParts(r.Transfers, r.RemainingIndexes, func(indexes []int) error {
		part := *r
		part.RemainingIndexes = indexes
		return part.SendLatest(ctx, g.signer.bindContext(ctx))
	})
	return nil, cmp.Or(err, r.ResolveConflicts())
}

// prepareRemaining refuses a transfer only by a registry that is later than the request.
func (g *Gateway) prepareRemaining(ctx context.Context, r *run.Run, requestTime time.Time) (refusal, _ error) {
	current, err := g.waitForRegistry(ctx, func(current *registry) bool { return g.hasRecentReaders(current, requestTime) })
	if err != nil || current.prepareTransfers(r.File, r.RemainingIndexes) == nil {
		return nil, err
	}
	if current, err = g.waitForLaterRegistry(ctx, requestTime); err != nil {
		return nil, err
	}
	return current.prepareTransfers(r.File, r.RemainingIndexes), nil
}

// reasonOutcomeUnknown is the reason of the status unknown for something that may have been sent.
const reasonOutcomeUnknown = "outcome_unknown"

func newUnknownResult(cause error) run.Result {
	result := run.Result{Status: types.StatusUnknown, Reason: reasonOutcomeUnknown, Cause: errors.New("repeat the request")}
	if cause != nil {
		// Formatting drops the chain, in which a node's unproven refusal would pass for the request's.
		result.Cause = errors.New("repeat the request: " + cause.Error())
	}
	return result
}

// settleItem is settleFile for a transfer without details.
func (g *Gateway) settleItem(ctx context.Context, item types.Transfer) (run.Result, error) {
	results, err := g.settleFile(ctx, payment.NewSignedFile([]types.Transfer{item}, nil), nil)
	if err != nil {
		return run.Result{}, err
	}
	return results[0], nil
}

// listOpenReceipts returns the receipts of the open results, and a function that records the final one for an index among them.
func (g *Gateway) listOpenReceipts(results []run.Result) (receipts []*types.Receipt, recordFinal func(position int, final *types.Receipt)) {
	var indexes []int
	for index := range results {
		if results[index].Status.IsOpen() {
			indexes, receipts = append(indexes, index), append(receipts, results[index].Receipt)
		}
	}
	return receipts, func(position int, final *types.Receipt) {
		results[indexes[position]] = g.runConfig.ConvertReceipt(final)
	}
}

// confirmOpenResults replaces each open result whose payment had ended at requestTime. It is unknown if no current block shows that.
func (g *Gateway) confirmOpenResults(ctx context.Context, results []run.Result, requestTime time.Time) {
	receipts, recordFinal := g.listOpenReceipts(results)
	if err := g.config.Client.ConfirmOpenReceipts(ctx, receipts, requestTime, recordFinal); err != nil {
		for index := range results {
			if results[index].Status.IsOpen() {
				results[index] = newUnknownResult(err)
			}
		}
	}
}

// waitForFinalResults replaces each open result whose payment ends before ctx does.
func (g *Gateway) waitForFinalResults(ctx context.Context, results []run.Result) {
	if receipts, recordFinal := g.listOpenReceipts(results); len(receipts) > 0 {
		// After an error, the open results are still the latest that are known.
		_ = g.config.Client.WaitForFinalReceipts(ctx, receipts, recordFinal)
	}
}

// lookUpPayment returns the latest result of name, which must be valid.
func (g *Gateway) lookUpPayment(ctx context.Context, name paymentName) (run.Result, error) {
	if g.registry.Load().members[name.payer] == nil {
		// A node would refuse the lookups of the whole batch. The member may also be newer than the registry.
		results, err := g.lookUpNames(ctx, []paymentName{name})
		return results[0], err
	}
	return g.lookups.submitInput(ctx, name)
}

func (g *Gateway) lookUpBatch(names []paymentName) ([]run.Result, error) {
	ctx, cancel := g.limitDuration(g.lifetime)
	defer cancel()
	return g.lookUpNames(ctx, names)
}

func (g *Gateway) lookUpNames(ctx context.Context, names []paymentName) ([]run.Result, error) {
	indexesByPayer, results := map[string][]int{}, slices.Repeat([]run.Result{{Status: types.StatusUnknown}}, len(names))
	for index, name := range names {
		indexesByPayer[name.payer] = append(indexesByPayer[name.payer], index)
	}
	var group errgroup.Group
	for payer, indexes := range indexesByPayer {
		group.Go(func() error {
			config, ids := g.runConfig, make([]string, len(indexes))
			for position, index := range indexes {
				ids[position] = names[index].id
			}
			config.Member = payer
			found, err := config.LookUpResults(ctx, ids)
			for position := 0; position < len(found) && err == nil; position++ {
				results[indexes[position]] = found[position]
			}
			return err
		})
	}
	return results, group.Wait()
}

// requireVersion5 keeps an item of an extended kind out of the batches of a network that cannot have it.
func (g *Gateway) requireVersion5(ctx context.Context) error {
	activation, err := g.config.Client.GetVersion5Activation(ctx)
	if err == nil && !activation.IsActive {
		return client.NewProblem(client.CodeWrongFormat, "%v", types.ErrLegacyKind)
	}
	return err
}

// getPollDelay returns the interval at which a request asks a node again for something that a new block may have.
func (g *Gateway) getPollDelay() time.Duration {
	const pollsPerSlot, minDelay = 40, 10 * time.Millisecond
	return max(g.config.Genesis.SlotDuration()/pollsPerSlot, minDelay)
}
