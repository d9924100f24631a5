package recovery

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// standbyRetentionBlocks is counted in finalized blocks, so the side of a partition that finalizes nothing forgets no standby.
const standbyRetentionBlocks = 64

var standbysFormat = recordlog.Format{Name: "standbys", Version: 1}

// recentStandbys has the keys with a standby. They are stored, because a process that starts during a
// partition cannot see those of the other side (rule V4).
type recentStandbys struct {
	// seenAt has, for each key, blockCount when a standby of it was last connected.
	seenAt map[types.NodeID]uint64
	// blockCount counts the blocks that the process has finalized outside a sync.
	blockCount            uint64
	finalizedAt, nextScan time.Duration
}

func (s *recentStandbys) listNodes() types.Bitmap {
	return types.NewBitmap(slices.Collect(maps.Keys(s.seenAt))...)
}

func (p *Process) loadStandbys() error {
	p.standbys.seenAt = map[types.NodeID]uint64{}
	var stored types.Bitmap
	switch payload, err := recordlog.ReadFile(p.FS, p.StandbysPath, standbysFormat); {
	case errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, recordlog.ErrDamaged):
		p.Context.Logger.Warn("a recovery record is damaged; the node rebuilds it", "path", p.StandbysPath)
		return p.FS.Remove(p.StandbysPath)
	case err != nil:
		return err
	default:
		if err := codec.Decode(payload, &stored); err != nil {
			return err
		}
	}
	for node := range stored.All() {
		p.standbys.seenAt[node] = 0
	}
	return nil
}

// storeStandbys uses LaneDisk, so that the record is durable before the next signature or reply.
func (p *Process) storeStandbys() {
	payload := codec.Encode(new(p.standbys.listNodes()))
	p.Context.RunOrFail(loop.LaneDisk, func() error { return recordlog.WriteFile(p.FS, p.StandbysPath, standbysFormat, payload) }, nil)
}

func (p *Process) recordStandbys() {
	s, now := &p.standbys, p.Context.Elapsed()
	if now < s.nextScan {
		return
	}
	s.nextScan = now + p.Context.Tuning().Recovery.SendInterval
	previousCount := len(s.seenAt)
	for _, node := range p.Peers.Version4.ListStandbys() {
		s.seenAt[node] = s.blockCount
	}
	if len(s.seenAt) != previousCount {
		p.storeStandbys()
	}
}

// expireStandbys ignores the blocks of a sync, because the process could not see a standby while those were finalized.
func (p *Process) expireStandbys() {
	s := &p.standbys
	interval := p.Context.Elapsed() - s.finalizedAt
	if s.finalizedAt += interval; p.Peers.IsSyncing() || interval < p.Context.Slot/2 {
		return
	}
	s.blockCount++
	previousCount := len(s.seenAt)
	maps.DeleteFunc(s.seenAt, func(_ types.NodeID, seenAt uint64) bool { return seenAt+standbyRetentionBlocks < s.blockCount })
	if len(s.seenAt) != previousCount {
		p.storeStandbys()
	}
}

// listKnownPairs returns the registered pairs, and the keys with a recent standby.
func (p *Process) listKnownPairs() types.Bitmap { return p.pairs.Union(p.standbys.listNodes()) }

// sumPairedStake returns the stake of the known pairs, or zero unless the own key is one of them.
func (p *Process) sumPairedStake() uint64 {
	if self, isListed := p.Peers.Self(); isListed {
		if pairs := p.listKnownPairs(); pairs.Has(self) {
			return p.Engine.GetTurn().Set.SumStake(pairs)
		}
	}
	return 0
}

// missedViewLimit is the number of views that a takeover skips (rule V3).
const missedViewLimit = 2

