package iso20022

import (
	"slices"
	"strings"
)

// agentPaths are the paths that identify a bank.
type agentPaths struct {
	element, bic, bicfi, systemCode, systemName, memberID, lei, otherID, branchID string
}

func newAgentPaths(element string) agentPaths {
	prefix := element + "/FinInstnId/"
	return agentPaths{
		element, prefix + "BIC", prefix + "BICFI", prefix + "ClrSysMmbId/ClrSysId/Cd", prefix + "ClrSysMmbId/ClrSysId/Prtry",
		prefix + "ClrSysMmbId/MmbId", prefix + "LEI", prefix + "Othr/Id", element + "/BrnchId/Id",
	}
}

func (a *agentPaths) listPaths() []string {
	return []string{a.element, a.bic, a.bicfi, a.systemCode, a.systemName, a.memberID, a.lei, a.otherID, a.branchID, a.element + bankNameSuffix}
}

// partyPaths are the paths that identify one side of a payment.
type partyPaths struct {
	role, element, iban, number, schemeCode, schemeName, issuer, proxy string
	bank                                                               agentPaths
	// agents may settle for the party. The first that is present does.
	agents []agentPaths
}

func newPartyPaths(role, element string, agents ...agentPaths) partyPaths {
	prefix := element + "Acct/Id/"
	return partyPaths{
		role, element, prefix + "IBAN", prefix + "Othr/Id", prefix + "Othr/SchmeNm/Cd", prefix + "Othr/SchmeNm/Prtry",
		prefix + "Othr/Issr", element + "Acct/Prxy/Id", newAgentPaths(element + "Agt"), agents,
	}
}

// listPaths returns the paths that parseParty reads.
func (p *partyPaths) listPaths() []string {
	paths := []string{p.iban, p.number, p.schemeCode, p.schemeName, p.issuer, p.proxy}
	for _, a := range append([]agentPaths{p.bank}, p.agents...) {
		paths = append(paths, a.listPaths()...)
	}
	return paths
}

// pathRule says how an element is read. An element without a rule is refused, unless an ancestor is informational.
type pathRule struct {
	// path is set if the element's text is used. It lets a lookup by bytes allocate nothing.
	path string
	// isInformational is set if no unused descendant can change whether, whom or how much to pay.
	isInformational bool
	// isRepeatable is set if the texts of several such elements are joined.
	isRepeatable bool
}

var (
	debtorPaths    = newPartyPaths("debtor", "Dbtr", newAgentPaths("InstgAgt"))
	creditorPaths  = newPartyPaths("creditor", "Cdtr", newAgentPaths("InstdAgt"), newAgentPaths("IntrmyAgt1"))
	referencePaths = []string{"PmtId/InstrId", "PmtId/EndToEndId", "PmtId/TxId"}
	datePaths      = []string{"ReqdExctnDt", "ReqdExctnDt/Dt", "ReqdExctnDt/DtTm", "IntrBkSttlmDt"}
	namePaths      = []string{"Dbtr/Nm", "Cdtr/Nm", "UltmtDbtr/Nm", "UltmtCdtr/Nm"}
	// overridablePaths may differ between a payment and its header.
	overridablePaths = slices.Concat(namePaths, instrumentPaths)

	// supportedCodes has the elements whose other values ask for a cheque, for settlement outside
	// the network, or for a further authorization.
	supportedCodes = []struct {
		path  string
		codes []string
	}{{"PmtMtd", []string{"TRF", "TRA"}}, {"SttlmInf/SttlmMtd", []string{"CLRG"}}, {"Authstn/Cd", []string{"AUTH"}}}

	pathRules = buildPathRules()
)

func buildPathRules() map[string]pathRule {
	used := slices.Concat(referencePaths, datePaths, overridablePaths, strings.Fields(`
		MsgId CreDtTm PmtInfId NbOfTxs CtrlSum TtlIntrBkSttlmAmt PmtId/UETR Amt/InstdAmt IntrBkSttlmAmt
		IntrmyAgt2 IntrmyAgt3 RmtInf/Ustrd RmtInf/Strd/CdtrRefInf/Ref RmtInf/Strd/RfrdDocInf/Nb`))
	// In pacs.008, InstdAmt, XchgRate and ChrgsInf only explain how IntrBkSttlmAmt was computed.
	informational := strings.Fields(`
		InitgPty FwdgAgt BtchBookg PmtTpInf PoolgAdjstmntDt Dbtr Cdtr UltmtDbtr UltmtCdtr ChrgBr ChrgsAcct ChrgsAcctAgt
		Purp RgltryRptg Tax RltdRmtInf RmtInf PmtId/ClrSysRef SttlmInf/ClrSys/Prtry SttlmPrty SttlmTmIndctn PrvsInstgAgt PrvsInstgAgtAcct
		InstdAmt XchgRate ChrgsInf PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct PrvsInstgAgt3
		PrvsInstgAgt3Acct IntrmyAgt2 IntrmyAgt2Acct IntrmyAgt3 IntrmyAgt3Acct`)
	addInformational := func(prefix, suffixes string) {
		for suffix := range strings.FieldsSeq(suffixes) {
			informational = append(informational, prefix+suffix)
		}
	}
	for _, supported := range supportedCodes {
		used = append(used, supported.path)
	}
	for _, p := range []partyPaths{debtorPaths, creditorPaths} {
		used = append(append(used, p.listPaths()...), p.element+"Acct/Ccy")
		addInformational(p.element+"Acct/", "Tp Nm Prxy")
		for _, a := range append([]agentPaths{p.bank}, p.agents...) {
			addInformational(a.element+"/FinInstnId/", "PstlAdr Othr/SchmeNm Othr/Issr")
			addInformational(a.element+"/BrnchId/", "LEI Nm PstlAdr")
		}
	}
	used = append(used, detailPaths...)
	rules := map[string]pathRule{}
	for _, path := range slices.Concat(used, informational) {
		for index, character := range path {
			if character == '/' {
				rules[path[:index]] = pathRule{}
			}
		}
	}
	for _, path := range used {
		rules[path] = pathRule{path: path, isRepeatable: isRepeatablePath(path)}
	}
	for _, path := range informational {
		rules[path] = pathRule{path: rules[path].path, isInformational: true}
	}
	return rules
}
