package backup

import (
	"errors"
	"io"
	"io/fs"

	"marlowe.example/marrow/internal/node/home"
)

func lockHome(*home.Home) (io.Closer, error) {
	return nil, errors.New("a restore needs Linux or macOS")
}

func copyOwner(string, fs.FileInfo) error { return nil }
