package misbehave

import (
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// forgetfulIndex lets an archive node attest every ID. The node's own member trusts it, so that scope stays correct.
type forgetfulIndex struct{ loop.IDIndex }

func (x forgetfulIndex) FindKeptIDs(member string, ids []types.IDDigest) (usedHeights []uint64, coveredHeight uint64, _ error) {
	if member != "" {
		return x.IDIndex.FindKeptIDs(member, ids)
	}
	return slices.Repeat([]uint64{math.MaxUint64}, len(ids)), math.MaxUint64, nil
}

// selectIDIndex gives the replica a forgetfulIndex while FalseHistory is enabled.
func (n *faultyNode) selectIDIndex() {
	ctx := n.replica.Context
	if forgetful, isForgetful := ctx.IDs.(forgetfulIndex); isForgetful {
		ctx.IDs = forgetful.IDIndex
	}
	if n.isEnabled(FalseHistory) {
		ctx.IDs = forgetfulIndex{ctx.IDs}
	}
}

// falsifyResponse omits the outcomes from a response to a lookup, and flips a bit in one from the archive. All nodes
// that do so send the same bytes.
func falsifyResponse(kind wire.Kind, payload []byte) []byte {
	const requestIDBytes, answeredCountBytes, emptyListsBytes = 8, 4, 8
	var envelope resolver.Envelope
	if codec.Decode(payload[requestIDBytes:], &envelope) != nil || len(envelope.Body) < answeredCountBytes {
		return payload
	}
	if kind == wire.KindLookupResponse {
		envelope.Body = slices.Concat(envelope.Body[:answeredCountBytes], make([]byte, emptyListsBytes))
	} else {
		envelope.Body = slices.Clone(envelope.Body)
		envelope.Body[len(envelope.Body)-1] ^= 1
	}
	return codec.Append(slices.Clone(payload[:requestIDBytes]), &envelope)
}
