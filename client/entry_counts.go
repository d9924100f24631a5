package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// maxCountedEntriesWait bounds the time that a slow or hung archive adds to the read of an old balance.
const maxCountedEntriesWait = 10 * time.Second

// accountState describes the accounts of a selector after one block.
type accountState struct {
	amounts []uint64
	// entryCount is that of stateproof.ProvenBalances. isCounted is set if it follows from a proof, and every later block counts entries.
	entryCount uint64
	isCounted  bool
	// reserved has the reserved part of each amount, and eventCount is that of stateproof.ProvenBalances.
	// Only a state in the range of a proof has them.
	reserved   []uint64
	eventCount uint64
}

// countSides returns what an entry between two accounts adds to the entry count of selector.
func countSides(selector types.AccountSelector, from, to types.Account) (sideCount uint64) {
	for _, account := range []types.Account{from, to} {
		if selector.Matches(account) {
			sideCount++
		}
	}
	return sideCount
}

// applyEntry changes state by an entry.
func (p *balanceProver) applyEntry(state *accountState, from, to types.Account, amount uint64) {
	state.amounts = p.applyMovement(state.amounts, from, to, amount)
	state.entryCount += countSides(p.selector, from, to)
}

func (p *balanceProver) compareStates(claimed, proven *accountState, height uint64) error {
	err := p.compareAmounts("balance", claimed.amounts, proven.amounts, height)
	if err == nil && claimed.isCounted && proven.isCounted && claimed.entryCount != proven.entryCount {
		return p.newOmissionError(claimed.entryCount, proven.entryCount, height)
	}
	return err
}

func (p *balanceProver) newOmissionError(listedCount, provenCount, height uint64) error {
	return fmt.Errorf("%w: the node's answers give %v %d debits and credits through height %d, but the proven count is %d",
		ErrInvalidResponse, p.selector, listedCount, height, provenCount)
}

// findStateAt returns the proven state after the block at height, or nil if the node need not have a proof. p.proven must reach that block.
func (p *balanceProver) findStateAt(ctx context.Context, height uint64) (*accountState, error) {
	state := p.readState(p.proven.FirstHeight)
	isOld := height < p.proven.FirstHeight
	if isOld && (!state.isCounted || state.entryCount > maxReconciledEntries || p.lacksCountedEntries) {
		return nil, nil
	}
	header, err := p.client.readFinalHeader(ctx, height)
	if err != nil || (isOld && !header.Rules().CountsEntries) {
		return nil, err
	} else if !isOld {
		return p.computeState(ctx, header)
	}
	if err := p.loadCountedEntries(ctx, state.entryCount); err != nil || p.lacksCountedEntries {
		return nil, err
	}
	for _, entry := range p.countedEntries {
		if entry.Height > height {
			state.amounts = p.applyMovement(state.amounts, entry.To, entry.From, entry.Amount)
			state.entryCount -= countSides(p.selector, entry.From, entry.To)
		}
	}
	return state, nil
}

// loadCountedEntries sets p.countedEntries, or else p.lacksCountedEntries. It uses at most half of the time until the deadline of ctx.
func (p *balanceProver) loadCountedEntries(ctx context.Context, provenCount uint64) (err error) {
	if p.countedEntries != nil || provenCount == 0 {
		return nil
	}
	timeout := maxCountedEntriesWait
	if idleTimeout := p.client.config.IdleTimeout; idleTimeout > 0 {
		timeout = min(timeout, idleTimeout/2)
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	readCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if p.countedEntries, err = p.readCountedEntries(readCtx, provenCount); errors.Is(err, ErrInvalidResponse) || ctx.Err() != nil {
		return err
	}
	p.lacksCountedEntries = err != nil
	return nil
}

// readCountedEntries returns the proven entries that make up provenCount, the entry count at p.proven.FirstHeight.
// It reads the newest first, so it needs no history before the first of them.
func (p *balanceProver) readCountedEntries(ctx context.Context, provenCount uint64) (entries []types.Entry, err error) {
	c, genesis, lastHeight := p.client, p.client.config.Genesis, p.proven.FirstHeight
	header, err := c.readFinalHeader(ctx, lastHeight)
	if err != nil {
		return nil, err
	}
	endTime := url.QueryEscape(genesis.SlotEnd(header.Slot).Add(time.Millisecond).UTC().Format(time.RFC3339Nano))
	var listed []Entry
	var listedCount uint64
	for query := newEntryQuery(p.selector); listedCount < provenCount; {
		// An entry can have two sides, and no page may reach beyond the counted entries.
		query.Limit = int(provenCount-listedCount+1) / 2
		page, err := c.listEntriesBackward(ctx, "to="+endTime+"&"+query.encode())
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			// verifyEntries refuses an entry without a selected side.
			listed, listedCount = append(listed, entry), listedCount+max(1, countSides(p.selector, entry.From, entry.To))
		}
		if query.Cursor = page.NextCursor; query.Cursor == "" || len(page.Entries) == 0 {
			break
		}
	}
	if listedCount != provenCount {
		return nil, p.newOmissionError(listedCount, provenCount, lastHeight)
	}
	slices.Reverse(listed)
	scope := newEntryScope(newEntryQuery(p.selector))
	scope.maxHeight = lastHeight
	if err := c.verifyEntries(ctx, listed, scope); err != nil {
		return nil, err
	}
	if header, err = c.readFinalHeader(ctx, listed[0].Height); err != nil {
		return nil, err
	} else if !header.Rules().CountsEntries {
		return nil, fmt.Errorf("%w: the node lists entry %.48q in place of a later entry of %v", ErrInvalidResponse, listed[0].Cursor, p.selector)
	}
	entries = make([]types.Entry, len(listed))
	for index := range listed {
		if entries[index], err = parseEntry(&listed[index], genesis.Decimals); err != nil {
			return nil, markInvalid(err)
		}
	}
	return entries, nil
}
