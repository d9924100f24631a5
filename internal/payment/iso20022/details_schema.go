package iso20022

import (
	"bytes"
	"encoding/xml"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits of the schemas.
const (
	maxTextCharacters       = 140
	maxAdditionalCharacters = 500
)

var (
	ibanPattern    = regexp.MustCompile(`^[A-Z]{2}[0-9]{2}[a-zA-Z0-9]+$`)
	bicPattern     = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)
	leiPattern     = regexp.MustCompile(`^[A-Z0-9]{18}[0-9]{2}$`)
	countryPattern = regexp.MustCompile(`^[A-Z]{2}$`)
)

// detailsWriter writes details as elements of the versions of 2019. Its output is valid for any details.
type detailsWriter struct {
	bytes.Buffer
	details Details
	// invalidFields has the paths and texts that the schema does not allow in their elements.
	invalidFields []string
}

// schemaNode writes a part of the schema, and reports whether it has written anything.
type schemaNode func(*detailsWriter) bool

// formatTags returns the tags of the nested elements in path.
func formatTags(path string) (start, end string) {
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		start, end = start+"<"+name+">", "</"+name+">"+end
	}
	return start, end
}

func (w *detailsWriter) writeText(start, text, end string) {
	w.WriteString(start)
	// A bytes.Buffer never fails. EscapeText replaces what XML cannot contain by U+FFFD.
	_ = xml.EscapeText(w, []byte(text))
	w.WriteString(end)
}

// newSequence returns an element that is omitted if all its children are.
func newSequence(element string, children ...schemaNode) schemaNode {
	start, end := formatTags(element)
	return func(w *detailsWriter) (hasChild bool) {
		offset := w.Len()
		w.WriteString(start)
		for _, writeChild := range children {
			hasChild = writeChild(w) || hasChild
		}
		if w.WriteString(end); !hasChild {
			w.Truncate(offset)
		}
		return hasChild
	}
}

// newChoice writes the first of alternatives that has content.
func newChoice(alternatives ...schemaNode) schemaNode {
	return func(w *detailsWriter) bool {
		return slices.ContainsFunc(alternatives, func(write schemaNode) bool { return write(w) })
	}
}

// requireChild omits parent unless child, which the schema requires in it, has content.
func requireChild(child, parent schemaNode) schemaNode {
	return func(w *detailsWriter) bool {
		offset := w.Len()
		hasChild := child(w)
		w.Truncate(offset)
		return hasChild && parent(w)
	}
}

// newText returns an element with the text at path. pattern may be nil.
func newText(element, path string, maxCharacters int, pattern *regexp.Regexp) schemaNode {
	start, end := formatTags(element)
	return func(w *detailsWriter) bool {
		text := w.details[path]
		if text == "" {
			return false
		}
		if utf8.RuneCountInString(text) > maxCharacters || (pattern != nil && !pattern.MatchString(text)) {
			w.invalidFields = append(w.invalidFields, path+": "+text)
			return false
		}
		w.writeText(start, text, end)
		return true
	}
}

// newRepeatedText returns an element for each text at path. A long text continues in the next element.
func newRepeatedText(element, path string, maxCharacters, maxCount int) schemaNode {
	start, end := formatTags(element)
	return func(w *detailsWriter) bool {
		count := 0
		for text := range strings.SplitSeq(w.details[path], repeatSeparator) {
			for _, part := range splitText(text, maxCharacters) {
				if count++; count <= maxCount {
					w.writeText(start, part, end)
				} else {
					w.invalidFields = append(w.invalidFields, path+": "+part)
				}
			}
		}
		return count > 0
	}
}

// pathPrefix builds the elements that have the same name in a credit transfer, below this prefix.
type pathPrefix string

func (p pathPrefix) newText(element string, maxCharacters int) schemaNode {
	return newText(element, string(p)+element, maxCharacters, nil)
}

func (p pathPrefix) newCode(element string, maxCharacters int, pattern *regexp.Regexp) schemaNode {
	return newText(element, string(p)+element, maxCharacters, pattern)
}

func (p pathPrefix) newList(element string, maxCharacters, maxCount int) schemaNode {
	return newRepeatedText(element, string(p)+element, maxCharacters, maxCount)
}

var (
	// writeTransactionDetails writes the children of TxDtls from Refs to RmtInf.
	writeTransactionDetails = buildTransactionSchema()
	writeRemittance         = buildRemittanceSchema()
	// writeTransferParties writes the children of CdtTrfTxInf from UltmtDbtr to UltmtCdtr.
	writeTransferParties     = buildTransferPartiesSchema("")
	writeOriginalTransaction = newSequence("OrgnlTxRef", writeRemittance, buildTransferPartiesSchema("/Pty"))
)

