package runner

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
)

func formatCPUList(cpus []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",")
}

// pinProcess restricts all threads of this process to cpus, unless that is empty.
func pinProcess(ctx context.Context, cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	cpuList, processID := formatCPUList(cpus), strconv.Itoa(os.Getpid())
	command := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", cpuList, processID)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("pin the load generator to CPUs %s: %w: %s", cpuList, err, output)
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}
