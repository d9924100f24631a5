package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	siteCount        = 3
	faultySite       = 2
	faultyStakeRatio = 0.3
	loadInterval     = 5 * time.Millisecond
	peakWarmUp       = 2 * Slot
	// peakDrainTimeout is the latency of a transfer that is still pending so long after the load.
	peakDrainTimeout = 8 * Slot
)

// PeakFault starts a fault of site, and returns the function that ends it.
type PeakFault func(c *Cluster, site []*Host) (undo func())

// PeakFaults are the faults of a site that holds 30% of the stake.
var PeakFaults = map[string]PeakFault{
	"none":         editHosts(func(*Host) {}),
	"cut":          func(c *Cluster, site []*Host) func() { return c.Isolate(site...) },
	"slow_disks":   editHosts(func(h *Host) { h.Limits = Limits{DiskOperationsPerSecond: 10, DiskBytesPerSecond: 1.25 * (1 << 20)} }),
	"slow_links":   editHosts(func(h *Host) { h.Limits = Limits{LinkBitsPerSecond: 10e6} }),
	byzantineFault: editHosts(func(h *Host) { h.Behavior = RelayNothing }),
}

const byzantineFault = "no_relay"

func editHosts(edit func(*Host)) PeakFault {
	return func(_ *Cluster, site []*Host) func() {
		for _, h := range site {
			edit(h)
		}
		return func() {
			for _, h := range site {
				h.Limits, h.Behavior = Limits{}, 0
			}
		}
	}
}

// PeakConfig describes a run on three sites with stakes 100x apart, in which the clients
// of two sites send an open-loop load. Processing takes almost no virtual time.
type PeakConfig struct {
	Seed                               uint64
	ValidatorCount, TransfersPerSecond int
	Hardware                           Hardware
	// Fault is a key of PeakFaults. The load continues for RecoveryDuration after it.
	Fault                           string
	FaultDuration, RecoveryDuration time.Duration
	// Blocks, unless nil, gets one line per block, and Trace is Config.Trace.
	Blocks, Trace io.Writer
}

// Latencies are sorted times from a transfer's submission until its node has finalized it.
type Latencies []time.Duration

// FindQuantile returns the latency that ratio of the transfers do not exceed.
func (l Latencies) FindQuantile(ratio float64) time.Duration {
	if len(l) == 0 {
		return 0
	}
	return l[int(ratio*float64(len(l)-1))].Round(time.Millisecond)
}

func (l Latencies) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, max %v", l.FindQuantile(0.5), l.FindQuantile(0.99), l.FindQuantile(1))
}

// PeakResult groups the transfers by the time of their submission.
type PeakResult struct {
	DuringFault, AfterFault Latencies
	// CopyCount is the bytes that were sent, over those of the transfers times the validators.
	CopyCount float64
	// MessageCounts counts the sent messages of each kind.
	MessageCounts map[wire.Kind]int
	Violations    []Violation
}

type peakRun struct {
	*Cluster
	config PeakConfig
	result PeakResult
	// submittedAt has the pending transfers of each host.
	submittedAt                  []map[types.IDDigest]time.Duration
	faultStartedAt, faultEndedAt time.Duration
	transferBytes, sentBytes     int
}

// RunPeakLoad returns the clients' latencies in virtual time.
func RunPeakLoad(config PeakConfig) PeakResult {
	r := newPeakRun(config)
	r.RunUntil(stepTimeout, func() bool { return r.Height() >= 3 })
	r.faultStartedAt = r.Elapsed() + peakWarmUp + r.drawDuration(Slot)
	r.faultEndedAt = r.faultStartedAt + config.FaultDuration
	r.Schedule(r.faultStartedAt-r.Elapsed(), func() {
		site := r.listHosts(func(h *Host) bool { return h.Site == faultySite })
		r.Schedule(config.FaultDuration, PeakFaults[config.Fault](r.Cluster, site))
	})
	r.onSend = func(message *Message) {
		r.sentBytes += len(message.Payload)
		r.result.MessageCounts[message.Kind]++
	}
	r.runLoad(r.faultEndedAt + config.RecoveryDuration - r.Elapsed())
	for waited := Slot; waited <= peakDrainTimeout && r.hasPendingTransfer(); waited += Slot {
		r.RunFor(Slot)
	}
	for _, pending := range r.submittedAt {
		for _, submittedAt := range pending {
			r.recordLatency(submittedAt)
		}
	}
	for _, h := range r.listHosts((*Host).IsRunning) {
		testnet.Must(0, h.Replica().Close())
	}
	slices.Sort(r.result.DuringFault)
	slices.Sort(r.result.AfterFault)
	r.result.CopyCount, r.result.Violations = float64(r.sentBytes)/float64(r.transferBytes*len(r.Hosts)), r.Violations
	return r.result
}

