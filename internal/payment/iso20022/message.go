// Package iso20022 reads and writes the messages of credit transfers: payments, their statuses, returns and recalls,
// and statements. It streams, and has no network code.
package iso20022

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/base/prefetch"
)

func (t messageType) isInterbank() bool { return t.Kind == KindCreditTransfer }

// hasUETR reports whether a credit transfer is of the version of 2019 or a later one.
func (t messageType) hasUETR() bool { return t.version >= 9 || (t.isInterbank() && t.version == 8) }

// Message is what a status report quotes from a credit transfer message.
type Message struct {
	messageType
	// ID is the MsgId.
	ID       string
	Payments []PaymentSummary
	batches  []batch
}

// batch is a PmtInf element, with the payments Payments[start:end].
type batch struct {
	id         string
	start, end int
}

// totals are the control values of a batch or of the message.
type totals struct {
	count int
	// firstAmount is not in laterSum, so a message with one payment needs no arithmetic.
	firstAmount string
	laterSum    big.Rat
}

type messageReader struct {
	*elementReader
	Message
	visit                      func(*Payment)
	messageTotals, batchTotals totals
	// controlErr is the first error in a header or a control value.
	controlErr error
	// inheritedBytes sums the details that the payments have copied from their headers.
	inheritedBytes int
}

// Read calls visit for each payment in input, which may have an envelope around
// its one Document. If it has read all of input, it returns the message also
// with an error, so that the caller can answer with a rejection.
func Read(input io.Reader, visit func(*Payment)) (*Message, error) {
	const batchTokens = 2048
	pullToken, stop := prefetch.Pull(newTokenDecoder(input).yieldTokens, batchTokens)
	defer stop()
	r := &messageReader{visit: visit}
	var current token
	return r.getResult(readElements(func() *token {
		var isValid bool
		if current, isValid = pullToken(); !isValid {
			current.err = io.EOF
		}
		return &current
	}, r.readDocument))
}

// Parse is Read for a message in memory. It is several times faster for a small one.
func Parse(data []byte, visit func(*Payment)) (*Message, error) {
	if len(data) > maxScannedBytes {
		return Read(bytes.NewReader(data), visit)
	}
	r := &messageReader{visit: visit}
	return r.getResult(parseElements(data, false, r.readDocument))
}

func (r *messageReader) getResult(readErr error) (*Message, error) {
	if readErr != nil {
		return nil, readErr
	}
	message := r.Message
	return &message, r.controlErr
}

func (r *messageReader) readDocument(elements *elementReader) (err error) {
	r.elementReader = elements
	if r.messageType, err = r.readMessageType(); err != nil {
		return err
	} else if !r.Kind.IsPayment() {
		return fmt.Errorf("unsupported message %s: it refers to earlier payments, expected a pain.001 or a pacs.008", r.Name)
	}
	if _, err := r.findElement(kindSchemas[r.Kind].rootElement); err != nil {
		return err
	}
	childName, readChild := batchElement, r.readBatch
	if r.isInterbank() {
		childName, readChild = paymentElement, r.readPayment
	}
	header, err := r.readFields(childName, readChild)
	if err != nil {
		return err
	}
	r.ID = header["MsgId"]
	r.controlErr = cmp.Or(header.checkPresent("MsgId", "NbOfTxs"), r.messageTotals.checkFields("GrpHdr", header),
		r.controlErr, header.checkSupported())
	header.releaseMemory()
	return r.checkEnd()
}

func (r *messageReader) readBatch(groupHeader fields) error {
	start := len(r.Payments)
	r.batchTotals = totals{}
	// A batch has its own control values.
	groupHeader = maps.Clone(groupHeader)
	delete(groupHeader, "NbOfTxs")
	delete(groupHeader, "CtrlSum")
	var inherited fields
	header, err := r.readFields(paymentElement, func(header fields) error {
		if inherited == nil {
			inherited = maps.Clone(header)
			r.controlErr = cmp.Or(r.controlErr, inherited.inheritFields(groupHeader))
		}
		return r.readPayment(inherited)
	})
	id := header["PmtInfId"]
	r.batches = append(r.batches, batch{id: id, start: start, end: len(r.Payments)})
	r.controlErr = cmp.Or(r.controlErr, header.checkPresent("PmtInfId"),
		r.batchTotals.checkFields(fmt.Sprintf("PmtInf %.35q", id), header), header.checkSupported())
	return err
}

