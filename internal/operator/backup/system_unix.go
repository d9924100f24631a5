//go:build unix

package backup

import (
	"io"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
)

func lockHome(h *home.Home) (io.Closer, error) { return node.LockHome(h) }
