package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

const (
	// readBackName is the file of a readBackState. Without it, the node reads all blocks again.
	readBackName = "read-back"
	// storeChecksPerGroup is how often the node reads its archive's ID.
	storeChecksPerGroup = 8
)

var readBackFormat = recordlog.Format{Name: "marrow-read-back", Version: 1, IsReplaceable: true}

// readBackState has the heights that an archive node has read back from the store with an ID.
type readBackState struct {
	store    types.StoreID
	isBucket bool
	heights  interval.Set
	// nodeKey is the transport key with which the node has last been an archive node.
	nodeKey types.PublicKey
}

// getStoreID returns the ID that attestations name. A disk that is copied to another node becomes another store.
func (s *readBackState) getStoreID() types.StoreID {
	if s.isBucket {
		return s.store
	}
	hash := types.HashInDomain("disk-store", &readBackState{store: s.store, nodeKey: s.nodeKey})
	return types.StoreID(hash[:len(s.store)])
}

func (s *readBackState) Code(c *codec.Coder) {
	c.Fixed(s.store[:])
	c.Bool(&s.isBucket)
	s.heights.Code(c)
	c.Fixed(s.nodeKey[:])
}

// readBack is the task that finds out what an archive node may attest.
type readBack struct {
	*Index
	isLoaded        atomic.Bool
	nextCheckHeight uint64
	// stateMutex guards state, of which only the task writes, and isStoreReadable.
	stateMutex      sync.Mutex
	state           readBackState
	isStoreReadable bool
}

// attestsBucket reports whether the node's lasting copy is in its archive, and not on its disk.
func (x *environment) attestsBucket() bool {
	return x.options.Archive != nil && x.options.Retention > 0
}

// listKeptHeights returns the heights of complete groups whose blocks, index and IDs the node's lasting copy has.
func (r *readBack) listKeptHeights() interval.Set {
	lost := r.damaged.list()
	if !r.attestsBucket() {
		missing, _ := r.source.ListMissing()
		lost = interval.Set(missing).Add(interval.New(1, r.source.PrunedHeight()))
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	due, indexed := interval.New(1, r.getLastGroupEnd(r.coverage.Height)), r.indexed
	if r.attestsBucket() {
		indexed = r.archived
	}
	return lost.Add(indexed.ListGaps(due)...).Add(r.listIDHeights().ListGaps(due)...).ListGaps(due)
}

func (r *readBack) setState(state readBackState, isStoreReadable bool) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	r.state, r.isStoreReadable = state, isStoreReadable
}

func (r *readBack) loadState() error {
	encoded, err := recordlog.ReadFile(r.fs, r.joinPath(readBackName), readBackFormat)
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, recordlog.ErrDamaged) {
		return err
	}
	var stored readBackState
	if err == nil && codec.Decode(encoded, &stored) == nil {
		r.setState(stored, false)
	}
	r.isLoaded.Store(true)
	return nil
}

func (r *readBack) saveState(state readBackState) error {
	err := recordlog.WriteFile(r.fs, r.joinPath(readBackName), readBackFormat, codec.Encode(&state))
	if err == nil {
		r.setState(state, true)
	}
	return err
}

// checkStore starts again without any height if the store is another one.
func (r *readBack) checkStore() (err error) {
	current := readBackState{store: r.state.store, isBucket: r.attestsBucket(), nodeKey: r.options.NodeKey}
	if current.isBucket || r.state.isBucket || current.store == (types.StoreID{}) {
		binary.BigEndian.PutUint64(current.store[:], r.drawRandom()|1)
		binary.BigEndian.PutUint64(current.store[8:], r.drawRandom())
	}
	if current.isBucket {
		current.store, err = r.options.Archive.ReadStoreID(r.lifetime, current.store)
	}
	if err != nil || (current.store == r.state.store && current.nodeKey == r.state.nodeKey) {
		r.setState(r.state, err == nil)
		return err
	}
	if current.store == r.state.store {
		current.heights = r.state.heights
	}
	return r.saveState(current)
}

// runStep reads back one group, the newest first.
func (r *readBack) runStep() (hasProgress bool, _ error) {
	if !r.isLoaded.Load() {
		return true, r.loadState()
	}
	if !r.getRole().MustKeepHistory {
		return false, nil
	}
	if height := r.PeekCoverage().Height; height >= r.nextCheckHeight {
		if err := r.checkStore(); err != nil {
			return false, err
		}
		r.nextCheckHeight = height + max(r.source.GroupSize()/storeChecksPerGroup, 1)
	}
	for _, kept := range slices.Backward(r.listKeptHeights()) {
		if unread := r.state.heights.ListGaps(kept); len(unread) > 0 {
			newest := unread[len(unread)-1]
			return true, r.readHeights(newest.Intersect(alignHeights(newest.Last, r.source.GroupSize())))
		}
	}
	return false, nil
}

// readHeights skips a block that is absent or damaged, whose repair the read has started.
func (r *readBack) readHeights(heights interval.Range) error {
	state, yield := r.state, r.newPacedYield()
	err := visitNumbers(heights, table.Backward, func(height uint64) error {
		read := r.source.ReadBlock
		if state.isBucket {
			read = r.readArchivedBlock
		}
		if _, err := read(height); err == nil {
			state.heights = state.heights.Add(interval.New(height, height))
		} else if !isAbsent(err) && !errors.Is(err, archive.ErrDamaged) {
			return err
		}
		return yield()
	})
	if slices.Equal(state.heights, r.state.heights) {
		return cmp.Or(err, errNoSource)
	}
	return cmp.Or(err, r.saveState(state))
}

// GetAttestation returns what the node can attest: the highest consecutive heights that it has read back, and is not
// known to have lost. It returns false if the node is no archive node, or cannot read its store. It does no I/O.
func (x *Index) GetAttestation() (attestation types.ArchiveAttestation, canAttest bool) {
	r := &x.remote.readBack
	r.stateMutex.Lock()
	state, isStoreReadable := r.state, r.isStoreReadable
	r.stateMutex.Unlock()
	if !isStoreReadable {
		return attestation, false
	}
	heights := r.listKeptHeights()
	for _, unread := range state.heights.ListGaps(interval.New(1, x.PeekCoverage().Height)) {
		heights = heights.Remove(unread)
	}
	// The group must leave the attestation before the node can prune it.
	heights = heights.Remove(interval.New(1, x.remote.withdrawnHeight.Load()))
	attested := interval.New(1, 0)
	if len(heights) > 0 {
		attested = heights[len(heights)-1]
	}
	attestation.FirstHeight, attestation.LastHeight, attestation.Store = attested.First, attested.Last, state.getStoreID()
	return attestation, true
}

// mayBeMisidentified reports whether the node must delete nothing, because its transport key does not show
// whether others rely on its copy: the ledger lacks the key, or another node attests the node's disk.
func (r *readBack) mayBeMisidentified() bool {
	if r.Index == nil || !r.getRole().HasArchiveNodes {
		return false
	}
	if !r.isLoaded.Load() || r.getRole().IsUnknown {
		return true
	}
	r.stateMutex.Lock()
	state := r.state
	r.stateMutex.Unlock()
	namesStore := func(record ledger.ArchiveRecord) bool { return record.Store == state.getStoreID() }
	return state.nodeKey != r.options.NodeKey && slices.ContainsFunc(r.options.Network.ListAttestations(), namesStore)
}
