//go:build unix && !linux

package process

import "syscall"

// setParentDeathSignal does nothing: the child's NewMainContext detects the parent's exit.
func setParentDeathSignal(*syscall.SysProcAttr) {}
