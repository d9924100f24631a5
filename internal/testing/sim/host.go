package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Host is a machine with one key, one disk and at most one running process.
type Host struct {
	Node types.NodeID
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration
	// ExtraDelay, unless zero, is the mean delay added to each message and lane job.
	ExtraDelay time.Duration
	// Behavior is what a host with a Byzantine key does.
	Behavior Behavior
	Limits   Limits
	// Site applies under Config.Hardware.
	Site int
	// PersistentStore, unless nil, is used from the next start.
	PersistentStore *DigestStore

	cluster       *Cluster
	index         int
	disk, tmpfs   *vfs.MemFS
	volatileStore *DigestStore
	// machineIndex names the machine of tmpfs, and machineCount counts the calls of MoveToNewMachine.
	machineIndex, machineCount int
	devices                    devices
	storage                    Storage
	// home holds the trusted checkpoint. A restore does not change it.
	home *vfs.MemFS
	// process is nil while the host is stopped.
	process   *process
	isPowered bool
	// isDisabled makes Start do nothing.
	isDisabled bool
	// cutCounts has the number of partitions that block the path to each host.
	cutCounts map[*Host]int
	crash     *plannedCrash

	// isRolledBack holds from a restore until the host is active.
	isRolledBack bool
	// mayShowRollback holds until the process has also had time to delete its record of that.
	mayShowRollback bool
	// hasOutdatedEntry says that a late write has put an old digest into the emptied store.
	hasOutdatedEntry bool
	restoreCount     int
	// incarnation is the last one that a process has had, since incarnationAt on the clock of livenessMonitor.
	// mayLoseIncarnation says that a fault can have ended it.
	// swappedIncarnation has made the last swap since that fault.
	incarnation, swappedIncarnation types.IncarnationID
	incarnationAt                   time.Duration
	mayLoseIncarnation              bool
	// markedUntil is when the incarnation was last marked as a standby's, on that clock.
	markedUntil time.Duration
	// signedEraCount is one above the era of the last vote or approval, or zero. confirmedEraCount is the
	// same for the last confirmation.
	signedEraCount, confirmedEraCount uint64
	// durableHeight is the highest height published since the last restore.
	durableHeight uint64
	// finalizedHashes has the tips since then.
	finalizedHashes map[uint64]types.Hash
}

// Effect is a message, or with Kind 0 a change to the disk, to tmpfs or to a digest store.
type Effect struct {
	Kind wire.Kind
	// IsSync marks an fsync, or a write to a digest store.
	IsSync bool
}

type plannedCrash struct {
	isDue   func(Effect) bool
	onCrash func()
}

// AddHost adds a stopped host with an empty disk. A second host of one node makes
// a failover pair.
func (c *Cluster) AddHost(node types.NodeID) *Host {
	h := &Host{
		Node: node, cluster: c, index: len(c.Hosts), disk: vfs.NewCrashableMem(), tmpfs: vfs.NewMem(),
		cutCounts: map[*Host]int{}, finalizedHashes: map[uint64]types.Hash{},
	}
	h.home, h.Limits = vfs.NewCrashableMem(), c.config.Limits
	if h.volatileStore = newDigestStore(false); c.config.PersistentKeys.Has(node) {
		h.PersistentStore = newDigestStore(true)
		for _, other := range c.listHosts(func(other *Host) bool { return other.Node == node }) {
			h.PersistentStore = other.PersistentStore
		}
	}
	if c.config.SelectStorage != nil {
		h.storage = c.config.SelectStorage(h.index)
	}
	c.Hosts = append(c.Hosts, h)
	return h
}

func (c *Cluster) listHosts(isSelected func(*Host) bool) []*Host {
	return slices.DeleteFunc(slices.Clone(c.Hosts), func(h *Host) bool { return !isSelected(h) })
}

func (h *Host) String() string { return fmt.Sprintf("host %d (key %d)", h.index, h.Node) }

// IsRunning reports whether the host has a process, which may be paused.
func (h *Host) IsRunning() bool { return h.process != nil }

func (h *Host) isResponsive() bool { return h.IsRunning() && !h.process.isPaused }

