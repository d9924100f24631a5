package iso20022

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// Limits of the schemas.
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
		return amount{}, fmt.Errorf("amount %s exceeds the %d decimals or %d digits of ISO 20022: use another format", value, maxAmountDecimals, maxAmountDigits)
	}
	return amount{currency, value}, nil
}

type cashAccount struct {
	ID, Issuer string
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
	// LedgerTransfer has the accounts and the ID, if Details are the payer's claim.
	LedgerTransfer string `xml:"AddtlNtryInf,omitempty"`
}

type entryDetails struct {
	// Elements are those from Refs to RmtInf.
	Elements     []byte  `xml:",innerxml"`
	ReturnReason *string `xml:"RtrInf>Rsn>Cd"`
	Notes        string  `xml:"AddtlTxInf,omitempty"`
}

// newStatementEntry returns the debit or the credit side of entry.
func newStatementEntry(
	entry *apitypes.Entry, value amount, indicator string, details entryDetails, zone *time.Location,
) *statementEntry {
	bookingTime := entry.BlockTime.In(zone)
	e := &statementEntry{
		Amount: value, Indicator: indicator, Status: "BOOK", BookingTime: bookingTime, ValueDate: bookingTime.Format(time.DateOnly),
		Reference: entry.Cursor, Kind: string(entry.Kind), Details: details,
	}
	if indicator == indicatorCredit && entry.From.Member == entry.To.Member {
		e.Reference += "-C" // The member has the debit too, and importers drop a repeated reference.
	}
	if entry.Kind == types.EntryTransfer {
		e.setTransferCode()
	}
	if entry.Details != "" {
		e.LedgerTransfer = entry.From.String() + " " + entry.To.String() + " " + entry.ID
	}
	return e
}

// setTransferCode codes e as a received or issued book transfer, or as a return.
func (e *statementEntry) setTransferCode() {
	e.Code = &transactionCode{Domain: "PMNT", Family: "RCDT", Subfamily: "BOOK"}
	isReturn := e.Details.ReturnReason != nil
	// A return has the family of its original, which went in the other direction.
	if (e.Indicator == indicatorDebit) != isReturn {
		e.Code.Family = "ICDT"
	}
	if isReturn {
		e.Code.Subfamily = "RRTN"
	}
}

// describeTransaction returns the TxDtls of entry. The ledger's values stand in for those that details lack.
func describeTransaction(entry *apitypes.Entry, details Details, returnedID string) (described entryDetails) {
	const typicalFieldCount, typicalBytes = 8, 1024
	if details == nil {
		details = make(Details, typicalFieldCount)
	}
	w, id := detailsWriter{details: details}, entry.ID
	details.setDefaults(entry.From, entry.To, entry.Memo, entry.Details != "")
	if returnedID != "" {
		const reasonNotSpecified = "MS02"
		claim, _ := (&types.Transfer{ID: entry.ID, To: entry.To, Memo: entry.Memo}).ParseReturnClaim()
		described.ReturnReason, id = new(cmp.Or(claim.Reason.String(), reasonNotSpecified)), returnedID
		details["PmtId/InstrId"], details["PmtId/EndToEndId"] = formatReference(entry.ID), ""
	}
	notes := []string{details.setDefaultReference(id), details[causeKey]}
	w.Grow(typicalBytes)
	writeTransactionDetails(&w)
	notes = slices.DeleteFunc(append(notes, w.invalidFields...), func(note string) bool { return note == "" })
	if described.Elements = w.Bytes(); len(notes) > 0 {
		described.Notes = splitText(strings.Join(notes, "; "), maxAdditionalCharacters)[0]
	}
	return described
}

// setDefaults adds the ledger's values for the parties and the remittance text that d lacks.
func (d Details) setDefaults(from, to types.Account, memo string, hasDetails bool) {
	if !hasDetails || d[causeKey] != "" {
		d["RmtInf/Ustrd"] = strings.ReplaceAll(memo, repeatSeparator, string(utf8.RuneError))
	}
	d.setDefaultParty(&debtorPaths, "Dbtr/Nm", from)
	d.setDefaultParty(&creditorPaths, "Cdtr/Nm", to)
}

// setDefaultParty makes account the party, unless d names or identifies another.
func (d Details) setDefaultParty(paths *partyPaths, namePath string, account types.Account) {
	if cmp.Or(d[namePath], d[paths.iban], d[paths.number], d[paths.proxy]) == "" {
		ledgerAccount := newCashAccount(account)
		d[namePath], d[paths.number], d[paths.issuer] = account.Member, ledgerAccount.ID, ledgerAccount.Issuer
	} else if d[namePath] == "" {
		d[namePath] = NotProvided
	}
}

// setDefaultReference makes id the EndToEndId, unless d has one. It returns id if that is too long.
func (d Details) setDefaultReference(id string) (longID string) {
	const path = "PmtId/EndToEndId"
	if d[path] != "" || utf8.RuneCountInString(id) <= maxReferenceCharacters {
		d[path] = cmp.Or(d[path], id, NotProvided)
		return ""
	}
	if d[path] = NotProvided; uetrPattern.MatchString(id) {
		d["PmtId/UETR"] = id
	}
	return id
}
