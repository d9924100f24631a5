package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	siteCount        = 3
	faultySite       = 2
	faultyStakeRatio = 0.3
	peakWarmUp       = 2 * Slot
)

// PeakFault starts a fault of site, and returns the function that ends it.
type PeakFault func(c *Cluster, site []*Host) (undo func())

// PeakFaults are the faults of a site that holds 30% of the stake. With "bridge", the other two
// sites reach only that one. restartFault hits all sites.
var PeakFaults = map[string]PeakFault{
	"none":   editHosts(func(*Host) {}),
	"cut":    func(c *Cluster, site []*Host) func() { return c.Isolate(site...) },
	"bridge": func(c *Cluster, _ []*Host) func() { return c.Cut(c.listSite(0), c.listSite(1)) },
	"slow_disks": editHosts(func(h *Host) {
		h.Limits.DiskOperationsPerSecond, h.Limits.DiskBytesPerSecond = 10, 1.25*(1<<20)
	}),
	"power":           func(_ *Cluster, site []*Host) func() { return stopHosts(site, (*Host).CutPower) },
	restartFault:      func(c *Cluster, _ []*Host) func() { return stopHosts(c.Hosts, (*Host).Kill) },
	"lossy":           editHosts(func(h *Host) { h.Limits.LossRatio = 0.1 }),
	disseminatorFault: func(c *Cluster, _ []*Host) func() { return c.Isolate(c.findNearDisseminator()) },
	"slow_links":      editHosts(func(h *Host) { h.Limits.LinkBitsPerSecond = 10e6 }),
	byzantineFault:    editHosts(func(h *Host) { h.Behavior = RelayNothing }),
}

const byzantineFault, disseminatorFault, restartFault = "no_relay", "disseminator", "restart_all"

// stopHosts needs no undo, because RunPeakLoad starts the stopped hosts.
func stopHosts(hosts []*Host, stop func(*Host)) (undo func()) {
	for _, h := range hosts {
		stopped := h.Replica()
		stop(h)
		_ = stopped.Close() // It releases the files, and fails because a crashed process cannot write.
	}
	return func() {}
}

// findNearDisseminator returns the first disseminator at the site of the first host.
func (c *Cluster) findNearDisseminator() *Host {
	nodes := c.Hosts[0].Replica().Batches.ListDisseminatorsAt(c.Height())
	isNear := func(node types.NodeID) bool { return c.Hosts[node].Site == c.Hosts[0].Site }
	return c.Hosts[nodes[slices.IndexFunc(nodes, isNear)]]
}

func editHosts(edit func(*Host)) PeakFault {
	return func(c *Cluster, site []*Host) func() {
		for _, h := range site {
			edit(h)
		}
		return func() {
			for _, h := range site {
				h.Limits, h.Behavior = c.config.Limits, 0
			}
		}
	}
}

func (c *Cluster) listSite(site int) []*Host {
	return c.listHosts(func(h *Host) bool { return h.Site == site })
}

// PeakConfig describes a run on three sites with stakes 100x apart, in which the clients
// of two sites send an open-loop load.
type PeakConfig struct {
	Seed                               uint64
	ValidatorCount, TransfersPerSecond int
	// BurstTransfersPerSecond are sent in addition during the fault.
	BurstTransfersPerSecond int
	// UsesLargeTransactions sends the bytes of TransfersPerSecond in about a ninth as many
	// transactions, which takes less real time.
	UsesLargeTransactions bool
	// UsesOwnNodes makes each member send to its own validator, at rates that follow Zipf's law.
	UsesOwnNodes bool
	// PayeeDelay, unless 0, makes each transfer a hold between own nodes. Its payee accepts it that long after its
	// host has finalized it, with up to AnswersPerTransaction accepts under one signature.
	PayeeDelay            time.Duration
	AnswersPerTransaction int
	// FailsLeader postpones the fault until FailureDelay into a slot whose leader is at the faulty site.
	FailsLeader  bool
	FailureDelay time.Duration
	Hardware     Hardware
	Limits       Limits
	// Fault is a key of PeakFaults. After a warm-up, the load runs for BaselineDuration before it
	// and for RecoveryDuration after it.
	Fault                                             string
	BaselineDuration, FaultDuration, RecoveryDuration time.Duration
	// BootInterval separates the starts of the hosts that the fault has stopped.
	BootInterval time.Duration
	// RetryTimeout, unless 0, replaces clientTimeout as the time for which a client retries after refusals.
	RetryTimeout time.Duration
	// Blocks, unless nil, gets one line per block, and Trace is Config.Trace.
	Blocks, Trace io.Writer
}

