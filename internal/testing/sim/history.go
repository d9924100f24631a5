package sim

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// history is the first block that any host finalized at each height, with the
// balances that replaying its entries gives.
type history struct {
	// hashes and balances are indexed by height, and each balances[h] like accounts.
	hashes   []types.Hash
	balances [][]uint64
	// reserved is indexed like balances, and follows from openPayments.
	reserved     [][]uint64
	openPayments map[types.IDDigest]openPayment
	accounts     []types.Account
	registry     *ledger.Registry
	// turns has the schedule after each block, with that block's view.
	turns []schedule.Turn
	sets  map[uint64][]*types.ValidatorSet
	// outcomeHeights has the height of each ID's outcome.
	outcomeHeights map[types.IDDigest]uint64
	// usedIDs have an outcome on any branch.
	usedIDs map[types.IDDigest]bool
	// penalties and payouts are in the order of the chain.
	penalties, payouts []types.Entry
	// correctHashes has the first hash that a correct host finalized at each height.
	correctHashes map[uint64]types.Hash
	// hasFork is set once two correct hosts have finalized conflicting blocks.
	hasFork bool
}

func newHistory(network *testnet.Network) history {
	state := testnet.Must(ledger.New(network.Genesis, network.Scheme))
	accounts := []types.Account{{Member: types.TreasuryMember}}
	for index := range len(network.MemberKeys) * accountsPerMember {
		accounts = append(accounts, testnet.NewAccount(index/accountsPerMember, uint32(index%accountsPerMember)))
	}
	balances, registry, err := state.Balances(accounts)
	return history{
		hashes: []types.Hash{new(network.Genesis.Header()).Hash()}, balances: [][]uint64{testnet.Must(balances, err)}, accounts: accounts, registry: registry,
		turns:    []schedule.Turn{{Schedule: schedule.New(network.DrawSeed, registry)}},
		sets:     map[uint64][]*types.ValidatorSet{0: {registry.Set}},
		reserved: [][]uint64{make([]uint64, len(accounts))}, openPayments: map[types.IDDigest]openPayment{},
		outcomeHeights: map[types.IDDigest]uint64{}, usedIDs: map[types.IDDigest]bool{}, correctHashes: map[uint64]types.Hash{},
	}
}

// Height returns the highest height that any host has finalized.
func (c *Cluster) Height() uint64 { return c.history.registry.Height }

// Registry returns the members and validators at Height.
func (c *Cluster) Registry() *ledger.Registry { return c.history.registry }

// FindLeader returns the first host of the key that leads view. For a future view, it
// assumes that no validator becomes absent or returns.
func (c *Cluster) FindLeader(view types.View) *Host {
	turns := c.history.turns
	for len(turns) > 1 && turns[len(turns)-1].View >= view {
		turns = turns[:len(turns)-1]
	}
	leader := turns[len(turns)-1].FindLeader(view)
	return c.Hosts[slices.IndexFunc(c.Hosts, func(h *Host) bool { return h.Node == leader })]
}

// observeChain checks the tip that the process starts with, and each later block.
func (p *process) observeChain() {
	c, h, tip := p.cluster, p.host, &p.replica.Chain.Finality().Header
	if tip.Height < h.durableHeight {
		c.reportViolation(PropertyDurability, "%v published height %d and restarted at height %d", h, h.durableHeight, tip.Height)
	}
	c.recordStoredBlocks(p)
	p.replica.Chain.Subscribe(func(finalized *ledger.Finalized) {
		if p.isStopped {
			return
		}
		if finalized.Block.Header.Height > h.durableHeight+1 {
			c.recordEvent("snapshot_sync", h)
			p.After(0, p.readmitTimedTransfers)
		}
		c.recordBlock(finalized.Block, finalized.Result.Registry)
		c.checkTip(p, &finalized.Block.Header)
	})
}

// recordStoredBlocks adds the blocks that an earlier process stored as final but
// did not live to publish.
func (c *Cluster) recordStoredBlocks(p *process) {
	tip := &p.replica.Chain.Finality().Header
	for height := c.Height() + 1; height <= tip.Height; height++ {
		// Only the last of the blocks that become final together can change the set.
		registry := *p.replica.Chain.Registry()
		registry.Height = height
		if block, err := p.replica.Store.ReadBlock(height); err == nil {
			c.recordBlock(block, &registry)
		}
	}
	c.checkTip(p, tip)
}

func (c *Cluster) recordBlock(block *types.Block, registry *ledger.Registry) {
	h, set := &c.history, registry.Set
	if !slices.ContainsFunc(h.sets[set.Era()], func(known *types.ValidatorSet) bool { return known.Hash() == set.Hash() }) {
		h.sets[set.Era()] = append(h.sets[set.Era()], set)
	}
	c.incarnations.recordEra(registry)
	if height := block.Header.Height; height < uint64(len(h.hashes)) && h.hashes[height] == block.Header.Hash() {
		return
	}
	for item := range block.Items() {
		h.usedIDs[item.GetRecordedDigest()] = true
	}
	if block.Header.ParentHash != h.hashes[len(h.hashes)-1] {
		return
	}
	c.recordEvent("block", block.Header.Height)
	if set.Era() == h.registry.Set.Era()+1 {
		c.recordEvent("era", set.Era())
	}
	h.turns = append(h.turns, schedule.Turn{Schedule: schedule.New(c.DrawSeed, registry), View: block.Header.View})
	h.hashes, h.registry = append(h.hashes, block.Header.Hash()), registry
	c.SetFormatVersion(registry.NextVersion())
	c.liveness.recordFinality(c.FindLeader(block.Header.View).isByzantine() && !block.Header.EndsEra)
	c.recordOutcomes(block)
	c.recordOpenPayments(block)
	c.replayEntries(block)
}

