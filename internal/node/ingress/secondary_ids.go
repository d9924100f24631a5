package ingress

import (
	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// A secondary ID is searched in history like any other, and one that is used keeps its transaction from being
// forwarded. It has no answer of its own and is never pending, because execution may leave it unused.

// addItems appends the primary items of transaction to s.items, which has the capacity for them.
func (s *submission) addItems(transaction *transaction) {
	firstIndex := len(s.items)
	for index, raw := range transaction.raw.Items() {
		digest := transaction.raw.IDs[index]
		added := item{transaction: transaction, kind: raw.Kind, bytes: raw.Bytes, id: raw.ID, digest: digest, terms: raw.Terms}
		if raw.Kind == types.ItemSecondaryID {
			transfer := &s.items[len(s.items)-1]
			transfer.secondaryIDs = append(transfer.secondaryIDs, added)
		} else {
			s.items = append(s.items, added)
		}
	}
	transaction.items = s.items[firstIndex:]
}

// appendSecondaryIDs appends those secondary IDs of the items in unchecked that are not known as used.
func appendSecondaryIDs(unchecked []*item) []*item {
	for _, transfer := range unchecked {
		for index := range transfer.secondaryIDs {
			if secondary := &transfer.secondaryIDs[index]; secondary.block == nil {
				unchecked = append(unchecked, secondary)
			}
		}
	}
	return unchecked
}

// markPruned records that the item's ID was used in the pruned block at height, or on a predecessor if that is 0.
func (i *item) markPruned(height uint64) {
	if problem := newPrunedProblem(string(i.id), height); i.kind == types.ItemSecondaryID {
		i.prunedProblem, i.transaction.hasKnownID = problem, true
	} else {
		i.transaction.problem = problem
	}
}

// describeUsedSecondaryID returns the error of a transfer with a used secondary ID, or nil. It prefers a provable use.
func (i *item) describeUsedSecondaryID() (problem *apitypes.Problem) {
	for index := range i.secondaryIDs {
		if secondary := &i.secondaryIDs[index]; secondary.block != nil {
			const detail = "the secondary ID %q of transfer %q was used at height %d"
			return apitypes.NewProblem(
				apitypes.CodeDuplicatePayment,
				detail,
				secondary.id,
				i.id,
				secondary.block.getHeight(),
			)
		} else if problem == nil {
			problem = secondary.prunedProblem
		}
	}
	return problem
}
