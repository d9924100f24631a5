package check

import (
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

func TestPeriodFollowsTheLivenessTable(t *testing.T) {
	stakes, all := []uint64{40, 10, 10, 34, 3, 3}, []int{0, 1, 2, 3, 4, 5}
	for name, test := range map[string]struct {
		action                                      record.Action
		targets, down, confirmed                    []int
		isPersistent, hasNoMassRestart, expectsWait bool
		// isPaired makes node 6 the second host of validator 1.
		isPaired bool
	}{
		"restart of all":             {action: record.ActionRestart, targets: all, down: []int{1, 2}},
		"over half registered":       {action: record.ActionErase, targets: []int{0}, down: []int{4, 5}},
		"half registered":            {action: record.ActionReboot, targets: []int{3, 4, 5}, down: []int{1}, expectsWait: true},
		"97% connected":              {action: record.ActionRestore, targets: []int{0, 3}, down: []int{5}},
		"94% connected":              {action: record.ActionCorrupt, targets: []int{0, 3}, down: []int{4, 5}, expectsWait: true},
		"pair with both hosts":       {action: record.ActionReboot, targets: []int{0, 3}, isPaired: true},
		"half of a pair":             {action: record.ActionReboot, targets: []int{0, 3}, isPaired: true, down: []int{6}, expectsWait: true},
		"confirmed half of a pair":   {action: record.ActionReboot, targets: []int{0, 3}, isPaired: true, down: []int{6}, confirmed: []int{1}},
		"disabled mass restart":      {action: record.ActionReboot, targets: []int{0, 3}, hasNoMassRestart: true, expectsWait: true},
		"total reboot":               {action: record.ActionReboot, targets: all, expectsWait: true},
		"one confirmation":           {action: record.ActionReboot, targets: all, confirmed: []int{4}},
		"persistent stores":          {action: record.ActionReboot, targets: all, down: []int{1, 2}, isPersistent: true},
		"stores have returned":       {action: record.ActionFailStore, targets: all, isPersistent: true},
		"restored persistent stores": {action: record.ActionRestore, targets: all, isPersistent: true, expectsWait: true},
	} {
		h := &history{start: 2, hasFaultTimeline: true, hasPersistentStores: test.isPersistent}
		h.faults = []record.Fault{
			{Begin: 3, End: 4, Action: test.action, Nodes: test.targets},
			{Begin: 5, End: 9, Action: record.ActionConfirm, Nodes: test.confirmed},
		}
		table := &stakeTable{totalStake: 100}
		for node, stake := range stakes {
			table.validators = append(table.validators, observedValidator{stake, []int{node}})
			h.nodes = append(h.nodes, record.Node{Validator: types.NodeID(node)})
		}
		if test.isPaired {
			table.validators[1].nodes, h.nodes = []int{1, 6}, append(h.nodes, record.Node{Validator: 1})
		}
		cursors := make([]nodeCursor, len(h.nodes))
		p := &period{components: make([]int32, len(h.nodes)), states: make([]client.State, len(h.nodes))}
		for _, node := range test.down {
			p.components[node] = disconnected
		}
		percent := uint64(95)
		if p.incarnations = h.newIncarnationModel().advanceTo(6, cursors); test.hasNoMassRestart {
			percent = 0
		}
		if table.evaluatePeriod(p, percent); !p.hasQuorum || p.mustFinalize == test.expectsWait {
			t.Errorf("%s: period is %+v, expected a quorum and mustFinalize %t", name, p, !test.expectsWait)
		}
	}
}

// The paused nodes of the fixture have rebooted instead, and finality resumes 8 slots after their return.
func TestRequiredWaitIsNeverAPlainPass(t *testing.T) {
	for _, isExpected := range []bool{false, true} {
		p := newPlan()
		p.resumeSlot = 20
		f := buildFixture(p)
		f.ExpectsWait = isExpected
		f.faults = []record.Fault{{Begin: f.getTime(19), End: f.getTime(20), Action: record.ActionReboot, Nodes: []int{1, 2, 3}}}
		f.pauseNode(int(abstainer), 19, 27)
		for _, sample := range f.statuses {
			if sample.Status != nil && sample.Node >= 1 && sample.Node <= 3 && sample.Sent > f.getTime(19) && sample.Sent < f.getTime(27) {
				sample.Status.State = client.StateRecovering
			}
		}
		results := runChecker(t, Options{}, f.writeShards(t)...)
		promise, wait := results[liveness], results[waits]
		if len(promise.Violations) > 0 || len(promise.Waits) != 1 || promise.Figures["max_gap_with_quorum_slots"] < 8 {
			t.Errorf("verdict of promise 5 is %+v, expected one wait and a gap of 8 slots", promise)
		}
		if wait.Figures["max_required_wait_slots"] < 6.9 || (len(wait.Violations) == 0) != isExpected {
			t.Errorf("verdict is %+v with expect_wait %t, expected a wait of 7 slots that fails unless expected", wait, isExpected)
		}
	}
}
