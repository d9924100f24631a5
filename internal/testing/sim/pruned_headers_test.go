package sim

import (
	"errors"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	historyindex "marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// headerScript is an archiveScript whose hosts from 5 on have pruned the headers through oldHeight.
// Those span three eras.
type headerScript struct {
	*archiveScript
	oldHeight uint64
}

func startHeaderScript(t *testing.T, config Config) *headerScript {
	config.UnbondingBlocks = 4
	s := &headerScript{archiveScript: startArchiveScriptWith(t, config)}
	for range 2 {
		s.waitForEraEndingProposal(1)
		s.WaitForBlocks(3, s.Hosts...)
	}
	s.oldHeight = s.Height()
	s.waitForPrunedHeaders(s.oldHeight, s.Hosts[5:]...)
	return s
}

func (s *headerScript) waitForPrunedHeaders(height uint64, hosts ...*Host) {
	s.t.Helper()
	s.WaitWithin(250*Slot, "pruned headers", func() bool {
		return !slices.ContainsFunc(hosts, func(h *Host) bool { return h.Replica().Store.FirstHeaderHeight() <= height })
	})
}

// checkProofs requires that h proves each block up to oldHeight, and its own tip, to a verifier with the genesis.
func (s *headerScript) checkProofs(h *Host) {
	s.t.Helper()
	blocks := h.Replica().Headers.GetBlockingView()
	if _, err := blocks.Store.ReadHeader(1); !errors.Is(err, blockstore.ErrHeaderPruned) {
		s.t.Fatalf("%v reads header 1 from its disk with the error %v, expected a pruned header", h, err)
	}
	for height := uint64(1); height <= s.oldHeight; height++ {
		s.checkProof(h, height)
	}
	s.checkProof(h, h.Height())
	s.checkItemProof(h, s.oldHeight)
	s.checkItemProof(h, h.Height())
}

// checkItemProof requires that h proves the first item of each block with an invoice against historyHeight.
func (s *headerScript) checkItemProof(h *Host, historyHeight uint64) {
	s.t.Helper()
	var positions []historyindex.Position
	for _, paid := range s.invoices {
		positions = append(positions, historyindex.Position{Height: s.history.outcomeHeights[paid.id]})
	}
	proof, err := h.process.index.ProveItems(s.t.Context(), positions, historyHeight)
	if err == nil {
		later := testnet.Must(h.Replica().Headers.GetBlockingView().ReadHeader(historyHeight))
		err = proof.Verify(later, len(positions), func(index int) (uint64, uint32) { return positions[index].Height, 0 })
	}
	if err != nil {
		s.t.Fatalf("%v has no valid proof of the items %v in block %d: %v", h, positions, historyHeight, err)
	}
}

func (s *headerScript) checkProof(h *Host, height uint64) {
	s.t.Helper()
	blocks := h.Replica().Headers.GetBlockingView()
	proof, err := blocks.ReadFinalityProof(height)
	var steps []types.ProofStep
	if err == nil {
		proof, steps, err = h.Replica().Prover.WithBlocks(blocks).ProveBlock(0, proof)
	}
	if err == nil {
		err = verify.NewWithScheme(s.Genesis, s.Scheme).VerifyBlock(0, proof, steps)
	}
	if err != nil || proof.ProvenHeader().Hash() != s.history.hashes[height] {
		s.t.Fatalf("%v has no valid proof of block %d: %v", h, height, err)
	}
}

func TestPrunedHeadersAreProvenWhileTwoArchiveNodesAreLostOrByzantine(t *testing.T) {
	t.Parallel()
	for _, byzantine := range [][]types.NodeID{nil, {0, 1}} {
		s := startHeaderScript(t, Config{Byzantine: types.NewBitmap(byzantine...)})
		s.restoreHosts(getEmptyBackup, s.Hosts[6])
		s.waitForPrunedHeaders(s.oldHeight, s.Hosts[6])
		// The second round continues the paths of the first.
		s.waitForPrunedHeaders(s.Hosts[6].Replica().Store.FirstHeaderHeight(), s.Hosts[5:]...)
		s.Hosts[5].CutPower()
		s.Hosts[5].Start()
		s.WaitForBlocks(2, s.Hosts...)
		if byzantine == nil {
			s.Hosts[0].Kill()
			s.Hosts[1].Kill()
		}
		for _, h := range s.Hosts[5:] {
			s.checkProofs(h)
			s.checkHistory(h)
		}
	}
}

func TestStepsFromGenesisNeedNoArchiveNode(t *testing.T) {
	t.Parallel()
	s := startHeaderScript(t, Config{})
	s.restoreHosts(getEmptyBackup, s.Hosts[6])
	s.waitForPrunedHeaders(s.oldHeight, s.Hosts[6])
	expected := testnet.Must(s.Hosts[0].Replica().Prover.ProveSet(0, 2, 2))
	for _, h := range s.Hosts[:5] {
		h.Kill()
	}
	for _, h := range s.Hosts[5:] {
		s.checkProof(h, h.Height())
		steps := testnet.Must(h.Replica().Prover.ProveSet(0, 2, 2))
		path, err := h.Replica().Prover.ReadHistoryPath(steps[0].Header.Height, h.Height())
		err = errors.Join(err, h.Replica().Chain.Finality().Header.CheckAncestor(&steps[0].Header, path))
		if len(steps) != len(expected) || err != nil {
			t.Errorf("%v has %d steps, and the error %v for the path of the first, expected %d",
				h, len(steps), err, len(expected))
		}
	}
}

func hasLoggedLink(logged []voteindex.LoggedVotes, link types.Link) bool {
	return slices.ContainsFunc(logged, func(votes voteindex.LoggedVotes) bool { return votes.Link == link })
}

func TestVoteThatConflictsWithAPrunedCertificateIsPenalizedInTime(t *testing.T) {
	t.Parallel()
	s := startHeaderScript(t, Config{Stakes: EqualStakes(9), Byzantine: types.NewBitmap(7, 8)})
	witness, old := s.Hosts[6], testnet.Must(s.Hosts[2].Replica().Store.ReadVotes(3))
	logged, _, err := witness.Replica().Enforcer.Votes().ReadVotes(0, 1000)
	if err != nil || hasLoggedLink(logged, old.Certificates[0].Link) {
		t.Fatalf("the vote log has the link %v, and the error %v, expected neither", old.Certificates[0].Link, err)
	}
	// Old certificates convict nobody.
	s.submitVotes(witness, old.Certificates...)
	for offenderCount, offenders := range [][]types.NodeID{{7}, {7, 8}} {
		link := old.Certificates[offenderCount].Link
		link.Target.Hash = types.Hash{1}
		s.submitVotes(witness, s.SignVotes(link, offenders...))
		s.WaitWithin(6*Slot, "penalty", func() bool { return len(s.history.penalties) > offenderCount })
	}
	s.expectEntryCounts(2, 0)
	height := s.history.penalties[0].Height
	s.waitForPrunedHeaders(height, witness)
	if votes, err := witness.Replica().Store.ReadVotes(height); err != nil || len(votes.Evidence) == 0 {
		t.Errorf("the disk has the votes %+v of block %d, and the error %v, expected its evidence", votes, height, err)
	}
}

func TestForkBelowThePrunedHeadersHaltsEveryNodeWithAReport(t *testing.T) {
	t.Parallel()
	quorum := []types.NodeID{0, 1, 2, 3, 5}
	s := startHeaderScript(t, Config{Exempt: BeyondExemptions})
	s.config.Byzantine = types.NewBitmap(quorum...)
	proof := testnet.Must(s.Hosts[4].Replica().Store.ReadFinalityProof(2))
	proof.Header.OutcomeRoot = types.Hash{1}
	link := types.Link{Source: proof.Certificates[0].Link.Source, Target: proof.Certificates[0].Link.Target}
	link.Target.Hash = proof.Header.Hash()
	proof.Certificates = []types.Aggregate{
		s.SignVotes(link, quorum...), s.SignVotes(types.NewFinalizingLink(link.Target), quorum...),
	}
	s.Deliver(s.Hosts[1], wire.KindForkNotice, &voteindex.Branch{Proof: *proof}, s.Hosts[4])
	s.CheckForkReports(4 * Slot)
}

func TestNewArchiveNodeFetchesItsPrunedHeadersAndVotes(t *testing.T) {
	t.Parallel()
	s := startHeaderScript(t, Config{})
	s.setArchiveNodes(listArchiveNodes(7)[4:])
	s.WaitWithin(600*Slot, "the new list", func() bool { return len(s.Registry().ArchiveNodes) == 3 })
	for _, h := range s.Hosts[5:] {
		old := testnet.Must(h.Replica().Store.ReadVotes(2))
		logged, _, err := h.Replica().Enforcer.Votes().ReadVotes(0, 100_000)
		if !hasLoggedLink(logged, old.Certificates[0].Link) {
			t.Errorf("the vote log of %v lacks the link %v, with the error %v", h, old.Certificates[0].Link, err)
		}
	}
}

// An earlier release has pruned the first blocks on every host, so no attestation begins at height 1.
func TestHeadersOfBlocksThatNoNodeHasArePrunedOnceEnoughArchiveNodesHaveThem(t *testing.T) {
	t.Parallel()
	config := Config{Stakes: EqualStakes(7), SnapshotIntervalBlocks: 1, UnbondingBlocks: 4}
	config.SelectStorage = func(int) Storage { return Storage{Retention: 4 * Slot, PrunesUnattested: true} }
	s := &headerScript{archiveScript: &archiveScript{Script: NewScript(t, config)}}
	s.WaitForAll(s.Hosts, "pruning", func(h *Host) bool { return h.Replica().Store.PrunedHeight() >= 2*prunedGroupSize })
	for _, h := range s.Hosts {
		h.Kill()
		h.storage.PrunesUnattested = false
		h.Start()
		s.WaitForRole(peers.RoleActive, h)
	}
	s.WaitForBlocks(4*prunedGroupSize, s.Hosts...)
	firstArchivedHeight, _ := s.Registry().GetArchivedRange()
	if firstArchivedHeight <= 1 {
		t.Fatalf("the archived blocks begin at height %d, expected a later one", firstArchivedHeight)
	}

	// The attestations still count, but host 6 reaches only two of their nodes.
	isolated := s.Hosts[6]
	s.resetLink([]*Host{isolated}, s.Hosts[:3])
	s.waitForPrunedHeaders(firstArchivedHeight, s.Hosts[5])
	s.WaitForBlocks(4*prunedGroupSize, s.Hosts...)
	if height := isolated.Replica().Store.FirstHeaderHeight(); height != 1 {
		t.Errorf("%v has pruned the headers below height %d, which only two archive nodes have confirmed", isolated, height)
	}
	for height := uint64(1); height <= firstArchivedHeight; height++ {
		s.checkProof(s.Hosts[5], height)
	}
}
