package iso20022

import (
	"slices"
	"strings"
)

const (
	reasonCodeSuffix        = "/Rsn/Cd"
	proprietaryReasonSuffix = "/Rsn/Prtry"
	reasonTextSuffix        = "/AddtlInf"
	memberIDSuffix          = "/FinInstnId/ClrSysMmbId/MmbId"
)

// requestLayout locates the fields of an Action in one kind. A path is relative to the action or to an ancestor.
type requestLayout struct {
	// levels is the path from the root element to an action.
	levels []string
	// allowsGroupOnly is set if a message without an action's element refers to all of its original message.
	allowsGroupOnly                                 bool
	messageIDPath, idPath, clearingPath, amountPath string
	// reasonElements and statusPaths start with the transaction's own.
	reasonElements, statusPaths []string
	defaultReasonCode           string
	// mixedCodes are the statuses of a group whose transactions have different ones.
	acceptingCodes, mixedCodes []string
	rejectingCode              string

	// referencePaths are those of type Max35Text.
	referencePaths []string
	rules          map[string]pathRule
}

var (
	originalDebtorPaths      = newPartyPaths("debtor", "OrgnlTxRef/Dbtr")
	originalCreditorPaths    = newPartyPaths("creditor", "OrgnlTxRef/Cdtr")
	originalMessageIDPaths   = listGroupPaths("OrgnlMsgId")
	originalMessageNamePaths = listGroupPaths("OrgnlMsgNmId")
	// instructedAgentPaths name the recipient of a message, the innermost first.
	instructedAgentPaths = []agentPaths{newAgentPaths("InstdAgt"), newAgentPaths("Assgne"), newAgentPaths("Assgne/Agt"), newAgentPaths("Assgnmt/Assgne/Agt")}
	originalAmountPaths  = []string{"OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"}
	// instructedAmountPaths have the amount of a pain.001. In a pacs.008, that is the amount before charges and conversion.
	instructedAmountPaths = []string{"OrgnlInstdAmt", "OrgnlTxRef/Amt/InstdAmt"}

	requestLayouts = map[Kind]*requestLayout{
		KindStatusRequest: completeLayout(&requestLayout{
			levels: []string{"TxInf"}, allowsGroupOnly: true, messageIDPath: "MsgId", idPath: "StsReqId", clearingPath: "ClrSysRef",
		}),
		// ACTC is missing because it only acknowledges a message's syntax, and an acceptance settles for ever.
		KindStatusReport: completeLayout(&requestLayout{
			levels: []string{"TxInfAndSts"}, allowsGroupOnly: true, messageIDPath: "MsgId", idPath: "StsId", clearingPath: "ClrSysRef",
			reasonElements: []string{"StsRsnInf", "OrgnlGrpInfAndSts/StsRsnInf"}, defaultReasonCode: ReasonNotSpecified,
			statusPaths: []string{"TxSts", "OrgnlGrpInfAndSts/GrpSts"}, rejectingCode: statusRejected,
			acceptingCodes: []string{statusConfirmed, statusReserved, statusSettled, "ACCC", "ACWP"}, mixedCodes: []string{statusPartlyAccepted},
		}),
		KindReturn: completeLayout(&requestLayout{
			levels: []string{"TxInf"}, messageIDPath: "MsgId", idPath: "RtrId", clearingPath: "OrgnlClrSysRef", amountPath: "RtrdIntrBkSttlmAmt",
			reasonElements: []string{"RtrRsnInf", "OrgnlGrpInf/RtrRsnInf"}, defaultReasonCode: ReasonNotSpecified,
		}),
		KindRecall: completeLayout(&requestLayout{
			levels: []string{"Undrlyg", "TxInf"}, messageIDPath: "Assgnmt/Id", idPath: "CxlId", clearingPath: "OrgnlClrSysRef",
			reasonElements: []string{"CxlRsnInf", "OrgnlGrpInfAndCxl/CxlRsnInf"}, defaultReasonCode: reasonNarrative,
		}),
		KindRecallAnswer: completeLayout(&requestLayout{
			levels: []string{"CxlDtls", "TxInfAndSts"}, messageIDPath: "Assgnmt/Id", idPath: "CxlStsId", clearingPath: "OrgnlClrSysRef",
			reasonElements: []string{"CxlStsRsnInf", "OrgnlGrpInfAndSts/CxlStsRsnInf"}, defaultReasonCode: reasonNarrative,
			statusPaths: []string{"TxCxlSts", "Sts/Conf"}, rejectingCode: recallRejected,
			acceptingCodes: []string{recallAccepted, recallConfirmed, recallPartlyConfirmed}, mixedCodes: []string{recallPartlyConfirmed},
		}),
	}
)

// listGroupPaths returns the paths of child in the elements that quote an original message, the innermost first.
func listGroupPaths(child string) []string {
	return []string{"OrgnlGrpInf/" + child, "OrgnlGrpInfAndSts/" + child, "OrgnlGrpInfAndCxl/" + child}
}

// completeLayout sets l.referencePaths and l.rules.
func completeLayout(l *requestLayout) *requestLayout {
	l.referencePaths = slices.Concat(originalMessageIDPaths, originalMessageNamePaths,
		[]string{l.messageIDPath, l.idPath, l.clearingPath, "OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId"})
	used := slices.Concat(l.referencePaths, l.statusPaths, originalDebtorPaths.listPaths(), originalCreditorPaths.listPaths(),
		originalDebtorPaths.listNamePaths(), originalCreditorPaths.listNamePaths(), originalAmountPaths, instructedAmountPaths,
		[]string{"OrgnlUETR", l.amountPath})
	for index := range instructedAgentPaths {
		used = append(used, instructedAgentPaths[index].listPaths()...)
	}
	if l.amountPath != "" {
		used = append(used, strings.Fields("NbOfTxs CtrlSum TtlRtrdIntrBkSttlmAmt")...)
	}
	l.rules = map[string]pathRule{}
	for _, path := range used {
		l.rules[path] = pathRule{path: path}
	}
	for _, element := range l.reasonElements {
		for _, suffix := range []string{reasonCodeSuffix, proprietaryReasonSuffix, reasonTextSuffix} {
			l.rules[element+suffix] = pathRule{path: element + suffix, isRepeatable: true}
		}
	}
	return l
}
