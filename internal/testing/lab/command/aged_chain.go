package command

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/agedchain"
)

func addDirectoryFlag(command *cobra.Command, directory *string, usage string) {
	command.Flags().StringVar(directory, "directory", "", usage)
	_ = command.MarkFlagRequired("directory") // It fails only for an unknown flag.
}

func newBuildChainCommand() *cobra.Command {
	var directory string
	var spec agedchain.Spec
	command := &cobra.Command{
		Use:   "build-chain --directory DIRECTORY",
		Short: "Create a devnet that already has a long history",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := agedchain.Build(command.Context(), directory, spec)
			return err
		},
	}
	addDirectoryFlag(command, &directory, "new devnet's `DIRECTORY`")
	flags := command.Flags()
	flags.IntVar(&spec.Network.ValidatorCount, "validators", 1, "number of validators")
	flags.IntVar(&spec.Network.MemberCount, "members", 0, "number of members (default one per validator, at least 2)")
	flags.IntVar(&spec.Network.AccountCount, "accounts", 0, "number of accounts (default 100 per member)")
	flags.DurationVar(&spec.Network.Slot, "slot", 0, "slot duration (default 2s)")
	flags.IntVar(&spec.Network.BasePort, "base-port", home.DefaultAPIPort, "first port of the nodes")
	flags.StringSliceVar(&spec.Network.Stakes, "stakes", nil, "relative stake of each validator (default spans 100x)")
	flags.StringSliceVar(&spec.Network.Hosts, "hosts", nil, "hosts that get the nodes in rotation (default 127.0.0.1)")
	flags.IntVar(&spec.EraCount, "eras", 0, "number of stake changes; each raises one validator's stake by 1%")
	flags.BoolVar(&spec.ReplacesValidators, "replace-validators", false, "spend two of the eras per validator on replacing it")
	flags.Float64Var(&spec.Participation, "participation", 0.95, "share of the stake whose votes the blocks record")
	flags.IntVar(&spec.TransferCount, "transfers", 1_000_000, "number of transfers")
	flags.Uint64Var(&spec.MaxAmount, "max-amount", 1, "highest amount of a transfer, in minor units")
	flags.Uint64Var(&spec.SyntheticIDCount, "synthetic-ids", 0, "number of further IDs that only the indexes have")
	flags.IntVar(&spec.TransfersPerBlock, "transfers-per-block", 8000, "transfers in one block")
	flags.IntVar(&spec.TransfersPerTransaction, "transfers-per-transaction", 100, "transfers under one signature")
	return command
}

func newMeasureHistoryCommand() *cobra.Command {
	var directory string
	var isJSON bool
	command := &cobra.Command{
		Use:   "measure-history --directory DIRECTORY",
		Short: "Time lookups, statements, a restart and a repair on a chain from build-chain",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := devnet.Open(directory)
			if err != nil {
				return err
			}
			h, err := home.Load(network.ResolvePath(network.Nodes[0].Home))
			if err != nil {
				return err
			}
			measurement, err := agedchain.Measure(command.Context(), h)
			if err != nil {
				return err
			}
			return printMeasurement(command.OutOrStdout(), measurement, isJSON)
		},
	}
	addDirectoryFlag(command, &directory, "stopped devnet's `DIRECTORY`")
	addJSONFlag(command.Flags(), &isJSON)
	return command
}

func printMeasurement(output io.Writer, measurement *agedchain.Measurement, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(output).Encode(measurement)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "median\twarm\tcold\treads\tbytes read")
	for _, timing := range measurement.Timings {
		fmt.Fprintf(table, "%s\t%v\t%v\t%.2f\t%.0f\n",
			timing.Operation, timing.Warm, timing.Cold, timing.ReadCount, timing.ReadBytes)
	}
	fmt.Fprintf(table, "RSS %d MB; %d bytes of blocks; %d bytes in %d index files\n",
		measurement.ResidentBytes/1e6, measurement.BlockBytes, measurement.IndexBytes, measurement.IndexFileCount)
	return table.Flush()
}
