package ingress

import (
	"context"
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/mempool"
	"marlowe.example/marrow/types"
)

const (
	// maxHistoryChecks bounds how often new blocks make a submission repeat its
	// check. Only a node that is catching up reaches it.
	maxHistoryChecks = 8
)

var (
	errMempoolFull = apitypes.NewProblem(apitypes.CodeOverloaded, "the node's transaction queue for this member is full")
	errCatchingUp  = apitypes.NewProblem(apitypes.CodeNotReady, "the node is catching up")
)

// Submit admits encoded transactions, and waits at most wait for their final
// statuses. It retains encoded. After an error, any of them may have been accepted.
func (in *Ingress) Submit(ctx context.Context, encoded [][]byte, wait time.Duration) (*apitypes.SubmitResponse, error) {
	s, err := in.authenticate(ctx, encoded)
	if err != nil {
		return nil, err
	}
	if err := in.admit(ctx, s); err != nil {
		return nil, err
	}
	in.pending.waitForOutcomes(ctx, s, wait)
	return in.buildResponse(s)
}

// authenticate parses the transactions and refuses those with invalid signatures.
func (in *Ingress) authenticate(ctx context.Context, encoded [][]byte) (*submission, error) {
	if err := in.signatureWorkers.Acquire(ctx); err != nil {
		return nil, err
	}
	defer in.signatureWorkers.Release()
	s, err := parseSubmission(encoded)
	if err != nil {
		return nil, err
	}
	if err := in.refuseOverQuota(s); err != nil {
		return nil, err
	}

	batch := ed25519.AcquireBatch()
	defer batch.Release()
	unverified := slices.AppendSeq(make([]*transaction, 0, len(encoded)), s.listOpen())
	for _, transaction := range unverified {
		batch.Add(transaction.raw.Key, transaction.raw.Signature(), in.signingPrefix, transaction.raw.Body())
	}
	for _, index := range batch.FindInvalid() {
		unverified[index].problem = apitypes.NewProblem(apitypes.CodeInvalidSignature,
			"the signature is not valid for key %v on the network with genesis hash %v: the transaction was changed, or signed for another network", *unverified[index].raw.Key, in.genesisHash)
	}
	return s, nil
}

// refuseOverQuota refuses, before their signature checks, the transactions that
// the mempool would refuse. A repeat passes, so that its sender gets its outcome.
func (in *Ingress) refuseOverQuota(s *submission) error {
	if !in.IsMempoolFull() {
		return nil
	}
	transactions, digests := in.pending.listOverQuota(s, in.config.Quota)
	if len(transactions) == 0 {
		return nil
	}
	positions, _, err := in.config.History.FindOutcomes(digests)
	for index, position := range positions {
		if !position.HasOutcome() {
			transactions[index].problem = errMempoolFull
		}
	}
	return err
}

// admit checks the IDs, forwards the new transactions and registers them as
// pending. It starts again if a block is finalized in between, so that every
// block is seen either by the history check or by the pending table.
func (in *Ingress) admit(ctx context.Context, s *submission) error {
	for range maxHistoryChecks {
		if err := in.checkHistory(ctx, s); err != nil {
			return err
		}
		err := in.forwardNew(ctx, s)
		if err == nil && in.pending.register(s) {
			return nil
		}
		if err != nil && !errors.Is(err, mempool.ErrStaleCheck) {
			return err
		}
	}
	return errCatchingUp
}

// checkHistory sets the outcomes of the items whose IDs have one.
func (in *Ingress) checkHistory(ctx context.Context, s *submission) error {
	undecided, digests := make([]*item, 0, len(s.items)), make([]types.IDDigest, 0, len(s.items))
	for index := range s.items {
		if item := &s.items[index]; item.isUndecided() {
			undecided, digests = append(undecided, item), append(digests, item.digest)
		}
	}
	result, err := in.searchHistory(ctx, digests, func(index int) []byte { return undecided[index].transaction.raw.Member })
	if err != nil {
		return err
	}
	outcomes, err := in.readOutcomes(&result)
	if err != nil {
		return err
	}
	for index, height := range result.prunedHeights {
		undecided[index].transaction.problem = newPrunedProblem(string(undecided[index].id), height)
	}
	for index, stored := range outcomes {
		item := undecided[index]
		item.outcome = outcome{block: &outcomeBlock{finality: stored.Finality}, index: stored.Position.Index, code: stored.Code}
		item.stored, item.transaction.hasKnownID = stored, true
	}
	s.at = result.at
	return nil
}

// forwardNew passes to the mempool the valid transactions that have only new
// IDs. One with a known ID must not go: execution may have forgotten that ID.
func (in *Ingress) forwardNew(ctx context.Context, s *submission) error {
	selected, raws := make([]*transaction, 0, len(s.transactions)), make([]types.RawTransaction, 0, len(s.transactions))
	// The block time corrects a local clock that is behind.
	now := slices.MaxFunc([]time.Time{in.config.Now(), s.at.BlockTime}, time.Time.Compare)
	for transaction := range s.listOpen() {
		if transaction.hasKnownID || s.at.BlockTime.After(transaction.raw.Expiry) {
			continue
		}
		if transaction.problem = in.checkTransaction(&transaction.raw, s.at, now); transaction.problem == nil {
			selected, raws = append(selected, transaction), append(raws, transaction.raw)
		}
	}
	if len(raws) == 0 {
		return nil
	}
	// A client that disconnects must not leave a forwarded transaction unregistered.
	verdicts, err := in.config.Node.AddTransactions(context.WithoutCancel(ctx), raws, s.at.Height)
	if err != nil {
		return err
	}
	for index, verdict := range verdicts {
		switch {
		case verdict == nil || errors.Is(verdict, mempool.ErrExpired):
			// Only the pending table, which follows block time, declares an expiry.
			selected[index].isForwarded = true
		case errors.Is(verdict, mempool.ErrFull):
			selected[index].problem = errMempoolFull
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
	}
	return apitypes.NewProblem(code, "%v", err)
}
