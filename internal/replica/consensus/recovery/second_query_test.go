package recovery

import (
	"testing"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

const largeValidatorCount = 200

func listNodes(first, last types.NodeID) (nodes []types.NodeID) {
	for node := first; node <= last; node++ {
		nodes = append(nodes, node)
	}
	return nodes
}

// startSecondQuery follows a common restart with digests, after which validators 1 to lastReplier have answered the first query.
func startSecondQuery(t *testing.T, lastReplier types.NodeID) *script {
	s := newScriptWithCount(t, largeValidatorCount)
	s.current = types.NewBitmap(listNodes(1, largeValidatorCount-1)...)
	s.sendReplies(false, 0, listNodes(1, lastReplier)...)
	s.expectRole("the first query", peers.RoleRecovering)
	s.in.Turn, s.recipients = s.NewTurn(startView+2), nil
	s.expectRole("the skipped views", peers.RoleRecovering)
	return s
}

func TestSecondQueryReachesTheSmallestValidatorsOnlyIfOthersAreSilent(t *testing.T) {
	s := startSecondQuery(t, largeValidatorCount-1)
	if expected := largeValidatorCount*85/100 - 1; len(s.recipients) != expected {
		t.Fatalf("the query went to %d validators at once, expected %d", len(s.recipients), expected)
	}
	const silentCount = largeValidatorCount / 3
	s.sendReplies(false, 0, s.recipients[silentCount:]...)
	s.in.Now, s.recipients = s.in.Now+s.getReplyDelay(s.in), nil
	s.expectRole("a silent third", peers.RoleRecovering)
	s.sendReplies(false, 0, s.recipients...)
	s.expectRole("the replies of the postponed validators", peers.RoleActive)
}

func TestUncountedRepliesRepeatTheQueryOnlyAfterTheReplyDelay(t *testing.T) {
	s := startSecondQuery(t, 140)
	nonce := s.sent.Nonce
	s.sendReplies(false, 0, listNodes(30, largeValidatorCount-1)...)
	if s.expectRole("a quorum with uncounted replies", peers.RoleRecovering); s.sent.Nonce != nonce {
		t.Fatal("the query was repeated while earlier repliers could still complete it")
	}
	s.in.Now += s.getReplyDelay(s.in)
	if s.expectRole("the reply delay", peers.RoleRecovering); s.sent.Nonce == nonce {
		t.Fatal("the query was not repeated although earlier repliers stay silent")
	}
}

func TestNewlyActiveValidatorIsAskedAgainOnlyIfItsReplyDidNotCount(t *testing.T) {
	const uncountedNode = 150
	s := startSecondQuery(t, 140)
	s.sendReplies(false, 0, append(listNodes(1, 110), uncountedNode)...)
	s.active, s.recipients = types.NewBitmap(listNodes(1, largeValidatorCount-1)...), nil
	s.in.Now += s.tuning.SendInterval
	if s.expectRole("role changes", peers.RoleRecovering); len(s.recipients) != 1 || s.recipients[0] != uncountedNode {
		t.Errorf("the query went again to %v, expected only validator %d", s.recipients, uncountedNode)
	}
}

func TestSecondQueryPostponesNobodyIfItNeedsTheCurrentStateOfTheSmallest(t *testing.T) {
	s := newScriptWithCount(t, largeValidatorCount)
	s.current = types.NewBitmap(listNodes(largeValidatorCount-largeValidatorCount/3-1, largeValidatorCount-1)...)
	s.sendReplies(false, 0, listNodes(1, largeValidatorCount-1)...)
	s.expectRole("the first query", peers.RoleRecovering)
	s.in.Turn, s.recipients = s.NewTurn(startView+2), nil
	if s.expectRole("the skipped views", peers.RoleRecovering); len(s.recipients) != largeValidatorCount-1 {
		t.Errorf("the query went to %d validators at once, expected %d", len(s.recipients), largeValidatorCount-1)
	}
}

func TestPairThatNeedsAMajorityRepeatsASlowSecondQuery(t *testing.T) {
	s := newScript(t)
	s.in.Pairs = types.NewBitmap(0, 1, 2)
	s.sendReplies(true, 0, 1, 2, 3, 4)
	s.expectRole("the first query", peers.RoleRecovering)
	s.in.Turn = s.NewTurn(startView + 2)
	s.expectRole("the skipped views", peers.RoleRecovering)
	for _, expected := range []peers.Role{peers.RoleRecovering, peers.RoleActive} {
		s.sendReplies(true, 0, 1, 2)
		s.in.Now += slot / 3
		s.sendReplies(true, 0, 3, 4)
		s.expectRole("replies that span a third of a slot", expected)
	}
}
