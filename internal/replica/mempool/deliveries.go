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
	// Each batch has confirmerCount confirmers, and is delivered once most of them have confirmed it. They
	// are drawn by stake, so a faulty minority decides the delivery of only a few batches.
	confirmerCount = 7
	// confirmationCostBytes is low, because almost half of the confirmations follow the delivery.
	confirmationCostBytes = 1 << 10
)

// delivery is a published batch that uses the disseminator's congestion window.
type delivery struct {
	sizeBytes   int
	publishedAt time.Duration
	// confirmers have not confirmed the batch.
	confirmers []types.NodeID
	// confirmedCount counts the other nodes that have.
	confirmedCount int
}

// drawConfirmers draws with replacement. It is part of the peer protocol, so it depends on PCG's output alone.
func drawConfirmers(set *types.ValidatorSet, key broadcast.Key) []types.NodeID {
	source := rand.NewPCG(binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:]))
	var offsets [confirmerCount]uint64
	for index := range offsets {
		offsets[index] = source.Uint64() % set.TotalStake()
	}
	slices.Sort(offsets[:])
	confirmers, validators, skippedStake := make([]types.NodeID, confirmerCount), set.Validators(), uint64(0)
	for index, offset := range offsets {
		for ; skippedStake+validators[0].Stake <= offset; validators = validators[1:] {
			skippedStake += validators[0].Stake
		}
		confirmers[index] = validators[0].Index
	}
	return confirmers
}

func (d *Disseminator) listConfirmers(batch *broadcast.SignedBatch) []types.NodeID {
	if batch.CountBytes() < d.tuning.MinConfirmedBytes {
		return nil
	}
	return drawConfirmers(d.turn.Set, batch.Key)
}

// handleBatch takes each batch that enters the pool, the own ones included.
func (d *Disseminator) handleBatch(batch *broadcast.SignedBatch) {
	if slices.ContainsFunc(d.listConfirmers(batch), d.peers.IsSelf) {
		d.peers.Demand.Request(batch.Sender)
		d.peers.SendTo(batch.Sender, wire.KindBatchConfirmation, codec.Encode(&batch.Key))
	}
}

func (d *Disseminator) startDelivery(batch *broadcast.SignedBatch) {
	if confirmers := d.listConfirmers(batch); confirmers != nil && d.deliveries[batch.Key] == nil {
		d.deliveries[batch.Key] = &delivery{
			sizeBytes: batch.CountBytes(), publishedAt: d.ctx.Elapsed(), confirmers: confirmers,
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
	// One confirmer may share this node's machine.
	if slices.Contains(open.confirmers, sender.Node) && !d.peers.IsSelf(sender.Node) {
		if open.confirmedCount++; open.confirmedCount == 2 {
			d.recordLinkSample(open.sizeBytes, d.ctx.Elapsed()-open.publishedAt)
		}
	}
	open.confirmers = slices.DeleteFunc(open.confirmers, func(confirmer types.NodeID) bool { return confirmer == sender.Node })
	if 2*len(open.confirmers) < confirmerCount {
		delete(d.deliveries, *key)
		d.window.recordDelivery(open.sizeBytes, d.ctx.Elapsed()-open.publishedAt)
		d.startRound()
	}
}

// expireDeliveries leaves the window's credit unchanged, because the confirmers may have failed.
func (d *Disseminator) expireDeliveries() {
	deadline := d.ctx.Elapsed() - 2*d.window.getTargetDelay()
	for key, open := range d.deliveries {
		if open.publishedAt <= deadline {
			delete(d.deliveries, key)
			d.window.inFlightBytes -= open.sizeBytes
		}
	}
}

// recordLinkSample takes a batch of sizeBytes that has reached two validators within delay. Busy cores delay most
// confirmations and narrow links all of them, so the fastest recent ones bound the links' rate from below.
func (d *Disseminator) recordLinkSample(sizeBytes int, delay time.Duration) {
	const decayDivisor = 16
	sampleBytes := float64(sizeBytes) * float64(d.tuning.PublishMargin) / float64(max(delay, 1))
	maxBytes := maxBatchGrowthFactor * d.tuning.WideAreaBatchBytes
	d.carriedBytes = max(int(min(sampleBytes, float64(2*maxBytes))), d.carriedBytes-d.carriedBytes/decayDivisor)
}
