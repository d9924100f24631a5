// Package cli implements the marrow command.
package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/process"
)

// The exit codes of every command.
const (
	ExitSuccess = 0
	// ExitFailure means rejected or invalid.
	ExitFailure = 1
	ExitUsage   = 2
	// ExitUnknownOutcome means that the outcome is not known yet.
	ExitUnknownOutcome = 3
)

// exitError is an error with an exit code other than ExitFailure.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// WithExitCode makes err, unless nil, end the process with code.
func WithExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

// NewRootCommand returns the marrow command.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "marrow", Short: "A settlement ledger with receipts that prove finality"}
	root.AddCommand(newDevnetCommand(), newNodeCommand())
	return root
}

// Execute runs root until it returns or the process is signalled, prints its
// error and returns the exit code.
func Execute(root *cobra.Command) int {
	ctx, cancel := process.NewMainContext()
	defer cancel()
	// cobra's own errors, which precede RunE, are usage errors.
	hasRun := false
	markRuns(root, &hasRun)
	root.SilenceErrors, root.SilenceUsage = true, true
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitSuccess
	}
	code := ExitFailure
	if exit, hasCode := errors.AsType[exitError](err); hasCode {
		code = exit.code
	} else if !hasRun {
		code = ExitUsage
	}
	fmt.Fprintf(root.ErrOrStderr(), "Error: %v\n", err)
	if code == ExitUsage {
		fmt.Fprintf(root.ErrOrStderr(), "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return code
}

func markRuns(command *cobra.Command, hasRun *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasRun = true
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		markRuns(child, hasRun)
	}
}
