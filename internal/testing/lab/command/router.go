package command

import (
	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/lab/wan"
)

// newRouterCommand returns the child process that creates the nodes' network namespaces, writes
// their paths to a file, and carries all packets.
func newRouterCommand() *cobra.Command {
	var nodeCount int
	command := &cobra.Command{
		Use:    "router CONDITIONS.json NAMESPACES.json",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			watcher, err := inject.WatchConditions(command.Context(), paths[0])
			if err != nil {
				return err
			}
			namespacePaths, devices, err := wan.CreateHosts(nodeCount)
			if err != nil {
				return err
			}
			if err := devnet.WriteJSON(paths[1], namespacePaths); err != nil {
				return err
			}
			return wan.RoutePackets(command.Context(), devices, watcher.GetConditions)
		},
	}
	command.Flags().IntVar(&nodeCount, "nodes", 0, "number of namespaces")
	return command
}
