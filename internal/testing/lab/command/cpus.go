package command

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
)

var allowedCPUsPattern = regexp.MustCompile(`(?m)^Cpus_allowed_list:\s*(\S+)$`)

// cpuFlags are --cpus and --cores-per-node.
type cpuFlags struct {
	cpus       indexList
	coreCounts []int
}

// readAllowedCPUs returns the CPU affinity of this process.
func readAllowedCPUs() (cpus indexList, err error) {
	status, err := os.ReadFile("/proc/self/status")
	if match := allowedCPUsPattern.FindSubmatch(status); match != nil {
		err = cpus.Set(string(match[1]))
		return cpus, err
	}
	return nil, errors.Join(errors.New("--cores-per-node needs Cpus_allowed_list in /proc/self/status"), err)
}

// assignCPUs returns the CPUs of each node, and the allowed CPUs that remain for the load generator.
// A nil result means no pinning.
func (f *cpuFlags) assignCPUs(nodeCount int, allowed []int) (nodeCPUs [][]int, loadCPUs []int, err error) {
	pool, coreCounts := []int(f.cpus), f.coreCounts
	if len(coreCounts) == 0 {
		coreCounts = []int{1}
	} else if len(pool) == 0 {
		pool = allowed
	}
	if len(pool) == 0 {
		return nil, nil, nil
	}
	nodeCPUs = make([][]int, nodeCount)
	assignedCount := 0
	for nodeIndex := range nodeCPUs {
		coreCount := coreCounts[min(nodeIndex, len(coreCounts)-1)]
		if coreCount < 1 || coreCount > len(pool) {
			return nil, nil, fmt.Errorf("--cores-per-node has %d, expected 1 to %d", coreCount, len(pool))
		}
		for range coreCount {
			nodeCPUs[nodeIndex] = append(nodeCPUs[nodeIndex], pool[assignedCount%len(pool)])
			assignedCount++
		}
	}
	if len(f.coreCounts) == 0 {
		return nodeCPUs, nil, nil
	}
	assigned := pool[:min(assignedCount, len(pool))]
	loadCPUs = slices.DeleteFunc(slices.Clone(allowed), func(cpu int) bool { return slices.Contains(assigned, cpu) })
	if len(loadCPUs) == 0 {
		return nil, nil, fmt.Errorf("--cores-per-node assigns %d cores to %d nodes, which leaves none of %d for the load",
			assignedCount, nodeCount, len(allowed))
	}
	return nodeCPUs, loadCPUs, nil
}
