package ledger_test

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newArchiveList(ids ...types.NodeID) (nodes []types.ArchiveNode) {
	for _, id := range ids {
		nodes = append(nodes, types.ArchiveNode{Node: id, FailureDomain: fmt.Sprint("site-", id)})
	}
	return nodes
}

// newArchiveFixture returns a chain at height 20 with 8 validators. Without ids, it has the default list of the first five.
func newArchiveFixture(t *testing.T, ids ...types.NodeID) *fixture {
	f := newFixture(t, testnet.Config{
		Stakes: []uint64{
			100,
			99,
			98,
			97,
			96,
			95,
			94,
			93,
		},
		Edit: func(g *types.Genesis) { g.ArchiveNodes = newArchiveList(ids...) },
	})
	f.advanceTo(20)
	return f
}

func (f *fixture) signAttestation(node types.NodeID, store byte, firstHeight, lastHeight uint64) []byte {
	attestation := types.ArchiveAttestation{
		FirstHeight: firstHeight,
		LastHeight:  lastHeight,
		Store:       types.StoreID{1, store},
	}
	operation := types.NewArchiveAttestation(node, attestation, f.Tip.Header.Height)
	return f.signAs(testnet.FormatMemberName(int(node)), f.TransportKeys[node], operation)
}

// attestHeights lets each of nodes attest its own store, as soon as it may.
func (f *fixture) attestHeights(firstHeight, lastHeight uint64, nodes ...types.NodeID) {
	f.t.Helper()
	f.advanceTo(f.Tip.Header.Height + rules.SignalIntervalBlocks)
	for _, node := range nodes {
		f.assertOutcomes(f.signAttestation(node, byte(node), firstHeight, lastHeight), settled)
	}
}

func (f *fixture) assertPrunableHeight(firstHeight, expected uint64) {
	f.t.Helper()
	restored := restoreCopy(f.t, f.Network, f.Ledger).Registry()
	assertEqual(f.t, "prunable height", restored.GetPrunableHeight(firstHeight, restored.Slot), expected)
}

func (f *fixture) assertArchiveNodes(current []types.NodeID, keepers ...types.NodeID) {
	f.t.Helper()
	restored := restoreCopy(f.t, f.Network, f.Ledger).Registry()
	assertEqual(f.t, "archive nodes", restored.ListArchiveNodeIDs(), current)
	assertEqual(f.t, "nodes that must keep history", restored.ListHistoryKeepers(), slices.Concat(current, keepers))
}

func (f *fixture) proposeArchiveNodes(ids ...types.NodeID) {
	f.t.Helper()
	proposal := types.Proposal{Kind: types.ProposalSetArchiveNodes, ArchiveNodes: newArchiveList(ids...)}
	f.assertProposal(ledger.ProposalEnacted, proposal, 0, 1, 2, 3, 4, 5)
}

func TestDefaultArchiveNodesAreTheLargestValidatorsOfFiveMembers(t *testing.T) {
	for _, version := range []uint32{4, types.GenesisVersion} {
		f := newFixture(t, testnet.Config{Stakes: []uint64{10, 70, 60, 50, 40, 40, 20}, Edit: func(g *types.Genesis) {
			g.Version, g.Validators[2].Member = version, g.Validators[1].Member
		}})
		if version == 4 {
			assertEqual(t, "archive node count in version 4", len(f.Ledger.Registry().ArchiveNodes), 0)
			f.assertInvalid(ledger.ErrUnsupported, f.signAttestation(1, 1, 1, 0))
			proposal := types.Proposal{Kind: types.ProposalSetArchiveNodes, ArchiveNodes: newArchiveList(0, 1, 3)}
			f.assertInvalid(ledger.ErrUnsupported, f.signOperation(0, newProposalCreation(proposal)))
			for index, validator := range f.Genesis.Validators {
				if signal := types.NewVersionSignal(types.NodeID(index), 5, 0); f.Ledger.Registry().NextVersion() == 4 {
					f.assertOutcomes(f.signAs(validator.Member, f.TransportKeys[index], signal), settled)
				}
			}
			f.upgradeVersion()
		}
		f.assertArchiveNodes([]types.NodeID{1, 3, 4, 5, 6})
	}
}

