package process

import "syscall"

// setParentDeathSignal also ends a child that is paused when its parent is killed.
func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }
