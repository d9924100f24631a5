package gateway

import (
	"fmt"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// setMessageNames gives each return with a default ID the names of its message's returns with the same payment, amount and reason.
// A default ID is a position, which another return can have when the message is resent.
func setMessageNames(actions []action, sources []iso20022.Action) {
	keys, namesByKey := make([]string, len(sources)), map[string][]string{}
	for index := range sources {
		source := &sources[index]
		keys[index] = fmt.Sprintf("%q %q %q %q %v %d %q", source.References, source.OriginalMessageID, source.ClearingReference,
			source.InstructedAgent, source.Debtor, actions[index].amount, actions[index].reason)
		namesByKey[keys[index]] = append(namesByKey[keys[index]], source.ID)
	}
	for index := range sources {
		if sources[index].HasDefaultID {
			actions[index].messageNames = namesByKey[keys[index]]
		}
	}
}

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
