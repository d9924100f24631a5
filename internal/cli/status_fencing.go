package cli

import (
	"cmp"
	"fmt"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// listFencingRows returns none before protocol version 5.
func listFencingRows(fencing *apitypes.Fencing) []row {
	if fencing == nil {
		return nil
	}
	return []row{
		{"Standing:", fmt.Sprintf("%s; digest store %s", cmp.Or(fencing.Standing, "no stake"), fencing.DigestStore)},
		{"Registered stake:", fmt.Sprintf("%s, and %s in candidates",
			formatPercent(fencing.RegisteredStakeRatio), formatPercent(fencing.CandidateStakeRatio))},
		{"Persistent stores:", formatPercent(fencing.PersistentStakeRatio) + " of the stake"},
	}
}

func (a *app) printFencingWait(fencing *apitypes.Fencing) {
	if fencing == nil || fencing.Wait == nil {
		return
	}
	if remedy := fencing.Wait.MassRestart; remedy != nil && len(remedy.Validators) > 0 {
		a.printRemedy("return", remedy)
	}
	a.printRemedy("confirm", &fencing.Wait.Majority)
	if fencing.IsRolledBack {
		a.printLine("This node's disk was restored or damaged. Do not confirm it.")
	}
}

func (a *app) printRemedy(action string, remedy *apitypes.Remedy) {
	a.printLine("")
	a.printLine(
		"Validators that can %s, to supply the missing %s of the stake:",
		action,
		formatPercent(remedy.MissingStakeRatio),
	)
	a.printValidatorStakes(remedy.Validators)
	if remedy.AlternativeCount > 0 {
		a.printLine("%d smaller validators can replace them.", remedy.AlternativeCount)
	}
}

func (a *app) printValidatorStakes(validators []apitypes.MissingValidator) {
	rows := []row{{"VALIDATOR", "MEMBER", "STAKE", "SHARE"}}
	for _, validator := range validators {
		rows = append(rows, row{validator.Index, validator.Member, validator.Stake, formatPercent(validator.StakeRatio)})
	}
	a.printTable(rows...)
}

func describeDigestStore(incarnation types.Incarnation) string {
	switch {
	case incarnation.ID.IsZero():
		return "-"
	case incarnation.IsPersistent:
		return "persistent"
	}
	return string(apitypes.DigestStoreTmpfs)
}