type peakRun struct {
	*Cluster
	config PeakConfig
	result PeakResult
	// laggingHosts have not caught up since the fault's end.
	clientHosts, laggingHosts []*Host
	// pending has the accepted transactions of each host.
	pending                     []map[types.IDDigest]*sample
	faultStartedAt, finalizedAt time.Duration
	finalizedHeight             uint64
	samplesByID                 map[types.IDDigest]*sample
	clientRanks                 *rand.Zipf
	holdState
}

// RunPeakLoad returns what the clients observe, in virtual time.
func RunPeakLoad(config PeakConfig) *PeakResult {
	r := newPeakRun(config)
	r.RunUntil(stepTimeout, func() bool { return r.Height() >= 3 })
	if config.FailsLeader {
		r.RunFor(Slot / 4)
	}
	r.faultStartedAt = r.Elapsed() + peakWarmUp + config.BaselineDuration + r.drawDuration(Slot)
	if config.FailsLeader {
		r.faultStartedAt = r.predictFaultyLeader(r.faultStartedAt) + config.FailureDelay
		r.RunFor(-r.getFaultTime() - peakWarmUp - config.BaselineDuration)
	}
	r.Schedule(-r.getFaultTime(), func() {
		undo := PeakFaults[config.Fault](r.Cluster, r.listSite(faultySite))
		r.resubmitLostTransactions()
		r.Schedule(config.FaultDuration, func() {
			undo()
			r.startHosts(r.listHosts(func(h *Host) bool { return !h.IsRunning() }))
		})
	})
	if config.Fault == disseminatorFault {
		r.clientHosts = r.ListOthers(append(r.listSite(faultySite), r.findNearDisseminator())...)
	}
	r.clientRanks = rand.NewZipf(r.random, 1.01, 1, uint64(len(r.clientHosts)-1))
	r.startMeasurements()
	r.runLoad(config.FaultDuration + config.RecoveryDuration - r.getFaultTime())
	for waited := Slot; waited <= clientTimeout && (r.hasPendingTransfer() || r.hasOpenHold()); waited += Slot {
		r.RunFor(Slot)
	}
	r.recordFinalityGap()
	var packetCount, dropCount int
	for _, h := range r.Hosts {
		packetCount += h.devices.uplink.packetCount
		dropCount += h.devices.uplink.dropCount + h.devices.downlink.dropCount
		if r.updatePending(h, &types.Header{}); h.IsRunning() {
			testnet.Must(0, h.Replica().Close())
		}
	}
	r.result.DropRatio, r.result.Violations = float64(dropCount)/float64(packetCount), r.Violations
	return &r.result
}

// predictFaultyLeader returns the start of the first slot after earliest whose leader is at the faulty
// site, if no view fails until then. A view has just started.
func (r *peakRun) predictFaultyLeader(earliest time.Duration) time.Duration {
	turn, startsAt := r.Hosts[0].process.turn, r.Elapsed().Truncate(Slot)
	view := turn.View
	for ; startsAt < earliest || r.Hosts[turn.FindLeader(view)].Site != faultySite; view++ {
		startsAt += Slot
	}
	return startsAt
}

func newPeakRun(config PeakConfig) *peakRun {
	stakes, sites := assignSites(config.ValidatorCount)
	clusterConfig := Config{
		Seed: config.Seed, Stakes: stakes, Hardware: &config.Hardware, Limits: config.Limits, Trace: config.Trace,
		Latency: time.Millisecond, JobDuration: 500 * time.Microsecond, SnapshotIntervalBlocks: 32,
	}
	for index, site := range sites {
		if site == faultySite && config.Fault == byzantineFault {
			clusterConfig.Byzantine.Add(types.NodeID(index))
		}
	}
	r := &peakRun{Cluster: NewCluster(clusterConfig), config: config, samplesByID: map[types.IDDigest]*sample{}}
	r.holdState = holdState{map[*Host][]*twoPhasePayment{}, map[*Host][]*twoPhasePayment{}}
	for index, h := range r.Hosts {
		h.Site = sites[index]
		r.pending = append(r.pending, map[types.IDDigest]*sample{})
	}
	r.clientHosts, r.laggingHosts = r.ListOthers(r.listSite(faultySite)...), slices.Clone(r.Hosts)
	return r
}

