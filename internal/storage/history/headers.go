package history

import (
	"errors"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/prunedheaders"
	"marlowe.example/marrow/types"
)

// headerReader reads finalized headers.
type headerReader interface {
	ReadHeader(height uint64) (*types.Header, error)
	ReadFinalityProof(height uint64) (*types.FinalityProof, error)
}

// headerQuery asks for the header at height, with its path to the block at historyHeight.
type headerQuery struct{ height, historyHeight uint64 }

func (q *headerQuery) Code(c *codec.Coder) {
	c.Uint64(&q.height)
	c.Uint64(&q.historyHeight)
}

func (q *headerQuery) getKind() queryKind         { return queryHeader }
func (q *headerQuery) getHeights() interval.Range { return interval.New(q.height, q.height) }

func (q *headerQuery) answer(x *Index) (codec.Value, error) {
	if x.options.Headers == nil {
		return nil, ErrUnavailable
	}
	return x.options.Headers.ProveHeader(q.height, q.historyHeight)
}

// connectHeaders gives Options.Headers its transport.
func (x *scheduler) connectHeaders() {
	if x.options.Headers == nil || x.options.Network == nil {
		return
	}
	x.allHeaders = x.options.Headers.GetBlockingView()
	fetch := func(height, historyHeight uint64, verify func([]byte) error) error {
		return x.options.Network.FetchVerified(x.lifetime, encodeQuery(&headerQuery{height, historyHeight}), verify)
	}
	x.options.Headers.Connect(prunedheaders.Transport{Fetch: fetch, OnRequest: x.wakeTasks})
}

func (x *environment) fetchRequestedHeaders() (hasProgress bool, _ error) {
	x.options.Headers.FetchRequested()
	return false, nil
}

// pruneHeaders keeps all headers on a node that verifies an archive, or lists of IDs, against them.
func (x *headerCopies) pruneHeaders() (hasProgress bool, err error) {
	pruner := x.options.Headers
	switch role := x.getRole(); {
	case x.keepsAllIDs() || x.options.Archive != nil:
		return false, pruner.KeepAll()
	case role.IsUnknown:
		return false, nil
	}
	if err := x.yield(); err != nil {
		return false, err
	}
	hasProgress, err = pruner.PruneStep(x.getPrunableHeight)
	if errors.Is(err, prunedheaders.ErrUnavailable) {
		return false, errors.Join(errNoSource, err)
	}
	return hasProgress, err
}
