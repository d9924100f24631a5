package iso20022

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"

	"marlowe.example/marrow/client/details"
)

const (
	documentElement   = "Document"
	currencyAttribute = "Ccy"
	currencySuffix    = "/@" + currencyAttribute
	batchElement      = "PmtInf"
	paymentElement    = "CdtTrfTxInf"
	maxPathBytes      = 1 << 10
	// unsupportedKey is the key in fields of the path of the first element without a rule.
	unsupportedKey = "@unsupported"
)

var (
	testServicePattern = regexp.MustCompile(`(?i)(^|[^a-z])test`)

	errSecondMessage = errors.New("the file has a second message, or a payment outside Document: put each in its own file")
)

type missingElementError struct{ name string }

func (e *missingElementError) Error() string {
	return "the XML is not an ISO 20022 message: it has no element " + e.name
}

// fields maps the path of each element that pathRules marks as used to its text, and
// PATH/@Ccy to its currency. The path omits GrpHdr.
type fields map[string]string

var fieldsPool = sync.Pool{New: func() any { return fields{} }}

// releaseMemory lets readFields reuse f.
func (f fields) releaseMemory() {
	clear(f)
	fieldsPool.Put(f)
}

func (f fields) hasElement(path string) bool {
	_, isPresent := f[path]
	return isPresent
}

func (f fields) checkPresent(paths ...string) error {
	for _, path := range paths {
		if f[path] == "" {
			return fmt.Errorf("the element %s is missing or empty", path)
		}
	}
	return nil
}

// getFirst returns the first text at paths that is not empty.
func (f fields) getFirst(paths ...string) string {
	for _, path := range paths {
		if text := f[path]; text != "" {
			return text
		}
	}
	return ""
}

func (f fields) addText(path, text string, isRepeatable bool) error {
	if previous, isPresent := f[path]; isPresent {
		if !isRepeatable {
			return fmt.Errorf("the element %s is repeated", path)
		}
		if len(previous) > details.MaxPlaintextBytes || strings.TrimSpace(text) == "" {
			return nil // The payment is already too large, or text adds nothing.
		}
		f[path+repeatsSuffix] = cmp.Or(f[path+repeatsSuffix], previous) + repeatSeparator + strings.TrimSpace(text)
		text = previous + " " + text
	}
	f[path] = strings.TrimSpace(text)
	return nil
}

// elementReader collects fields from tokens. xml.Unmarshal would silently keep
// the last of two amounts.
type elementReader struct {
	// nextToken returns a token that is valid until its next call.
	nextToken  func() *token
	rules      map[string]pathRule
	lineNumber int
	// path is that of the current element, with a leading slash.
	path []byte
	// isInformational is set inside an informational element.
	isInformational bool
}

// parseElements calls read with a reader of data, and adds the line number to its error.
// With stopsAtDocument, read must return at the start tag of Document.
func parseElements(data []byte, stopsAtDocument bool, read func(*elementReader) error) error {
	s := scannerPool.Get().(*scanner)
	defer scannerPool.Put(s)
	// A scan copies its input, and the start tag is usually in a short prefix.
	const typicalPrefixBytes = 256
	isScanned := stopsAtDocument && len(data) > typicalPrefixBytes && s.scanDocument(string(data[:typicalPrefixBytes]), true) &&
		s.tokens[len(s.tokens)-1].text == documentElement
	if !isScanned && (len(data) > maxScannedBytes || !s.scanDocument(string(data), stopsAtDocument)) {
		return readElements(newTokenDecoder(bytes.NewReader(data)).decodeToken, read)
	}
	index := -1
	return readElements(func() *token {
		index = min(index+1, len(s.tokens)-1)
		return &s.tokens[index]
	}, read)
}

func readElements(nextToken func() *token, read func(*elementReader) error) error {
	const typicalPathBytes = 64
	r := &elementReader{nextToken: nextToken, rules: pathRules, path: make([]byte, 0, typicalPathBytes)}
	if err := read(r); err != nil {
		return fmt.Errorf("line %d: %w", r.lineNumber, err)
	}
	return nil
}

func (r *elementReader) readToken() *token {
	next := r.nextToken()
	r.lineNumber = next.lineNumber
	return next
}

