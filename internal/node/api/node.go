package api

import (
	"context"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// Node is what the API needs from the replica's loop. Its methods are called concurrently.
type Node interface {
	// GetStatus returns the latest published status. Every request calls it, so
	// it must not wait for the loop.
	GetStatus() apitypes.ReplicaStatus
	// GetSuspectedHeight returns the first block that a fork may dispute which peers
	// claim and the node has not verified, or 0. It is meaningless after a halt.
	GetSuspectedHeight() uint64
	// GetForkReport returns nil if the node has seen no fork.
	GetForkReport() *types.ForkReport
	// SubmitEvidence calls enforcer.Submit on the loop and waits for its verdicts.
	SubmitEvidence(ctx context.Context, sender string, votes []types.Aggregate, evidence []types.Evidence) ([]enforcer.Verdict, error)
	// SubmitForkReport calls forkwatch.ExamineReport on the loop. refusal is its error.
	SubmitForkReport(ctx context.Context, report *types.ForkReport) (isHalted bool, refusal, err error)
}

// VoteLog is the reading side of voteindex.Log.
type VoteLog interface {
	ReadVotes(cursor uint64, limit int) (votes []voteindex.LoggedVotes, next uint64, err error)
	WaitForVotes(ctx context.Context, cursor uint64) error
}
