package view

import (
	"fmt"

	"marlowe.example/marrow/types"
)

func DescribeFork(report *types.ForkReport) string {
	conflict, offense := "two blocks are final at height", "signed conflicting votes"
	if report.LacksCommonParent {
		conflict = "two final blocks are not on one chain, the lower at height"
	}
	if report.LacksEvidence {
		offense = "voted to finalize both"
	}
	return fmt.Sprintf("%s %d; validators %v, with %s of the total stake of %s, %s",
		conflict, report.Height, report.Offenders, report.OffenderStake, report.TotalStake, offense)
}
