package ingress

import (
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// submission is the state of one request.
type submission struct {
	transactions []transaction
	// items holds the items of all well-formed transactions.
	items []item
	// at is the last block in which the undecided items have no outcome.
	at apitypes.AtBlock
	// checkedHeight is the height of the last admission. The pending table advances at beyond it.
	checkedHeight uint64
	// hasMissedBlocks means that the pending table has not seen all blocks after checkedHeight.
	hasMissedBlocks bool
	// member, that of the first well-formed transaction, selects the share of the admission queue.
	member    string
	sizeBytes int64
	queuedAt  time.Time
	// waitsForFinality means that an earlier admission would not bring an earlier answer, except for a refusal or a repeat.
	waitsForFinality bool
	// admitted gets the result of the admission. Until then, a worker owns the submission.
	admitted chan error
}

// getWeight returns what the submission counts in the admission queue.
func (s *submission) getWeight() int { return max(len(s.items), len(s.transactions)) }

func (s *submission) hasStateRefusal() bool {
	for index := range s.transactions {
		if IsStateRefusal(s.transactions[index].problem) {
			return true
		}
	}
	return false
}

// malformedTransaction is the raw field of a transaction that cannot be parsed.
var malformedTransaction = new(mempool.Transaction)

type transaction struct {
	raw     *mempool.Transaction
	items   []item
	problem *apitypes.Problem
	// isForwarded means that the mempool took the transaction.
	isForwarded bool
	// hasKnownID means that history has an outcome for one of its IDs.
	hasKnownID bool
}

// item is a transfer, an operation, or one of the secondaryIDs of a transfer.
type item struct {
	transaction *transaction
	kind        types.ItemKind
	bytes, id   []byte
	digest      types.IDDigest
	terms       types.Terms
	outcome
	// stored is set if the outcome came from history.
	stored *history.Outcome
	// unusedHeight is the height up to which the ID has no outcome. A repeated check asks no peers for those blocks.
	unusedHeight uint64
	pending      *pendingID
	// isExpired means that no block up to the transaction's expiry has the ID.
	isExpired bool
	// secondaryIDs are those of a transfer. prunedProblem is set for one whose use cannot be proven.
	secondaryIDs  []item
	prunedProblem *apitypes.Problem
}

// matchContent reports whether the ID has an outcome for this item's content. otherKey and
// otherTerms are set if that outcome's item differs from this one in them.
func (i *item) matchContent() (otherKey *types.PublicKey, otherTerms *types.Terms, isSame bool) {
	if i.block == nil {
		return nil, nil, false
	}
	if i.hasLeaf(itemVariant{i.transaction.raw.Key, i.terms}) {
		return nil, nil, true
	}
	var first itemVariant
	if i.stored != nil {
		first = itemVariant{i.stored.Item.Key, i.stored.Item.Terms}
	} else {
		first = i.block.listVariants()[i.index]
	}
	if first.terms != i.terms {
		otherTerms = new(first.terms)
	}
	if otherTerms == nil || *first.key != *i.transaction.raw.GetMemberKey() {
		otherKey = first.key
	}
	return otherKey, otherTerms, i.hasLeaf(first)
}

func (i *item) hasLeaf(variant itemVariant) bool {
	raw := types.RawItem{Bytes: i.bytes, Member: i.transaction.raw.Member, Key: variant.key, Kind: i.kind, Terms: variant.terms}
	leaf := raw.HashOutcome(i.block.finality.ProvenHeader().Rules(), i.code)
	if i.stored != nil {
		return leaf == i.stored.Leaf
	}
	return leaf == i.block.tree.Leaf(int(i.index))
}

// parseSubmission fails only if the request exceeds a limit.
func parseSubmission(
	encoded [][]byte, parse func([]byte) (types.RawTransaction, *apitypes.Problem),
) (*submission, error) {
	if len(encoded) > apitypes.MaxTransactionsPerRequest {
		return nil, apitypes.NewProblem(apitypes.CodeTooLarge, "request has %d transactions, the limit is %d", len(encoded), apitypes.MaxTransactionsPerRequest)
	}
	s, itemCount := &submission{transactions: make([]transaction, len(encoded))}, 0
	previous := malformedTransaction
	for index := range s.transactions {
		raw, problem := parse(encoded[index])
		s.transactions[index] = transaction{raw: malformedTransaction, problem: problem}
		if itemCount += raw.ItemCount; problem == nil && itemCount <= apitypes.MaxTransfersPerRequest {
			previous = mempool.NewTransaction(&raw, previous)
			s.transactions[index].raw = previous
		}
		s.sizeBytes += int64(len(encoded[index]))
	}
	if itemCount > apitypes.MaxTransfersPerRequest {
		return nil, apitypes.NewProblem(apitypes.CodeTooLarge, "request has %d transfers, the limit is %d", itemCount, apitypes.MaxTransfersPerRequest)
	}
	s.items = make([]item, 0, itemCount)
	for _, transaction := range (group{s}).listOpen() {
		if s.member == "" {
			s.member = transaction.raw.MemberName
		}
		s.addItems(transaction)
	}
	return s, nil
}

// group is the submissions that share one signature batch, ID check and call of the mempool.
type group []*submission

func (g group) countItems() (count int) {
	for _, s := range g {
		count += len(s.items)
	}
	return count
}

// replaceStateRefusals sets the problem of each transaction with a state refusal. nil reopens the transaction.
func (g group) replaceStateRefusals(problem *apitypes.Problem) {
	for _, s := range g {
		for index := range s.transactions {
			if transaction := &s.transactions[index]; IsStateRefusal(transaction.problem) {
				transaction.problem = problem
			}
		}
	}
}

// listOpen returns the transactions that are neither refused nor forwarded.
func (g group) listOpen() (open []*transaction) {
	for _, s := range g {
		open = slices.Grow(open, len(s.transactions))
		for index := range s.transactions {
			if transaction := &s.transactions[index]; transaction.problem == nil && !transaction.isForwarded {
				open = append(open, transaction)
			}
		}
	}
	return open
}

// listUndecided returns the items that have neither an outcome nor a refused transaction.
func (g group) listUndecided() []*item {
	undecided := make([]*item, 0, g.countItems())
	for _, s := range g {
		for index := range s.items {
			if item := &s.items[index]; item.transaction.problem == nil && item.block == nil {
				undecided = append(undecided, item)
			}
		}
	}
	return undecided
}

// splitByArchivedIDs separates the submissions that repeat an ID whose outcome is in the archive.
func (g group) splitByArchivedIDs(index History) (others, archived group) {
	undecided := appendSecondaryIDs(g.listUndecided())
	if len(undecided) == 0 {
		return g, nil
	}
	isArchived := map[*transaction]bool{}
	for _, itemIndex := range index.MatchArchivedIDs(listItemDigests(undecided)) {
		isArchived[undecided[itemIndex].transaction] = true
	}
	if len(isArchived) == 0 {
		return g, nil
	}
	for _, s := range g {
		if slices.ContainsFunc(s.items, func(item item) bool { return isArchived[item.transaction] }) {
			archived = append(archived, s)
		} else {
			others = append(others, s)
		}
	}
	return others, archived
}

func listItemDigests(items []*item) []types.IDDigest {
	digests := make([]types.IDDigest, len(items))
	for index, item := range items {
		digests[index] = item.digest
	}
	return digests
}

// splitByLocalIDs separates the submissions whose ID checks need the archive or peers.
func (g group) splitByLocalIDs(coverage history.Coverage) (local, remote group) {
	if coverage.MissingIDHeight == 0 {
		return g, nil
	}
	for _, s := range g {
		if slices.ContainsFunc(s.transactions, func(t transaction) bool { return !coverage.HasLocalIDs(t.raw.Member) }) {
			remote = append(remote, s)
		} else {
			local = append(local, s)
		}
	}
	return local, remote
}
