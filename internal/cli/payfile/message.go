package payfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"marlowe.example/marrow/internal/cli/iso20022"
	"marlowe.example/marrow/types"
)

// IDElements are the values of Options.IDElement.
var IDElements = []string{"EndToEndId", "InstrId", "TxId", "UETR"}

func (p *parser) readMessage(input io.Reader) (err error) {
	if p.Encoding != nil || p.DecimalSeparator == "," || p.AmountUnit == UnitMinor || p.Sheet != "" {
		return errors.New("the file is XML, to which --encoding, --decimal-separator, --amount-unit and --sheet do not apply")
	}
	p.problems.isXML = true
	p.file.Message, err = iso20022.Read(input, func(payment *iso20022.Payment) {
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
	transfer := types.Transfer{Memo: payment.Remittance}
	var idErr, currencyErr, dateErr, amountErr, fromErr, toErr error
	transfer.ID, idErr = p.selectID(payment.References)
	for _, code := range payment.Currencies {
		currencyErr = cmp.Or(currencyErr, p.checkCurrency(code))
	}
	if payment.NotBefore.After(p.Now) {
		dateErr = fmt.Errorf("the requested date %s is in the future, and a transfer settles at once: run the file then", payment.NotBefore.Format(time.RFC3339))
	}
	transfer.Amount, amountErr = parseAmount(strings.TrimSuffix(strings.TrimPrefix(payment.Amount, "+"), "."), ".", p.Decimals)
	transfer.To, toErr = p.Directory.resolveParty("creditor", payment.CreditorIdentifiers)
	if transfer.From, fromErr = p.Directory.resolveParty("debtor", payment.DebtorIdentifiers); fromErr != nil && p.IsSourceStated {
		transfer.From, fromErr = p.Source, nil
	}
	if payment.Err != nil || amountErr != nil || (currencyErr != nil && p.IsCurrencyFixed) {
		p.file.IsUnpayable = true
	}
	return transfer, cmp.Or(payment.Err, currencyErr, dateErr, idErr, amountErr, toErr, fromErr)
}

func (p *parser) selectID(references iso20022.References) (id string, err error) {
	switch p.IDElement {
	case "InstrId":
		id = references.InstructionID
	case "TxId":
		id = references.TransactionID
	case "UETR":
		id = references.UETR
	default:
		if id = references.EndToEndID; strings.EqualFold(id, iso20022.NotProvided) {
			// An InstrId need not be unique across messages.
			id = cmp.Or(references.UETR, references.TransactionID)
		}
	}
	if id == "" || strings.EqualFold(id, iso20022.NotProvided) {
		return "", fmt.Errorf("%s is missing or %s, and only a unique id prevents a second payment: "+
			"supply one, or select another element with --id-element", cmp.Or(p.IDElement, IDElements[0]), iso20022.NotProvided)
	}
	return id, checkID(id)
}
