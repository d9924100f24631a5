package forkwatch

import (
	"cmp"

	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// isBonded reports whether era is known to have ended at most unbondingBlocks ago, or
// not at all. A node that lacks that part of its history does not halt, and decides
// again when it next sees the proof.
func isBonded(history voteindex.History, era, unbondingBlocks uint64) bool {
	tip := history.Tip().Header
	if era >= tip.Era() || tip.Height <= unbondingBlocks {
		return true
	}
	if ending, err := history.ReadEraProof(era); err == nil {
		return tip.Height <= ending.Finality.Header.Height+unbondingBlocks
	}
	oldest, err := history.ReadHeader(tip.Height - unbondingBlocks)
	return err == nil && oldest.Era() <= era
}

// isExcluded reports whether header conflicts with the block that history has at its
// height, or with a lower tip.
func isExcluded(history voteindex.History, header *types.Header) bool {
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
