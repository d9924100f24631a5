package iso20022

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// StatementOptions describe a statement.
type StatementOptions struct {
	// Kind is KindStatement, which is the default, KindAccountReport or KindNotification.
	Kind Kind
	// Selector selects one account, or all accounts of one member.
	Selector    types.AccountSelector
	GenesisHash types.Hash
	Currency    string
	Decimals    uint8
	TimeZone    *time.Location
}

// Period is the range of a statement: From <= block time < To, and OpeningHeight < height <= ClosingHeight.
type Period struct {
	From, To                     time.Time
	OpeningHeight, ClosingHeight uint64
	// IsComplete is false if the closing balances are interim ones.
	IsComplete bool
}

// Statement builds a camt.052, camt.053 or camt.054 message. The format groups entries by account,
// below the closing balance, so they wait in a temporary file.
type Statement struct {
	StatementOptions
	accounts   map[uint32]*accountStatement
	spool      *os.File
	spoolBytes int64
	// encoder writes one entry at a time to encoded.
	encoder *xml.Encoder
	encoded bytes.Buffer
}

type accountStatement struct {
	openingBalance, closingBalance uint64
	// availableBalance is nil if the message omits it.
	availableBalance *uint64
	// first and last locate the account's entries, which are a linked list in the spool. They are zero if it has none.
	first, last extent
}

// extent locates a record in the spool: an entry, and then the extent of the account's next one.
type extent struct{ Start, End int64 }

const extentBytes = 16

// accountElements has the element of one account in each kind of Statement.
var accountElements = map[Kind]string{KindAccountReport: "Rpt", KindStatement: "Stmt", KindNotification: "Ntfctn"}

