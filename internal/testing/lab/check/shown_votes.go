package check

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	// neverShown is the time of a vote that no honest node is known to have accepted.
	neverShown record.Time = math.MaxInt64
	// everyNode holds a vote that a finalized block records.
	everyNode = -1
)

// shownVote is an aggregate, not verified yet, that an honest node held at a time.
type shownVote struct {
	*types.Aggregate
	time record.Time
	node int
}

// visitShownVotes calls visit with every aggregate in the history, in no order of time.
func (c *checker) visitShownVotes(visit func(shownVote)) error {
	addVotes := func(time record.Time, node int, aggregates ...types.Aggregate) {
		if node != everyNode && !c.isHonestNode(node) {
			time = neverShown
		}
		for index := range aggregates {
			visit(shownVote{&aggregates[index], time, node})
		}
	}
	for _, submission := range c.submissions {
		response := cmp.Or(submission.Response, new(client.EvidenceResponse))
		getTime := func(results []client.EvidenceResult, index int) record.Time {
			if index < len(results) && results[index].Error == nil {
				return submission.Answered
			}
			return neverShown
		}
		for index, vote := range submission.Request.Votes {
			addVotes(getTime(response.Votes, index), submission.Node, vote)
		}
		for index, evidence := range submission.Request.Evidence {
			addVotes(getTime(response.Evidence, index), submission.Node, evidence.First, evidence.Second)
		}
	}
	for _, served := range c.forkReports {
		addVotes(neverShown, everyNode, listAggregates(served.Report.Evidence)...)
	}
	for _, s := range c.shards {
		if err := c.readShardVotes(s, addVotes); err != nil {
			return err
		}
	}
	return nil
}

// readShardVotes passes the aggregates in the vote stream, blocks and proofs of s to addVotes.
func (c *checker) readShardVotes(s *shard, addVotes func(time record.Time, node int, aggregates ...types.Aggregate)) error {
	getNode := func(vote *record.Vote) int { return vote.Node }
	return errors.Join(
		visitNodeStream(s, record.Votes, getNode, func(vote *record.Vote) { addVotes(vote.Time, vote.Node, vote.Aggregate) }),
		visitStream(s.directory, record.Blocks, func(block *client.Block) {
			v := &block.Votes
			addVotes(c.findFinalityTime(block.Height), everyNode, slices.Concat(v.Certificates, v.StrayVotes, v.LateVotes, listAggregates(v.Evidence))...)
			addVotes(neverShown, everyNode, listCertificates(block.Finality)...)
		}),
		visitStream(s.directory, record.Proofs, func(proof *record.Proof) {
			addVotes(neverShown, everyNode, listCertificates(proof.Finality)...)
		}))
}

func listAggregates(records []types.Evidence) (aggregates []types.Aggregate) {
	for _, evidence := range records {
		aggregates = append(aggregates, evidence.First, evidence.Second)
	}
	return aggregates
}
