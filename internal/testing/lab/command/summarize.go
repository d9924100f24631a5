package command

import (
	"fmt"
	"os"
	"reflect"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/report"
)

func newSummarizeCommand() *cobra.Command {
	var filter report.Filter
	var savePath string
	var isJSON bool
	command := &cobra.Command{
		Use:   "summarize HISTORY_OR_SUMMARY...",
		Short: "Merge the figures of a load's shards, optionally for a time window or some nodes",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			total, err := mergeSummaries(paths, filter)
			if err == nil && savePath != "" {
				err = devnet.WriteJSON(savePath, total)
			}
			if err != nil {
				return err
			}
			if len(total.ShardIndexes) < total.ShardCount {
				command.PrintErrf("These figures cover %d of %d shards.\n", len(total.ShardIndexes), total.ShardCount)
			}
			return report.NewReport(total).Print(command.OutOrStdout(), isJSON)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&filter.From, "from", 0, "select transfers scheduled this long after the start, or later")
	flags.DurationVar(&filter.Until, "until", 0, "select transfers scheduled earlier than this after the start")
	flags.Var((*indexList)(&filter.Nodes), "nodes", "select transfers first sent to these nodes, such as 0-9,20")
	flags.Var((*indexList)(&filter.ExceptNodes), "except-nodes", "omit transfers first sent to these nodes")
	flags.StringVar(&savePath, "save", "", "write the mergeable summary to `FILE`")
	addJSONFlag(flags, &isJSON)
	return command
}

func mergeSummaries(paths []string, filter report.Filter) (total *report.Summary, err error) {
	for _, path := range paths {
		summary, err := readSummary(path, filter)
		if err != nil {
			return nil, err
		}
		if total == nil {
			total = summary
		} else if err := total.Merge(summary); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return total, nil
}

func readSummary(path string, filter report.Filter) (*report.Summary, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		summary, _, err := report.Summarize(path, filter)
		return summary, err
	case !reflect.ValueOf(filter).IsZero():
		return nil, markUsageError(fmt.Errorf("%s is a summary: only a history directory can be filtered", path))
	default:
		return home.ParseFile(path, report.ParseSummary)
	}
}
