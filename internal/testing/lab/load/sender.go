package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

var errNotSent = fmt.Errorf("not sent: %d requests are open", maxOpenRequests)

// sendUntilFinal signs transactions, passes them to Submitters[nodePosition] and records each of its requests.
// With isUnsent it only records them.
func (g *Generator) sendUntilFinal(
	ctx context.Context, scheduled record.Time, nodePosition int, transactions []*transaction, isUnsent bool,
) {
	submitter := &g.Submitters[nodePosition]
	request := record.Request{Scheduled: scheduled, FirstNode: submitter.nodes[0], IsUnsent: isUnsent}
	var recorder sync.WaitGroup
	defer recorder.Wait()
	// On another goroutine, a slow disk does not delay this send.
	recorder.Go(func() { g.recordTransactions(transactions) })
	if request.IsUnsent {
		request.Exchange = record.NewExchange(request.FirstNode, record.Now(), errNotSent)
		g.recordRequest(request, transactions, make([]client.Result, len(transactions)))
		return
	}
	for _, t := range transactions {
		// An error leaves the newest format, and the submission reports the failure of the node.
		_ = submitter.client.SelectFormat(ctx, &t.Transaction)
		g.signTransaction(t)
	}
	unfinished := g.submitTransactions(ctx, submitter, request, transactions)
	if slices.ContainsFunc(unfinished, func(t *transaction) bool { return t.hasWrongFormat }) {
		for _, t := range unfinished {
			t.UsesLegacyFormat = t.UsesLegacyFormat != t.hasWrongFormat
			g.signTransaction(t)
		}
		request.Attempt++
		unfinished = g.submitTransactions(ctx, submitter, request, unfinished)
	}
	for interval := g.Profile.RetryInterval.Duration; interval > 0 && len(unfinished) > 0; {
		if request.Attempt++; request.Attempt == g.Profile.MaxAttempts || !devnet.SleepFor(ctx, interval) {
			break
		}
		unfinished = g.submitTransactions(ctx, submitter, request, unfinished)
	}
	for _, t := range unfinished {
		g.accounts.markUncertain(t.Transfers)
	}
}

// submitTransactions makes one call of the client, and returns the valid transactions without a final answer.
func (g *Generator) submitTransactions(
	ctx context.Context, submitter *Submitter, request record.Request, transactions []*transaction,
) []*transaction {
	encoded := make([][]byte, len(transactions))
	for index, t := range transactions {
		encoded[index] = t.encoded
	}
	var hasSent atomic.Bool
	tracedCtx := client.WithSubmitTrace(ctx, func(attempt *client.SubmitAttempt) {
		hasSent.Store(true)
		g.recordAttempt(ctx, request, submitter.nodes[attempt.NodeIndex], attempt, transactions)
	})
	if results, err := submitter.client.SubmitAndWait(tracedCtx, encoded...); !hasSent.Load() {
		request.Exchange = record.NewExchange(request.FirstNode, record.Now(), err)
		g.recordRequest(request, transactions, results)
	}
	needsNoRetry := func(t *transaction) bool { return t.isFinished || t.isInvalid() }
	return slices.DeleteFunc(slices.Clone(transactions), needsNoRetry)
}

func (g *Generator) signTransaction(t *transaction) {
	genesisHash, keyIndex := g.genesisHash, g.accounts.memberIndexes[t.Member]
	switch t.kind {
	case record.KindWrongNetwork:
		genesisHash[0]++
	case record.KindWrongKey:
		keyIndex = (keyIndex + 1) % len(g.MemberKeys)
	}
	var err error
	if t.hasCopy || t.kind == record.KindWrongNetwork {
		t.encoded, err = t.Sign(genesisHash, g.MemberKeys[keyIndex])
	} else {
		t.encoded, err = g.signers[keyIndex].signTransaction(&t.Transaction)
	}
	if err != nil {
		g.ReportProblem(fmt.Errorf("sign transaction %d: %w", t.sequence, err))
	} else if t.kind == record.KindBadSignature {
		t.encoded[len(t.encoded)-1-int(t.sequence)%len(t.Signature)] ^= 1
	}
}

func (g *Generator) recordAttempt(
	ctx context.Context, request record.Request, node int, attempt *client.SubmitAttempt, transactions []*transaction,
) {
	sent := make([]*transaction, len(attempt.TransactionIndexes))
	for position, index := range attempt.TransactionIndexes {
		sent[position] = transactions[index]
	}
	request.Attempt += attempt.RetryCount
	request.Exchange = g.finishExchange(node, record.NewTime(attempt.SentAt), attempt.Err)
	var opened []*openPayment
	for position, answer := range g.recordRequest(request, sent, attempt.Results) {
		sent[position].hasWrongFormat = answer.Refusal == client.CodeWrongFormat
		if sent[position].isFinished = answer.IsFinal(); answer.IsFinal() {
			g.applyResult(&request, sent[position], &attempt.Results[position])
			opened = g.appendOpenPayments(opened, sent[position], attempt.Results[position].Outcomes)
		}
	}
	if len(opened) > 0 {
		g.startFinalWaits(ctx, request, opened)
	}
}

