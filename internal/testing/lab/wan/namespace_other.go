//go:build !linux

package wan

import (
	"errors"
	"io"
)

var errNotLinux = errors.New("network namespaces need Linux")

// IsolateProcess fails.
func IsolateProcess() error { return errNotLinux }

// CreateHosts fails.
func CreateHosts(int) ([]string, []io.ReadWriteCloser, error) { return nil, nil, errNotLinux }
