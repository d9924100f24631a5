package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	sendInterval = 50 * time.Millisecond
	zipfExponent = 1.01
	// hotRatio is the additional share of senders and receivers that are account 0, as `marrow-lab bench --hot-ratio 0.2`.
	hotRatio = 0.2
)

// load is an open-loop load. The transfer with sequence number n is due n/rate after the start, at validator n modulo their count.
type load struct {
	options
	keys  []ed25519.PrivateKey
	start time.Time
}

func (l *load) getScheduledCount() uint64 { return uint64(l.rate * l.duration.Seconds()) }

func (l *load) getDueTime(sequence uint64) time.Time {
	return l.start.Add(time.Duration(float64(sequence) / l.rate * float64(time.Second)))
}

func (l *load) sendTransfers(nodeIndex int, connection net.Conn) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	zipf := rand.NewZipf(random, zipfExponent, 1, accountCount-1)
	drawAccount := func() uint32 {
		if random.Float64() < hotRatio {
			return 0
		}
		return uint32(zipf.Uint64())
	}
	ticker := time.NewTicker(sendInterval)
	defer ticker.Stop()
	var buffer []byte
	for sequence := uint64(nodeIndex); sequence < l.getScheduledCount(); {
		now := <-ticker.C
		for buffer = buffer[:0]; sequence < l.getScheduledCount() && !l.getDueTime(sequence).After(now); sequence += uint64(l.validatorCount) {
			var id transferID
			binary.LittleEndian.PutUint64(id[:], random.Uint64())
			binary.LittleEndian.PutUint64(id[8:], random.Uint64())
			t := encodeTransfer(id, drawAccount(), drawAccount(), 1+random.Uint64N(10_000), sequence)
			if l.isSigned {
				copy(t[messageSize:], ed25519.Sign(l.keys[t.getMember()], t[:messageSize]))
			}
			buffer = append(buffer, t...)
		}
		if _, err := connection.Write(buffer); err != nil {
			return
		}
	}
}

// readLatencies returns the latency of each reply that arrives before the connection's deadline.
func (l *load) readLatencies(nodeIndex int, connection net.Conn) []time.Duration {
	reader := bufio.NewReader(connection)
	var latencies []time.Duration
	var reply [8]byte
	for sequence := uint64(nodeIndex); sequence < l.getScheduledCount(); sequence += uint64(l.validatorCount) {
		if _, err := io.ReadFull(reader, reply[:]); err != nil {
			break
		}
		latencies = append(latencies, time.Since(l.getDueTime(binary.LittleEndian.Uint64(reply[:]))))
	}
	return latencies
}

// applyLoad returns the latencies of the committed transfers, and the number of scheduled ones.
func applyLoad(o options, connections []net.Conn) (latencies []time.Duration, scheduledCount int, err error) {
	l := &load{options: o, keys: deriveMemberKeys()}
	l.start = time.Now()
	for _, connection := range connections {
		if err := connection.SetDeadline(l.start.Add(o.duration + o.drainTimeout)); err != nil {
			return nil, 0, err
		}
	}
	var group sync.WaitGroup
	var mutex sync.Mutex
	for index, connection := range connections {
		group.Go(func() { l.sendTransfers(index, connection) })
		group.Go(func() {
			nodeLatencies := l.readLatencies(index, connection)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, nodeLatencies...)
		})
	}
	group.Wait()
	return latencies, int(l.getScheduledCount()), nil
}
