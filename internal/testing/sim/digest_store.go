package sim

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var errStoreDown = errors.New("simulated digest store is down")

// Outage is what a digest store does with the calls that it fails.
type Outage int

// The outages.
const (
	// OutageNone is a store that answers.
	OutageNone Outage = iota
	// OutageRefuses applies no write.
	OutageRefuses
	// OutageLosesReplies applies each write at once.
	OutageLosesReplies
	// OutageDelaysWrites applies each write up to maxLateWriteDelay after its failure.
	OutageDelaysWrites
)

const maxLateWriteDelay = 6 * Slot

// DigestStore is the content and the condition of one store. Hosts of one key can share a persistent one.
type DigestStore struct {
	Outage Outage
	// Delay is added to each job of the lanes that call the store.
	Delay time.Duration
	// delayEndsAt, unless zero, ends Delay also for the jobs that are queued by then.
	delayEndsAt time.Duration

	isPersistent bool
	// id is that of a persistent store, from its first Identify until it is emptied.
	id         string
	digests    map[types.IncarnationID]types.Hash
	haltRecord []byte
	// lateWritesEndAt is when the last write of OutageDelaysWrites has been applied.
	lateWritesEndAt time.Duration
	// emptiedAt is the time of the last emptyStore.
	emptiedAt time.Duration
}

func newDigestStore(isPersistent bool) *DigestStore {
	return &DigestStore{isPersistent: isPersistent, digests: map[types.IncarnationID]types.Hash{}}
}

// getDelay returns the Delay of a job that starts at startAt.
func (s *DigestStore) getDelay(startAt time.Duration) time.Duration {
	if s.delayEndsAt > 0 && startAt >= s.delayEndsAt {
		return 0
	}
	return s.Delay
}

// isFaulty is false for a nil store.
func (s *DigestStore) isFaulty() bool { return s != nil && (s.Outage != OutageNone || s.Delay > 0) }

func (s *DigestStore) swapDigest(incarnation types.IncarnationID, expected, next types.Hash) error {
	switch {
	case s.digests[incarnation] != expected:
		return signer.ErrDigestMismatch
	case next == types.Hash{}:
		delete(s.digests, incarnation)
		return nil
	case !s.isPersistent:
		clear(s.digests) // The file on tmpfs has one entry.
	}
	s.digests[incarnation] = next
	return nil
}

// getStore returns the best store of h.
func (h *Host) getStore() *DigestStore {
	if h.PersistentStore != nil {
		return h.PersistentStore
	}
	return h.volatileStore
}

// recordStoreFault marks each host that shares the best store of h.
func (h *Host) recordStoreFault() {
	for _, other := range h.cluster.listHosts(func(other *Host) bool { return other.getStore() == h.getStore() }) {
		other.recordIncarnationFault()
	}
}

// emptyStore deletes all digests of the best store of h.
func (h *Host) emptyStore() {
	store := h.getStore()
	h.cluster.recordEvent("store_emptied", h)
	clear(store.digests)
	store.id, store.emptiedAt = "", h.cluster.Elapsed()
	h.recordStoreFault()
}

// deleteEntries leaves only the digest of kept in store. That can end the incarnations of the key's other hosts.
func (h *Host) deleteEntries(store *DigestStore, kept types.IncarnationID) {
	maps.DeleteFunc(store.digests, func(id types.IncarnationID, _ types.Hash) bool { return id != kept })
	for _, other := range h.cluster.Hosts {
		if other != h && (other.PersistentStore == store || other.volatileStore == store) {
			other.recordIncarnationFault()
		}
	}
}

// ChangeStore kills the process, and configures store, which may be nil. The former store keeps its digests.
func (h *Host) ChangeStore(store *DigestStore) {
	h.Kill()
	h.cluster.recordEvent("store_changed", h)
	h.PersistentStore = store
	h.recordIncarnationFault()
}

// MoveToNewMachine kills the process, and gives the host another tmpfs. The former machine
// keeps running with its own, and moveBack returns the host to it in the same way.
func (h *Host) MoveToNewMachine() (moveBack func()) {
	moveTo := func(machineIndex int, tmpfs *vfs.MemFS, store *DigestStore) {
		h.Kill()
		h.cluster.recordEvent("machine_changed", h)
		h.machineIndex, h.tmpfs, h.volatileStore = machineIndex, tmpfs, store
		h.recordIncarnationFault()
	}
	machineIndex, tmpfs, store := h.machineIndex, h.tmpfs, h.volatileStore
	h.machineCount++
	moveTo(h.machineCount, vfs.NewMem(), newDigestStore(false))
	return func() { moveTo(machineIndex, tmpfs, store) }
}

