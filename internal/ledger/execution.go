package ledger

import (
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/types"
)

var errFinished = errors.New("execution is already finished")

// Execution executes one block into an overlay on its parent's state. Abandoning
// it needs no cleanup. After an error, every later call returns an error.
type Execution struct {
	ledger *Ledger
	// parent is nil if base was the committed state at Begin.
	parent *Execution
	// base is the parent's state, and state the one being built.
	base, state *state
	overlay     *overlay
	// layers are the overlays of the ancestors that the ledger's tables lack. They
	// are valid during one call.
	layers []*overlay
	// view has layers and overlay, and is valid for as long.
	view stateView

	rules                *types.Rules
	blockTime, maxExpiry time.Time
	// signatures is nil if ApplyBatch does not check them.
	signatures *ed25519.Stream
	allowance  allowance
	// lacksStake is set if the validators that vote on the block have nothing left to lose.
	lacksStake bool
	// endsEra is set if the era ends even if the validator set is unchanged.
	endsEra          bool
	evidenceCount    int
	usage            blockUsage
	results          types.Results
	outcomes         *merkle.Tree
	details          types.DetailsTree
	transactionsHash types.Hash
	batchHashes      []types.Hash
	skippedBytes     map[types.Hash]int
	filtered         []*Batch
	isFinished       bool
	err              error
	// leaves are those of the current batch, which outcomes lacks.
	leaves [][32]byte
	// rawItems are those of the current transaction, if it has an extended kind.
	rawItems []types.RawItem
	// queuedPayees has those of all prepared batches, so it may have more than the block has paid.
	queuedPayees []uint32
	// acceptedCredits wait for the end of the block's items.
	acceptedCredits []credit
	// reservedAmount is the sum of the block's new holds.
	reservedAmount uint64
}

// Begin starts the block in slot after parent, a finished Execution, or after the
// committed state if parent is nil. It applies the penalties for evidence, whose
// signatures and conflicts the caller has verified.
func (l *Ledger) Begin(parent *Execution, slot uint64, evidence []types.Evidence, checkSignatures bool) (*Execution, error) {
	return l.begin(parent, nil, slot, evidence, checkSignatures)
}

// BeginReplay is like Begin for the complete block with header, whose protocol
// version may be below types.MinLiveProtocolVersion.
func (l *Ledger) BeginReplay(parent *Execution, header *types.Header, evidence []types.Evidence, checkSignatures bool) (*Execution, error) {
	return l.begin(parent, header, header.Slot, evidence, checkSignatures)
}

func (l *Ledger) begin(parent *Execution, replayed *types.Header, slot uint64, evidence []types.Evidence, checkSignatures bool) (*Execution, error) {
	if parent == l.headExecution {
		parent = nil
	}
	base, err := l.sealState(parent)
	if err != nil {
		return nil, err
	}
	if slot <= base.slot {
		return nil, fmt.Errorf("slot %d is not after the parent's slot %d", slot, base.slot)
	}
	version, err := base.registry.selectChildVersion(replayed)
	if err != nil {
		return nil, err
	}
	e := &Execution{ledger: l, parent: parent, base: base, state: base.beginChild(version, slot, l.genesis), blockTime: l.genesis.SlotEnd(slot)}
	e.rules, e.maxExpiry = version.Rules(), e.blockTime.Add(version.Rules().MaxTransactionLifetime)
	e.results.HasDetailsRootField = e.rules.HasItemKinds
	e.allocateBuffers()
	if e.rules.ParameterBounds != base.registry.Rules().ParameterBounds {
		if err := e.runStep(func() error { e.adoptParameterBounds(); return nil }); err != nil {
			return nil, err
		}
	}
	if e.rules.HasStakeInvariant && !base.registry.Rules().HasStakeInvariant {
		e.state.registry.adoptStakeInvariant()
	}
	if err := e.runStep(func() error { e.closeExpiredPayments(); return e.applyEvidence(evidence) }); err != nil {
		return nil, err
	}
	e.lacksStake = e.rules.RequiresBondedStake && e.state.registry.activeStake == 0
	if checkSignatures {
		e.signatures = ed25519.NewStream()
	}
	return e, nil
}

// sealState returns the state after e, or the committed state for nil, with its root.
func (l *Ledger) sealState(e *Execution) (*state, error) {
	l.flush()
	if e == nil {
		l.head.seal(l.balances, nil)
		return l.head, nil
	}
	layers, err := e.listLayers([]*overlay{e.overlay})
	if err != nil {
		return nil, err
	}
	if !e.isFinished {
		return nil, fmt.Errorf("parent block %d is not finished", e.state.height)
	}
	e.state.adoptDeltas(e.overlay)
	e.state.seal(l.balances, layers)
	return e.state, nil
}

// allocateBuffers allocates capacity for a block slightly larger than the parent.
func (e *Execution) allocateBuffers() {
	addHeadroom := func(count int) int { return count + count/8 }
	itemCount := 0
	if block := e.base.ids.findNewestBlock(e.base.height); block != nil {
		itemCount = addHeadroom(len(block.viewIDs()))
	}
	parentDeltas := deltaList(e.base.deltas[e.base.height%stripeCount].data)
	e.overlay = newOverlay(e.state.height, e.rules, itemCount, addHeadroom(parentDeltas.countRecords()), e.ledger.spare)
	e.ledger.spare = nil
	e.outcomes = new(merkle.Tree)
}

// listLayers appends the overlays between the ledger's tables and e.
func (e *Execution) listLayers(layers []*overlay) ([]*overlay, error) {
	for ancestor := e; ancestor.base != e.ledger.head; ancestor = ancestor.parent {
		if ancestor.parent == nil {
			return nil, ErrStale
		}
		layers = append(layers, ancestor.parent.overlay)
	}
	if e.ledger.unflushed != nil {
		layers = append(layers, e.ledger.unflushed)
	}
	return layers, nil
}

