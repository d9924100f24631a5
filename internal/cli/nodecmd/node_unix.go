//go:build unix

package nodecmd

import (
	"context"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/checkpointfile"
)

func runNode(ctx context.Context, h *home.Home, checkpoint checkpointfile.File) error {
	return node.Run(ctx, h, node.Options{Checkpoint: checkpoint})
}
