package ingress

import (
	"cmp"
	"encoding/json"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/multiproof"
	"marlowe.example/marrow/types"
)

var errPartialRepeat = apitypes.NewProblem(apitypes.CodePartialRepeat, "another ID of the transaction has an outcome: sign this transfer again without that one")

// buildResponse describes the submission's items and proves their outcomes.
func (in *Ingress) buildResponse(s *submission) (*apitypes.SubmitResponse, error) {
	outcomes, proven := make([]apitypes.Outcome, len(s.items)), make([]*item, 0, len(s.items))
	for index := range s.items {
		// A refused transaction has no outcomes, so its client could not compute their leaves.
		if s.items[index].transaction.problem != nil {
			continue
		}
		if outcomes[index] = s.items[index].buildOutcome(); outcomes[index].HasReceipt() {
			proven = append(proven, &s.items[index])
		}
	}
	response := &apitypes.SubmitResponse{AtBlock: s.at, Results: make([]apitypes.Result, len(s.transactions))}
	for index := range s.transactions {
		transaction, result := &s.transactions[index], &response.Results[index]
		if result.Error = transaction.problem; result.Error == nil {
			result.Outcomes = outcomes[:len(transaction.items)]
		}
		outcomes = outcomes[len(transaction.items):]
	}
	slices.SortFunc(proven, func(left, right *item) int {
		return cmp.Or(cmp.Compare(left.block.getHeight(), right.block.getHeight()), cmp.Compare(left.index, right.index))
	})
	for len(proven) > 0 {
		count, _ := slices.BinarySearchFunc(proven, proven[0].block.getHeight()+1, func(candidate *item, height uint64) int {
			return cmp.Compare(candidate.block.getHeight(), height)
		})
		proof, err := in.buildBlockProof(proven[:count])
		if err != nil {
			return nil, err
		}
		response.Proofs, proven = append(response.Proofs, proof), proven[count:]
	}
	return response, nil
}

func (b *outcomeBlock) getHeight() uint64 { return b.finality.ProvenHeader().Height }

// buildOutcome returns the item's answer.
func (i *item) buildOutcome() apitypes.Outcome {
	answer := apitypes.Outcome{ID: string(i.id)}
	switch otherKey, otherTerms, isSame := i.matchContent(); {
	case isSame:
		answer.Key, answer.Terms = otherKey, otherTerms
		answer.Status, answer.Reason, answer.Height, answer.Index = i.code.Status(), i.code.Reason(), i.block.getHeight(), i.index
	case i.block != nil:
		answer.Error = apitypes.NewProblem(apitypes.CodeIDConflict, "ID %q was used with other content at height %d", i.id, i.block.getHeight())
	case i.pending != nil:
		answer.Status = types.StatusPending
	case i.describeUsedSecondaryID() != nil:
		answer.Error = i.describeUsedSecondaryID()
	case i.isExpired:
		answer.Status = types.StatusExpired
	default:
		answer.Error = errPartialRepeat
	}
	return answer
}

// buildBlockProof proves items, which are in one block and sorted by index.
func (in *Ingress) buildBlockProof(items []*item) (apitypes.BlockProof, error) {
	indexes := make([]uint32, len(items))
	for position, item := range items {
		indexes[position] = item.index
	}
	finality := items[0].block.finality
	nodes := multiproof.BuildFromPaths(indexes, finality.ProvenHeader().OutcomeCount, func(position, level int) [32]byte {
		if stored := items[position].stored; stored != nil {
			return stored.Path[level]
		}
		return items[position].block.tree.Node(level, int(indexes[position]>>level^1))
	})
	encoded, err := in.encodeFinality(finality)
	return apitypes.BlockProof{Finality: encoded, Nodes: nodes}, err
}

// encodeFinality returns the JSON of a finality proof for the same block as proof.
func (in *Ingress) encodeFinality(proof *types.FinalityProof) ([]byte, error) {
	height := proof.ProvenHeader().Height
	if encoded, isCached := in.finalityProofs.Peek(height); isCached {
		return encoded, nil
	}
	encoded, err := json.Marshal(proof)
	if err == nil {
		in.finalityProofs.Add(height, encoded)
	}
	return encoded, err
}
