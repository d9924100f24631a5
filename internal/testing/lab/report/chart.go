package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"math"
	"os"
	"slices"

	"marlowe.example/marrow/internal/testing/lab/record"
)

// The chart's layout in pixels. page.html stacks the panels.
const (
	plotWidth   = 900
	panelHeight = 170
	rowHeight   = 18
	minBarWidth = 3
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

type point struct{ x, y float64 }

// tick is a label at a coordinate of an axis.
type tick struct {
	Offset float64
	Label  string
}

// panel is a plot over the time axis. Its first line is the emphasized one.
type panel struct {
	Title string
	Ticks []tick
	Lines []string
}

// bar marks a fault or a penalty in the row of its kind.
type bar struct {
	X, Y, Width float64
	Title       string
	IsPenalty   bool
}

type chart struct {
	Name, Text      string
	Latency, Height panel
	TimeTicks, Rows []tick
	Bars            []bar
	maxSeconds      float64
}

// RowsHeight returns the height of the rows of bars.
func (c *chart) RowsHeight() int { return rowHeight * len(c.Rows) }

func (h *History) writePage(path string) error {
	start := h.manifest.Start
	c := &chart{Name: h.Name, Text: h.FormatText()}
	c.TimeTicks, c.maxSeconds = buildAxis(h.manifest.Finish.Sub(start).Seconds(), func(ratio float64) float64 { return ratio * plotWidth })
	var p99, p50 []point
	for _, second := range slices.Sorted(maps.Keys(h.timeline)) {
		p99 = append(p99, point{float64(second) + 0.5, float64(h.timeline[second].P99)})
		p50 = append(p50, point{float64(second) + 0.5, float64(h.timeline[second].P50)})
	}
	c.Latency = c.buildPanel("Latency in ms by scheduled send time: p99 (dark) and p50. Unfinished is at the top edge.", p99, p50)
	heights, err := h.readHeights()
	if err != nil {
		return err
	}
	c.Height = c.buildPanel(fmt.Sprintf("Highest finalized height of any node, above %d", h.manifest.Opening.Height), heights)
	for fault, err := range record.Faults.Read(h.Directory) {
		if err != nil {
			return err
		}
		c.addBar(string(fault.Action), fault.Begin.Sub(start).Seconds(), fault.End.Sub(fault.Begin).Seconds(), bar{Title: fmt.Sprint("nodes ", fault.Nodes)})
	}
	if closing := h.manifest.Closing; closing != nil {
		for _, penalty := range closing.Penalties.Penalties {
			if seconds := record.NewTime(penalty.BlockTime).Sub(start).Seconds(); seconds >= 0 {
				c.addBar("penalty", seconds, 0, bar{Title: fmt.Sprintf("validator %d at height %d", penalty.Validator, penalty.Height), IsPenalty: true})
			}
		}
	}
	var page bytes.Buffer
	if err := pageTemplate.Execute(&page, c); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}

// readHeights returns the corners of a step line.
func (h *History) readHeights() ([]point, error) {
	steps, err := readHeightSteps(h.Directory)
	if err != nil {
		return nil, err
	}
	corners, height := []point{{}}, 0.0
	for _, step := range steps {
		seconds := max(0, min(step.time, h.manifest.Finish).Sub(h.manifest.Start).Seconds())
		sample := point{seconds, float64(step.height) - float64(h.manifest.Opening.Height)}
		if sample.y > height {
			corners, height = append(corners, point{sample.x, height}, sample), sample.y
		}
	}
	return append(corners, point{h.manifest.Finish.Sub(h.manifest.Start).Seconds(), height}), nil
}

// buildAxis returns ticks from 0 at a round step, and the value of the last, which is at least maxValue.
func buildAxis(maxValue float64, toOffset func(ratio float64) float64) (ticks []tick, limit float64) {
	const maxStepCount = 8
	maxValue = max(1, maxValue)
	step := 1.0
	for index := 0; step*maxStepCount < maxValue; index++ {
		step *= []float64{2, 2.5, 2}[index%3]
	}
	limit = step * math.Ceil(maxValue/step)
	for value := 0.0; value <= limit; value += step {
		ticks = append(ticks, tick{toOffset(value / limit), fmt.Sprintf("%.0f", value)})
	}
	return ticks, limit
}

func (c *chart) buildPanel(title string, series ...[]point) panel {
	var maxValue float64
	for _, p := range slices.Concat(series...) {
		if !math.IsInf(p.y, 1) {
			maxValue = max(maxValue, p.y)
		}
	}
	toOffset := func(ratio float64) float64 { return (1 - min(1, ratio)) * panelHeight }
	ticks, limit := buildAxis(maxValue, toOffset)
	result := panel{Title: title, Ticks: ticks}
	for _, points := range series {
		var line []byte
		for _, p := range points {
			line = fmt.Appendf(line, "%.1f,%.1f ", p.x/c.maxSeconds*plotWidth, toOffset(p.y/limit))
		}
		result.Lines = append(result.Lines, string(line))
	}
	return result
}

func (c *chart) addBar(rowLabel string, beginSeconds, durationSeconds float64, marker bar) {
	rowIndex := slices.IndexFunc(c.Rows, func(row tick) bool { return row.Label == rowLabel })
	if rowIndex < 0 {
		rowIndex, c.Rows = len(c.Rows), append(c.Rows, tick{float64(c.RowsHeight()), rowLabel})
	}
	marker.X, marker.Y = beginSeconds/c.maxSeconds*plotWidth, c.Rows[rowIndex].Offset
	marker.Width = max(minBarWidth, durationSeconds/c.maxSeconds*plotWidth)
	c.Bars = append(c.Bars, marker)
}
