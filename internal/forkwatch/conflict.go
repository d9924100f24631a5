package forkwatch

import (
	"cmp"

	"marlowe.example/marrow/internal/slasher"
	"marlowe.example/marrow/types"
)

// isUnbonded reports whether era is known to have ended over unbondingBlocks ago.
func isUnbonded(history slasher.History, era, unbondingBlocks uint64) bool {
	ending, err := history.ReadEraProof(era)
	return err == nil && history.Tip().Header.Height > ending.Finality.Header.Height+unbondingBlocks
}

// isExcluded reports whether header conflicts with the block that history has at its
// height, or with a lower tip.
func isExcluded(history slasher.History, header *types.Header) bool {
	own, err := history.ReadHeader(min(header.Height, history.Tip().Header.Height))
	return err == nil && own.ConflictsWith(header)
}

// isComplete reports whether report shows where its branches diverge, with evidence.
func isComplete(report *types.ForkReport) bool {
	return report != nil && !report.LacksCommonParent && !report.LacksEvidence
}

// isBetter prefers the report with a common parent, then the lower one, and then the
// one with evidence.
func isBetter(report, other *types.ForkReport) bool {
	if report.LacksCommonParent != other.LacksCommonParent {
		return other.LacksCommonParent
	}
	return cmp.Or(cmp.Compare(other.Height, report.Height), cmp.Compare(len(report.Evidence), len(other.Evidence))) > 0
}
