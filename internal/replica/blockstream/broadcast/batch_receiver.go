package broadcast

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// A batch that BatchHandler refuses costs its sender this fraction of its size. All
// disseminators together can then not exhaust the budget of a correct relay.
const refusedBatchCostDivisor = schedule.MaxDisseminators

// BatchHandler decides which batches are kept and relayed.
type BatchHandler interface {
	// HasCapacity reports, before any check of content, whether a batch that no leader has
	// named can be kept.
	HasCapacity(signer types.NodeID, height uint64) bool
	// AdmitBatch reports whether it keeps batch, and then calls Forget once it does not.
	// isNamed says that a leader has ordered or announced the batch.
	AdmitBatch(batch SignedBatch, isNamed bool) bool
}

// CatchUp takes the batches that BatchHandler refuses while the node lags. See blockbody.Exchange.
type CatchUp interface {
	IsCatchingUp() bool
	KeepBatch(sender types.NodeID, transactions []byte)
}

// BatchReceiver checks arriving batches, and passes them to its handler and down their trees.
type BatchReceiver struct {
	*Repairer
	handler BatchHandler
	catchUp CatchUp
}

// NewBatchReceiver registers the handlers of batches and reminders. catchUp may be nil.
func NewBatchReceiver(repairer *Repairer, handler BatchHandler, catchUp CatchUp) *BatchReceiver {
	r := &BatchReceiver{Repairer: repairer, handler: handler, catchUp: catchUp}
	r.handleItems(r.receiveBatch, wire.KindBatch, wire.KindCompressedBatch)
	loop.Handle(r.ctx, wire.KindBatchReminder, r.handleReminder)
	return r
}

func (r *BatchReceiver) receiveBatch(received delivery) (costBytes int, err error) {
	message := new(batchMessage)
	if err := codec.Decode(received.encoded, message); err != nil {
		return 0, err
	}
	refusalCostBytes := max(len(received.encoded), minChargedBytes) / refusedBatchCostDivisor
	isRefused := received.requested == nil && !r.handler.HasCapacity(message.signer, message.height)
	isCatchingUp := isRefused && r.catchUp != nil && r.catchUp.IsCatchingUp()
	if (isRefused && !isCatchingUp) || message.isOversized(r.turn.Set) {
		return refusalCostBytes, nil
	}
	hasBundles := message.shape&hasBundlesFlag != 0 && r.turn.GetNextRules().HasKeepers
	if received.kind == wire.KindCompressedBatch {
		err = r.dictionaries.decompressContent(message, hasBundles)
	} else if hasBundles {
		err = message.splitBundles(nil)
	}
	switch sizeBytes := len(message.transactions); {
	// Another era may have another protocol version.
	case errors.Is(err, errUnknownDictionary), err != nil && message.era != r.turn.Set.Era():
		return refusalCostBytes, nil
	case err != nil:
		return 0, err
	case sizeBytes > types.MaxBatchBytes:
		return 0, fmt.Errorf("batch has %d bytes, the limit is %d", sizeBytes, types.MaxBatchBytes)
	case isRefused:
		r.catchUp.KeepBatch(received.sender.Node, message.transactions)
		return max(refusalCostBytes, sizeBytes/refusedBatchCostDivisor), nil
	}
	return r.admitBatch(received, message)
}

func (r *BatchReceiver) admitBatch(received delivery, message *batchMessage) (costBytes int, err error) {
	batch, signedMessage := message.describeBatch(r.ctx.GenesisHash)
	costBytes = batch.CountBytes() + droppedItemCostBytes
	switch held := r.held[batch.Key]; {
	case received.requested != nil && *received.requested != batch.Key:
		return 0, fmt.Errorf("response has the batch %x, expected %x", batch.Key, *received.requested)
	case held != nil && r.recordCopy(held, received):
		return 0, nil
	case held != nil:
		return costBytes, nil
	case r.turn.VerifySignature(message.signer, signedMessage, message.signature):
	case message.era != r.turn.Set.Era():
		return costBytes, nil // The signer may have another key there.
	default:
		return 0, errors.New("batch has an invalid signature")
	}
	isNamed := r.isNamed(batch.Key)
	if !r.handler.AdmitBatch(batch, isNamed) {
		return costBytes, nil
	}
	held := r.recordArrival(batch.Key, received)
	held.batch = message
	r.holdBatch(batch.Key, held)
	// The children of a validator that had to fetch a named batch are fetching it too.
	if received.requested == nil || !isNamed {
		path := message.route
		path.shape &^= hasBundlesFlag
		r.relayItem(batch.Key, received.item, &path)
	}
	return 0, nil
}

// RemindLeader tells the leader, from a sample of the validators, of held batches that
// it has not ordered. It fetches those that it lacks.
func (r *BatchReceiver) RemindLeader(keys []Key) {
	if len(keys) > 0 && !r.peers.IsSelf(r.turn.Leader) && r.drawLeaderSample() {
		// The leader may hold the oldest ones, and only be behind in ordering them.
		first := r.ctx.Random().IntN((len(keys)+maxListedKeys-1)/maxListedKeys) * maxListedKeys
		reminder := keyList(keys[first:min(len(keys), first+maxListedKeys)])
		r.peers.SendTo(r.turn.Leader, wire.KindBatchReminder, codec.Encode(&reminder))
	}
}

func (r *BatchReceiver) handleReminder(peer wire.Peer, reminder *keyList) {
	if !r.peers.IsSelf(r.turn.Leader) || r.turn.Set.Find(peer.Node) == nil {
		return
	}
	for _, key := range *reminder {
		if r.held[key] == nil && r.addEntry(peer) {
			r.addOfferer(r.addMissing(key, demand{view: r.turn.View, origin: peer.Node}), peer)
		}
	}
}
