package report

import (
	"fmt"
	"strings"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

// stageNames are the consecutive parts of a hold's latency. A block counts at its block time, when its leader may seal it.
var stageNames = [...]string{"send_to_block", "block_to_payee", "payee_delay", "answer_to_block", "block_to_receipt"}

// Stages has a histogram for each of stageNames, of the holds that ended after their payees' answers.
type Stages map[string]Histogram

// Stage has the quantiles of one of stageNames.
type Stage struct {
	Name string       `json:"name"`
	P50  Milliseconds `json:"p50_ms"`
	P90  Milliseconds `json:"p90_ms"`
	P99  Milliseconds `json:"p99_ms"`
	Max  Milliseconds `json:"max_ms"`
}

func (s Stages) getHistogram(name string) Histogram {
	if s[name] == nil {
		s[name] = Histogram{}
	}
	return s[name]
}

func (s Stages) addHold(r *record.FinalReceipt) {
	if r.Answered == 0 || r.Outcome.Status == types.StatusTimedOut {
		return
	}
	times := [...]record.Time{r.Scheduled, r.FirstBlockTime, r.Noticed, r.Answered, r.BlockTime, r.Received}
	for index, name := range stageNames {
		s.getHistogram(name).addSamples(times[index+1].Sub(times[index]), 1)
	}
}

// ListQuantiles returns nil for a load without holds.
func (s Stages) ListQuantiles() (stages []Stage) {
	for _, name := range stageNames {
		if h, count := s[name], s[name].countSamples(); count > 0 {
			stages = append(stages, Stage{name, h.findQuantile(500, count), h.findQuantile(900, count), h.findQuantile(990, count), h.findQuantile(1000, count)})
		}
	}
	return stages
}

func writeStages(text *strings.Builder, stages []Stage) {
	for _, stage := range stages {
		fmt.Fprintf(text, "  %-27s p50_ms %v, p90_ms %v, p99_ms %v, max_ms %v\n", "stage "+stage.Name, stage.P50, stage.P90, stage.P99, stage.Max)
	}
}
