package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/types"
)

// proveOpening follows checkOpening, and sets opening.IsProven.
func (s *statementCheck) proveOpening(ctx context.Context, c *Client, opening *StatementOpening) error {
	if s.prover == nil {
		return nil
	}
	if opening.IsDisputed {
		return c.handleDispute(0)
	}
	// A proof covers only the last 18 blocks, so after a long statement it would miss the closing balance.
	if err := s.prover.fetchProof(ctx, opening.OpeningHeight); err != nil && !errors.Is(err, errNoBalanceProof) {
		return err
	}
	if _, isKnown := findGenesisBalance(s.genesis, s.selector); isKnown && opening.OpeningHeight == 0 {
		opening.IsProven = true
		return nil
	}
	if proven := s.prover.proven; proven == nil || opening.OpeningHeight < proven.FirstHeight {
		// The entries tie the balance to the closing one.
		return nil
	}
	header, err := c.readFinalHeader(ctx, opening.OpeningHeight)
	if err == nil {
		opening.IsProven, err = s.prover.verifyAmounts(ctx, header, []uint64{s.balance})
	}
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
		closing.IsProven, err = s.prover.verifyAmounts(ctx, header, []uint64{s.balance})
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
