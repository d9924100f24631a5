package apibench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// sender sends the measured transfers, between skewed accounts of the members that do not flood.
type sender struct {
	*benchmark
	clients  []*client.Client
	accounts []types.Account

	mutex                     sync.Mutex
	waits                     []time.Duration
	balanceChanges            map[types.Account]uint64
	settledCount, failedCount int
	firstErr, wrongAnswer     error
}

func (b *benchmark) newSender(ctx context.Context) *sender {
	s := &sender{benchmark: b, balanceChanges: map[types.Account]uint64{}}
	for range b.ClientCount {
		s.clients = append(s.clients, b.connectClient(ctx))
	}
	// Account 0 also receives rewards.
	for number := uint32(1); number < accountsPerMember; number++ {
		for _, member := range b.network.Members[:memberCount-1] {
			s.accounts = append(s.accounts, types.Account{Member: member.Name, Number: number})
		}
	}
	return s
}

func (b *benchmark) signTransfers(transfers ...types.Transfer) []byte {
	transaction := types.Transaction{Member: transfers[0].From.Member, Expiry: time.Now().Add(client.DefaultLifetime), Transfers: transfers}
	keyIndex := slices.IndexFunc(b.network.Genesis.Members, func(member types.GenesisMember) bool { return member.Name == transaction.Member })
	encoded, _ := transaction.Sign(b.genesisHash, b.keys[keyIndex]) // The submission reports a malformed transaction.
	return encoded
}

func (s *sender) sendAll(ctx context.Context) {
	const skew, maxAmount = 1.1, 10_00
	random := rand.New(rand.NewPCG(1, 1))
	zipf, transferCount := rand.NewZipf(random, skew, 1, uint64(len(s.accounts)-1)), 0
	streams := make([]*client.SubmitStream, len(s.clients))
	for index, nodeClient := range s.clients {
		streams[index], _ = nodeClient.NewSubmitStream(ctx) // Only a client without a genesis fails.
		defer streams[index].Wait()
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	s.scheduleRequests(ctx, float64(s.Rate)/float64(s.TransfersPerRequest), func(scheduled time.Time) {
		transfers := make([]types.Transfer, s.TransfersPerRequest)
		for index := range transfers {
			transferCount++
			from, to := s.accounts[zipf.Uint64()], s.accounts[zipf.Uint64()]
			amount := 1 + random.Uint64N(maxAmount)
			transfers[index] = types.Transfer{ID: uuid.NewString(), From: from, To: to, Amount: amount}
		}
		if index := transferCount / s.TransfersPerRequest % len(s.clients); s.UsesStream {
			requests.Go(func() { s.streamTransfer(streams[index], scheduled, transfers) })
		} else {
			requests.Go(func() { s.sendTransfers(ctx, s.clients[index], scheduled, transfers) })
		}
	})
}

func (s *sender) sendTransfers(ctx context.Context, nodeClient *client.Client, scheduled time.Time, transfers []types.Transfer) {
	transactions := make([][]byte, len(transfers))
	for index, transfer := range transfers {
		transactions[index] = s.signTransfers(transfer)
	}
	results, err := nodeClient.SubmitAndWait(ctx, transactions...)
	s.recordResults(scheduled, transfers, results, err)
}

func (s *sender) streamTransfer(stream *client.SubmitStream, scheduled time.Time, transfers []types.Transfer) {
	recordResult := func(result client.Result, err error) {
		s.recordResults(scheduled, transfers, []client.Result{result}, err)
	}
	if err := stream.Send(s.signTransfers(transfers...), recordResult); err != nil {
		recordResult(client.Result{}, err)
	}
}

func (s *sender) recordResults(scheduled time.Time, transfers []types.Transfer, results []client.Result, err error) {
	wait := time.Since(scheduled)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, client.ErrInvalidResponse) {
		s.wrongAnswer = err
	}
	for index, result := range results {
		if len(result.Outcomes) == 0 || result.Outcomes[0].Status != types.StatusSettled {
			if s.failedCount++; s.firstErr == nil {
				s.firstErr = cmp.Or(err, fmt.Errorf("the result is %+v", result))
			}
			continue
		}
		transfer := &transfers[index]
		s.balanceChanges[transfer.From] -= transfer.Amount
		s.balanceChanges[transfer.To] += transfer.Amount
		if s.settledCount++; scheduled.Sub(s.start) >= s.Warmup {
			s.waits = append(s.waits, wait)
		}
	}
}

func (s *sender) summarize(result *Result) {
	result.SettledCount, result.FailedCount = s.settledCount, s.failedCount
	if s.firstErr != nil {
		result.FirstError = s.firstErr.Error()
	}
	if slices.Sort(s.waits); len(s.waits) > 0 {
		result.P50Milliseconds, result.P99Milliseconds = s.waits[len(s.waits)/2].Milliseconds(), s.waits[len(s.waits)*99/100].Milliseconds()
	}
}

// checkAnswers compares the balances with the receipts, unless a transfer without a receipt may have settled.
func (s *sender) checkAnswers(ctx context.Context) error {
	if s.failedCount > 0 {
		return s.wrongAnswer
	}
	genesis := s.network.Genesis
	balances, err := s.clients[0].GetBalances(ctx, client.BalancesRequest{Accounts: s.accounts})
	if err != nil {
		return err
	}
	for index, account := range s.accounts {
		if expected := types.FormatAmount(genesis.Members[0].OtherBalance+s.balanceChanges[account], genesis.Decimals); balances.Balances[index] != expected {
			return fmt.Errorf("account %v has the balance %s, expected %s", account, balances.Balances[index], expected)
		}
	}
	return nil
}
