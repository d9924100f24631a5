package runner

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/scenario"
	"marlowe.example/marrow/types"
)

const (
	// No run reaches the rounds from firstUnusedRound on, so a vote there
	// conflicts with none that the validator's node signs.
	firstUnusedRound  = 1 << 48
	lastUnusedRound   = 1 << 49
	recordsPerRequest = 8
)

// newConflictingLink returns a link that conflicts with that of every other variant.
func newConflictingLink(conflict string, variant int) types.Link {
	link := types.Link{Source: types.Checkpoint{Round: firstUnusedRound}, Target: types.Checkpoint{Round: lastUnusedRound}}
	link.Target.Hash = sha256.Sum256(fmt.Append(nil, variant))
	if conflict == scenario.ConflictSurround {
		link.Source.Round += uint64(variant)
		link.Target.Round -= uint64(variant)
	}
	return link
}

// signLinks returns the votes of the step's validators, by validator and then by link.
func (r *runner) signLinks(step *scenario.Step, links ...types.Link) ([][]types.Aggregate, error) {
	scheme, genesisHash := bls.NewScheme(), r.network.Genesis.Hash()
	var votes [][]types.Aggregate
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for validator := range r.findValidators(step.TargetNodes).All() {
		row := make([]types.Aggregate, len(links))
		votes = append(votes, row)
		for index, link := range links {
			group.Go(func() (err error) {
				row[index], err = inject.SignVote(scheme, r.nodes[validator].home.ValidatorKey, validator, genesisHash, link)
				return err
			})
		}
	}
	return votes, group.Wait()
}

// prepareSubmissions signs before the run, so that signing takes no CPU time from the nodes.
func (r *runner) prepareSubmissions() (map[*scenario.Step][]record.Submission, error) {
	submissions := map[*scenario.Step][]record.Submission{}
	for _, step := range r.plan.Steps {
		if !step.Action.ShowsVotes() || step.Conflict == scenario.ConflictChain {
			continue
		}
		// n votes give n*(n-1) different records.
		recordsPerOffender := max(step.ValidCount, step.InvalidCount) / r.findValidators(step.TargetNodes).Count()
		links := make([]types.Link, 2+int(math.Sqrt(float64(recordsPerOffender))))
		for variant := range links {
			links[variant] = newConflictingLink(step.Conflict, variant)
		}
		if step.Half != 0 {
			links = links[step.Half-1 : step.Half]
		}
		votes, err := r.signLinks(step, links...)
		if err != nil {
			return nil, err
		}
		if step.Action == record.ActionShowVotes {
			submissions[step] = buildVoteSubmissions(votes)
		} else {
			submissions[step] = r.buildEvidenceSubmissions(step, votes)
		}
	}
	return submissions, nil
}

// buildChainConflicts signs another block for the round that finalized a node's tip.
func (r *runner) buildChainConflicts(ctx context.Context, step *scenario.Step) ([]record.Submission, error) {
	var status *client.Status
	err := tryPeers(ctx, step, 0, func(nodeIndex int) (err error) {
		status, err = r.clients[nodeIndex].GetStatus(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	votes, err := r.signLinks(step, types.NewFinalizingLink(types.Checkpoint{Round: status.Finalized.Round &^ 1}))
	return buildVoteSubmissions(votes), err
}

// buildVoteSubmissions puts each vote in its own request, so that a validator's two votes go to different peers.
func buildVoteSubmissions(votes [][]types.Aggregate) (submissions []record.Submission) {
	for _, vote := range slices.Concat(votes...) {
		submissions = append(submissions, record.Submission{Request: client.EvidenceRequest{Votes: []types.Aggregate{vote}}})
	}
	return submissions
}

// buildEvidenceSubmissions alternates requests with valid and with forged
// records. A forged record names a peer as the signer of an offender's votes,
// so a node can refuse it only after a pairing check.
func (r *runner) buildEvidenceSubmissions(step *scenario.Step, votes [][]types.Aggregate) (submissions []record.Submission) {
	addRequest := func(firstIndex, recordCount int, isForged bool) {
		submission := record.Submission{IsForged: isForged}
		for index := firstIndex; index < min(firstIndex+recordsPerRequest, recordCount); index++ {
			row, pairIndex := votes[index%len(votes)], index/len(votes)
			first, distance := pairIndex%len(row), 1+pairIndex/len(row)
			evidence := types.Evidence{First: row[first], Second: row[(first+distance)%len(row)]}
			if isForged {
				accused := r.network.Nodes[step.PeerNodes[index%len(step.PeerNodes)]].Index
				evidence.First.Signers, evidence.Second.Signers = types.NewBitmap(accused), types.NewBitmap(accused)
				// The record is also invalid if the peer is the offender.
				evidence.First.Signature, evidence.Second.Signature = evidence.Second.Signature, evidence.First.Signature
			}
			submission.Request.Evidence = append(submission.Request.Evidence, evidence)
		}
		if firstIndex < recordCount {
			submissions = append(submissions, submission)
		}
	}
	validCount := max(step.ValidCount, len(votes))
	for firstIndex := 0; firstIndex < max(validCount, step.InvalidCount); firstIndex += recordsPerRequest {
		addRequest(firstIndex, validCount, false)
		addRequest(firstIndex, step.InvalidCount, true)
	}
	return submissions
}
