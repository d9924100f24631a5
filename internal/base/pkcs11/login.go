package pkcs11

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxPINBytes = 1024
	// loginTimeout allows for a person at a PIN pad.
	loginTimeout = 2 * time.Minute
)

// ErrPIN marks a failure that only another PIN or the token's administrator can end.
var ErrPIN = errors.New("PIN error")

// errPINFile is no ErrPIN, because the file may be mounted later, and no attempt is used.
var errPINFile = errors.New("the file of pin-source")

// PINPrompt asks a person for the PIN of the token with label.
type PINPrompt func(label string) (string, error)

// loginHistory is shared by all keys of one token, because they share its count of wrong PINs.
type loginHistory struct {
	mutex        sync.Mutex
	rejectedPINs map[string]bool
	// typedPIN is kept for a token that returns.
	typedPIN string
}

// loginHistories has a *loginHistory for each TokenState.Identity.
var loginHistories sync.Map

// logIn never sends a PIN that the token has rejected in this process. Only a PIN that a
// person has just typed may use the last attempt, so a service that restarts cannot lock the token.
func logIn(h *helper, u *uri, token *TokenState, promptPIN PINPrompt) error {
	if token.IsPINLocked {
		return fmt.Errorf("%w: the PIN of token %q is locked", ErrPIN, token.Label)
	}
	stored, _ := loginHistories.LoadOrStore(token.Identity, &loginHistory{rejectedPINs: map[string]bool{}})
	history := stored.(*loginHistory)
	history.mutex.Lock()
	defer history.mutex.Unlock()
	pin, isTyped, err := history.selectPIN(u, token, promptPIN)
	switch {
	case errors.Is(err, errPINFile):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w", ErrPIN, err)
	case history.rejectedPINs[pin]:
		return fmt.Errorf("%w: token %q has rejected this PIN, so it is not sent again", ErrPIN, token.Label)
	case token.HasOneRemainingAttempt && !isTyped:
		return fmt.Errorf("%w: another wrong PIN would lock token %q: type the PIN once in 'marrow keys show', "+
			"with a URI without pin-source and pin-value", ErrPIN, token.Label)
	}
	var result LoginResult
	if err := h.callMethod("Login", pin, &result, loginTimeout); err != nil {
		return err
	}
	if result.IsPINRejected {
		history.rejectedPINs[pin] = pin != ""
		return fmt.Errorf("%w: token %q has rejected the PIN", ErrPIN, token.Label)
	}
	if isTyped {
		history.typedPIN = pin
	}
	return nil
}

// selectPIN returns "" for the token's PIN pad.
func (l *loginHistory) selectPIN(u *uri, token *TokenState, promptPIN PINPrompt) (pin string, isTyped bool, err error) {
	source, hasSource := u.query["pin-source"]
	pin, hasValue := u.query["pin-value"]
	switch {
	case hasValue:
	case hasSource:
		pin, err = readPINFile(source)
	case token.HasPINPad:
		return "", true, nil
	case l.typedPIN != "":
		pin = l.typedPIN
	case promptPIN == nil:
		err = errors.New("the URI has no pin-source")
	default:
		pin, err = promptPIN(token.Label)
		isTyped = true
	}
	if err == nil && (pin == "" || len(pin) > maxPINBytes || strings.ContainsAny(pin, "\r\n\x00")) {
		err = fmt.Errorf("the PIN is not one line of 1 to %d bytes", maxPINBytes)
	}
	return pin, isTyped, err
}

// readPINFile accepts a path or a file: URI. Its errors omit source, which may be a PIN in the wrong attribute.
func readPINFile(source string) (string, error) {
	if location, err := url.Parse(source); err == nil && location.Scheme == "file" {
		if location.Host != "" && location.Host != "localhost" {
			return "", errors.New("pin-source names another host")
		}
		source = strings.TrimPrefix(source[len("file:"):], "//"+location.Host)
	}
	file, err := os.Open(source)
	if err != nil {
		return "", fmt.Errorf("open %w: %w", errPINFile, errors.Unwrap(err))
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), 2*maxPINBytes))
	if err != nil {
		return "", fmt.Errorf("read %w: %w", errPINFile, errors.Unwrap(err))
	}
	return strings.TrimRight(string(data), "\r\n"), nil
}
