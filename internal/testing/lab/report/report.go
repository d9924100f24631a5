package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/testing/lab/record"
)

const maxPrintedViolations = 10

// ErrFailed is the error of a report with a violation or a problem.
var ErrFailed = errors.New("the run failed its checks")

// Report is the output of a command. Parts that the command does not measure are nil.
type Report struct {
	Name     string `json:"name,omitzero"`
	IsPassed bool   `json:"passed"`
	*Figures
	*Resources
	*Finality
	*Recovery
	Stages    []Stage          `json:"stages,omitempty"`
	Windows   []Window         `json:"windows,omitempty"`
	Verdicts  []record.Verdict `json:"verdicts,omitempty"`
	Problems  []string         `json:"problems,omitempty"`
	Directory string           `json:"directory,omitzero"`
}

// Resources is what the processes used from the first send to the last receipt.
type Resources struct {
	// CPUPerTransfer is the mean over the validators, and MaxCPUPerTransfer the maximum.
	CPUPerTransfer     float64 `json:"cpu_us_per_transfer"`
	MaxCPUPerTransfer  float64 `json:"max_cpu_us_per_transfer"`
	LoadCPUPerTransfer float64 `json:"load_cpu_us_per_transfer"`
	MaxRSSBytes        uint64  `json:"max_rss_bytes"`
	StdlibVerify       float64 `json:"stdlib_verify_us"`
	// NodeCPUPerTransfer has each node's figure, if the nodes have cores of their own.
	NodeCPUPerTransfer []float64 `json:"node_cpu_us_per_transfer,omitempty"`
}

// NewReport returns the report of a load's summary.
func NewReport(summary *Summary) *Report {
	figures := summary.ComputeFigures()
	r := &Report{Figures: &figures, Stages: summary.Stages.ListQuantiles(), Problems: slices.Clone(summary.Problems)}
	if figures.UnfinishedCount > summary.MaxUnfinishedCount {
		r.Problems = append(r.Problems, fmt.Sprintf("%d of %d transfers got no receipt", figures.UnfinishedCount, figures.ScheduledCount))
	}
	return r
}

// Evaluate sets IsPassed, and returns ErrFailed if it is false.
func (r *Report) Evaluate() error {
	r.IsPassed = len(r.Problems) == 0 && !slices.ContainsFunc(r.Verdicts, func(v record.Verdict) bool { return len(v.Violations) > 0 })
	if !r.IsPassed {
		return ErrFailed
	}
	return nil
}

// Print writes the report as JSON or text, and returns ErrFailed unless it passed.
func (r *Report) Print(output io.Writer, isJSON bool) error {
	verdict := r.Evaluate()
	if isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return errors.Join(verdict, encoder.Encode(r))
	}
	_, err := io.WriteString(output, r.FormatText())
	return errors.Join(verdict, err)
}

// FormatText returns the figures under their JSON names, then the verdicts and problems.
func (r *Report) FormatText() string {
	var text strings.Builder
	for _, part := range []any{r.Figures, r.Resources, r.Finality, r.Recovery} {
		writeFields(&text, reflect.ValueOf(part).Elem())
	}
	writeStages(&text, r.Stages)
	for _, w := range r.Windows {
		fmt.Fprintf(&text, "%-29s p50_ms %v, p99_ms %v, worst_10s_p99_ms %v from %d s, ",
			"window "+w.Name, w.P50, w.P99, w.WorstP99, w.WorstFrom)
		fmt.Fprintf(&text, "settled_per_second %.0f, goodput_per_second %.0f, refused_per_second %.0f, unfinished_count %d\n",
			w.SettledPerSecond, w.GoodputPerSecond, w.RefusedPerSecond, w.UnfinishedCount)
		writeStages(&text, w.Stages)
	}
	for _, verdict := range r.Verdicts {
		title := verdict.Name
		if verdict.Promise != 0 {
			title = fmt.Sprintf("promise %d, %s", verdict.Promise, title)
		}
		switch {
		case len(verdict.Violations) == 0 && len(verdict.Waits) > 0:
			writeFindings(&text, "WAIT", title, verdict.Waits)
		case verdict.IsExercised || len(verdict.Violations) > 0:
			writeVerdict(&text, title, verdict.Violations)
		default:
			fmt.Fprintf(&text, "SKIP  %s: not exercised, since %s\n", title, verdict.Note)
		}
		for _, name := range slices.Sorted(maps.Keys(verdict.Figures)) {
			fmt.Fprintf(&text, "        %-33s %s\n", name, strconv.FormatFloat(verdict.Figures[name], 'f', -1, 64))
		}
	}
	if r.Figures != nil || len(r.Problems) > 0 {
		writeVerdict(&text, "receipts, final balances and processes, as checked while recording", r.Problems)
	}
	if r.Directory != "" {
		fmt.Fprintf(&text, "Files: %s\n", r.Directory)
	}
	return text.String()
}

func writeFields(text *strings.Builder, part reflect.Value) {
	if !part.IsValid() {
		return
	}
	for field, value := range part.Fields() {
		switch name, option, _ := strings.Cut(field.Tag.Get("json"), ","); {
		case option == "omitempty" && value.IsZero():
		case field.Anonymous:
			writeFields(text, value)
		case value.CanFloat():
			fmt.Fprintf(text, "%-29s %s\n", name, strings.TrimSuffix(fmt.Sprintf("%.2f", value.Float()), ".00"))
		default:
			fmt.Fprintf(text, "%-29s %v\n", name, value)
		}
	}
}

func writeVerdict(text *strings.Builder, title string, violations []string) {
	if len(violations) == 0 {
		fmt.Fprintf(text, "PASS  %s\n", title)
		return
	}
	writeFindings(text, "FAIL", title, violations)
}

func writeFindings(text *strings.Builder, label, title string, findings []string) {
	fmt.Fprintf(text, "%s  %s\n", label, title)
	for _, finding := range findings[:min(len(findings), maxPrintedViolations)] {
		fmt.Fprintf(text, "      %s\n", finding)
	}
	if len(findings) > maxPrintedViolations {
		fmt.Fprintf(text, "      and %d more, which --json lists\n", len(findings)-maxPrintedViolations)
	}
}
