package chain

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

// Prologue is everything that a block fixes before its first transaction.
type Prologue struct {
	View       types.View
	Slot       uint64
	Parent     types.Justification
	Evidence   []types.Evidence
	StrayVotes []types.Aggregate
	// Registrations are register_incarnation transactions, of which the block's first batch has the admissible ones.
	Registrations []byte
}

// Code defines the binary layout.
func (p *Prologue) Code(c *codec.Coder) {
	p.View.Code(c)
	c.Uint64(&p.Slot)
	p.Parent.Code(c)
	codec.Slice(c, &p.Evidence, types.MaxEvidencePerBlock)
	codec.Slice(c, &p.StrayVotes, types.MaxStrayVotesPerBlock)
	if c.HasInput() || len(p.Registrations) > 0 {
		c.Bytes(&p.Registrations, types.MaxBatchBytes)
	}
}

func newPrologue(parent *candidate, block *types.Block) *Prologue {
	return &Prologue{
		View:       block.Header.View,
		Slot:       block.Header.Slot,
		Parent:     types.Justification{Header: parent.block.Header, Certificates: block.Votes.Certificates},
		Evidence:   block.Votes.Evidence,
		StrayVotes: block.Votes.StrayVotes,
	}
}

// FindSourceRound returns the highest round in which justification justifies
// its block: the next era's anchor if it finalizes the end of an era (rule 10).
func FindSourceRound(justification *types.Justification) uint64 {
	if justification.Header.EndsEra && justification.IsFinal() {
		return (justification.Header.Era() + 1) * types.RoundsPerEra
	}
	return justification.LastLink().Target.Round
}

// trustLevel selects the signatures that need no check.
type trustLevel uint8

const (
	trustNothing trustLevel = iota
	// trustTransactions is for a block that a quorum has finalized.
	trustTransactions
	// trustEverything is for a block on the node's own disk, which was checked before.
	trustEverything
)

// assembly validates and executes one block, part by part, and derives its
// header. It belongs to LaneExecute. After an error it must not be used.
type assembly struct {
	ctx       *loop.Context
	ledger    *ledger.Ledger
	parent    *candidate
	trust     trustLevel
	block     *types.Block
	execution *ledger.Execution
	// orderedBatches are those of which the block has transactions.
	orderedBatches []*ledger.Batch
	// replayed is the header of a complete block, or nil for a new block.
	replayed *types.Header
}

func (c *Chain) newAssembly(parent *candidate, trust trustLevel) *assembly {
	return &assembly{ctx: c.ctx, ledger: c.ledger, parent: parent, trust: trust}
}

func (a *assembly) begin(prologue *Prologue) (err error) {
	parent, era := &a.parent.block.Header, a.parent.registry.Set.Era()
	sourceRound := FindSourceRound(&prologue.Parent)
	switch {
	case prologue.Slot <= parent.Slot:
		return fmt.Errorf("slot %d is not after the parent's slot %d", prologue.Slot, parent.Slot)
	case (parent.Height == 0) != (len(prologue.Parent.Certificates) == 0):
		return fmt.Errorf("block has %d certificates for its parent at height %d", len(prologue.Parent.Certificates), parent.Height)
	case prologue.View.Era() != era || sourceRound/types.RoundsPerEra != era || sourceRound >= prologue.View.Round():
		return fmt.Errorf("view %d cannot extend source round %d in era %d", prologue.View, sourceRound, era)
	}
	if a.trust != trustEverything {
		if err := a.verifyPrologue(prologue); err != nil {
			return err
		}
	}
	a.block = &types.Block{
		Header: types.Header{Height: parent.Height + 1, Slot: prologue.Slot, View: prologue.View, ParentHash: a.parent.hash, SourceRound: sourceRound},
		Votes:  types.Votes{Certificates: prologue.Parent.Certificates, Evidence: prologue.Evidence, StrayVotes: prologue.StrayVotes},
	}
	if a.replayed != nil {
		a.execution, err = a.ledger.BeginReplay(a.parent.execution, a.replayed, prologue.Evidence, a.trust == trustNothing)
	} else {
		a.execution, err = a.ledger.Begin(a.parent.execution, prologue.Slot, prologue.Evidence, a.trust == trustNothing)
	}
	if err != nil {
		return err
	}
	return a.execution.AppendParent(a.parent.hash)
}

