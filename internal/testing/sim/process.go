package sim

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/checkpointfile"
	historyindex "marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

const digestPath, checkpointPath = "digest", "trust/checkpoint.json"

const dataDirectory = "data"

// process is one run of a replica on a host. It implements loop.Env.
type process struct {
	dials     dialState
	cluster   *Cluster
	host      *Host
	peer      wire.Peer
	replica   *replica.Replica
	index     *historyindex.Index
	ingress   *ingress.Ingress
	random    *rand.Rand
	startedAt time.Duration
	// startHeight is the cluster's height at startedAt.
	startHeight uint64
	turn        schedule.Turn
	endpoints   []*endpoint
	scheme      *meteredScheme
	// lanes has the times at which each lane's last work and done callbacks run.
	lanes [loop.LaneCount]struct{ workAt, doneAt time.Duration }
	// laneJobs replaces lanes under Hardware or a limited CPU. The running job waits for the disk until
	// blockedUntil.
	laneJobs     [loop.LaneCount][]laneJob
	blockedUntil time.Duration
	// storeDelayEndsAt is when the last job that a slow digest store has delayed runs.
	storeDelayEndsAt time.Duration
	// unexecutedBytes of bulk data have arrived, and no job has paid for them yet.
	unexecutedBytes int
	// unindexedBytes are those of votes and evidence, which only the slasher handles.
	unindexedBytes int
	// On the clock of livenessMonitor: when the process last changed its role, entered an era,
	// and was near the tip in its proper role.
	roleAt, eraEnteredAt, caughtUpAt time.Duration
	// confirmationAttemptedAt is the operator's first attempt in the latest halt in which there was one, on that clock.
	confirmationAttemptedAt time.Duration
	// confirmedEntry, unless nil, is the key's registry entry when the present incarnation accepted a confirmation.
	// It did so at confirmedAt, on that clock.
	confirmedEntry *types.IncarnationID
	confirmedAt    time.Duration
	// linkedAt has the keys whose voting instances the process is connected to, while it and they are healthy.
	linkedAt map[types.NodeID]time.Duration
	// partnerLinkedAt is the same for the other hosts of the own key.
	partnerLinkedAt map[*Host]time.Duration
	// adversary is nil unless the key is Byzantine.
	adversary *adversary

	isStopped, isPaused bool
	deferred            []func()
}

func newProcess(h *Host) *process {
	c := h.cluster
	p := &process{
		cluster: c, host: h, peer: wire.Peer{Node: h.Node, Instance: c.random.Uint64()},
		random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), startedAt: c.Elapsed(), caughtUpAt: c.liveness.clock,
		linkedAt: map[types.NodeID]time.Duration{}, partnerLinkedAt: map[*Host]time.Duration{}, startHeight: c.Height(),
	}
	p.scheme = newMeteredScheme(c.Scheme)
	if h.isByzantine() {
		p.adversary = newAdversary(p)
	}
	return p
}

func (p *process) openReplica() {
	c, h := p.cluster, p.host
	disk, directory := p.locateData()
	var err error
	p.replica, err = replica.Open(p, replica.Config{
		Genesis: c.Genesis, Scheme: p.scheme, InstanceID: p.peer.Instance, Logger: slog.New(logHandler{p}),
		TransportKey: c.TransportKeys[h.Node], ValidatorKey: recordingSigner{Signer: c.Signers[h.Node], process: p},
		FS: p.wrapFS(disk), Directory: directory, Digest: signer.Digest{FS: p.wrapFS(h.tmpfs), Path: digestPath}, HaltMarkerPaths: []string{digestPath},
		Checkpoint:     checkpointfile.File{FS: p.wrapFS(h.home), Path: checkpointPath},
		BlockGroupSize: h.getBlockGroupSize(), OnTurn: p.handleTurn, OnRole: p.handleRole, Tuning: c.buildTuning(),
		MaxVersion: c.config.MaxVersion, DigestStores: p.buildStores(),
	})
	if err == nil && c.config.Hardware == nil {
		err = p.openIngress()
	} else if err == nil {
		p.replica.Context.IDs = modeledIDs{h}
	}
	if err != nil || p.isStopped {
		p.Fail(err)
		return
	}
	p.replica.Syncer.SnapshotIntervalBlocks = c.config.SnapshotIntervalBlocks
	_, err = disk.Stat(disk.PathJoin(directory, replica.WatermarksFile+signer.RollbackMarkerSuffix))
	mayHaveMarker := h.restoreCount > 0 || h.hasOutdatedEntry || h.sharesStore() || c.untrustedKeys.Has(h.Node)
	if err == nil && h.isCorrect() && !mayHaveMarker {
		c.reportViolation(PropertyLiveness, "%v has recorded a rollback of an intact disk", h)
	}
	p.observeIncarnation()
	p.observeChain()
	p.replica.Start()
}

