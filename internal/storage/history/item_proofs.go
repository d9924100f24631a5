package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/format/itemproof"
)

// itemProofQuery asks for the proof that the items at ascending positions are in the history of historyHeight.
type itemProofQuery struct {
	positions     []Position
	historyHeight uint64
}

func (q *itemProofQuery) Code(c *codec.Coder) {
	codec.Slice(c, &q.positions, itemproof.MaxItems)
	c.Uint64(&q.historyHeight)
	if err := q.validate(); err != nil {
		c.Fail(err)
	}
}

// ErrInvalidPositions reports arguments that ProveItems refuses.
var ErrInvalidPositions = errors.New("invalid positions")

func (q *itemProofQuery) validate() error {
	count := len(q.positions)
	if count == 0 || count > itemproof.MaxItems || !slices.IsSortedFunc(q.positions, Position.Compare) ||
		q.positions[0].Height == 0 || q.positions[count-1].Height > q.historyHeight {
		return fmt.Errorf("%w: expected 1 to %d ascending ones, at heights from 1 to %d",
			ErrInvalidPositions, itemproof.MaxItems, q.historyHeight)
	}
	return nil
}

func (q *itemProofQuery) getKind() queryKind { return queryItemProof }

func (q *itemProofQuery) getHeights() interval.Range {
	return interval.New(q.positions[0].Height, q.positions[len(q.positions)-1].Height)
}

func (q *itemProofQuery) answer(x *Index) (codec.Value, error) {
	proof, err := q.buildProof(x.lifetime, x.outcomeQueries)
	return &proof, err
}

// buildProof reads the disk and the own archive.
func (q *itemProofQuery) buildProof(ctx context.Context, x *outcomeQueries) (proof itemproof.Proof, _ error) {
	if x.options.Headers == nil {
		return nil, ErrUnavailable
	}
	reader, paths := newOutcomeReader(x.blockQueries), x.options.Headers.NewPathReader(q.historyHeight)
	defer reader.releaseBuffers()
	for _, position := range q.positions {
		if len(proof) == 0 || proof[len(proof)-1].Header.Height != position.Height {
			path, err := paths.ReadPath(position.Height)
			if err = errors.Join(ctx.Err(), err, reader.seekTree(position.Height)); err != nil {
				return nil, err
			}
			proof = append(proof, itemproof.Block{Header: reader.layout.header, HistoryPath: path})
		}
		leaf, path, err := reader.proveLeaf(int(position.Index))
		if err != nil {
			return nil, err
		}
		block := &proof[len(proof)-1]
		block.Items = append(block.Items, itemproof.Item{Index: position.Index, Leaf: leaf, Path: path})
	}
	return proof, nil
}

// fetchProof asks the archive nodes.
func (q *itemProofQuery) fetchProof(ctx context.Context, x *environment) (proof itemproof.Proof, _ error) {
	later, err := x.allHeaders.ReadHeader(q.historyHeight)
	if err == nil {
		err = x.options.Network.FetchVerified(ctx, encodeQuery(q), func(reply []byte) error {
			if err := codec.Decode(reply, &proof); err != nil {
				return err
			}
			return proof.Verify(later, len(q.positions), func(index int) (uint64, uint32) {
				return q.positions[index].Height, q.positions[index].Index
			})
		})
	}
	return proof, wrapRemoteError(q, err)
}

// ProveItems returns the proof that the items at ascending positions are in the block at historyHeight, or in
// its history.
func (x *outcomeQueries) ProveItems(
	ctx context.Context, positions []Position, historyHeight uint64,
) (proof itemproof.Proof, _ error) {
	if err := (&itemProofQuery{positions, historyHeight}).validate(); err != nil {
		return nil, err
	}
	for remoteHeights := x.getRemoteHeights(); len(positions) > 0; {
		isRemote := remoteHeights.Contains(positions[0].Height)
		count := 1
		for count < len(positions) && remoteHeights.Contains(positions[count].Height) == isRemote {
			count++
		}
		var part itemproof.Proof
		var err error
		if q := (&itemProofQuery{positions[:count], historyHeight}); isRemote {
			part, err = q.fetchProof(ctx, x.environment)
		} else {
			part, err = q.buildProof(ctx, x)
		}
		if err != nil {
			return nil, err
		}
		proof, positions = append(proof, part...), positions[count:]
	}
	return proof, nil
}
