package main

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

const (
	initialBalance = 1 << 50
	// blockRetention bounds the memory of the unsigned form. A validator that lags by more cannot catch up.
	blockRetention = 30 * time.Second
	// readyHeight is the height at which a node accepts its client.
	readyHeight = 2
)

// application is a ledger of balances, in the validator's process.
type application struct {
	abci.BaseApplication
	pool *pool
	// stateLog gets each block's IDs and changed balances. It is nil in the unsigned form.
	stateLog *os.File
	ready    chan struct{}

	height   int64
	balances []uint64
	hash     [sha256.Size]byte
	executed []transfer
	changes  []byte
	// commitTimes has the times of the retained blocks.
	commitTimes []time.Time

	clientMutex sync.Mutex
	client      net.Conn
	awaitedIDs  map[transferID]struct{}
}

func newApplication(p *pool, stateLog *os.File) *application {
	return &application{
		pool: p, stateLog: stateLog, ready: make(chan struct{}),
		balances: slices.Repeat([]uint64{initialBalance}, accountCount), awaitedIDs: map[transferID]struct{}{},
	}
}

func (a *application) InsertTx(_ context.Context, request *abci.RequestInsertTx) (*abci.ResponseInsertTx, error) {
	if len(request.Tx) != transferSize {
		return &abci.ResponseInsertTx{Code: 1}, nil
	}
	a.pool.enqueueTransfer(request.Tx, false)
	return &abci.ResponseInsertTx{}, nil
}

func (a *application) ReapTxs(context.Context, *abci.RequestReapTxs) (*abci.ResponseReapTxs, error) {
	return &abci.ResponseReapTxs{Txs: a.pool.takeUnsent()}, nil
}

func (a *application) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	const protobufOverhead = 3
	return &abci.ResponsePrepareProposal{Txs: a.pool.listPending(int(request.MaxTxBytes) / (transferSize + protobufOverhead))}, nil
}

func (a *application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if !a.pool.verifyProposal(request.Txs) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.height = request.Height
	a.executed = a.pool.commitTransfers(request.Height, request.Txs)
	a.changes = append(a.changes[:0], a.hash[:]...)
	for _, t := range a.executed {
		sender, receiver := t.getSender(), t.getReceiver()
		if amount := t.getAmount(); amount <= a.balances[sender] {
			a.balances[sender] -= amount
			a.balances[receiver] += amount
		}
		// The first 24 bytes are the ID and both accounts.
		a.changes = append(a.changes, t[:24]...)
		a.changes = binary.LittleEndian.AppendUint64(a.changes, a.balances[sender])
		a.changes = binary.LittleEndian.AppendUint64(a.changes, a.balances[receiver])
	}
	// CometBFT halts a validator whose hash differs from the others'.
	a.hash = sha256.Sum256(a.changes)
	return &abci.ResponseFinalizeBlock{TxResults: slices.Repeat([]*abci.ExecTxResult{{}}, len(request.Txs)), AppHash: slices.Clone(a.hash[:])}, nil
}

func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	response := &abci.ResponseCommit{}
	if a.stateLog == nil {
		a.commitTimes = slices.DeleteFunc(append(a.commitTimes, time.Now()), func(t time.Time) bool { return time.Since(t) > blockRetention })
		response.RetainHeight = a.height - int64(len(a.commitTimes))
	} else if _, err := a.stateLog.Write(a.changes); err != nil {
		return nil, fmt.Errorf("writing the state of height %d: %w", a.height, err)
	}
	if a.height == readyHeight {
		close(a.ready)
	}
	a.sendReplies()
	return response, nil
}

// sendReplies sends the client the sequence numbers of its transfers in the last block.
func (a *application) sendReplies() {
	a.clientMutex.Lock()
	defer a.clientMutex.Unlock()
	var replies []byte
	for _, t := range a.executed {
		if _, ok := a.awaitedIDs[t.getID()]; ok {
			delete(a.awaitedIDs, t.getID())
			replies = binary.LittleEndian.AppendUint64(replies, t.getSequence())
		}
	}
	if len(replies) > 0 {
		// After an error, the load generator counts these transfers as unfinished.
		_, _ = a.client.Write(replies)
	}
}

// serveClient reads transfers until the connection ends.
func (a *application) serveClient(connection net.Conn) {
	a.clientMutex.Lock()
	a.client = connection
	a.clientMutex.Unlock()
	reader := bufio.NewReaderSize(connection, 1<<16)
	for {
		t := make(transfer, transferSize)
		if _, err := io.ReadFull(reader, t); err != nil {
			return
		}
		a.clientMutex.Lock()
		a.awaitedIDs[t.getID()] = struct{}{}
		a.clientMutex.Unlock()
		a.pool.enqueueTransfer(t, true)
	}
}