func newPeakRun(config PeakConfig) *peakRun {
	stakes, sites := assignSites(config.ValidatorCount)
	clusterConfig := Config{
		Seed: config.Seed, Stakes: stakes, Hardware: &config.Hardware, Trace: config.Trace,
		Latency: time.Millisecond, JobDuration: 500 * time.Microsecond, SnapshotIntervalBlocks: 32,
	}
	for index, site := range sites {
		if site == faultySite && config.Fault == byzantineFault {
			clusterConfig.Byzantine.Add(types.NodeID(index))
		}
	}
	r := &peakRun{Cluster: NewCluster(clusterConfig), config: config, result: PeakResult{MessageCounts: map[wire.Kind]int{}}}
	for index, h := range r.Hosts {
		h.Site = sites[index]
		r.submittedAt = append(r.submittedAt, map[types.IDDigest]time.Duration{})
		h.Replica().Chain.Subscribe(func(finalized *ledger.Finalized) { r.handleFinalized(h, finalized) })
	}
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

func (r *peakRun) runLoad(duration time.Duration) {
	clientHosts := r.listHosts(func(h *Host) bool { return h.Site != faultySite })
	sentCount := 0
	for elapsed := loadInterval; elapsed <= duration; elapsed += loadInterval {
		r.RunFor(loadInterval)
		for ; sentCount < int(elapsed.Seconds()*float64(r.config.TransfersPerSecond)); sentCount++ {
			from, to := r.random.IntN(len(r.MemberKeys)), r.random.IntN(len(r.MemberKeys))
			submitted, h := parseRequest(r.SignTransfer(from, to, r.generateID(), 1, r.Registry().Slot)), drawElement(r.random, clientHosts...)
			r.submittedAt[h.index][submitted.id] = r.Elapsed()
			r.transferBytes += len(submitted.transaction.Bytes)
			r.submitUntilAccepted(h, submitted)
		}
	}
}

func (r *peakRun) submitUntilAccepted(h *Host, submitted *request) {
	if h.Replica().Pool.Add([]types.RawTransaction{submitted.transaction}, h.Height())[0] != nil {
		r.Schedule(Slot/4, func() { r.submitUntilAccepted(h, submitted) })
	}
}

func (r *peakRun) hasPendingTransfer() bool {
	return slices.ContainsFunc(r.submittedAt, func(pending map[types.IDDigest]time.Duration) bool { return len(pending) > 0 })
}

func (r *peakRun) handleFinalized(h *Host, finalized *ledger.Finalized) {
	if header := &finalized.Block.Header; h.index == 0 && header.Height > 3 && r.config.Blocks != nil {
		fmt.Fprintf(r.config.Blocks, "%7.3f s after the fault's start: height %d, view %d, %d transfers, final %v after its slot\n",
			(r.Elapsed() - r.faultStartedAt).Seconds(), header.Height, header.View, header.OutcomeCount,
			h.process.Now().Sub(r.Genesis.SlotEnd(header.Slot)).Round(time.Millisecond))
	}
	pending := r.submittedAt[h.index]
	for _, id := range finalized.Result.IDs {
		if submittedAt, isPending := pending[id]; isPending {
			r.recordLatency(submittedAt)
			delete(pending, id)
		}
	}
}

func (r *peakRun) recordLatency(submittedAt time.Duration) {
	if latency := r.Elapsed() - submittedAt; submittedAt >= r.faultEndedAt {
		r.result.AfterFault = append(r.result.AfterFault, latency)
	} else if submittedAt >= r.faultStartedAt {
		r.result.DuringFault = append(r.result.DuringFault, latency)
	}
}
