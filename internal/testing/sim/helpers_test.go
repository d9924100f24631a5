package sim

import (
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/types"
)

// submitVotes shows votes to h in one request, and returns the verdicts.
func (s *Script) submitVotes(h *Host, votes ...types.Aggregate) (verdicts []enforcer.Verdict) {
	s.t.Helper()
	h.Replica().Enforcer.Submit("test", votes, nil, func(received []enforcer.Verdict) { verdicts = received })
	s.WaitWithin(stepTimeout, "verdicts", func() bool { return verdicts != nil })
	return verdicts
}

// registerValidator registers the next validator for the member at memberIndex.
func (s *Script) registerValidator(memberIndex int, deposit uint64) types.NodeID {
	s.t.Helper()
	node := types.NodeID(len(s.Signers))
	s.SubmitOperation(memberIndex, s.NewRegistration("", deposit))
	s.WaitWithin(stepTimeout, "registration", func() bool { return s.Registry().HasDeposit(node) })
	return node
}

// addValidator registers the next validator, starts its host and waits for its activation.
func (s *Script) addValidator(memberIndex int, deposit uint64) *Host {
	s.t.Helper()
	h := s.AddHost(s.registerValidator(memberIndex, deposit))
	h.Start()
	s.WaitForRole(peers.RoleActive, h)
	return h
}

// replaceFounders adds four validators, and pays out the founders in leaving.
func (s *Script) replaceFounders(leaving ...*Host) (added []*Host) {
	s.t.Helper()
	for memberIndex := range 4 {
		added = append(added, s.addValidator(memberIndex, 400))
	}
	for _, h := range leaving {
		s.withdrawDeposit(h.Node)
	}
	s.WaitWithin(stepTimeout, "payouts", func() bool { return len(s.history.payouts) == len(leaving) })
	for _, h := range leaving {
		h.CutPower()
	}
	s.WaitForBlocks(4, added...)
	return added
}
