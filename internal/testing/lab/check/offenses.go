package check

import (
	"cmp"
	"maps"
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

// offense is the earliest shown pair of a key's valid, conflicting votes. second was shown last.
type offense struct {
	validator     types.NodeID
	first, second *shownVote
}

// listShownVotes returns every aggregate in the history, in the order of their times.
func (c *checker) listShownVotes() (votes []shownVote) {
	addVotes := func(time record.Time, node int, aggregates ...types.Aggregate) {
		if node != everyNode && !c.isHonestNode(node) {
			time = neverShown
		}
		for index := range aggregates {
			votes = append(votes, shownVote{&aggregates[index], time, node})
		}
	}
	for _, vote := range c.votes {
		addVotes(vote.Time, vote.Node, vote.Aggregate)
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
	isAdded := map[types.Hash]bool{}
	for _, s := range c.shards {
		for _, block := range s.blocks {
			if v := &block.Votes; !isAdded[block.Hash] {
				isAdded[block.Hash] = true
				addVotes(c.findFinalityTime(block.Height), everyNode, slices.Concat(v.Certificates, v.StrayVotes, v.LateVotes, listAggregates(v.Evidence))...)
			}
		}
	}
	addVotes(neverShown, everyNode, c.listCertificates()...)
	for _, served := range c.forkReports {
		addVotes(neverShown, everyNode, listAggregates(served.Report.Evidence)...)
	}
	slices.SortFunc(votes, func(a, b shownVote) int { return cmp.Compare(a.time, b.time) })
	return votes
}

func listAggregates(records []types.Evidence) (aggregates []types.Aggregate) {
	for _, evidence := range records {
		aggregates = append(aggregates, evidence.First, evidence.Second)
	}
	return aggregates
}

// findOffenses compares all votes of each key. It returns the offenses by validator index.
func (c *checker) findOffenses() (offenses []offense) {
	var submitted []types.Aggregate
	for _, submission := range c.submissions {
		submitted = append(append(submitted, submission.Request.Votes...), listAggregates(submission.Request.Evidence)...)
	}
	c.verifyConcurrently(submitted)
	votes, votesBySigner, isListed := c.listShownVotes(), map[types.NodeID][]*shownVote{}, map[types.Hash]bool{}
	for index := range votes {
		if key := layout(nil).addAggregates(*votes[index].Aggregate).computeHash(); !isListed[key] {
			isListed[key] = true
			for _, signer := range listSigners(votes[index].Signers) {
				votesBySigner[signer] = append(votesBySigner[signer], &votes[index])
			}
		}
	}
	for _, validator := range slices.Sorted(maps.Keys(votesBySigner)) {
		isConflicting, linkCount := findConflictingLinks(votesBySigner[validator])
		c.honestKeys.addCount("compared_vote_count", linkCount)
		candidates := slices.DeleteFunc(votesBySigner[validator], func(vote *shownVote) bool { return !isConflicting[vote.Link] })
		if first, second := c.findEarliestConflict(candidates); first != nil {
			offenses = append(offenses, offense{validator, first, second})
		}
	}
	c.honestKeys.addCount("compared_key_count", len(votesBySigner))
	return offenses
}

// findConflictingLinks returns the links that conflict with another one, and the
// number of distinct links. In the order of their targets, a link conflicts exactly
// if it shares its target, follows a higher source or precedes a lower one.
func findConflictingLinks(votes []*shownVote) (map[types.Link]bool, int) {
	isConflicting := map[types.Link]bool{}
	for _, vote := range votes {
		isConflicting[vote.Link] = false
	}
	links := slices.SortedFunc(maps.Keys(isConflicting), func(a, b types.Link) int { return cmp.Compare(a.Target.Round, b.Target.Round) })
	highestSource, lowestSource := uint64(0), uint64(math.MaxUint64)
	for index, link := range links {
		if index > 0 && link.Target.Round == links[index-1].Target.Round {
			isConflicting[link], isConflicting[links[index-1]] = true, true
		}
		if highestSource = max(highestSource, link.Source.Round); link.Source.Round < highestSource {
			isConflicting[link] = true
		}
	}
	for _, link := range slices.Backward(links) {
		if lowestSource = min(lowestSource, link.Source.Round); link.Source.Round > lowestSource {
			isConflicting[link] = true
		}
	}
	return isConflicting, len(links)
}

func (c *checker) findEarliestConflict(votes []*shownVote) (first, second *shownVote) {
	for index, second := range votes {
		for _, first := range votes[:index] {
			if classifyConflict(first.Link, second.Link) != types.NoConflict && c.isValidAggregate(second.Aggregate) && c.isValidAggregate(first.Aggregate) {
				return first, second
			}
		}
	}
	return nil, nil
}

// checkHonestKeys checks promise 3. The replay adds the penalties without valid evidence.
func (c *checker) checkHonestKeys(offenses []offense) {
	v, isOffender := c.honestKeys, map[types.NodeID]bool{}
	for _, o := range offenses {
		isOffender[o.validator] = true
		if a, b := o.first.Link, o.second.Link; c.isHonestKey(o.validator) {
			v.addViolation("validator %d, not declared as misbehaving, signed a %s: rounds %d->%d and %d->%d",
				o.validator, classifyConflict(a, b), a.Source.Round, a.Target.Round, b.Source.Round, b.Target.Round)
		}
	}
	for _, s := range c.shards {
		for _, penalty := range cmp.Or(s.Closing, s.Opening).Penalties.Penalties {
			if c.isHonestKey(penalty.Validator) {
				v.addViolation("false penalty: validator %d, not declared as misbehaving, was slashed at height %d", penalty.Validator, penalty.Height)
			}
		}
	}
	for index := range c.submissions {
		c.checkSubmission(&c.submissions[index], isOffender)
	}
	faultedCount := c.countFaultedHonestKeys()
	v.addCount("faulted_key_count", faultedCount)
	v.markExercised(faultedCount > 0)
}

// checkSubmission requires that a node convicts only offenders, and never calls valid evidence invalid.
func (c *checker) checkSubmission(submission *record.Submission, isOffender map[types.NodeID]bool) {
	if submission.Response == nil || !c.isHonestNode(submission.Node) {
		return
	}
	for _, result := range slices.Concat(submission.Response.Votes, submission.Response.Evidence) {
		for _, validator := range result.Validators {
			if result.Status == "convicted" && !isOffender[validator] {
				c.honestKeys.addViolation("node %d convicted validator %d, which has no valid conflicting votes", submission.Node, validator)
			}
		}
	}
	for index, result := range submission.Response.Evidence {
		if result.Error == nil || result.Error.Code != client.CodeInvalidEvidence || index >= len(submission.Request.Evidence) {
			continue
		}
		evidence := submission.Request.Evidence[index]
		for _, validator := range listSigners(evidence.First.Signers) {
			if c.provesOffense(validator, evidence) {
				c.penalties.addViolation("node %d refused valid evidence against validator %d as invalid", submission.Node, validator)
			}
		}
	}
}

func (c *checker) countFaultedHonestKeys() int {
	isFaulted := map[types.NodeID]bool{}
	markNode := func(node int, hasFault bool) {
		if validator := c.nodes[node].Validator; (hasFault || c.isPair(validator)) && c.isHonestKey(validator) {
			isFaulted[validator] = true
		}
	}
	for _, fault := range c.faults {
		for _, node := range fault.Nodes {
			markNode(node, !fault.Action.SendsRequests())
		}
	}
	for _, sample := range c.statuses {
		markNode(sample.Node, sample.Status == nil || !sample.Status.IsReady)
	}
	return len(isFaulted)
}
