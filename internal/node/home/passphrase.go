package home

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"golang.org/x/term"
)

// PassphraseFileVariable names the environment variable with the path of a passphrase file.
const PassphraseFileVariable = "MARROW_PASSPHRASE_FILE"

// ReadPassphrase returns the content of the file that MARROW_PASSPHRASE_FILE
// names, without trailing line breaks, or else prompts on the terminal.
func ReadPassphrase(prompt string) (string, error) {
	var data []byte
	var err error
	if path := os.Getenv(PassphraseFileVariable); path != "" {
		data, err = os.ReadFile(path)
	} else if data, err = PromptSecret(prompt); errors.Is(err, ErrNoTerminal) {
		err = fmt.Errorf("%w and %s is not set", err, PassphraseFileVariable)
	}
	if err != nil {
		return "", fmt.Errorf("read passphrase: %w", err)
	}
	passphrase := strings.TrimRight(string(data), "\r\n")
	if passphrase == "" {
		return "", errors.New("passphrase is empty")
	}
	return passphrase, nil
}

// ErrNoTerminal is an error of PromptSecret.
var ErrNoTerminal = errors.New("standard input is not a terminal")

// PromptSecret reads a line from the terminal without showing it.
func PromptSecret(prompt string) ([]byte, error) {
	input := int(os.Stdin.Fd())
	if !term.IsTerminal(input) {
		return nil, ErrNoTerminal
	}
	fmt.Fprintf(os.Stderr, "%s: ", prompt)
	defer fmt.Fprintln(os.Stderr)
	return readHiddenLine(input)
}

// readHiddenLine fails on SIGINT or SIGTERM, which the commands catch and term.ReadPassword does not notice.
func readHiddenLine(terminal int) ([]byte, error) {
	state, err := term.GetState(terminal)
	if err != nil {
		return nil, err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var line []byte
	result := make(chan error, 1)
	go func() {
		var err error
		line, err = term.ReadPassword(terminal)
		result <- err
	}()
	select {
	case err := <-result:
		return line, err
	case <-ctx.Done():
		return nil, errors.Join(ctx.Err(), term.Restore(terminal, state))
	}
}
