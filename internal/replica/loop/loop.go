// Package loop is the boundary between the deterministic replica and whatever
// drives it. Replica code runs on one event loop and has no goroutine, clock or
// socket: it asks its Env for effects, and their results come back as events.
package loop

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/timeline"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Lane is a FIFO queue of jobs. A lane runs one job at a time, and different
// lanes run concurrently.
type Lane uint8

// The lanes. Those from LaneSlasher on yield between seal and finality.
const (
	// LaneProofs aggregates and verifies the signatures of consensus.
	LaneProofs Lane = iota
	// LaneDisk writes blocks and watermarks, and signs after the fsync.
	LaneDisk
	// LaneExecute is the only user of the ledger's executions.
	LaneExecute
	// LaneSignatures verifies transactions ahead of their execution.
	LaneSignatures
	// LaneIDs searches the own index for the IDs that the node forwards.
	LaneIDs
	// LaneAttestations checks the attestations of other keepers, which replace a search that is slow.
	LaneAttestations
	// LaneKeeper is the first of ShardCount lanes that attest IDs for peers.
	LaneKeeper
	// LaneSlasher owns the vote index.
	LaneSlasher Lane = iota + ShardCount - 1
	// LaneUnsolicited verifies votes and evidence under a CPU budget.
	LaneUnsolicited
	// LaneServe reads stored data for peers.
	LaneServe
	// LaneArchive reads old blocks and lists of IDs for peers that copy them.
	LaneArchive
	// LaneSync checks and writes fetched history and snapshots.
	LaneSync
	// LaneSnapshot writes state snapshots.
	LaneSnapshot
	// LaneIncrement writes the changes of the state between snapshots.
	LaneIncrement
	// LaneDigestStore asks a digest store that has failed whether it answers again.
	LaneDigestStore
	// LaneLookup is the first of ShardCount lanes for the ID lookups of peers, which can wait for the archive.
	LaneLookup
	// LaneQuery is the first of ShardCount lanes for the reads of pruned history that the clients of peers wait for.
	LaneQuery = LaneLookup + ShardCount
	LaneCount = LaneQuery + ShardCount
)

// ShardCount is the number of disk reads for peers that an archive node overlaps in each service.
const ShardCount = 8

// Env performs a replica's effects. Only code on the loop may call it, and no
// method calls back before it returns.
type Env interface {
	// Now returns the wall clock, which can jump.
	Now() time.Time
	// Elapsed returns the monotonic time since the process started. Unlike the other
	// methods, it is safe on any goroutine.
	Elapsed() time.Duration
	// Random returns the process's random source.
	Random() *rand.Rand
	// After runs callback on the loop once delay has elapsed.
	After(delay time.Duration, callback func())
	// Run queues work on lane, then runs done, unless nil, on the loop. A lane's
	// done callbacks keep the order of its jobs. work must not touch loop state.
	Run(lane Lane, work, done func())
	// Send queues payload, which is immutable from then on, or drops it.
	Send(peer wire.Peer, kind wire.Kind, payload []byte)
	// Disconnect closes the connection to peer.
	Disconnect(peer wire.Peer)
	// GetReceivedBytes returns how many bytes have arrived on the connection to peer. It may include those of an incomplete message.
	GetReceivedBytes(peer wire.Peer) uint64
	// Fail stops the process. No later effect is performed.
	Fail(err error)
}

// IDIndex is what the replica reads of the history index.
type IDIndex interface {
	ledger.KeptIDs
	ledger.IDHistory
}

// Relays reaches a peer whose direct path is down.
type Relays interface {
	// NeedsRelay reports whether a message of kind to node would go through a relay.
	NeedsRelay(node types.NodeID, kind wire.Kind) bool
	Send(peer wire.Peer, kind wire.Kind, payload []byte)
}

// Context is what every component of one replica shares.
type Context struct {
	Env
	Genesis     *types.Genesis
	GenesisHash types.Hash
	DrawSeed    types.Hash
	// Slot is the duration of one slot.
	Slot   time.Duration
	Scheme bls.Scheme
	Logger *slog.Logger
	// IgnoresKind, unless nil, selects the messages that Dispatch drops.
	IgnoresKind func(wire.Kind) bool
	// Relays, unless nil, carries the requests and responses for which wire.Kind.IsRelayedRequest holds.
	Relays Relays
	// IDs is the history index. The driver sets it before the first event.
	IDs IDIndex
	// ReadSuspendedDuration, unless nil, returns the time since the start that Elapsed omits.
	ReadSuspendedDuration func() time.Duration
	// LastBlockBytes is the size of the last finalized block's transactions.
	LastBlockBytes int
	// Timeline records where the time of recent blocks went.
	Timeline timeline.Recorder

	tuning            *tuning.Values
	handlers          [wire.KindCount]func(wire.Peer, []byte) error
	requests          map[requestID]pendingRequest
	lastRequestID     requestID
	reputations       map[types.NodeID]reputation
	dispatchCostBytes int
	isDispatchRelayed bool
	lag               lagMeter
	clock             *wallClock
}

// Tuning returns the tuning values, which are the defaults for Slot unless a test changes them.
// The first call must precede any job.
func (c *Context) Tuning() *tuning.Values {
	if c.tuning == nil {
		c.tuning = tuning.NewDefaults(c.Slot)
	}
	return c.tuning
}

// RunDiskWait is RunOrFail on LaneDisk, for an fsync that a signature or a commit waits for.
func (c *Context) RunDiskWait(work func() error, done func()) {
	c.Timeline.BeginDiskWait(c.Elapsed())
	c.RunOrFail(LaneDisk, work, func() {
		c.Timeline.EndDiskWait(c.Elapsed())
		done()
	})
}

// RunChecked runs work on lane and passes its error to done.
func (c *Context) RunChecked(lane Lane, work func() error, done func(error)) {
	var err error
	c.Run(lane, func() { err = work() }, func() { done(err) })
}

// RunOrFail runs work on lane, then done unless nil. An error stops the process.
func (c *Context) RunOrFail(lane Lane, work func() error, done func()) {
	c.RunChecked(lane, work, func(err error) {
		if err != nil {
			c.Fail(err)
		} else if done != nil {
			done()
		}
	})
}

// RunEvery runs callback once per interval. The phase is random, so that the
// validators' periodic traffic does not coincide.
func (c *Context) RunEvery(interval time.Duration, callback func()) {
	var tick func()
	tick = func() {
		callback()
		c.After(interval, tick)
	}
	c.After(time.Duration(c.Random().Int64N(int64(interval))), tick)
}