func TestPruningNeedsAMajorityOfDifferentStores(t *testing.T) {
	f := newArchiveFixture(t, 0, 1, 2, 3, 4, 5, 6)
	f.attestHeights(1, 15, 0, 1, 2)
	f.assertPrunableHeight(1, 0)
	f.assertOutcomes(f.signAttestation(3, 0, 1, 15), settled)
	f.assertPrunableHeight(1, 0)
	f.attestHeights(1, 7, 4)
	f.assertPrunableHeight(1, 7)
	f.attestHeights(9, 19, 5)
	f.assertPrunableHeight(1, 7)
	f.assertPrunableHeight(9, 15)
	f.attestHeights(1, 0, 0, 3)
	f.assertPrunableHeight(1, 0)
}

func TestPruningNeedsThreeStoresOrAll(t *testing.T) {
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		f := newFixture(t, testnet.Config{Stakes: slices.Repeat([]uint64{100}, nodeCount)})
		for node := range types.NodeID(nodeCount) {
			f.assertPrunableHeight(1, 0)
			f.attestHeights(1, 7, node)
		}
		f.assertPrunableHeight(1, 7)
	}
}

func TestAttestationEndsAfterADayOrWithItsNode(t *testing.T) {
	f := newArchiveFixture(t, 0, 1, 2)
	f.attestHeights(1, 15, 0, 1, 2)
	registry := f.Ledger.Registry()
	expirySlot := registry.FindArchiveRecord(0).Slot + 24*3600/2
	heights := []uint64{registry.GetPrunableHeight(1, expirySlot-1), registry.GetPrunableHeight(1, expirySlot)}
	assertEqual(t, "prunable heights before and at the expiry", heights, []uint64{15, 0})
	f.slashValidators(2)
	f.assertPrunableHeight(1, 0)
	f.advanceTo(f.Tip.Header.Height + rules.SignalIntervalBlocks)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAttestation(2, 2, 1, 15))
	f.assertArchiveNodes([]types.NodeID{0, 1, 2})
}

func TestOnlyAnArchiveNodesTransportKeyAttests(t *testing.T) {
	f := newArchiveFixture(t)
	operation := types.NewArchiveAttestation(0, types.ArchiveAttestation{FirstHeight: 1, Store: types.StoreID{1}}, 0)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signOperation(0, *operation))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-0", f.TransportKeys[1], operation))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAs("member-1", f.TransportKeys[0], operation))
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAttestation(5, 5, 1, 7))
	f.assertOutcomes(f.signAttestation(0, 0, 1, f.Tip.Header.Height+1), types.OutcomeLimitExceeded)
	f.assertOutcomes(f.signAttestation(0, 0, 1, f.Tip.Header.Height), settled)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAttestation(0, 0, 1, 7))
}

func TestNewListTakesEffectOnceItHasAttestedAllThatMayBePruned(t *testing.T) {
	f, founders := newArchiveFixture(t), []types.NodeID{0, 1, 2, 3, 4}
	f.attestHeights(1, 15, 0, 1, 2)
	f.attestHeights(1, 0, 0, 1, 2) // Other nodes have pruned meanwhile.
	f.proposeArchiveNodes(5, 6, 7)
	f.attestHeights(1, 15, 5, 6)
	for _, heights := range [][2]uint64{{1, 14}, {2, 15}} {
		f.attestHeights(heights[0], heights[1], 7)
		f.assertArchiveNodes(founders, 5, 6, 7)
		f.assertPrunableHeight(2, 0)
	}
	f.attestHeights(1, 15, 7)
	f.assertArchiveNodes([]types.NodeID{5, 6, 7})
	f.assertPrunableHeight(1, 15)
	f.assertInvalid(ledger.ErrUnauthorizedKey, f.signAttestation(0, 0, 1, 15))
}

