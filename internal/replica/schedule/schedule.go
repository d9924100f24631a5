// Package schedule says who leads each view (rule 5) and when its block seals.
package schedule

import (
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// Messages can overtake the proof of their view, and a slow validator still
// needs the previous view's block, so a few views around the current one count.
const (
	pastViewCount   = 1
	futureViewCount = 3
)

// absenceBlockCount finalized blocks without its vote make a validator absent. Leaders
// choose the votes that blocks record, but any two correct ones in a row record all, so
// a smaller count would give censors the turns of others (journal/leader-schedule.md).
const absenceBlockCount = 16

// Schedule is the immutable order of leaders after one finalized block.
type Schedule struct {
	Set *types.ValidatorSet

	drawSeed types.Hash
	registry *ledger.Registry
	// absent validators hold at most a third of the stake.
	absent types.Bitmap
	// leaders caches draws by view. Lanes share the schedule with the loop.
	leaders [64]atomic.Pointer[drawnLeader]
}

type drawnLeader struct {
	view types.View
	node types.NodeID
}

// New returns the schedule after the finalized block of registry. drawSeed is Genesis.ComputeDrawSeed.
func New(drawSeed types.Hash, registry *ledger.Registry) *Schedule {
	s := &Schedule{Set: registry.Set, drawSeed: drawSeed, registry: registry}
	for _, validator := range s.Set.Validators() {
		if isAbsent(registry, validator.Index) {
			s.absent.Add(validator.Index)
		}
	}
	// Only a change of the set can leave so much stake without a recorded vote.
	if s.Set.ExceedsThird(s.Set.SumStake(s.absent)) {
		s.absent = nil
	}
	return s
}

// Registry returns the registry from which the schedule is drawn.
func (s *Schedule) Registry() *ledger.Registry { return s.registry }

// GetNextRules returns the rules of the block after the finalized one.
func (s *Schedule) GetNextRules() *types.Rules { return s.registry.NextVersion().Rules() }

func isAbsent(registry *ledger.Registry, index types.NodeID) bool {
	return registry.Height >= absenceBlockCount && registry.Height-registry.Participation[index].LastVoteHeight >= absenceBlockCount
}

// FindLeader draws the leader of view in proportion to stake, from the validators that are
// not absent. Nodes with different tips therefore disagree only if they disagree about
// that validator's absence, and only until they have exchanged their finality proofs.
func (s *Schedule) FindLeader(view types.View) types.NodeID {
	// The first views of all eras would share their entries.
	const eraOffset = 19
	entry := &s.leaders[(uint64(view)+eraOffset*view.Era())%uint64(len(s.leaders))]
	leader := entry.Load()
	if leader == nil || leader.view != view {
		leader = &drawnLeader{view: view, node: s.drawLeaders(view, 1, s.absent)[0]}
		entry.Store(leader)
	}
	return leader.node
}

func (s *Schedule) drawLeaders(view types.View, count int, excluded types.Bitmap) []types.NodeID {
	return DrawByStake(s.Set, types.HashInDomain("leader", &s.drawSeed, new(view)), count, excluded)
}

// ListPossibleLeaders returns who may lead view once any of silent have become absent, or have ceased to be.
func (s *Schedule) ListPossibleLeaders(view types.View, silent types.Bitmap) []types.NodeID {
	const maxCount = 4
	drawn := s.drawLeaders(view, maxCount, nil)
	if index := slices.IndexFunc(drawn, func(node types.NodeID) bool { return !silent.Has(node) }); index >= 0 {
		return drawn[:index+1]
	}
	return drawn
}

// VerifyLeaderSignature reports whether the transport key of view's leader
// signed message.
func (s *Schedule) VerifyLeaderSignature(view types.View, message []byte, signature ed25519.Signature) bool {
	return s.VerifySignature(s.FindLeader(view), message, signature)
}

// VerifySignature reports whether signer is in Set, and its transport key signed message.
func (s *Schedule) VerifySignature(signer types.NodeID, message []byte, signature ed25519.Signature) bool {
	return s.Set.Find(signer) != nil && ed25519.VerifyCached(s.FindTransportKey(signer), message, signature)
}

// FindTransportKey returns the zero key unless node is in Set.
func (s *Schedule) FindTransportKey(node types.NodeID) (key types.PublicKey) {
	if s.Set.Find(node) != nil {
		key = s.registry.Validators[node].TransportKey
	}
	return key
}

// Turn describes the current view.
type Turn struct {
	*Schedule
	View   types.View
	Leader types.NodeID
	// SealAt is the elapsed time at which the leader is expected to seal.
	SealAt time.Duration
}

// IsInViewWindow reports whether messages of view are kept during this turn.
func (t Turn) IsInViewWindow(view types.View) bool {
	return view.Era() == t.View.Era() && view+pastViewCount >= t.View && view <= t.View+futureViewCount
}

// IsExpected reports whether view is near, and led by leader. A correct validator with
// another tip can disagree, so a message that is not expected is dropped without a penalty.
func (t Turn) IsExpected(view types.View, leader types.NodeID) bool {
	return t.IsInViewWindow(view) && leader == t.FindLeader(view)
}
