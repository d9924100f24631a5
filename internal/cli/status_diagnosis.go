package cli

import (
	"fmt"

	"marlowe.example/marrow/apitypes"
)

func formatMilliseconds(seconds float64) string { return fmt.Sprintf("%.0f ms", 1000*seconds) }

func formatLink(link apitypes.LinkStatus) string {
	return fmt.Sprintf("%.2f Mbit/s sent, %s resent, %s of queueing",
		8*link.SentBytesPerSecond/1e6, formatPercent(link.RetransmittedRatio), formatMilliseconds(link.QueueingSeconds))
}

func (a *app) printWarnings(diagnosis apitypes.Diagnosis) {
	if diagnosis.NotReadyReason != "" {
		a.printLine("NOT READY: %s", diagnosis.NotReadyReason)
	}
	for _, warning := range diagnosis.Warnings {
		a.printLine("WARNING: %s", warning.Detail)
	}
}

func (a *app) printBlockTiming(status *apitypes.Status) {
	timing := status.BlockTiming
	if timing.BlockCount == 0 {
		return
	}
	rows := []row{{"PHASE", "MEAN", "MAX"}}
	for _, phase := range timing.Phases {
		mean, maximum := formatMilliseconds(phase.MeanSeconds), formatMilliseconds(phase.MaxSeconds)
		rows = append(rows, row{phase.Phase, mean, maximum})
	}
	rows = append(rows, row{"total", formatMilliseconds(timing.MeanSeconds), formatMilliseconds(timing.MaxSeconds)})
	a.printLine("")
	a.printLine("Time from the end of a slot to finality, in the last %d blocks:", timing.BlockCount)
	a.printTable(rows...)
	if status.LateValidatorCount == 0 {
		return
	}
	rows = []row{{"VALIDATOR", "MEMBER", "SHARE", "LATE_BLOCKS", "FAILED_VIEWS"}}
	for _, late := range status.LateValidators {
		share := formatPercent(late.StakeRatio)
		rows = append(rows, row{late.Index, late.Member, share, late.LateBlockCount, late.FailedViewCount})
	}
	a.printLine("")
	a.printLine("Late validators (%d):", status.LateValidatorCount)
	a.printTable(rows...)
}
