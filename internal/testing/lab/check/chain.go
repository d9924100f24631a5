package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// chain is what proofs, blocks and statuses say about finality. Only checkChain writes it.
type chain struct {
	// claims has the first claim for each height.
	claims map[uint64]claim
	// headers has those with a verified finality proof.
	headers map[uint64]types.Header
	// advances ascend strictly in height, and in time.
	advances []advance
	// disagreements describes each conflicting pair of blocks once.
	disagreements []string
	isDisputed    map[types.Hash]bool
	// exceedsFaultBound is true if pairs and misbehaving keys hold a third of the stake of some era.
	exceedsFaultBound bool
}

// claim is a statement that a block is finalized.
type claim struct {
	hash   types.Hash
	origin string
}

// advance is the first observation of a finalized height.
type advance struct {
	time              record.Time
	height, slot, era uint64
}

func (c *chain) hasFork() bool { return len(c.disagreements) > 0 }

// isForkExcused reports whether the run forked on purpose, outside the precondition of promise 1.
func (c *checker) isForkExcused() bool { return c.hasFork() && c.expectsFork && c.exceedsFaultBound }

// isHonestKey reports whether promise 3 covers validator.
func (c *checker) isHonestKey(validator types.NodeID) bool {
	return !c.isMisbehaving[validator] && (!c.isPair(validator) || !c.exceedsFaultBound)
}

// checkChain verifies every proof, and compares every claim of finality with the others (promise 1).
func (c *checker) checkChain() {
	c.chain = chain{claims: map[uint64]claim{}, headers: map[uint64]types.Header{}, isDisputed: map[types.Hash]bool{}}
	c.addEras()
	c.verifyConcurrently(c.listCertificates())
	for _, s := range c.shards {
		c.addBlocks(s)
		c.checkHistoryRoots(s)
	}
	for _, proof := range c.proofs {
		origin := fmt.Sprintf("a receipt from node %d", proof.Node)
		if proof.Finality != nil && len(proof.Finality.Certificates) == 0 && len(c.sets[getEra(&proof.Finality.Header)+1]) > 0 {
			// After its era, a client verifies a block by a history path. It must equal the ledger's.
			c.addClaims(proof.Finality, origin)
		} else if c.addProof(proof.Finality, origin) {
			header := &proof.Finality.Header
			c.advances = append(c.advances, advance{proof.Time, header.Height, header.Slot, getEra(header)})
		}
	}
	for _, served := range c.forkReports {
		for index := range served.Report.Branches {
			c.addProof(&served.Report.Branches[index], fmt.Sprintf("the fork report of node %d", served.Node))
		}
	}
	c.addStatuses()
	c.compactAdvances()
	if !c.isForkExcused() {
		for _, disagreement := range c.disagreements {
			c.agreement.addViolation("%s", disagreement)
		}
		c.agreement.markExercised(len(c.headers) > 0)
	}
	c.agreement.addCount("verified_block_count", len(c.headers))
	c.agreement.addCount("status_sample_count", len(c.statuses))
}

func (c *checker) addEras() {
	var proofs []types.EraProof
	for _, s := range c.shards {
		proofs = append(proofs, s.eras...)
	}
	for index := range proofs {
		if err := c.addEra(&proofs[index]); err != nil {
			c.liveness.addViolation("the proof that ends era %d is invalid: %v", getEra(&proofs[index].Finality.Header), err)
		}
	}
	for _, served := range c.forkReports {
		if err := c.addSteps(served.Report.Steps); err != nil {
			c.accountability.addViolation("the fork report of node %d does not prove its set: %v", served.Node, err)
		}
	}
	// A pending validator is in no set, and can still offend.
	for _, s := range c.shards {
		for _, validator := range cmp.Or(s.Closing, s.Opening).Validators.Validators {
			c.addKey(validator.Index, validator.Key)
		}
	}
	for _, sets := range c.sets {
		stake := sets[0].sumStake(func(validator types.NodeID) bool { return c.isMisbehaving[validator] || c.isPair(validator) })
		c.exceedsFaultBound = c.exceedsFaultBound || isAtLeastOneThird(stake, sets[0].totalStake)
	}
}

// listCertificates returns the certificates of the finality proofs of receipts and blocks.
func (h *history) listCertificates() (certificates []types.Aggregate) {
	addCertificates := func(proof *types.FinalityProof) {
		if proof != nil {
			certificates = append(certificates, proof.Certificates...)
		}
	}
	for _, proof := range h.proofs {
		addCertificates(proof.Finality)
	}
	for _, s := range h.shards {
		for index := range s.blocks {
			addCertificates(s.blocks[index].Finality)
		}
	}
	return certificates
}

