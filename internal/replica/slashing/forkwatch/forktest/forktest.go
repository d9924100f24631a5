// Package forktest builds conflicting finalized histories for tests. Its
// functions panic on errors.
package forktest

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

// Offenders sign on both sides of every fork. Validators 0 and 3 sign on one
// side each, and validator 4 never signs.
var Offenders = []types.NodeID{1, 2}

// Side is one history, in a ledger and in a store.
type Side struct {
	*testchain.Chain
	Store     *blockstore.Store
	Prover    *prover.Prover
	Directory string
	voters    []types.NodeID
}

// Step describes one block.
type Step struct {
	SkippedViews types.View
	// IsOnlyJustified leaves the block to be finalized by a descendant.
	IsOnlyJustified bool
	// EndsEra raises the deposit of a validator that differs between the sides.
	EndsEra  bool
	Evidence []types.Evidence
	Batches  [][]byte
}

// Scenario lists the blocks that both sides share, and then those of each side.
type Scenario struct{ Common, First, Second []Step }

// Scenarios cover each way in which claim 3 finds its evidence.
var Scenarios = map[string]Scenario{
	"double votes at height 1": {First: []Step{{}}, Second: []Step{{}}},
	"double votes":             {Common: make([]Step, 37), First: make([]Step, 25), Second: make([]Step, 40)},
	"surround votes only":      {Common: make([]Step, 2), First: []Step{{}}, Second: []Step{{SkippedViews: 5}, {}, {}}},
	"surround vote in an ancestor": {
		Common: make([]Step, 2),
		First:  []Step{{SkippedViews: 1}},
		Second: []Step{{IsOnlyJustified: true}, {SkippedViews: 3, IsOnlyJustified: true}, {}},
	},
	"across set changes": {
		Common: []Step{{EndsEra: true}, {}},
		First:  []Step{{}, {EndsEra: true}, {}, {EndsEra: true}, {}, {}},
		Second: []Step{{EndsEra: true}, {EndsEra: true}, {EndsEra: true}, {}},
	},
	"first block of an era": {Common: []Step{{EndsEra: true}}, First: []Step{{SkippedViews: 2}, {}}, Second: []Step{{}}},
}

// Fork is two histories of one network, on one file system.
type Fork struct {
	*testnet.Network
	FS    vfs.FS
	Sides [2]*Side
	// Height is the first at which the sides differ.
	Height uint64
}

// New builds scenario. It replaces the stakes of config.
func New(config testnet.Config, scenario Scenario) *Fork {
	config.Stakes = []uint64{1000_00, 1000_00, 1000_00, 1000_00, 10_00}
	fork := &Fork{Network: testnet.New(config), FS: vfs.NewMem(), Height: uint64(len(scenario.Common)) + 1}
	for index, steps := range [][]Step{scenario.First, scenario.Second} {
		side := &Side{Chain: testchain.New(fork.Network), Directory: fmt.Sprint("/side-", index)}
		side.Store = testnet.Must(blockstore.Open(fork.FS, side.Directory, fork.Genesis))
		side.Prover = prover.New(prover.Config{Genesis: fork.Genesis, Scheme: fork.Scheme, Blocks: side.Store, GetRegistry: side.Ledger.Registry})
		side.AppendCommonSteps(scenario.Common...)
		side.voters = append([]types.NodeID{types.NodeID(3 * index)}, Offenders...)
		side.AppendSteps(steps...)
		fork.Sides[index] = side
	}
	return fork
}

// AddVoter makes validator sign the blocks of later calls of AppendSteps.
func (s *Side) AddVoter(validator types.NodeID) { s.voters = append(s.voters, validator) }

// WithdrawOffenders appends a block in which Offenders leave the set. Validators 0 and 3 sign the later ones.
func (s *Side) WithdrawOffenders() {
	var step Step
	for _, offender := range Offenders {
		step.Batches = append(step.Batches, s.SignOperation(int(offender), s.NextSlot(), &types.Operation{ID: "exit", Kind: types.OperationWithdraw, Node: offender}))
	}
	s.AppendSteps(step)
	s.voters = []types.NodeID{0, 3}
}

// AppendCommonSteps is AppendSteps for blocks that are the same on both sides.
func (s *Side) AppendCommonSteps(steps ...Step) {
	ownVoters := s.voters
	s.voters = []types.NodeID{0, 1, 2}
	s.AppendSteps(steps...)
	s.voters = ownVoters
}

// AppendSteps appends and stores one block per step. Each also has a transfer by
// the side's own validator, so that the sides' blocks differ.
func (s *Side) AppendSteps(steps ...Step) {
	for _, step := range steps {
		set, slot, member := s.Ledger.Registry().Set, s.NextSlot(), int(s.voters[0])
		batches := append([][]byte{s.SignTransfer(member, 1, fmt.Sprint("transfer-", slot), 5, slot)}, step.Batches...)
		if step.EndsEra {
			batches = append(batches, s.SignOperation(member, slot, &types.Operation{ID: fmt.Sprint("deposit-", slot), Kind: types.OperationDeposit, Node: s.voters[0], Amount: 1}))
		}
		block := s.AppendBlockAt(slot, step.Evidence, batches...).Block
		block.Header.View += step.SkippedViews
		s.Tip = types.Justification{Header: block.Header}
		link := s.Tip.NextLink(block.Header.View)
		s.Tip.Certificates = []types.Aggregate{s.SignVotes(link, s.voters...)}
		err := s.Store.AppendBlock(block, nil)
		if !step.IsOnlyJustified {
			s.Tip.Certificates = append(s.Tip.Certificates, s.SignVotes(types.NewFinalizingLink(link.Target), s.voters...))
			finality := s.Tip
			err = errors.Join(err, s.Store.Finalize(&finality, set.ListChanges(s.Ledger.Registry().Set)), s.Store.Sync())
		}
		testnet.Must(block, err)
	}
}
