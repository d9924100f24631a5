package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	holdRate              = flag.Int("hold-rate", 200, "holds per second in TestTwoPhasePayments")
	answersPerTransaction = flag.Int("answers-per-transaction", 100, "accepts under one signature in TestTwoPhasePayments")
)

// TestTwoPhasePayments models scenarios/wan/instant-payments.toml for the clients of the sites that stay up. It takes the seeds and validators of TestSiteFailure.
func TestTwoPhasePayments(t *testing.T) {
	// A payee answers 1 s after it has read and verified its node's events, which takes noticeDelay.
	const noticeDelay, openDuration = 100 * time.Millisecond, 5 * time.Second
	for seed := *siteFirstSeed; seed < *siteFirstSeed+*siteSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := PeakConfig{
				Seed: seed, ValidatorCount: *siteValidatorCount, TransfersPerSecond: *holdRate, UsesOwnNodes: true,
				PayeeDelay: time.Second + noticeDelay, AnswersPerTransaction: *answersPerTransaction, Limits: Limits{CoreCount: *wanCoreCount},
				Hardware: Hardware{SiteRoundTrip: 80 * time.Millisecond, LossRatio: 0.005, Directory: t.TempDir()},
				Fault:    "cut", FailsLeader: true, FailureDelay: Slot*time.Duration(10-seed%10)/10 - Slot/100,
				BaselineDuration: 15 * time.Second, FaultDuration: 8 * time.Second, RecoveryDuration: 12 * time.Second,
			}
			if *printsPeakBlocks {
				config.Blocks = t.Output()
			}
			result := RunPeakLoad(config)
			for _, period := range []struct {
				name                string
				from, until, maxP99 time.Duration
			}{
				{"before", -config.BaselineDuration, -openDuration, 5 * time.Second},
				{"failure", -openDuration, config.FaultDuration + config.RecoveryDuration, 7 * time.Second},
			} {
				p99, startsAt := result.FindWorstInterval(period.from, period.until)
				t.Logf("%d %s: p99 %.3f s from %v; answers: %s", seed, period.name, p99.Seconds(), startsAt,
					result.FormatAnswerWaits(period.from, period.until))
				if p99 > period.maxP99 {
					t.Errorf("%s: p99 of the 10 s from %v is %v, the limit is %v", period.name, startsAt, p99, period.maxP99)
				}
			}
			if t.Logf("%d catch-up: %v", seed, result.CatchUpTime); !result.HasCaughtUp {
				t.Errorf("the site has not caught up %v after its return", result.CatchUpTime)
			}
			if *printsPeakBlocks {
				t.Log("\n" + result.FormatTraffic())
			}
			for _, violation := range result.Violations {
				t.Error(violation)
			}
		})
	}
}