func buildTransactionSchema() schemaNode {
	const root, id pathPrefix = "", "PmtId/"
	debtor, creditor := buildPartySchema("Dbtr", "/Pty"), buildPartySchema("Cdtr", "/Pty")
	return newSequence("",
		newSequence("Refs", root.newText("MsgId", 35), root.newText("PmtInfId", 35), id.newText("InstrId", 35),
			id.newText("EndToEndId", 35), id.newCode("UETR", 36, uetrPattern), id.newText("TxId", 35)),
		newSequence("RltdPties", debtor.party, debtor.account, debtor.ultimate, creditor.party, creditor.account, creditor.ultimate),
		newSequence("RltdAgts", buildAgentSchema("DbtrAgt"), buildAgentSchema("CdtrAgt")),
		writeRemittance)
}

func buildRemittanceSchema() schemaNode {
	const remittance pathPrefix = "RmtInf/"
	return newSequence("RmtInf",
		remittance.newList("Ustrd", maxTextCharacters, math.MaxInt),
		remittance.newList("Strd/RfrdDocInf/Nb", 35, math.MaxInt),
		remittance.newList("Strd/CdtrRefInf/Ref", 35, math.MaxInt),
		remittance.newList("Strd/AddtlRmtInf", maxTextCharacters, math.MaxInt))
}

// buildTransferPartiesSchema always writes both parties and their banks, which a pacs.008 requires.
func buildTransferPartiesSchema(partySuffix string) schemaNode {
	debtor, creditor := buildPartySchema("Dbtr", partySuffix), buildPartySchema("Cdtr", partySuffix)
	requireParty := func(role string, party schemaNode) schemaNode {
		return newChoice(party, newPlaceholder(role+partySuffix+"/Nm"))
	}
	requireAgent := func(element string) schemaNode {
		return newChoice(buildAgentSchema(element), newPlaceholder(element+"/FinInstnId/Othr/Id"))
	}
	return newSequence("", debtor.ultimate, requireParty("Dbtr", debtor.party), debtor.account, requireAgent("DbtrAgt"),
		requireAgent("CdtrAgt"), requireParty("Cdtr", creditor.party), creditor.account, creditor.ultimate)
}

// newPlaceholder returns an element with the text NotProvided.
func newPlaceholder(element string) schemaNode {
	start, end := formatTags(element)
	return func(w *detailsWriter) bool {
		w.writeText(start, NotProvided, end)
		return true
	}
}

// partySchema has the elements of one side of a payment, whose order differs between the messages.
type partySchema struct{ party, account, ultimate schemaNode }

// buildPartySchema puts a party's name and address into the element role+partySuffix.
func buildPartySchema(role, partySuffix string) partySchema {
	address, account := pathPrefix(role+"/PstlAdr/"), pathPrefix(role+"Acct/")
	other := account + "Id/Othr/"
	number := other.newText("Id", maxAccountIDCharacters)
	scheme := newChoice(other.newText("SchmeNm/Cd", 4), other.newText("SchmeNm/Prtry", 35))
	writeMissingID := func(w *detailsWriter) bool {
		w.writeText("<Id><Othr><Id>", NotProvided, "</Id></Othr></Id>")
		return false // An account with neither an Id nor a proxy is omitted.
	}
	return partySchema{
		newSequence(role+partySuffix, newText("Nm", role+"/Nm", maxTextCharacters, nil),
			newSequence("PstlAdr", address.newText("StrtNm", 70), address.newText("BldgNb", 16),
				address.newText("PstCd", 16), address.newText("TwnNm", 35), address.newCode("Ctry", 2, countryPattern),
				address.newList("AdrLine", 70, 7))),
		newSequence(role+"Acct",
			newChoice(account.newCode("Id/IBAN", maxAccountIDCharacters, ibanPattern),
				requireChild(number, newSequence("Id/Othr", number, scheme, other.newText("Issr", 35))), writeMissingID),
			account.newText("Prxy/Id", 2048)),
		newText("Ultmt"+role+partySuffix+"/Nm", "Ultmt"+role+"/Nm", maxTextCharacters, nil),
	}
}

func buildAgentSchema(element string) schemaNode {
	bank := pathPrefix(element + "/FinInstnId/")
	clearing := bank + "ClrSysMmbId/"
	memberID := clearing.newText("MmbId", 35)
	system := newChoice(clearing.newText("ClrSysId/Cd", 5), clearing.newText("ClrSysId/Prtry", 35))
	return newSequence(element,
		newSequence("FinInstnId",
			newChoice(bank.newCode("BICFI", 11, bicPattern), newText("BICFI", string(bank)+"BIC", 11, bicPattern)),
			requireChild(memberID, newSequence("ClrSysMmbId", system, memberID)),
			bank.newCode("LEI", 20, leiPattern), bank.newText("Nm", maxTextCharacters), bank.newText("Othr/Id", 35)),
		requirePredecessor("FinInstnId", newText("BrnchId/Id", element+"/BrnchId/Id", 35, nil)))
}

// requirePredecessor omits node unless it directly follows element.
func requirePredecessor(element string, node schemaNode) schemaNode {
	_, end := formatTags(element)
	return func(w *detailsWriter) bool { return bytes.HasSuffix(w.Bytes(), []byte(end)) && node(w) }
}
