package proofcmd

import (
	"context"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
)

func NewCheckpointCommand(a *app.App) *cobra.Command {
	return a.NewCommand("checkpoint", "Print the verified current validator set, for --checkpoint", func(ctx context.Context, _ []string) error {
		return a.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error {
			checkpoint, err := c.GetCheckpoint(ctx)
			if err != nil {
				return err
			}
			return a.PrintJSON(checkpoint)
		})
	})
}
