// Package cli implements the marrow command.
package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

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
)

// NewRootCommand returns the marrow command.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "marrow", Short: "A settlement ledger with receipts that prove finality", Version: process.ReadVersion()}
	a := &app{printer: printer{stdout: os.Stdout, stderr: os.Stderr, isTerminal: term.IsTerminal(int(os.Stdout.Fd()))}}
	a.addCommonFlags(root.PersistentFlags())
	addSection := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addSection("Nodes", a.newDevnetCommand(), newNodeCommand(), a.newStatusCommand(), a.newKeysCommand(), a.newInitCommand(),
		a.newGenesisCommand(), a.newArchiveCommand(), a.newBackupCommand(), a.newRestoreCommand(),
		a.newConfirmIntactCommand())
	addSection("Payments", a.newTransferCommand(), a.newReceiptCommand(), a.newBalanceCommand(), a.newPayCommand(), a.newReturnCommand(),
		a.newStatementCommand(), a.newWatchCommand(), a.newTxCommand())
	addSection("Membership", a.newMemberCommand(), a.newAccountCommand(), a.newValidatorCommand(), a.newObserverCommand())
	addSection("Governance", a.newProposalCommand(), a.newProtocolCommand())
	addSection("Proofs", a.newVerifyCommand(), a.newCheckpointCommand(), a.newBlockCommand(), a.newEvidenceCommand(), a.newAuditCommand())
	root.AddCommand(a.newVersionCommand())
	return root
}

// newCommand returns a command whose arguments are the words of usage before its
// first flag: NAME is required, [NAME] optional and NAME... repeatable.
func (a *app) newCommand(usage, summary string, run func(ctx context.Context, arguments []string) error) *cobra.Command {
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

// newGroup returns a parent command. Unlike cobra's default, it fails without a valid subcommand.
func newGroup(name, summary string, children ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true}}
	group.RunE = func(*cobra.Command, []string) error {
		var names []string
		for _, child := range children {
			names = append(names, child.Name())
		}
		return newUsageError("'%s' needs one of the subcommands %s", group.CommandPath(), strings.Join(names, ", "))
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
	makeFlagsStrict(root)
	root.SilenceErrors, root.SilenceUsage = true, true
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitSuccess
	}
	code := getExitCode(err)
	if !hasRun {
		code = ExitUsage
	}
	for line := range strings.SplitSeq("Error: "+err.Error(), "\n") {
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
