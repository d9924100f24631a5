package iso20022

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// Limits of the camt.053 schema.
const (
	maxAccountIDCharacters = 34
	maxAmountDecimals      = 5
	maxAmountDigits        = 18
)

const (
	indicatorCredit = "CRDT"
	indicatorDebit  = "DBIT"
)

type amount struct {
	Currency string `xml:"Ccy,attr"`
	Value    string `xml:",chardata"`
}

// newAmount never rounds value, which is in the syntax of types.FormatAmount.
func newAmount(currency, value string) (amount, error) {
	whole, fraction, _ := strings.Cut(value, ".")
	if fraction = strings.TrimRight(fraction, "0"); len(fraction) > maxAmountDecimals || len(whole+fraction) > maxAmountDigits {
		return amount{}, fmt.Errorf("amount %s exceeds the %d decimals or %d digits of camt.053: use another format", value, maxAmountDecimals, maxAmountDigits)
	}
	return amount{currency, value}, nil
}

type cashAccount struct {
	ID       string `xml:"Id>Othr>Id"`
	Issuer   string `xml:"Id>Othr>Issr,omitempty"`
	Currency string `xml:"Ccy,omitempty"`
}

// newCashAccount splits an account that is too long for one element into its number and its member.
func newCashAccount(account types.Account) cashAccount {
	if id := account.String(); len(id) <= maxAccountIDCharacters {
		return cashAccount{ID: id}
	}
	return cashAccount{ID: strconv.FormatUint(uint64(account.Number), 10), Issuer: account.Member}
}

type transactionCode struct {
	Domain    string `xml:"Cd"`
	Family    string `xml:"Fmly>Cd"`
	Subfamily string `xml:"Fmly>SubFmlyCd"`
}

type statementEntry struct {
	Amount      amount           `xml:"Amt"`
	Indicator   string           `xml:"CdtDbtInd"`
	Status      string           `xml:"Sts>Cd"`
	BookingTime time.Time        `xml:"BookgDt>DtTm"`
	ValueDate   string           `xml:"ValDt>Dt"`
	Cursor      string           `xml:"AcctSvcrRef"`
	Code        *transactionCode `xml:"BkTxCd>Domn"`
	Kind        string           `xml:"BkTxCd>Prtry>Cd"`
	Details     entryDetails     `xml:"NtryDtls>TxDtls"`
}

type entryDetails struct {
	InstructionID string      `xml:"Refs>InstrId,omitempty"`
	EndToEndID    string      `xml:"Refs>EndToEndId"`
	Debtor        cashAccount `xml:"RltdPties>DbtrAcct"`
	Creditor      cashAccount `xml:"RltdPties>CdtrAcct"`
	Memo          *string     `xml:"RmtInf>Ustrd"`
	ReturnReason  *string     `xml:"RtrInf>Rsn>Cd"`
	LongID        string      `xml:"AddtlTxInf,omitempty"`
}

// newStatementEntry returns the debit or the credit side of entry.
func newStatementEntry(entry *apitypes.Entry, value amount, indicator string, zone *time.Location) *statementEntry {
	bookingTime := entry.BlockTime.In(zone)
	e := &statementEntry{
		Amount: value, Indicator: indicator, Status: "BOOK", BookingTime: bookingTime, ValueDate: bookingTime.Format(time.DateOnly),
		Cursor: entry.Cursor, Kind: string(entry.Kind),
		Details: entryDetails{EndToEndID: entry.ID, Debtor: newCashAccount(entry.From), Creditor: newCashAccount(entry.To)},
	}
	if entry.Memo != "" {
		e.Details.Memo = &entry.Memo
	}
	if entry.Kind == types.EntryTransfer {
		e.describeTransfer(&types.Transfer{ID: entry.ID, To: entry.To, Memo: entry.Memo})
	}
	if id := e.Details.EndToEndID; id == "" || utf8.RuneCountInString(id) > maxReferenceCharacters {
		e.Details.EndToEndID, e.Details.LongID = NotProvided, id
	}
	return e
}

// describeTransfer codes e as a received or issued book transfer, or as a return, which cites the original's ID.
func (e *statementEntry) describeTransfer(transfer *types.Transfer) {
	e.Code = &transactionCode{Domain: "PMNT", Family: "RCDT", Subfamily: "BOOK"}
	originalID, isReturn := transfer.ParseReturn()
	// A return has the family of its original, which went in the other direction.
	if (e.Indicator == indicatorDebit) != isReturn {
		e.Code.Family = "ICDT"
	}
	if isReturn {
		const reasonNotSpecified = "MS02"
		e.Code.Subfamily, e.Details.ReturnReason = "RRTN", new(reasonNotSpecified)
		e.Details.InstructionID, e.Details.EndToEndID = formatReference(transfer.ID), originalID
	}
}
