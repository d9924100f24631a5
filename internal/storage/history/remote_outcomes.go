package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

const (
	maxOutcomesPerQuery = 128
	// targetReplyBytes ends a reply that is a list.
	targetReplyBytes = 1 << 20
	// maxCachedOutcomes covers one request, which first verifies its IDs and then reads their receipts.
	maxCachedOutcomes = 8192
	maxOutcomePath    = itemIndexBits
)

// outcomesQuery asks for the proofs of the items at ascending positions.
type outcomesQuery struct{ positions []Position }

func (q *outcomesQuery) Code(c *codec.Coder) {
	codec.Slice(c, &q.positions, maxOutcomesPerQuery)
	if len(q.positions) == 0 || !slices.IsSortedFunc(q.positions, Position.Compare) {
		c.Fail(errors.New("positions are empty or do not ascend"))
	}
}

func (q *outcomesQuery) getKind() queryKind { return queryOutcomes }

func (q *outcomesQuery) getHeights() interval.Range {
	return interval.New(q.positions[0].Height, q.positions[len(q.positions)-1].Height)
}

// itemProof leads from the item at itemIndex of a transaction to the outcome root of its block.
type itemProof struct {
	// transaction is empty if it is that of the previous proof.
	transaction []byte
	itemIndex   uint32
	outcome     types.Outcome
	path        [][32]byte
	// later is set for a later outcome, and the item is then the payment's. Only what its leaf adds to that item is encoded.
	later *types.LaterOutcome
}

// laterProofFlag is added to the encoded itemIndex if the fields of later end the encoding.
const laterProofFlag = 1 << 31

func (p *itemProof) Code(c *codec.Coder) {
	c.Bytes(&p.transaction, types.MaxTransactionBytes)
	flaggedIndex := p.itemIndex
	if p.later != nil {
		flaggedIndex |= laterProofFlag
	}
	c.Uint32(&flaggedIndex)
	c.Uint8((*uint8)(&p.outcome))
	codec.SliceFunc(c, &p.path, maxOutcomePath, func(node *[32]byte) { c.Fixed(node[:]) })
	if p.itemIndex = flaggedIndex &^ laterProofFlag; p.itemIndex != flaggedIndex {
		p.later = cmp.Or(p.later, new(types.LaterOutcome))
		c.Uint64(&p.later.FirstHeight)
		c.Uint32(&p.later.FirstIndex)
		c.Fixed(p.later.ReasonCode[:])
	}
}

// itemProofs belong to the first positions of an outcomesQuery.
type itemProofs []itemProof

func (p *itemProofs) Code(c *codec.Coder) { codec.Slice(c, (*[]itemProof)(p), maxOutcomesPerQuery) }

func (q *outcomesQuery) answer(x *Index) (codec.Value, error) {
	var proofs itemProofs
	var previous []byte
	reader, firstReader, sizeBytes := newOutcomeReader(x.blockQueries), &blockReader{index: x.blockQueries}, 0
	defer reader.releaseBuffers()
	defer firstReader.releaseBuffers()
	for index := 0; index < len(q.positions) && sizeBytes < targetReplyBytes; index++ {
		proof, err := reader.buildItemProof(q.positions[index], firstReader)
		if err != nil {
			return nil, err
		}
		if slices.Equal(proof.transaction, previous) {
			proof.transaction = nil
		} else {
			previous = proof.transaction
		}
		proofs, sizeBytes = append(proofs, proof), sizeBytes+len(proof.transaction)
	}
	return &proofs, nil
}

// buildItemProof reads the item of a later outcome with firstReader.
func (r *outcomeReader) buildItemProof(position Position, firstReader *blockReader) (proof itemProof, err error) {
	outcome := Outcome{Position: position}
	if err := r.seekProof(position.Height); err != nil {
		return proof, err
	}
	item, err := r.proveItem(&outcome)
	if err != nil {
		return proof, err
	}
	itemReader := &r.blockReader
	if proof = (itemProof{outcome: item.Outcome, path: outcome.Path, later: outcome.Later}); proof.later != nil {
		itemReader, position = firstReader, getFirstPosition(&proof.later.OpenPayment)
	}
	proof.transaction, proof.itemIndex, err = itemReader.readTransaction(position)
	return proof, err
}

