package sim

import (
	"flag"
	"fmt"
	"runtime/debug"
	"testing"
	"time"
)

var (
	wanValidatorCount = flag.Int("wan", 0, "validators in TestWAN, which 0 skips")
	wanSeed           = flag.Uint64("wan-seed", 0, "seed of TestWAN")
	wanCoreCount      = flag.Float64("wan-cores", 0, "cores of each validator in TestWAN; 0 is unlimited")
	printsWANTrace    = flag.Bool("wan-trace", false, "print every message and log line in TestWAN")
)

// wanRow is a condition under 12,000 transfers per second. A zero target is not checked.
type wanRow struct {
	name, fault            string
	linkBitsPerSecond      float64
	maxP99, maxCatchUpTime time.Duration
	minSettledPerSecond    float64
}

var wanRows = []wanRow{
	{name: "100mbit", fault: "cut", linkBitsPerSecond: 100e6, maxP99: 2800 * time.Millisecond},
	{name: "40mbit", fault: "cut", linkBitsPerSecond: 40e6, maxP99: 3 * time.Second, maxCatchUpTime: 45 * time.Second},
	{name: "25mbit", fault: "cut", linkBitsPerSecond: 25e6, maxP99: 4 * time.Second},
	{name: "12mbit", fault: "cut", linkBitsPerSecond: 12e6, minSettledPerSecond: 6000},
	{name: "bridge", fault: "bridge", linkBitsPerSecond: 100e6, maxP99: 4 * time.Second},
}

// TestWAN simulates the files in scenarios/wan.
func TestWAN(t *testing.T) {
	if *wanValidatorCount == 0 {
		t.Skip("each row takes about a minute and gigabytes of disk; set -wan")
	}
	// The live heap is too large for the setting of TestMain.
	previousPercent := debug.SetGCPercent(100)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	for _, row := range wanRows {
		t.Run(row.name, func(t *testing.T) {
			t.Parallel()
			config := PeakConfig{
				Seed: *wanSeed, ValidatorCount: *wanValidatorCount,
				TransfersPerSecond: 12000, UsesLargeTransactions: true,
				Hardware: Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, Directory: t.TempDir()},
				Limits:   Limits{LinkBitsPerSecond: row.linkBitsPerSecond, CoreCount: *wanCoreCount}, Fault: row.fault,
				BaselineDuration: 12 * time.Second, FaultDuration: 30 * time.Second, RecoveryDuration: 50 * time.Second,
			}
			if *printsPeakBlocks {
				config.Blocks = t.Output()
			}
			if *printsWANTrace {
				config.Trace = t.Output()
			}
			row.checkResult(t, config, RunPeakLoad(config))
		})
	}
}

func (row wanRow) checkResult(t *testing.T, config PeakConfig, result *PeakResult) {
	t.Helper()
	// A fault also delays the transfers that are pending when it starts.
	bounds := []time.Duration{
		-config.BaselineDuration, -3 * time.Second, config.FaultDuration, config.FaultDuration + config.RecoveryDuration,
	}
	report := row.name + "\n"
	for index, name := range []string{"before", "during", "after"} {
		window := result.SummarizeWindow(bounds[index], bounds[index+1])
		report += fmt.Sprintf("%-6s %v\n", name, window)
		if p99 := window.FindQuantile(0.99); row.maxP99 > 0 && p99 > row.maxP99 {
			t.Errorf("p99 %s the fault is %v, the limit is %v", name, p99, row.maxP99)
		}
		if window.SettledPerSecond < row.minSettledPerSecond {
			t.Errorf("fewer than %.0f transfers per second settled %s the fault", row.minSettledPerSecond, name)
		}
		if window.UnfinishedPerSecond > 0 {
			t.Errorf("transfers that were submitted %s the fault have no outcome", name)
		}
	}
	t.Logf("%slongest gap %.1f slots; caught up %t, after %.1f s; %.2f%% of packets dropped by queues\n%s",
		report, result.MaxFinalityGap.Seconds()/Slot.Seconds(), result.HasCaughtUp, result.CatchUpTime.Seconds(),
		100*result.DropRatio, result.FormatTraffic())
	if result.MaxFinalityGap > finalityTarget {
		t.Errorf("no finality for %v, the limit is %v", result.MaxFinalityGap, finalityTarget)
	}
	if row.maxCatchUpTime > 0 && (!result.HasCaughtUp || result.CatchUpTime > row.maxCatchUpTime) {
		t.Errorf("the site has not caught up within %v", row.maxCatchUpTime)
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
}
