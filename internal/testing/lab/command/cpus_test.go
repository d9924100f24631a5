package command

import (
	"reflect"
	"strings"
	"testing"
)

func TestAssignCPUs(t *testing.T) {
	allowed := []int{8, 9, 10, 11, 12, 13, 14, 15}
	for name, test := range map[string]struct {
		flags            cpuFlags
		expectedNodeCPUs [][]int
		expectedLoadCPUs []int
		expectedError    string
	}{
		"no flags":  {},
		"only cpus": {flags: cpuFlags{cpus: indexList{8, 9}}, expectedNodeCPUs: [][]int{{8}, {9}, {8}}},
		"last count repeats": {
			flags:            cpuFlags{coreCounts: []int{3, 1}},
			expectedNodeCPUs: [][]int{{8, 9, 10}, {11}, {12}}, expectedLoadCPUs: []int{13, 14, 15},
		},
		"shared cpus": {
			flags:            cpuFlags{cpus: indexList{12, 13, 14, 15}, coreCounts: []int{2}},
			expectedNodeCPUs: [][]int{{12, 13}, {14, 15}, {12, 13}}, expectedLoadCPUs: []int{8, 9, 10, 11},
		},
		"no core for the load": {flags: cpuFlags{coreCounts: []int{3}}, expectedError: "leaves none of 8"},
		"zero cores":           {flags: cpuFlags{coreCounts: []int{0}}, expectedError: "has 0, expected 1 to 8"},
	} {
		nodeCPUs, loadCPUs, err := test.flags.assignCPUs(3, allowed)
		if (err != nil) != (test.expectedError != "") || (err != nil && !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedError)
		}
		if !reflect.DeepEqual(nodeCPUs, test.expectedNodeCPUs) || !reflect.DeepEqual(loadCPUs, test.expectedLoadCPUs) {
			t.Errorf("%s: the nodes get %v and the load %v, expected %v and %v",
				name, nodeCPUs, loadCPUs, test.expectedNodeCPUs, test.expectedLoadCPUs)
		}
	}
}
