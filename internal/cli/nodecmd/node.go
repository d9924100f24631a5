// Package nodecmd has the commands that create, run, back up and audit a node's home.
package nodecmd

import (
	"fmt"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/base/logqueue"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/checkpointfile"
)

func NewNodeCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "node --home DIRECTORY",
		Short: "Run one node",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// Loading an encrypted key takes long, and the node's own handler starts after it.
			signal.Ignore(syscall.SIGHUP)
			// A supervisor restarts a failed node only once it has exited.
			command.Root().SetErr(logqueue.TimeoutWriter{Output: command.ErrOrStderr()})
			h, err := home.Load(directory)
			if err != nil {
				return app.ExplainMissingHome(err)
			}
			if flag := command.Flag("genesis"); flag.Changed {
				if err := checkHomeGenesis(h, flag.Value.String()); err != nil {
					return err
				}
			}
			var checkpoint checkpointfile.File
			if flag := command.Flag("checkpoint"); flag.Changed {
				if checkpoint, err = app.InstallCheckpoint(h, flag.Value.String()); err != nil {
					return err
				}
			}
			return runNode(command.Context(), h, checkpoint)
		},
	}
	app.AddHomeFlag(command, &directory)
	return command
}

func checkHomeGenesis(h *home.Home, expectedPath string) error {
	expected, err := home.ReadGenesis(expectedPath)
	if err == nil && expected.Hash() != h.Genesis.Hash() {
		return fmt.Errorf("--genesis has the hash %v, but the home's %s has %v", expected.Hash(), home.GenesisFile, h.Genesis.Hash())
	}
	return err
}
