package iso20022

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
)

// maxPaymentBytes bounds the input between two payments, and with it every
// text, attribute list and nesting depth that the decoder keeps in memory.
const maxPaymentBytes = 1 << 20

// scannedToken is a token or the error that ends the input.
type scannedToken struct {
	token      xml.Token
	lineNumber int
	err        error
}

// scanTokens yields tokens that stay valid, without the indentation that follows a tag.
func scanTokens(input io.Reader, isDecoded bool) iter.Seq[scannedToken] {
	limited := &io.LimitedReader{R: input, N: maxPaymentBytes}
	decoder := xml.NewDecoder(limited)
	decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		if isDecoded {
			return input, nil
		}
		return decodeDeclared(label, input)
	}
	return func(yield func(scannedToken) bool) {
		for followsTag := false; ; {
			token, err := decoder.Token()
			switch typed := token.(type) {
			case xml.StartElement:
				if followsTag = true; typed.Name.Local == paymentElement {
					limited.N = maxPaymentBytes
				}
			case xml.EndElement:
				followsTag = true
			case xml.CharData:
				if followsTag && len(bytes.TrimSpace(typed)) == 0 {
					continue
				}
				token, followsTag = typed.Copy(), false
			case nil:
				err = describeScanError(err, limited.N == 0)
			default:
				continue
			}
			lineNumber, _ := decoder.InputPos()
			if !yield(scannedToken{token, lineNumber, err}) || err != nil {
				return
			}
		}
	}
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
