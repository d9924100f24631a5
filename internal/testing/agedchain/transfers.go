package agedchain

import (
	"iter"
	"math"
	"math/rand/v2"
	"runtime"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	// transfersPerBatch is what a leader fits into a batch with one signature each.
	transfersPerBatch    = 400
	maxTransfersPerBlock = 200_000
)

// FormatID returns the ID of the transfer at transferIndex, which is a pseudorandom UUID.
func FormatID(transferIndex int) string {
	return testnet.DrawUUID(rand.New(rand.NewPCG(uint64(transferIndex), 1)))
}

// getAccount returns the account with the given rank of activity. Rank 0 is the busiest.
func getAccount(genesis *types.Genesis, rank int) types.Account {
	return types.Account{Member: genesis.Members[rank%len(genesis.Members)].Name, Number: uint32(rank / len(genesis.Members))}
}

// countActiveAccounts excludes the last account of each member, which gets no entries.
func countActiveAccounts(genesis *types.Genesis) int {
	return len(genesis.Members) * max(int(genesis.Members[0].AccountCount)-1, 1)
}

// generateBlocks yields the batches of each block, and signs several blocks ahead.
func generateBlocks(network *testnet.Network, spec *Spec) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		var queue []chan [][]byte
		for nextIndex := 0; nextIndex < spec.countBlocks() || len(queue) > 0; queue = queue[1:] {
			for ; nextIndex < spec.countBlocks() && len(queue) < runtime.GOMAXPROCS(0); nextIndex++ {
				result, blockIndex := make(chan [][]byte, 1), nextIndex
				queue = append(queue, result)
				go func() { result <- signBlock(network, spec, blockIndex) }()
			}
			if !yield(<-queue[0]) {
				return
			}
		}
	}
}

// signBlock draws accounts by Zipf's law.
func signBlock(network *testnet.Network, spec *Spec, blockIndex int) (batches [][]byte) {
	genesis, random := network.Genesis, rand.New(rand.NewPCG(uint64(blockIndex), 0))
	logRankCount := math.Log(float64(countActiveAccounts(genesis) + 1))
	drawRank := func() int { return int(math.Exp(logRankCount*random.Float64())) - 1 }
	first := blockIndex * spec.TransfersPerBlock
	end, batchEnd := min(first+spec.TransfersPerBlock, spec.TransferCount), first
	for transfers := make([]types.Transfer, spec.TransfersPerTransaction); first < end; first += len(transfers) {
		transfers = transfers[:min(len(transfers), end-first)]
		memberIndex := drawRank() % len(genesis.Members)
		member := genesis.Members[memberIndex].Name
		for index := range transfers {
			from := types.Account{Member: member, Number: getAccount(genesis, drawRank()).Number}
			transfers[index] = types.Transfer{ID: FormatID(first + index), From: from, To: getAccount(genesis, drawRank()), Amount: 1}
			transfers[index].Amount += random.Uint64N(max(spec.MaxAmount, 1))
		}
		if first >= batchEnd {
			batches, batchEnd = append(batches, nil), first+transfersPerBatch
		}
		transaction := types.Transaction{Member: member, Expiry: genesis.SlotEnd(uint64(blockIndex + 1)), Transfers: transfers}
		batches[len(batches)-1] = append(batches[len(batches)-1], network.SignTransaction(network.MemberKeys[memberIndex], transaction)...)
	}
	return batches
}
