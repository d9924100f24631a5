package cli

import (
	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/internal/node"
)

func newNodeCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "node --home DIRECTORY",
		Short: "Run one node",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			h, err := home.Load(directory)
			if err != nil {
				return explainMissingHome(err)
			}
			return node.Run(command.Context(), h, node.Options{})
		},
	}
	addHomeFlag(command, &directory)
	return command
}
