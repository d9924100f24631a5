package iso20022

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

const maxReferenceCharacters = 35

// The paths of the elements that determine a payment.
var (
	referencePaths = []string{"PmtId/InstrId", "PmtId/EndToEndId", "PmtId/TxId"}
	debtorPaths    = listIdentifierPaths("Dbtr")
	creditorPaths  = listIdentifierPaths("Cdtr")
	datePaths      = []string{"ReqdExctnDt", "ReqdExctnDt/Dt", "ReqdExctnDt/DtTm", "IntrBkSttlmDt"}
	// unsupportedPaths ask for a currency conversion, a cheque or a time window.
	unsupportedPaths = []string{"Amt/EqvtAmt", "ChqInstr", "SttlmTmReq/FrTm", "SttlmTmReq/RjctTm"}

	// usedPaths maps each path to itself, so that a lookup by bytes allocates nothing.
	usedPaths = indexPaths(referencePaths, debtorPaths, creditorPaths, datePaths, unsupportedPaths, []string{
		"MsgId", "PmtInfId", "NbOfTxs", "CtrlSum", "TtlIntrBkSttlmAmt", "PmtMtd", "PmtId/UETR",
		"Amt/InstdAmt", "IntrBkSttlmAmt", "DbtrAcct/Ccy", "CdtrAcct/Ccy",
		"RmtInf/Ustrd", "RmtInf/Strd/CdtrRefInf/Ref", "RmtInf/Strd/RfrdDocInf/Nb",
	})

	uetrPattern = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)
)

// listIdentifierPaths returns the paths that identify a party's account, and then its bank.
func listIdentifierPaths(party string) []string {
	account, agent := party+"Acct/Id/", party+"Agt/FinInstnId/"
	return []string{account + "IBAN", account + "Othr/Id", agent + "BIC", agent + "BICFI", agent + "ClrSysMmbId/MmbId"}
}

func indexPaths(groups ...[]string) map[string]string {
	index := map[string]string{}
	for _, path := range slices.Concat(groups...) {
		index[path] = path
	}
	return index
}

// References are the content of a payment's PmtId. The tags are those of a status report.
type References struct {
	InstructionID string `xml:"OrgnlInstrId,omitempty"`
	EndToEndID    string `xml:"OrgnlEndToEndId,omitempty"`
	TransactionID string `xml:"OrgnlTxId,omitempty"`
	UETR          string `xml:"OrgnlUETR,omitempty"`
}

// Payment is one CdtTrfTxInf element, with what it inherits from its batch or message.
type Payment struct {
	References
	LineNumber int
	// Amount is an xs:decimal.
	Amount string
	// Currencies are those of the amount and, if stated, of the accounts and the total.
	Currencies []string
	// DebtorIdentifiers and CreditorIdentifiers name the account, and then its bank.
	DebtorIdentifiers, CreditorIdentifiers []string
	Remittance                             string
	// NotBefore is the requested date. A date without a zone is in the local one.
	NotBefore time.Time
	// Err is set if the payment is invalid or asks for something that a transfer cannot do.
	Err error
}

func newPayment(d definition, parent, own fields) *Payment {
	for path, text := range parent {
		if _, isPresent := own[path]; !isPresent {
			own[path] = text
		}
	}
	amountPath := "Amt/InstdAmt"
	p := &Payment{References: References{InstructionID: own["PmtId/InstrId"], EndToEndID: own["PmtId/EndToEndId"]}}
	if d.isInterbank {
		amountPath, p.TransactionID = "IntrBkSttlmAmt", own["PmtId/TxId"]
	}
	if d.hasUETR {
		p.UETR = own["PmtId/UETR"]
	}
	p.Amount = own[amountPath]
	p.Currencies = own.listValues(amountPath+"/@Ccy", "DbtrAcct/Ccy", "CdtrAcct/Ccy", "TtlIntrBkSttlmAmt/@Ccy")
	p.DebtorIdentifiers, p.CreditorIdentifiers = own.listValues(debtorPaths...), own.listValues(creditorPaths...)
	p.Remittance = cmp.Or(strings.Join(own.listValues("RmtInf/Strd/CdtrRefInf/Ref", "RmtInf/Ustrd"), " "), own["RmtInf/Strd/RfrdDocInf/Nb"])
	p.Err = cmp.Or(own.checkSupported(), own.checkPresent(amountPath, amountPath+"/@Ccy"), p.checkSyntax(own), p.parseDates(own))
	return p
}

func (f fields) listValues(paths ...string) (values []string) {
	for _, path := range paths {
		if value := f[path]; value != "" {
			values = append(values, value)
		}
	}
	return values
}

func (f fields) checkSupported() error {
	for _, path := range unsupportedPaths {
		if _, isPresent := f[path]; isPresent {
			return fmt.Errorf("the element %s is not supported: a transfer settles at once, in the network's currency", path)
		}
	}
	if method := cmp.Or(f["PmtMtd"], "TRF"); method != "TRF" && method != "TRA" {
		return fmt.Errorf("the payment method PmtMtd is %.8q, expected TRF or TRA", method)
	}
	return nil
}

func (p *Payment) checkSyntax(own fields) error {
	for _, path := range referencePaths {
		if utf8.RuneCountInString(own[path]) > maxReferenceCharacters {
			return fmt.Errorf("%s %.64q has more than %d characters", path, own[path], maxReferenceCharacters)
		}
	}
	if p.UETR != "" && !uetrPattern.MatchString(p.UETR) {
		return fmt.Errorf("UETR %.64q is not a version 4 UUID in lower case", p.UETR)
	}
	if parseDecimal(p.Amount) == nil {
		return fmt.Errorf("amount %.48q is not a decimal number such as 1250.50", p.Amount)
	}
	return nil
}

func (p *Payment) parseDates(own fields) error {
	for _, text := range own.listValues(datePaths...) {
		date, err := parseDate(text)
		if err != nil {
			return err
		}
		if date.After(p.NotBefore) {
			p.NotBefore = date
		}
	}
	return nil
}

func parseDate(text string) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, "2006-01-02Z07:00", time.RFC3339, "2006-01-02T15:04:05"} {
		if date, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return date, nil
		}
	}
	return time.Time{}, fmt.Errorf("the requested date (ReqdExctnDt or IntrBkSttlmDt) %.40q is not a date such as 2027-01-31", text)
}
