package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/knownissue"
)

// restartOutageDuration includes 1 s for the start itself.
const restartOutageDuration = 2 * time.Second

// TestRestartOfAll keeps the present p99 of a restart from growing. It has the flags of TestSiteFailure.
func TestRestartOfAll(t *testing.T) {
	// A transfer waits for up to a slot before the outage, half a slot for the first block, and a slot for the second.
	const maxP99, minSeedCount = restartOutageDuration + Slot*5/2, 3
	for seed := *siteFirstSeed; seed < *siteFirstSeed+max(*siteSeedCount, scaleSample(minSeedCount)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkRestartOfAll(t, PeakConfig{Seed: seed, ValidatorCount: *siteValidatorCount, TransfersPerSecond: *siteRate}, maxP99)
		})
	}
}

// This has the validators, the load and the limit of scenarios/wan/restart-all.toml. A seed decides where in its slot the restart falls.
func TestRestartOfAllMeetsItsTarget(t *testing.T) {
	knownissue.ExpectFailure(t, "A restart of all validators delays payments by over 6 s.", "the limit is 6s", func(t *testing.T) {
		for seed := uint64(0); seed < 10 && !t.Failed(); seed++ {
			checkRestartOfAll(t, PeakConfig{Seed: seed, ValidatorCount: 24, TransfersPerSecond: int(scaleSample(12_000))}, 6*time.Second)
		}
	})
}

// checkRestartOfAll adds three sites and the restart to config. Each validator has one core, unless a flag says otherwise.
func checkRestartOfAll(t *testing.T, config PeakConfig, maxP99 time.Duration) {
	config.UsesLargeTransactions, config.UsesOwnNodes, config.Limits = true, true, Limits{CoreCount: cmp.Or(*wanCoreCount, 1)}
	config.Hardware = Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, Directory: t.TempDir()}
	config.Fault, config.BaselineDuration, config.FaultDuration, config.RecoveryDuration = restartFault, Slot, restartOutageDuration, 4*Slot
	if *printsPeakBlocks {
		config.Blocks = t.Output()
	}
	if *printsWANTrace {
		config.Trace = t.Output()
	}
	result := RunPeakLoad(config)
	p99, _ := result.FindWorstInterval(-Slot, restartOutageDuration+config.RecoveryDuration)
	t.Logf("p99 %.3f s; %s", p99.Seconds(), result.FormatWaits(-Slot, restartOutageDuration))
	if p99 > maxP99 {
		t.Errorf("p99 is %v, the limit is %v", p99, maxP99)
	}
	if slices.ContainsFunc(result.samples, func(tracked *sample) bool { return !tracked.isSettled }) {
		t.Error("a transfer has no outcome")
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
}
