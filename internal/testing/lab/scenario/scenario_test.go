package scenario

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node/home"
)

const testHeader = "duration = '10s'\nnetwork = { stakes = [40, 25, 20, 10, 5], pairs = 'pairs' }\ngroups.pairs = { indexes = [1, 3] }\n"

func buildPlan(data []byte) (*Plan, error) {
	s, err := Parse(data)
	if err != nil {
		return nil, err
	}
	return s.BuildPlan()
}

func TestShippedScenariosHaveReproduciblePlans(t *testing.T) {
	fileCount := 0
	err := filepath.WalkDir("../../../../scenarios", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) != ".toml" {
			return err
		}
		fileCount++
		first, err := home.ParseFile(path, buildPlan)
		if second, _ := home.ParseFile(path, buildPlan); !reflect.DeepEqual(first, second) {
			t.Errorf("%s: two plans differ", path)
		}
		return err
	})
	if err != nil || fileCount == 0 {
		t.Fatalf("read %d scenarios with error %v", fileCount, err)
	}
}

func TestGroupsSelectByIndexCountAndStake(t *testing.T) {
	for _, test := range []struct {
		group, reference string
		expected         []int
	}{
		{"count = 2, order = 'largest'", "g.first", []int{0, 1}},
		{"count = 2, order = 'smallest'", "g", []int{3, 4, 6}},
		{"max_stake = 0.33, order = 'largest'", "g.first", []int{1, 4}},
		{"min_stake = 0.34, order = 'smallest'", "g.first", []int{2, 3, 4}},
		{"except = ['pairs']", "g", []int{0, 2, 4}},
		{"of = 'site1'", "g", []int{1, 4, 5}},
		{"of = 'pairs'", "g.second", []int{5, 6}},
	} {
		plan, err := buildPlan(fmt.Appendf(nil,
			"%slinks.sites = 3\ngroups.g = { %s }\nfaults = [{ action = 'partition', target = ['%s'] }]",
			testHeader, test.group, test.reference))
		if err != nil {
			t.Fatal(err)
		}
		if step := plan.Steps[0]; !slices.Equal(step.TargetNodes, test.expected) || len(step.TargetNodes)+len(step.PeerNodes) != 7 || step.For != plan.Duration {
			t.Errorf("%s: step is %+v, expected nodes %v against all others until the end", test.group, step, test.expected)
		}
	}
}

func TestInvalidScenariosAreRefused(t *testing.T) {
	for input, expected := range map[string]string{
		"load.rat = 1":                                                                       `unknown key "load.rat"`,
		"links = { loss = 0.1 }":                                                             "at least 2 sites",
		"links = { sites = 6 }":                                                              "sites is 6",
		"links = { mbit_per_second = nan }":                                                  "mbit_per_second is NaN",
		"links.sites = 2\ngroups.site1 = { count = 1 }":                                      "predefined",
		"links.sites = 2\ngroups.a = { of = 'site2' }":                                       "not defined",
		"limits.windows = [{ from = '10s' }]":                                                "do not fit",
		"load.rate = nan":                                                                    "rate is NaN",
		"groups.a = { of = 'a' }":                                                            "refers to itself",
		"groups.a = { count = 6 }":                                                           "cannot satisfy",
		"groups.a = { indexes = [5]}":                                                        "not among the candidates",
		"faults = [{ action = 'melt', target = ['all'] }]":                                   `action is "melt"`,
		"faults = [{ action = 'kill', target = ['a'] }]":                                     "not defined",
		"faults = [{ action = 'kill', target = ['all'], delay = '1s' }]":                     "has no key delay",
		"faults = [{ action = 'kill', target = ['all'], at = '9s', for = '2s' }]":            "do not fit",
		"faults = [{ action = 'show_votes', target = ['pairs'] }]":                           "key conflict",
		"faults = [{ action = 'partition', target = ['all'] }]":                              "no node outside target",
		"faults = [{ action = 'restore', target = ['all'] }]":                                "no earlier snapshot",
		"random = { mean_gap = '1ns', faults = [{ action = 'restart', target = ['all'] }] }": "mean_gap",
	} {
		if _, err := buildPlan([]byte(testHeader + input)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error is %v, expected one that contains %q", input, err, expected)
		}
	}
}

func FuzzBuildPlan(f *testing.F) {
	f.Add([]byte(testHeader + "random = { mean_gap = '1s', faults = [{ action = 'pause', target = ['all'], pick = { count = 1 }, for = '4s' }] }"))
	f.Fuzz(func(t *testing.T, data []byte) {
		plan, err := buildPlan(data)
		if err != nil {
			t.Skip()
		}
		for _, step := range plan.Steps {
			if step.At.Duration+step.For.Duration > plan.Duration.Duration || len(step.TargetNodes) == 0 {
				t.Errorf("step %+v has no target or outlasts the run", step)
			}
		}
	})
}
