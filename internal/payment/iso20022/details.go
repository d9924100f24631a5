package iso20022

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// XML cannot contain these characters.
const (
	fieldTerminator = "\x00"
	// repeatSeparator separates the texts of a repeated element.
	repeatSeparator = "\x1f"
)

const (
	// repeatsSuffix follows the path of a repeated element in fields, for its texts with repeatSeparator.
	repeatsSuffix = "/@repeats"
	// causeKey is the key in Details of the reason for which they are unreadable.
	causeKey = "@cause"

	debtorCodeBase   = 32
	creditorCodeBase = 64
)

// Details map the path of an element in a credit transfer to its text.
type Details map[string]string

// detailPaths is indexed by the field codes in docs/formats-details.md. The ledger stores them, so they never change.
var detailPaths = buildDetailPaths()

func buildDetailPaths() []string {
	const partyPaths = `%/Nm Ultmt%/Nm %/PstlAdr/StrtNm %/PstlAdr/BldgNb %/PstlAdr/PstCd %/PstlAdr/TwnNm %/PstlAdr/Ctry
		%/PstlAdr/AdrLine %Acct/Id/IBAN %Acct/Id/Othr/Id %Acct/Id/Othr/SchmeNm/Cd %Acct/Id/Othr/SchmeNm/Prtry
		%Acct/Id/Othr/Issr %Acct/Prxy/Id %Agt/FinInstnId/BICFI %Agt/FinInstnId/BIC
		%Agt/FinInstnId/ClrSysMmbId/ClrSysId/Cd %Agt/FinInstnId/ClrSysMmbId/ClrSysId/Prtry
		%Agt/FinInstnId/ClrSysMmbId/MmbId %Agt/FinInstnId/LEI %Agt/FinInstnId/Nm %Agt/FinInstnId/Othr/Id %Agt/BrnchId/Id`
	paths := make([]string, creditorCodeBase)
	copy(paths[1:], strings.Fields(`MsgId PmtInfId PmtId/InstrId PmtId/EndToEndId PmtId/UETR PmtId/TxId
		RmtInf/Ustrd RmtInf/Strd/RfrdDocInf/Nb RmtInf/Strd/CdtrRefInf/Ref RmtInf/Strd/AddtlRmtInf AccptncDtTm`))
	copy(paths[debtorCodeBase:], strings.Fields(strings.ReplaceAll(partyPaths, "%", "Dbtr")))
	return append(paths, strings.Fields(strings.ReplaceAll(partyPaths, "%", "Cdtr"))...)
}

func isRepeatablePath(path string) bool {
	return strings.HasPrefix(path, "RmtInf/") || strings.HasSuffix(path, "/AdrLine")
}

// encodeDetails returns the plaintext of a payment's details.
func (f fields) encodeDetails() []byte {
	const typicalBytes = 512
	encoded := make([]byte, 0, typicalBytes)
	for code, path := range detailPaths {
		if text := f[path]; text != "" {
			if isRepeatablePath(path) {
				text = cmp.Or(f[path+repeatsSuffix], text)
			}
			encoded = append(append(append(encoded, byte(code)), text...), fieldTerminator...)
		}
	}
	return slices.Clone(encoded)
}

// DecodeDetails decodes Payment.Details. It skips unknown field codes.
func DecodeDetails(plaintext []byte) (Details, error) {
	details := Details{}
	for rest := string(plaintext); rest != ""; {
		field, tail, isTerminated := strings.Cut(rest, fieldTerminator)
		if !isTerminated || field == "" {
			return nil, errors.New("the details have an empty or unterminated field")
		}
		if code := int(field[0]); code < len(detailPaths) && detailPaths[code] != "" {
			details[detailPaths[code]] = field[1:]
		}
		rest = tail
	}
	return details, nil
}

func (d Details) getReferences() References {
	return References{d["PmtId/InstrId"], d["PmtId/EndToEndId"], d["PmtId/TxId"], d["PmtId/UETR"]}
}

// HasReference reports whether reference is one of the payment's own, in any Unicode normalization.
func (d Details) HasReference(reference string) bool {
	r := d.getReferences().RemovePlaceholders()
	return slices.ContainsFunc([]string{r.InstructionID, r.EndToEndID, r.TransactionID, r.UETR}, func(own string) bool {
		return own != "" && norm.NFC.String(own) == norm.NFC.String(reference)
	})
}

// NewUnreadableDetails returns details for which a statement shows only cause.
func NewUnreadableDetails(cause error) Details { return Details{causeKey: cause.Error()} }
