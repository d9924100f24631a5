package misbehave

import (
	"fmt"
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	forgedTransactionBytes = 256 << 10
	forgedRecordCount      = 16
	pieceBatchCount        = 64
	lookupIDCount          = 4096
)

// fields is a payload whose layout is private to the component that handles it.
type fields []any

func (f fields) Code(c *codec.Coder) {
	for _, field := range f {
		switch value := field.(type) {
		case bool:
			c.Bool(&value)
		case uint32:
			c.Uint32(&value)
		case uint64:
			c.Uint64(&value)
		case []byte:
			c.Bytes(&value, len(value))
		case []broadcast.Key:
			codec.Slice(c, &value, len(value))
		case []uint16:
			codec.SliceFunc(c, &value, len(value), c.Uint16)
		case []uint64:
			codec.SliceFunc(c, &value, len(value), c.Uint64)
		case []types.IDDigest:
			codec.SliceFunc(c, &value, len(value), func(digest *types.IDDigest) { c.Fixed(digest[:]) })
		case []types.Aggregate:
			codec.Slice(c, &value, len(value))
		case []types.Evidence:
			codec.Slice(c, &value, len(value))
		default:
			field.(codec.Value).Code(c)
		}
	}
}

func newMessage(kind wire.Kind, values ...any) message {
	return message{kind, codec.Encode(fields(values))}
}

// buildRequests returns small valid requests with large or expensive responses.
func (f *flooder) buildRequests() []message {
	requestID, view, tip := f.Random().Uint64(), f.turn.View, f.replica.Chain.Finality().Header
	var segmentKeys []broadcast.Key
	for index := range 8 {
		segmentKeys = append(segmentKeys, broadcast.Key(codec.Encode(fields{&view, uint64(index)})))
	}
	batchIndexes, dictionaryID := make([]uint16, pieceBatchCount), new(broadcast.Key)
	return []message{
		newMessage(wire.KindSyncRequest, requestID, 1+f.Random().Uint64N(max(1, tip.Height)), uint64(math.MaxUint32), false, false, false, tip.Height),
		newMessage(wire.KindErasRequest, requestID, uint64(0), tip.Era(), tip.Height),
		newMessage(wire.KindStepsRequest, requestID, uint64(0), tip.Era(), tip.Height),
		newMessage(wire.KindSnapshotRequest, requestID, true, uint64(0), uint64(0), uint64(0), tip.Height),
		newMessage(wire.KindCandidateRequest, requestID, new(tip.Hash())),
		newMessage(wire.KindPieceRequest, requestID, new(tip.Hash()), tip.Height, batchIndexes, dictionaryID),
		newMessage(wire.KindCandidatePieceRequest, requestID, new(tip.Hash()), tip.Height, batchIndexes, dictionaryID),
		newMessage(wire.KindForkRequest, requestID, []uint64{1, tip.Height}, tip.Height),
		newMessage(wire.KindLookupRequest, requestID, tip.Height, tip.Height, make([]types.IDDigest, lookupIDCount)),
		newMessage(wire.KindRepairInquiry, segmentKeys),
		newMessage(wire.KindRepairRequest, requestID, &segmentKeys[0], new(broadcast.Key)),
		newMessage(wire.KindSubscribe, new(view-1)),
		newMessage(wire.KindSubscribe, &view),
		newMessage(wire.KindQuery, &protocol.Query{Nonce: protocol.Nonce(requestID)}),
		newMessage(wire.KindBatchReminder, segmentKeys),
	}
}

// buildFlood returns well-formed messages: requests, replays, and transactions,
// votes and evidence that only a signature check refuses.
func (f *flooder) buildFlood() []message {
	finality := f.replica.Chain.Finality()
	messages := append(f.buildRequests(),
		newMessage(wire.KindDuplicate, uint64(0)),
		newMessage(wire.KindTransactions, finality.Header.Height, uint32(math.MaxUint32), []uint64{f.Random().Uint64()}, f.getForgedTransactions()))
	for kind, payload := range f.lastReceived {
		if len(payload) > 0 {
			messages = append(messages, message{wire.Kind(kind), payload})
		}
	}
	if len(finality.Certificates) == 0 {
		return messages
	}
	record := types.Evidence{First: finality.Certificates[0], Second: finality.Certificates[0]}
	copy(record.Second.Link.Target.Hash[:], fmt.Sprint(f.Random().Uint64()))
	signers := &record.First.Signers
	return append(messages,
		newMessage(wire.KindStrayVotes, slices.Repeat([]types.Aggregate{record.Second}, forgedRecordCount)),
		newMessage(wire.KindEvidence, signers, false, signers, slices.Repeat([]types.Evidence{record}, forgedRecordCount)))
}

// getForgedTransactions returns transactions that are signed for another network.
func (f *flooder) getForgedTransactions() []byte {
	member := f.home.Genesis.Members[0].Name
	for len(f.forgedTransactions) < forgedTransactionBytes {
		transfer := types.Transfer{ID: fmt.Sprint(f.Random().Uint64()), From: types.Account{Member: member}, To: types.Account{Member: member, Number: 1}, Amount: 1}
		transaction := types.Transaction{Member: member, Expiry: f.Now().Add(time.Minute), Transfers: []types.Transfer{transfer}}
		encoded, err := transaction.Sign(types.Hash{}, f.home.TransportKey)
		if err != nil {
			f.Fail(err)
			break
		}
		f.forgedTransactions = append(f.forgedTransactions, encoded...)
	}
	return f.forgedTransactions
}
