package payment

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/legacy"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

var byteOrderMarks = [][]byte{[]byte("\ufeff"), {0xff, 0xfe}, {0xfe, 0xff}}

// messageConverter converts the payments of one message to transfers.
type messageConverter struct {
	Options
	file *File
	// firstCurrency is the first currency code in the message.
	firstCurrency string
}

func readMessage(input *bufio.Reader, options Options) (*File, error) {
	if options.Encoding != nil || options.DecimalSeparator == "," || options.AmountUnit == table.UnitMinor ||
		options.Sheet != "" {
		return nil, errors.New("the file is XML, to which --encoding, --decimal-separator, --amount-unit and " +
			"--sheet do not apply")
	}
	prefix, _ := input.Peek(input.Buffered()) // Buffered bytes cannot fail.
	hasByteOrderMark := slices.ContainsFunc(byteOrderMarks,
		func(mark []byte) bool { return bytes.HasPrefix(prefix, mark) })
	f, problems := new(File), table.RowErrors{IsMessage: true}
	converter := &messageConverter{Options: options, file: f}
	message, err := iso20022.Read(table.DecodeText(input, nil), hasByteOrderMark, func(payment *iso20022.Payment) {
		transfer, err := converter.convertPayment(payment)
		f.Transfers, f.RowNumbers = append(f.Transfers, transfer), append(f.RowNumbers, len(f.Transfers)+1)
		f.Details = append(f.Details, payment.Details)
		f.legacyPayments = append(f.legacyPayments, legacy.NewPayment(payment))
		if err != nil {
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

func (c *messageConverter) convertPayment(payment *iso20022.Payment) (types.Transfer, error) {
	var currencyErr, dateErr error
	for _, code := range payment.Currencies {
		currencyErr, c.firstCurrency = cmp.Or(currencyErr, c.CheckCurrency(code)), cmp.Or(c.firstCurrency, code)
		if (currencyErr != nil && c.IsCurrencyFixed) || !strings.EqualFold(code, c.firstCurrency) {
			c.file.IsUnpayable = true
		}
	}
	if payment.NotBefore.After(c.Now) {
		dateErr = fmt.Errorf("the requested date %s is in the future, and a transfer settles at once: "+
			"run the file then", payment.NotBefore.Format(time.RFC3339))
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
	decodingErr := table.CheckDecoded(i.ID, payment.Remittance)
	if cmp.Or(payment.Err, idErr, amountErr, decodingErr) != nil || amount == 0 {
		c.file.IsUnpayable = true
	}
	return transfer, cmp.Or(decodingErr, payment.Err, currencyErr, idErr, amountErr, dateErr, toErr, fromErr,
		c.CheckTransfer(&transfer))
}
