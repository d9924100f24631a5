package ingress

import (
	"iter"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/history"
	"marlowe.example/marrow/types"
)

// submission is the state of one request.
type submission struct {
	transactions []transaction
	// items holds the items of all well-formed transactions.
	items []item
	// at is the last block in which the undecided items have no outcome.
	at apitypes.AtBlock
}

type transaction struct {
	raw     types.RawTransaction
	items   []item
	problem *apitypes.Problem
	// isForwarded means that the mempool took the transaction.
	isForwarded bool
	// hasKnownID means that history has an outcome for one of its IDs.
	hasKnownID bool
}

// item is a transfer or an operation.
type item struct {
	transaction *transaction
	bytes, id   []byte
	digest      types.IDDigest
	outcome
	// stored is set if the outcome came from history.
	stored  *history.Outcome
	pending *pendingID
	// isExpired means that no block up to the transaction's expiry has the ID.
	isExpired bool
}

func (i *item) isUndecided() bool { return i.transaction.problem == nil && i.block == nil }

// matchContent reports whether the ID has an outcome for this item's content.
// otherKey is set if a key other than the transaction's signed that outcome's item.
func (i *item) matchContent() (otherKey *types.PublicKey, isSame bool) {
	if i.block == nil {
		return nil, false
	}
	if i.hasLeafWithKey(i.transaction.raw.Key) {
		return nil, true
	}
	if i.stored != nil {
		otherKey = i.stored.Item.Key
	} else {
		otherKey = i.block.listKeys()[i.index]
	}
	return otherKey, i.hasLeafWithKey(otherKey)
}

func (i *item) hasLeafWithKey(key *types.PublicKey) bool {
	raw := types.RawItem{Bytes: i.bytes, Member: i.transaction.raw.Member, Key: key, IsOperation: i.transaction.raw.IsOperation}
	leaf := raw.HashOutcome(i.block.finality.ProvenHeader().Rules(), i.code)
	if i.stored != nil {
		return leaf == i.stored.Leaf
	}
	return leaf == i.block.tree.Leaf(int(i.index))
}

// parseSubmission fails only if the request exceeds a limit.
func parseSubmission(encoded [][]byte) (*submission, error) {
	if len(encoded) > apitypes.MaxTransactionsPerRequest {
		return nil, apitypes.NewProblem(apitypes.CodeTooLarge, "request has %d transactions, the limit is %d", len(encoded), apitypes.MaxTransactionsPerRequest)
	}
	s, itemCount := &submission{transactions: make([]transaction, len(encoded))}, 0
	for index := range s.transactions {
		transaction := &s.transactions[index]
		transaction.raw, transaction.problem = apitypes.ParseTransaction(encoded[index])
		itemCount += transaction.raw.ItemCount
	}
	if itemCount > apitypes.MaxTransfersPerRequest {
		return nil, apitypes.NewProblem(apitypes.CodeTooLarge, "request has %d transfers, the limit is %d", itemCount, apitypes.MaxTransfersPerRequest)
	}
	s.items = make([]item, 0, itemCount)
	for transaction := range s.listOpen() {
		for _, raw := range transaction.raw.Items() {
			s.items = append(s.items, item{transaction: transaction, bytes: raw.Bytes, id: raw.ID, digest: raw.Digest()})
		}
		transaction.items = s.items[len(s.items)-transaction.raw.ItemCount:]
	}
	return s, nil
}

// listOpen yields the transactions that are neither refused nor forwarded.
func (s *submission) listOpen() iter.Seq[*transaction] {
	return func(yield func(*transaction) bool) {
		for index := range s.transactions {
			if transaction := &s.transactions[index]; transaction.problem == nil && !transaction.isForwarded && !yield(transaction) {
				return
			}
		}
	}
}
