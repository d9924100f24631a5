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
	ID     string `xml:"Id>Othr>Id"`
	Issuer string `xml:"Id>Othr>Issr,omitempty"`
}

// statementAccount is the account of a Stmt. Its servicer is the network.
type statementAccount struct {
	cashAccount
	Currency     string `xml:"Ccy"`
	OwnerName    string `xml:"Ownr>Nm"`
	ServicerName string `xml:"Svcr>FinInstnId>Nm"`
	ServicerID   string `xml:"Svcr>FinInstnId>Othr>Id"`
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
	Reference   string           `xml:"AcctSvcrRef"`
	Code        *transactionCode `xml:"BkTxCd>Domn"`
	Kind        string           `xml:"BkTxCd>Prtry>Cd"`
	Details     entryDetails     `xml:"NtryDtls>TxDtls"`
}

type entryDetails struct {
	InstructionID string      `xml:"Refs>InstrId,omitempty"`
	EndToEndID    string      `xml:"Refs>EndToEndId"`
	UETR          string      `xml:"Refs>UETR,omitempty"`
	DebtorName    string      `xml:"RltdPties>Dbtr>Pty>Nm"`
	Debtor        cashAccount `xml:"RltdPties>DbtrAcct"`
	CreditorName  string      `xml:"RltdPties>Cdtr>Pty>Nm"`
	Creditor      cashAccount `xml:"RltdPties>CdtrAcct"`
	Memo          *string     `xml:"RmtInf>Ustrd"`
	ReturnReason  *string     `xml:"RtrInf>Rsn>Cd"`
	LongID        string      `xml:"AddtlTxInf,omitempty"`
}

// newStatementEntry returns the debit or the credit side of entry. returnedID is as in AddEntry.
func newStatementEntry(
	entry *apitypes.Entry, value amount, indicator, returnedID string, zone *time.Location,
) *statementEntry {
	bookingTime := entry.BlockTime.In(zone)
	e := &statementEntry{
		Amount: value, Indicator: indicator, Status: "BOOK", BookingTime: bookingTime, ValueDate: bookingTime.Format(time.DateOnly),
		Reference: entry.Cursor, Kind: string(entry.Kind),
		Details: entryDetails{
			EndToEndID: entry.ID, DebtorName: entry.From.Member, Debtor: newCashAccount(entry.From),
			CreditorName: entry.To.Member, Creditor: newCashAccount(entry.To),
		},
	}
	if indicator == indicatorCredit && entry.From.Member == entry.To.Member {
		e.Reference += "-C" // The member has the debit too, and importers drop a repeated reference.
	}
	if entry.Memo != "" {
		e.Details.Memo = &entry.Memo
	}
	if entry.Kind == types.EntryTransfer {
		e.describeTransfer(entry.ID, returnedID)
	}
	if id := e.Details.EndToEndID; id == "" || utf8.RuneCountInString(id) > maxReferenceCharacters {
		e.Details.EndToEndID, e.Details.LongID = NotProvided, id
		if uetrPattern.MatchString(id) {
			e.Details.UETR = id
		}
	}
	return e
}

// describeTransfer codes e as a received or issued book transfer, or as a return, which cites the original's ID.
func (e *statementEntry) describeTransfer(id, returnedID string) {
	e.Code = &transactionCode{Domain: "PMNT", Family: "RCDT", Subfamily: "BOOK"}
	isReturn := returnedID != ""
	// A return has the family of its original, which went in the other direction.
	if (e.Indicator == indicatorDebit) != isReturn {
		e.Code.Family = "ICDT"
	}
	if isReturn {
		const reasonNotSpecified = "MS02"
		e.Code.Subfamily, e.Details.ReturnReason = "RRTN", new(reasonNotSpecified)
		e.Details.InstructionID, e.Details.EndToEndID = formatReference(id), returnedID
	}
}
