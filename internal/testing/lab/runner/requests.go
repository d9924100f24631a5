package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/scenario"
	"marlowe.example/marrow/types"
)

const maxConcurrentSubmissions = 1024

// sendRequests performs a step that consists of API requests, and records it as a fault.
func (r *runner) sendRequests(ctx context.Context, step *scenario.Step, submissions []record.Submission) (err error) {
	if step.BlocksBeforePayout > 0 {
		if err := r.waitForPayoutDistance(ctx, step); err != nil {
			return err
		}
	}
	if step.Conflict == scenario.ConflictChain {
		if submissions, err = r.buildChainConflicts(ctx, step); err != nil {
			return err
		}
	}
	begin := time.Now()
	defer func() { r.recordFault(step, record.NewTime(begin), record.Now()) }()
	if step.Action == record.ActionConfirm {
		return r.forEachTarget(step, func(node *managedNode) error { return r.confirmUntilActive(ctx, node) })
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSubmissions)
	for index, submission := range submissions {
		devnet.SleepFor(ctx, time.Until(begin.Add(step.For.Duration/time.Duration(len(submissions))*time.Duration(index))))
		group.Go(func() error { return r.submitEvidence(ctx, step, index, submission) })
	}
	if !step.Action.ShowsVotes() {
		for validator := range r.findValidators(step.TargetNodes).All() {
			group.Go(func() error { return r.submitOperation(ctx, step, validator) })
		}
	}
	return group.Wait()
}

// tryPeers calls try on the step's peers in rotation, from firstPosition on, until it succeeds.
func tryPeers(ctx context.Context, step *scenario.Step, firstPosition int, try func(nodeIndex int) error) error {
	position := firstPosition - 1
	return devnet.WaitUntil(ctx, func() error {
		position++
		return try(step.PeerNodes[position%len(step.PeerNodes)])
	})
}

func (r *runner) waitForPayoutDistance(ctx context.Context, step *scenario.Step) error {
	validator := r.network.Nodes[step.TargetNodes[0]].Index
	return tryPeers(ctx, step, 0, func(nodeIndex int) error {
		list, err := r.clients[nodeIndex].ListValidators(ctx)
		if err != nil {
			return err
		}
		if payoutHeight := list.Validators[validator].PayoutHeight; payoutHeight == 0 || list.Height+step.BlocksBeforePayout < payoutHeight {
			return fmt.Errorf("validator %d has payout height %d at height %d", validator, payoutHeight, list.Height)
		}
		return nil
	})
}

func (r *runner) submitEvidence(ctx context.Context, step *scenario.Step, index int, submission record.Submission) error {
	return tryPeers(ctx, step, index, func(nodeIndex int) (err error) {
		sent := record.Now()
		submission.Response, err = r.clients[nodeIndex].SubmitEvidence(ctx, submission.Request)
		submission.Exchange = record.NewExchange(nodeIndex, sent, err)
		record.Submissions.Append(r.session.Writer, submission)
		if submission.IsForged {
			return nil
		}
		return err
	})
}

func (r *runner) submitOperation(ctx context.Context, step *scenario.Step, validator types.NodeID) (err error) {
	operation := types.Operation{ID: fmt.Sprintf("%s-%d", step.Action, slices.Index(r.plan.Steps, step)), Kind: types.OperationWithdraw, Node: validator}
	if step.Action == record.ActionDeposit {
		operation.Kind = types.OperationDeposit
	}
	if step.Amount != "" {
		if operation.Amount, err = types.ParseAmount(step.Amount, r.network.Genesis.Decimals); err != nil {
			return err
		}
	}
	transaction := types.Transaction{Member: r.network.Members[validator].Name, Expiry: time.Now().Add(client.DefaultLifetime), Operation: &operation}
	return tryPeers(ctx, step, int(validator), func(nodeIndex int) error {
		sent := record.Now()
		outcomes, err := r.clients[nodeIndex].Execute(ctx, r.session.Generator.MemberKeys[validator], &transaction)
		attempt := record.NewOperation(record.NewExchange(nodeIndex, sent, err), &transaction, outcomes)
		record.Operations.Append(r.session.Writer, attempt)
		if err == nil && attempt.Outcome.Status != types.StatusSettled {
			r.Progress.Printf("%s of validator %d did not settle: %+v", step.Action, validator, attempt.Outcome)
		}
		return err
	})
}
