package command

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/testing/apibench"
)

func newBenchAPICommand() *cobra.Command {
	var config apibench.Config
	var profilePath string
	command := &cobra.Command{
		Use:   "bench-api",
		Short: "Measure the HTTPS API of one two-core node among four validators",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runAPIBenchmark(command, config, profilePath) },
	}
	flags := command.Flags()
	flags.StringVar(&config.MarrowPath, "marrow", "", "marrow executable, also of an earlier release (default beside marrow-lab)")
	flags.StringVar(&config.APINodeCPUs, "node-cpus", "", "pins the measured node to this taskset `LIST`, such as 0-1")
	flags.StringVar(&config.OtherCPUs, "other-cpus", "", "pins the clients and the other nodes to this taskset `LIST`")
	flags.StringVar(&profilePath, "cpu-profile", "", "`FILE` for the measured node's CPU profile")
	flags.DurationVar(&config.Slot, "slot", 2*time.Second, "slot duration")
	flags.DurationVar(&config.Warmup, "warmup", 4*time.Second, "load before the measurement, of which only the failures count")
	flags.DurationVar(&config.Duration, "duration", 20*time.Second, "length of the measurement")
	flags.IntVar(&config.Rate, "rate", 4000, "measured transfers per second, each with its own signature")
	flags.IntVar(&config.TransfersPerRequest, "transfers-per-request", 1, "measured transfers in one request")
	flags.IntVar(&config.ClientCount, "clients", 16, "clients that share the measured transfers")
	flags.BoolVar(&config.UsesStream, "stream", false, "send each transfer through the client's SubmitStream")
	flags.BoolVar(&config.UsesHTTP1, "http1", false, "use HTTP/1.1, with one connection per waiting request")
	flags.IntVar(&config.MaxConnectionCount, "max-connections", 0, "limit of all clients' HTTP/1.1 pools (default none)")
	flags.IntVar(&config.FloodRate, "flood-rate", 0, "transfers per second that one other member offers, in requests of 1,000")
	flags.IntVar(&config.FloodTransfersPerTransaction, "flood-transfers-per-transaction", 1000, "flood transfers under one signature")
	flags.IntVar(&config.SubscriberCount, "subscribers", 0, "subscribers to all entries")
	flags.IntVar(&config.ReaderCount, "readers", 0, "clients that read blocks and statements without pause")
	command.MarkFlagsMutuallyExclusive("marrow", "cpu-profile")
	command.MarkFlagsMutuallyExclusive("stream", "transfers-per-request")
	return command
}

func runAPIBenchmark(command *cobra.Command, config apibench.Config, profilePath string) error {
	if err := config.Validate(); err != nil {
		return markUsageError(err)
	}
	labPath, err := os.Executable()
	if err != nil {
		return err
	}
	if config.MarrowPath == "" {
		config.MarrowPath = filepath.Join(filepath.Dir(labPath), "marrow")
	}
	if profilePath != "" {
		config.APINodeCommand = []string{labPath, "node", "--cpu-profile", profilePath}
	}
	if config.Directory, err = os.MkdirTemp("", "marrow-bench-api"); err != nil {
		return err
	}
	result, err := apibench.Run(command.Context(), config)
	if err == nil {
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	}
	return errors.Join(err, os.RemoveAll(config.Directory))
}
