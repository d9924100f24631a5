// Package table reads payments from CSV and workbooks. It refuses a file that may mean something other than
// its transfers.
package table

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"marlowe.example/marrow/internal/payment/directory"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

const (
	// MaxRows bounds the payments of one file.
	MaxRows = iso20022.MaxPayments
	// maxFileBytes bounds CSV and workbooks, which are read into memory.
	maxFileBytes = 256 << 20

	zipSignature          = "PK\x03\x04"
	compoundFileSignature = "\xd0\xcf\x11\xe0"
)

var errFileTooLarge = fmt.Errorf("the file exceeds the limit of %d MiB", maxFileBytes>>20)

// Options say how to interpret a file.
type Options struct {
	// Source pays the rows that name no source. Its member must own every source account.
	Source types.Account
	// IsSourceStated is set if the user has chosen Source.
	IsSourceStated bool
	Decimals       uint8
	// Currency is the network's ISO 4217 code, or empty if it has none.
	Currency  string
	Directory directory.Directory
	// ControlTotal, unless 0, must equal the sum of the amounts.
	ControlTotal uint64

	// Encoding, unless nil, is that of CSV without a byte-order mark.
	Encoding encoding.Encoding
	// DecimalSeparator is ".", "," or, to accept only unambiguous amounts, empty.
	DecimalSeparator string
	// AmountUnit is UnitMajor, UnitMinor or, to refuse zero-padded integers, empty.
	AmountUnit     string
	IgnoredColumns []string
	// Sheet selects one of a workbook's sheets.
	Sheet string
}

// File has the payments of a file.
type File struct {
	Transfers []types.Transfer
	// RowNumbers has the row of each transfer as a spreadsheet numbers it, or its position in a message.
	RowNumbers []int
}

// parser makes the checks that CSV and workbooks share.
type parser struct {
	Options
	file          File
	problems      RowErrors
	rowNumberByID map[string]int
}

// Read selects CSV or a workbook by the content of input. Its error lists the invalid rows and their causes.
// It accepts an ID that is not stable, because an earlier release may have paid its row.
func Read(input io.Reader, options Options) (*File, error) {
	p := &parser{Options: options, rowNumberByID: map[string]int{}}
	err := p.readAnyFormat(input)
	if err = errors.Join(p.problems.Err(), err); err == nil {
		err = p.CheckTotal(p.file.Transfers)
	}
	if err != nil {
		return nil, err
	}
	return new(p.file), nil
}

func (p *parser) readAnyFormat(source io.Reader) error {
	input := bufio.NewReader(source)
	// After a failed Peek, the format's reader gets the error again.
	signature, _ := input.Peek(len(zipSignature))
	switch {
	case string(signature) == compoundFileSignature:
		return errors.New("the file is an .xls workbook or is encrypted: save it as .xlsx without a password")
	case isTooLarge(source):
		return errFileTooLarge
	case string(signature) == zipSignature:
		return p.readWorkbook(input)
	case p.Sheet != "":
		return errors.New("the file is CSV, to which --sheet does not apply")
	}
	t := &table{parser: p}
	if err := readCSV(DecodeText(input, p.Encoding), requiredColumns, t.addRow); err != nil {
		return err
	}
	return t.checkHasHeader()
}

// DecodeText converts input from the encoding of its byte-order mark, or else from fallback unless that is nil.
func DecodeText(input io.Reader, fallback encoding.Encoding) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(cmp.Or(fallback, encoding.Nop).NewDecoder()))
}

// isTooLarge reports whether input is a file that readBounded would refuse after reading it.
func isTooLarge(input io.Reader) bool {
	file, isFile := input.(fs.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Size() > maxFileBytes
}

func readBounded(input io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(input, maxFileBytes+1))
	if len(data) > maxFileBytes {
		return nil, errFileTooLarge
	}
	return data, err
}

// addTransfer records a row, with formatErr if its format's reader found it invalid.
func (p *parser) addTransfer(rowNumber int, transfer types.Transfer, formatErr error) {
	transfer.SecondaryIDs = identity.DeriveRowSecondaryIDs(transfer.ID)
	err := cmp.Or(CheckDecoded(transfer.ID, transfer.Memo), formatErr, p.CheckTransfer(&transfer))
	if firstRowNumber, isUsed := p.rowNumberByID[transfer.ID]; isUsed {
		err = fmt.Errorf("duplicate id %.64q, first used in row %d: each payment needs its own", transfer.ID, firstRowNumber)
	} else if identity.CheckIntact(transfer.ID) == nil {
		p.rowNumberByID[transfer.ID] = rowNumber
	}
	if p.problems.Add(rowNumber, err); p.problems.count == 0 {
		p.file.Transfers, p.file.RowNumbers = append(p.file.Transfers, transfer), append(p.file.RowNumbers, rowNumber)
	}
}

// CheckDecoded fails if a decoder has replaced bytes of id or memo.
func CheckDecoded(id, memo string) error {
	if strings.ContainsRune(id, utf8.RuneError) || strings.ContainsRune(memo, utf8.RuneError) {
		return errors.New("id or memo has bytes that are not text: save the file as CSV UTF-8, " +
			"or pass --encoding, such as windows-1252, if all rows have that encoding")
	}
	return nil
}

// CheckTransfer fails unless transfer is valid and debits the member of o.Source.
func (o *Options) CheckTransfer(transfer *types.Transfer) error {
	err := transfer.Validate()
	if err == nil && transfer.From.Member != o.Source.Member {
		return fmt.Errorf("from is %v, but the key signs for member %q", transfer.From, o.Source.Member)
	}
	return err
}

// CheckCurrency fails unless code is o.Currency.
func (o *Options) CheckCurrency(code string) error {
	switch {
	case o.Currency == "":
		return fmt.Errorf("currency is %.16q, but the genesis names none: state the network's currency with --currency", code)
	case !strings.EqualFold(code, o.Currency):
		return fmt.Errorf("currency is %.16q, but the network settles in %s", code, o.Currency)
	}
	return nil
}

// CheckTotal fails if there are no transfers, or if their sum differs from o.ControlTotal.
func (o *Options) CheckTotal(transfers []types.Transfer) error {
	if len(transfers) == 0 {
		return errors.New("the file has no payment below its header")
	}
	if o.ControlTotal == 0 {
		return nil
	}
	actual, expected := SumAmounts(transfers).FormatAmount(o.Decimals), types.FormatAmount(o.ControlTotal, o.Decimals)
	if actual != expected {
		return fmt.Errorf("--control-total is %s, but the %d amounts add up to %s", expected, len(transfers), actual)
	}
	return nil
}
