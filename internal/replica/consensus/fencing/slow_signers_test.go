package fencing

import (
	"testing"

	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

func TestWhichValidatorsEveryPermitNeeds(t *testing.T) {
	n := newNetwork(30, 30, 20, 20)
	for node, process := range []Process{newRegistered(), newRegistered(), newCandidate(2), newCandidate(3)} {
		n.connect(types.NodeID(node), process)
	}
	census := n.TakeCensus(n.registry, Process{})
	for expected, lists := range map[bool][][]types.NodeID{true: {{0}, {2, 3}}, false: {{}, {2}}} {
		for _, nodes := range lists {
			if census.NeedsAnyOf(types.NewBitmap(nodes...)) != expected {
				t.Errorf("NeedsAnyOf(%v) is %t", nodes, !expected)
			}
		}
	}
}

func TestProposalNeedsThePresentIncarnationsOfItsSigners(t *testing.T) {
	n, partner := newNetwork(30, 38, 30, 2), types.IncarnationID{9}
	processes := []Process{newRegistered(), newCandidate(2), newCandidate(3), newCandidate(4)}
	for node, process := range processes {
		n.connect(types.NodeID(node), process)
	}
	n.AddPairNotice(n.instances[1].Peer, PairNotice{NeedsPartner: true, Partner: partner})
	census, paired, single := n.TakeCensus(n.registry, Process{}), processes[1].Notice.ID, processes[2].Notice.ID
	for name, test := range map[string]struct {
		kind     types.PermitKind
		list     protocol.CandidateList
		expected bool
	}{
		"without 2% of the stake": {types.PermitMassRestart, protocol.CandidateList{paired, partner, single}, true},
		"without a candidate":     {types.PermitMassRestart, protocol.CandidateList{paired, partner}, false},
		"without a partner":       {types.PermitMassRestart, protocol.CandidateList{paired, single}, false},
		"majority":                {types.PermitMajority, census.List, false},
	} {
		if census.CanCompleteProposal(test.kind, test.list, nil) != test.expected {
			t.Errorf("%s: CanCompleteProposal is %t", name, !test.expected)
		}
	}
}