// continuity has the observations by which a process excludes that another instance of its key has taken over (rule V4).
type continuity struct {
	// checkedAt and checkedWallTime are the clocks at the last call of measureEventGap.
	checkedAt       time.Duration
	checkedWallTime time.Time
	// quorumSeenAt is when the process last reached a quorum, directly or through relays, or entered a view, or needed no quorum.
	quorumSeenAt time.Duration
	// missedViewCount counts the latest consecutive views in which the voting process took no part.
	missedViewCount int
	// lastProposalView is the last view whose proposal the process has got.
	lastProposalView types.View
}

// measureEventGap returns the time since its last call, by the clock that has advanced most.
// The monotonic clock can omit a suspension of the machine, and the wall clock can be set back.
func (p *Process) measureEventGap() time.Duration {
	state, now, wallTime := &p.continuity, p.Context.Elapsed(), p.Context.Env.Now()
	if p.Context.ReadSuspendedDuration != nil {
		now += p.Context.ReadSuspendedDuration()
	}
	var gap time.Duration
	if !state.checkedWallTime.IsZero() {
		gap = max(now-state.checkedAt, wallTime.Sub(state.checkedWallTime))
	}
	state.checkedAt, state.checkedWallTime = now, wallTime
	return gap
}

// CheckContinuity precedes each decision to sign and each release of a signature. Pairs that are a quorum need
// no other validator to finalize, so they must notice by themselves that they were paused or disconnected.
func (p *Process) CheckContinuity() {
	state, now, role, slot := &p.continuity, p.Context.Elapsed(), p.Peers.Role(), p.Context.Slot
	isPaused, isInPairedQuorum := p.measureEventGap() > slot, p.Engine.GetTurn().Set.IsQuorum(p.sumPairedStake())
	if !isInPairedQuorum || !role.CanVote() || p.Peers.Detector.IsQuorumResponsive() || p.Peers.Detector.IsQuorumVoting() {
		state.quorumSeenAt = now
	}
	switch {
	case isInPairedQuorum && isPaused && role != peers.RoleObserver && role != peers.RoleHalted:
		p.restartRecovery("the process was paused for over a slot")
	case now-state.quorumSeenAt > slot:
		p.restartRecovery("the process has reached no quorum for over a slot")
	}
}

func (p *Process) recordProposal() {
	if view := p.Engine.GetTurn().View; p.Engine.HasProposal(view) {
		p.continuity.lastProposalView = view
	}
}

// CheckMissedViews runs before the process enters view. Proposals and timeout certificates go to the
// preferred instance of a key, so a replaced one misses views even if it syncs each block.
func (p *Process) CheckMissedViews(view types.View) {
	p.recordProposal()
	state, turn := &p.continuity, p.Engine.GetTurn()
	isNextEra := view == types.FirstView(turn.View.Era()+1) && p.Chain.Finality().LastLink().View() == turn.View
	timedOut := p.Status.Content().TimedOut
	state.quorumSeenAt = p.Context.Elapsed()
	switch {
	case !p.Peers.Role().CanVote() || view <= p.recovery.GetLastSkippedView()+1 || !turn.Set.ReachesThird(p.sumPairedStake()):
		state.missedViewCount = 0
	case view != turn.View+1 && !isNextEra:
		state.missedViewCount = missedViewLimit
	case state.lastProposalView == turn.View || (timedOut != nil && timedOut.View == turn.View):
		state.missedViewCount = 0
	default:
		state.missedViewCount++
	}
	if state.missedViewCount >= missedViewLimit {
		p.restartRecovery("the process has missed two views")
	}
}

// restartRecovery discards the replies and the current state from before an interruption.
func (p *Process) restartRecovery(cause string) {
	p.recovery.Restart()
	p.Engine.Store(signer.Request{}) // Otherwise a request that spans a pause marks the disk as slow for good.
	if p.Peers.Role().CanVote() {
		p.Context.Logger.Warn("recovery restarts, because another instance of the key may have taken over", "cause", cause)
		p.continuity.missedViewCount = 0
		p.setRole(peers.RoleSyncing)
	}
}
