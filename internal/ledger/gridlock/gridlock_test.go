package gridlock

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
)

// computeBalances returns the balances after the first counts[i] payments of each account i.
func computeBalances(accounts []Account, counts []int) []*big.Int {
	balances := make([]*big.Int, len(accounts))
	for index, account := range accounts {
		balances[index] = new(big.Int).SetUint64(account.Balance)
	}
	for payer, account := range accounts {
		for _, payment := range account.Queue[:counts[payer]] {
			amount := new(big.Int).SetUint64(payment.Amount)
			balances[payer].Sub(balances[payer], amount)
			balances[payment.Payee].Add(balances[payment.Payee], amount)
		}
	}
	return balances
}

func isFeasible(accounts []Account, counts []int) bool {
	return !slices.ContainsFunc(computeBalances(accounts, counts), func(balance *big.Int) bool { return balance.Sign() < 0 })
}

// searchMaxCounts returns for each account its highest count in any feasible choice.
func searchMaxCounts(accounts []Account) []int {
	counts, maxCounts := make([]int, len(accounts)), make([]int, len(accounts))
	for {
		if isFeasible(accounts, counts) {
			for index, count := range counts {
				maxCounts[index] = max(maxCounts[index], count)
			}
		}
		index := 0
		for ; index < len(counts) && counts[index] == len(accounts[index].Queue); index++ {
			counts[index] = 0
		}
		if index == len(counts) {
			return maxCounts
		}
		counts[index]++
	}
}

func drawAccounts(random *rand.Rand, accountCount, maxQueueLength int, unit uint64) []Account {
	accounts := make([]Account, accountCount)
	for index := range accounts {
		accounts[index].Balance = random.Uint64N(3) * unit
		for range random.IntN(maxQueueLength + 1) {
			payment := Payment{Payee: random.Uint32N(uint32(accountCount)), Amount: (1 + random.Uint64N(5)) * unit}
			accounts[index].Queue = append(accounts[index].Queue, payment)
		}
	}
	return accounts
}

func TestResolveMatchesAnExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		// With the larger unit, the sums exceed 64 bits.
		for _, unit := range []uint64{1, math.MaxUint64 / 5} {
			accounts := drawAccounts(random, 1+random.IntN(4), 4, unit)
			actual, expected := Resolve(accounts), searchMaxCounts(accounts)
			if !slices.Equal(actual, expected) || !isFeasible(accounts, actual) {
				t.Fatalf("the counts for %v are %v, expected the feasible counts %v", accounts, actual, expected)
			}
		}
	}
}

func TestResolveGivesThePublishedResultOfProjectUbin(t *testing.T) {
	expected := testnet.ReadUbinVector(t)
	var accounts []Account
	for _, balance := range expected.OpeningBalances {
		accounts = append(accounts, Account{Balance: balance})
	}
	for _, payment := range expected.Payments {
		payer := &accounts[payment.Payer]
		payer.Queue = append(payer.Queue, Payment{Payee: uint32(payment.Payee), Amount: payment.Amount})
	}
	counts := Resolve(accounts)
	balances := computeBalances(accounts, counts)
	isEqual := func(actual *big.Int, expected uint64) bool { return actual.IsUint64() && actual.Uint64() == expected }
	if len(counts) != 4 || !slices.Equal(counts, expected.SettledCounts) || !slices.EqualFunc(balances, expected.FinalBalances, isEqual) {
		t.Fatalf("the counts are %v and the balances %v, expected %v and %v", counts, balances, expected.SettledCounts, expected.FinalBalances)
	}
}

func BenchmarkResolve(b *testing.B) {
	const accountCount, meanQueueLength = 8192, 8
	accounts := drawAccounts(rand.New(rand.NewPCG(1, 2)), accountCount, 2*meanQueueLength, 1)
	for b.Loop() {
		Resolve(accounts)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*accountCount*meanQueueLength), "ns/payment")
}
