package iso20022

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxPaymentBytes bounds the input between two payments, and with it every
// text, attribute list and nesting depth that the decoder keeps in memory.
const maxPaymentBytes = 1 << 20

const byteOrderMarkUTF8 = "\ufeff"

var byteOrderMarks = [][]byte{[]byte(byteOrderMarkUTF8), {0xff, 0xfe}, {0xfe, 0xff}}

type tokenKind uint8

const (
	tokenError tokenKind = iota
	tokenStart
	tokenEnd
	tokenText
)

// token is a tag, a text, or the error that ends the input.
type token struct {
	kind       tokenKind
	lineNumber int
	// text is the local name of a start tag, or character data.
	text string
	// values has the namespace of a Document, or the Ccy attributes of another start tag.
	values []string
	err    error
}

// tokenDecoder reads any XML with encoding/xml. It omits the indentation that follows a tag.
type tokenDecoder struct {
	decoder    *xml.Decoder
	limited    io.LimitedReader
	followsTag bool
	current    token
}

// newTokenDecoder lets a byte-order mark override the XML declaration (RFC 7303).
func newTokenDecoder(input io.Reader) *tokenDecoder {
	buffered := bufio.NewReader(input)
	prefix, _ := buffered.Peek(len(byteOrderMarkUTF8)) // The decoder reports a failure of input.
	hasMark := slices.ContainsFunc(byteOrderMarks, func(mark []byte) bool { return bytes.HasPrefix(prefix, mark) })
	d := &tokenDecoder{limited: io.LimitedReader{R: buffered, N: maxPaymentBytes}}
	d.decoder = xml.NewDecoder(&d.limited)
	d.decoder.CharsetReader = decodeDeclared
	if hasMark {
		d.limited.R = transform.NewReader(buffered, unicode.BOMOverride(transform.Nop))
		d.decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	}
	return d
}

// decodeToken returns the next token, which the next call overwrites.
func (d *tokenDecoder) decodeToken() *token {
	var result token
	for {
		decoded, err := d.decoder.Token()
		switch decoded := decoded.(type) {
		case xml.StartElement:
			if result = convertStartElement(decoded); result.text == paymentElement {
				d.limited.N = maxPaymentBytes
			}
		case xml.EndElement:
			result.kind = tokenEnd
		case xml.CharData:
			if d.followsTag && len(bytes.TrimSpace(decoded)) == 0 {
				continue
			}
			result = token{kind: tokenText, text: string(decoded)}
		case nil:
			result.err = describeScanError(err, d.limited.N == 0)
		default:
			continue
		}
		d.followsTag = result.kind != tokenText
		result.lineNumber, _ = d.decoder.InputPos()
		d.current = result
		return &d.current
	}
}

// yieldTokens yields the tokens up to and including the first error.
func (d *tokenDecoder) yieldTokens(yield func(token) bool) {
	for {
		if next := d.decodeToken(); !yield(*next) || next.err != nil {
			return
		}
	}
}

func convertStartElement(start xml.StartElement) token {
	result := token{kind: tokenStart, text: start.Name.Local}
	if result.text == documentElement {
		result.values = []string{start.Name.Space}
		return result
	}
	for _, attribute := range start.Attr {
		if attribute.Name.Local == currencyAttribute {
			result.values = append(result.values, attribute.Value)
		}
	}
	return result
}

func describeScanError(err error, isAtLimit bool) error {
	if isAtLimit {
		return fmt.Errorf("a payment or a header exceeds the limit of %d bytes", maxPaymentBytes)
	}
	if syntax, ok := errors.AsType[*xml.SyntaxError](err); ok {
		return fmt.Errorf("the XML is malformed or truncated: %.200s", syntax.Msg)
	}
	return err
}
