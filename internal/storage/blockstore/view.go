package blockstore

import (
	"errors"

	"marlowe.example/marrow/types"
)

// HeaderSource returns the verified, read-only header at a height that the store has pruned.
// Its errors match ErrHeaderPruned.
type HeaderSource func(height uint64) (*ProvenHeader, error)

// View is a Store whose reads of pruned headers use Source, unless that is nil.
type View struct {
	*Store
	Source HeaderSource
}

// replacePruned returns value and err, unless err is ErrHeaderPruned and source can supply the header at height.
func replacePruned[T any](
	value *T, err error, height uint64, source HeaderSource, selectPart func(*ProvenHeader) *T,
) (*T, error) {
	if source == nil || !errors.Is(err, ErrHeaderPruned) {
		return value, err
	}
	proven, err := source(height)
	if err != nil {
		return nil, err
	}
	return selectPart(proven), nil
}

func copyHeader(proven *ProvenHeader) *types.Header { return new(*proven.GetHeader()) }

func copyFinality(proven *ProvenHeader) *types.FinalityProof { return new(proven.Finality) }

// ReadProvenHeader returns the pinned or fetched header at a pruned height.
func (v *View) ReadProvenHeader(height uint64) (*ProvenHeader, error) {
	proven, err := v.Store.ReadProvenHeader(height)
	return replacePruned(proven, err, height, v.Source, func(fetched *ProvenHeader) *ProvenHeader { return fetched })
}

// ReadBlockWithoutBody is Store.ReadBlockWithoutBody for all heights.
func (v *View) ReadBlockWithoutBody(height uint64) (*types.Block, error) {
	block, err := v.Store.ReadBlockWithoutBody(height)
	return replacePruned(block, err, height, v.Source, (*ProvenHeader).buildBlock)
}

// ReadHeader is Store.ReadHeader for all heights.
func (v *View) ReadHeader(height uint64) (*types.Header, error) {
	header, err := v.Store.ReadHeader(height)
	return replacePruned(header, err, height, v.Source, copyHeader)
}

// ReadVotes is Store.ReadVotes for all heights.
func (v *View) ReadVotes(height uint64) (*types.Votes, error) {
	votes, err := v.Store.ReadVotes(height)
	return replacePruned(votes, err, height, v.Source, func(p *ProvenHeader) *types.Votes { return new(p.Votes) })
}

// ReadFinalityProof is Store.ReadFinalityProof for all heights.
func (v *View) ReadFinalityProof(height uint64) (*types.FinalityProof, error) {
	proof, err := v.Store.ReadFinalityProof(height)
	return replacePruned(proof, err, height, v.Source, copyFinality)
}
