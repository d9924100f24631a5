package nodecmd

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/operator/devnet"
)

func NewDevnetCommand(a *app.App) *cobra.Command {
	var spec devnet.Spec
	var directory string
	var isInitOnly bool
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Create or reopen a test network, and run one process per validator",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A zero field means "not given", so an explicit zero must not become a default.
			for _, name := range []string{"validators", "members", "accounts", "slot", "unbonding", "base-port"} {
				if flag := command.Flag(name); flag.Changed && (flag.Value.String() == "0" || flag.Value.String() == "0s") {
					return app.WithExitCode(app.ExitUsage, fmt.Errorf("--%s must not be zero", name))
				}
			}
			network, err := devnet.OpenOrCreate(directory, spec, !isInitOnly)
			if errors.Is(err, devnet.ErrInvalidSpec) {
				return app.WithExitCode(app.ExitUsage, err)
			} else if err != nil {
				return err
			}
			output := a.Stdout
			if a.IsJSON {
				if output, err = a.Stderr, a.PrintJSON(network.Manifest); err != nil {
					return err
				}
			}
			if isInitOnly {
				_, err := fmt.Fprintf(output, "%s holds a network of %d validators; devnet.json lists their hosts and homes.\nStart each with: marrow node --home HOME\n", directory, len(network.Nodes))
				return err
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			return network.Run(command.Context(), executable, output)
		},
	}
	flags := command.Flags()
	flags.IntVar(&spec.ValidatorCount, "validators", 0, "number of validators, 1 to 1000 (default 4, or one per stake)")
	flags.StringSliceVar(&spec.Stakes, "stakes", nil, "relative stake of each validator (default spans 100x)")
	flags.IntVar(&spec.MemberCount, "members", 0, "number of members (default one per validator, at least 2)")
	flags.IntVar(&spec.AccountCount, "accounts", 0, "total number of accounts, divided among the members (default 100 each)")
	flags.DurationVar(&spec.Slot, "slot", 0, "slot duration (default 2s); the last value applies "+app.RepeatableUsage)
	flags.DurationVar(&spec.Unbonding, "unbonding", 0, "unbonding period (default 4h)")
	flags.IntVar(&spec.BasePort, "base-port", 0, "node i uses port P+2i for its API and P+2i+1 for peers (default 7600)")
	flags.StringSliceVar(&spec.Hosts, "hosts", nil, "hosts that get the nodes in rotation (default 127.0.0.1)")
	flags.StringVar(&spec.DigestStore, "digest-store", "",
		"`STORE` of every node: tmpfs (default), directory for one inside --dir, or as in 'marrow init'")
	flags.StringVar(&directory, "dir", devnet.DefaultDirectory, "directory of the network")
	flags.BoolVar(&isInitOnly, "init-only", false, "create the directory and start nothing")
	return command
}
