package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// MaxRequestBytes bounds the input of ParseRequest.
const MaxRequestBytes = maxPaymentBytes - 1

// Request is a message about earlier payments: pacs.028, pacs.002, pacs.004, camt.056 or camt.029.
type Request struct {
	messageType
	// ID is the MsgId, or the Id of the assignment.
	ID string
	// Actions has at least one element.
	Actions []Action
}

// Action is what a Request says about one payment.
type Action struct {
	// ID is the StsReqId, StsId, RtrId, CxlId or CxlStsId. Its default is the Request's ID, a slash and
	// the action's number, so it is the same when the message is repeated.
	ID           string
	HasDefaultID bool
	// References are those of the original payment.
	References
	// OriginalMessageID and OriginalMessageName are empty if the message omits them.
	OriginalMessageID, OriginalMessageName string
	// ClearingReference is the original's ClrSysRef, or empty.
	ClearingReference string
	// InstructedAgent has the identifiers of InstdAgt or of the assignee, as Party.Bank does, or none.
	InstructedAgent []string
	// Debtor and Creditor are those in OrgnlTxRef, which is optional.
	Debtor, Creditor NamedParty
	// OriginalAmounts has each amount that the message states for the original payment.
	OriginalAmounts []QuotedAmount
	// IsAccepted is the answer of a pacs.002 or a camt.029.
	IsAccepted bool
	// ReasonCode has four capital letters or digits. It is empty only for a pacs.028 and an acceptance.
	ReasonCode, ReasonText string
	// Amount is what a pacs.004 returns, as a decimal number without a sign or trailing zeros in its fraction.
	Amount, Currency string
}

type requestReader struct {
	*elementReader
	Request
	layout *requestLayout
	totals totals
}

// ParseRequest reads the message in data, which may have an envelope around its one Document.
func ParseRequest(data []byte) (*Request, error) {
	if len(data) > MaxRequestBytes {
		return nil, fmt.Errorf("the message has %d bytes, and the limit is %d: split it", len(data), MaxRequestBytes)
	}
	var r requestReader
	if err := parseElements(data, false, r.readDocument); err != nil {
		return nil, err
	}
	return &r.Request, nil
}

func (r *requestReader) readDocument(elements *elementReader) (err error) {
	r.elementReader = elements
	if r.messageType, err = r.readMessageType(); err != nil {
		return err
	}
	if r.layout = requestLayouts[r.Kind]; r.layout == nil {
		return fmt.Errorf("the message is a %s, expected one that refers to earlier payments", r.Name)
	}
	if _, err := r.findElement(kindSchemas[r.Kind].rootElement); err != nil {
		return err
	}
	r.rules, r.isInformational = r.layout.rules, true
	header, err := r.readLevel(r.layout.levels, fields{})
	if err != nil {
		return err
	}
	if len(r.Actions) == 0 && r.layout.allowsGroupOnly && header.getFirst(originalMessageIDPaths...) != "" {
		err = r.addAction(header)
	} else if len(r.Actions) == 0 {
		err = fmt.Errorf("the message has no element %s: list each payment in one", strings.Join(r.layout.levels, "/"))
	}
	return cmp.Or(err, r.totals.checkFields("the message", header), r.checkEnd())
}

// readLevel reads the current element, whose descendants at the path levels are actions. It returns its own fields.
func (r *requestReader) readLevel(levels []string, inherited fields) (fields, error) {
	addInherited := func(own fields) fields {
		merged := maps.Clone(inherited)
		maps.Copy(merged, own)
		return merged
	}
	if len(levels) == 0 {
		own, err := r.readFields("", nil)
		if err != nil {
			return nil, err
		}
		return own, r.addAction(addInherited(own))
	}
	initialCount := len(r.Actions)
	own, err := r.readFields(levels[0], func(header fields) error {
		_, err := r.readLevel(levels[1:], addInherited(header))
		return err
	})
	if err == nil && len(r.Actions) == initialCount && len(levels) < len(r.layout.levels) {
		err = fmt.Errorf("an element %s has no %s: list each payment in one", r.layout.levels[0], levels[0])
	}
	return own, err
}

func (r *requestReader) addAction(f fields) error {
	layout := r.layout
	r.ID = f[layout.messageIDPath]
	id := f[layout.idPath]
	if r.Kind == KindReturn && strings.EqualFold(id, NotProvided) {
		id = "" // The ID names the return, so a placeholder would make it a repeat of another one.
	}
	a := Action{
		ID:                cmp.Or(id, r.ID+"/"+strconv.Itoa(len(r.Actions)+1)),
		HasDefaultID:      id == "",
		References:        References{f["OrgnlInstrId"], f["OrgnlEndToEndId"], f["OrgnlTxId"], strings.ToLower(f["OrgnlUETR"])},
		OriginalMessageID: f.getFirst(originalMessageIDPaths...), OriginalMessageName: f.getFirst(originalMessageNamePaths...),
		ClearingReference: f[layout.clearingPath],
	}
	for index := 0; index < len(instructedAgentPaths) && len(a.InstructedAgent) == 0; index++ {
		a.InstructedAgent = f.listBankIdentifiers(&instructedAgentPaths[index])
	}
	var debtorErr, creditorErr error
	a.Debtor, debtorErr = f.parseNamedParty(&originalDebtorPaths)
	a.Creditor, creditorErr = f.parseNamedParty(&originalCreditorPaths)
	err := cmp.Or(f.checkPresent(layout.messageIDPath), layout.checkLengths(f), a.checkReferences(), debtorErr, creditorErr,
		a.parseAnswer(layout, f), a.parseReason(layout, f), a.parseAmount(layout, f), a.parseOriginalAmounts(f))
	if err != nil {
		return fmt.Errorf("transaction %d: %w", len(r.Actions)+1, err)
	}
	r.totals.addAmount(a.Amount)
	r.Actions = append(r.Actions, a)
	return nil
}

