package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

const (
	// maxReconciledEntries bounds the entries that lead from an old balance to a proven one.
	maxReconciledEntries = 1024
	// minRetention is the history that every node keeps.
	minRetention = 24 * time.Hour
)

var errNoBalanceProof = fmt.Errorf("%w: the node serves no proof of balances", ErrInvalidResponse)

// balanceProver compares the claimed balances of one selector with the state root.
type balanceProver struct {
	client   *Client
	selector types.AccountSelector
	// isSummed is set if a claim has one amount, the sum of the selected accounts.
	isSummed bool
	// proven is nil until fetchProof succeeds.
	proven *stateproof.ProvenBalances
	// otherSelectors share the proof. allProven has the result for selector, and then theirs.
	otherSelectors []types.AccountSelector
	allProven      []*stateproof.ProvenBalances
	// lastBlock caches the block after the range of proven.
	lastBlock *types.Block
	// countedEntries caches the result of readCountedEntries. lacksCountedEntries is set if no node has served them.
	countedEntries      []types.Entry
	lacksCountedEntries bool
	// isNodeHalted is set if the node says that it lacks a proof because a fork has halted it.
	isNodeHalted bool
}

// fetchProof sets p.proven to a range that reaches minHeight with the help of one block.
func (p *balanceProver) fetchProof(ctx context.Context, minHeight uint64) error {
	c, accounts := p.client, p.selector.String()
	for _, selector := range p.otherSelectors {
		accounts += "," + selector.String()
	}
	return c.retry(ctx, func(current *attempt) error {
		current.minHeight = minHeight
		data, err := c.fetchBytes(ctx, current, request{path: "/v1/balance-proof?account=" + url.QueryEscape(accounts), isDownload: true})
		switch {
		case GetCode(err) == CodeHalted:
			p.isNodeHalted = true
			return permanentError{errNoBalanceProof}
		case GetCode(err) == CodeNotFound:
			return errNoBalanceProof
		case err != nil:
			return err
		}
		if current.disputedHeight != 0 {
			// Each branch of a fork proves the balances before it.
			p.client = c.AcceptDisputes()
		}
		var proof stateproof.BalanceProof
		if err := codec.Decode(data, &proof); err != nil {
			return markInvalid(err)
		}
		if proof.Height < minHeight {
			return fmt.Errorf("%w: the proof of balances is for block %d, expected at least %d", ErrInvalidResponse, proof.Height, minHeight)
		}
		header, err := c.fetchSharedHeader(ctx, current, proof.Height)
		if err != nil {
			return err
		}
		if p.allProven, err = proof.Verify(header.ParentStateRoot, append([]types.AccountSelector{p.selector}, p.otherSelectors...)...); err == nil {
			p.proven, p.countedEntries = p.allProven[0], nil
		}
		return markInvalid(err)
	})
}

// ensureProof makes p.proven reach the block with header. It returns false without an error if an honest node can lack proofs.
func (p *balanceProver) ensureProof(ctx context.Context, header *types.Header) (hasProof bool, err error) {
	if p.proven == nil || header.Height > p.proven.LastHeight+1 {
		err = p.fetchProof(ctx, header.Height)
	}
	if errors.Is(err, errNoBalanceProof) && (p.isNodeHalted || header.Height == 0) {
		return false, nil
	}
	return err == nil, err
}

// ensureLatestProof is ensureProof for the node's last block, unless that is the genesis.
func (p *balanceProver) ensureLatestProof(ctx context.Context) error {
	status, err := p.client.GetStatus(ctx)
	if err != nil || status.Finalized.Height == 0 {
		return err
	}
	header, err := p.client.readFinalHeader(ctx, status.Finalized.Height)
	if err == nil {
		_, err = p.ensureProof(ctx, header)
	}
	return err
}

