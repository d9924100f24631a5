// Package iso20022 reads credit transfers (pain.001 and pacs.008), and writes
// status reports (pain.002 and pacs.002) and statements (camt.053). It streams.
package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/base/prefetch"
)

// definition describes one supported version of a credit transfer message.
type definition struct {
	rootElement, reportName string
	// isInterbank is set if payments are not grouped in PmtInf batches.
	isInterbank bool
	hasUETR     bool
}

var (
	definitions = map[string]definition{
		"pain.001.001.03": {rootElement: "CstmrCdtTrfInitn", reportName: "pain.002.001.03"},
		"pain.001.001.09": {rootElement: "CstmrCdtTrfInitn", reportName: "pain.002.001.10", hasUETR: true},
		"pacs.008.001.08": {rootElement: "FIToFICstmrCdtTrf", reportName: "pacs.002.001.10", hasUETR: true, isInterbank: true},
	}
	// messageNamePattern also finds the name in the namespaces of national variants.
	messageNamePattern = regexp.MustCompile(`[a-z]{4}\.\d{3}\.\d{3}\.\d{2}`)
)

// Message is what a status report quotes from a credit transfer message.
type Message struct {
	definition
	// Name is the message's type and version, such as pain.001.001.09.
	Name       string
	id         string
	batches    []batch
	references []References
}

// batch is a PmtInf element, with the payments references[start:end].
type batch struct {
	id         string
	start, end int
}

// totals are the control values of a batch or of the message.
type totals struct {
	count int
	sum   big.Rat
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
// isDecoded says that a byte-order mark has selected the encoding, which overrides the XML declaration (RFC 7303).
func Read(input io.Reader, isDecoded bool, visit func(*Payment)) (*Message, error) {
	const batchTokens = 2048
	nextToken, stop := prefetch.Pull(scanTokens(input, isDecoded), batchTokens)
	defer stop()
	r := &messageReader{elementReader: &elementReader{nextToken: nextToken}, visit: visit}
	if err := r.readDocument(); err != nil {
		return nil, fmt.Errorf("line %d: %w", r.lineNumber, err)
	}
	message := r.Message
	return &message, r.controlErr
}

func (r *messageReader) readDocument() error {
	namespace, err := r.findElement("Document")
	if err != nil {
		return err
	}
	r.Name = messageNamePattern.FindString(namespace)
	if r.definition = definitions[r.Name]; r.rootElement == "" {
		return fmt.Errorf("unsupported message %.100q: expected the namespace of pain.001.001.03, pain.001.001.09 or pacs.008.001.08", namespace)
	}
	if _, err := r.findElement(r.rootElement); err != nil {
		return err
	}
	childName, readChild := batchElement, r.readBatch
	if r.isInterbank {
		childName, readChild = paymentElement, r.readPayment
	}
	header, err := r.readFields(childName, readChild)
	if err != nil {
		return err
	}
	r.id = header["MsgId"]
	r.controlErr = cmp.Or(header.checkPresent("MsgId", "NbOfTxs"), r.messageTotals.checkFields("GrpHdr", header),
		r.controlErr, header.checkSupported())
	if _, err = r.findElement("Document"); errors.Is(err, errNoElement) {
		return nil
	}
	return cmp.Or(err, errSecondMessage)
}

func (r *messageReader) readBatch(groupHeader fields) error {
	start := len(r.references)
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
	r.batches = append(r.batches, batch{id: id, start: start, end: len(r.references)})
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
	if r.inheritedBytes > baseInheritedBytes+len(r.references)*inheritedBytesPerPayment {
		return fmt.Errorf("the payments repeat more than %d MiB and %d bytes each of their headers' names, addresses "+
			"and accounts: shorten those, or split the message", baseInheritedBytes>>20, inheritedBytesPerPayment)
	}
	payment := newPayment(r.definition, parent, own)
	payment.LineNumber = lineNumber
	amount := parseDecimal(payment.Amount)
	for _, t := range []*totals{&r.messageTotals, &r.batchTotals} {
		if t.count++; amount != nil {
			t.sum.Add(&t.sum, amount)
		}
	}
	r.references = append(r.references, payment.References)
	r.visit(payment)
	if len(r.references) > MaxPayments {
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

func (t *totals) checkFields(location string, header fields) error {
	if text, isPresent := header["NbOfTxs"]; isPresent {
		if count, err := strconv.Atoi(text); err != nil || count != t.count {
			return fmt.Errorf("%s has the count NbOfTxs %.32q, but contains %d payments", location, text, t.count)
		}
	}
	if t.count == 0 {
		return fmt.Errorf("%s has no payment", location)
	}
	for _, path := range []string{"CtrlSum", "TtlIntrBkSttlmAmt"} {
		text, isPresent := header[path]
		if sum := parseDecimal(text); isPresent && (sum == nil || sum.Cmp(&t.sum) != 0) {
			_, fraction, _ := strings.Cut(text, ".")
			precision, _ := t.sum.FloatPrec()
			actual := t.sum.FloatString(max(precision, min(len(fraction), maxDecimalDigits)))
			return fmt.Errorf("%s has the control sum %s %.32q, but its amounts add up to %s", location, path, text, actual)
		}
	}
	return nil
}

const maxDecimalDigits = 40

var decimalPattern = regexp.MustCompile(`^\+?(\d+\.?\d*|\.\d+)$`)

// parseDecimal returns nil unless text is a non-negative xs:decimal.
func parseDecimal(text string) *big.Rat {
	if len(text) > maxDecimalDigits || !decimalPattern.MatchString(text) {
		return nil
	}
	value, _ := new(big.Rat).SetString(text)
	return value
}
