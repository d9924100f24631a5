package cli

import (
	"context"
	"errors"

	"marlowe.example/marrow/internal/home"
)

func runNode(context.Context, *home.Home) error {
	return errors.New("a node needs Linux or macOS: on Windows, pass the URL of one with --node")
}
