// Package app has what all commands share: the common flags, the connection and its trust, output and exit codes.
package app

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/pkcs11"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/base/safetext"
)

// The exit codes of every command.
const (
	ExitSuccess = 0
	// ExitFailure means rejected or invalid.
	ExitFailure = 1
	ExitUsage   = 2
	// ExitUnknownOutcome means that the outcome is not known yet.
	ExitUnknownOutcome = 3
	// ExitOpenPayment means that a receipt shows the payment to be reserved or queued, so it is neither paid nor unpaid.
	ExitOpenPayment = 4
)

// NewCommand returns a command whose arguments are the words of usage before its
// first flag: NAME is required, [NAME] optional and NAME... repeatable.
func (a *App) NewCommand(usage, summary string, run func(ctx context.Context, arguments []string) error) *cobra.Command {
	positional, _, _ := strings.Cut(usage, " --")
	maxCount := len(strings.Fields(positional)) - 1
	minCount, isVariadic := maxCount-strings.Count(positional, "["), strings.HasSuffix(positional, "...")
	return &cobra.Command{
		Use: usage, Short: summary,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) < minCount || (len(arguments) > maxCount && !isVariadic) || slices.Contains(arguments, "") {
				return fmt.Errorf("got arguments %q, expected: %s", arguments, command.UseLine())
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.reportFailure(run(command.Context(), arguments))
		},
	}
}

// NewGroup returns a parent command. Unlike cobra's default, it fails without a valid subcommand.
func NewGroup(name, summary string, children ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true}}
	group.RunE = func(*cobra.Command, []string) error {
		var names []string
		for _, child := range children {
			names = append(names, child.Name())
		}
		return NewUsageError("'%s' needs one of the subcommands %s", group.CommandPath(), strings.Join(names, ", "))
	}
	group.AddCommand(children...)
	return group
}

// Execute runs root until it returns or the process is signalled, prints its
// error and returns the exit code.
func Execute(root *cobra.Command) int {
	ctx, cancel := process.NewMainContext()
	defer cancel()
	// cobra's own errors, which precede RunE, are usage errors.
	hasRun := false
	markRuns(root, &hasRun)
	MakeFlagsStrict(root)
	root.SilenceErrors, root.SilenceUsage = true, true
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitSuccess
	}
	code := GetExitCode(err)
	if !hasRun {
		code = ExitUsage
	}
	label := "Error: "
	if code == ExitOpenPayment {
		label = "Not final: "
	}
	for line := range strings.SplitSeq(label+pkcs11.RedactPINs(err.Error()), "\n") {
		fmt.Fprintln(root.ErrOrStderr(), safetext.EscapeTerminal(strings.ReplaceAll(line, "\t", "  ")))
	}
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
