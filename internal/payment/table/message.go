package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

func (p *parser) readMessage(input io.Reader) (err error) {
	if p.Encoding != nil || p.DecimalSeparator == "," || p.AmountUnit == UnitMinor || p.Sheet != "" {
		return errors.New("the file is XML, to which --encoding, --decimal-separator, --amount-unit and --sheet do not apply")
	}
	p.problems.isXML, p.fallbackIDs = true, map[string]bool{}
	p.file.Message, err = iso20022.Read(input, p.hasByteOrderMark, func(payment *iso20022.Payment) {
		transfer, err := p.convertPayment(payment)
		if err != nil {
			err = fmt.Errorf("line %d, id %.64q: %w", payment.LineNumber, transfer.ID, err)
		}
		p.addTransfer(len(p.file.Transfers)+1, transfer, err)
	})
	p.file.IsUnpayable = p.file.IsUnpayable || err != nil
	return err
}

func (p *parser) convertPayment(payment *iso20022.Payment) (types.Transfer, error) {
	var currencyErr, dateErr error
	for _, code := range payment.Currencies {
		currencyErr, p.firstCurrency = cmp.Or(currencyErr, p.checkCurrency(code)), cmp.Or(p.firstCurrency, code)
		if (currencyErr != nil && p.IsCurrencyFixed) || !strings.EqualFold(code, p.firstCurrency) {
			p.file.IsUnpayable = true
		}
	}
	if payment.NotBefore.After(p.Now) {
		dateErr = fmt.Errorf("the requested date %s is in the future, and a transfer settles at once: run the file then",
			payment.NotBefore.Format(time.RFC3339))
	}
	amount, amountErr := parseAmount(strings.TrimSuffix(strings.TrimPrefix(payment.Amount, "+"), "."), ".", p.Decimals)
	creditor, toErr := p.Directory.resolveParty(&payment.Creditor, payment.IsInterbank)
	debtor, fromErr := p.resolveDebtor(payment)
	identity := newIdentity(payment, creditor.isPooled || debtor.isPooled)
	p.file.identities = append(p.file.identities, identity)
	id, idErr := p.assignID(&identity)
	// With the tag as the memo, the ledger refuses another payment that reuses the ID.
	transfer := types.Transfer{ID: id, From: debtor.Account, To: creditor.Account, Amount: amount, Memo: identity.tag}
	decodingErr := checkDecoded(types.Transfer{ID: id, Memo: identity.remittance})
	if cmp.Or(payment.Err, idErr, amountErr, decodingErr) != nil || amount == 0 {
		p.file.IsUnpayable = true
	}
	return transfer, cmp.Or(decodingErr, payment.Err, currencyErr, idErr, amountErr, dateErr, toErr, fromErr)
}
