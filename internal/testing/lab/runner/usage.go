package runner

import (
	"context"
	"crypto/ed25519"
	"math"
	"os"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/report"
)

const (
	// The reference verification is sampled while the load runs, so that it sees
	// the same clock frequency and shared cores as the validators. It costs about 1% of a core.
	verifySampleInterval = 200 * time.Millisecond
	verifiesPerSample    = 16
	verifiedMessageBytes = 160
)

// usageMeter measures a run in which every process lives throughout.
type usageMeter struct {
	// processIDs are those of the nodes, then that of this process.
	processIDs      []int
	before, after   []process.Usage
	stopSampling    context.CancelFunc
	verifyDurations chan []time.Duration
}

// startUsageMeter returns nil for a run with faults.
func (r *runner) startUsageMeter() *usageMeter {
	if len(r.plan.Steps) > 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	m := &usageMeter{stopSampling: cancel, verifyDurations: make(chan []time.Duration, 1)}
	for _, node := range r.nodes {
		m.processIDs = append(m.processIDs, node.getProcessID())
	}
	m.processIDs = append(m.processIDs, os.Getpid())
	m.before = m.readUsages()
	go func() { m.verifyDurations <- sampleStdlibVerify(ctx) }()
	return m
}

// stop ends the measurement and returns m, or nil if a process could not be measured.
func (m *usageMeter) stop() *usageMeter {
	if m == nil {
		return nil
	}
	m.stopSampling()
	if m.after = m.readUsages(); m.before == nil || m.after == nil {
		return nil
	}
	return m
}

// readUsages returns nil if a process has exited or the system has no /proc.
func (m *usageMeter) readUsages() (usages []process.Usage) {
	for _, processID := range m.processIDs {
		usage, err := process.ReadUsage(processID)
		if err != nil {
			return nil
		}
		usages = append(usages, usage)
	}
	return usages
}

func (m *usageMeter) summarize(settledCount uint64, listsNodes bool) *report.Resources {
	toMicroseconds := func(duration time.Duration) float64 { return float64(duration) / float64(time.Microsecond) }
	getCost := func(index int) float64 {
		return toMicroseconds(m.after[index].CPUTime-m.before[index].CPUTime) / float64(max(1, settledCount))
	}
	nodeCount, durations := len(m.processIDs)-1, <-m.verifyDurations
	slices.Sort(durations)
	resources := &report.Resources{LoadCPUPerTransfer: getCost(nodeCount), StdlibVerify: toMicroseconds(durations[len(durations)/2])}
	for index := range nodeCount {
		resources.CPUPerTransfer += getCost(index) / float64(nodeCount)
		resources.MaxCPUPerTransfer = max(resources.MaxCPUPerTransfer, getCost(index))
		resources.MaxRSSBytes = max(resources.MaxRSSBytes, m.after[index].PeakRSSBytes)
		if listsNodes {
			resources.NodeCPUPerTransfer = append(resources.NodeCPUPerTransfer, math.Round(100*getCost(index))/100)
		}
	}
	return resources
}

// sampleStdlibVerify times single calls, so that their median excludes preemption.
func sampleStdlibVerify(ctx context.Context) (durations []time.Duration) {
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, verifiedMessageBytes)
	publicKey, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, message)
	for isRunning := true; isRunning; isRunning = devnet.SleepFor(ctx, verifySampleInterval) {
		for range verifiesPerSample {
			start := time.Now()
			ed25519.Verify(publicKey, message, signature)
			durations = append(durations, time.Since(start))
		}
	}
	return durations
}