// assignSites returns geometrically falling stakes, and gives the faulty site every
// validator that keeps it within faultyStakeRatio of the stake so far.
func assignSites(validatorCount int) (stakes []uint64, sites []int) {
	var totalStake, faultyStake float64
	for index := range validatorCount {
		stake, site := 1000*math.Pow(100, 1-float64(index)/float64(validatorCount-1)), index%(siteCount-1)
		if totalStake += stake; faultyStake+stake <= faultyStakeRatio*totalStake {
			faultyStake, site = faultyStake+stake, faultySite
		}
		stakes, sites = append(stakes, uint64(stake)), append(sites, site)
	}
	return stakes, sites
}

func (r *peakRun) startMeasurements() {
	r.result, r.finalizedAt = PeakResult{trafficByKind: map[wire.Kind]traffic{}, hostCount: len(r.Hosts)}, r.Elapsed()
	r.onSend = func(message *Message) {
		r.recordForwarding(message)
		sent := r.result.trafficByKind[message.Kind]
		r.result.trafficByKind[message.Kind] = traffic{sent.messageCount + 1, sent.sizeBytes + len(message.Payload)}
	}
	r.subscribeToBlocks(r.Hosts)
}

// startHosts starts the stopped hosts in order, one per BootInterval.
func (r *peakRun) startHosts(stopped []*Host) {
	for index, h := range stopped {
		if index > 0 && r.config.BootInterval > 0 {
			r.Schedule(r.config.BootInterval, func() { r.startHosts(stopped[index:]) })
			return
		}
		h.Start()
		r.subscribeToBlocks(stopped[index : index+1])
	}
}

func (r *peakRun) subscribeToBlocks(hosts []*Host) {
	for _, h := range hosts {
		h.Replica().Batches.SubscribeToBatches(func(batch *broadcast.SignedBatch) { r.recordBatch(h, batch) })
		h.Replica().Chain.Subscribe(func(finalized *ledger.Finalized) { r.handleFinalized(h, &finalized.Block.Header) })
	}
}

// getFaultTime returns the time since the fault's start, which is negative before it.
func (r *peakRun) getFaultTime() time.Duration { return r.Elapsed() - r.faultStartedAt }

func (r *peakRun) hasPendingTransfer() bool {
	return slices.ContainsFunc(r.pending, func(pending map[types.IDDigest]*sample) bool { return len(pending) > 0 })
}

func (r *peakRun) recordFinalityGap() {
	r.result.MaxFinalityGap, r.finalizedAt = max(r.result.MaxFinalityGap, r.Elapsed()-r.finalizedAt), r.Elapsed()
}

func (r *peakRun) handleFinalized(h *Host, header *types.Header) {
	r.updatePending(h, header)
	r.updateHolds(h, header)
	sinceFaultEnd := r.getFaultTime() - r.config.FaultDuration
	if sinceFaultEnd >= 0 && !r.result.HasCaughtUp && header.Height+1 >= r.Height() {
		r.laggingHosts = slices.DeleteFunc(r.laggingHosts, func(other *Host) bool { return other == h })
		r.result.CatchUpTime, r.result.HasCaughtUp = sinceFaultEnd, len(r.laggingHosts) == 0
	}
	if header.Height <= r.finalizedHeight {
		return
	}
	r.finalizedHeight = header.Height
	if r.recordFinalityGap(); r.config.Blocks != nil {
		fmt.Fprintf(r.config.Blocks,
			"%7.3f s after the fault's start: height %d, view %d, %d items, final %v after its slot (%v)\n",
			r.getFaultTime().Seconds(), header.Height, header.View, header.OutcomeCount,
			h.process.Now().Sub(r.Genesis.SlotEnd(header.Slot)).Round(time.Millisecond),
			h.Replica().Context.Timeline.GetLastDurations())
	}
}
