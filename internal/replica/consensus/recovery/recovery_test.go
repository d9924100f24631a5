package recovery

import (
	"math/rand/v2"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/consensustest"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	slot      = 2 * time.Second
	startView = 5
)

// script is validator 0 of seven, just started and connected to the others.
type script struct {
	*consensustest.Fixture
	*Recovery
	t  *testing.T
	in Input
	// sent is the last query.
	sent   protocol.Query
	active types.Bitmap
	// current validators have current state without being active.
	current    types.Bitmap
	recipients []types.NodeID
}

func newScript(t *testing.T) *script { return newScriptWithCount(t, 7) }

func newScriptWithCount(t *testing.T, validatorCount int) *script {
	f := consensustest.New(validatorCount)
	s := &script{Fixture: f, t: t, in: Input{IsValidator: true, Turn: f.NewTurn(startView), Status: f.NewStatus()}}
	s.Recovery = New(slot, &tuning.NewDefaults(slot).Recovery, rand.New(rand.NewPCG(1, 2)), s)
	s.expectRole("the start", peers.RoleSyncing)
	return s
}

func (s *script) FindPreferred(node types.NodeID) (wire.Peer, bool) {
	return wire.Peer{Node: node}, node != 0
}
func (s *script) FindReachable(node types.NodeID) (wire.Peer, bool) { return s.FindPreferred(node) }
func (s *script) IsActive(node types.NodeID) bool                   { return s.active.Has(node) }

func (s *script) expectRole(step string, expected peers.Role) {
	s.t.Helper()
	actions := s.Advance(s.in)
	for actions.Role != s.in.Role {
		s.in.Role = actions.Role
		actions = s.Advance(s.in)
	}
	for _, peer := range actions.Recipients {
		s.recipients = append(s.recipients, peer.Node)
	}
	if actions.Query != nil {
		s.sent = protocol.Query{}
		testnet.Must(0, codec.Decode(actions.Query, &s.sent))
	}
	if s.in.Role != expected {
		s.t.Fatalf("after %s: the role is %d, expected %d", step, s.in.Role, expected)
	}
}

func (s *script) sendReplies(isActive bool, instance uint64, nodes ...types.NodeID) {
	for _, node := range nodes {
		sender := wire.Peer{Node: node, Instance: instance}
		if reply := (&protocol.QueryReply{Nonce: s.sent.Nonce, IsActive: isActive, IsCurrent: isActive || s.current.Has(node)}); s.HandleReply(sender, reply) {
			s.FinishReply(sender, reply, true)
		}
	}
}

func TestRecoveryIsTwoQueriesAroundTwoSkippedViews(t *testing.T) {
	s := newScript(t)
	s.sendReplies(true, 0, 1, 2, 3)
	s.expectRole("three replies", peers.RoleSyncing)
	s.sendReplies(true, 0, 4)
	for view := types.View(startView); view <= startView+2; view++ {
		s.in.Turn = s.NewTurn(view)
		s.expectRole("a view change", peers.RoleRecovering)
		if isPast := view > startView+1; s.MustSkip(view) == isPast || (s.sent.Status != nil) != isPast {
			t.Fatalf("view %d is skipped: %t; the second query has started: %t", view, s.MustSkip(view), s.sent.Status != nil)
		}
	}
	permit, _ := s.BuildPermits(s.ProposeBlock(startView+1, 1))
	s.in.Status.AddProof(permit)
	s.sendReplies(true, 0, 1, 2, 3, 4)
	if s.expectRole("the second query", peers.RoleActive); s.GetApprovalFloor() != 2*(startView+1) {
		t.Errorf("the approval floor is %d, expected the permit's round %d", s.GetApprovalFloor(), 2*(startView+1))
	}
}

func TestRepliersWithoutCurrentStateCountOnlyBesideAThirdWithItAndAsKnownInstances(t *testing.T) {
	s := newScript(t)
	s.current = types.NewBitmap(1, 2)
	s.sendReplies(false, 1, 1, 2, 3, 4, 5, 6)
	s.in.Now = 1000 * slot
	s.expectRole("all validators, two of them with current state", peers.RoleSyncing)
	s.current.Add(3)
	s.sendReplies(false, 1, 3)
	s.expectRole("three with current state", peers.RoleRecovering)
	s.in.Turn = s.NewTurn(startView + 2)
	s.expectRole("the skipped views", peers.RoleRecovering)
	s.sendReplies(false, 2, 1, 2, 3, 4, 5, 6)
	s.expectRole("replies from new instances", peers.RoleRecovering)
	s.sendReplies(false, 2, 1, 2, 3, 4, 5, 6)
	s.expectRole("their replies to the next nonce", peers.RoleActive)
}

func TestReplyCountsOnlyWithItsProofs(t *testing.T) {
	s := newScript(t)
	s.sendReplies(true, 0, 1, 2, 3)
	sender, reply := wire.Peer{Node: 4}, &protocol.QueryReply{Nonce: s.sent.Nonce, IsActive: true}
	s.HandleReply(sender, reply)
	s.expectRole("a reply with pending proofs", peers.RoleSyncing)
	s.FinishReply(sender, reply, false)
	s.expectRole("a reply whose proofs were given up", peers.RoleSyncing)
}

func TestStandbyFollowsAThirdOfTheStakeAndAsksAgainEachSlot(t *testing.T) {
	s := newScript(t)
	for node, expected := range []peers.Role{peers.RoleSyncing, peers.RoleSyncing, peers.RoleStandby, peers.RoleStandby} {
		s.HandleDuplicate(s.in, types.NodeID(node+1), s.sent.Nonce)
		s.expectRole("a duplicate answer", expected)
	}
	nonce := s.sent.Nonce
	s.in.Now += slot
	if s.expectRole("a slot", peers.RoleStandby); s.sent.Nonce == nonce {
		t.Fatal("the query was not repeated")
	}
	s.sendReplies(true, 0, 1, 2, 3, 4)
	s.expectRole("the other instance's end", peers.RoleRecovering)
}

func TestQueryIsRepeatedAtOnceToAReplierThatBecomesActive(t *testing.T) {
	s := newScript(t)
	s.sendReplies(false, 0, 1, 2, 3, 4)
	s.active.Add(2)
	for _, expectedCount := range []int{1, 0} {
		s.in.Now += slot / 8
		if recipients := s.Advance(s.in).Recipients; len(recipients) != expectedCount {
			t.Errorf("at %v the query went to %v, expected %d recipients", s.in.Now, recipients, expectedCount)
		}
	}
}
