package client

import (
	"cmp"
	"fmt"

	"marlowe.example/marrow/types"
)

// statementCheck compares the events of a statement with its query, with the genesis and with each other.
type statementCheck struct {
	query    StatementQuery
	selector types.AccountSelector
	// genesis may be nil.
	genesis  *types.Genesis
	decimals uint8
	// prover is nil if the client verifies no proofs.
	prover *balanceProver
	// balance is the balance after the latest event, whose block is at lastHeight.
	balance, openingHeight, lastHeight uint64
	// entryCount and isCounted are those of the accountState after the latest event.
	entryCount uint64
	isCounted  bool
	// hasRequestedProof is set by fetchFirstProof, and hasOutdatedClosing by checkClosingAge.
	hasRequestedProof, hasOutdatedClosing bool
}

func (s *statementCheck) checkOpening(opening *StatementOpening) (err error) {
	if opening.Account != s.query.Account || opening.Member != s.query.Member {
		return fmt.Errorf("the statement is for %.64q, expected %v", buildSelector(opening.Account, opening.Member), s.selector)
	}
	if s.query.From.IsZero() && opening.OpeningHeight != 0 {
		return fmt.Errorf("the statement opens after height %d, expected 0", opening.OpeningHeight)
	}
	s.openingHeight, s.decimals = opening.OpeningHeight, types.CountDecimals(opening.OpeningBalance)
	if s.genesis != nil && opening.OpeningHeight == 0 {
		if balance, isKnown := findGenesisBalance(s.genesis, s.selector); isKnown {
			s.balance, s.decimals = balance, s.genesis.Decimals
			return s.checkBalance(opening.OpeningBalance)
		}
	}
	s.balance, err = types.ParseAmount(opening.OpeningBalance, s.decimals)
	return err
}

// findGenesisBalance does not know deposits, or single accounts of a successor, whose genesis has only totals.
func findGenesisBalance(genesis *types.Genesis, selector types.AccountSelector) (balance uint64, isKnown bool) {
	for _, member := range genesis.ListMembers() {
		switch {
		case member.Name != selector.Member || selector.Number >= member.AccountCount:
		case selector.IsWildcard:
			return member.Balance + uint64(member.AccountCount-1)*member.OtherBalance, true
		case selector.Number == 0:
			return member.Balance, genesis.Predecessor == nil
		default:
			return member.OtherBalance, genesis.Predecessor == nil
		}
	}
	return 0, selector.Member != types.DepositMember
}

func (s *statementCheck) checkEntry(entry *Entry) error {
	if entry.Height <= s.openingHeight || entry.BlockTime.Before(s.query.From) || (!s.query.To.IsZero() && !entry.BlockTime.Before(s.query.To)) {
		return fmt.Errorf("entry %.48q with the block time %v is outside the statement's range", entry.Cursor, entry.BlockTime)
	}
	amount, err := types.ParseAmount(entry.Amount, s.decimals)
	s.balance, s.lastHeight = s.selector.ApplyMovement(s.balance, entry.From, entry.To, amount), entry.Height
	s.entryCount += countSides(s.selector, entry.From, entry.To)
	if err = cmp.Or(err, s.checkBalance(entry.Balance)); err != nil {
		return fmt.Errorf("entry %.48q: %w", entry.Cursor, err)
	}
	return nil
}

func (s *statementCheck) checkClosing(closing *StatementClosing) error {
	if closing.ClosingHeight < s.lastHeight {
		return fmt.Errorf("the statement closes at height %d, but has an entry at height %d", closing.ClosingHeight, s.lastHeight)
	}
	if closing.IsComplete && closing.BlockTime.Before(s.query.To) {
		return fmt.Errorf("the statement is marked complete at the block time %v, but ends at %v", closing.BlockTime, s.query.To)
	}
	return s.checkBalance(closing.ClosingBalance)
}

func (s *statementCheck) checkBalance(reported string) error {
	if expected := types.FormatAmount(s.balance, s.decimals); reported != expected {
		return fmt.Errorf("the statement does not reconcile: the node reports the balance %.48q, expected %s", reported, expected)
	}
	return nil
}
