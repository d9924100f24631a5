package ingress

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// idPagesPerBlock limits what a copy costs the validators that it asks.
const idPagesPerBlock = 4

// pageRequest asks for a page of IDs, or only for its SHA-256.
type pageRequest struct {
	history.IDPageRequest
	isForHash bool
}

func (r *pageRequest) Code(c *codec.Coder) {
	codeRequestKind(c, requestPage)
	r.IDPageRequest.Code(c)
	c.Bool(&r.isForHash)
}

func (in *Ingress) servePage(request *pageRequest) []byte {
	page, err := in.config.History.ReadIDPage(request.IDPageRequest)
	if err == nil && request.isForHash {
		return new(sha256.Sum256(page))[:]
	}
	return page
}

// CopyMissingIDs copies from peers some IDs of blocks that are pruned everywhere, so that those
// outlast the nodes that saw the blocks. Run calls it once per block. Calls must not be concurrent.
func (in *Ingress) CopyMissingIDs(ctx context.Context) (err error) {
	for pageCount, hasProgress := 0, true; pageCount < idPagesPerBlock && hasProgress; pageCount++ {
		hasProgress, err = in.config.History.ImportIDPage(func(request history.IDPageRequest) ([]byte, error) { return in.fetchPage(ctx, request) })
	}
	return err
}

func (in *Ingress) fetchPage(ctx context.Context, request history.IDPageRequest) ([]byte, error) {
	hash, sources, err := in.fetchPageHash(ctx, codec.Encode(&pageRequest{request, true}))
	for index := 0; index < len(sources) && err == nil; index++ {
		var replies [][]byte
		replies, err = in.config.Node.CallPeers(ctx, []PeerRequest{{Validator: sources[index], Payload: codec.Encode(&pageRequest{request, false})}})
		if err == nil && sha256.Sum256(replies[0]) == hash {
			return replies[0], nil
		}
	}
	return nil, cmp.Or(err, errors.New("no validator sent the page that it had named"))
}

// fetchPageHash returns a hash that a third of the stake has named, and those validators.
func (in *Ingress) fetchPageHash(ctx context.Context, payload []byte) (types.Hash, []types.NodeID, error) {
	set, err := in.getBondedSet()
	if err != nil {
		return types.Hash{}, nil, err
	}
	stakes, sources := map[types.Hash]uint64{}, map[types.Hash][]types.NodeID{}
	for candidates := peers.SortByStake(set); len(candidates) > 0; {
		var requests []PeerRequest
		for _, validator := range takeStake(set, &candidates, computeTrustedStake(set)) {
			requests = append(requests, PeerRequest{Validator: validator.Index, Payload: payload})
		}
		replies, err := in.config.Node.CallPeers(ctx, requests)
		if err != nil {
			return types.Hash{}, nil, err
		}
		for index, reply := range replies {
			if len(reply) != sha256.Size {
				continue
			}
			hash, source := types.Hash(reply), requests[index].Validator
			stakes[hash], sources[hash] = stakes[hash]+set.Find(source).Stake, append(sources[hash], source)
			if stakes[hash] >= computeTrustedStake(set) {
				return hash, sources[hash], nil
			}
		}
	}
	return types.Hash{}, nil, errTooLittleStake
}
