//go:build unix

package cli

import (
	"context"

	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/internal/node"
)

func runNode(ctx context.Context, h *home.Home) error { return node.Run(ctx, h, node.Options{}) }
