package sim

import (
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// stepTimeout bounds each wait of a script.
	stepTimeout = 200 * Slot
	// ReactionTime is enough for a host to verify, store and sign, and shorter than
	// any timeout of the protocol.
	ReactionTime = Slot / 40
)

// Script is a cluster that a test drives step by step. The test fails for each
// violation when it ends.
type Script struct {
	*Cluster
	t testing.TB
}

// NewScript returns a cluster in which all validators have just finalized the same block.
func NewScript(t testing.TB, config Config) *Script {
	t.Helper()
	s := NewScriptAtGenesis(t, config)
	s.WaitForRole(peers.RoleActive, s.Hosts...)
	s.WaitForBlocks(2, s.Hosts...)
	return s
}

// NewScriptAtGenesis returns a cluster whose validators have just started.
func NewScriptAtGenesis(t testing.TB, config Config) *Script {
	s := &Script{Cluster: NewCluster(config), t: t}
	t.Cleanup(func() {
		for _, violation := range s.Violations {
			t.Error(violation)
		}
	})
	return s
}

// EqualStakes returns count equal stakes.
func EqualStakes(count int) []uint64 { return slices.Repeat([]uint64{1000}, count) }

// WaitWithin runs until condition holds, and ends the test if that exceeds timeout.
func (s *Script) WaitWithin(timeout time.Duration, description string, condition func() bool) {
	s.t.Helper()
	if !s.RunUntil(timeout, condition) {
		s.t.Fatalf("no %s within %v%v", description, timeout, (*hostSummary)(s.Cluster))
	}
}

// WaitForAll runs until condition holds for each of hosts.
func (s *Script) WaitForAll(hosts []*Host, description string, condition func(*Host) bool) {
	s.t.Helper()
	s.WaitWithin(stepTimeout, description, func() bool {
		return !slices.ContainsFunc(hosts, func(h *Host) bool { return !h.IsRunning() || !condition(h) })
	})
}

// WaitForRole runs until hosts have role.
func (s *Script) WaitForRole(role peers.Role, hosts ...*Host) {
	s.t.Helper()
	s.WaitForAll(hosts, "role "+role.String(), func(h *Host) bool { return h.HasRole(role) })
}

// WaitForView runs until hosts are in view or a later one.
func (s *Script) WaitForView(view types.View, hosts ...*Host) {
	s.t.Helper()
	s.WaitForAll(hosts, "view change", func(h *Host) bool { return h.View() >= view })
}

// WaitForBlocks runs until hosts have finalized count blocks above the present Height.
func (s *Script) WaitForBlocks(count uint64, hosts ...*Host) {
	s.t.Helper()
	height := s.Height() + count
	s.WaitForAll(hosts, "finality", func(h *Host) bool { return h.Height() >= height })
	// The last host enters the next view in a further event of the same instant.
	s.RunFor(0)
}

// WaitForProof runs until the signatures for step of view's proposal exist.
func (s *Script) WaitForProof(view types.View, step Step) (proof *protocol.Proof) {
	s.t.Helper()
	s.WaitWithin(stepTimeout, "quorum of signatures", func() bool {
		if proposal := s.FindProposal(view); proposal != nil {
			proof = s.BuildProof(proposal, step)
		}
		return proof != nil
	})
	return proof
}

// FindViewLedBy returns leader's first view that is not below first.
func (s *Script) FindViewLedBy(leader *Host, first types.View) types.View {
	for s.FindLeader(first).Node != leader.Node {
		first++
	}
	return first
}

// Drop drops the messages for which isDropped holds, until undo is called. Meanwhile
// no host counts as connected for the deadlines of promises 4 and 5.
func (s *Script) Drop(isDropped func(*Message) bool) (undo func()) {
	s.dropRules = append(s.dropRules, &isDropped)
	return func() {
		s.dropRules = slices.DeleteFunc(s.dropRules, func(rule *func(*Message) bool) bool { return rule == &isDropped })
	}
}

// DropKinds drops all messages of kinds.
func (s *Script) DropKinds(kinds ...wire.Kind) (undo func()) {
	return s.Drop(func(message *Message) bool { return slices.Contains(kinds, message.Kind) })
}

// IsFromLeader reports whether the message is a replica's segment, proposal or
// announcement. The segment that BuildBlock streams is none of those.
func (m *Message) IsFromLeader() bool {
	adversary := m.From.process.adversary
	return isLeaderKind(m.Kind) && (adversary == nil || adversary.streamAudience == nil)
}

func isLeaderKind(kind wire.Kind) bool {
	return kind == wire.KindSegment || kind == wire.KindProposal || kind == wire.KindAnnouncement
}

// DropLeaderMessages makes views pass by timeouts alone.
func (s *Script) DropLeaderMessages() (undo func()) { return s.Drop((*Message).IsFromLeader) }

// DropFinalizingVotes lets blocks be justified but not finalized.
func (s *Script) DropFinalizingVotes() (undo func()) {
	return s.Drop(func(message *Message) bool {
		var shares protocol.Shares
		return message.Kind == wire.KindShares && codec.Decode(message.Payload, &shares) == nil && shares.Vote != nil && shares.Vote.Link.IsFinalizing()
	})
}

// dropTimeoutsFrom keeps the cluster in view, if no block is finalized in it.
func (s *Script) dropTimeoutsFrom(view types.View) (undo func()) {
	return s.Drop(func(m *Message) bool { return m.Kind == wire.KindTimeout && m.From.View() >= view })
}

// StopAtViewLedBy runs until all running hosts are in leader's next view, and keeps
// them from timing it out until undo is called.
func (s *Script) StopAtViewLedBy(leader *Host) (undo func()) {
	s.t.Helper()
	view := s.FindViewLedBy(leader, leader.View()+2)
	undo = s.dropTimeoutsFrom(view)
	s.WaitForView(view, s.listHosts((*Host).IsRunning)...)
	return undo
}

// Peer returns the identity of a running host's process.
func (h *Host) Peer() wire.Peer { return h.process.peer }

// Deliver dispatches message on recipients at once, whatever the state of the
// network, and runs for ReactionTime.
func (s *Script) Deliver(sender *Host, kind wire.Kind, message codec.Value, recipients ...*Host) {
	s.t.Helper()
	for _, recipient := range recipients {
		if err := recipient.Replica().Context.Dispatch(sender.Peer(), kind, codec.Encode(message)); err != nil {
			s.t.Fatalf("%v refused the message: %v", recipient, err)
		}
	}
	s.RunFor(ReactionTime)
}

// ProposeChild makes the Byzantine leader of the current view propose an empty child
// of its tip to recipients. Each variant gives another block.
func (s *Script) ProposeChild(leader *Host, variant int, recipients ...*Host) *protocol.Proposal {
	s.t.Helper()
	proposal := s.buildChild(leader, variant, recipients...)
	s.Deliver(leader, wire.KindProposal, proposal, recipients...)
	return proposal
}

// buildChild streams the block of ProposeChild, and returns its proposal, which has not been sent.
func (s *Script) buildChild(leader *Host, variant int, recipients ...*Host) (proposal *protocol.Proposal) {
	s.t.Helper()
	var audience types.Bitmap
	for _, recipient := range recipients {
		audience.Add(recipient.Node)
	}
	leader.BuildBlock(leader.View(), *leader.Replica().Chain.Finality(), variant, audience, func(built *protocol.Proposal) { proposal = built })
	s.WaitWithin(ReactionTime, "block", func() bool { return proposal != nil })
	return proposal
}
