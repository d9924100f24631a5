package sim

import (
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// proposeChildWithTerms is like ProposeChild for a permit of kind, whose list has the unregistered recipients.
func (s *Script) proposeChildWithTerms(
	leader *Host, variant int, kind types.PermitKind, recipients ...*Host,
) *protocol.Proposal {
	s.t.Helper()
	candidates := slices.DeleteFunc(slices.Clone(recipients), func(h *Host) bool { return h.HasRole(peers.RoleActive) })
	proposal := leader.SignTerms(s.buildChild(leader, variant, recipients...), kind, candidates...)
	s.signatures.candidateLists[proposal.ComputeTerms().CandidatesHash] = proposal.Candidates
	s.Deliver(leader, wire.KindProposal, proposal, recipients...)
	return proposal
}

// stopAtByzantineView returns a cluster that stays in a view of validator 0, which has proposed nothing.
func stopAtByzantineView(t *testing.T, stakes []uint64) (s *Script, byzantine *Host) {
	s = startScript(t, Config{Stakes: stakes, Byzantine: types.NewBitmap(0)})
	s.DropLeaderMessages()
	s.StopAtViewLedBy(s.Hosts[0])
	s.RunFor(Slot)
	return s, s.Hosts[0]
}

// rebootAsCandidates returns once hosts are candidates in the present view.
func (s *Script) rebootAsCandidates(hosts ...*Host) {
	s.t.Helper()
	view := s.Hosts[0].View()
	rebootHosts(hosts)
	s.WaitForRole(peers.RoleRecovering, hosts...)
	s.WaitForView(view, hosts...)
	s.RunFor(Slot / 2)
}

// announceApprovals shows recipients the approvals of proposal's J as a permit, whatever their stake.
func (s *Script) announceApprovals(proposal *protocol.Proposal, recipients ...*Host) {
	s.t.Helper()
	permit := s.aggregateApprovals(s.Registry().Set, proposal.NextLink(proposal.View), proposal.ComputeTerms())
	proof := &protocol.Proof{Justification: proposal.Justification, Permit: permit}
	for _, recipient := range recipients {
		// The recipient may refuse the message.
		_ = recipient.Replica().Context.Dispatch(s.Hosts[0].Peer(), wire.KindAnnouncement, codec.Encode(proof))
	}
	s.RunFor(ReactionTime)
}

// Each case is just below or at a threshold. The Byzantine leader has 10%, and counts as registered.
func TestValidatorsVoteOnlyOnApprovalsThatMeetTheirThresholds(t *testing.T) {
	for name, test := range map[string]struct {
		kind                   types.PermitKind
		registered, candidates uint64
		isPermit               bool
	}{
		"ordinary":                   {types.PermitOrdinary, 57, 20, true},
		"ordinary with candidates":   {types.PermitOrdinary, 56, 20, false},
		"majority":                   {types.PermitMajority, 41, 16, true},
		"majority of half":           {types.PermitMajority, 40, 40, false},
		"majority without a quorum":  {types.PermitMajority, 41, 15, false},
		"mass restart":               {types.PermitMassRestart, 1, 84, true},
		"mass restart of 94 percent": {types.PermitMassRestart, 1, 83, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, byzantine := stopAtByzantineView(t, []uint64{
				10, test.registered, test.candidates / 2, (test.candidates + 1) / 2,
				90 - test.registered - test.candidates,
			})
			s.rebootAsCandidates(s.Hosts[2:4]...)
			proposal := s.proposeChildWithTerms(byzantine, 0, test.kind, s.Hosts[1:4]...)
			s.announceApprovals(proposal, s.Hosts[1])
			hasVoted := s.signatures.signers[newSubject(domainVote, proposal.NextLink(proposal.View))].Has(1)
			if hasVoted != test.isPermit {
				t.Errorf("validator 1 has voted: %t, expected %t", hasVoted, test.isPermit)
			}
		})
	}
}

