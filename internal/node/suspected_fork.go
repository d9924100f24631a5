package node

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/storage/recordlog"
)

var suspicionFormat = recordlog.Format{Name: "fork-suspected", Version: 1}

type storedSuspicion struct {
	firstHeight uint64
	isIndirect  bool
}

func (s *storedSuspicion) Code(c *codec.Coder) {
	c.Uint64(&s.firstHeight)
	c.Bool(&s.isIndirect)
}

// haltedSyncTimeout bounds the sync of those blocks of halted peers that a slow clock makes appear new.
// Their heights are unverified, so a false one must not keep a suspicion for longer.
const haltedSyncTimeout = 30 * time.Second

// forkSuspicion covers the time in which a node syncs a branch from halted peers. It can
// verify their fork only afterwards, because a report needs a conflict with its own history.
type forkSuspicion struct {
	// firstHeight is the first block that the node has finalized since it met a halted or suspecting peer, or 0.
	firstHeight atomic.Uint64
	// isIndirect says that it has met no halted peer since firstHeight became nonzero.
	isIndirect bool
	// claimedAt is when it met that peer.
	claimedAt time.Time
	// laterBlockAt is when the last block's time first exceeded claimedAt.
	laterBlockAt time.Time
	// haltedHeight is the greatest height that a halted peer has claimed, limited to the node's next height at that time.
	haltedHeight uint64
	// The file at path keeps a nonzero firstHeight and isIndirect across restarts.
	fs   vfs.FS
	path string
}

// haltObserver is the part of peers.Halts and peers.Detector that a forkSuspicion reads.
type haltObserver interface {
	HasHaltedPeer() bool
	HasSuspectingPeer() bool
	IsQuorumVoting() bool
	HasMoreVotingThanHaltedStake() bool
	GetHaltedHeight() uint64
}

// loadHeight must precede the other methods. A damaged file makes every block suspected.
func (s *forkSuspicion) loadHeight(fs vfs.FS, dataDirectory string) {
	s.fs, s.path = fs, fs.PathJoin(dataDirectory, "fork.suspected")
	var stored storedSuspicion
	if payload, err := recordlog.ReadFile(fs, s.path, suspicionFormat); err == nil && codec.Decode(payload, &stored) == nil {
		s.firstHeight.Store(stored.firstHeight)
		s.isIndirect = stored.isIndirect
	} else if !errors.Is(err, os.ErrNotExist) {
		s.firstHeight.Store(1)
	}
}

// updateHeight runs on the loop, before the block at nextHeight is readable. A peer's halt is an unverified claim, so it ends
// when a quorum votes, or when tipTime, the last block's time, is later than the claim. Either clock can be wrong, so the
// latter also needs peers with more voting than halted stake, and a block that no halted peer has. An indirect claim needs only that
// block, or it would last forever on a node that reaches no validator. After an error, only the file is outdated.
func (s *forkSuspicion) updateHeight(table haltObserver, nextHeight uint64, tipTime, now time.Time) error {
	previous := storedSuspicion{firstHeight: s.firstHeight.Load(), isIndirect: s.isIndirect}
	if previous.firstHeight == 0 && !table.HasHaltedPeer() && !table.HasSuspectingPeer() {
		s.claimedAt, s.laterBlockAt, s.haltedHeight = time.Time{}, time.Time{}, 0
		return nil
	}
	s.isIndirect = (s.isIndirect || previous.firstHeight == 0) && !table.HasHaltedPeer()
	if s.claimedAt.IsZero() {
		if s.claimedAt = now; s.isIndirect {
			s.haltedHeight = nextHeight - 1
		}
	}
	if s.laterBlockAt.IsZero() && tipTime.After(s.claimedAt) {
		s.laterBlockAt = now
	}
	if s.laterBlockAt.IsZero() || now.Sub(s.laterBlockAt) < haltedSyncTimeout {
		s.haltedHeight = max(s.haltedHeight, min(table.GetHaltedHeight(), nextHeight))
		if table.HasSuspectingPeer() {
			s.haltedHeight = max(s.haltedHeight, nextHeight)
		}
	}
	hasNewBlock := tipTime.After(s.claimedAt) && nextHeight > s.haltedHeight+1
	isRefuted := table.IsQuorumVoting() || (hasNewBlock && (s.isIndirect || table.HasMoreVotingThanHaltedStake()))
	if isRefuted && s.firstHeight.Swap(0) != 0 {
		return s.fs.Remove(s.path)
	} else if !isRefuted && (s.firstHeight.CompareAndSwap(0, nextHeight) || s.isIndirect != previous.isIndirect) {
		return recordlog.WriteFile(s.fs, s.path, suspicionFormat, codec.Encode(&storedSuspicion{firstHeight: s.firstHeight.Load(), isIndirect: s.isIndirect}))
	}
	return nil
}

func (n *node) updateSuspicion(nextHeight uint64) {
	r := n.replica
	observer := struct {
		*peers.Halts
		*peers.Detector
	}{r.Peers.Halts, r.Peers.Detector}
	if err := n.suspicion.updateHeight(observer, nextHeight, n.home.Genesis.SlotEnd(r.Chain.Finality().Header.Slot), r.Context.Now()); err != nil {
		n.options.Logger.Warn("cannot record whether a fork is suspected", "error", err)
	}
	r.Peers.Halts.SetForkSuspected(n.GetSuspectedHeight() != 0)
}

// GetSuspectedHeight implements api.Node.
func (n *node) GetSuspectedHeight() uint64 { return n.suspicion.firstHeight.Load() }