// RestoreByCommand is Restore with the markers of `marrow restore`.
func (h *Host) RestoreByCommand(backup Backup) {
	h.Restore(backup)
	disk, directory := h.locateData()
	testnet.Must(0, recordlog.MakeDirectory(disk, directory))
	for _, path := range signer.ListRestoreMarkers(disk.PathJoin(directory, replica.WatermarksFile)) {
		testnet.Must(0, testnet.Must(disk.Create(path, vfs.WriteCategoryUnspecified)).Close())
	}
	testnet.Must(0, recordlog.SyncDirectory(disk, directory))
}

// TakeStoreBackup returns a function that rolls the best store of h back to its present digests.
// The key then counts as Byzantine for the safety conditions.
func (h *Host) TakeStoreBackup() (rollBack func()) {
	digests := maps.Clone(h.getStore().digests)
	return func() {
		h.cluster.recordEvent("store_rolled_back", h)
		h.cluster.untrustedKeys.Add(h.Node)
		h.getStore().digests = maps.Clone(digests)
		h.recordStoreFault()
	}
}

// storeClient implements signer.DigestStore. Each write is an effect of its process.
type storeClient struct {
	*DigestStore
	process *process
}

func (p *process) buildStores() signer.Stores {
	stores := signer.Stores{Volatile: storeClient{p.host.volatileStore, p}}
	if store := p.host.PersistentStore; store != nil {
		stores.Persistent = storeClient{store, p}
	}
	return stores
}

func (c storeClient) IsPersistent() bool { return c.isPersistent }

func (c storeClient) checkOutage() error {
	if c.Outage == OutageNone {
		return nil
	}
	c.process.host.recordIncarnationFault()
	return errStoreDown
}

func (c storeClient) LoadDigest(incarnation types.IncarnationID) (types.Hash, error) {
	if err := c.checkOutage(); err != nil {
		return types.Hash{}, err
	}
	return c.digests[incarnation], nil
}

func (c storeClient) SwapDigest(incarnation types.IncarnationID, expected, next types.Hash) error {
	if !c.process.allowEffect(Effect{IsSync: true}) {
		return errCrashed
	}
	switch cluster := c.process.cluster; c.Outage {
	case OutageNone:
		err := c.swapDigest(incarnation, expected, next)
		if h := c.process.host; err == nil && next != (types.Hash{}) && cluster.Elapsed() >= c.lateWritesEndAt {
			h.swappedIncarnation = incarnation
		}
		return err
	case OutageLosesReplies:
		_ = c.swapDigest(incarnation, expected, next) // The caller never sees the result.
	case OutageDelaysWrites:
		c.lateWritesEndAt = cluster.Elapsed() + maxLateWriteDelay
		sentAt := cluster.Elapsed()
		cluster.Schedule(cluster.drawDuration(maxLateWriteDelay), func() {
			// The first write of an entry can follow the loss of its later digests. That looks like a restored disk.
			if h := c.process.host; c.swapDigest(incarnation, expected, next) == nil && c.emptiedAt > sentAt {
				cluster.recordEvent("outdated_entry", h)
				h.hasOutdatedEntry, h.mayShowRollback = true, true
			}
		})
	case OutageRefuses:
	}
	return c.checkOutage()
}

func (c storeClient) Identify() (signer.StoreName, error) {
	if err := c.checkOutage(); err != nil {
		return signer.StoreName{}, err
	}
	h, named := c.process.host, c.process.cluster.incarnations.stores
	if !c.isPersistent {
		c.id = fmt.Sprintf("tmpfs-%d-%d", h.index, h.machineIndex)
	} else if c.id == "" {
		c.id = fmt.Sprint("store-", len(named))
	}
	named[c.id] = c.DigestStore
	return signer.StoreName{ID: c.id}, nil
}

func (c storeClient) CheckWrite() error { return c.checkOutage() }

func (c storeClient) RevokeEntries(_ signer.StoreName, kept types.IncarnationID) error {
	if !c.process.allowEffect(Effect{IsSync: true}) {
		return errCrashed
	}
	if c.Outage == OutageNone || c.Outage == OutageLosesReplies {
		c.process.host.deleteEntries(c.DigestStore, kept)
	}
	return c.checkOutage()
}

func (c storeClient) LoadHalt() ([]byte, error) {
	if err := c.checkOutage(); err != nil {
		return nil, err
	}
	return c.haltRecord, nil
}

func (c storeClient) StoreHalt(record []byte) error {
	if !c.process.allowEffect(Effect{IsSync: true}) {
		return errCrashed
	}
	if err := c.checkOutage(); err != nil {
		return err
	}
	c.haltRecord = record
	return nil
}
