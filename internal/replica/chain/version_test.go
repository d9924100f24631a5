package chain_test

import (
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/sim"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// startBeforeFirstBlock returns a network of version that builds no block until resume is called.
func startBeforeFirstBlock(t *testing.T, version uint32, exempt ...sim.Property) (s *sim.Script, resume func()) {
	s = sim.NewScriptAtGenesis(t, sim.Config{GenesisVersion: version, Exempt: exempt})
	resume = s.DropLeaderMessages()
	s.WaitForRole(peers.RoleActive, s.Hosts...)
	return s, resume
}

// storeReleasedBlock gives h the first block as the release of the genesis builds it in view.
func storeReleasedBlock(t *testing.T, s *sim.Script, h *sim.Host, view types.View) types.Justification {
	block := &types.Block{Header: types.Header{Slot: 1, View: view, ParentHash: new(s.Genesis.Header()).Hash()}}
	block.Header.Version = s.Genesis.Header().Version
	execution := testnet.Must(testnet.Must(ledger.New(s.Genesis, s.Scheme)).BeginReplay(nil, &block.Header, nil, true))
	testnet.Must(0, execution.AppendParent(block.Header.ParentHash))
	testnet.Must(execution.Finish(&block.Votes)).FillHeader(&block.Header)
	block.Header.VotesHash = block.Votes.Hash()
	if err := h.Replica().Store.AppendBlock(block, nil); err != nil || !h.Replica().Chain.LoadStored(block.Header.Hash()) {
		t.Fatalf("the block was not loaded, and storing it returned %v", err)
	}
	return types.Justification{Header: block.Header}
}

func assertFirstVersions(t *testing.T, s *sim.Script, expected ...types.ProtocolVersion) {
	s.WaitForBlocks(uint64(len(expected)), s.Hosts...)
	for index, version := range expected {
		if header := testnet.Must(s.Hosts[3].Replica().Store.ReadHeader(uint64(index + 1))); header.Rules().Version != version {
			t.Errorf("block %d has version %d, expected %d", header.Height, header.Rules().Version, version)
		}
	}
}

func TestBlockWithAPermitFromBeforeTheUpgradeIsFinalized(t *testing.T) {
	for version := types.FirstProtocolVersion; version < types.MinLiveProtocolVersion; version++ {
		// The checker has no record of the approvals from before the upgrade.
		s, resume := startBeforeFirstBlock(t, uint32(version), sim.PropertyPermitFirst)
		view := s.Hosts[0].View()
		proof := &protocol.Proof{Justification: storeReleasedBlock(t, s, s.Hosts[0], view)}
		link := proof.NextLink(view)
		approvals := s.SignMessage(link.ApprovalMessage(s.GenesisHash), 0, 1, 2)
		proof.Permit = &protocol.Permit{Aggregate: types.Aggregate{Link: link, Multisignature: approvals}}
		s.Deliver(s.Hosts[0], wire.KindAnnouncement, proof, s.Hosts...)
		resume()
		assertFirstVersions(t, s, version, types.MinLiveProtocolVersion, types.MaxProtocolVersion())
	}
}

func TestLeaderCannotKeepTheChainAtVersion1(t *testing.T) {
	s, resume := startBeforeFirstBlock(t, 1)
	leader := s.Hosts[0]
	leaveView := s.StopAtViewLedBy(leader)
	stored := storeReleasedBlock(t, s, leader, leader.View())
	proposal := &protocol.Proposal{View: leader.View(), Leader: leader.Node, Justification: stored}
	proposal.Signature = s.TransportKeys[0].SignMessage(proposal.BuildSignedMessage(s.GenesisHash))
	s.Drop(func(message *sim.Message) bool {
		if message.Kind == wire.KindShares && message.From != leader && message.From.View() == proposal.View {
			t.Errorf("%v approved a new block of version 1", message.From)
		}
		return false
	})
	s.Deliver(leader, wire.KindProposal, proposal, s.Hosts[1:]...)
	s.RunFor(4 * sim.Slot)
	leaveView()
	s.WaitForView(proposal.View+1, s.Hosts...)
	resume()
	assertFirstVersions(t, s, types.MinLiveProtocolVersion)
}
