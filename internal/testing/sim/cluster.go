// Package sim runs real replicas under a seeded network, disk and clock, injects
// faults, and checks the claims and promises of docs/protocol.md. Package blstest
// is the only stand-in. Everything runs on the caller's goroutine, so a seed
// determines the whole run. See journal/simulator.md.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/replica/loop/looptest"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	// Slot is the slot duration of every simulated network.
	Slot = 2 * time.Second
	// tickInterval is the resolution of dialing, retransmission and the deadlines.
	tickInterval      = Slot / 8
	accountsPerMember = 2
)

// Config describes a cluster. The zero value has four equal validators.
type Config struct {
	Seed   uint64
	Stakes []uint64
	// MemberCount, if above the number of validators, adds members without a node.
	MemberCount int
	// GenesisVersion and UnbondingBlocks default to the defaults of genesis.
	GenesisVersion  uint32
	UnbondingBlocks uint64
	// MaxVersion, unless zero, is what every host signals, so that the cluster stays below the newest version.
	MaxVersion types.ProtocolVersion
	// HasEmptyRegistry launches the network without incarnations in its genesis, as a real one.
	HasEmptyRegistry    bool
	DisablesMassRestart bool
	// PersistentKeys have a persistent digest store, which their hosts share.
	PersistentKeys types.Bitmap
	// MaxBlockTransfers, unless 0, replaces that parameter of the genesis.
	MaxBlockTransfers uint32
	// SnapshotIntervalBlocks defaults to 4.
	SnapshotIntervalBlocks uint64
	// Degree, unless zero, replaces that of the topology and shrinks its other counts, so that a small cluster has no full mesh.
	Degree int
	// Latency is the mean one-way delay of a message, and JobDuration the mean time
	// of a lane's job. Both default to 1 ms.
	Latency, JobDuration time.Duration
	// CheckDuration is what LaneUnsolicited spends on each BLS check that misses the cache.
	CheckDuration time.Duration
	// Hardware is nil for one site and disks of unlimited speed.
	Hardware *Hardware
	// Limits are the initial limits of every host.
	Limits Limits
	// TuningDivisor, if above 1, reduces the sizes and counts among the tuning values.
	TuningDivisor int64
	// UnpacedCertificates, unless zero, replaces that tuning value.
	UnpacedCertificates int
	// hostLimits replace Limits for the first hosts of a random run.
	hostLimits []Limits
	// FloorBytesPerSlot, unless zero, replaces that tuning value.
	FloorBytesPerSlot int
	// MessageBurst, unless zero, replaces the burst of each peer's message budget.
	MessageBurst time.Duration
	// SelectStorage, unless nil, returns the storage settings of the host at hostIndex.
	SelectStorage func(hostIndex int) Storage
	// ArchiveNodeCount, unless zero, makes that many first validators the archive nodes.
	ArchiveNodeCount int
	// Byzantine keys count as having signed every message.
	Byzantine types.Bitmap
	// HasVariants enables the behaviors VaryMessages and InjectMessages.
	HasVariants bool
	// HasSecondaryIDs gives some to the transfers of SubmitTransfer.
	HasSecondaryIDs bool
	// Exempt are the properties whose preconditions the run does not keep.
	Exempt []Property
	// Trace, unless nil, receives the faults, the signatures and the replicas' logs.
	Trace io.Writer
}

// Cluster is a simulated network with its checkers.
type Cluster struct {
	looptest.Scheduler
	*testnet.Network
	// Hosts start with one host per genesis validator, in index order.
	Hosts []*Host
	// Violations holds the first violation of each property.
	Violations []Violation
	Counters   Counters
	// LongestRequiredWait is the longest time for which a connected quorum has had no possible permit.
	LongestRequiredWait time.Duration

	config       Config
	random       *rand.Rand
	fingerprint  uint64
	signatures   signatureLog
	history      history
	incarnations incarnationLog
	liveness     livenessMonitor
	offenses     []*offense
	requests     []*request
	dropRules    []*func(*Message) bool
	// untrustedKeys have had a false confirmation or a rolled-back digest store.
	untrustedKeys types.Bitmap
	// samples are payloads that replicas have sent, under Config.HasVariants.
	samples        [wire.KindCount][][]byte
	timedTransfers []timedTransfer
	// forgedHashes are the blocks with an unauthorized transfer.
	forgedHashes []types.Hash
	// onSend, unless nil, is called for each message.
	onSend func(*Message)
	// decidedRequests have an outcome.
	decidedRequests []*request
	// maxPrunedHeight is the highest height that any host has pruned.
	maxPrunedHeight uint64
	// archiveFS holds the archives of all hosts.
	archiveFS vfs.FS
	// onTurn, unless nil, is called when a process has entered a view.
	onTurn func(*process)
	// onVote, unless nil, is called when a correct process signs a vote.
	onVote func(*Host, types.Link)
}

// Counters count events by name, to show what a run has exercised.
type Counters map[string]int