// checkResponse reports err if it shows a response that no correct node gives. In a fork, a client that has followed
// one branch into a later era must refuse the proofs of the other, so the checker judges those errors.
func (g *Generator) checkResponse(node int, subject string, err error) {
	switch {
	case !errors.Is(err, client.ErrInvalidResponse):
	case g.ExpectsFork && (errors.Is(err, types.ErrConflictingFinality) || errors.Is(err, verify.ErrPrecedingEra)):
		record.RefusedProofs.Append(g.Writer, record.RefusedProof{Time: record.Now(), Node: node, Error: err.Error()})
	default:
		g.ReportProblem(fmt.Errorf("%s: %w", subject, err))
	}
}

func (g *Generator) finishExchange(node int, sent record.Time, err error) record.Exchange {
	if err != nil {
		g.checkResponse(node, fmt.Sprint("node ", node), err)
	}
	return record.NewExchange(node, sent, err)
}

// applyResult adds a final result to the expected balances.
func (g *Generator) applyResult(request *record.Request, t *transaction, result *client.Result) {
	isSettled := slices.ContainsFunc(result.Outcomes, func(outcome client.Outcome) bool { return outcome.Status == types.StatusSettled })
	refusal := cmp.Or(result.Error, result.Refusal)
	if refusal == nil {
		refusal = result.Outcomes[0].Error
	}
	switch {
	case t.isInvalid():
		if isSettled {
			g.ReportProblem(fmt.Errorf("node %d settled transaction %d of kind %s", request.Node, t.sequence, t.kind))
		}
	case t.kind == record.KindRepeatedReference && result.Outcomes != nil && result.Outcomes[0].IsDuplicatePayment():
	case refusal != nil && t.kind != record.KindConflict:
		g.ReportProblem(fmt.Errorf("node %d refused the valid transaction %d: %w", request.Node, t.sequence, refusal))
	case refusal != nil && request.Attempt > 0:
		// The node of an earlier attempt may have accepted it.
		g.accounts.markUncertain(t.Transfers)
	case isSettled && t.kind != record.KindResolution && t.isApplied.CompareAndSwap(false, true):
		for index := range result.Outcomes {
			if result.Outcomes[index].Status == types.StatusSettled {
				g.accounts.applyTransfer(&t.Transfers[index])
			}
		}
	}
}

func (g *Generator) recordTransactions(transactions []*transaction) {
	lines := make([]record.Transaction, len(transactions))
	transfers := make([]record.Transfer, 0, len(lines))
	for index, t := range transactions {
		firstIndex := len(transfers)
		for _, transfer := range t.Transfers {
			transfers = append(transfers, record.Transfer(transfer))
		}
		lines[index] = record.Transaction{
			Sequence: t.sequence, Kind: t.kind, Expiry: record.NewTime(t.Expiry), IsAtomic: t.IsAtomic,
			Transfers: transfers[firstIndex:],
		}
	}
	record.Transactions.Append(g.Writer, lines...)
}

func (g *Generator) recordRequest(request record.Request, transactions []*transaction, results []client.Result) []record.Answer {
	request.Answers, request.BlockHashes = make([]record.Answer, len(transactions)), map[uint64]types.Hash{}
	firstRuns := make([]record.OutcomeRun, len(transactions))
	for index, t := range transactions {
		answer, result := &request.Answers[index], &results[index]
		answer.Outcomes = firstRuns[index : index : index+1]
		answer.Sequence, answer.Kind, answer.TransferCount = t.sequence, t.kind, len(t.Transfers)
		if refusal := cmp.Or(result.Error, result.Refusal); refusal != nil {
			answer.Refusal = refusal.Code
			continue
		}
		for outcomeIndex := range result.Outcomes {
			outcome := &result.Outcomes[outcomeIndex]
			answer.AddOutcome(record.NewOutcome(outcome))
			if _, isKnown := request.BlockHashes[outcome.Height]; !isKnown && outcome.HasReceipt() {
				request.BlockHashes[outcome.Height] = g.recordProof(request.Node, outcome.Receipt().Finality)
			}
		}
	}
	record.Requests.Append(g.Writer, request)
	return request.Answers
}

type proofKey struct {
	provenHash    types.Hash
	lastSignature bls.Signature
}

// recordProof records a verified proof once, and returns the hash of the proven block.
func (g *Generator) recordProof(node int, proof *types.FinalityProof) types.Hash {
	key := proofKey{provenHash: proof.ProvenHeader().Hash()}
	// A block that a later one commits to needs no certificate.
	if count := len(proof.Certificates); count > 0 {
		key.lastSignature = proof.Certificates[count-1].Signature
	}
	if _, isRecorded := g.recordedProofs.LoadOrStore(key, proof.ProvenHeader().Height); !isRecorded {
		record.Proofs.Append(g.Writer, record.Proof{Time: record.Now(), Node: node, Finality: proof})
	}
	return key.provenHash
}

// FindHighestReceiptHeight returns the highest height of a receipt so far, or 0.
func (g *Generator) FindHighestReceiptHeight() (height uint64) {
	for _, provenHeight := range g.recordedProofs.Range {
		height = max(height, provenHeight.(uint64))
	}
	return height
}
