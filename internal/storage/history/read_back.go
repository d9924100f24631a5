package history

import (
	"bytes"
	"cmp"
	"crypto/sha256"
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

// readBackName is the file of a readBackState. Without it, the node reads all blocks again.
const readBackName = "read-back"

// readBackFormat has two records: a diskCopy, and then the whole readBackState. Commit 6412435f
// reads and writes only the first, so a node can go back to that release.
var readBackFormat = recordlog.Format{Name: "marrow-read-back", Version: 1, IsReplaceable: true}

// readBackState has the heights that an archive node has read back from the store with an ID.
type readBackState struct {
	store    types.StoreID
	isBucket bool
	heights  interval.Set
	// nodeKey is the transport key with which the node has last been an archive node.
	nodeKey types.PublicKey
	// generation is that of the bucket's archive.Identity, and locationHash the SHA-256 of Options.ArchiveLocation.
	generation   uint64
	locationHash types.Hash
}

// getStoreID returns the ID that attestations name. A disk that is copied to another node becomes another store.
func (s *readBackState) getStoreID() types.StoreID {
	if s.isBucket {
		return s.store
	}
	hash := types.HashInDomain("disk-store", &diskCopy{store: s.store, nodeKey: s.nodeKey})
	return types.StoreID(hash[:len(s.store)])
}

func (s *readBackState) Code(c *codec.Coder) {
	(*diskCopy)(s).Code(c)
	c.Uint64(&s.generation)
	s.locationHash.Code(c)
}

// diskCopy has the layout from which the ID of a disk is derived.
type diskCopy readBackState

func (s *diskCopy) Code(c *codec.Coder) {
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
	file, err := recordlog.OpenReadOnly(r.fs, r.joinPath(readBackName), readBackFormat)
	if err == nil {
		err = errors.Join(file.Scan(recordlog.FirstOffset, func(location recordlog.Location, payload []byte) error {
			var stored readBackState
			var decodeErr error
			if location.Offset == recordlog.FirstOffset {
				decodeErr = codec.Decode(payload, (*diskCopy)(&stored))
			} else {
				decodeErr = codec.Decode(payload, &stored)
			}
			if decodeErr == nil {
				r.setState(stored, false)
			}
			return nil
		}), file.Close())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, recordlog.ErrDamaged) {
		return err
	}
	r.isLoaded.Store(true)
	return nil
}

func (r *readBack) writeState(state *readBackState) error {
	return recordlog.Replace(r.fs, r.joinPath(readBackName), readBackFormat, func(file *recordlog.Log) error {
		_, firstErr := file.Append(codec.Encode((*diskCopy)(state)))
		_, err := file.Append(codec.Encode(state))
		return cmp.Or(firstErr, err)
	})
}

// checkStore saves the heights that the node has read, or none if the store is another one than before the reads.
func (r *readBack) checkStore(heights interval.Set) error {
	previous := r.state
	current, err := r.identifyStore()
	if err != nil {
		r.setState(previous, false)
		return err
	}
	isSameStore := current.store == previous.store && current.generation == previous.generation
	if isSameStore {
		current.heights = heights
	}
	if !bytes.Equal(codec.Encode(&current), codec.Encode(&previous)) {
		err = r.writeState(&current)
	}
	if err != nil {
		// A node whose disk is full must still withdraw blocks.
		r.setState(previous, isSameStore && current.nodeKey == previous.nodeKey)
		return err
	}
	// A store without conditional writes lets another node replace a new ID, so that counts only from the next check.
	r.setState(current, isSameStore || !current.isBucket)
	return nil
}

// identifyStore returns a state without heights.
func (r *readBack) identifyStore() (readBackState, error) {
	previous := r.state
	current := readBackState{store: previous.store, isBucket: r.attestsBucket(), nodeKey: r.options.NodeKey}
	if !current.isBucket {
		if previous.isBucket || previous.store == (types.StoreID{}) {
			current.store = r.drawIdentity().ID
		}
		return current, nil
	}
	var known types.StoreID
	if current.locationHash = sha256.Sum256([]byte(r.options.ArchiveLocation)); current.locationHash == previous.locationHash {
		known = previous.store
	}
	identity, err := r.options.Archive.ReadIdentity(r.lifetime, known, r.drawIdentity())
	current.store, current.generation = identity.ID, identity.Generation
	return current, err
}

func (x *environment) drawIdentity() (identity archive.Identity) {
	binary.BigEndian.PutUint64(identity.ID[:], x.drawRandom()|1)
	binary.BigEndian.PutUint64(identity.ID[8:], x.drawRandom())
	identity.Generation = binary.BigEndian.Uint64(identity.ID[:])
	return identity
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
		if err := r.checkStore(r.state.heights); err != nil {
			return false, err
		}
		r.nextCheckHeight = height + 1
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
	if err := r.checkProof(heights.First); err != nil {
		return err
	}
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
	return cmp.Or(err, r.checkStore(state.heights))
}

// checkProof fails unless the node can prove the block at height from the latest one, as its receipts need.
// The other blocks of its group have the same upper path.
func (r *readBack) checkProof(height uint64) error {
	if r.options.Headers == nil {
		return nil
	}
	_, err := r.options.Headers.NewPathReader(r.PeekCoverage().Height + 1).ReadPath(height)
	if isAbsent(err) {
		return errors.Join(errNoSource, err) // Backfill, or the repair of the history tree, has not finished.
	}
	return err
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
	attested := x.remote.withdrawal.selectAttested(heights)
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
