// Package payment reads a payment file of any format: CSV, a workbook or an ISO 20022 message.
package payment

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"strings"
	"time"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/legacy"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// readBufferBytes also bounds the white space before the first tag of a message.
const readBufferBytes = 64 << 10

// Options say how to interpret a file.
type Options struct {
	table.Options
	// IsCurrencyFixed is set if the genesis names Currency.
	IsCurrencyFixed bool
	// ComparesContent lets a payment's content show it to be a repeat, even if it has new references. It is for
	// callers that can confirm a payment as new.
	ComparesContent bool
	// Now is the time that a payment's requested date must not exceed.
	Now time.Time
	// TimeZone is that of a message's dates and times without an offset. The default is the machine's.
	TimeZone *time.Location
}

// File is a payment file.
type File struct {
	table.File
	// Message is nil unless the file is an ISO 20022 message. Its transfers can share IDs.
	Message *iso20022.Message
	// IsUnpayable is set if Message is refused at any time, and with any options, key and ledger state.
	IsUnpayable bool
	// Refusals has, by index, the cause for each payment of Message that must not be sent.
	Refusals map[int]error
	// UndatedCreationTimes has, by index, the CreDtTm of each payment without a recent requested date and a UETR.
	// Nothing else tells a resend of it from its next recurrence, which can reuse its TxId.
	UndatedCreationTimes map[int]time.Time
	// Details has the plaintext of the details of each transfer of Message.
	Details    [][]byte
	RelatedIDs RelatedIDs
	// legacyPayments has one element per transfer of Message, or of a signed transaction.
	legacyPayments []*legacy.Payment
	// IsSignedMessage is set if the transfers were signed offline for a message, whose UndatedCreationTimes are known.
	IsSignedMessage bool
	// isSigned is set by NewSignedFile.
	isSigned bool
}

// LegacyPayments are keyed by ID. They are what the check of a transaction cannot derive from its transfers.
type LegacyPayments map[string]*legacy.Payment

// NewSignedFile returns the file of transfers that were signed offline, which it numbers from 1.
func NewSignedFile(transfers []types.Transfer, legacyPayments LegacyPayments) *File {
	f := &File{File: table.File{Transfers: transfers}, isSigned: true}
	for index, transfer := range transfers {
		f.RowNumbers = append(f.RowNumbers, index+1)
		f.legacyPayments = append(f.legacyPayments, legacyPayments[transfer.ID])
	}
	return f
}

// IsTable reports whether the transfers are unsigned rows of CSV or of a workbook.
func (f *File) IsTable() bool { return f.Message == nil && !f.isSigned }

// RefusePayment adds cause to f.Refusals, unless the payment at index has one.
func (f *File) RefusePayment(index int, cause error) {
	if f.Refusals == nil {
		f.Refusals = map[int]error{}
	}
	f.Refusals[index] = cmp.Or(f.Refusals[index], cause)
}

// ListIndexes returns the index of each transfer.
func (f *File) ListIndexes() []int {
	indexes := make([]int, len(f.Transfers))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// NewRowErrors returns a collector whose messages refer to f.RowNumbers.
func (f *File) NewRowErrors() *table.RowErrors { return &table.RowErrors{IsMessage: f.Message != nil} }

// GetLegacyPayment returns nil if no earlier release can have paid the transfer at index under another ID or memo.
func (f *File) GetLegacyPayment(index int) *legacy.Payment {
	if f.IsTable() {
		return legacy.NewRow(f.Transfers[index].ID)
	}
	return f.legacyPayments[index]
}

// ConfirmNewSince exempts the payments of a message that was created at or after activationTime from the check for
// transfers of earlier releases.
func (f *File) ConfirmNewSince(activationTime time.Time) {
	for index, payment := range f.legacyPayments {
		if payment != nil {
			f.legacyPayments[index] = payment.ConfirmNewSince(activationTime)
		}
	}
}

// Read selects the format by the content of source. Its error lists the invalid rows and their causes. With an error,
// the file is nil unless it is a well-formed ISO 20022 message; then a transfer in its Refusals may lack accounts.
func Read(source io.Reader, options Options) (*File, error) {
	input := bufio.NewReaderSize(source, readBufferBytes)
	if _, err := input.Peek(1); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	}
	if IsMessage(input) {
		return readMessage(iso20022.Read, io.Reader(input), options)
	}
	var remainder io.Reader = input
	if file, isFile := source.(fs.File); isFile {
		remainder = bufferedFile{file, input}
	}
	rows, err := table.Read(remainder, options.Options)
	if err != nil {
		return nil, err
	}
	return &File{File: *rows}, nil
}

// bufferedFile lets a reader refuse a file by its size.
type bufferedFile struct {
	fs.File
	buffer *bufio.Reader
}

func (f bufferedFile) Read(data []byte) (int, error) { return f.buffer.Read(data) }

// IsMessage reports whether Read takes source for an ISO 20022 message. It may consume a prefix of source.
func IsMessage(source io.Reader) bool {
	// The format's reader reports a failure of Peek or of the decoder.
	prefix, _ := bufio.NewReaderSize(source, readBufferBytes).Peek(readBufferBytes)
	text, _ := io.ReadAll(table.DecodeText(bytes.NewReader(prefix), nil))
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte("<"))
}

// ReadIDs returns the set of the lines of input, without surrounding spaces.
func ReadIDs(input io.Reader) (map[string]bool, error) {
	ids, scanner := map[string]bool{}, bufio.NewScanner(table.DecodeText(input, nil))
	for scanner.Scan() {
		ids[strings.TrimSpace(scanner.Text())] = true
	}
	return ids, scanner.Err()
}
