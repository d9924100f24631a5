package app

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/payment"
)

// ReadStream passes the file at path to read, and adds path to its error.
func ReadStream[T any](path string, read func(io.Reader) (T, error)) (value T, err error) {
	file, err := home.OpenFile(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	if value, err = read(file); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return value, err
}

// AddConfirmationFlag adds --confirm-new, whose value is the argument of ReadConfirmedIDs.
func AddConfirmationFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "confirm-new", "",
		"`FILE` with one ID per line: payments that resemble earlier ones, and that you have found to be new")
}

// ReadConfirmedIDs returns nil if path is empty.
func ReadConfirmedIDs(path string) (map[string]bool, error) {
	if path == "" {
		return nil, nil
	}
	return ReadStream(path, payment.ReadIDs)
}