func TestNewListOfAYoungChainStillWaitsForItsNodes(t *testing.T) {
	f := newArchiveFixture(t, 0, 1, 2)
	f.proposeArchiveNodes(5, 6, 7)
	f.attestHeights(1, 0, 5, 6)
	f.assertArchiveNodes([]types.NodeID{0, 1, 2}, 5, 6, 7)
	f.attestHeights(1, 0, 7)
	f.assertArchiveNodes([]types.NodeID{5, 6, 7})
}

func TestProposedArchiveNodesMustExistAndBelongToDifferentMembers(t *testing.T) {
	f := newArchiveFixture(t)
	observer := types.Operation{
		Kind:         types.OperationRegisterObserver,
		TransportKey: f.DeriveKey("observer", 0).PublicKey(),
	}
	f.assertOperation(0, observer, settled)
	f.slashValidators(7)
	for id, expected := range map[types.NodeID]types.Outcome{
		7: types.OutcomeUnknownNode, 8: types.OutcomeUnknownNode, types.FirstObserverID: types.OutcomeInvalidParameter,
	} {
		proposal := types.Proposal{Kind: types.ProposalSetArchiveNodes, ArchiveNodes: newArchiveList(0, 1, id)}
		f.assertOperation(0, newProposalCreation(proposal), expected)
	}
	f.proposeArchiveNodes(1, 2, types.FirstObserverID)
	f.assertArchiveNodes([]types.NodeID{0, 1, 2, 3, 4}, types.FirstObserverID)
}

func TestDefaultListReplacesAValidatorThatLeaves(t *testing.T) {
	f := newArchiveFixture(t)
	f.attestHeights(1, 15, 0, 1, 2)
	f.assertOperation(2, newWithdrawal(2, 0), settled)
	f.assertArchiveNodes([]types.NodeID{0, 1, 2, 3, 4}, 5)
	f.attestHeights(1, 15, 5)
	f.assertArchiveNodes([]types.NodeID{0, 1, 3, 4, 5})
}

func TestSuccessorOfAVoteKeyIsTheArchiveNodeAndAttestsAnew(t *testing.T) {
	f := newArchiveFixture(t, 0, 1, 2)
	f.attestHeights(1, 15, 0, 1, 2)
	successor := f.replaceVoteKey(1, 1)
	f.assertArchiveNodes([]types.NodeID{0, successor, 2})
	f.assertPrunableHeight(1, 0)
}

func TestSuccessorNetworkRenumbersTheArchiveNodes(t *testing.T) {
	f := newArchiveFixture(t, 1, 3, 5, 7)
	exportNodes := func(removed ...types.NodeID) []types.ArchiveNode {
		exclusions := ledger.Exclusions{Removed: types.NewBitmap(removed...)}
		return testnet.Must(f.Ledger.ExportGenesis(exclusions, io.Discard)).ArchiveNodes
	}
	expected := newArchiveList(1, 5, 7)
	expected[1].Node, expected[2].Node = 4, 6
	assertEqual(t, "archive nodes without one", exportNodes(3), expected)
	assertEqual(t, "archive nodes without two", exportNodes(3, 5), nil)
}

func TestPenalizedArchiveNodesStayInTheMeshUntilTheirHistoryIsCopied(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "Penalized archive nodes must hand over pruned history.", "no node of the mesh has the pruned blocks", func(t *testing.T) {
		f, founders := newArchiveFixture(t), []types.NodeID{0, 1, 2, 3, 4}
		f.attestHeights(1, 15, founders...)
		f.assertPrunableHeight(1, 15)
		f.slashValidators(founders...)
		f.advanceTo(f.Tip.Header.Height + rules.ExitGraceBlocks)
		f.assertArchiveNodes(founders, 5, 6, 7)
		if registry := f.Ledger.Registry(); !slices.ContainsFunc(registry.Nodes(), func(node ledger.Node) bool { return registry.IsArchiveNode(node.ID) }) {
			t.Error("no node of the mesh has the pruned blocks, expected the former archive nodes to stay until the next list has them")
		}
	})
}
