package apibench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

const (
	floodTransfersPerRequest = 1000
	maxOpenFloodRequests     = 2048
	floodConnectionCount     = 8
)

// sendFlood offers FloodRate transfers per second and never backs off. It sends
// refused requests again, since signing them all would take many cores.
func (b *benchmark) sendFlood(ctx context.Context, result *Result) {
	transports, refused := make([]*http.Transport, floodConnectionCount), make(chan []byte, maxOpenFloodRequests)
	for index := range transports {
		transports[index] = b.newTransport()
		// The first request opens the connection that later ones share.
		_ = b.callPath(ctx, transports[index], "/healthz", nil, requireNoRefusal)
	}
	var offeredCount, acceptedCount atomic.Int64
	var requests errgroup.Group
	requests.SetLimit(maxOpenFloodRequests)
	sendRequest := func() error {
		firstID := offeredCount.Add(floodTransfersPerRequest)
		transport := transports[firstID/floodTransfersPerRequest%floodConnectionCount]
		var body []byte
		select {
		case body = <-refused:
		default:
			body, _ = json.Marshal(apitypes.SubmitRequest{Transactions: b.signFloodRequest(firstID)}) // Bytes always encode.
		}
		if b.callPath(ctx, transport, "/v1/transactions", body, requireNoRefusal) == nil {
			acceptedCount.Add(floodTransfersPerRequest)
		} else {
			refused <- body
		}
		return nil
	}
	b.scheduleRequests(ctx, float64(b.FloodRate)/floodTransfersPerRequest, func(time.Time) { requests.TryGo(sendRequest) })
	_ = requests.Wait() // Refusals are expected.
	seconds := (b.Warmup + b.Duration).Seconds()
	result.FloodOfferedPerSecond, result.FloodAcceptedPerSecond = int64(float64(offeredCount.Load())/seconds), int64(float64(acceptedCount.Load())/seconds)
}

func requireNoRefusal(response io.Reader) error {
	data, err := io.ReadAll(response)
	if bytes.Contains(data, []byte(apitypes.CodeOverloaded)) {
		return errors.New("a transaction was refused")
	}
	return err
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
