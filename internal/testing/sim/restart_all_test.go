package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestRestartOfAll models scenarios/wan/restart-all.toml, with the flags of TestSiteFailure.
// The outage includes 1 s for the start itself.
func TestRestartOfAll(t *testing.T) {
	const outageDuration = 2 * time.Second
	// A transfer waits for up to a slot before the outage, half a slot for the first block, and a slot for the second.
	const maxP99 = outageDuration + Slot*5/2
	for seed := *siteFirstSeed; seed < *siteFirstSeed+*siteSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := PeakConfig{
				Seed: seed, ValidatorCount: *siteValidatorCount, TransfersPerSecond: *siteRate,
				UsesLargeTransactions: true, UsesOwnNodes: true, Limits: Limits{CoreCount: *wanCoreCount},
				Hardware: Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, Directory: t.TempDir()},
				Fault:    restartFault, BaselineDuration: Slot, FaultDuration: outageDuration, RecoveryDuration: 4 * Slot,
			}
			if *printsPeakBlocks {
				config.Blocks = t.Output()
			}
			if *printsWANTrace {
				config.Trace = t.Output()
			}
			result := RunPeakLoad(config)
			p99, _ := result.FindWorstInterval(-Slot, outageDuration+config.RecoveryDuration)
			t.Logf("p99 %.3f s; %s", p99.Seconds(), result.FormatWaits(-Slot, outageDuration))
			if p99 > maxP99 {
				t.Errorf("p99 is %v, the limit is %v", p99, maxP99)
			}
			if slices.ContainsFunc(result.samples, func(tracked *sample) bool { return !tracked.isSettled }) {
				t.Error("a transfer has no outcome")
			}
			for _, violation := range result.Violations {
				t.Error(violation)
			}
		})
	}
}
