package backup

import (
	"errors"
	"io"

	"marlowe.example/marrow/internal/node/home"
)

func lockHome(*home.Home) (io.Closer, error) {
	return nil, errors.New("a restore needs Linux or macOS")
}
