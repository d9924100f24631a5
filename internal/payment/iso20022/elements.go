package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"marlowe.example/marrow/client/details"
)

const (
	batchElement   = "PmtInf"
	paymentElement = "CdtTrfTxInf"
	maxPathBytes   = 1 << 10
	// unsupportedKey is the key in fields of the path of the first element without a rule.
	unsupportedKey = "@unsupported"
)

var (
	testServicePattern = regexp.MustCompile(`(?i)(^|[^a-z])test`)

	errNoElement     = errors.New("the XML is not an ISO 20022 credit transfer")
	errSecondMessage = errors.New("the file has a second message, or a payment outside Document: put each in its own file")
)

// fields maps the path of each element that pathRules marks as used to its text, and
// PATH/@Ccy to its currency. The path omits GrpHdr.
type fields map[string]string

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

func (f fields) addText(path, text string) error {
	if previous, isPresent := f[path]; isPresent {
		if !strings.HasPrefix(path, "RmtInf/") && !strings.HasSuffix(path, "/AdrLine") {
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
	nextToken  func() (scannedToken, bool)
	lineNumber int
	// path is that of the current element, with a leading slash.
	path []byte
	// isInformational is set inside an informational element.
	isInformational bool
}

func (r *elementReader) readToken() (xml.Token, error) {
	scanned, isValid := r.nextToken()
	if !isValid {
		return nil, io.EOF
	}
	r.lineNumber = scanned.lineNumber
	return scanned.token, scanned.err
}

// findElement skips the envelope up to the next element called name, and returns its namespace.
func (r *elementReader) findElement(name string) (string, error) {
	for {
		token, err := r.readToken()
		if errors.Is(err, io.EOF) {
			return "", fmt.Errorf("%w: it has no element %s", errNoElement, name)
		}
		if start, ok := token.(xml.StartElement); ok && start.Name.Local == name {
			return start.Name.Space, nil
		} else if ok {
			err = r.checkEnvelopeElement(start.Name.Local)
		}
		if err != nil {
			return "", err
		}
	}
}

// checkEnvelopeElement refuses a payment outside the message, and a header that marks the message as a test or
// as a copy for information. A duplicate (DUPL) has the IDs of its original, so it pays nothing twice.
func (r *elementReader) checkEnvelopeElement(name string) error {
	if name == paymentElement {
		return errSecondMessage
	} else if name != "CpyDplct" && name != "BizSvc" && name != "TstCode" {
		return nil
	}
	text, err := r.readContent(func(xml.StartElement) error { return fmt.Errorf("the element %s has a child", name) })
	switch code := strings.TrimSpace(string(text)); {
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
	values, hasChild := fields{}, false
	_, err := r.readContent(func(start xml.StartElement) (err error) {
		fieldCount := len(values)
		switch start.Name.Local {
		case childName:
			hasChild = true
			err = readChild(values)
		case "GrpHdr":
			_, err = r.readContent(func(child xml.StartElement) error { return r.readField(values, child) })
		default:
			err = r.readField(values, start)
		}
		if err == nil && hasChild && len(values) > fieldCount && !values.hasElement(unsupportedKey) {
			return fmt.Errorf("the element %s follows the payments that it applies to", start.Name.Local)
		}
		return err
	})
	return values, err
}

// readField adds the element that start opens, and its descendants, to values.
func (r *elementReader) readField(values fields, start xml.StartElement) error {
	parentLength, isParentInformational := len(r.path), r.isInformational
	r.path = append(append(r.path, '/'), start.Name.Local...)
	defer func() { r.path, r.isInformational = r.path[:parentLength], isParentInformational }()
	if start.Name.Local == paymentElement || len(r.path) > maxPathBytes {
		return fmt.Errorf("unexpected element %.100s", r.path[1:])
	}
	rule, hasRule := pathRules[string(r.path[1:])]
	r.isInformational = r.isInformational || rule.isInformational
	if !hasRule && !r.isInformational && !values.hasElement(unsupportedKey) {
		values[unsupportedKey] = string(r.path[1:])
	}
	text, err := r.readContent(func(child xml.StartElement) error { return r.readField(values, child) })
	values.addIdentifyingText(r.path[1:], text)
	path := rule.path
	if err != nil || path == "" {
		return err
	}
	for _, attribute := range start.Attr {
		if attribute.Name.Local == "Ccy" {
			err = errors.Join(err, values.addText(path+"/@Ccy", attribute.Value))
		}
	}
	return errors.Join(err, values.addText(path, string(text)))
}

// readContent reads to the end of the current element, and returns its text.
func (r *elementReader) readContent(readChild func(xml.StartElement) error) (text []byte, err error) {
	for err == nil {
		var token xml.Token
		switch token, err = r.readToken(); token := token.(type) {
		case xml.StartElement:
			err = readChild(token)
		case xml.CharData:
			text = append(text, token...)
		case xml.EndElement:
			return text, nil
		}
	}
	return nil, err
}
