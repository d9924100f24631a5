package successor

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// laterOutcome merges the outcomes that one ID has on all branches.
type laterOutcome struct {
	// contentHash is that of the first settled item, or zero. The exported blocks are added first.
	contentHash [16]byte
	// settledOn are the branches that have settled that content.
	settledOn branchSet
	// isConflicting is set if a branch has rejected the ID, has settled other content, or has made the same payment
	// under another ID. The payer may then have paid under another ID, so the successor refuses this one.
	isConflicting bool
	// isExported is set if the successor's state includes an outcome of the ID, and isExportedSettlement if that is a settlement.
	isExported, isExportedSettlement bool
	// isAuthorized is set if a branch has settled the content with a key that the others do not contradict.
	isAuthorized bool
	// lacksDependency is set if the successor does not get a transfer without which this one must not settle.
	lacksDependency bool
	isWritten       bool
}

func (o laterOutcome) isRepayable() bool {
	return o.isAuthorized && !o.isExported && !o.isConflicting && !o.lacksDependency
}

// isRestored reports whether the successor has, or will repay, what one of branches has settled under the ID.
func (o laterOutcome) isRestored(branches branchSet) bool {
	return o.settledOn&branches != 0 && (o.isExportedSettlement || o.isRepayable())
}

type laterOutcomes map[types.IDDigest]laterOutcome

func (o laterOutcomes) addTransaction(transaction *laterTransaction) error {
	branch, isExported := transaction.branch.bit, transaction.isExported()
	for index, item := range transaction.Items() {
		// A secondary ID follows its transfer: it is exported, repaid or free with it. Resolutions and messages are not repeated.
		outcome := transaction.outcomes[index]
		if outcome == types.OutcomeDuplicate || outcome.IsOpen() || (!transaction.IsOperation && !item.Kind.IsPayment()) {
			continue
		}
		digest, fullHash, isSettled := item.Digest(), sha256.Sum256(item.Bytes), outcome == types.OutcomeSettled
		merged, contentHash := o[digest], [16]byte(fullHash[:])
		if isSettled && (merged.settledOn == 0 || merged.contentHash == contentHash) {
			merged.contentHash, merged.settledOn = contentHash, merged.settledOn|branch
		} else {
			merged.isConflicting = true
		}
		merged.isExported = merged.isExported || isExported
		merged.isExportedSettlement = merged.isExportedSettlement || (isExported && isSettled)
		o[digest] = merged
	}
	return nil
}

func (o laterOutcomes) updateOutcome(digest types.IDDigest, update func(*laterOutcome)) {
	merged := o[digest]
	update(&merged)
	o[digest] = merged
}

func (o laterOutcomes) listConflictingIDs() (digests []types.IDDigest) {
	for digest, merged := range o {
		if merged.isConflicting {
			digests = append(digests, digest)
		}
	}
	return digests
}

// NewRejectedReturnDigest returns the marker that a successor inherits with a return that no branch has settled.
// An inherited ID has no receipt, so only this shows 'marrow return' that it must use the next attempt's ID.
func NewRejectedReturnDigest(member, id string) types.IDDigest {
	const markerBytes = 20
	digest := sha256.Sum256([]byte("rejected return\x00" + id))
	return types.NewIDDigest(member, fmt.Sprintf("#%x", digest[:markerBytes]))
}

func (b *Branches) collectRejectedReturns(transaction *laterTransaction) error {
	for _, transfer := range transaction.DecodeTransfers() {
		merged := b.outcomes[types.NewIDDigest(transfer.From.Member, transfer.ID)]
		if _, isReturn := transfer.ParseReturn(); isReturn && merged.isConflicting && merged.settledOn == 0 {
			b.rejectedReturns = append(b.rejectedReturns, NewRejectedReturnDigest(transfer.From.Member, transfer.ID))
		}
	}
	return nil
}

// dependency allows the repayment of dependents only if the successor gets what branch has settled under required.
type dependency struct {
	branch               branchSet
	required, dependents []types.IDDigest
}

// paymentKey is equal for transfers that may be one payment under several IDs.
type paymentKey [16]byte