// verifyState checks claimed, the state after the block with header. If nothing proves that state,
// it returns false, after reconciling it with the later entries if those are few.
func (p *balanceProver) verifyState(ctx context.Context, header *types.Header, claimed accountState) (isProven bool, err error) {
	if header.Height == 0 {
		if state := p.findGenesisState(); state != nil {
			return true, p.compareStates(&claimed, state, 0)
		}
	}
	if hasProof, err := p.ensureProof(ctx, header); !hasProof {
		return false, err
	}
	// A claim with a count needs only the later entries.
	if header.Height >= p.proven.FirstHeight || !claimed.isCounted || p.countedEntries != nil {
		if state, err := p.findStateAt(ctx, header.Height); err != nil {
			return false, err
		} else if state != nil {
			return true, p.compareStates(&claimed, state, header.Height)
		}
	}
	isProven, err = p.reconcileState(ctx, header, claimed)
	return isProven, p.ignorePruning(ctx, header, err)
}

// findGenesisState returns nil if the genesis file lacks the selected balances.
func (p *balanceProver) findGenesisState() *accountState {
	amounts, isKnown := p.listGenesisAmounts()
	if !isKnown {
		return nil
	}
	return &accountState{amounts: amounts, isCounted: p.client.config.Genesis.ProtocolVersion().Rules().CountsEntries}
}

// listGenesisAmounts is findGenesisBalance in the form of a claim.
func (p *balanceProver) listGenesisAmounts() (amounts []uint64, isKnown bool) {
	genesis := p.client.config.Genesis
	if p.isSummed || !p.selector.IsWildcard {
		amount, isKnown := findGenesisBalance(genesis, p.selector)
		return []uint64{amount}, isKnown
	}
	for _, member := range genesis.ListMembers() {
		if member.Name == p.selector.Member {
			amounts = slices.Repeat([]uint64{member.OtherBalance}, int(member.AccountCount))
			amounts[0] = member.Balance
			return amounts, genesis.Predecessor == nil
		}
	}
	return nil, true
}

// readState returns the state at a height in the range of p.proven. Its isCounted ignores the block's rules.
func (p *balanceProver) readState(height uint64) *accountState {
	state := &accountState{
		amounts: p.proven.ComputeAmounts(height), reserved: p.proven.ComputeReserved(height), eventCount: p.proven.CountEvents(height),
	}
	if state.entryCount, state.isCounted = p.proven.CountEntries(height); p.isSummed {
		state.amounts, state.reserved = sumAmounts(state.amounts), sumAmounts(state.reserved)
	}
	return state
}

func sumAmounts(amounts []uint64) []uint64 {
	var total uint64
	for _, amount := range amounts {
		total += amount
	}
	return []uint64{total}
}