func (r *messageReader) readPayment(parent fields) error {
	lineNumber := r.lineNumber
	own, err := r.readFields("", nil)
	if err != nil {
		return err
	}
	for path, text := range parent {
		if slices.Contains(detailPaths, path) {
			r.inheritedBytes += len(text)
		}
	}
	if r.inheritedBytes > baseInheritedBytes+len(r.Payments)*inheritedBytesPerPayment {
		return fmt.Errorf("the payments repeat more than %d MiB and %d bytes each of their headers' names, addresses "+
			"and accounts: shorten those, or split the message", baseInheritedBytes>>20, inheritedBytesPerPayment)
	}
	payment := newPayment(r.messageType, parent, own)
	own.releaseMemory()
	payment.LineNumber = lineNumber
	if r.messageTotals.addAmount(payment.Amount); !r.isInterbank() {
		r.batchTotals.addAmount(payment.Amount)
	}
	r.Payments = append(r.Payments, PaymentSummary{payment.References, payment.IsInstant, payment.AcceptanceText})
	r.visit(payment)
	if len(r.Payments) > MaxPayments {
		return fmt.Errorf("the message has more than %d payments: split it", MaxPayments)
	}
	return nil
}

// These bound the memory of the details, because each payment has a copy of what it inherits.
const (
	baseInheritedBytes       = 64 << 20
	inheritedBytesPerPayment = 512
)

// MaxPayments bounds the payments of one message.
const MaxPayments = 2_000_000

// addAmount counts a payment. It sums text only if that is a decimal number.
func (t *totals) addAmount(text string) {
	if t.count++; t.count == 1 {
		t.firstAmount = text
	} else if amount := parseDecimal(text); amount != nil {
		t.laterSum.Add(&t.laterSum, amount)
	}
}

func (t *totals) checkFields(location string, header fields) error {
	if text, isPresent := header["NbOfTxs"]; isPresent {
		if count, err := strconv.Atoi(text); err != nil || count != t.count {
			return fmt.Errorf("%s has the count NbOfTxs %.32q, but contains %d payments", location, text, t.count)
		}
	}
	if t.count == 0 {
		return fmt.Errorf("%s has no payment", location)
	}
	for _, path := range []string{"CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"} {
		text, isPresent := header[path]
		if !isPresent || (t.count == 1 && text == t.firstAmount && isDecimal(text)) {
			continue
		}
		sum := cmp.Or(parseDecimal(t.firstAmount), new(big.Rat))
		sum.Add(sum, &t.laterSum)
		if stated := parseDecimal(text); stated == nil || stated.Cmp(sum) != 0 {
			_, fraction, _ := strings.Cut(text, ".")
			precision, _ := sum.FloatPrec()
			actual := sum.FloatString(max(precision, min(len(fraction), maxDecimalDigits)))
			return fmt.Errorf("%s has the control sum %s %.32q, but its amounts add up to %s", location, path, text, actual)
		}
	}
	return nil
}

const maxDecimalDigits = 40

// isDecimal reports whether text is a non-negative xs:decimal.
func isDecimal(text string) bool {
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(text, "+"), ".")
	isNotDigit := func(character rune) bool { return character < '0' || character > '9' }
	return len(text) <= maxDecimalDigits && len(whole)+len(fraction) > 0 &&
		!strings.ContainsFunc(whole, isNotDigit) && !strings.ContainsFunc(fraction, isNotDigit)
}

// parseDecimal returns nil unless isDecimal holds for text.
func parseDecimal(text string) *big.Rat {
	if !isDecimal(text) {
		return nil
	}
	value, _ := new(big.Rat).SetString(text)
	return value
}
