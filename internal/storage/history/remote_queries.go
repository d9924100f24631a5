package history

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
)

// query is a request to an archive node. Its encoding follows one byte with its kind.
type query interface {
	codec.Value
	getKind() queryKind
	// getHeights returns the heights whose blocks or index the answer needs.
	getHeights() interval.Range
	answer(x *Index) (codec.Value, error)
}

// queryKind is part of the protocol, so new kinds go last.
type queryKind uint8

const (
	queryBlock queryKind = iota
	queryResults
	queryOutcomes
	querySummary
	queryEntries
	queryBalances
	queryMemberIDs
	queryAllIDs
	queryHeader
	queryItemProof
	queryKeptHeaders
)

func newQuery(kind queryKind) query {
	switch kind {
	case queryBlock, queryResults, querySummary:
		return &heightQuery{kind: kind}
	case queryOutcomes:
		return new(outcomesQuery)
	case queryEntries:
		return new(entriesQuery)
	case queryBalances:
		return new(balancesQuery)
	case queryMemberIDs:
		return new(memberIDsQuery)
	case queryAllIDs:
		return new(allIDsQuery)
	case queryHeader:
		return new(headerQuery)
	case queryItemProof:
		return new(itemProofQuery)
	case queryKeptHeaders:
		return new(keptHeadersQuery)
	}
	return nil
}

func encodeQuery(q query) []byte { return codec.Append([]byte{byte(q.getKind())}, q) }

// IsBulkQuery reports whether encoded asks for a page of IDs, whose answer reads many blocks.
func IsBulkQuery(encoded []byte) bool {
	return len(encoded) > 0 && (queryKind(encoded[0]) == queryMemberIDs || queryKind(encoded[0]) == queryAllIDs)
}

// AnswerQuery is the argument of archivenet.NewServer. It reads only the disk and the own archive.
func (x *Index) AnswerQuery(encoded []byte) ([]byte, error) {
	var q query
	if len(encoded) > 0 {
		q = newQuery(queryKind(encoded[0]))
	}
	if q == nil {
		return nil, fmt.Errorf("query %.8x is of no known kind", encoded)
	}
	if err := codec.Decode(encoded[1:], q); err != nil {
		return nil, err
	}
	// An answer that ended at the own tip would differ from those of the other nodes.
	heights := q.getHeights()
	if heights.First == 0 || heights.IsEmpty() || heights.Last > x.includeHeight(heights.Last).Height {
		return nil, fmt.Errorf("heights %v: %w", heights, ErrNotFound)
	}
	if heights.Overlaps(x.getRemoteHeights()) {
		return nil, fmt.Errorf("heights %v: %w", heights, ErrPruned)
	}
	reply, err := q.answer(x)
	if err != nil {
		return nil, err
	}
	return codec.Encode(reply), nil
}

// fetchAgreed decodes into reply the answer to q that a majority of the archive nodes gives.
func (x *environment) fetchAgreed(q query, reply codec.Value) error {
	encoded, err := x.options.Network.FetchAgreed(x.lifetime, encodeQuery(q))
	if err == nil {
		err = codec.Decode(encoded, reply)
	}
	return wrapRemoteError(q, err)
}

func wrapRemoteError(q query, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read pruned block %d from the archive nodes: %w: %w", q.getHeights().First, ErrUnavailable, err)
}

// Code defines the binary layout.
func (p *Position) Code(c *codec.Coder) {
	c.Uint64(&p.Height)
	c.Uint32(&p.Index)
}