// newPaymentKey omits the paying account, which a payer changes after a rejection for lack of funds. It omits the memo
// too, which can differ between attempts. All returns of a payment have one key, whatever their amounts, because only
// those of a single branch are sure to stay within the payment's amount.
func newPaymentKey(transfer *types.Transfer) paymentKey {
	amount := transfer.Amount
	originalID, isReturn := transfer.ParseReturn()
	if isReturn {
		amount = 0
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %v %d %s", transfer.From.Member, transfer.To, amount, originalID))
	return paymentKey(digest[:])
}

// transferRelations are the relations between the IDs of the branches.
type transferRelations struct {
	dependencies []dependency
	// attempts are the settled IDs that may be one payment.
	attempts map[paymentKey][]types.IDDigest
	// lastReturns has the latest settled return of each payment on each branch.
	lastReturns map[returnSequence]types.IDDigest
}

type returnSequence struct {
	branch  branchSet
	payment paymentKey
}

// resolveTransfers completes the outcomes, so that isRepayable is final.
func (b *Branches) resolveTransfers(ctx context.Context) error {
	relations := &transferRelations{attempts: map[paymentKey][]types.IDDigest{}, lastReturns: map[returnSequence]types.IDDigest{}}
	if err := b.visitTransactions(ctx, func(transaction *laterTransaction) error {
		if b.isAuthorized(transaction) {
			b.addAuthorized(relations, transaction)
		}
		if !transaction.IsOperation {
			relations.linkReturns(transaction)
		}
		if !transaction.IsOperation && len(b.branches) > 1 {
			relations.addAttempts(transaction, b.outcomes)
		}
		return nil
	}); err != nil {
		return err
	}
	b.outcomes.applyDependencies(relations.dependencies)
	// All groups are evaluated before any change, so that the order of the map has no effect.
	var repeated []types.IDDigest
	for _, digests := range relations.attempts {
		repeated = append(repeated, b.outcomes.findRepeatedAttempts(digests)...)
	}
	for _, digest := range repeated {
		b.outcomes.updateOutcome(digest, func(merged *laterOutcome) { merged.isConflicting = true })
	}
	b.outcomes.applyDependencies(relations.dependencies)
	return nil
}

func (b *Branches) addAuthorized(relations *transferRelations, transaction *laterTransaction) {
	var digests []types.IDDigest
	branch := transaction.branch.bit
	for item := range transaction.scanSettledItems() {
		digest := item.Digest()
		digests = append(digests, digest)
		b.outcomes.updateOutcome(digest, func(merged *laterOutcome) {
			merged.isAuthorized = merged.isAuthorized || merged.settledOn&branch != 0
		})
		if item.Kind == types.ItemOperation {
			continue
		}
		if originalID, isReturn := new(item.Transfer()).ParseReturn(); isReturn {
			original := types.NewIDDigest(item.ToMember, originalID)
			if _, isAfterForkPoint := b.outcomes[original]; isAfterForkPoint {
				relations.dependencies = append(relations.dependencies, dependency{branch, []types.IDDigest{original}, []types.IDDigest{digest}})
			}
		}
	}
	if transaction.IsAtomic && len(digests) > 1 {
		relations.dependencies = append(relations.dependencies, dependency{branch, digests, digests})
	}
}

// linkReturns makes each partial return depend on the previous one. A signer counts no return after an unused ID.
func (r *transferRelations) linkReturns(transaction *laterTransaction) {
	for item := range transaction.scanSettledItems() {
		transfer := item.Transfer()
		if _, isReturn := transfer.ParseReturn(); !isReturn {
			continue
		}
		sequence, digest := returnSequence{transaction.branch.bit, newPaymentKey(&transfer)}, item.Digest()
		if previous, hasPrevious := r.lastReturns[sequence]; hasPrevious {
			r.dependencies = append(r.dependencies, dependency{sequence.branch, []types.IDDigest{previous}, []types.IDDigest{digest}})
		}
		r.lastReturns[sequence] = digest
	}
}

// addAttempts groups every settled transfer, because a payer can repeat a payment on another branch without any rejection.
func (r *transferRelations) addAttempts(transaction *laterTransaction, outcomes laterOutcomes) {
	for item := range transaction.scanSettledItems() {
		if digest := item.Digest(); outcomes[digest].settledOn&transaction.branch.bit != 0 {
			key := newPaymentKey(new(item.Transfer()))
			r.attempts[key] = append(r.attempts[key], digest)
		}
	}
}

// findRepeatedAttempts returns the IDs among digests that would pay one payment twice. It returns none if
// a single branch has settled all the IDs that the successor gets, because the payer has then made each.
func (o laterOutcomes) findRepeatedAttempts(digests []types.IDDigest) []types.IDDigest {
	intersection, union := ^branchSet(0), branchSet(0)
	for _, digest := range digests {
		if merged := o[digest]; merged.isRestored(merged.settledOn) {
			intersection, union = intersection&merged.settledOn, union|merged.settledOn
		}
	}
	return slices.DeleteFunc(digests, func(digest types.IDDigest) bool {
		return intersection != 0 || !o[digest].isRepayable() || o[digest].settledOn == union
	})
}

func (o laterOutcomes) applyDependencies(dependencies []dependency) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, d := range dependencies {
			if !slices.ContainsFunc(d.required, func(digest types.IDDigest) bool { return !o[digest].isRestored(d.branch) }) {
				continue
			}
			for _, digest := range d.dependents {
				hasChanged = hasChanged || o[digest].isRepayable()
				o.updateOutcome(digest, func(merged *laterOutcome) { merged.lacksDependency = true })
			}
		}
	}
}