// NewStatement returns an empty statement, which the caller must close.
func NewStatement(options StatementOptions) (*Statement, error) {
	if options.Kind = cmp.Or(options.Kind, KindStatement); accountElements[options.Kind] == "" {
		return nil, fmt.Errorf("the statement's kind is %.16q, expected %s, %s or %s", options.Kind, KindAccountReport, KindStatement, KindNotification)
	}
	spool, err := os.CreateTemp("", "marrow-statement-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(spool.Name()) // A killed process then leaves no file. On Windows this fails, and Close removes it.
	s := &Statement{StatementOptions: options, accounts: map[uint32]*accountStatement{}, spool: spool}
	s.encoder = xml.NewEncoder(&s.encoded)
	return s, nil
}

// Close releases the temporary file.
func (s *Statement) Close() {
	s.spool.Close()
	_ = os.Remove(s.spool.Name())
}

func (s *Statement) getAccount(number uint32) *accountStatement {
	if s.accounts[number] == nil {
		s.accounts[number] = new(accountStatement)
	}
	return s.accounts[number]
}

// OpenAccount sets an account's opening balance, before any AddEntry. The default is 0.
func (s *Statement) OpenAccount(number uint32, balance uint64) {
	s.accounts[number] = &accountStatement{openingBalance: balance, closingBalance: balance}
}

// SetAvailableBalance adds an account's closing balance less its holds to the message. It must follow OpenAccount.
func (s *Statement) SetAvailableBalance(number uint32, balance uint64) {
	s.getAccount(number).availableBalance = &balance
}

// AddEntry books entry in each of its two accounts that is selected.
// returnedID, unless empty, is the ID of the payment that entry provably returns.
// details are nil if entry has none. AddEntry modifies them.
func (s *Statement) AddEntry(entry *apitypes.Entry, details Details, returnedID string) error {
	value, valueErr := newAmount(s.Currency, entry.Amount)
	described := describeTransaction(entry, details, returnedID)
	minorUnits, err := types.ParseAmount(entry.Amount, s.Decimals)
	if err = errors.Join(err, valueErr); err == nil && s.Selector.Matches(entry.From) {
		account := s.getAccount(entry.From.Number)
		account.closingBalance -= minorUnits
		err = s.spoolEntry(account, newStatementEntry(entry, value, indicatorDebit, described, s.TimeZone))
	}
	if err == nil && s.Selector.Matches(entry.To) {
		account := s.getAccount(entry.To.Number)
		account.closingBalance += minorUnits
		err = s.spoolEntry(account, newStatementEntry(entry, value, indicatorCredit, described, s.TimeZone))
	}
	return err
}

func (s *Statement) spoolEntry(account *accountStatement, entry *statementEntry) error {
	s.encoded.WriteString("\n   ")
	if err := s.encoder.EncodeElement(entry, xml.StartElement{Name: xml.Name{Local: "Ntry"}}); err != nil {
		return err
	}
	s.encoded.Write(make([]byte, extentBytes))
	record, previous := extent{s.spoolBytes, s.spoolBytes + int64(s.encoded.Len())}, account.last
	s.spoolBytes, account.last = record.End, record
	if _, err := s.encoded.WriteTo(io.NewOffsetWriter(s.spool, record.Start)); err != nil || previous == (extent{}) {
		account.first = record
		return err
	}
	return binary.Write(io.NewOffsetWriter(s.spool, previous.End-extentBytes), binary.LittleEndian, record)
}

// copyEntries writes the linked list that starts at record.
func (s *Statement) copyEntries(output io.Writer, record extent) error {
	var buffer []byte
	for record != (extent{}) {
		size := int(record.End - record.Start)
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := s.spool.ReadAt(buffer, record.Start); err != nil {
			return err
		}
		_, writeErr := output.Write(buffer[:size-extentBytes])
		_, decodeErr := binary.Decode(buffer[size-extentBytes:], binary.LittleEndian, &record)
		if err := cmp.Or(writeErr, decodeErr); err != nil {
			return err
		}
	}
	return nil
}

// WriteMessage writes the message, with one element per account. A notification has no balances, and omits the
// accounts without an entry.
func (s *Statement) WriteMessage(output io.Writer, period Period) error {
	if s.Kind == KindNotification {
		maps.DeleteFunc(s.accounts, func(_ uint32, account *accountStatement) bool { return account.first == extent{} })
	}
	// A message needs an account, even for a period before the member's admission.
	if s.Kind != KindNotification || len(s.accounts) == 0 {
		s.getAccount(s.Selector.Number)
	}
	w := startMessage(output, s.Kind)
	w.writeNewGroupHeader()
	period.From, period.To = period.From.In(s.TimeZone), period.To.In(s.TimeZone)
	for _, number := range slices.Sorted(maps.Keys(s.accounts)) {
		w.openElement(accountElements[s.Kind])
		if s.writeAccountHeader(w, number, period); s.Kind != KindNotification {
			s.writeBalances(w, s.accounts[number], period)
		}
		if w.flushBuffer(); w.err == nil {
			w.err = s.copyEntries(output, s.accounts[number].first)
		}
		w.closeElement()
	}
	return w.closeDocument()
}

func (s *Statement) writeAccountHeader(w *documentWriter, number uint32, period Period) {
	const idBytes = maxReferenceCharacters / 2
	account := types.Account{Member: s.Selector.Member, Number: number}
	// Importers drop a statement whose Id they know, so only the same statement may have the same one.
	content := fmt.Appendln(nil, s.GenesisHash, account, period.From.UnixMilli(), period.To.UnixMilli(),
		period.ClosingHeight, period.IsComplete)
	if s.Kind != KindStatement {
		content = fmt.Appendln(content, s.Kind, period.OpeningHeight)
	}
	id := sha256.Sum256(content)
	w.writeElement("Id", hex.EncodeToString(id[:idBytes]))
	w.openElement("FrToDt")
	w.writeElement("FrDtTm", period.From.Format(time.RFC3339Nano))
	w.writeElement("ToDtTm", period.To.Format(time.RFC3339Nano))
	w.closeElement()
	identifier := newCashAccount(account)
	w.openElement("Acct")
	w.openElement("Id")
	w.openElement("Othr")
	w.writeElement("Id", identifier.ID)
	w.writeElement("Issr", identifier.Issuer)
	w.closeElement()
	w.closeElement()
	w.writeElement("Ccy", s.Currency)
	w.writeElement("Ownr/Nm", account.Member)
	// The account's servicer is the network.
	w.openElement("Svcr")
	w.openElement("FinInstnId")
	w.writeElement("Nm", "Marrow")
	w.writeElement("Othr/Id", hex.EncodeToString(s.GenesisHash[:idBytes]))
	w.closeElement()
	w.closeElement()
	w.closeElement()
}

func (s *Statement) writeBalances(w *documentWriter, account *accountStatement, period Period) {
	writeBalance := func(balanceType string, minorUnits uint64, instant time.Time) {
		w.openElement("Bal")
		w.writeElement("Tp/CdOrPrtry/Cd", balanceType)
		w.writeAmount("Amt", s.Currency, types.FormatAmount(minorUnits, s.Decimals))
		w.writeElement("CdtDbtInd", indicatorCredit)
		w.writeElement("Dt/Dt", instant.Format(time.DateOnly))
		w.closeElement()
	}
	bookedType, availableType, closingTime := "ITBD", "ITAV", period.To.Add(-time.Nanosecond)
	if period.IsComplete {
		bookedType, availableType = "CLBD", "CLAV"
	}
	writeBalance("OPBD", account.openingBalance, period.From)
	writeBalance(bookedType, account.closingBalance, closingTime)
	if account.availableBalance != nil {
		writeBalance(availableType, *account.availableBalance, closingTime)
	}
}
