package ingress

import (
	"context"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

const (
	maxIDsPerPeerLookup = 8192
	// maxLookupHeaderBytes bounds the fields of a peerLookup other than its digests.
	maxLookupHeaderBytes = 32 + types.MaxMemberNameBytes
	// A reply ends after maxReceiptsPerReply receipts, or with the receipt that
	// passes targetReplyBytes.
	maxReceiptsPerReply = 256
	targetReplyBytes    = 512 << 10
)

// The first byte of a request to ServeLookup is its kind.
const (
	requestOutcomes uint8 = iota
	requestPage
)

func codeRequestKind(c *codec.Coder, expected uint8) {
	kind := expected
	if c.Uint8(&kind); kind != expected {
		c.Fail(fmt.Errorf("request has kind %d, expected %d", kind, expected))
	}
}

// peerLookup asks for the outcomes at heights up to lastHeight, with history paths to
// the block at pathHeight.
type peerLookup struct {
	lastHeight, pathHeight uint64
	digests                []types.IDDigest
	// member has all the IDs. It is encoded only if it is not empty, which requires Rules.HasKeepers.
	member string
}

func (l *peerLookup) Code(c *codec.Coder) {
	codeRequestKind(c, requestOutcomes)
	c.Uint64(&l.lastHeight)
	c.Uint64(&l.pathHeight)
	codec.SliceFunc(c, &l.digests, maxIDsPerPeerLookup, func(digest *types.IDDigest) { c.Fixed(digest[:]) })
	if c.HasInput() || l.member != "" {
		c.String(&l.member, types.MaxMemberNameBytes)
	}
}

// peerReply has the outcomes of the first answeredCount IDs of a peerLookup: receipts
// in JSON, and the IDs whose blocks are pruned.
type peerReply struct {
	answeredCount uint32
	receipts      [][]byte
	pruned        []prunedID
}

type prunedID struct {
	index  uint32
	height uint64
}

func (r *peerReply) Code(c *codec.Coder) {
	c.Uint32(&r.answeredCount)
	codec.SliceFunc(c, &r.receipts, maxReceiptsPerReply, func(receipt *[]byte) { c.Bytes(receipt, targetReplyBytes) })
	codec.SliceFunc(c, &r.pruned, maxIDsPerPeerLookup, func(id *prunedID) {
		c.Uint32(&id.index)
		c.Uint64(&id.height)
	})
}

// ServeLookup answers a peer whose history is incomplete. It reads from the disk and the
// archive. It returns nil if the request is malformed, or unless this node knows every ID,
// or every ID of the requested member, up to the requested height.
func (in *Ingress) ServeLookup(request []byte) []byte {
	if page := new(pageRequest); codec.Decode(request, page) == nil {
		return in.servePage(page)
	}
	var lookup peerLookup
	if codec.Decode(request, &lookup) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), in.config.Genesis.SlotDuration())
	defer cancel()
	startedAt := in.config.Now()
	var reply peerReply
	var found []history.Position
	var foundIndexes []int
	searchedCount := 0
	// Each outcome costs a read, so the search ends once the reply is full, or has an outcome and is due.
	for maxBlockCount := 1; searchedCount < len(lookup.digests); maxBlockCount = min(2*maxBlockCount, maxReceiptsPerReply) {
		digests := lookup.digests[searchedCount:min(searchedCount+maxReceiptsPerReply, len(lookup.digests))]
		positions, coverage, isComplete := in.findOutcomesForPeer(history.WithBlockLimit(ctx, maxBlockCount), lookup.member, digests)
		if !isComplete || coverage.Height < lookup.lastHeight {
			return nil
		}
		for index, position := range positions {
			switch {
			case !position.HasOutcome() || position.Height > lookup.lastHeight:
			case awaitsBody(position, coverage):
				return nil
			case position.IsPruned():
				reply.pruned = append(reply.pruned, prunedID{uint32(searchedCount + index), position.Height})
			default:
				found, foundIndexes = append(found, position), append(foundIndexes, searchedCount+index)
			}
		}
		if searchedCount += len(positions); len(found) >= maxReceiptsPerReply || (len(found) > 0 && in.hasSpent(startedAt, searchSlotRatio)) {
			break
		}
	}
	receipts, err := in.readLeadingReceipts(ctx, found[:min(len(found), maxReceiptsPerReply)], startedAt)
	if err != nil {
		return nil
	}
	paths := make(map[uint64]types.HistoryPath)
	for sizeBytes := 0; len(reply.receipts) < len(receipts) && sizeBytes < targetReplyBytes; {
		encoded, err := in.encodePeerReceipt(receipts[len(reply.receipts)], lookup.pathHeight, paths)
		if err != nil {
			return nil
		}
		reply.receipts, sizeBytes = append(reply.receipts, encoded), sizeBytes+len(encoded)
	}
	reply.answeredCount = uint32(append(foundIndexes, searchedCount)[len(reply.receipts)])
	return codec.Encode(&reply)
}

// A peer waits half a slot for a reply, and asks again for the IDs that it omits. So no step of the search, or of the reading of
// receipts, starts after these parts of a slot. A step covers about as many blocks as all earlier ones.
const searchSlotRatio, readSlotRatio = 1.0 / 16, 3.0 / 16

func (in *Ingress) hasSpent(startedAt time.Time, slotRatio float64) bool {
	return in.config.Now().Sub(startedAt).Seconds() >= slotRatio*in.config.Genesis.SlotDuration().Seconds()
}

// readLeadingReceipts returns the receipts of the leading positions for which it has time, and at least those of one block.
func (in *Ingress) readLeadingReceipts(ctx context.Context, positions []history.Position, startedAt time.Time) (receipts []*types.Receipt, _ error) {
	for blockCount := 0; len(receipts) < len(positions) && (blockCount == 0 || !in.hasSpent(startedAt, readSlotRatio)); {
		remaining, hasHeight := positions[len(receipts):], map[uint64]bool{}
		count := 0
		for ; count < len(remaining) && (hasHeight[remaining[count].Height] || len(hasHeight) < max(blockCount, 1)); count++ {
			hasHeight[remaining[count].Height] = true
		}
		step, err := in.config.History.ReadReceipts(ctx, remaining[:count])
		if err != nil {
			return nil, err
		}
		receipts, blockCount = append(receipts, step...), blockCount+len(hasHeight)
	}
	return receipts, nil
}

func (in *Ingress) findOutcomesForPeer(
	ctx context.Context, member string, digests []types.IDDigest,
) (_ []history.Position, _ history.Coverage, isComplete bool) {
	if member != "" {
		positions, coverage, err := in.findLocalOutcomes(ctx, newMemberSearch(member, digests))
		return positions, coverage, err == nil && coverage.HasLocalIDs([]byte(member))
	}
	positions, coverage, err := in.config.History.FindOutcomesWithArchive(ctx, digests)
	return positions, coverage, err == nil && coverage.IsRestArchived
}
