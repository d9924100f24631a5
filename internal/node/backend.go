package node

import (
	"context"

	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// AddTransactions implements ingress.Node.
func (n *node) AddTransactions(ctx context.Context, transactions []*mempool.Transaction, checkedHeight uint64) ([]error, error) {
	return callOnLoop(ctx, n.loop, wire.PriorityBlock, func(respond func([]error)) {
		respond(n.replica.Pool.AddPrepared(transactions, checkedHeight))
	})
}

// SubmitEvidence implements api.Node.
func (n *node) SubmitEvidence(ctx context.Context, sender string, votes []types.Aggregate, evidence []types.Evidence) ([]enforcer.Verdict, error) {
	return callOnLoop(ctx, n.loop, wire.PriorityBackground, func(respond func([]enforcer.Verdict)) {
		n.replica.Enforcer.Submit(sender, votes, evidence, respond)
	})
}

// SubmitForkReport implements api.Node.
func (n *node) SubmitForkReport(ctx context.Context, report *types.ForkReport) (isHalted bool, refusal, err error) {
	type verdict struct {
		isHalted bool
		refusal  error
	}
	result, err := callOnLoop(ctx, n.loop, wire.PriorityBackground, func(respond func(verdict)) {
		forks := n.replica.Forks
		forks.ExamineReport(report, func(refusal error) { respond(verdict{forks.HasVerifiedHalt(), refusal}) })
	})
	return result.isHalted, result.refusal, err
}
