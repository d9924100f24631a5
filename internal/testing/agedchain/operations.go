package agedchain

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sort"
	"time"

	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

func (s *subject) listOperations() []operation {
	return []operation{
		{"new ID of any member", 201, func() (sample, error) { return s.prepareNewID("") }},
		{"new ID of the own member", 201, func() (sample, error) { return s.prepareNewID(findMember(s.home, s.ledger.Registry())) }},
		{"receipt", 201, s.prepareReceipt},
		{"statement of the last day", 21, func() (sample, error) { return s.prepareDayStatement(s.getTipTime().Add(-24 * time.Hour)) }},
		{"statement of the first day", 21, func() (sample, error) { return s.prepareDayStatement(s.home.Genesis.Time) }},
		{"statement of up to 40,000 entries", 3, s.prepareLongStatement},
		{"empty statement of all time", 41, s.prepareEmptyStatement},
		{"restart", 3, func() (sample, error) { return sample{s.closeFiles, s.openFiles}, nil }},
		{"new ID with a repair of one byte", 41, s.prepareRepair},
	}
}

func (s *subject) getTipTime() time.Time { return s.home.Genesis.SlotEnd(s.blocks.Tip().Header.Slot) }

// prepareNewID returns a keeper's lookup.
func (s *subject) prepareNewID(member string) (sample, error) {
	ids := []types.IDDigest{types.NewIDDigest(member, fmt.Sprint(s.random.Uint64()))}
	return sample{run: func() error {
		usedHeights, coveredHeight, err := s.index.FindKeptIDs(member, ids)
		if err == nil && (usedHeights[0] != math.MaxUint64 || coveredHeight != s.blocks.Tip().Header.Height) {
			err = fmt.Errorf("a new ID is used at height %d, with coverage through height %d", usedHeights[0], coveredHeight)
		}
		return err
	}}, nil
}

func (s *subject) prepareReceipt() (sample, error) {
	block, err := s.blocks.ReadBlock(1 + s.random.Uint64N(s.ledger.Registry().Height))
	if err != nil {
		return sample{}, err
	}
	items := slices.Collect(block.Items())
	if len(items) == 0 {
		return s.prepareReceipt()
	}
	item := items[s.random.IntN(len(items))]
	return sample{run: func() error {
		positions, _, err := s.index.FindOutcomes(context.Background(), []types.IDDigest{item.Digest()})
		if err != nil {
			return err
		}
		receipts, err := s.index.ReadReceipts(context.Background(), positions)
		if err == nil && receipts[0].ID != string(item.ID) {
			err = fmt.Errorf("receipt has ID %q, expected %q", receipts[0].ID, item.ID)
		}
		return err
	}}, nil
}

// prepareDayStatement draws an account of the second percentile of activity.
func (s *subject) prepareDayStatement(from time.Time) (sample, error) {
	percentile := countActiveAccounts(s.home.Genesis)/100 + 1
	account := getAccount(s.home.Genesis, percentile+s.random.IntN(percentile))
	return sample{run: func() error { return s.checkStatement(account, from, from.Add(24*time.Hour)) }}, nil
}

// prepareLongStatement selects the least active account that has longStatementEntries, so that they are scattered.
func (s *subject) prepareLongStatement() (sample, error) {
	const longStatementEntries = 40_000
	genesis := s.home.Genesis
	countEntries := func(rank int) (entryCount int, _ error) {
		selector := types.SelectAccount(getAccount(genesis, rank))
		for _, err := range s.index.ScanSelected(selector, history.Position{}, math.MaxUint64) {
			if err != nil {
				return 0, err
			} else if entryCount++; entryCount == longStatementEntries {
				break
			}
		}
		return entryCount, nil
	}
	if s.longStatementRank == nil {
		rank := sort.Search(min(countActiveAccounts(genesis), len(genesis.Members)), func(rank int) bool {
			entryCount, _ := countEntries(rank) // The sample reports an error.
			return entryCount < longStatementEntries
		})
		s.longStatementRank = new(max(rank-1, 0))
	}
	return sample{run: func() error {
		_, err := countEntries(*s.longStatementRank)
		return err
	}}, nil
}

func (s *subject) prepareEmptyStatement() (sample, error) {
	genesis := s.home.Genesis
	account := getAccount(genesis, countActiveAccounts(genesis)+s.random.IntN(len(genesis.Members)))
	return sample{run: func() error { return s.checkStatement(account, genesis.Time, s.getTipTime()) }}, nil
}

// checkStatement reads a statement, and checks that its entries lead from its opening to its closing balance.
func (s *subject) checkStatement(account types.Account, from, to time.Time) error {
	firstHeight, balance, openingErr := s.findBalance(account, from)
	endHeight, closingBalance, closingErr := s.findBalance(account, to)
	if err := errors.Join(openingErr, closingErr); err != nil {
		return err
	}
	for entry, err := range s.index.ScanSelected(types.SelectAccount(account), history.Position{Height: firstHeight}, endHeight-1) {
		if err != nil {
			return err
		}
		balance = history.ApplyEntry(balance, account, &entry)
	}
	if balance != closingBalance {
		return fmt.Errorf("the entries of %v end at a balance of %d, expected %d", account, balance, closingBalance)
	}
	return nil
}

// findBalance returns the first height at or after at, and account's balance before it.
func (s *subject) findBalance(account types.Account, at time.Time) (height, amount uint64, err error) {
	current, balanceErr := s.ledger.Balance(account)
	height, heightErr := s.index.FindHeight(at)
	if err = errors.Join(balanceErr, heightErr); err == nil {
		amount, err = s.index.ComputeBalance(account, history.Position{Height: height}, history.Balance{Height: current.Height, Amount: current.Amount})
	}
	return height, amount, err
}

// prepareRepair returns a sample that damages the last page that a lookup reads.
func (s *subject) prepareRepair() (sample, error) {
	lookup, _ := s.prepareNewID("")
	s.fs.lastPath.Store(nil)
	err := lookup.run()
	// The filters of a short chain are all in memory.
	if path, offset := s.fs.lastPath.Load(), s.fs.lastOffset.Load(); path != nil {
		lookup.setup = func() error { return flipByte(*path, offset) }
	}
	return lookup, err
}

func flipByte(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	data := make([]byte, 1)
	if _, err = file.ReadAt(data, offset); err == nil {
		_, err = file.WriteAt([]byte{^data[0]}, offset)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
