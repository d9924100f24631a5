package querycmd

import (
	"cmp"
	"fmt"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/app"
)

// listFencingRows returns none before protocol version 5.
func listFencingRows(fencing *apitypes.Fencing) []app.Row {
	if fencing == nil {
		return nil
	}
	rows := []app.Row{
		{"Standing:", fmt.Sprintf("%s; digest store %s", cmp.Or(fencing.Standing, "no stake"), fencing.DigestStore)},
		{"Registered stake:", fmt.Sprintf("%s, and %s in candidates",
			app.FormatPercent(fencing.RegisteredStakeRatio), app.FormatPercent(fencing.CandidateStakeRatio))},
		{"Persistent stores:", app.FormatPercent(fencing.PersistentStakeRatio) + " of the stake"},
	}
	if fencing.LacksPartner {
		rows = append(rows, app.Row{"Failover pair:", "lacks its other host, which a mass restart needs"})
	}
	return rows
}

func printFencingWait(a *app.App, fencing *apitypes.Fencing) {
	if fencing == nil || fencing.Wait == nil {
		return
	}
	if remedy := fencing.Wait.MassRestart; remedy != nil && len(remedy.Validators) > 0 {
		printRemedy(a, "return", remedy)
	}
	printRemedy(a, "confirm", &fencing.Wait.Majority)
	if fencing.IsRolledBack {
		a.PrintLine("This node's disk was restored or damaged. Do not confirm it.")
	}
}

func printRemedy(a *app.App, action string, remedy *apitypes.Remedy) {
	a.PrintLine("")
	a.PrintLine(
		"Validators that can %s, to supply the missing %s of the stake:",
		action,
		app.FormatPercent(remedy.MissingStakeRatio),
	)
	printValidatorStakes(a, remedy.Validators)
	if remedy.AlternativeCount > 0 {
		a.PrintLine("%d smaller validators can replace them.", remedy.AlternativeCount)
	}
}

func printValidatorStakes(a *app.App, validators []apitypes.MissingValidator) {
	rows := []app.Row{{"VALIDATOR", "MEMBER", "STAKE", "SHARE"}}
	for _, validator := range validators {
		rows = append(rows, app.Row{validator.Index, validator.Member, validator.Stake, app.FormatPercent(validator.StakeRatio)})
	}
	a.PrintTable(rows...)
}
