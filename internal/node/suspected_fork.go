package node

import (
	"encoding/binary"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
)

var suspicionFormat = recordlog.Format{Name: "fork-suspected", Version: 1}

// haltedSyncTimeout bounds the sync of those blocks of halted peers that a slow clock makes appear new.
// Their heights are unverified, so a false one must not keep a suspicion for longer.
const haltedSyncTimeout = 30 * time.Second

// forkSuspicion covers the time in which a node syncs a branch from halted peers. It can
// verify their fork only afterwards, because a report needs a conflict with its own history.
type forkSuspicion struct {
	// firstHeight is the first block that the node has finalized since it met a halted peer, or 0.
	firstHeight atomic.Uint64
	// claimedAt is when it met that peer.
	claimedAt time.Time
	// laterBlockAt is when the last block's time first exceeded claimedAt.
	laterBlockAt time.Time
	// haltedHeight is the greatest height that a halted peer has claimed, limited to the node's next height at that time.
	haltedHeight uint64
	// The file at path keeps a nonzero firstHeight across restarts.
	fs   vfs.FS
	path string
}

// haltObserver is the part of peers.Table that a forkSuspicion reads.
type haltObserver interface {
	HasHaltedPeer() bool
	IsQuorumVoting() bool
	HasMoreVotingThanHaltedStake() bool
	GetHaltedHeight() uint64
}

// loadHeight must precede the other methods. A damaged file makes every block suspected.
func (s *forkSuspicion) loadHeight(fs vfs.FS, dataDirectory string) {
	s.fs, s.path = fs, fs.PathJoin(dataDirectory, "fork.suspected")
	if payload, err := recordlog.ReadFile(fs, s.path, suspicionFormat); err == nil && len(payload) == 8 {
		s.firstHeight.Store(binary.BigEndian.Uint64(payload))
	} else if !errors.Is(err, os.ErrNotExist) {
		s.firstHeight.Store(1)
	}
}

// updateHeight runs on the loop, before the block at nextHeight is readable. A peer's halt is an unverified claim, so it ends
// when a quorum votes, or when tipTime, the last block's time, is later than the claim. Either clock can be wrong, so the
// latter also needs peers with more voting than halted stake, and a block that no halted peer has. After an error, only the file is outdated.
func (s *forkSuspicion) updateHeight(table haltObserver, nextHeight uint64, tipTime, now time.Time) error {
	if s.firstHeight.Load() == 0 && !table.HasHaltedPeer() {
		s.claimedAt, s.laterBlockAt, s.haltedHeight = time.Time{}, time.Time{}, 0
		return nil
	}
	if s.claimedAt.IsZero() {
		s.claimedAt = now
	}
	if s.laterBlockAt.IsZero() && tipTime.After(s.claimedAt) {
		s.laterBlockAt = now
	}
	if s.laterBlockAt.IsZero() || now.Sub(s.laterBlockAt) < haltedSyncTimeout {
		s.haltedHeight = max(s.haltedHeight, min(table.GetHaltedHeight(), nextHeight))
	}
	hasNewBlock := tipTime.After(s.claimedAt) && nextHeight > s.haltedHeight+1
	isRefuted := table.IsQuorumVoting() || (hasNewBlock && table.HasMoreVotingThanHaltedStake())
	if isRefuted && s.firstHeight.Swap(0) != 0 {
		return s.fs.Remove(s.path)
	} else if !isRefuted && s.firstHeight.CompareAndSwap(0, nextHeight) {
		return recordlog.WriteFile(s.fs, s.path, suspicionFormat, binary.BigEndian.AppendUint64(nil, nextHeight))
	}
	return nil
}

func (n *node) updateSuspicion(nextHeight uint64) {
	r := n.replica
	if err := n.suspicion.updateHeight(r.Peers, nextHeight, n.home.Genesis.SlotEnd(r.Chain.Finality().Header.Slot), r.Context.Now()); err != nil {
		n.options.Logger.Warn("cannot record whether a fork is suspected", "error", err)
	}
}

// GetSuspectedHeight implements api.Node.
func (n *node) GetSuspectedHeight() uint64 { return n.suspicion.firstHeight.Load() }
