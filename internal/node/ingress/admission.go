package ingress

import (
	"context"
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/types"
)

const (
	// maxHistoryChecks bounds how often new blocks make a submission repeat its
	// check. Only a node that is catching up reaches it.
	maxHistoryChecks = 8
	// publicationTimeout bounds the wait for history to publish a block that the ledger has committed.
	publicationTimeout = 250 * time.Millisecond
)

var (
	errMempoolFull      = apitypes.NewProblem(apitypes.CodeOverloaded, "the node's transaction queue for this member is full")
	errKeeperlessMember = apitypes.NewProblem(apitypes.CodeHistoryIncomplete, "%v", mempool.ErrNoKeeper)
	errCatchingUp       = apitypes.NewProblem(apitypes.CodeNotReady, "the node is catching up")
)

// Submit admits encoded transactions, and waits at most wait for their final
// statuses. It retains encoded. After an error, any of them may have been accepted.
func (in *Ingress) Submit(ctx context.Context, encoded [][]byte, wait time.Duration) (*apitypes.SubmitResponse, error) {
	s, err := parseSubmission(encoded, apitypes.ParseTransaction)
	if err == nil {
		s.waitsForFinality = wait > 0
		err = in.queue.push(s)
	}
	if err == nil {
		err = <-s.admitted
	}
	if err == nil {
		in.waitingCount.Add(1)
		err = in.waitForAnswers(ctx, s, time.Now().Add(wait))
		in.waitingCount.Add(-1)
	}
	if err != nil {
		return nil, err
	}
	return in.buildResponse(s)
}

// SubmitInline is Submit with no queue and no wait, for a caller that does not run Run.
func (in *Ingress) SubmitInline(ctx context.Context, encoded [][]byte) (*apitypes.SubmitResponse, error) {
	s, err := parseSubmission(encoded, apitypes.ParseTransaction)
	if err != nil {
		return nil, err
	}
	in.screenTransactions(group{s})
	if err := in.admitSubmissions(ctx, group{s}); err != nil {
		return nil, err
	}
	return in.buildResponse(s)
}

// screenTransactions refuses the transactions that exceed a quota or have invalid signatures.
func (in *Ingress) screenTransactions(submissions group) {
	in.refuseOverQuota(submissions)
	in.refuseKeeperless(submissions)
	batch := ed25519.AcquireBatch()
	defer batch.Release()
	unverified := submissions.listOpen()
	for _, transaction := range unverified {
		batch.Add(transaction.raw.Key, transaction.raw.Signature(), in.signingPrefix, transaction.raw.Body())
	}
	for _, index := range batch.FindInvalid() {
		unverified[index].problem = apitypes.NewProblem(apitypes.CodeInvalidSignature,
			"the signature is not valid for key %v on the network with genesis hash %v: the transaction was changed, or signed for another network", *unverified[index].raw.Key, in.genesisHash)
	}
}

// admitSubmissions checks the IDs, forwards the new transactions and registers them as
// pending. It starts again if a block is finalized in between, so that every
// block is seen either by the history check or by the pending table.
func (in *Ingress) admitSubmissions(ctx context.Context, submissions group) error {
	for range maxHistoryChecks {
		submissions.replaceStateRefusals(nil)
		at, err := in.checkHistory(ctx, submissions)
		if err != nil {
			return err
		}
		err = in.forwardNew(ctx, submissions, at)
		if err == nil && in.confirmRefusals(ctx, submissions, at) && in.pending.register(submissions, at) {
			in.detachStalledItems(submissions)
			return nil
		}
		if err != nil && !errors.Is(err, mempool.ErrStaleCheck) {
			return err
		}
	}
	return errCatchingUp
}

// confirmRefusals returns false if the admission must start again. The ledger commits a block before history
// publishes it, so a refusal may rest on a block after at, which may contain the refused transaction.
func (in *Ingress) confirmRefusals(ctx context.Context, submissions group, at apitypes.AtBlock) bool {
	ledgerHeight := in.config.Ledger.Registry().Height
	if ledgerHeight <= at.Height || !slices.ContainsFunc(submissions, (*submission).hasStateRefusal) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, publicationTimeout)
	defer cancel()
	if in.config.History.WaitForHeight(ctx, ledgerHeight) == nil {
		return false
	}
	submissions.replaceStateRefusals(errCatchingUp)
	return true
}

