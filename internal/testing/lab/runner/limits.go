package runner

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/report"
	"marlowe.example/marrow/internal/testing/lab/scenario"
	"marlowe.example/marrow/types"
)

const (
	resourceSampleInterval = 2 * time.Second
	bytesPerMiB            = 1 << 20
)

// sampleResources records the memory and disk use of nodes until the scenario ends.
func (r *runner) sampleResources(ctx context.Context, start time.Time, nodeIndexes []int) {
	for r.plan.Limits != nil && time.Since(start) < r.plan.Duration.Duration && devnet.SleepFor(ctx, resourceSampleInterval) {
		for _, nodeIndex := range nodeIndexes {
			// A node that is down has no sample.
			if usage, err := process.ReadUsage(r.nodes[nodeIndex].getProcessID()); err == nil {
				record.Resources.Append(r.session.Writer, record.ResourceSample{
					Time: record.Now(), Node: nodeIndex, RSSBytes: usage.RSSBytes, PeakRSSBytes: usage.PeakRSSBytes,
					CPUTime:   usage.CPUTime,
					DataBytes: sumFileSizes(r.nodes[nodeIndex].home.DataDirectory()),
				})
			}
		}
	}
}

// sumFileSizes skips the files that the node deletes during the walk.
func sumFileSizes(directory string) (sizeBytes uint64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			sizeBytes += uint64(info.Size())
		}
		return nil
	})
	return sizeBytes
}

// checkLimits adds the verdict on the scenario's limits, if it has any.
func (r *runner) checkLimits(history *report.History) error {
	limits := r.plan.Limits
	manifest, err := record.ReadManifest(r.Directory)
	if limits == nil || err != nil {
		return err
	}
	samples, err := record.Resources.ReadAll(r.Directory)
	if err != nil {
		return err
	}
	violations, err := r.checkDelays(history)
	if err != nil {
		return err
	}
	if r.plan.Network.Retention.Duration > 0 {
		samples = slices.DeleteFunc(samples, r.isArchiveSample)
	}
	from, until := manifest.Start.Add(limits.GrowthFrom.Duration), manifest.Start.Add(cmp.Or(limits.GrowthUntil, r.plan.Duration).Duration)
	figures := summarizeResources(samples, from, until)
	if percent, isMeasured := measureCPUGrowth(samples, from, until); isMeasured {
		figures["cpu_growth_percent"] = percent
	}
	figures["settled_per_second"] = math.Round(history.SettledPerSecond)
	if history.Finality != nil {
		figures["penalty_count"], figures["missed_slots"] = float64(history.PenaltyCount), float64(history.MissedSlotCount)
	}
	history.Verdicts = append(history.Verdicts, record.Verdict{
		Name: "the scenario's limits", IsExercised: true, Figures: figures,
		Violations: append(violations, listViolations(limits, figures)...),
	})
	return nil
}

func (r *runner) isArchiveSample(sample record.ResourceSample) bool {
	return slices.ContainsFunc(r.network.Genesis.ListArchiveNodes(), func(archive types.ArchiveNode) bool {
		return archive.Node == r.network.Nodes[sample.Node].Index
	})
}

// checkDelays adds the windows and the catch-up time to history, and returns their violations.
func (r *runner) checkDelays(history *report.History) (violations []string, err error) {
	checkDelay := func(name string, actual report.Milliseconds, limit time.Duration) {
		if limit > 0 && actual > report.Milliseconds(limit.Milliseconds()) {
			violations = append(violations,
				fmt.Sprintf("%s is %v, expected at most %d", name, actual, limit.Milliseconds()))
		}
	}
	for index, window := range r.plan.Limits.Windows {
		filter := report.Filter{From: window.From.Duration, Until: window.Until.Duration, Nodes: r.plan.WindowNodes[index]}
		summary, _, err := report.Summarize(r.Directory, filter)
		if err != nil {
			return nil, err
		}
		figures := summary.ComputeFigures()
		history.Windows = append(history.Windows, report.Window{Name: window.Name, Figures: figures, Stages: summary.Stages.ListQuantiles()})
		checkDelay(fmt.Sprintf("p99_ms of window %q", window.Name), figures.P99, r.plan.Limits.MaxP99.Duration)
		checkDelay(fmt.Sprintf("worst_10s_p99_ms of window %q", window.Name), figures.WorstP99, window.MaxWorstP99.Duration)
	}
	checkDelay("p99_ms", history.P99, r.plan.Limits.MaxP99.Duration)
	if history.Recovery, err = report.ReadRecovery(r.Directory, r.honestNodes); history.Recovery != nil {
		checkDelay("catch_up_ms", history.CatchUp, r.plan.Limits.MaxCatchUp.Duration)
	}
	return violations, err
}

// summarizeResources returns the highest figures of any node. Growth compares the
// maxima of the first and the last quarter of the window, which hides the cycle
// of the garbage collector.
func summarizeResources(samples []record.ResourceSample, from, until record.Time) map[string]float64 {
	figures := map[string]float64{}
	raiseFigure := func(name string, sizeBytes, baseBytes uint64) {
		figures[name] = max(figures[name], math.Round(100*(float64(sizeBytes)-float64(baseBytes))/bytesPerMiB)/100)
	}
	type maxima struct{ rssBytes, dataBytes uint64 }
	first, last, quarter := map[int]maxima{}, map[int]maxima{}, (until-from)/4
	for _, sample := range samples {
		raiseFigure("rss_mib", sample.PeakRSSBytes, 0)
		for begin, byNode := range map[record.Time]map[int]maxima{from: first, until - quarter: last} {
			if known := byNode[sample.Node]; sample.Time >= begin && sample.Time <= begin+quarter {
				byNode[sample.Node] = maxima{max(known.rssBytes, sample.RSSBytes), max(known.dataBytes, sample.DataBytes)}
			}
		}
	}
	for node, before := range first {
		if after, isSampled := last[node]; isSampled {
			raiseFigure("rss_growth_mib", after.rssBytes, before.rssBytes)
			raiseFigure("data_growth_mib", after.dataBytes, before.dataBytes)
		}
	}
	return figures
}

func listViolations(limits *scenario.Limits, figures map[string]float64) (violations []string) {
	checkFigure := func(name string, minimum, maximum *float64) {
		switch value, isMeasured := figures[name]; {
		case !isMeasured && cmp.Or(minimum, maximum) != nil:
			violations = append(violations, name+" was not measured")
		case minimum != nil && value < *minimum:
			violations = append(violations, fmt.Sprintf("%s is %v, expected at least %v", name, value, *minimum))
		case maximum != nil && value > *maximum:
			violations = append(violations, fmt.Sprintf("%s is %v, expected at most %v", name, value, *maximum))
		}
	}
	checkFigure("penalty_count", limits.PenaltyCount, limits.PenaltyCount)
	checkFigure("missed_slots", nil, limits.MaxMissedSlots)
	checkFigure("settled_per_second", limits.MinSettledPerSecond, nil)
	checkFigure("rss_mib", nil, limits.MaxRSSMiB)
	checkFigure("rss_growth_mib", nil, limits.MaxRSSGrowthMiB)
	checkFigure("data_growth_mib", nil, limits.MaxDataGrowthMiB)
	checkFigure("cpu_growth_percent", nil, limits.MaxCPUGrowthPercent)
	return violations
}
