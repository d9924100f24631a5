package forkwatch

import (
	"cmp"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// requiresHalt reports whether the offenders of report risk a third of the stake. Otherwise
// keys that have been paid out could stop the network at no cost.
func requiresHalt(genesis *types.Genesis, history voteindex.ProvenHistory, registry *ledger.Registry, report *types.ForkReport) bool {
	// No key of the era can have been paid out within the period of genesis, which is the floor.
	if isBonded(history, report.Era, genesis.UnbondingBlocks) {
		return true
	}
	liable := voteindex.FilterSigners(types.NewBitmap(report.Offenders...), registry.HasDeposit)
	var holders types.Bitmap
	for key := range liable.All() {
		holders.Add(registry.FindDepositHolder(key).Index)
	}
	if registry.Set.ReachesThird(registry.Set.SumStake(holders)) {
		return true
	}
	// Keys may have been paid out before a proposal raised the period, so their deposits decide.
	set, err := history.ReadSet(report.Era)
	if err != nil || !isBonded(history, report.Era, registry.Parameters.UnbondingBlocks) {
		return false
	}
	var slashableStake uint64
	for key := range liable.All() {
		slashableStake += min(set.SumStake(types.NewBitmap(key)), registry.FindDepositHolder(key).Deposit())
	}
	return set.ReachesThird(slashableStake)
}

// isBonded reports whether era is known to have ended at most unbondingBlocks ago, or
// not at all. A node that lacks that part of its history decides again when it next
// sees the proof.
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
