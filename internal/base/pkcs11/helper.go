package pkcs11

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// ExitTimeout is how long a helper may take to finalize its module once its input has ended.
const ExitTimeout = 2 * time.Second

// helper is a running process of HelperName. Its arguments are empty: the PIN goes through the pipe.
type helper struct {
	command  *exec.Cmd
	client   *rpc.Client
	stopOnce sync.Once
}

// runningHelpers has each *helper as a key.
var runningHelpers sync.Map

// StopHelpers is for the end of the main program. It leaves no session open, and no zombie for a container without an init process.
func StopHelpers() {
	for h := range runningHelpers.Range {
		h.(*helper).stopProcess()
	}
}

// findHelper prefers the program of the same release, which is beside this one.
func findHelper() (string, error) {
	if executable, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), HelperName)); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath(HelperName)
	if err != nil {
		return "", fmt.Errorf("install the program %s of this release beside marrow: %w", HelperName, err)
	}
	return path, nil
}

func startHelper() (*helper, error) {
	path, err := findHelper()
	if err != nil {
		return nil, err
	}
	command := exec.Command(path)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s needs the system's C library, which is missing: %w", HelperName, err)
	} else if err != nil {
		return nil, err
	}
	h := &helper{command: command, client: rpc.NewClient(struct {
		io.Reader
		io.WriteCloser
	}{output, input})}
	runningHelpers.Store(h, nil)
	return h, nil
}

// callMethod stops the helper if it does not answer within timeout.
func (h *helper) callMethod(method string, argument, result any, timeout time.Duration) error {
	timer := time.AfterFunc(timeout, h.stopProcess)
	err := h.client.Call(ServiceName+"."+method, argument, result)
	isInTime := timer.Stop()
	_, isReported := errors.AsType[rpc.ServerError](err)
	switch {
	case err == nil:
		return nil
	case !isInTime:
		return fmt.Errorf("the token has not answered %s within %v", method, timeout)
	case !isReported:
		return fmt.Errorf("%s has ended during %s: %w", HelperName, method, err)
	case err.Error() == ErrMessageTooLong.Error():
		return ErrMessageTooLong
	case strings.HasPrefix(err.Error(), "rpc: "):
		return fmt.Errorf("%s is of another release: %w", h.command.Path, err)
	}
	return err
}

// stopProcess returns once the process has ended, and so has released its sessions.
func (h *helper) stopProcess() {
	h.stopOnce.Do(func() {
		// The errors say only that the process has already ended, or how.
		timer := time.AfterFunc(ExitTimeout, func() { _ = h.command.Process.Kill() })
		defer timer.Stop()
		_ = h.client.Close()
		_ = h.command.Wait()
		runningHelpers.Delete(h)
	})
}
