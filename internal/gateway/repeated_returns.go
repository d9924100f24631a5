package gateway

import (
	"fmt"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// refuseRepeatedReturns reports each return on the ledger for only the first transaction of a pacs.004 that names it.
// Two transactions with one RtrId for one payment are one return, so a second ACSC would confirm money that has not moved.
func refuseRepeatedReturns(actions []action, results []run.Result, reported []iso20022.Result) {
	firstIndexByID, isNameUndecided := map[string]int{}, map[string]bool{}
	for index := range actions {
		name, receipt := actions[index].returnName, results[index].Receipt
		switch {
		case actions[index].kind != actionReturn:
		case receipt == nil:
			isNameUndecided[name] = isNameUndecided[name] || results[index].Reason == reasonOutcomeUnknown
		case isNameUndecided[name]:
			results[index] = newUnknownResult(fmt.Errorf("an earlier transaction with the RtrId %q has no outcome", name))
			reported[index] = convertResult(&results[index])
		default:
			if firstIndex, isRepeat := firstIndexByID[receipt.ID]; isRepeat {
				reason := fmt.Sprintf("the RtrId %q is that of transaction %d of this message", name, firstIndex+1)
				reported[index] = iso20022.Result{Status: types.StatusRejected, ReasonCode: refusalCodes[client.CodeIDConflict], Reason: reason}
			} else {
				firstIndexByID[receipt.ID] = index
			}
		}
	}
}