func (l *requestLayout) checkLengths(f fields) error {
	for _, path := range l.referencePaths {
		if utf8.RuneCountInString(f[path]) > maxReferenceCharacters {
			return fmt.Errorf("%s %.64q has more than %d characters", path, f[path], maxReferenceCharacters)
		}
	}
	return nil
}

func (a *Action) checkReferences() error {
	if a.UETR != "" && !IsUETR(a.UETR) {
		return fmt.Errorf("OrgnlUETR %.64q is not a version 4 UUID", a.UETR)
	}
	// A message about a return or a recall has the references of the payment too, whose status is not the answer.
	if kind := Kind(kindPattern.FindString(strings.ToLower(a.OriginalMessageName))); kind != "" && !kind.IsPayment() {
		return fmt.Errorf("OrgnlMsgNmId is %.35q, expected a pacs.008 or a pain.001: for the status of a return or a recall, "+
			"send it again", a.OriginalMessageName)
	}
	hasMessageID := a.OriginalMessageID != "" && !strings.EqualFold(a.OriginalMessageID, NotProvided)
	if a.RemovePlaceholders() == (References{}) && a.ClearingReference == "" && !hasMessageID {
		return errors.New("it names no payment: supply OrgnlUETR, OrgnlTxId, OrgnlEndToEndId or OrgnlMsgId")
	}
	return nil
}

// parseAnswer sets a.IsAccepted from the statuses of the transaction and of its group, which must agree.
func (a *Action) parseAnswer(layout *requestLayout, f fields) error {
	hasAnswer := len(layout.statusPaths) == 0
	for _, path := range layout.statusPaths {
		code := f[path]
		isAccepted := slices.Contains(layout.acceptingCodes, code)
		switch {
		case code == "" || (hasAnswer && slices.Contains(layout.mixedCodes, code)):
			continue
		case !isAccepted && code != layout.rejectingCode:
			return fmt.Errorf("%s is %.8q, expected %s to reject, or one of %v to accept", path, code, layout.rejectingCode, layout.acceptingCodes)
		case hasAnswer && isAccepted != a.IsAccepted:
			return fmt.Errorf("%s is %s, which contradicts the transaction's status", path, code)
		}
		hasAnswer, a.IsAccepted = true, isAccepted
	}
	if !hasAnswer {
		return f.checkPresent(layout.statusPaths...)
	}
	return nil
}

// parseReason takes the first code of the transaction, or else of its group.
func (a *Action) parseReason(layout *requestLayout, f fields) error {
	if a.IsAccepted || len(layout.reasonElements) == 0 {
		return nil
	}
	for _, element := range layout.reasonElements {
		code, _, _ := strings.Cut(f[element+reasonCodeSuffix], " ")
		if code != "" && !reasonCodePattern.MatchString(code) {
			return fmt.Errorf("%s %.8q is not a code of four capital letters or digits, such as AC04", element+reasonCodeSuffix, code)
		}
		texts := f.listValues(element+proprietaryReasonSuffix, element+reasonTextSuffix)
		// The versions of 2009 lack some of SEPA's codes, such as FRAD, which are then proprietary.
		if proprietary := f[element+proprietaryReasonSuffix]; code == "" && reasonCodePattern.MatchString(proprietary) {
			code, texts = proprietary, texts[1:]
		}
		if a.ReasonText = strings.Join(texts, " "); code != "" || a.ReasonText != "" {
			a.ReasonCode = cmp.Or(code, reasonNarrative)
			return nil
		}
	}
	a.ReasonCode = layout.defaultReasonCode
	return nil
}

func (a *Action) parseAmount(layout *requestLayout, f fields) error {
	path := layout.amountPath
	if path == "" {
		return nil
	} else if err := f.checkPresent(path, path+currencySuffix); err != nil {
		return err
	}
	value := parseDecimal(f[path])
	if value == nil || value.Sign() == 0 {
		return fmt.Errorf("%s %.48q is not a positive decimal number such as 1250.50", path, f[path])
	}
	precision, _ := value.FloatPrec()
	a.Amount, a.Currency = value.FloatString(precision), f[path+currencySuffix]
	return nil
}