// NewCluster returns a cluster at genesis whose validators have all started.
func NewCluster(config Config) *Cluster {
	config.Latency, config.JobDuration = cmp.Or(config.Latency, time.Millisecond), cmp.Or(config.JobDuration, time.Millisecond)
	config.SnapshotIntervalBlocks = cmp.Or(config.SnapshotIntervalBlocks, 4)
	c := &Cluster{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), Counters: Counters{}, archiveFS: vfs.NewMem()}
	c.Network = testnet.New(testnet.Config{
		Seed: config.Seed, Stakes: config.Stakes, Slot: Slot, AccountsPerMember: accountsPerMember,
		MemberCount: config.MemberCount,
		Edit: func(genesis *types.Genesis) {
			genesis.MaxBlockTransfers = cmp.Or(config.MaxBlockTransfers, genesis.MaxBlockTransfers)
			genesis.Version = cmp.Or(config.GenesisVersion, genesis.Version)
			genesis.ArchiveNodes = listArchiveNodes(config.ArchiveNodeCount)
			genesis.UnbondingBlocks = cmp.Or(config.UnbondingBlocks, genesis.UnbondingBlocks)
			config.editGenesis(genesis)
		},
	})
	c.signatures, c.history = newSignatureLog(), newHistory(c.Network)
	c.liveness.connectedAt = map[[2]types.NodeID]time.Duration{}
	c.incarnations = newIncarnationLog(c.Registry())
	for index := range c.Genesis.Validators {
		h := c.AddHost(types.NodeID(index))
		h.provisionHome()
		h.Start()
	}
	c.runEvery(tickInterval, func() {
		c.maintainConnections()
		if config.Hardware == nil {
			c.checkLiveness()
			c.checkPenaltyDeadlines()
			c.checkWaits()
		}
	})
	c.runEvery(Slot, c.retryRequests)
	c.runEvery(Slot, c.repeatDecidedRequest)
	c.runEvery(Slot, c.checkCatchUp)
	return c
}

func (c *Cluster) runEvery(interval time.Duration, callback func()) {
	c.Schedule(interval, func() {
		callback()
		c.runEvery(interval, callback)
	})
}

// Property names something that must hold in every run.
type Property string

// The checked properties.
const (
	PropertyPermits        Property = "claim 1, no conflicting permits"
	PropertyWatermarks     Property = "claim 2, no conflicting signatures from one disk"
	PropertyVotes          Property = "promise 3, no conflicting votes"
	PropertyValidity       Property = "rule 2, no approval of an unauthorized transfer"
	PropertyPermitFirst    Property = "rule 4, no vote without a permit"
	PropertyTimeouts       Property = "rule 7, no early timeout"
	PropertySingleUse      Property = "rule 8, no view used twice"
	PropertyIncarnation    Property = "rule 11, no conflicting approvals of one incarnation"
	PropertyContinuity     Property = "rule 11, only a fault ends an incarnation"
	PropertyCatchUp        Property = "rule 11, an active process has caught up"
	PropertyFence          Property = "rule 13, only registered or listed incarnations approve"
	PropertyAgreement      Property = "promise 1, agreement"
	PropertyDurability     Property = "promise 1, durability"
	PropertyExactlyOnce    Property = "exactly once"
	PropertyConservation   Property = "conservation of money"
	PropertyForkReport     Property = "promise 2, fork report"
	PropertyNoFalseBlame   Property = "promise 3, no false penalty"
	PropertyPenalty        Property = "promise 4, penalty"
	PropertyLiveness       Property = "promise 5, liveness"
	PropertyNoRequiredWait Property = "a connected quorum can form a permit"
	PropertyTargets        Property = "half of the deadlines of promises 4 and 5"
	PropertyWait           Property = "a transfer's wait"
	PropertyViews          Property = "a correct leader finalizes its view"
	PropertyRoundTrip      Property = "no minority raises a leader's round trip"
	PropertyConvergence    Property = "convergence"
	PropertyNoFalseBlock   Property = "no correct node is ignored or disconnected"
	PropertyNoFailure      Property = "no failure of a correct process"
)

// Violation is a counterexample to a property.
type Violation struct {
	Property Property
	Elapsed  time.Duration
	Detail   string
}

func (v Violation) String() string {
	return fmt.Sprintf("violated %q at %v: %s", v.Property, v.Elapsed, v.Detail)
}

func (c *Cluster) reportViolation(property Property, format string, arguments ...any) {
	isRepeat := slices.ContainsFunc(c.Violations, func(v Violation) bool { return v.Property == property })
	if !isRepeat && !slices.Contains(c.config.Exempt, property) {
		c.Violations = append(c.Violations, Violation{Property: property, Elapsed: c.Elapsed(), Detail: fmt.Sprintf(format, arguments...)})
		c.writeTrace("%v", c.Violations[len(c.Violations)-1])
	}
}

// drawDuration returns a uniform duration below limit.
func (c *Cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

// drawDelay returns a delay with the given mean and an exponential tail.
func (c *Cluster) drawDelay(mean time.Duration) time.Duration {
	return time.Duration(float64(mean) * (1 + c.random.ExpFloat64()) / 2)
}

func (c *Cluster) drawBool(probability float64) bool { return c.random.Float64() < probability }

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawNodes returns a set that has each key with the given probability.
func (c *Cluster) drawNodes(probability float64) (nodes types.Bitmap) {
	for node := range types.NodeID(len(c.Signers)) {
		if c.drawBool(probability) {
			nodes.Add(node)
		}
	}
	return nodes
}
