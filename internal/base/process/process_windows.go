package process

import (
	"errors"
	"syscall"
)

func newAttributes() (*syscall.SysProcAttr, error) {
	return nil, errors.New("starting nodes needs Linux or macOS")
}

// LowerPriority is unreachable, because Start fails.
func (*Process) LowerPriority() {}

// Resume is unreachable, because Start fails.
func (*Process) Resume() {}
