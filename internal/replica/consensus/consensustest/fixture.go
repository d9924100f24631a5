// Package consensustest builds signed messages for the tests of consensus's state machines.
package consensustest

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/consensus/verified"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Fixture is a network at genesis with all its keys.
type Fixture struct {
	*testnet.Network
	Verifier verified.Verifier
	Set      *types.ValidatorSet
}

// New returns a network of validatorCount equal validators.
func New(validatorCount int) *Fixture {
	network := testnet.New(testnet.Config{Stakes: slices.Repeat([]uint64{1000}, validatorCount)})
	leaders := schedule.New(network.DrawSeed, testnet.Must(ledger.New(network.Genesis, network.Scheme)).Registry())
	verifier := verified.Verifier{Scheme: network.Scheme, GenesisHash: network.GenesisHash, Schedule: leaders}
	return &Fixture{Network: network, Verifier: verifier, Set: leaders.Set}
}

// NewTurn returns the turn of view.
func (f *Fixture) NewTurn(view types.View) schedule.Turn {
	return schedule.Turn{Schedule: f.Verifier.Schedule, View: view, Leader: f.Verifier.Schedule.FindLeader(view)}
}

// NewStatus returns the status of a node at genesis.
func (f *Fixture) NewStatus() *verified.Status {
	return verified.NewStatus(&types.Justification{Header: f.Genesis.Header()})
}

// ProposeBlock returns the leader's proposal of a child of genesis. Each slot gives another block.
func (f *Fixture) ProposeBlock(view types.View, slot uint64) *verified.Proposal {
	return f.ProposePath(view, types.Justification{Header: types.Header{Height: 1, Slot: slot, View: view}})
}

// ProposePath returns the leader's proposal of path's block.
func (f *Fixture) ProposePath(view types.View, path types.Justification) *verified.Proposal {
	proposal := &protocol.Proposal{View: view, Leader: f.NewTurn(view).Leader, Justification: path}
	proposal.Signature = f.TransportKeys[proposal.Leader].SignMessage(proposal.BuildSignedMessage(f.GenesisHash))
	return testnet.Must(f.Verifier.VerifyProposal(proposal))
}

// SignSubject returns the aggregated signature of all validators.
func (f *Fixture) SignSubject(subject protocol.Subject) *types.Aggregate {
	var signers []types.NodeID
	for _, validator := range f.Set.Validators() {
		signers = append(signers, validator.Index)
	}
	signature := f.SignMessage(subject.BuildMessage(f.GenesisHash), signers...)
	return &types.Aggregate{Link: cmp.Or(subject.Vote, subject.Approval), Multisignature: signature}
}

// BuildPermits returns steps 2 and 3 of proposal's view.
func (f *Fixture) BuildPermits(proposal *verified.Proposal) (justifying, finalizing *verified.Proof) {
	link, path := proposal.Link(), proposal.Content().Justification
	buildPermit := func(approved types.Link) *verified.Proof {
		proof := &protocol.Proof{Justification: path, Permit: &protocol.Permit{Aggregate: *f.SignSubject(protocol.Subject{Approval: approved})}}
		return testnet.Must(f.Verifier.VerifyProof(proof))
	}
	justifying = buildPermit(link)
	path.Certificates = append(slices.Clip(path.Certificates), *f.SignSubject(protocol.Subject{Vote: link}))
	return justifying, buildPermit(types.NewFinalizingLink(link.Target))
}
