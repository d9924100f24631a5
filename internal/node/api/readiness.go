package api

import (
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/ingress"
)

func (s *Server) getFinalityAge() (age time.Duration, isStale bool) {
	return s.config.Ingress.GetFinalityAge(s.config.Genesis.SlotEnd(s.config.Ledger.Registry().Slot), s.config.Now())
}

// isBehind reports whether the network has later blocks, or may have finalized them without this node.
// No answer of a peer excuses an old block: a node cannot tell a stall from a partition behind which finality continues.
func (s *Server) isBehind(status *apitypes.ReplicaStatus) bool {
	if status.State == apitypes.StateHalted {
		// After a restore, the tip can be below the fork. Any later tip is disputed instead.
		return s.config.Ledger.Registry().Height < status.DisputedHeight
	}
	_, isStale := s.getFinalityAge()
	return isStale || status.IsBehind
}

func (s *Server) newOutdatedProblem() *apitypes.Problem {
	age, _ := s.getFinalityAge()
	const detail = "the node is behind the network or cut off from it, or finality has stopped: " +
		"its last block, at height %d, is %v old"
	return apitypes.NewProblem(apitypes.CodeBehind, detail, s.config.Ledger.Registry().Height, age.Round(time.Second))
}

var errRecovering = apitypes.NewProblem(apitypes.CodeRecovering,
	"the node is recovering, and serves only status, stored receipts and evidence submission; retry later or use another node")

// isSyncStalled reports whether the node has blocks, receives no further ones, and has no peer with a later one.
// After a permanent loss of the quorum, a restarted node stays in this state.
func (s *Server) isSyncStalled(status *apitypes.ReplicaStatus) bool {
	height := s.config.Ledger.Registry().Height
	return height > 0 && status.PeerHeight <= height && s.config.Ingress.IsTipArrivalStale(s.config.Now())
}

// isRecovering excludes a candidate that follows finality. Only its signatures wait for its registration,
// which can take 16 blocks if its key has used up its tokens.
func (s *Server) isRecovering(status *apitypes.ReplicaStatus) bool {
	if status.State != apitypes.StateRecovering {
		return false
	}
	return !status.HasSynced || status.Fencing == nil || status.Fencing.Wait != nil || s.isBehind(status)
}

// checkRecovered returns errRecovering while the node may lack blocks that it has finalized before.
func (s *Server) checkRecovered() error {
	if s.isRecovering(new(s.config.Node.GetStatus())) {
		return errRecovering
	}
	return nil
}

// replaceOutdatedRefusal returns the problem behind in place of a refusal that a block which the node lacks can make untrue.
func (s *Server) replaceOutdatedRefusal(problem *apitypes.Problem) *apitypes.Problem {
	if ingress.IsStateRefusal(problem) && s.isBehind(new(s.config.Node.GetStatus())) {
		return s.newOutdatedProblem()
	}
	return problem
}

// checkReadiness returns the reason why clients should prefer another node, or nil.
func (s *Server) checkReadiness(status *apitypes.ReplicaStatus) error {
	age, isStale := s.getFinalityAge()
	switch state := status.State; {
	case s.isRecovering(status):
		return errRecovering
	case state == apitypes.StateHalted:
		return apitypes.NewProblem(apitypes.CodeHalted, "the node has halted on conflicting finality and settles nothing; see /v1/fork-report")
	case isStale:
		return apitypes.NewProblem(apitypes.CodeNotReady, "the node's last finalized block is %v old", age.Round(time.Second))
	case status.IsBehind:
		return s.newOutdatedProblem()
	default:
		return s.config.Ingress.CheckHistoryReadiness()
	}
}