// A Byzantine leader could otherwise collect approvals of its second block from one restore after another,
// although few validators are restored at any one time.
func TestRestoredValidatorDoesNotApproveAnEarlierList(t *testing.T) {
	s, byzantine := stopAtByzantineView(t, EqualStakes(7))
	victim := s.Hosts[1]
	s.rebootAsCandidates(victim)
	backup := victim.TakeBackup()
	first := s.proposeChildWithTerms(byzantine, 0, types.PermitMajority, victim)
	countApprovers := func(proposal *protocol.Proposal) int {
		_, candidates := s.listApprovers(proposal.NextLink(proposal.View), proposal.ComputeTerms())
		return candidates.Count()
	}
	if countApprovers(first) != 1 {
		t.Fatal("the listed candidate has not approved the first block")
	}
	victim.Restore(backup)
	s.rebootAsCandidates(victim)
	second := s.buildChild(byzantine, 1, victim)
	second.Kind, second.Candidates = first.Kind, first.Candidates
	byzantine.signProposal(second)
	s.Deliver(byzantine, wire.KindProposal, second, victim)
	if !victim.Replica().Chain.HasExecutedBlock(second.Header.Hash()) {
		t.Fatal("the victim lacks the second block, so the list was not what stopped it")
	}
	if countApprovers(second) != 0 {
		t.Error("the restored validator has approved under a list that is older than its incarnation")
	}
}

// The registered validators approve before the candidate exists. The leader then lists it, and keeps their approvals.
func TestRegisteredApprovalsDoNotCountUnderALaterList(t *testing.T) {
	s, byzantine := stopAtByzantineView(t, []uint64{10, 45, 15, 30})
	registered, candidate := s.Hosts[1], s.Hosts[2]
	earlier := s.proposeChildWithTerms(byzantine, 0, types.PermitMajority, registered)
	s.rebootAsCandidates(candidate)
	later, link := byzantine.SignTerms(earlier, types.PermitMajority, candidate), earlier.NextLink(earlier.View)
	terms := later.ComputeTerms()
	permit := &protocol.Permit{
		Aggregate: types.Aggregate{
			Link:           link,
			Multisignature: s.SignMessage(earlier.ComputeTerms().BuildApprovalMessage(s.GenesisHash, link, false), 0, 1),
		},
		Terms: terms, Candidates: new(s.SignMessage(terms.BuildApprovalMessage(s.GenesisHash, link, true), 2)),
	}
	s.Deliver(byzantine, wire.KindAnnouncement, &protocol.Proof{Justification: earlier.Justification, Permit: permit},
		registered)
}

// The registration and a conflicting block of the old registry would otherwise share a round.
func TestRegistrationEndsItsEra(t *testing.T) {
	s := startScript(t, Config{})
	for era := range uint64(2) {
		rebootHosts(s.Hosts[:1])
		s.WaitForRole(peers.RoleActive, s.Hosts[0])
		if s.WaitForBlocks(2, s.Hosts...); s.Registry().Set.Era() != era+1 {
			t.Fatalf("the era is %d after %d registrations", s.Registry().Set.Era(), era+1)
		}
	}
}

// A leader that has just caught up has not seen the failed views, and would wait for a silent registered validator.
func TestRestartedLeaderCountsEarlierFailedViews(t *testing.T) {
	s := startScript(t, Config{Stakes: EqualStakes(5)})
	leader := s.Hosts[0]
	s.DropLeaderMessages()
	s.rebootAsCandidates(s.Hosts[1])
	view := s.FindViewLedBy(leader, leader.View()+4)
	leader.Kill()
	s.dropTimeoutsFrom(view)
	s.WaitForView(view, s.Hosts[1:]...)
	leader.Start()
	s.WaitWithin(finalityTarget, "proposal", func() bool { return s.getLatestProposal().View == view })
	if kind := s.getLatestProposal().Kind; kind != types.PermitMajority {
		t.Errorf("the proposal has permit kind %v, expected majority", kind)
	}
}

// The failed views make the leaders propose a mass restart, which the silent candidate would have to sign.
func TestSilentCandidateFailsNoViewThatAMajorityCanPermit(t *testing.T) {
	s := startScript(t, Config{Stakes: []uint64{26, 26, 38, 10}})
	silent := s.Hosts[3]
	s.Drop(func(m *Message) bool { return m.From == silent && (m.Kind == wire.KindShares || m.IsFromLeader()) })
	undo := s.DropLeaderMessages()
	rebootHosts(s.Hosts[2:])
	s.WaitForView(s.Hosts[0].View()+5, s.Hosts...)
	view := s.FindViewLedBy(s.Hosts[0], s.Hosts[0].View()+1)
	s.WaitForView(view, s.Hosts[0])
	undo()
	s.WaitForBlocks(1, s.Hosts[0])
	finalView := s.Hosts[0].Replica().Chain.Finality().Header.View
	if finalView != view || s.Counters["permit_mass_restart"] == 0 {
		t.Errorf("the next block is of view %d, expected %d under a mass restart: %v", finalView, view, s.Counters)
	}
}