// checkHistory sets the outcomes of the items whose IDs have one, and returns the last block that it covered.
func (in *Ingress) checkHistory(ctx context.Context, submissions group) (apitypes.AtBlock, error) {
	undecided := submissions.listUndecided()
	undecided = appendSecondaryIDs(undecided)
	result, err := in.searchHistory(ctx, searchedIDs{listItemDigests(undecided), func(index int) ([]byte, uint64) {
		return undecided[index].transaction.raw.Member, undecided[index].unusedHeight
	}})
	if err != nil {
		return result.at, err
	}
	outcomes, err := in.readOutcomes(ctx, &result)
	if err != nil {
		return result.at, err
	}
	for _, index := range result.unknownIndexes {
		undecided[index].transaction.problem = result.unknownProblem
	}
	for index, height := range result.prunedHeights {
		undecided[index].markPruned(height)
	}
	for index, stored := range outcomes {
		item := undecided[index]
		item.outcome = outcome{block: &outcomeBlock{finality: stored.Finality}, index: stored.Position.Index, code: stored.Code}
		item.stored, item.pending, item.transaction.hasKnownID = stored, nil, true
	}
	for index, item := range undecided {
		if _, isPruned := result.prunedHeights[index]; !isPruned && item.stored == nil {
			item.unusedHeight = result.at.Height
		}
	}
	return result.at, nil
}

// forwardNew passes to the mempool the valid transactions that have only new
// IDs. One with a known ID must not go: execution may have forgotten that ID.
func (in *Ingress) forwardNew(ctx context.Context, submissions group, at apitypes.AtBlock) error {
	open := submissions.listOpen()
	selected, raws := open[:0], make([]*mempool.Transaction, 0, len(open))
	// The block time corrects a local clock that is behind.
	now := slices.MaxFunc([]time.Time{in.config.Now(), at.BlockTime}, time.Time.Compare)
	for _, transaction := range open {
		if transaction.hasKnownID || at.BlockTime.After(transaction.raw.Expiry) {
			continue
		}
		transaction.problem = in.checkTransaction(&transaction.raw.RawTransaction, at, now)
		if transaction.problem == nil {
			selected, raws = append(selected, transaction), append(raws, transaction.raw)
		}
	}
	if len(raws) == 0 {
		return nil
	}
	verdicts, err := in.config.Node.AddTransactions(ctx, raws, at.Height)
	if err != nil {
		return err
	}
	for index, verdict := range verdicts {
		switch {
		case verdict == nil || errors.Is(verdict, mempool.ErrExpired):
			// Only the pending table, which follows block time, declares an expiry.
			selected[index].isForwarded = true
		case errors.Is(verdict, mempool.ErrNoKeeper):
			selected[index].problem = errKeeperlessMember
		case errors.Is(verdict, mempool.ErrFull):
			selected[index].problem = in.selectOverloadProblem(errMempoolFull)
		default:
			return verdict
		}
	}
	return nil
}

// checkTransaction checks the expiry window, and the member, key and accounts.
func (in *Ingress) checkTransaction(raw *types.RawTransaction, at apitypes.AtBlock, now time.Time) *apitypes.Problem {
	if raw.Expiry.Sub(now) > types.MaxTransactionLifetime+in.config.Genesis.SlotDuration() {
		return apitypes.NewProblem(apitypes.CodeExpiryTooFar, "expiry %s is more than %v after the node's time %s",
			raw.Expiry.Format(time.RFC3339), types.MaxTransactionLifetime, now.UTC().Format(time.RFC3339))
	}
	err := in.config.Ledger.CheckTransaction(*raw)
	if err == nil {
		return nil
	}
	if _, isStale := in.GetFinalityAge(at.BlockTime, in.config.Now()); isStale {
		return apitypes.NewProblem(apitypes.CodeNotReady, "%v at height %d, but the node's finality is stale", err, at.Height)
	}
	return DescribeLedgerError(err)
}

// IsStateRefusal reports whether problem, which may be nil, is a refusal that a later block can make untrue.
func IsStateRefusal(problem *apitypes.Problem) bool {
	return problem != nil && slices.Contains([]apitypes.Code{
		apitypes.CodeUnknownMember, apitypes.CodeUnknownAccount, apitypes.CodeUnauthorizedKey,
		apitypes.CodeInvalidTransaction, apitypes.CodeExpiryTooFar, apitypes.CodeWrongFormat,
	}, problem.Code)
}

// DescribeLedgerError returns the problem for an error of a ledger read or check.
func DescribeLedgerError(err error) *apitypes.Problem {
	code := apitypes.CodeInvalidTransaction
	switch {
	case errors.Is(err, ledger.ErrUnknownMember):
		code = apitypes.CodeUnknownMember
	case errors.Is(err, ledger.ErrUnknownAccount):
		code = apitypes.CodeUnknownAccount
	case errors.Is(err, ledger.ErrUnauthorizedKey):
		code = apitypes.CodeUnauthorizedKey
	case errors.Is(err, ledger.ErrWrongFormat):
		code = apitypes.CodeWrongFormat
	}
	return apitypes.NewProblem(code, "%v", err)
}