func (p *process) handleTurn(turn schedule.Turn) {
	if turn.View.Era() != p.turn.View.Era() {
		p.eraEnteredAt = p.cluster.liveness.clock
	}
	if p.turn = turn; p.cluster.onTurn != nil {
		p.cluster.onTurn(p)
	}
	if p.adversary != nil {
		p.replica.Pipeline.OrdersNothing = p.adversary.hasBehavior(RelayNothing)
		p.After(0, p.adversary.handleTurn)
	}
}

func (p *process) handleRole() {
	if p.roleAt = p.cluster.liveness.clock; !p.isStopped && p.host.HasRole(peers.RoleActive) {
		p.host.isRolledBack = false
		p.checkActiveHeight()
	}
}

func (p *process) runCallback(callback func()) {
	switch {
	case p.isStopped:
	case p.isPaused:
		p.deferred = append(p.deferred, callback)
	default:
		callback()
	}
}

// allowEffect reports whether the process lives to perform effect. The callback in
// which it crashes runs to its end, but has no further effect.
func (p *process) allowEffect(effect Effect) bool {
	if crash := p.host.crash; !p.isStopped && crash != nil && crash.isDue(effect) {
		p.cluster.recordEvent("crash_between_effects", p.host, effect)
		p.host.Kill()
		p.cluster.Schedule(0, crash.onCrash)
	}
	return !p.isStopped
}

func (p *process) Now() time.Time {
	return p.cluster.Genesis.Time.Add(p.cluster.Elapsed() + p.host.ClockOffset)
}

func (p *process) Elapsed() time.Duration { return p.cluster.Elapsed() - p.startedAt }

func (p *process) Random() *rand.Rand { return p.random }

func (p *process) After(delay time.Duration, callback func()) {
	p.cluster.Schedule(delay, func() { p.runCallback(callback) })
}

// Run schedules work and done as separate events, so that loop events and other
// lanes interleave with them.
func (p *process) Run(lane loop.Lane, work, done func()) {
	c, times := p.cluster, &p.lanes[lane]
	if lane == loop.LaneUnsolicited && c.config.CheckDuration > 0 {
		work, done = p.addCheckDuration(work, done)
	}
	if c.config.Hardware != nil || c.config.Limits.CoreCount > 0 {
		p.queueTimedJob(lane, laneJob{work, done})
		return
	}
	times.workAt = max(times.workAt, c.Elapsed()) + c.drawDelay(c.config.JobDuration+p.host.ExtraDelay/4)
	usesStore := lane == loop.LaneDisk || lane == loop.LaneDigestStore
	if delay := p.host.getStore().getDelay(times.workAt); delay > 0 && usesStore {
		times.workAt += delay
		p.storeDelayEndsAt = max(p.storeDelayEndsAt, times.workAt)
	}
	p.After(times.workAt-c.Elapsed(), work)
	if done != nil {
		times.doneAt = max(times.doneAt, times.workAt+c.drawDelay(c.config.JobDuration/2))
		p.After(times.doneAt-c.Elapsed(), done)
	}
}

func (p *process) Send(peer wire.Peer, kind wire.Kind, payload []byte) {
	p.cluster.recordSample(kind, payload)
	if p.adversary != nil {
		p.adversary.interceptSend(peer, kind, payload)
	} else if local := p.findEndpoint(peer); local != nil {
		local.sendMessage(kind, payload)
	}
}

func (p *process) Disconnect(peer wire.Peer) {
	if local := p.findEndpoint(peer); local != nil {
		p.After(0, local.closeEndpoint)
	}
}

func (p *process) GetReceivedBytes(peer wire.Peer) uint64 {
	if local := p.findEndpoint(peer); local != nil {
		return local.receivedBytes
	}
	return 0
}

func (p *process) Fail(err error) {
	if !p.isStopped {
		p.cluster.reportViolation(PropertyNoFailure, "%v stopped: %v", p.host, err)
		p.host.Kill()
	}
}
