package command

import (
	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/testing/lab/check"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/report"
)

func newCheckCommand() *cobra.Command {
	var options check.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a history, or several shards of one load, against each promise",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			verdicts, err := check.RunShards(directories, options)
			if err != nil {
				return markUsageError(err)
			}
			result := report.Report{Verdicts: verdicts}
			for _, directory := range directories {
				manifest, err := record.ReadManifest(directory)
				if err != nil {
					return err
				}
				result.Problems = append(result.Problems, manifest.Problems...)
			}
			return result.Print(command.OutOrStdout(), isJSON)
		},
	}
	flags := command.Flags()
	flags.Var((*indexList)(&options.MisbehavingValidators), "misbehaving", "validators that were made to sign conflicting votes, also before the run, such as 490-639")
	addJSONFlag(flags, &isJSON)
	return command
}

func newPrintCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "print HISTORY STREAM",
		Short: "Print one stream of a history, such as requests, as JSON lines",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := record.ReadManifest(arguments[0]); err != nil {
				return markUsageError(err)
			}
			return record.PrintStream(command.OutOrStdout(), arguments[0], arguments[1])
		},
	}
}
