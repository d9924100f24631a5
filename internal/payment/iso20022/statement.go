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

// Statement builds a camt.053.001.08 message. The format groups entries by account,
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
	// first and last locate the account's entries, which are a linked list in the spool. They are zero if it has none.
	first, last extent
}

// extent locates a record in the spool: an entry, and then the extent of the account's next one.
type extent struct{ Start, End int64 }

const extentBytes = 16

// NewStatement returns an empty statement, which the caller must close.
func NewStatement(options StatementOptions) (*Statement, error) {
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

// WriteMessage writes the message, with one Stmt per account.
func (s *Statement) WriteMessage(output io.Writer, period Period) error {
	s.getAccount(s.Selector.Number) // A message needs a Stmt, even for a period before the member's admission.
	w := startDocument(output, "camt.053.001.08", "BkToCstmrStmt")
	period.From, period.To = period.From.In(s.TimeZone), period.To.In(s.TimeZone)
	for _, number := range slices.Sorted(maps.Keys(s.accounts)) {
		w.openElement("Stmt")
		s.writeAccountHeader(w, number, period)
		if w.err == nil {
			w.err = s.copyEntries(output, s.accounts[number].first)
		}
		w.closeElement()
	}
	return w.closeDocument()
}

type balance struct {
	Type      string `xml:"Tp>CdOrPrtry>Cd"`
	Amount    amount `xml:"Amt"`
	Indicator string `xml:"CdtDbtInd"`
	Date      string `xml:"Dt>Dt"`
}

func (s *Statement) writeAccountHeader(w *documentWriter, number uint32, period Period) {
	const idBytes = maxReferenceCharacters / 2
	account := types.Account{Member: s.Selector.Member, Number: number}
	// Importers drop a statement whose Id they know, so only the same statement may have the same one.
	id := sha256.Sum256(fmt.Appendln(nil, s.GenesisHash, account, period.From.UnixMilli(), period.To.UnixMilli(),
		period.ClosingHeight, period.IsComplete))
	w.writeElement("Id", hex.EncodeToString(id[:idBytes]))
	w.openElement("FrToDt")
	w.writeElement("FrDtTm", period.From)
	w.writeElement("ToDtTm", period.To)
	w.closeElement()
	w.writeElement("Acct", statementAccount{
		cashAccount: newCashAccount(account), Currency: s.Currency, OwnerName: account.Member,
		ServicerName: "Marrow", ServicerID: hex.EncodeToString(s.GenesisHash[:idBytes]),
	})
	writeBalance := func(balanceType string, minorUnits uint64, instant time.Time) {
		value, err := newAmount(s.Currency, types.FormatAmount(minorUnits, s.Decimals))
		w.err = cmp.Or(w.err, err)
		w.writeElement("Bal", balance{balanceType, value, indicatorCredit, instant.Format(time.DateOnly)})
	}
	closingType := "ITBD"
	if period.IsComplete {
		closingType = "CLBD"
	}
	writeBalance("OPBD", s.accounts[number].openingBalance, period.From)
	writeBalance(closingType, s.accounts[number].closingBalance, period.To.Add(-time.Nanosecond))
}
