package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/internal/payfile"
	"marlowe.example/marrow/types"
)

// paymentFile holds the flags that select and interpret a payment file.
type paymentFile struct{ path, sourceAccount, decimalSeparator string }

func (f *paymentFile) addSeparatorFlag(command *cobra.Command) {
	addChoiceFlag(command, &f.decimalSeparator, "decimal-separator", "`CHARACTER` that resolves amounts such as 1,234", ".", ",")
}

func (a *app) readPayments(f paymentFile, genesis *types.Genesis, member string) (*payfile.File, error) {
	source, err := parseSourceAccount(f.sourceAccount, member)
	if err != nil {
		return nil, err
	}
	file, err := home.ParseFile(resolveInput(f.path), func(data []byte) (*payfile.File, error) {
		return payfile.Parse(data, payfile.Options{Source: source, Decimals: genesis.Decimals, DecimalSeparator: f.decimalSeparator})
	})
	if err == nil && len(file.IgnoredColumns) > 0 {
		a.printNote("Ignoring the columns %q.", file.IgnoredColumns)
	}
	return file, err
}

func (a *app) newPayCommand() *cobra.Command {
	var input paymentFile
	var keyPath, resultsPath string
	var isDryRun bool
	command := a.newCommand("pay FILE.csv --key FILE", "Settle a payment file; running it again pays nothing twice", func(ctx context.Context, arguments []string) error {
		if input.path = arguments[0]; input.path == "-" && resultsPath == "" && !isDryRun {
			return newUsageError("a payment file on standard input needs --results FILE")
		}
		defaultPath := strings.TrimSuffix(input.path, filepath.Ext(input.path)) + ".results.csv"
		results := outputFile{flag: "--results", path: cmp.Or(resultsPath, defaultPath), marker: strings.Join(resultColumns, ",")}
		if !isDryRun {
			if err := results.checkWritable(); err != nil {
				return err
			}
		}
		key, err := readSigningKey(keyPath)
		if err != nil {
			return err
		}
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			run, err := a.preparePayments(ctx, c, input, key)
			if err != nil {
				return fmt.Errorf("this run sent nothing: %w", err)
			}
			if isDryRun {
				return run.printPlan()
			}
			return run.reportResults(results, run.sendRemaining(ctx))
		})
	})
	command.Long = command.Short + ".\n\nThe file is CSV with the columns id, to and amount, and optionally from and memo.\nNothing is sent unless every row is valid."
	addKeyFlag(command, &keyPath)
	addSourceFlag(command, &input.sourceAccount)
	input.addSeparatorFlag(command)
	command.Flags().StringVar(&resultsPath, "results", "", "CSV `FILE` for each row's outcome (default FILE.results.csv)")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "validate, list the rows that would be sent, and send nothing")
	return command
}
