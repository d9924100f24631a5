package iso20022

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"marlowe.example/marrow/client/details"
)

const (
	maxReferenceCharacters = 35
	// maxInheritedBytes bounds a text that is processed again for each payment.
	maxInheritedBytes = 1 << 10
)

var uetrPattern = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)

// IsUETR reports whether text has the form of a UETR.
func IsUETR(text string) bool { return uetrPattern.MatchString(text) }

// References are the content of a payment's PmtId.
type References struct {
	InstructionID string `json:"instr_id,omitzero"`
	EndToEndID    string `json:"end_to_end_id,omitzero"`
	TransactionID string `json:"tx_id,omitzero"`
	UETR          string `json:"uetr,omitzero"`
}

// RemovePlaceholders returns r with "" for each reference that is NotProvided.
func (r References) RemovePlaceholders() References {
	for _, reference := range []*string{&r.InstructionID, &r.EndToEndID, &r.TransactionID, &r.UETR} {
		if strings.EqualFold(*reference, NotProvided) {
			*reference = ""
		}
	}
	return r
}

// Payment is one CdtTrfTxInf element, with what it inherits from its batch or message.
type Payment struct {
	References
	LineNumber int
	// MessageID is the MsgId, and CreationText the CreDtTm as the message spells it.
	MessageID, CreationText string
	// Amount is an xs:decimal.
	Amount string
	// Currencies are those of the amount and, if stated, of the accounts and the total.
	Currencies       []string
	Debtor, Creditor Party
	// IsInterbank is set if the message settles between the parties' banks.
	IsInterbank bool
	// IsInstant and AcceptanceText are those of PaymentSummary.
	IsInstant      bool
	AcceptanceText string
	Remittance     string
	// Details are the encoded parties, references and remittance texts.
	Details []byte
	// Parties are the parties' accounts and names, and Dates the requested dates, as the message spells them.
	Parties, Dates []string
	// ExtraDigest covers what identifies the payment besides its References, Parties, Dates and Remittance.
	// It is empty if nothing else does.
	ExtraDigest string
	// CreationTime is that of the message, and NotBefore the requested date. Each is zero if it is absent.
	// ParseDates sets them, and HasCreationOffset if CreationText states its offset from UTC.
	CreationTime, NotBefore time.Time
	HasCreationOffset       bool
	// Err is set if the payment is invalid or asks for something that a transfer cannot do.
	Err error
}

func newPayment(d messageType, parent, own fields) *Payment {
	instrument := cmp.Or(own.getFirst(instrumentPaths...), parent.getFirst(instrumentPaths...))
	inheritanceErr := own.inheritFields(parent)
	amountPath, otherAmountPath := "Amt/InstdAmt", "IntrBkSttlmAmt"
	p := &Payment{References: References{InstructionID: own["PmtId/InstrId"], EndToEndID: own["PmtId/EndToEndId"]}}
	if p.IsInterbank = d.isInterbank(); p.IsInterbank {
		amountPath, otherAmountPath, p.TransactionID = otherAmountPath, amountPath, own["PmtId/TxId"]
	} else {
		own.markUnsupported("PmtId/TxId")
	}
	own.markUnsupported(otherAmountPath)
	if !own.hasElement("IntrmyAgt1") {
		own.markUnsupported("IntrmyAgt2", "IntrmyAgt3")
	}
	if d.hasUETR() {
		p.UETR = own["PmtId/UETR"]
	} else {
		own.markUnsupported("PmtId/UETR")
	}
	p.Amount, p.IsInstant, p.AcceptanceText = own[amountPath], instrument == instantCode, own[acceptancePath]
	p.Currencies = own.listValues(amountPath+"/@Ccy", "DbtrAcct/Ccy", "CdtrAcct/Ccy", "TtlIntrBkSttlmAmt/@Ccy")
	var debtorErr, creditorErr error
	p.Debtor, debtorErr = own.parseParty(&debtorPaths)
	p.Creditor, creditorErr = own.parseParty(&creditorPaths)
	p.Parties, p.Dates = own.listParties(&p.Debtor, &p.Creditor), own.listValues(datePaths...)
	p.MessageID, p.CreationText = own["MsgId"], own["CreDtTm"]
	p.Remittance = own.formatRemittance()
	p.ExtraDigest = own.computeExtraDigest(p)
	p.Details = own.encodeDetails()
	p.Err = cmp.Or(own.checkSupported(), inheritanceErr, own.checkPresent(amountPath, amountPath+"/@Ccy"),
		p.checkSyntax(own), debtorErr, creditorErr, p.Creditor.checkIdentified())
	return p
}

