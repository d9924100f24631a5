package load

import (
	"fmt"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// NewShard assigns every shardCount-th of nodes, and an equal range of each
// member's accounts, to the shard at shardIndex.
func NewShard(genesis *types.Genesis, nodes []int, shardIndex, shardCount int) (record.Shard, error) {
	if shardIndex < 0 || shardIndex >= shardCount {
		return record.Shard{}, fmt.Errorf("shard index is %d, expected at least 0 and less than the shard count %d", shardIndex, shardCount)
	}
	// All members of a devnet have equally many accounts.
	accountCount := (int(genesis.Members[0].AccountCount) - 1) / shardCount
	if accountCount == 0 {
		return record.Shard{}, fmt.Errorf("each member has %d accounts, but %d shards need account 0 and one more each", genesis.Members[0].AccountCount, shardCount)
	}
	shard := record.Shard{Index: shardIndex, Count: shardCount, FirstAccount: uint32(1 + shardIndex*accountCount), AccountCount: uint32(accountCount)}
	for position := shardIndex % len(nodes); position < len(nodes); position += shardCount {
		shard.Nodes = append(shard.Nodes, nodes[position])
	}
	shard.LoadNodes = shard.Nodes
	return shard, nil
}

// accountTable numbers a shard's accounts densely, by member and then by
// account number, and sums the changes that receipts prove.
type accountTable struct {
	shard         record.Shard
	slot          time.Duration
	members       []types.GenesisMember
	memberIndexes map[string]int
	// changes are modulo 2^64.
	changes []atomic.Uint64
	// isUncertain marks the accounts of transfers that may settle without a receipt.
	isUncertain []atomic.Bool
}

func newAccountTable(genesis *types.Genesis, shard record.Shard) *accountTable {
	count := len(genesis.Members) * int(shard.AccountCount)
	table := &accountTable{shard, genesis.SlotDuration(), genesis.Members, map[string]int{}, make([]atomic.Uint64, count), make([]atomic.Bool, count)}
	for index, member := range genesis.Members {
		table.memberIndexes[member.Name] = index
	}
	return table
}

func (t *accountTable) getAccount(index uint32) types.Account {
	return types.Account{Member: t.members[index/t.shard.AccountCount].Name, Number: t.shard.FirstAccount + index%t.shard.AccountCount}
}

func (t *accountTable) getIndex(account types.Account) int {
	return t.memberIndexes[account.Member]*int(t.shard.AccountCount) + int(account.Number-t.shard.FirstAccount)
}

func (t *accountTable) applyTransfer(transfer *types.Transfer) {
	t.changes[t.getIndex(transfer.From)].Add(-transfer.Amount)
	t.changes[t.getIndex(transfer.To)].Add(transfer.Amount)
}

func (t *accountTable) markUncertain(transfers []types.Transfer) {
	for _, transfer := range transfers {
		if transfer.Kind.IsResolution() {
			continue
		}
		t.isUncertain[t.getIndex(transfer.From)].Store(true)
		t.isUncertain[t.getIndex(transfer.To)].Store(true)
	}
}

// CheckBalances reports the closing balances that differ from the opening ones
// plus the settled transfers. Both have one element per member, with the shard's accounts.
func (g *Generator) CheckBalances(opening, closing []record.Balances) error {
	var firstErr error
	index, wrongCount := 0, 0
	for memberIndex, balances := range closing {
		for offset, actual := range balances.Amounts {
			expected := opening[memberIndex].Amounts[offset] + g.accounts.changes[index].Load()
			if actual != expected && !g.accounts.isUncertain[index].Load() {
				if wrongCount++; firstErr == nil {
					firstErr = fmt.Errorf("%v has %d minor units at height %d, expected %d", g.accounts.getAccount(uint32(index)), actual, balances.Height, expected)
				}
			}
			index++
		}
	}
	if firstErr != nil {
		return fmt.Errorf("%d final balances contradict the receipts: %w", wrongCount, firstErr)
	}
	return nil
}
