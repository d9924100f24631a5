package mempool

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// Each batch has witnessCount witnesses, and is delivered once most of them have confirmed it. They
	// are drawn by stake, so a faulty minority decides the delivery of only a few batches.
	witnessCount = 7
	// confirmationCostBytes is low, because almost half of the confirmations follow the delivery.
	confirmationCostBytes = 1 << 10
)

// delivery is a published batch that uses the disseminator's congestion window.
type delivery struct {
	sizeBytes   int
	publishedAt time.Duration
	// witnesses have not confirmed the batch.
	witnesses []types.NodeID
}

// drawWitnesses draws with replacement. It is part of the peer protocol, so it depends on PCG's output alone.
func drawWitnesses(set *types.ValidatorSet, key broadcast.Key) []types.NodeID {
	source := rand.NewPCG(binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:]))
	var offsets [witnessCount]uint64
	for index := range offsets {
		offsets[index] = source.Uint64() % set.TotalStake()
	}
	slices.Sort(offsets[:])
	witnesses, validators, skippedStake := make([]types.NodeID, witnessCount), set.Validators(), uint64(0)
	for index, offset := range offsets {
		for ; skippedStake+validators[0].Stake <= offset; validators = validators[1:] {
			skippedStake += validators[0].Stake
		}
		witnesses[index] = validators[0].Index
	}
	return witnesses
}

func (d *Disseminator) listWitnesses(batch *broadcast.Batch) []types.NodeID {
	if batch.CountBytes() < d.tuning.MinWitnessedBytes {
		return nil
	}
	return drawWitnesses(d.turn.Set, batch.Key)
}

// handleBatch takes each batch that enters the pool, the own ones included.
func (d *Disseminator) handleBatch(batch *broadcast.Batch) {
	if slices.ContainsFunc(d.listWitnesses(batch), d.peers.IsSelf) {
		d.peers.Demand.Request(batch.Sender)
		d.peers.SendTo(batch.Sender, wire.KindBatchConfirmation, codec.Encode(&batch.Key))
	}
}

func (d *Disseminator) startDelivery(batch *broadcast.Batch) {
	if witnesses := d.listWitnesses(batch); witnesses != nil && d.deliveries[batch.Key] == nil {
		d.deliveries[batch.Key] = &delivery{
			sizeBytes: batch.CountBytes(), publishedAt: d.ctx.Elapsed(), witnesses: witnesses,
		}
		d.window.inFlightBytes += batch.CountBytes()
	}
}

func (d *Disseminator) handleConfirmation(sender wire.Peer, key *broadcast.Key) {
	d.ctx.SetMessageCost(confirmationCostBytes)
	open := d.deliveries[*key]
	if open == nil {
		return
	}
	open.witnesses = slices.DeleteFunc(open.witnesses, func(witness types.NodeID) bool { return witness == sender.Node })
	if 2*len(open.witnesses) < witnessCount {
		delete(d.deliveries, *key)
		d.window.recordDelivery(open.sizeBytes, d.ctx.Elapsed()-open.publishedAt)
		d.startRound()
	}
}

// expireDeliveries leaves the window's credit unchanged, because the witnesses may have failed.
func (d *Disseminator) expireDeliveries() {
	deadline := d.ctx.Elapsed() - 2*d.window.getTargetDelay()
	for key, open := range d.deliveries {
		if open.publishedAt <= deadline {
			delete(d.deliveries, key)
			d.window.inFlightBytes -= open.sizeBytes
		}
	}
}
