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

// offense is the earliest shown pair of a key's valid, conflicting votes. second was shown last.
type offense struct {
	validator     types.NodeID
	first, second *shownVote
}

// findOffenses compares all votes of each key. It returns the offenses by validator index.
func (c *checker) findOffenses() (offenses []offense, err error) {
	var submitted []types.Aggregate
	for _, submission := range c.submissions {
		submitted = append(append(submitted, submission.Request.Votes...), listAggregates(submission.Request.Evidence)...)
	}
	c.verifyConcurrently(submitted)
	suspects, err := c.findSuspects()
	if err != nil || len(suspects) == 0 {
		return nil, err
	}
	votesBySigner, err := c.readSuspectVotes(suspects)
	for _, validator := range slices.Sorted(maps.Keys(votesBySigner)) {
		votes := votesBySigner[validator]
		slices.SortStableFunc(votes, func(a, b *shownVote) int { return cmp.Compare(a.time, b.time) })
		if first, second := c.findEarliestConflict(votes); first != nil {
			offenses = append(offenses, offense{validator, first, second})
		}
	}
	return offenses, err
}

// findSuspects returns, by link, the keys that are listed as signers of it and of a conflicting
// link. It verifies no signature, and holds one bitmap per distinct link.
func (c *checker) findSuspects() (map[types.Link][]types.NodeID, error) {
	var allSigners []byte
	signersByLink := map[types.Link][]byte{}
	err := c.visitShownVotes(func(vote shownVote) {
		signersByLink[vote.Link] = addSigners(signersByLink[vote.Link], vote.Signers)
		allSigners = addSigners(allSigners, vote.Signers)
	})
	links := slices.SortedFunc(maps.Keys(signersByLink), compareTargets)
	suspects, validators := map[types.Link][]types.NodeID{}, listSigners(allSigners)
	for _, validator := range validators {
		signed := slices.DeleteFunc(slices.Clone(links), func(link types.Link) bool { return !hasSigner(signersByLink[link], validator) })
		c.honestKeys.addCount("compared_vote_count", len(signed))
		for link := range findConflictingLinks(signed) {
			suspects[link] = append(suspects[link], validator)
		}
	}
	c.honestKeys.addCount("compared_key_count", len(validators))
	return suspects, err
}

// addSigners sets the bits of added in signers, and returns the extended bitmap.
func addSigners(signers, added []byte) []byte {
	signers = append(signers, make([]byte, max(0, len(added)-len(signers)))...)
	for index, bits := range added {
		signers[index] |= bits
	}
	return signers
}

// readSuspectVotes returns, by key, the earliest showing of each distinct aggregate in which that key is a suspect.
func (c *checker) readSuspectVotes(suspects map[types.Link][]types.NodeID) (map[types.NodeID][]*shownVote, error) {
	votesBySigner, votesByHash := map[types.NodeID][]*shownVote{}, map[types.Hash]*shownVote{}
	err := c.visitShownVotes(func(vote shownVote) {
		if len(suspects[vote.Link]) == 0 {
			return
		}
		hash := layout(nil).addAggregates(*vote.Aggregate).computeHash()
		if known := votesByHash[hash]; known != nil {
			if vote.time < known.time {
				*known = vote
			}
			return
		}
		for _, suspect := range suspects[vote.Link] {
			if hasSigner(vote.Signers, suspect) {
				votesByHash[hash], votesBySigner[suspect] = &vote, append(votesBySigner[suspect], &vote)
			}
		}
	})
	return votesBySigner, err
}

func compareTargets(a, b types.Link) int { return cmp.Compare(a.Target.Round, b.Target.Round) }

// findConflictingLinks returns the set of the links that conflict with another one. links must be
// distinct and sorted by compareTargets. In that order, a link conflicts exactly if it shares its
// target, follows a higher source or precedes a lower one.
func findConflictingLinks(links []types.Link) map[types.Link]bool {
	isConflicting := map[types.Link]bool{}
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
	return isConflicting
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
func (c *checker) checkHonestKeys(offenses []offense, summaries []nodeSummary) {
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
	faultedCount := c.countFaultedHonestKeys(summaries)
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

func (c *checker) countFaultedHonestKeys(summaries []nodeSummary) int {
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
	for node, summary := range summaries {
		if summary.lastSample != nil {
			markNode(node, summary.wasUnready)
		}
	}
	return len(isFaulted)
}
