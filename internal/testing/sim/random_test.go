package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed   = flag.Uint64("first-seed", 0, "first seed of the random simulations")
	seedCount   = flag.Uint64("seed-count", 0, "number of seeds to run; 0 selects the fixed sample")
	maxFailures = flag.Int64("max-failures", 10, "number of failing seeds after which a test stops")
	isTraced    = flag.Bool("trace-events", false, "print faults, signatures and the replicas' logs")
)

func TestMain(m *testing.M) {
	// A run's live heap is a few megabytes, so the default collects far too often.
	debug.SetGCPercent(800)
	// Many scripts in parallel have gigabytes of live data.
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(10 << 30)
	}
	os.Exit(m.Run())
}

func getTrace() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}

// scaleSample reduces a sample size under the race detector.
func scaleSample(count uint64) uint64 {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return max(count/16, 1)
	}
	return count
}

// reportSeed fails the test with the replay command if the run has violations.
func reportSeed(t *testing.T, mode Mode, c *Cluster) {
	t.Helper()
	testName := map[Mode]string{
		ModeWithin: "TestRandomFaults", ModeBeyond: "TestRandomForks", ModeResources: "TestRandomResourceFaults",
		ModeSparse: "TestRandomSparseFaults", ModeSparseBeyond: "TestRandomSparseForks", ModeOpenPayments: "TestRandomOpenPayments",
		ModeFailovers: "TestRandomFailovers", ModeUnequal: "TestRandomUnequalHosts",
	}[mode]
	for _, violation := range c.Violations {
		t.Errorf("seed %d %v\nreplay: go test ./internal/testing/sim -run %s -first-seed %d -seed-count 1 -trace-events -v", c.config.Seed, violation, testName, c.config.Seed)
	}
}

// runSeeds runs the seeds that the flags select, or else sampleCount seeds, on
// GOMAXPROCS goroutines. A full sample must reach each of expectedEvents.
func runSeeds(t *testing.T, mode Mode, sampleCount uint64, expectedEvents ...string) {
	count := *seedCount
	if count == 0 {
		count = scaleSample(sampleCount)
	}
	var (
		startedCount           atomic.Uint64
		fingerprintSum         atomic.Uint64
		failureCount           atomic.Int64
		workers                sync.WaitGroup
		mutex                  sync.Mutex
		eventCounts, runCounts = Counters{}, Counters{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= count && failureCount.Load() < *maxFailures; number = startedCount.Add(1) {
				c := RunSeed(mode, *firstSeed+number-1, getTrace())
				if reportSeed(t, mode, c); len(c.Violations) > 0 {
					failureCount.Add(1)
				}
				fingerprintSum.Add(c.fingerprint)
				mutex.Lock()
				for name, eventCount := range c.Counters {
					eventCounts[name] += eventCount
					runCounts[name]++
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	var summary strings.Builder
	for _, name := range slices.Sorted(maps.Keys(eventCounts)) {
		fmt.Fprintf(&summary, "\n%-30s %9d in %d seeds", name, eventCounts[name], runCounts[name])
	}
	t.Logf("%d seeds from %d, %d failed:%s", runCounts["start"], *firstSeed, failureCount.Load(), &summary)
	// A refactoring that changes no message and no send time keeps this value.
	t.Logf("message fingerprint %016x", fingerprintSum.Load())
	for _, name := range expectedEvents {
		if count >= sampleCount && !t.Failed() && eventCounts[name] == 0 {
			t.Errorf("no seed reached event %s", name)
		}
	}
}

func TestRandomFaults(t *testing.T) {
	runSeeds(t, ModeWithin, 160, "crash_between_effects", "power_loss", "restore", "fault_after_permit", "pair", "cut", "clock_jump",
		"era", "snapshot_sync", "byzantine_view", "offense_shown", "offense_after_flood",
		"full_turnover", "empty_disk_after_turnover", "entry_transfer", "entry_penalty", "entry_payout",
		"repeated_id", "pruned_id", "archived_receipt", "peer_lookup", "unknown_history", "third_restored",
		"quorum_restored", "former_founder_restored", "disk_confirmed",
		"permit_majority", "permit_mass_restart", "required_wait", "false_confirmation", "store_slow", "store_down",
		"store_emptied", "store_rolled_back", "upgrade", "secondary_id", "refused_secondary_id")
}

func TestRandomOpenPayments(t *testing.T) {
	runSeeds(t, ModeOpenPayments, 32, "hold_settled", "hold_rejected_by_payee", "hold_timed_out", "queued_transfer_settled",
		"queued_transfer_canceled", "queued_transfer_timed_out", "gridlock_settlement", "restore", "snapshot_sync")
}

func TestRandomUnequalHosts(t *testing.T) { runSeeds(t, ModeUnequal, 16, "transfer_burst") }

func TestRandomFailovers(t *testing.T) {
	runSeeds(t, ModeFailovers, 48, "former_primaries", "lost_site", "restore_beside_former_store", "disk_confirmed",
		"permit_mass_restart", "required_wait")
}

func TestRandomSparseFaults(t *testing.T) { runSeeds(t, ModeSparse, 6, "cut") }

func TestRandomSparseForks(t *testing.T) { runSeeds(t, ModeSparseBeyond, 3, "fork") }

func TestRandomForks(t *testing.T) { runSeeds(t, ModeBeyond, 32, "fork") }

func TestRandomResourceFaults(t *testing.T) {
	runSeeds(t, ModeResources, 48, "rule_batch", "rule_batch_reminder", "rule_proposal", "correct_view")
}

// In this seed, each tick of an observer's backfill falls into its replay of the newest block.
func TestObserverBackfillsBetweenReplays(t *testing.T) {
	t.Parallel()
	reportSeed(t, ModeWithin, RunSeed(ModeWithin, 67021, getTrace()))
}

func TestSeedDeterminesEveryMessage(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount, scaleSample(6)); seed++ {
		for _, mode := range []Mode{ModeWithin, ModeBeyond, ModeResources, ModeFailovers} {
			first, second := RunSeed(mode, seed, nil), RunSeed(mode, seed, io.Discard)
			if first.fingerprint != second.fingerprint || !maps.Equal(first.Counters, second.Counters) {
				t.Errorf("two runs of seed %d in mode %s differ:\n%v\n%v", seed, mode, first.Counters, second.Counters)
			}
		}
	}
}
