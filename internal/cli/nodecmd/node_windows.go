package nodecmd

import (
	"context"
	"errors"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/checkpointfile"
)

func runNode(context.Context, *home.Home, checkpointfile.File) error {
	return errors.New("a node needs Linux or macOS: on Windows, pass the URL of one with --node")
}