// findElement skips the envelope up to the next element called name, and returns its start tag.
func (r *elementReader) findElement(name string) (*token, error) {
	for {
		switch next := r.readToken(); {
		case errors.Is(next.err, io.EOF):
			return next, &missingElementError{name}
		case next.err != nil || (next.kind == tokenStart && next.text == name):
			return next, next.err
		case next.kind == tokenStart:
			if err := r.checkEnvelopeElement(next.text); err != nil {
				return next, err
			}
		}
	}
}

// readMessageType reads up to the start tag of Document.
func (r *elementReader) readMessageType() (messageType, error) {
	start, err := r.findElement(documentElement)
	if err != nil {
		return messageType{}, err
	}
	return parseNamespace(start.values[0])
}

// checkEnd reads the input after the root element.
func (r *elementReader) checkEnd() error {
	_, err := r.findElement(documentElement)
	if _, isAtEnd := errors.AsType[*missingElementError](err); isAtEnd {
		return nil
	}
	return cmp.Or(err, errSecondMessage)
}

// checkEnvelopeElement refuses a payment outside the message, and a header that marks the message as a test or
// as a copy for information. A duplicate (DUPL) has the IDs of its original, so it pays nothing twice.
func (r *elementReader) checkEnvelopeElement(name string) error {
	if name == paymentElement {
		return errSecondMessage
	} else if name != "CpyDplct" && name != "BizSvc" && name != "TstCode" {
		return nil
	}
	text, err := r.readContent(func(token) error { return fmt.Errorf("the element %s has a child", name) })
	switch code := strings.TrimSpace(text); {
	case err != nil:
		return err
	case name == "CpyDplct" && code != "DUPL":
		return fmt.Errorf("the element CpyDplct is %.8q, so the message is a copy: pay the original", code)
	case name == "BizSvc" && testServicePattern.MatchString(code), name == "TstCode" && code != "P":
		return fmt.Errorf("the element %s is %.35q, so the message is a test: remove the element to pay it", name, code)
	}
	return nil
}

// readFields reads to the end of the current element. At each child called
// childName it calls readChild, which must consume the child, with the fields so far.
func (r *elementReader) readFields(childName string, readChild func(fields) error) (fields, error) {
	values, hasChild := fieldsPool.Get().(fields), false
	_, err := r.readContent(func(start token) (err error) {
		fieldCount := len(values)
		switch start.text {
		case childName:
			hasChild = true
			err = readChild(values)
		case "GrpHdr":
			_, err = r.readContent(func(child token) error { return r.readField(values, child) })
		default:
			err = r.readField(values, start)
		}
		if err == nil && hasChild && len(values) > fieldCount && !values.hasElement(unsupportedKey) {
			return fmt.Errorf("the element %s follows the payments that it applies to", start.text)
		}
		return err
	})
	return values, err
}

// readField adds the element that start opens, and its descendants, to values.
func (r *elementReader) readField(values fields, start token) error {
	parentLength, isParentInformational := len(r.path), r.isInformational
	r.path = append(append(r.path, '/'), start.text...)
	defer func() { r.path, r.isInformational = r.path[:parentLength], isParentInformational }()
	if start.text == paymentElement || len(r.path) > maxPathBytes {
		return fmt.Errorf("unexpected element %.100s", r.path[1:])
	}
	rule, hasRule := r.rules[string(r.path[1:])]
	r.isInformational = r.isInformational || rule.isInformational
	if !hasRule && !r.isInformational && !values.hasElement(unsupportedKey) {
		values[unsupportedKey] = string(r.path[1:])
	}
	text, err := r.readContent(func(child token) error { return r.readField(values, child) })
	values.addIdentifyingText(r.path[1:], text)
	path := rule.path
	if err != nil || path == "" {
		return err
	}
	for _, currency := range start.values {
		err = errors.Join(err, values.addText(path+currencySuffix, currency, rule.isRepeatable))
	}
	return errors.Join(err, values.addText(path, text, rule.isRepeatable))
}

// readContent reads to the end of the current element, and returns its text.
func (r *elementReader) readContent(readChild func(token) error) (text string, err error) {
	var continuation []byte
	for err == nil {
		switch next := r.readToken(); {
		case next.kind == tokenStart:
			err = readChild(*next)
		case next.kind == tokenText && text == "":
			text = next.text
		case next.kind == tokenText:
			continuation = append(continuation, next.text...)
		case next.kind == tokenEnd:
			return text + string(continuation), nil
		default:
			err = next.err
		}
	}
	return "", err
}