// computeState returns the state after the block with header, which is in the range of p.proven or the next one.
func (p *balanceProver) computeState(ctx context.Context, header *types.Header) (*accountState, error) {
	state := p.readState(min(header.Height, p.proven.LastHeight))
	if state.isCounted = state.isCounted && header.Rules().CountsEntries; header.Height <= p.proven.LastHeight {
		return state, nil
	}
	// No state root covers the latest block yet.
	if p.lastBlock == nil || p.lastBlock.Header != *header {
		err := p.client.retry(ctx, func(current *attempt) (err error) {
			p.lastBlock, err = p.client.fetchProvenBlock(ctx, current, header.Height)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for event := range p.lastBlock.Events() {
		p.applyEvent(state, &event)
	}
	return state, nil
}

// applyEvent changes all fields of state by an entry or a notice.
func (p *balanceProver) applyEvent(state *accountState, event *types.Entry) {
	if event.Kind != types.EntryNotice {
		p.applyEntry(state, event.From, event.To, event.Amount)
	}
	if event.Kind == types.EntryNotice || event.IsLater() {
		state.eventCount += countSides(types.SelectMember(p.selector.Member), event.From, event.To)
	}
	if event.Outcome == types.OutcomeReserved {
		state.reserved = p.applyMovement(state.reserved, types.Account{}, event.From, event.Amount)
	} else if event.IsLater() && event.ItemKind == types.ItemHold {
		state.reserved = p.applyMovement(state.reserved, event.From, types.Account{}, event.Amount)
	}
}

// applyMovement changes amounts by a proven entry, and extends them to its accounts.
func (p *balanceProver) applyMovement(amounts []uint64, from, to types.Account, amount uint64) []uint64 {
	addDelta := func(account types.Account, delta uint64) {
		if !p.selector.Matches(account) {
			return
		}
		offset := 0
		if !p.isSummed {
			offset = int(account.Number - p.selector.Number)
		}
		amounts = padAmounts(amounts, offset+1)
		amounts[offset] += delta
	}
	addDelta(from, -amount)
	addDelta(to, amount)
	return amounts
}

// padAmounts appends the balances of accounts that are not open yet.
func padAmounts(amounts []uint64, minLength int) []uint64 {
	return append(amounts, make([]uint64, max(0, minLength-len(amounts)))...)
}

func (p *balanceProver) compareAmounts(name string, claimed, proven []uint64, height uint64) error {
	claimed, proven = padAmounts(claimed, len(proven)), padAmounts(proven, len(claimed))
	for offset := range proven {
		if claimed[offset] == proven[offset] {
			continue
		}
		subject, decimals := p.selector, p.client.config.Genesis.Decimals
		if !p.isSummed {
			subject = types.AccountSelector{Member: subject.Member, Number: subject.Number + uint32(offset)}
		}
		return fmt.Errorf("%w: the node's answers give %v the %s %s at height %d, but the proven %s is %s",
			ErrInvalidResponse, subject, name, types.FormatAmount(claimed[offset], decimals), height, name, types.FormatAmount(proven[offset], decimals))
	}
	return nil
}

// reconcileState fails unless proven entries lead from claimed, the state after the block with header, to p.proven.
// That is a proof only if claimed has a count, because the node can omit entries. It stops after maxReconciledEntries.
func (p *balanceProver) reconcileState(ctx context.Context, header *types.Header, claimed accountState) (isProven bool, err error) {
	c, provenHeight, query := p.client, p.proven.FirstHeight, newEntryQuery(p.selector)
	query.From, query.Limit = c.config.Genesis.SlotEnd(header.Slot).Add(time.Millisecond), maxReconciledEntries
	scope := newEntryScope(query)
	scope.minHeight, claimed.amounts = header.Height+1, slices.Clone(claimed.amounts)
	for entryCount := 0; entryCount < maxReconciledEntries; {
		page, err := getJSON[EntryList](ctx, c.nodePool, "/v1/entries?%s", query.encode())
		if err != nil {
			return false, err
		}
		listedCount := len(page.Entries)
		entries := slices.DeleteFunc(page.Entries, func(entry Entry) bool { return entry.Height > provenHeight })
		if err := c.verifyEntries(ctx, entries, scope); err != nil {
			return false, err
		}
		for index := range entries {
			amount, err := types.ParseAmount(entries[index].Amount, c.config.Genesis.Decimals)
			if err != nil {
				return false, markInvalid(err)
			}
			p.applyEntry(&claimed, entries[index].From, entries[index].To, amount)
		}
		if page.NextCursor == "" || len(entries) < max(listedCount, 1) {
			proven := p.readState(provenHeight)
			return claimed.isCounted && proven.isCounted, p.compareStates(&claimed, proven, provenHeight)
		}
		query.Cursor, entryCount = page.NextCursor, entryCount+len(entries)
	}
	return false, nil
}

// ignorePruning returns reconcileErr, unless that says that the entries after the block with header are pruned, and they are old enough.
// A node's index can still have the balance.
func (p *balanceProver) ignorePruning(ctx context.Context, header *types.Header, reconcileErr error) error {
	if GetCode(reconcileErr) != CodePruned {
		return reconcileErr
	}
	latest, err := p.client.readFinalHeader(ctx, p.proven.LastHeight+1)
	if genesis := p.client.config.Genesis; err != nil || genesis.SlotEnd(latest.Slot).Sub(genesis.SlotEnd(header.Slot)) >= minRetention {
		return err
	}
	return reconcileErr
}

// readFinalHeader returns the verified header at height.
func (c *Client) readFinalHeader(ctx context.Context, height uint64) (header *types.Header, err error) {
	err = c.retry(ctx, func(current *attempt) (err error) {
		header, err = c.fetchSharedHeader(ctx, current, height)
		return err
	})
	return header, err
}

// verifyBlockTime returns the verified header of the block that at names.
func (c *Client) verifyBlockTime(ctx context.Context, at AtBlock) (*types.Header, error) {
	header, err := c.readFinalHeader(ctx, at.Height)
	if err != nil {
		return nil, err
	}
	if blockTime := c.config.Genesis.SlotEnd(header.Slot); !blockTime.Equal(at.BlockTime) {
		return nil, fmt.Errorf("%w: the time of block %d is %v, expected %v", ErrInvalidResponse, at.Height, at.BlockTime, blockTime)
	}
	return header, nil
}

// balanceAnswer is a node's answer for the accounts of selector, by ascending number.
type balanceAnswer struct {
	AtBlock
	selector types.AccountSelector
	// reserved is nil if it is unknown.
	balances, reserved []string
	isProven           bool
}

// verifyBalances sets answer.isProven. If isLatest is set and answer is too old for a proof, it replaces the block and the balances by proven ones.
func (c *Client) verifyBalances(ctx context.Context, answer *balanceAnswer, isLatest bool) error {
	if !c.verifiesEntries() {
		return nil
	}
	if answer.IsDisputed {
		return c.handleDispute(0)
	}
	header, err := c.verifyBlockTime(ctx, answer.AtBlock)
	if err != nil {
		return err
	}
	genesis := c.config.Genesis
	amounts, err := parseAmounts(answer.balances, genesis.Decimals)
	if err != nil {
		return err
	}
	prover := balanceProver{client: c, selector: answer.selector}
	if answer.isProven, err = prover.verifyState(ctx, header, accountState{amounts: amounts}); err != nil {
		return err
	}
	if isLatest && header.Height == 0 && answer.isProven {
		// The genesis needs no proof, so none has shown that later blocks exist.
		if err := prover.ensureLatestProof(ctx); err != nil {
			return err
		}
	}
	if isLatest && prover.isNodeHalted {
		return c.reportDispute(0)
	}
	if isLatest && prover.proven != nil && header.Height < prover.proven.FirstHeight {
		if header, err = c.readFinalHeader(ctx, prover.proven.LastHeight); err != nil {
			return err
		}
		amounts, answer.reserved = prover.proven.ComputeAmounts(header.Height), nil
		answer.AtBlock, answer.isProven = AtBlock{Height: header.Height, BlockTime: genesis.SlotEnd(header.Slot)}, true
	}
	answer.balances = types.FormatAmounts(padAmounts(amounts, len(answer.balances)), genesis.Decimals)
	return prover.verifyReserved(ctx, header, answer)
}

// verifyReserved checks answer.reserved, and sets it if a proof covers the block with header. A proven answer gets no unproven one.
func (p *balanceProver) verifyReserved(ctx context.Context, header *types.Header, answer *balanceAnswer) error {
	decimals, state := p.client.config.Genesis.Decimals, new(accountState)
	claimed, err := parseAmounts(answer.reserved, decimals)
	switch {
	case err != nil || !answer.isProven:
		return err
	case header.Height == 0:
	case p.proven == nil || header.Height < p.proven.FirstHeight:
		answer.reserved = nil
		return nil
	default:
		state, err = p.computeState(ctx, header)
	}
	if err == nil && answer.reserved != nil {
		err = p.compareAmounts("reserved amount", claimed, state.reserved, header.Height)
	}
	if err == nil {
		answer.reserved = types.FormatAmounts(padAmounts(state.reserved, len(answer.balances))[:len(answer.balances)], decimals)
	}
	return err
}

func parseAmounts(texts []string, decimals uint8) (amounts []uint64, err error) {
	amounts = make([]uint64, len(texts))
	for offset := 0; offset < len(texts) && err == nil; offset++ {
		amounts[offset], err = types.ParseAmount(texts[offset], decimals)
	}
	return amounts, markInvalid(err)
}
