package querycmd

import (
	"fmt"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/app"
)

func formatMilliseconds(seconds float64) string { return fmt.Sprintf("%.0f ms", 1000*seconds) }

func formatLink(link apitypes.LinkStatus) string {
	return fmt.Sprintf("%.2f Mbit/s sent, %s resent, %s of queueing",
		8*link.SentBytesPerSecond/1e6, app.FormatPercent(link.RetransmittedRatio), formatMilliseconds(link.QueueingSeconds))
}

func printWarnings(a *app.App, diagnosis apitypes.Diagnosis) {
	if diagnosis.NotReadyReason != "" {
		a.PrintLine("NOT READY: %s", diagnosis.NotReadyReason)
	}
	for _, warning := range diagnosis.Warnings {
		a.PrintLine("WARNING: %s", warning.Detail)
	}
}

func printBlockTiming(a *app.App, status *apitypes.Status) {
	timing := status.BlockTiming
	if timing.BlockCount == 0 {
		return
	}
	rows := []app.Row{{"PHASE", "MEAN", "MAX"}}
	for _, phase := range timing.Phases {
		mean, maximum := formatMilliseconds(phase.MeanSeconds), formatMilliseconds(phase.MaxSeconds)
		rows = append(rows, app.Row{phase.Phase, mean, maximum})
	}
	rows = append(rows, app.Row{"total", formatMilliseconds(timing.MeanSeconds), formatMilliseconds(timing.MaxSeconds)})
	a.PrintLine("")
	a.PrintLine("Time from the end of a slot to finality, in the last %d blocks:", timing.BlockCount)
	a.PrintTable(rows...)
	if status.LateValidatorCount == 0 {
		return
	}
	rows = []app.Row{{"VALIDATOR", "MEMBER", "SHARE", "LATE_BLOCKS", "FAILED_VIEWS"}}
	for _, late := range status.LateValidators {
		share := app.FormatPercent(late.StakeRatio)
		rows = append(rows, app.Row{late.Index, late.Member, share, late.LateBlockCount, late.FailedViewCount})
	}
	a.PrintLine("")
	a.PrintLine("Late validators (%d):", status.LateValidatorCount)
	a.PrintTable(rows...)
}
