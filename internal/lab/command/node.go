package command

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/internal/lab/inject"
	"marlowe.example/marrow/internal/node"
)

// newNodeCommand returns the child process that replaces "marrow node" for the
// faults that cannot be applied from outside without root.
func newNodeCommand() *cobra.Command {
	var directory, conditionsPath string
	var nodeIndex int
	command := &cobra.Command{
		Use:    "node",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runNode(command.Context(), directory, conditionsPath, nodeIndex)
		},
	}
	command.Flags().StringVar(&directory, "home", "", "home of the node")
	command.Flags().StringVar(&conditionsPath, "conditions", "", "file with the active faults")
	command.Flags().IntVar(&nodeIndex, "index", 0, "index of the node in that file")
	return command
}

func runNode(ctx context.Context, directory, conditionsPath string, nodeIndex int) error {
	h, err := home.Load(directory)
	if err != nil {
		return err
	}
	watcher, err := inject.WatchConditions(ctx, conditionsPath)
	if err != nil {
		return err
	}
	options := node.Options{
		Now: func() time.Time { return time.Now().Add(watcher.GetNodeCondition(nodeIndex).ClockOffset) },
		FS:  inject.NewFillableDisk(vfs.Default, func() bool { return watcher.GetNodeCondition(nodeIndex).IsDiskFull }),
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return watcher.ProfileNode(ctx, nodeIndex) })
	group.Go(func() error { return node.Run(ctx, h, options) })
	return group.Wait()
}
