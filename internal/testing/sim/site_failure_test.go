package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	siteValidatorCount = flag.Int("site-validators", 18, "validators in TestSiteFailure")
	siteRate           = flag.Int("site-rate", 1000, "transfers per second in TestSiteFailure")
	siteFirstSeed      = flag.Uint64("site-first-seed", 0, "first seed of TestSiteFailure")
	siteSeedCount      = flag.Uint64("site-seeds", 1, "runs of each fault in TestSiteFailure")
)

// TestSiteFailure models scenarios/wan/site-failure.toml. Each fault hits a leader, and
// ten consecutive seeds cover its slot.
func TestSiteFailure(t *testing.T) {
	for _, fault := range []string{"cut", "power", "lossy", "disseminator"} {
		for seed := *siteFirstSeed; seed < *siteFirstSeed+*siteSeedCount; seed++ {
			t.Run(fmt.Sprint(fault, "/", seed), func(t *testing.T) {
				t.Parallel()
				checkSiteFailure(t, PeakConfig{
					Seed: seed, ValidatorCount: *siteValidatorCount, TransfersPerSecond: *siteRate,
					UsesLargeTransactions: true, UsesOwnNodes: true, Limits: Limits{CoreCount: *wanCoreCount},
					Hardware: Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, Directory: t.TempDir()},
					Fault:    fault, FailsLeader: true, FailureDelay: Slot*time.Duration(10-seed%10)/10 - Slot/100,
					BaselineDuration: 12 * time.Second, FaultDuration: 11 * time.Second,
					RecoveryDuration: 12 * time.Second,
				})
			})
		}
	}
}

func checkSiteFailure(t *testing.T, config PeakConfig) {
	t.Helper()
	if *printsPeakBlocks {
		config.Blocks = t.Output()
	}
	if *printsWANTrace {
		config.Trace = t.Output()
	}
	result := RunPeakLoad(config)
	// A fault also delays the transfers that are pending when it starts.
	const pendingDuration = 3 * time.Second
	returnsAt := config.FaultDuration - pendingDuration
	for _, period := range []struct {
		name                string
		from, until, maxP99 time.Duration
	}{
		{"before", -config.BaselineDuration - pendingDuration/3, -pendingDuration, 2500 * time.Millisecond},
		{"failure", -pendingDuration, returnsAt, 3 * time.Second},
		{"return", returnsAt, config.FaultDuration + config.RecoveryDuration, 3 * time.Second},
	} {
		p99, startsAt := result.FindWorstInterval(period.from, period.until)
		t.Logf("%s/%d %s: p99 %.3f s from %v; %s", config.Fault, config.Seed, period.name, p99.Seconds(), startsAt,
			result.FormatWaits(period.from, period.until))
		if p99 > period.maxP99 {
			t.Errorf("%s: p99 of the 10 s from %v is %v, the limit is %v", period.name, startsAt, p99, period.maxP99)
		}
	}
	if *printsPeakBlocks {
		t.Log("\n" + result.FormatTraffic())
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
}
