package sim

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	peakValidatorCount = flag.Int("peak-validators", 16, "validators in TestPeakLoad")
	peakRate           = flag.Int("peak-rate", 300, "transfers per second in TestPeakLoad")
	peakSeedCount      = flag.Uint64("peak-seeds", 1, "runs of each fault in TestPeakLoad")
	peakPacketBytes    = flag.Int("peak-packet-bytes", 1448, "TCP's maximum segment size in TestPeakLoad")
	peakDuration       = flag.Duration("peak-duration", 12*time.Second, "duration of each fault in TestPeakLoad")
	peakRecovery       = flag.Duration("peak-recovery", 6*time.Second, "duration of the load after each fault in TestPeakLoad")
	printsPeakBlocks   = flag.Bool("peak-blocks", false, "print each block and the message counts in TestPeakLoad")
)

func TestPeakLoad(t *testing.T) {
	for _, fault := range []string{"bridge", "cut", byzantineFault, "none", "slow_disks", "slow_links"} {
		for seed := range *peakSeedCount {
			t.Run(fmt.Sprint(fault, "/", seed), func(t *testing.T) {
				t.Parallel()
				checkPeakLoad(t, PeakConfig{
					Seed: seed, ValidatorCount: *peakValidatorCount, TransfersPerSecond: *peakRate,
					Hardware: Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, PacketBytes: *peakPacketBytes, Directory: t.TempDir()},
					Fault:    fault, FaultDuration: *peakDuration, RecoveryDuration: *peakRecovery,
				})
			})
		}
	}
}

// The links carry about 12,000 transfers per second.
func TestBurstOnFullLinksKeepsGoodputAndFinality(t *testing.T) {
	const burstDuration, minSettledPerSecond, maxGap = 2 * Slot, 8500, 5 * Slot / 2
	t.Parallel()
	result := RunPeakLoad(PeakConfig{
		ValidatorCount: 24, TransfersPerSecond: 1000, BurstTransfersPerSecond: 60000, UsesLargeTransactions: true,
		Hardware: Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, Directory: t.TempDir()},
		Limits:   Limits{LinkBitsPerSecond: 12e6}, Fault: "none",
		FaultDuration: burstDuration, RecoveryDuration: clientTimeout + 7*Slot,
	})
	goodput, backlogEnd := result.MeasureGoodput(Slot, clientTimeout), burstDuration+clientTimeout
	after := result.SummarizeWindow(backlogEnd+5*Slot, backlogEnd+7*Slot)
	t.Logf("%.0f settled per second, the longest gap is %v; afterwards %v", goodput, result.MaxFinalityGap, after)
	if goodput < minSettledPerSecond || result.MaxFinalityGap > maxGap || after.FindQuantile(0.99) > 3*time.Second {
		t.Errorf("expected %d settled per second, gaps up to %v, and then a p99 up to 3s", minSettledPerSecond, maxGap)
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
}

func checkPeakLoad(t *testing.T, config PeakConfig) {
	t.Helper()
	if *printsPeakBlocks {
		config.Blocks = t.Output()
	}
	result := RunPeakLoad(config)
	during := result.SummarizeWindow(0, config.FaultDuration)
	after := result.SummarizeWindow(config.FaultDuration, config.FaultDuration+config.RecoveryDuration)
	t.Logf("%s, seed %d: %v; afterwards %v", config.Fault, config.Seed, during.Latencies, after.Latencies)
	if *printsPeakBlocks {
		t.Log("\n" + result.FormatTraffic())
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
	limit := cmp.Or(map[string]time.Duration{
		"none": 2500 * time.Millisecond, "bridge": 4 * time.Second, byzantineFault: 5 * time.Second,
	}[config.Fault], 3*time.Second)
	if p99 := max(during.FindQuantile(0.99), after.FindQuantile(0.99)); p99 > limit {
		t.Errorf("p99 is %v, the limit is %v", p99, limit)
	}
}
