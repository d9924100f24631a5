// Package table reads payment files: CSV, workbooks and ISO 20022 messages. It
// refuses a file that may mean something other than its transfers.
package table

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

const (
	// MaxRows bounds the payments of one file.
	MaxRows = iso20022.MaxPayments
	// maxFileBytes bounds CSV and workbooks, which are read into memory.
	maxFileBytes    = 256 << 20
	readBufferBytes = 64 << 10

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
	Currency string
	// IsCurrencyFixed is set if the genesis names Currency.
	IsCurrencyFixed bool
	Directory       Directory
	// ControlTotal, unless 0, must equal the sum of the amounts.
	ControlTotal uint64

	// Encoding, unless nil, is that of CSV without a byte-order mark.
	Encoding encoding.Encoding
	// DecimalSeparator is ".", "," or, to accept only unambiguous amounts, empty.
	DecimalSeparator string
	// AmountUnit is UnitMajor, UnitMinor or, to refuse zero-padded integers, empty.
	AmountUnit     string
	IgnoredColumns []string
	// HasTextIDs accepts IDs that a spreadsheet would convert to numbers or dates, and IDs that are not in Unicode NFC.
	HasTextIDs bool
	// Sheet selects one of a workbook's sheets.
	Sheet string

	// IDElement is the element under which an earlier release has paid the message. It changes no ID.
	IDElement string
	// Now is the time that a payment's requested date must not exceed.
	Now time.Time
}

// File is a payment file.
type File struct {
	Transfers []types.Transfer
	// RowNumbers has the row of each transfer as a spreadsheet numbers it, or its position in a message.
	RowNumbers []int
	// Message is nil unless the file is an ISO 20022 message.
	Message *iso20022.Message
	// IsUnpayable is set if Message is refused at any time, and with any options, key and ledger state.
	IsUnpayable bool

	decimals        uint8
	idElement       string
	rowNumberByID   map[string]int
	importedAliases AliasesByID
	directory       Directory
	hasTextIDs      bool
	// isSigned is set by NewSignedFile.
	isSigned bool
	// ownTransfers has the IDs and memos under which the payments of Message can settle. isOwnTransfer builds it.
	ownTransfers map[[2]string]bool
	// isSearchForced has the indexes of ForceSearch.
	isSearchForced map[int]bool
	// identities has one element per transfer of Message.
	identities []identity
	// encodedIDs has the possible bytes of each ID in CSV that is not ASCII, by the index of its transfer.
	encodedIDs map[int][]string
}

// NewRowErrors returns a collector whose messages refer to f.RowNumbers.
func (f *File) NewRowErrors() *RowErrors { return &RowErrors{isXML: f.Message != nil} }

// parser makes the checks that all formats share.
type parser struct {
	Options
	file     File
	problems RowErrors
	// firstCurrency is the first currency code in a message.
	firstCurrency string
	fallbackIDs   map[string]bool
	// hasByteOrderMark says that the text is Unicode, whatever Options.Encoding is.
	hasByteOrderMark bool
}

// Read selects the format by the content of input. Its error lists the invalid
// rows and their causes. With an error, the file is nil unless it is a
// well-formed ISO 20022 message; then only its Message and its IDs are valid.
func Read(input io.Reader, options Options) (*File, error) {
	p := &parser{Options: options, file: File{
		decimals: options.Decimals, idElement: options.IDElement, directory: options.Directory, hasTextIDs: options.HasTextIDs,
		rowNumberByID: map[string]int{}, encodedIDs: map[int][]string{},
	}}
	err := p.readAnyFormat(input)
	if err = errors.Join(p.problems.Err(), err); err == nil {
		err = p.checkTotal()
	}
	if err != nil && p.file.Message == nil {
		return nil, err
	}
	file := p.file
	return &file, err
}

func (p *parser) readAnyFormat(source io.Reader) error {
	input := bufio.NewReaderSize(source, readBufferBytes)
	// After a failed Peek, the format's reader gets the error again.
	signature, _ := input.Peek(len(zipSignature))
	switch {
	case string(signature) == compoundFileSignature:
		return errors.New("the file is an .xls workbook or is encrypted: save it as .xlsx without a password")
	case string(signature) == zipSignature && isTooLarge(source):
		return errFileTooLarge
	case string(signature) == zipSignature:
		return p.readWorkbook(input)
	}
	p.hasByteOrderMark = startsWithByteOrderMark(string(signature))
	text := bufio.NewReaderSize(decodeText(input, p.Encoding), readBufferBytes)
	if startsWithTag(text) {
		return p.readMessage(text)
	}
	if isTooLarge(source) {
		return errFileTooLarge
	}
	if p.Sheet != "" || p.IDElement != "" {
		return errors.New("the file is CSV, to which --sheet and --id-element do not apply")
	}
	t := &table{parser: p}
	if err := readCSV(text, requiredColumns, t.addRow); err != nil {
		return err
	}
	return t.checkHasHeader()
}

// IsMessage reports whether Read takes input for an ISO 20022 message. It consumes a prefix of input.
func IsMessage(input io.Reader) bool {
	return startsWithTag(bufio.NewReaderSize(decodeText(input, nil), readBufferBytes))
}

func startsWithTag(text *bufio.Reader) bool {
	prefix, _ := text.Peek(readBufferBytes)
	return bytes.HasPrefix(bytes.TrimSpace(prefix), []byte("<"))
}

func decodeText(input io.Reader, fallback encoding.Encoding) io.Reader {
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
	err := cmp.Or(checkDecoded(transfer), formatErr, transfer.Validate())
	if firstRowNumber, isUsed := p.file.rowNumberByID[transfer.ID]; isUsed {
		err = fmt.Errorf("duplicate id %.64q, first used in %s: each payment needs its own", transfer.ID, p.problems.formatRow(firstRowNumber))
		p.file.IsUnpayable = true
	} else if checkID(transfer.ID) == nil {
		p.file.rowNumberByID[transfer.ID] = rowNumber
	}
	if err == nil && transfer.From.Member != p.Source.Member {
		err = fmt.Errorf("from is %v, but the key signs for member %q", transfer.From, p.Source.Member)
	}
	p.problems.Add(rowNumber, err)
	// Of a refused file, only a message needs its transfers.
	if p.problems.count == 0 || p.problems.isXML {
		p.file.Transfers, p.file.RowNumbers = append(p.file.Transfers, transfer), append(p.file.RowNumbers, rowNumber)
	}
}

func (p *parser) checkCurrency(code string) error {
	switch {
	case p.Currency == "":
		return fmt.Errorf("currency is %.16q, but the genesis names none: state the network's currency with --currency", code)
	case !strings.EqualFold(code, p.Currency):
		return fmt.Errorf("currency is %.16q, but the network settles in %s", code, p.Currency)
	}
	return nil
}

func (p *parser) checkTotal() error {
	if len(p.file.Transfers) == 0 {
		return errors.New("the file has no payment below its header")
	}
	if p.ControlTotal == 0 {
		return nil
	}
	actual, expected := SumAmounts(p.file.Transfers).FormatAmount(p.Decimals), types.FormatAmount(p.ControlTotal, p.Decimals)
	if actual != expected {
		return fmt.Errorf("--control-total is %s, but the %d amounts add up to %s", expected, len(p.file.Transfers), actual)
	}
	return nil
}