func (c *Cluster) recordOutcomes(block *types.Block) {
	h, paymentOutcome := &c.history, types.OutcomeSettled
	for item := range block.Items() {
		if item.Kind != types.ItemSecondaryID {
			paymentOutcome = item.Outcome
		} else if c.Counters["secondary_id"]++; item.Outcome != paymentOutcome.GetSecondaryOutcome() {
			c.reportViolation(PropertyExactlyOnce, "secondary ID %q has outcome %v at height %d, and its payment has %v",
				item.ID, item.Outcome, block.Header.Height, paymentOutcome)
		}
		if item.Outcome == types.OutcomeSecondaryIDUnused {
			continue
		}
		height, hasOutcome := h.outcomeHeights[item.Digest()]
		if hasOutcome != (item.Outcome == types.OutcomeDuplicate) {
			c.reportViolation(PropertyExactlyOnce, "ID %q has outcome %v at height %d, and its first outcome is at height %d", item.ID, item.Outcome, block.Header.Height, height)
		} else if !hasOutcome {
			h.outcomeHeights[item.Digest()] = block.Header.Height
		}
	}
}

func (c *Cluster) replayEntries(block *types.Block) {
	h := &c.history
	balances := slices.Clone(h.balances[len(h.balances)-1])
	isGroupCredited := false
	for entry := range block.Entries() {
		// A group applies at once, so its credits come first.
		if entry.IsGrouped && !isGroupCredited {
			for _, later := range block.Results.Later {
				if isGroupCredited = true; later.IsGrouped {
					balances[slices.Index(h.accounts, later.To)] += later.Amount
				}
			}
		}
		c.Counters["entry_"+string(entry.Kind)]++
		if index := slices.Index(h.accounts, entry.From); index >= 0 {
			if balances[index] < entry.Amount {
				c.reportViolation(PropertyConservation, "entry %+v overdraws a balance of %d", entry, balances[index])
			}
			balances[index] -= entry.Amount
		}
		if index := slices.Index(h.accounts, entry.To); index >= 0 && !entry.IsGrouped {
			balances[index] += entry.Amount
		}
		switch entry.Kind {
		case types.EntryPenalty:
			c.checkPenalty(entry)
			h.penalties = append(h.penalties, entry)
		case types.EntryPayout:
			c.checkPayout(entry)
			h.payouts = append(h.payouts, entry)
		}
	}
	h.balances = append(h.balances, balances)
}

// checkTip compares a block that p holds as final, and p's ledger, with the history.
func (c *Cluster) checkTip(p *process, header *types.Header) {
	h, hash := &c.history, header.Hash()
	p.host.durableHeight, p.host.finalizedHashes[header.Height] = header.Height, hash
	if first, isKnown := h.correctHashes[header.Height]; p.host.isCorrect() && isKnown {
		h.hasFork = h.hasFork || first != hash
	} else if p.host.isCorrect() {
		h.correctHashes[header.Height] = hash
	}
	if _, err := p.replica.Ledger.SumSupply(); err != nil {
		c.reportViolation(PropertyConservation, "%v: %v", p.host, err)
	}
	if header.Height > c.Height() || h.hashes[header.Height] != hash {
		c.reportViolation(PropertyAgreement, "%v finalized a conflicting block at height %d", p.host, header.Height)
		return
	}
	c.checkReservedAmounts(p, header.Height)
	balances, registry, _ := p.replica.Ledger.Balances(h.accounts)
	if expected := h.balances[header.Height]; registry.Height == header.Height && !slices.Equal(balances, expected) {
		c.reportViolation(PropertyConservation, "%v has balances %v at height %d, and the entries give %v", p.host, balances, header.Height, expected)
	}
}

// hasRetainedFork reports whether correct hosts have finalized conflicting blocks that no restore has erased since.
func (c *Cluster) hasRetainedFork() bool {
	correct := c.listHosts((*Host).isCorrect)
	for _, h := range correct {
		for height, hash := range h.finalizedHashes {
			if slices.ContainsFunc(correct, func(other *Host) bool { return other.hasOtherBlock(height, hash) }) {
				return true
			}
		}
	}
	return false
}

func (h *Host) hasOtherBlock(height uint64, hash types.Hash) bool {
	if own, isKnown := h.finalizedHashes[height]; isKnown || !h.IsRunning() || height > h.Height() {
		return isKnown && own != hash
	}
	header, err := h.Replica().Store.ReadHeader(height)
	return err == nil && header.Hash() != hash
}
