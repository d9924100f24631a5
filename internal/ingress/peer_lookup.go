package ingress

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/history"
	"marlowe.example/marrow/types"
)

const (
	maxIDsPerPeerLookup = 8192
	// A reply ends after maxReceiptsPerReply receipts, or with the receipt that
	// passes targetReplyBytes.
	maxReceiptsPerReply = 256
	targetReplyBytes    = 512 << 10
	// A receipt is verified, but the absence of one cannot be, so more than one
	// randomly chosen peer is asked.
	peerRepliesPerSearch = 2
	maxFailedPeerCalls   = 8
	peerCallTimeout      = time.Second
)

// peerLookup asks for the outcomes at heights up to lastHeight.
type peerLookup struct {
	lastHeight uint64
	digests    []types.IDDigest
}

func (l *peerLookup) Code(c *codec.Coder) {
	c.Uint64(&l.lastHeight)
	codec.SliceFunc(c, &l.digests, maxIDsPerPeerLookup, func(digest *types.IDDigest) { c.Fixed(digest[:]) })
}

// peerReply has the receipts, in JSON, for the first answeredCount IDs of a peerLookup.
type peerReply struct {
	answeredCount uint32
	receipts      [][]byte
}

func (r *peerReply) Code(c *codec.Coder) {
	c.Uint32(&r.answeredCount)
	codec.SliceFunc(c, &r.receipts, maxReceiptsPerReply, func(receipt *[]byte) { c.Bytes(receipt, targetReplyBytes) })
}

// ServeLookup answers a peer whose history is incomplete. It reads from disk. It
// returns nil if the request is malformed or this node cannot answer either.
func (in *Ingress) ServeLookup(request []byte) []byte {
	var lookup peerLookup
	if codec.Decode(request, &lookup) != nil {
		return nil
	}
	var found []history.Position
	var foundIndexes []int
	searchedCount := 0
	// Each outcome costs a read, so the search ends once the reply is full.
	for digests := range slices.Chunk(lookup.digests, maxReceiptsPerReply) {
		positions, coverage, err := in.config.History.FindOutcomes(digests)
		if err != nil || !coverage.IsComplete() || coverage.Height < lookup.lastHeight {
			return nil
		}
		for index, position := range positions {
			if position.Height != 0 && position.Height <= lookup.lastHeight {
				found, foundIndexes = append(found, position), append(foundIndexes, searchedCount+index)
			}
		}
		if searchedCount += len(digests); len(found) >= maxReceiptsPerReply {
			break
		}
	}
	receipts, err := in.config.History.ReadReceipts(found[:min(len(found), maxReceiptsPerReply)])
	if err != nil {
		return nil
	}
	var reply peerReply
	for sizeBytes := 0; len(reply.receipts) < len(receipts) && sizeBytes < targetReplyBytes; {
		encoded, err := json.Marshal(receipts[len(reply.receipts)])
		if err != nil {
			return nil
		}
		reply.receipts, sizeBytes = append(reply.receipts, encoded), sizeBytes+len(encoded)
	}
	reply.answeredCount = uint32(append(foundIndexes, searchedCount)[len(reply.receipts)])
	return codec.Encode(&reply)
}

// searchPeers returns the verified receipts that peers have for digests up to lastHeight.
func (in *Ingress) searchPeers(ctx context.Context, digests []types.IDDigest, lastHeight uint64) (map[types.IDDigest]*types.Receipt, error) {
	receipts, failureCount := make(map[types.IDDigest]*types.Receipt), 0
	for range peerRepliesPerSearch {
		for remaining := range slices.Chunk(digests, maxIDsPerPeerLookup) {
			for len(remaining) > 0 {
				answeredCount, err := in.callPeer(ctx, &peerLookup{lastHeight: lastHeight, digests: remaining}, receipts)
				if err == nil {
					remaining, failureCount = remaining[answeredCount:], 0
				} else if failureCount++; failureCount == maxFailedPeerCalls || ctx.Err() != nil {
					return nil, client.NewProblem(client.CodeHistoryIncomplete, "the node lacks history up to height %d, and no peer could check the IDs: %v", lastHeight, err)
				}
			}
		}
	}
	return receipts, nil
}

// callPeer adds one peer's verified receipts to receipts.
func (in *Ingress) callPeer(ctx context.Context, lookup *peerLookup, receipts map[types.IDDigest]*types.Receipt) (answeredCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	encoded, err := in.config.Node.CallPeer(ctx, codec.Encode(lookup))
	if err != nil {
		return 0, err
	}
	var reply peerReply
	if err := codec.Decode(encoded, &reply); err != nil {
		return 0, fmt.Errorf("decode the peer's reply: %w", err)
	}
	if reply.answeredCount == 0 || reply.answeredCount > uint32(len(lookup.digests)) {
		return 0, fmt.Errorf("peer answered %d of %d IDs", reply.answeredCount, len(lookup.digests))
	}
	for _, data := range reply.receipts {
		receipt, err := in.verifyPeerReceipt(data)
		if err != nil {
			return 0, fmt.Errorf("verify the peer's receipt: %w", err)
		}
		if digest := types.NewIDDigest(receipt.Member, receipt.ID); receipts[digest] == nil || receipt.Height < receipts[digest].Height {
			receipts[digest] = receipt
		}
	}
	return int(reply.answeredCount), nil
}

func (in *Ingress) verifyPeerReceipt(data []byte) (*types.Receipt, error) {
	// Decoding into RawMessage discards the peer's era proofs: only the own chain's count.
	var decoded struct {
		types.Receipt
		Eras json.RawMessage `json:"eras"`
	}
	if err := json.Unmarshal(data, &decoded); err != nil {
		return nil, err
	}
	receipt := &decoded.Receipt
	for era := in.verifier.LatestEra(); receipt.Finality != nil && era < receipt.Finality.Header.Era(); era++ {
		proof, err := in.config.Store.ReadEraProof(era)
		if err == nil {
			err = in.verifier.AddEras([]types.EraProof{*proof})
		}
		if err != nil {
			return nil, err
		}
	}
	return receipt, in.verifier.VerifyReceipt(receipt)
}
