package payment

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/legacy"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// messageConverter converts the payments of one message to transfers.
type messageConverter struct {
	Options
	file *File
	// firstCurrency is the first currency code in the message.
	firstCurrency string
	// isExportDigestUsed has the results of identity.ListExportDigests so far.
	isExportDigestUsed map[string]bool
}

// ParseMessage is Read for an ISO 20022 message in memory. It is several times faster for a small one.
func ParseMessage(data []byte, options Options) (*File, error) {
	return readMessage(iso20022.Parse, data, options)
}

func readMessage[Input any](read func(Input, func(*iso20022.Payment)) (*iso20022.Message, error), input Input, options Options) (*File, error) {
	if options.Encoding != nil || options.DecimalSeparator == "," || options.AmountUnit == table.UnitMinor ||
		options.Sheet != "" {
		return nil, errors.New("the file is XML, to which --encoding, --decimal-separator, --amount-unit and " +
			"--sheet do not apply")
	}
	f, problems := new(File), table.RowErrors{IsMessage: true}
	converter := &messageConverter{Options: options, file: f, isExportDigestUsed: map[string]bool{}}
	message, err := read(input, func(payment *iso20022.Payment) {
		transfer, err := converter.convertPayment(payment)
		f.recordIfUndated(payment)
		f.Transfers, f.RowNumbers = append(f.Transfers, transfer), append(f.RowNumbers, len(f.Transfers)+1)
		f.Details = append(f.Details, payment.Details)
		f.legacyPayments = append(f.legacyPayments, legacy.NewPayment(payment))
		if err != nil {
			f.RefusePayment(len(f.Transfers)-1, err)
			problems.Add(len(f.Transfers), fmt.Errorf("line %d, id %.64q: %w", payment.LineNumber, transfer.ID, err))
		}
	})
	f.Message, f.IsUnpayable = message, f.IsUnpayable || err != nil
	switch err = errors.Join(problems.Err(), err); {
	case message == nil:
		return nil, err
	case err != nil:
		return f, err
	}
	return f, options.CheckTotal(f.Transfers)
}

// recordIfUndated takes the payment that follows f.Transfers.
func (f *File) recordIfUndated(payment *iso20022.Payment) {
	// A date that is this much older than its message can be a constant, such as 1999-01-01 for "at once".
	const maxDateAge = 27 * 24 * time.Hour
	isDated := len(payment.Dates) > 0 && payment.CreationTime.Sub(payment.NotBefore) <= maxDateAge
	if isDated || payment.RemovePlaceholders().UETR != "" {
		return
	} else if f.UndatedCreationTimes == nil {
		f.UndatedCreationTimes = map[int]time.Time{}
	}
	f.UndatedCreationTimes[len(f.Transfers)] = payment.CreationTime
}

// isAcceptedInstantPayment reports whether payment is due at once, whatever its IntrBkSttlmDt. That is a business day,
// which can be tomorrow or, on a weekend, Monday.
func (c *messageConverter) isAcceptedInstantPayment(payment *iso20022.Payment) bool {
	const maxClockOffset = time.Minute
	summary := iso20022.PaymentSummary{AcceptanceText: payment.AcceptanceText}
	acceptanceTime, err := summary.ParseAcceptanceTime()
	return payment.IsInterbank && payment.IsInstant && err == nil && acceptanceTime.Before(c.Now.Add(maxClockOffset))
}

func (c *messageConverter) convertPayment(payment *iso20022.Payment) (types.Transfer, error) {
	var currencyErr, dateErr error
	syntaxErr := cmp.Or(payment.Err, payment.ParseDates(cmp.Or(c.TimeZone, time.Local)))
	for _, code := range payment.Currencies {
		currencyErr, c.firstCurrency = cmp.Or(currencyErr, c.CheckCurrency(code)), cmp.Or(c.firstCurrency, code)
		if (currencyErr != nil && c.IsCurrencyFixed) || !strings.EqualFold(code, c.firstCurrency) {
			c.file.IsUnpayable = true
		}
	}
	if payment.NotBefore.After(c.Now) && !c.isAcceptedInstantPayment(payment) {
		dateErr = fmt.Errorf("the requested date %s is in the future, and a transfer settles at once: "+
			"send it then", payment.NotBefore.Format(time.RFC3339))
	}
	var statedSource types.Account
	if c.IsSourceStated {
		statedSource = c.Source
	}
	amountText := strings.TrimSuffix(strings.TrimPrefix(payment.Amount, "+"), ".")
	amount, amountErr := table.ParseAmount(amountText, ".", c.Decimals)
	to, toErr := c.Directory.ResolveCreditor(payment)
	from, fromErr := c.Directory.ResolveDebtor(payment, statedSource)
	i, idErr := identity.DeriveIdentity(payment, amount)
	transfer := types.Transfer{ID: i.ID, SecondaryIDs: i.SecondaryIDs, From: from, To: to, Amount: amount, Memo: i.Memo}
	if idErr == nil {
		c.addExportIDs(payment, &transfer)
	}
	decodingErr := table.CheckDecoded(i.ID, payment.Remittance)
	if cmp.Or(syntaxErr, idErr, amountErr, decodingErr) != nil || amount == 0 {
		c.file.IsUnpayable = true
	}
	return transfer, cmp.Or(decodingErr, syntaxErr, currencyErr, idErr, amountErr, dateErr, toErr, fromErr,
		c.CheckTransfer(&transfer))
}
