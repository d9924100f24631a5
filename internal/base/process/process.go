// Package process runs child processes that never outlive their parent.
package process

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	// parentVariable passes the parent's process ID to a child.
	parentVariable     = "MARROW_PARENT_PID"
	parentPollInterval = 500 * time.Millisecond
	// stopTimeout is the delay between SIGTERM and SIGKILL.
	stopTimeout = 10 * time.Second
	// A second signal ends the process at once, but only after repeatedSignalDelay:
	// timeout(1) signals both the process and its group.
	repeatedSignalDelay = time.Second
	maxLogTailBytes     = 1024
)

// goRunPattern matches the go command's temporary directory, and an entry of its build cache.
var goRunPattern = regexp.MustCompile(`/go-build[0-9]+/|/[0-9a-f]{64}-d/`)

// Process is a started child. Its methods are safe for concurrent use.
type Process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

// Start runs arguments[0] with the additional environment, and appends its output to logPath.
func Start(logPath string, environment []string, arguments ...string) (*Process, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o755); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = log, log
	command.Env = append(append(os.Environ(), environment...), parentVariable+"="+strconv.Itoa(os.Getpid()))
	if command.SysProcAttr, err = newAttributes(); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &Process{command: command, logPath: logPath, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // DescribeExit reports the status.
		close(p.exited)
	}()
	return p, nil
}

// ID returns the process ID.
func (p *Process) ID() int { return p.command.Process.Pid }

// IsRunning reports whether p is not nil and has not exited.
func (p *Process) IsRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// SendSignal signals the process, unless it has exited.
func (p *Process) SendSignal(number syscall.Signal) { _ = p.command.Process.Signal(number) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.SendSignal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM, then SIGKILL after a timeout, and waits for the exit.
func (p *Process) Stop() {
	p.SendSignal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// StopAll stops the running processes concurrently.
func StopAll(processes []*Process) {
	var group sync.WaitGroup
	for _, p := range processes {
		if p.IsRunning() {
			group.Go(p.Stop)
		}
	}
	group.Wait()
}

// DescribeExit waits for the exit, and returns its status and the log's last line.
func (p *Process) DescribeExit() string {
	<-p.exited
	return fmt.Sprintf("%v; last line of %s: %q", p.command.ProcessState, p.logPath, readLastLine(p.logPath))
}

func readLastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-maxLogTailBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(io.LimitReader(file, maxLogTailBytes))
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}

// NewMainContext returns a context that ends on SIGINT or SIGTERM. It also ends
// when the parent exits, if the parent used Start or is "go run", which
// forwards no signal.
func NewMainContext() (context.Context, context.CancelFunc) {
	signalCtx, restoreHandlers := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	ctx, cancel := context.WithCancel(signalCtx)
	context.AfterFunc(ctx, func() { time.AfterFunc(repeatedSignalDelay, restoreHandlers) })
	parentID, err := strconv.Atoi(os.Getenv(parentVariable))
	if err != nil {
		if !IsGoRun() {
			return ctx, cancel
		}
		parentID = os.Getppid()
	}
	go func() {
		for ctx.Err() == nil && os.Getppid() == parentID {
			time.Sleep(parentPollInterval)
		}
		cancel()
	}()
	return ctx, cancel
}

// IsGoRun reports whether the go command built this executable in its own directories.
func IsGoRun() bool { return goRunPattern.MatchString(os.Args[0]) }
