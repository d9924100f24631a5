package apibench

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/types"
)

const (
	floodTransfersPerRequest = 1000
	maxOpenFloodRequests     = 2048
)

// sendFlood offers FloodRate transfers per second and never backs off. It sends
// refused requests again, since signing them all would take many cores.
func (b *benchmark) sendFlood(ctx context.Context, result *Result) {
	floodClient, refused := b.connectClient(ctx), make(chan [][]byte, maxOpenFloodRequests)
	var offeredCount, acceptedCount atomic.Int64
	var requests errgroup.Group
	requests.SetLimit(maxOpenFloodRequests)
	sendRequest := func() error {
		firstID := offeredCount.Add(floodTransfersPerRequest)
		var transactions [][]byte
		select {
		case transactions = <-refused:
		default:
			transactions = b.signFloodRequest(firstID)
		}
		if _, err := floodClient.Submit(ctx, transactions...); err == nil {
			acceptedCount.Add(floodTransfersPerRequest)
		} else {
			refused <- transactions
		}
		return nil
	}
	b.scheduleRequests(ctx, float64(b.FloodRate)/floodTransfersPerRequest, func(time.Time) { requests.TryGo(sendRequest) })
	_ = requests.Wait() // Refusals are expected.
	seconds := (b.Warmup + b.Duration).Seconds()
	result.FloodOfferedPerSecond, result.FloodAcceptedPerSecond = int64(float64(offeredCount.Load())/seconds), int64(float64(acceptedCount.Load())/seconds)
}

func (b *benchmark) signFloodRequest(firstID int64) (transactions [][]byte) {
	member, transfers := b.network.Members[memberCount-1].Name, make([]types.Transfer, floodTransfersPerRequest)
	for index := range transfers {
		from, to := types.Account{Member: member}, types.Account{Member: member, Number: 1 + uint32(index)%(accountsPerMember-1)}
		transfers[index] = types.Transfer{ID: "flood-" + strconv.FormatInt(firstID+int64(index), 10), From: from, To: to, Amount: 1}
	}
	for chunk := range slices.Chunk(transfers, b.FloodTransfersPerTransaction) {
		transactions = append(transactions, b.signTransfers(chunk...))
	}
	return transactions
}