// readTransaction returns a copy of the transaction with the item at position, and the item's index in it.
func (r *blockReader) readTransaction(position Position) ([]byte, uint32, error) {
	if err := r.seekBlock(position.Height); err != nil {
		return nil, 0, err
	}
	batchIndex := r.layout.findBatch(int(position.Index))
	rest, err := r.readBatch(batchIndex)
	for itemIndex := int(position.Index) - r.layout.getFirstItem(batchIndex); err == nil; {
		var raw types.RawTransaction
		if rest, err = raw.Parse(rest); err == nil && itemIndex < raw.ItemCount {
			return slices.Clone(raw.Bytes), uint32(itemIndex), nil
		}
		itemIndex -= raw.ItemCount
	}
	return nil, 0, err
}

// completeLater sets the fields of p.later that follow from item, and returns its leaf.
func (p *itemProof) completeLater(item *types.RawItem, rules *types.Rules) types.Hash {
	later, payment := p.later, item.Transfer()
	later.Digest, later.Kind, later.From, later.To, later.Amount = item.Digest(), item.Kind, payment.From, payment.To, payment.Amount
	later.FirstLeaf, later.Outcome = item.HashOutcome(rules, item.Kind.GetOpenOutcome()), p.outcome
	return later.HashOutcome()
}

// verifyOutcome returns the outcome at position, if p proves it in the block of finality.
func (p *itemProof) verifyOutcome(position Position, finality *types.FinalityProof) (Outcome, error) {
	raw, _, err := types.ParseRawTransaction(p.transaction)
	if err != nil {
		return Outcome{}, err
	}
	header := finality.ProvenHeader()
	for index, item := range raw.Items() {
		if index != int(p.itemIndex) {
			continue
		}
		leaf := item.HashOutcome(header.Rules(), p.outcome)
		if p.later != nil && item.Kind.HasDeadline() {
			leaf = p.completeLater(&item, header.Rules())
		} else if p.later != nil {
			break
		}
		if merkle.VerifyPath(header.OutcomeRoot, leaf, int(position.Index), int(header.OutcomeCount), p.path) {
			return Outcome{
				Position: position, Slot: header.Slot, Item: copyProvenFields(&item), Code: p.outcome,
				Later: p.later, Leaf: leaf, Path: p.path, Finality: finality,
			}, nil
		}
	}
	return Outcome{}, fmt.Errorf("its item does not match the outcome root of block %d", position.Height)
}

// outcomeFetcher reads the outcomes of one request that are in pruned blocks from the archive nodes.
// A nil fetcher has none.
type outcomeFetcher struct {
	index *blockFetcher
	ctx   context.Context
	// positions ascend.
	positions []Position
	// finalities are by height, so that the outcomes of one block share theirs.
	finalities map[uint64]*types.FinalityProof
}

func (x *blockFetcher) newOutcomeFetcher(ctx context.Context, positions []Position) *outcomeFetcher {
	heights := x.getRemoteHeights()
	if heights.IsEmpty() {
		return nil
	}
	remote := slices.DeleteFunc(slices.Clone(positions), func(p Position) bool { return !heights.Contains(p.Height) })
	slices.SortFunc(remote, Position.Compare)
	return &outcomeFetcher{x, ctx, slices.Compact(remote), map[uint64]*types.FinalityProof{}}
}

// newCandidateFetcher is newOutcomeFetcher for the positions of candidates.
func (x *blockFetcher) newCandidateFetcher(ctx context.Context, candidates []candidate) *outcomeFetcher {
	if len(candidates) == 0 {
		return nil
	}
	positions := make([]Position, len(candidates))
	for index := range candidates {
		positions[index] = candidates[index].position
	}
	return x.newOutcomeFetcher(ctx, positions)
}

