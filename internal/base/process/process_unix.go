//go:build unix

package process

import (
	"syscall"
	"time"
)

const lowPriorityNiceness = 15

// newAttributes gives a child its own process group, so that it does not get the terminal's SIGINT before its parent does.
func newAttributes() (*syscall.SysProcAttr, error) {
	attributes := &syscall.SysProcAttr{Setpgid: true}
	setParentDeathSignal(attributes)
	return attributes, nil
}

// Resume undoes Pause.
func (p *Process) Resume() { p.SendSignal(syscall.SIGCONT) }

// LowerPriority makes all threads of the process yield the CPU to its siblings, unless it has exited.
func (p *Process) LowerPriority() {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, p.ID(), lowPriorityNiceness)
}

// Pause sends SIGSTOP and waits until no thread is in a system call, so that the process's files are stable.
func (p *Process) Pause() {
	p.SendSignal(syscall.SIGSTOP)
	for deadline := time.Now().Add(stopTimeout); p.IsRunning() && hasRunnableThread(p.ID()) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}
