package runner

import (
	"math"
	"time"

	"marlowe.example/marrow/internal/testing/lab/record"
)

// measureCPUGrowth compares the nodes' summed CPU use in each whole minute between from and until with that in
// the first, and returns the highest increase. samples ascend by time. It needs at least two minutes.
func measureCPUGrowth(samples []record.ResourceSample, from, until record.Time) (percent float64, isMeasured bool) {
	minuteLength := from.Add(time.Minute) - from
	type usage struct{ cpuTime, elapsed float64 }
	minutes, previousByNode := make([]usage, max(0, until-from)/minuteLength), map[int]record.ResourceSample{}
	for _, sample := range samples {
		previous, hasPrevious := previousByNode[sample.Node]
		previousByNode[sample.Node] = sample
		// The CPU time of a restarted process begins at zero.
		if !hasPrevious || sample.CPUTime < previous.CPUTime || sample.Time < from {
			continue
		}
		if index := int((sample.Time - from) / minuteLength); index < len(minutes) {
			minutes[index].cpuTime += float64(sample.CPUTime - previous.CPUTime)
			minutes[index].elapsed += float64(sample.Time - previous.Time)
		}
	}
	if len(minutes) < 2 || minutes[0].cpuTime == 0 {
		return 0, false
	}
	for _, minute := range minutes[1:] {
		if minute.elapsed > 0 {
			percent = max(percent, 100*(minute.cpuTime/minute.elapsed/(minutes[0].cpuTime/minutes[0].elapsed)-1))
		}
	}
	return math.Round(10*percent) / 10, true
}