func (f *outcomeFetcher) hasPosition(position Position) (exists bool) {
	if f != nil {
		_, exists = slices.BinarySearchFunc(f.positions, position, Position.Compare)
	}
	return exists
}

func (f *outcomeFetcher) readFinality(position Position) (finality *types.FinalityProof, err error) {
	if finality = f.finalities[position.Height]; finality == nil {
		if finality, err = f.index.allHeaders.ReadFinalityProof(position.Height); err != nil {
			return nil, f.index.explainFailure(position.Height, err)
		}
		f.finalities[position.Height] = finality
	}
	if position.Index >= finality.ProvenHeader().OutcomeCount {
		return nil, fmt.Errorf("block %d has no item at index %d: %w", position.Height, position.Index, ErrNotFound)
	}
	return finality, nil
}

// fetchOutcome requires hasPosition. It fetches the following positions with the same query.
func (f *outcomeFetcher) fetchOutcome(position Position) (outcome Outcome, _ error) {
	finality, err := f.readFinality(position)
	if err != nil {
		return Outcome{}, err
	}
	cache := f.index.remote.outcomes
	if cached, isCached := cache.Get(position); isCached {
		cached.Finality = finality
		return cached, nil
	}
	start, _ := slices.BinarySearchFunc(f.positions, position, Position.Compare)
	q := new(outcomesQuery)
	for _, next := range f.positions[start:min(start+maxOutcomesPerQuery, len(f.positions))] {
		if _, err := f.readFinality(next); err == nil {
			q.positions = append(q.positions, next)
		}
	}
	err = f.index.options.Network.FetchVerified(f.ctx, encodeQuery(q), func(reply []byte) error {
		outcomes, err := f.verifyReply(q, reply)
		for _, verified := range outcomes {
			verified.Finality = nil // The cache must not keep the certificates alive.
			cache.Add(verified.Position, verified)
		}
		if err == nil {
			outcome = outcomes[0]
		}
		return err
	})
	return outcome, wrapRemoteError(q, err)
}

func (f *outcomeFetcher) verifyReply(q *outcomesQuery, reply []byte) (outcomes []Outcome, _ error) {
	var proofs itemProofs
	if err := codec.Decode(reply, &proofs); err != nil {
		return nil, err
	}
	if len(proofs) == 0 || len(proofs) > len(q.positions) {
		return nil, fmt.Errorf("it sent %d outcomes, expected 1 to %d", len(proofs), len(q.positions))
	}
	for index := range proofs {
		if index > 0 && len(proofs[index].transaction) == 0 {
			proofs[index].transaction = proofs[index-1].transaction
		}
		outcome, err := proofs[index].verifyOutcome(q.positions[index], f.finalities[q.positions[index].Height])
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// fetchDigest is fetchOutcome in the form of blockReader.readDigest.
func (f *outcomeFetcher) fetchDigest(position Position) (types.IDDigest, error) {
	switch outcome, err := f.fetchOutcome(position); {
	case err != nil || !outcome.Code.IsFirstUse():
		return types.IDDigest{}, err
	case outcome.Later != nil:
		return outcome.Later.Digest.DeriveLaterDigest(), nil
	default:
		return outcome.Item.Digest(), nil
	}
}

// fetchFirstOutcome is fetchOutcome in the form of outcomeReader.readOutcome.
func (f *outcomeFetcher) fetchFirstOutcome(position Position) (Outcome, error) {
	outcome, err := f.fetchOutcome(position)
	if err == nil && !outcome.Code.IsFirstUse() {
		return Outcome{}, fmt.Errorf("block %d has no outcome at item index %d: %w",
			position.Height, position.Index, ErrNotFound)
	}
	return outcome, err
}