// inheritFields adds the fields of the batch or the group header, and fails if the payment contradicts one.
func (f fields) inheritFields(parent fields) error {
	var conflicts []string
	for _, agent := range []*agentPaths{&debtorPaths.agents[0], &creditorPaths.agents[0]} {
		if f.hasElement(agent.element) && parent.hasElement(agent.element) &&
			!slices.Equal(f.listBankIdentifiers(agent), parent.listBankIdentifiers(agent)) {
			conflicts = append(conflicts, agent.element)
		}
	}
	for path, text := range parent {
		if own, isPresent := f[path]; len(text) > maxInheritedBytes {
			return fmt.Errorf("the element %s of a header exceeds the limit of %d bytes", path, maxInheritedBytes)
		} else if !isPresent {
			f[path] = text
		} else if own != text && !slices.Contains(overridablePaths, path) && !strings.HasPrefix(path, digestKeyPrefix) {
			conflicts = append(conflicts, path)
		}
	}
	if len(conflicts) > 0 {
		return fmt.Errorf("the element %s differs between the payment and its header", slices.Min(conflicts))
	}
	return nil
}

// markUnsupported makes checkSupported fail if one of paths is present.
func (f fields) markUnsupported(paths ...string) {
	if index := slices.IndexFunc(paths, f.hasElement); index >= 0 {
		f[unsupportedKey] = paths[index]
	}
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
	if path := f[unsupportedKey]; path != "" {
		return fmt.Errorf("the element %.100s is not supported, and may change whether, whom or how much to pay", path)
	}
	for _, supported := range supportedCodes {
		if code, isPresent := f[supported.path]; isPresent && !slices.Contains(supported.codes, code) {
			return fmt.Errorf("the element %s is %.8q, expected one of %q", supported.path, code, supported.codes)
		}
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
	if len(p.Details) > details.MaxPlaintextBytes {
		return fmt.Errorf("the parties, references and remittance texts exceed %d bytes", details.MaxPlaintextBytes)
	}
	if !isDecimal(p.Amount) {
		return fmt.Errorf("amount %.48q is not a decimal number such as 1250.50", p.Amount)
	}
	return nil
}

// ParseDates reads CreationText and Dates. A text without an offset is in zone.
func (p *Payment) ParseDates(zone *time.Location) error {
	p.CreationTime, p.HasCreationOffset, _ = parseDate(p.CreationText, zone) // An invalid time is as uninformative as none.
	for _, text := range p.Dates {
		date, _, err := parseDate(text, zone)
		if err != nil {
			return err
		}
		if date.After(p.NotBefore) {
			p.NotBefore = date
		}
	}
	return nil
}

func parseDate(text string, zone *time.Location) (_ time.Time, hasOffset bool, _ error) {
	layouts := [...]string{time.DateOnly, "2006-01-02Z07:00"}
	if strings.Contains(text, "T") {
		layouts = [...]string{time.RFC3339, "2006-01-02T15:04:05"}
	}
	for _, layout := range layouts {
		if date, err := time.ParseInLocation(layout, text, zone); err == nil {
			return date, strings.HasSuffix(layout, "Z07:00"), nil
		}
	}
	return time.Time{}, false, fmt.Errorf("the requested date (ReqdExctnDt or IntrBkSttlmDt) %.40q is not a date such as 2027-01-31", text)
}