// runStep runs step with current layers, and keeps its error for later calls.
func (e *Execution) runStep(step func() error) error {
	layers, err := e.listLayers(nil)
	switch {
	case err != nil:
		return err
	case e.isFinished:
		return errFinished
	case e.err == nil:
		e.layers, e.view = layers, stateView{table: e.ledger.balances, layers: append(layers, e.overlay)}
		e.err = step()
		e.layers, e.view = nil, stateView{}
	}
	return e.err
}

// ApplyBatches executes the block's next batches. An error other than ErrStale means
// that the block is invalid. The verdict on signatures comes from Finish.
func (e *Execution) ApplyBatches(contents [][]byte) error {
	e.ledger.flush()
	return e.runStep(func() error {
		batches := make([]*Batch, len(contents))
		for index, content := range contents {
			if len(content) > types.MaxBatchBytes || e.usage.batchCount+index == types.MaxBatchesPerBlock {
				return ErrBlockFull
			}
			batches[index] = &Batch{Bytes: content}
		}
		return e.executeInOrder(batches, func(batch *preparedBatch) error {
			if err := e.applyTransactions(batch); err != nil {
				return fmt.Errorf("batch %d: %w", e.usage.batchCount, err)
			}
			e.batchHashes = append(e.batchHashes, batch.Hash())
			e.recordBatch(batch.Hash())
			return nil
		})
	})
}

// ApplyBatch is ApplyBatches for one batch.
func (e *Execution) ApplyBatch(batch []byte) error { return e.ApplyBatches([][]byte{batch}) }

func (e *Execution) applyTransactions(batch *preparedBatch) error {
	if batch.err != nil {
		return batch.err
	}
	for transaction := range e.iterateTransactions(batch) {
		if err := e.checkAdmission(transaction.raw, transaction.member); err != nil {
			return err
		}
		if err := e.ledger.verifyApprovals(transaction.raw); err != nil {
			return err
		}
		e.executeTransaction(transaction)
	}
	if e.signatures != nil {
		for index := range batch.transactions {
			raw := &batch.transactions[index]
			e.signatures.Add(raw.Key, raw.Signature(), e.ledger.signingPrefix, raw.Body())
		}
		e.signatures.Flush()
	}
	return nil
}

func (e *Execution) recordBatch(hash types.Hash) {
	e.transactionsHash = types.ExtendTransactionsHashWithDigest(e.transactionsHash, hash)
	e.usage.batchCount++
}

// Finish ends the block with its payouts and rewards. The caller has verified
// votes, whose evidence is that given to Begin.
func (e *Execution) Finish(votes *types.Votes) (result *Result, err error) {
	err = e.runStep(func() error {
		if len(votes.Evidence) != e.evidenceCount {
			return fmt.Errorf("block has %d evidence records, but %d were executed", len(votes.Evidence), e.evidenceCount)
		}
		if e.signatures != nil && !e.verifySignatures() {
			return ErrInvalidSignature
		}
		e.finishOpenPayments()
		e.decideProposals()
		e.markResumedMembers()
		e.state.registry.adoptNextArchiveNodes()
		paidOut := e.payWithdrawals()
		e.accrueRewards(votes)
		e.payRewards()
		if e.rules.CountsEntries {
			e.countPostings()
		}
		e.results.DetailsRoot = e.details.ComputeRoot(len(e.results.Outcomes))
		if err := e.finishState(); err != nil {
			return err
		}
		e.assertInvariants()
		e.state.registry.finishProofState(e.base.registry)
		// Root completes the tree, which makes it safe for concurrent reads.
		e.outcomes.Root()
		result = &Result{
			Results: e.results, Outcomes: e.outcomes, IDs: e.listLeafDigests(), ParentStateRoot: e.base.root, TransactionsHash: e.transactionsHash,
			Registry: e.state.registry, EndsEra: e.state.registry.Set != e.base.registry.Set, PaidOut: paidOut,
			BatchHashes: e.batchHashes, SkippedBytes: e.skippedBytes, IDCheckHeight: e.ledger.getIDCheckHeight(e.rules, &e.state.ids),
		}
		e.isFinished, e.signatures = true, nil
		return nil
	})
	return result, err
}

func (e *Execution) finishState() error {
	s, registry := e.state, e.state.registry
	if len(e.overlay.ids) > 0 {
		s.ids.appendBlock(&idBlock{height: s.height, slot: s.slot, digests: section{data: viewIDBytes(e.overlay.ids)}})
	}
	for index := range registry.Validators {
		// The end of a grace period changes the node list.
		if validator := &registry.Validators[index]; validator.ExitHeight != 0 && validator.getDisconnectHeight(e.rules) == s.height {
			registry.beginEdit()
		}
	}
	if registry.Revision != s.height {
		return nil
	}
	if parent := e.base.registry; e.rules.HasStakeInvariant {
		registry.restoreStakeInvariant(findMinDeposit(e.ledger.genesis))
	} else if parent.Rules().HasGovernance {
		registry.limitUnapprovedStake(parent)
	}
	if e.rules.HasGovernance {
		registry.cancelObsoleteSuccessors()
		e.endsEra = registry.scheduleUpgrade() || e.endsEra
	}
	if err := registry.updateSet(e.endsEra); err != nil {
		return err
	}
	if registry.Set != e.base.registry.Set {
		registry.renewDefaultArchiveNodes()
	}
	registry.finishEdit()
	return nil
}