func (a *assembly) verifyPrologue(prologue *Prologue) error {
	genesisHash, keys := a.ctx.GenesisHash, a.parent.registry.Keys
	checks, err := prologue.Parent.BuildChecks(genesisHash, a.parent.set)
	if err != nil {
		return err
	}
	for index := range prologue.Evidence {
		halves, err := prologue.Evidence[index].BuildChecks(genesisHash, keys)
		if err != nil {
			return fmt.Errorf("evidence %d: %w", index, err)
		}
		checks = append(checks, halves...)
	}
	for index := range prologue.StrayVotes {
		check, err := keys.BuildVoteCheck(genesisHash, &prologue.StrayVotes[index])
		if err != nil {
			return fmt.Errorf("stray vote %d: %w", index, err)
		}
		checks = append(checks, check)
	}
	if !a.ctx.Scheme.Verify(checks...) {
		return types.ErrInvalidSignature
	}
	return nil
}

// addLateVotes leaves the assembly usable when it fails.
func (a *assembly) addLateVotes(lateVotes []types.Aggregate) error {
	votes := &a.block.Votes
	if len(votes.LateVotes)+len(lateVotes) > types.MaxLateVotesPerBlock {
		return fmt.Errorf("block has more than %d aggregates of late votes", types.MaxLateVotesPerBlock)
	}
	checks := make([]bls.Check, len(lateVotes))
	for index, late := range lateVotes {
		if !slices.ContainsFunc(votes.Certificates, func(certificate types.Aggregate) bool { return certificate.Link == late.Link }) {
			return fmt.Errorf("late votes for %v match no certificate of the block", late.Link)
		}
		var err error
		if checks[index], err = a.parent.registry.Keys.BuildVoteCheck(a.ctx.GenesisHash, &late); err != nil {
			return err
		}
	}
	if a.trust != trustEverything && !a.ctx.Scheme.Verify(checks...) {
		return types.ErrInvalidSignature
	}
	votes.LateVotes = append(votes.LateVotes, lateVotes...)
	return nil
}

func (a *assembly) filterBatches(batches []*ledger.Batch) (added [][]byte, isFull bool, err error) {
	included, isFull, err := a.execution.FilterBatches(batches)
	if err != nil {
		return nil, false, err
	}
	for index, transactions := range included {
		if len(transactions) > 0 {
			added, a.orderedBatches = append(added, transactions), append(a.orderedBatches, batches[index])
		}
	}
	a.block.Batches = append(a.block.Batches, added...)
	return added, isFull, nil
}

func (a *assembly) finish() (*candidate, error) {
	result, err := a.execution.Finish(&a.block.Votes)
	if err != nil {
		return nil, err
	}
	a.block.Results = result.Results
	header := &a.block.Header
	header.VotesHash = a.block.Votes.Hash()
	result.FillHeader(header)
	return &candidate{
		block: a.block, hash: header.Hash(), set: a.parent.registry.Set,
		registry: result.Registry, result: result, execution: a.execution,
		isFiltered: a.replayed == nil, orderedBatches: a.orderedBatches, idCheck: new(idCheck),
	}, nil
}

// applyBlock runs all steps for a complete block.
func (a *assembly) applyBlock(block *types.Block) (*candidate, error) {
	a.replayed = &block.Header
	if err := a.begin(newPrologue(a.parent, block)); err != nil {
		return nil, err
	}
	if err := a.addLateVotes(block.Votes.LateVotes); err != nil {
		return nil, err
	}
	a.block.Batches = slices.Clone(block.Batches)
	if err := a.execution.ApplyBatches(block.Batches); err != nil {
		return nil, err
	}
	applied, err := a.finish()
	if err == nil && applied.block.Header != block.Header {
		return nil, describeMismatch(block.Header, applied.block.Header)
	}
	return applied, err
}

// describeMismatch names each field in which two headers differ.
func describeMismatch(claimed, derived types.Header) error {
	var differences []string
	for field, claimedValue := range reflect.ValueOf(claimed).Fields() {
		if derivedValue := reflect.ValueOf(derived).FieldByIndex(field.Index); !claimedValue.Equal(derivedValue) {
			differences = append(differences, fmt.Sprintf("%s is %v, but execution gives %v", field.Name, claimedValue, derivedValue))
		}
	}
	return fmt.Errorf("header %d: %s", claimed.Height, strings.Join(differences, "; "))
}
