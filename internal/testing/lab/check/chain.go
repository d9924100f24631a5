package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// proofBatchSize proofs are in memory, and are verified concurrently.
const proofBatchSize = 256

// chain is what proofs, blocks and statuses say about finality. Only checkChain writes it.
type chain struct {
	// claims has the first claim for each height.
	claims map[uint64]claim
	// headers has those with a verified finality proof.
	headers map[uint64]types.Header
	// closedCounts has the number of later outcomes of each block whose node has reported its counts.
	closedCounts map[uint64]int
	// advances ascend strictly in height, and in time.
	advances []advance
	// disagreements describes each conflicting pair of blocks once.
	disagreements []string
	isDisputed    map[types.Hash]bool
	// otherClaims has the claims that contradict the first one of their height, each block once.
	otherClaims map[uint64][]claim
	// unverifiableClaims are those of proofs whose era no node proves.
	unverifiableClaims map[uint64][]claim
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

// isHonestKey reports whether promise 3 covers validator. Pairs with a third of the stake
// lose that only beside misbehavior, or the false confirmations of a run that expects a fork.
func (c *checker) isHonestKey(validator types.NodeID) bool {
	arePairsExposed := c.exceedsFaultBound && (c.expectsFork || len(c.isMisbehaving) > 0)
	return !c.isMisbehaving[validator] && (!c.isPair(validator) || !arePairsExposed)
}

// checkChain verifies every proof, and compares every claim of finality with the others (promise 1).
func (c *checker) checkChain() error {
	c.chain = chain{claims: map[uint64]claim{}, headers: map[uint64]types.Header{}, isDisputed: map[types.Hash]bool{}}
	c.closedCounts, c.otherClaims, c.unverifiableClaims = map[uint64]int{}, map[uint64][]claim{}, map[uint64][]claim{}
	c.addEras()
	distinctHeaders := map[types.Hash]*types.Header{}
	for _, s := range c.shards {
		getProof := func(block *client.Block) *types.FinalityProof { return block.Finality }
		addBlock := func(block *client.Block) { c.addBlock(s, block, distinctHeaders) }
		if err := visitVerified(c.verifier, s, record.Blocks, getProof, addBlock); err != nil {
			return err
		}
		c.checkHistoryRoots(s)
	}
	for _, s := range c.shards {
		getProof := func(proof *record.Proof) *types.FinalityProof { return proof.Finality }
		if err := visitVerified(c.verifier, s, record.Proofs, getProof, c.addReceiptProof); err != nil {
			return err
		}
		c.compactAdvances()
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
	c.checkBranches()
	c.agreement.addCount("verified_block_count", len(c.headers))
	return nil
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

// visitVerified calls visit with each value of stream in s, in order. The validity of the
// certificates of the value's proof is then cached in v.
func visitVerified[T any](v *verifier, s *shard, stream record.Stream[T], getProof func(*T) *types.FinalityProof, visit func(*T)) error {
	var batch []*T
	flushBatch := func() {
		var certificates []types.Aggregate
		for _, value := range batch {
			certificates = append(certificates, listCertificates(getProof(value))...)
		}
		v.verifyConcurrently(certificates)
		for _, value := range batch {
			visit(value)
		}
		batch = nil
	}
	defer flushBatch()
	return visitStream(s.directory, stream, func(value *T) {
		if batch = append(batch, value); len(batch) == proofBatchSize {
			flushBatch()
		}
	})
}

// listCertificates accepts a nil proof.
func listCertificates(proof *types.FinalityProof) []types.Aggregate {
	if proof == nil {
		return nil
	}
	return proof.Certificates
}

// addBlock checks the next block of s, and keeps its header.
func (c *checker) addBlock(s *shard, block *client.Block, distinctHeaders map[types.Hash]*types.Header) {
	height, hash := s.Opening.Height+1+uint64(len(s.blockHeaders)), hashHeader(&block.Header)
	if known := distinctHeaders[hash]; known == nil || *known != block.Header {
		distinctHeaders[hash] = new(block.Header)
	}
	s.blockHeaders = append(s.blockHeaders, distinctHeaders[hash])
	if block.Counts != nil {
		c.closedCounts[height] = block.Counts.ClosedCount
	}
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

func (c *checker) addReceiptProof(proof *record.Proof) {
	origin := fmt.Sprintf("a receipt from node %d", proof.Node)
	hasHistoryPath := proof.Finality != nil && len(proof.Finality.Certificates) == 0
	if hasHistoryPath && len(c.sets[getEra(&proof.Finality.Header)+1]) > 0 {
		// After its era, a client verifies a block by a history path. It must equal the ledger's.
		c.addClaims(proof.Finality, origin)
	} else if hasHistoryPath && c.expectsFork {
		// Nobody serves the proof that its era has ended on that branch.
		c.addUnverifiable(proof.Finality, origin)
	} else if c.addProof(proof.Finality, origin) {
		header := &proof.Finality.Header
		c.advances = append(c.advances, advance{proof.Time, header.Height, header.Slot, getEra(header)})
	}
}

// addProof reports whether proof is valid, and if so records its claims.
func (c *checker) addProof(proof *types.FinalityProof, origin string) bool {
	if _, err := c.verifyFinality(proof); errors.Is(err, errUnknownEra) && c.expectsFork {
		// Nobody serves the era proofs of a branch after the halt.
		c.addUnverifiable(proof, origin)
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
		c.isDisputed[added.hash], c.otherClaims[height] = true, append(c.otherClaims[height], added)
		c.disagreements = append(c.disagreements,
			fmt.Sprintf("fork at height %d: %s has block %x, and %s has %x", height, first.origin, first.hash[:6], added.origin, added.hash[:6]))
	}
	return first.hash == added.hash
}

func (c *checker) addStatuses() {
	var maxHeight uint64
	sampleCount := 0
	for sample := range c.statusLog.ascend {
		if sampleCount++; !sample.hasStatus || !c.isHonestNode(sample.node) {
			continue
		}
		if sample.genesisHash != c.genesisHash {
			c.agreement.addViolation("node %d has genesis hash %x, expected %x", sample.node, sample.genesisHash[:], c.genesisHash[:])
		}
		if c.claims[sample.height].hash != sample.finalizedHash {
			origin := fmt.Sprintf("the status of node %d at %s", sample.node, c.formatTime(sample.answered))
			c.addClaim(sample.height, claim{sample.finalizedHash, origin})
		}
		if sample.height > maxHeight {
			c.advances, maxHeight = append(c.advances, advance{sample.answered, sample.height, sample.slot, sample.era}), sample.height
		}
	}
	c.agreement.addCount("status_sample_count", sampleCount)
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
