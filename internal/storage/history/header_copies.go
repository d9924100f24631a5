package history

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
)

// keptHeadersQuery asks whether a node keeps every header through lastHeight. The answer is the hash of the last one.
type keptHeadersQuery struct{ lastHeight uint64 }

func (q *keptHeadersQuery) Code(c *codec.Coder)        { c.Uint64(&q.lastHeight) }
func (q *keptHeadersQuery) getKind() queryKind         { return queryKeptHeaders }
func (q *keptHeadersQuery) getHeights() interval.Range { return interval.New(1, q.lastHeight) }

func (q *keptHeadersQuery) answer(x *Index) (codec.Value, error) {
	// A node that has pruned headers lacks the first one, and one that fetches them again lists them as missing.
	_, err := x.source.ReadHeader(1)
	if missing, _ := x.source.ListMissing(); err != nil || !x.getRole().MustKeepHistory || slices.ContainsFunc(missing, q.getHeights().Overlaps) {
		return nil, fmt.Errorf("the headers through height %d: %w", q.lastHeight, ErrUnavailable)
	}
	header, err := x.source.ReadHeader(q.lastHeight)
	if err != nil {
		return nil, err
	}
	return new(header.Hash()), nil
}

// headerCopies is the state of the task that prunes headers.
type headerCopies struct {
	*environment
	// confirmedHeight ends the unattested headers that enough archive nodes have confirmed. It holds until nextQueryHeight.
	confirmedHeight, nextQueryHeight uint64
}

// getPrunableHeight is Network.GetPrunableHeight for headers. No attestation has the blocks
// that an earlier release has pruned on every node, so it asks the archive nodes about their headers.
func (x *headerCopies) getPrunableHeight(firstHeight uint64) uint64 {
	role := x.getRole()
	if role.Archived.IsEmpty() || role.Archived.First <= firstHeight {
		return x.options.Network.GetPrunableHeight(firstHeight)
	}
	lastHeight := role.Archived.First - 1
	if role.Height >= x.nextQueryHeight {
		x.confirmedHeight, x.nextQueryHeight = 0, role.Height+x.source.GroupSize()
		if x.countCopies(lastHeight) >= role.RequiredCopyCount {
			x.confirmedHeight = lastHeight
		}
	}
	if x.confirmedHeight < lastHeight {
		return 0
	}
	return x.options.Network.GetPrunableHeight(role.Archived.First)
}

// countCopies returns the number of archive nodes that state that they keep this node's headers through lastHeight.
func (x *headerCopies) countCopies(lastHeight uint64) (count int) {
	header, err := x.source.ReadHeader(lastHeight)
	if err != nil {
		return 0
	}
	verifyHash := func(reply []byte) error {
		if !bytes.Equal(reply, codec.Encode(new(header.Hash()))) {
			return errors.New("its header has another hash")
		}
		return nil
	}
	for _, record := range x.options.Network.ListAttestations() {
		if x.options.Network.FetchFrom(x.lifetime, record.Node, encodeQuery(&keptHeadersQuery{lastHeight}), verifyHash) == nil {
			count++
		}
	}
	return count
}