func (c *checker) addBlocks(s *shard) {
	for index := range s.blocks {
		block, height := &s.blocks[index], s.Opening.Height+1+uint64(index)
		hash := hashHeader(&block.Header)
		if block.Height != height || block.Header.Height != height || block.Hash != hash || hashVotes(&block.Votes) != block.Header.VotesHash {
			c.agreement.addViolation("the height, hash or votes of block %d contradict its header", height)
		}
		if record.NewTime(block.BlockTime) != c.getBlockTime(block.Header.Slot) {
			c.reads.addViolation("block %d has time %v, which is not that of slot %d", height, block.BlockTime, block.Header.Slot)
		}
		if c.addProof(block.Finality, fmt.Sprintf("block %d of the final ledger", height)) && hashHeader(&listHeaders(block.Finality)[0]) != hash {
			c.liveness.addViolation("block %d has the finality proof of another block", height)
		}
	}
}

// addProof reports whether proof is valid, and if so records its claims.
func (c *checker) addProof(proof *types.FinalityProof, origin string) bool {
	if _, err := c.verifyFinality(proof); errors.Is(err, errUnknownEra) && c.expectsFork {
		// Nobody serves the era proofs of a branch after the halt.
		c.agreement.addCount("unverifiable_proof_count", 1)
		return false
	} else if err != nil {
		c.liveness.addViolation("the finality proof of %s is invalid: %v", origin, err)
		return false
	}
	c.addClaims(proof, origin)
	return true
}

func (c *chain) addClaims(proof *types.FinalityProof, origin string) {
	for _, header := range listHeaders(proof) {
		if c.addClaim(header.Height, claim{hashHeader(&header), origin}) {
			c.headers[header.Height] = header
		}
		c.addClaim(header.Height-1, claim{header.ParentHash, "the parent hash in " + origin})
	}
}

// addClaim reports whether added agrees with the first claim for height.
func (c *chain) addClaim(height uint64, added claim) bool {
	first, exists := c.claims[height]
	if !exists {
		c.claims[height], first = added, added
	} else if first.hash != added.hash && !c.isDisputed[added.hash] {
		c.isDisputed[added.hash] = true
		c.disagreements = append(c.disagreements,
			fmt.Sprintf("fork at height %d: %s has block %x, and %s has %x", height, first.origin, first.hash[:6], added.origin, added.hash[:6]))
	}
	return first.hash == added.hash
}

func (c *checker) addStatuses() {
	for _, sample := range c.statuses {
		if sample.Status == nil || !c.isHonestNode(sample.Node) {
			continue
		}
		tip := &sample.Status.Finalized
		if sample.Status.GenesisHash != c.genesisHash {
			c.agreement.addViolation("node %d has genesis hash %x, expected %x", sample.Node, sample.Status.GenesisHash[:], c.genesisHash[:])
		}
		if c.claims[tip.Height].hash != tip.Hash {
			c.addClaim(tip.Height, claim{tip.Hash, fmt.Sprintf("the status of node %d at %s", sample.Node, c.formatTime(sample.Answered))})
		}
		c.advances = append(c.advances, advance{sample.Answered, tip.Height, tip.Slot, tip.Era})
	}
}

// compactAdvances keeps the observations that raised the highest known height.
func (c *chain) compactAdvances() {
	slices.SortFunc(c.advances, func(a, b advance) int { return cmp.Compare(a.time, b.time) })
	kept := []advance{{}}
	for _, next := range c.advances {
		if next.height > kept[len(kept)-1].height {
			kept = append(kept, next)
		}
	}
	c.advances = kept
}

// findTip returns the highest block that was known to be finalized at instant.
func (c *chain) findTip(instant record.Time) advance {
	return c.advances[sort.Search(len(c.advances)-1, func(index int) bool { return c.advances[index+1].time > instant })]
}

// findFinalityTime returns when height was first known to be finalized, at the latest the end of the observation.
func (c *checker) findFinalityTime(height uint64) record.Time {
	if index := sort.Search(len(c.advances), func(index int) bool { return c.advances[index].height >= height }); index < len(c.advances) {
		return c.advances[index].time
	}
	return c.finish
}

// findVotingSet returns the set that votes on the child of tip.
func (c *checker) findVotingSet(tip advance) *validatorSet {
	era := tip.era
	if header, exists := c.headers[tip.height]; exists && header.EndsEra {
		era = getEra(&header) + 1
	}
	return c.sets[min(max(era, c.shards[0].Opening.Validators.Era), uint64(len(c.sets)-1))][0]
}
