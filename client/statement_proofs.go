package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// proveOpening follows checkOpening, and sets opening.IsProven.
func (s *statementCheck) proveOpening(ctx context.Context, c *Client, opening *StatementOpening) (err error) {
	if s.prover == nil {
		return nil
	}
	if opening.IsDisputed {
		return c.handleDispute(0)
	}
	if err := s.fetchFirstProof(ctx, opening.OpeningHeight); err != nil {
		return err
	}
	var state *accountState
	if opening.OpeningHeight == 0 {
		state = s.prover.findGenesisState()
	}
	if state == nil && s.prover.proven != nil {
		state, err = s.prover.findStateAt(ctx, opening.OpeningHeight)
	}
	if state == nil {
		// The entries tie the balance to the closing one.
		return err
	}
	s.entryCount, s.isCounted, opening.IsProven = state.entryCount, state.isCounted, true
	return s.prover.compareAmounts("balance", []uint64{s.balance}, state.amounts, opening.OpeningHeight)
}

// fetchFirstProof makes one request, at the start of the statement. A proof covers only
// the last 18 blocks, so after a long statement it would miss the closing balance.
func (s *statementCheck) fetchFirstProof(ctx context.Context, openingHeight uint64) error {
	if proven := s.prover.proven; s.hasRequestedProof && (proven == nil || openingHeight <= proven.LastHeight+1) {
		return nil
	}
	s.hasRequestedProof = true
	if err := s.prover.fetchProof(ctx, openingHeight); !errors.Is(err, errNoBalanceProof) {
		return err
	}
	return nil
}

// checkClosingAge returns a retryable error if closing ends the statement at a supposedly latest block that
// is older than the range of the first proof. No honest node repeats that, because the client has verified the proof's block.
func (s *statementCheck) checkClosingAge(ctx context.Context, closing *StatementClosing) error {
	if s.prover == nil || closing.IsDisputed || closing.ClosingHeight < closing.Height {
		return nil
	}
	if err := s.fetchFirstProof(ctx, 0); err != nil {
		return permanentError{err}
	}
	proven := s.prover.proven
	if proven == nil || closing.Height+stateproof.StripeCount >= proven.LastHeight {
		return nil
	}
	err := fmt.Errorf("the statement ends at height %d, but block %d is final", closing.Height, proven.LastHeight+1)
	if s.hasOutdatedClosing {
		return markInvalid(err)
	}
	s.hasOutdatedClosing = true
	return err
}

// proveClosing follows checkClosing. It checks that the statement's heights are those of its period, and sets closing.IsProven.
func (s *statementCheck) proveClosing(ctx context.Context, c *Client, closing *StatementClosing) error {
	if s.prover == nil {
		return nil
	}
	if closing.IsDisputed {
		return c.handleDispute(0)
	}
	if _, err := c.verifyBlockTime(ctx, closing.AtBlock); err != nil {
		return err
	}
	if !s.query.From.IsZero() {
		if _, err := c.verifyLastBlockBefore(ctx, s.query.From, s.openingHeight, closing.Height); err != nil {
			return err
		}
	}
	end := s.query.To
	if end.IsZero() {
		end = closing.BlockTime.Add(time.Millisecond)
	}
	header, err := c.verifyLastBlockBefore(ctx, end, closing.ClosingHeight, closing.Height)
	if err == nil {
		closing.IsProven, err = s.prover.verifyState(ctx, header, accountState{amounts: []uint64{s.balance}, entryCount: s.entryCount, isCounted: s.isCounted})
	}
	if err == nil && s.prover.isNodeHalted && closing.ClosingHeight == closing.Height {
		return c.handleDispute(0)
	}
	return err
}

// verifyLastBlockBefore returns the header at height, if that is the last block up to tipHeight whose
// time is before bound. Block 0 counts as before every bound.
func (c *Client) verifyLastBlockBefore(ctx context.Context, bound time.Time, height, tipHeight uint64) (*types.Header, error) {
	mismatch := fmt.Errorf("%w: the statement treats block %d as the last one before %v, which it is not", ErrInvalidResponse, height, bound.UTC())
	if height > tipHeight {
		return nil, mismatch
	}
	if height < tipHeight {
		next, err := c.readFinalHeader(ctx, height+1)
		if err != nil {
			return nil, err
		}
		if c.config.Genesis.SlotEnd(next.Slot).Before(bound) {
			return nil, mismatch
		}
	}
	header, err := c.readFinalHeader(ctx, height)
	if err == nil && height > 0 && !c.config.Genesis.SlotEnd(header.Slot).Before(bound) {
		return nil, mismatch
	}
	return header, err
}