func (h *Host) isByzantine() bool { return h.cluster.config.Byzantine.Has(h.Node) }

func (h *Host) isCorrect() bool { return !h.isByzantine() }

func (h *Host) isPaired() bool {
	return slices.ContainsFunc(h.cluster.Hosts, func(other *Host) bool { return other != h && other.Node == h.Node })
}

// listPartners returns the other hosts of the key.
func (h *Host) listPartners() []*Host {
	return h.cluster.listHosts(func(other *Host) bool { return other != h && other.Node == h.Node })
}

// Replica returns the replica of a running host.
func (h *Host) Replica() *replica.Replica { return h.process.replica }

// HasRole reports whether the host is running in role.
func (h *Host) HasRole(role peers.Role) bool {
	return h.IsRunning() && h.Replica().Peers.Role() == role
}

// Height returns the finalized height of a running host.
func (h *Host) Height() uint64 { return h.Replica().Chain.Finality().Header.Height }

// View returns the current view of a running host.
func (h *Host) View() types.View { return h.process.turn.View }

// Start starts a process, unless one is running or the host is disabled.
func (h *Host) Start() {
	if !h.IsRunning() && !h.isDisabled {
		h.cluster.recordEvent("start", h)
		h.cluster.liveness.resetConnectivity(h)
		h.isPowered, h.process = true, newProcess(h)
		h.process.openReplica()
	}
}

// Kill ends the process. Its connections close, and its unsynced writes survive.
func (h *Host) Kill() {
	if !h.IsRunning() {
		return
	}
	h.cluster.recordEvent("kill", h)
	killed := h.process
	killed.isStopped, h.process, h.crash = true, nil, nil
	for _, local := range slices.Clone(killed.endpoints) {
		local.closeEndpoint()
	}
}

// CutPower ends the process without closing its connections, loses some or all of
// the unsynced writes, and clears tmpfs.
func (h *Host) CutPower() {
	h.Kill()
	h.cluster.recordEvent("power_loss", h)
	h.home = cloneSynced(h.home)
	h.isPowered, h.disk, h.tmpfs = false, h.cluster.cloneAfterPowerLoss(h.disk), vfs.NewMem()
	if h.volatileStore = newDigestStore(false); h.PersistentStore == nil {
		h.recordIncarnationFault()
	}
}

// Backup is an immutable copy of a disk. The zero value is an empty disk.
type Backup struct{ disk *vfs.MemFS }

// TakeBackup copies the disk as a block device snapshot would.
func (h *Host) TakeBackup() Backup { return Backup{disk: cloneSynced(h.disk)} }

// Restore kills the process and replaces the disk. tmpfs and the digest stores are unchanged.
func (h *Host) Restore(backup Backup) {
	h.Kill()
	if h.cluster.recordEvent("restore", h); int(h.Node) < len(h.cluster.Genesis.Validators) && h.cluster.Registry().Set.Find(h.Node) == nil {
		h.cluster.recordEvent("former_founder_restored", h)
	}
	h.disk, h.isRolledBack, h.durableHeight = vfs.NewCrashableMem(), true, 0
	clear(h.finalizedHashes)
	h.mayShowRollback = true
	h.restoreCount++
	h.recordIncarnationFault()
	if backup.disk != nil {
		h.disk = cloneSynced(backup.disk)
	}
}

// CrashBefore kills the process instead of performing the first effect for which
// isDue holds, and then calls onCrash.
func (h *Host) CrashBefore(isDue func(Effect) bool, onCrash func()) {
	h.crash = &plannedCrash{isDue: isDue, onCrash: onCrash}
}

// Pause suspends the process. Its clocks keep running and its connections stay open.
func (h *Host) Pause() {
	if h.isResponsive() {
		h.cluster.recordEvent("pause", h)
		h.process.isPaused = true
	}
}

// Resume runs the events that became due during a pause.
func (h *Host) Resume() {
	if p := h.process; p != nil && p.isPaused {
		h.cluster.recordEvent("resume", h)
		deferred := p.deferred
		p.isPaused, p.deferred = false, nil
		for _, callback := range deferred {
			p.runCallback(callback)
		}
	}
}
