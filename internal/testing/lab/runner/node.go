package runner

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/internal/testing/lab/session"
)

const (
	// A node that a full disk stops is restarted after restartDelay, as by a service manager.
	restartDelay = 500 * time.Millisecond
	// maxExitDelay is how long after its disk has space again a node may still be exiting.
	maxExitDelay = 3 * time.Second
)

// nodeState is what the active faults require of a node.
type nodeState struct{ isUp, isPaused, isDiskFull bool }

// managedNode keeps one node's process in the required state.
type managedNode struct {
	index        int
	home         *home.Home
	startProcess func() (*process.Process, error)

	mutex       sync.Mutex
	state       nodeState
	diskFreedAt time.Time
	// process is nil while the node is down.
	process  *process.Process
	isPaused bool
	// failure describes an exit that no fault explains. A start clears it.
	failure error
	// session is nil before and after the recording.
	session *session.Session
}

func (n *managedNode) attachSession(s *session.Session) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.session = s
}

func (n *managedNode) getFailure() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.failure
}

// getProcessID returns 0 while the node is down.
func (n *managedNode) getProcessID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.ID()
}

// releaseProcess hands the process, if any, to the caller, and starts no other.
func (n *managedNode) releaseProcess() (child *process.Process) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	child, n.process, n.state = n.process, nil, nodeState{}
	return child
}

func (n *managedNode) setState(state nodeState) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.state.isDiskFull {
		n.diskFreedAt = time.Now()
	}
	n.state = state
	return n.reconcileLocked()
}

func (n *managedNode) reconcileLocked() (err error) {
	switch {
	case !n.state.isUp && n.process != nil:
		n.recordEventLocked(record.ProcessKilled, "")
		n.process.Kill()
		n.process = nil
	case n.state.isUp && n.process == nil:
		if n.process, err = n.startProcess(); err != nil {
			return fmt.Errorf("start node %d: %w", n.index, err)
		}
		n.isPaused, n.failure = false, nil
		n.recordEventLocked(record.ProcessStarted, "")
		go n.watchProcess(n.process)
	}
	if n.process == nil || n.isPaused == n.state.isPaused {
		return nil
	}
	if n.isPaused = n.state.isPaused; n.isPaused {
		n.recordEventLocked(record.ProcessPaused, "")
		n.process.Pause()
	} else {
		n.process.SendSignal(syscall.SIGCONT)
		n.recordEventLocked(record.ProcessResumed, "")
	}
	return nil
}

func (n *managedNode) watchProcess(child *process.Process) {
	description := child.DescribeExit()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != child {
		return
	}
	n.process = nil
	n.recordEventLocked(record.ProcessExited, description)
	if !n.state.isDiskFull && time.Since(n.diskFreedAt) > maxExitDelay {
		n.failLocked(fmt.Errorf("node %d exited: %s", n.index, description))
		return
	}
	time.AfterFunc(restartDelay, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if err := n.reconcileLocked(); err != nil {
			n.failLocked(err)
		}
	})
}

func (n *managedNode) failLocked(err error) {
	if n.failure = err; n.session != nil {
		n.session.ReportProblem(err)
	}
}

func (n *managedNode) recordEventLocked(state record.ProcessState, detail string) {
	if n.session != nil {
		record.ProcessEvents.Append(n.session.Writer, record.ProcessEvent{Time: record.Now(), Node: n.index, State: state, Detail: detail})
	}
}
